//! The outputs that an open slot may store. The opening fee is 10, and account 1 receives it.

use std::time::Duration;

use quorumpay_ledger::Ledger;
use quorumpay_protocol::{
    Amount, SignedTransfer,
    limits::MAX_OUTPUTS,
    message::RefusalReason::{Conflict, OpeningFee},
    testing::TestNetwork,
};

use crate::{
    openings::inherit_locks,
    support::{apply_batch, create_ledger, hash_batch, vote_on},
};

/// It covers 2,000 outputs, and funds `MAX_OUTPUTS` of 1.
const BALANCE: u64 = 5000;
const COVERED_OUTPUT_COUNT: usize = 2000;
/// The accounts from this one on exhaust the allowance.
const FIRST_ATTACKER: usize = 4;
const ATTACKER_COUNT: usize = 64;

fn create_fixture() -> (TestNetwork, Ledger) {
    let network = TestNetwork::new(4, &[BALANCE; FIRST_ATTACKER + ATTACKER_COUNT]);
    let network = network.with_opening_fee(Amount(10), 1);
    let ledger = create_ledger(&network);
    (network, ledger)
}

/// Signs `output_count` outputs of 1 to the fee account.
fn sign_outputs(network: &TestNetwork, sender: usize, output_count: usize) -> SignedTransfer {
    let template = network.sign_transfer(sender, 0, &[(1, 1)]).transfer;
    let outputs = vec![template.expect_payment().get_outputs()[0].clone(); output_count];
    TestNetwork::build_transfer(sender, *template.get_slot(), outputs)
        .sign(network.network.get_id(), &TestNetwork::derive_account_key(sender))
}

fn exhaust_allowance(network: &TestNetwork, ledger: &mut Ledger) {
    for sender in FIRST_ATTACKER..FIRST_ATTACKER + ATTACKER_COUNT {
        assert_eq!(vote_on(ledger, &[sign_outputs(network, sender, MAX_OUTPUTS)]), [None]);
    }
}

#[test]
fn exhausted_allowance_refuses_only_uncovered_outputs_without_an_endorsement() {
    let (network, mut ledger) = create_fixture();
    exhaust_allowance(&network, &mut ledger);
    let transfers = [(0, COVERED_OUTPUT_COUNT), (1, MAX_OUTPUTS), (2, COVERED_OUTPUT_COUNT + 1)]
        .map(|(sender, output_count)| sign_outputs(&network, sender, output_count));
    assert_eq!(vote_on(&mut ledger, &transfers), [None, None, Some(OpeningFee)]);

    let hashed = hash_batch(&ledger, &transfers[2..]);
    let mut precheck = ledger.precheck_batch(&hashed.batch);
    precheck.endorsed_indexes.push(0);
    assert_eq!(ledger.lock_batch(&hashed, &precheck, Duration::ZERO).1, []);
}

#[test]
fn charge_is_refunded_when_its_slot_is_applied_or_after_a_week() {
    let (network, mut ledger) = create_fixture();
    exhaust_allowance(&network, &mut ledger);
    apply_batch(&network, &mut ledger, &[sign_outputs(&network, FIRST_ATTACKER, MAX_OUTPUTS)]);
    let transfers = [0, 2].map(|sender| sign_outputs(&network, sender, MAX_OUTPUTS));
    assert_eq!(vote_on(&mut ledger, &transfers), [None, Some(OpeningFee)]);

    let hashed = hash_batch(&ledger, &transfers[1..]);
    let precheck = ledger.precheck_batch(&hashed.batch);
    for (day_count, expected) in [(6, &[OpeningFee][..]), (7, &[])] {
        let now = Duration::from_secs(day_count * 24 * 3600);
        assert_eq!(ledger.lock_batch(&hashed, &precheck, now).1, expected);
    }
}

#[test]
fn new_locks_cannot_exhaust_the_allowance_of_inherited_ones() {
    let (network, mut ledger) = create_fixture();
    let reported = [sign_outputs(&network, 0, MAX_OUTPUTS)];
    inherit_locks(&mut ledger, &reported);
    exhaust_allowance(&network, &mut ledger);
    assert_eq!(vote_on(&mut ledger, &reported), [None]);
}

#[test]
fn recovery_adopts_an_uncovered_lock_after_new_locks_have_exhausted_the_allowance() {
    let (network, mut ledger) = create_fixture();
    exhaust_allowance(&network, &mut ledger);
    inherit_locks(&mut ledger, &[sign_outputs(&network, 0, MAX_OUTPUTS)]);
    assert_eq!(vote_on(&mut ledger, &[sign_outputs(&network, 0, 1)]), [Some(Conflict)]);
}

#[test]
fn recovery_adopts_any_uncovered_lock_but_endorses_only_an_allowance_of_them() {
    let (network, mut ledger) = create_fixture();
    for sender in [0].into_iter().chain(FIRST_ATTACKER..FIRST_ATTACKER + ATTACKER_COUNT) {
        inherit_locks(&mut ledger, &[sign_outputs(&network, sender, MAX_OUTPUTS)]);
    }
    exhaust_allowance(&network, &mut ledger);
    let reported = [sign_outputs(&network, 0, MAX_OUTPUTS)];
    assert_eq!(vote_on(&mut ledger, &reported), [Some(OpeningFee)]);
    assert_eq!(vote_on(&mut ledger, &[sign_outputs(&network, 0, 1)]), [Some(Conflict)]);
}

#[test]
fn proof_is_stored_only_if_the_balance_covers_each_transfer() {
    let (network, mut ledger) = create_fixture();
    let [small, covered, uncovered] = [1, COVERED_OUTPUT_COUNT, COVERED_OUTPUT_COUNT + 1]
        .map(|output_count| sign_outputs(&network, 0, output_count));
    ledger.store_proof(vec![small.clone(), uncovered.clone()]);
    ledger.store_proof(vec![uncovered, small.clone()]);
    assert_eq!(ledger.get_counts().proofs, 0);
    ledger.store_proof(vec![small, covered]);
    assert_eq!(ledger.get_counts().proofs, 1);
}

#[test]
fn refused_conflict_is_stored_only_if_the_balance_covers_it() {
    let (network, mut ledger) = create_fixture();
    assert_eq!(vote_on(&mut ledger, &[sign_outputs(&network, 0, 1)]), [None]);
    for (output_count, expected) in [(COVERED_OUTPUT_COUNT + 1, 0), (COVERED_OUTPUT_COUNT, 1)] {
        let conflict = sign_outputs(&network, 0, output_count);
        assert_eq!(vote_on(&mut ledger, &[conflict]), [Some(Conflict)]);
        assert_eq!(ledger.get_counts().proofs, expected);
    }
}
