//! Reads of accounts whose locks a recovery has inherited.

use quorumpay_protocol::{
    AccountState, Amount, Sequence,
    message::{ReadRequest, Rejection, Request, Response},
    testing::TestNetwork,
};
use quorumpay_validator::Role;

use crate::support::{BALANCE, Cluster};

const INITIAL_STATE: AccountState =
    AccountState { balance: Amount(BALANCE), next_sequence: Sequence::ZERO, credit_count: 0 };

/// Returns the sequence that validator 0 signs for `account`.
fn read_sequence(cluster: &mut Cluster, account: usize) -> Result<Sequence, Rejection> {
    let addresses = vec![TestNetwork::derive_address(account)];
    match cluster.send_request(0, Request::Read(ReadRequest { nonce: [0; 16], addresses })) {
        Response::Read(reply) => Ok(reply.body.accounts[0].next_sequence),
        Response::Rejected(rejection) => Err(rejection),
        response => panic!("expected a read, got {response:?}"),
    }
}

fn start_with_inherited_lock() -> Cluster {
    let mut cluster = Cluster::start(4, 2);
    cluster.collect_votes(&[1], &cluster.sign_transfer(0, 1));
    cluster.wipe_and_recover(0, &[1, 2]);
    cluster
}

#[test]
fn partial_read_withholds_only_the_inherited_account() {
    let mut cluster = start_with_inherited_lock();
    let addresses = Vec::from([0, 1].map(TestNetwork::derive_address));
    let expected = vec![AccountState::new_withheld(Sequence::ZERO), INITIAL_STATE];
    let request = ReadRequest { nonce: [0; 16], addresses: addresses.clone() };
    let Response::Read(reply) = cluster.send_request(0, Request::ReadPartial(request.clone()))
    else {
        panic!("expected a read")
    };
    assert_eq!(reply.body.accounts, expected);
    let committee = cluster.test.network.get_committee();
    assert!(reply.verify(committee, &request.compute_partial_hash()));
    assert!(!reply.verify(committee, &request.compute_hash()));

    assert_eq!(
        cluster.send_request(0, Request::ReadAccounts(addresses)),
        Response::Accounts(expected)
    );
}

#[test]
fn restart_withholds_inherited_locks_and_no_later_ones() {
    let mut cluster = start_with_inherited_lock();
    cluster.collect_votes(&[0], &cluster.sign_transfer(1, 1));
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);

    let expected = [Err(Rejection::Unreadable), Ok(Sequence::ZERO)];
    assert_eq!([0, 1].map(|account| read_sequence(&mut cluster, account)), expected);
}

#[test]
fn equivocators_sequence_does_not_decrease_with_the_only_disk_that_has_its_certificate() {
    let mut cluster = Cluster::start(4, 1);
    let [a, b] = cluster.sign_equivocation();
    cluster.collect_votes(&[0, 1], &a);
    cluster.collect_votes(&[2], &b);
    cluster.apply_certificate(0, &a);
    assert_eq!(read_sequence(&mut cluster, 0), Ok(Sequence(1)));
    cluster.wipe_and_recover(0, &[1, 2]);
    assert_eq!(read_sequence(&mut cluster, 0), Err(Rejection::Unreadable));

    cluster.apply_certificate(0, &a);
    assert_eq!(read_sequence(&mut cluster, 0), Ok(Sequence(1)));
}

/// Validator 0 gets the same reports as in the previous test, where it must not sign the sequence 0.
#[test]
#[should_panic(expected = "known issue: a frozen account stays withheld")]
fn known_issue_recovered_validator_withholds_a_frozen_account() {
    let mut cluster = Cluster::start(4, 1);
    for voter in 0..3 {
        cluster.collect_votes(&[(voter + 1) % 3], &cluster.sign_transfer(0, voter as u64 + 1));
    }
    cluster.wipe_and_recover(0, &[1, 2]);
    assert_eq!(
        read_sequence(&mut cluster, 0),
        Ok(Sequence::ZERO),
        "known issue: a frozen account stays withheld"
    );
}

#[test]
#[should_panic(expected = "known issue: a withheld account reveals its pending transfer")]
fn known_issue_withholding_reveals_a_pending_transfer() {
    let mut cluster = start_with_inherited_lock();
    let [locked, unlocked] = [0, 1].map(|account| {
        let request = Request::ReadAccounts(vec![TestNetwork::derive_address(account)]);
        (*cluster).send_request(0, Role::Public, request)
    });
    assert_eq!(unlocked, Response::Accounts(vec![INITIAL_STATE]));
    assert_eq!(locked, unlocked, "known issue: a withheld account reveals its pending transfer");
}
