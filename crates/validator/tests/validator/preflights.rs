//! What one validator accepts of a batch of preflights.

use std::time::Duration;

use quorumpay_protocol::{
    AccountState, Address, Amount, EquivocationProof, Sequence, ValidatorIndex,
    message::{Rejection, Request, Response},
    preflight::{
        MIN_LATE_LOCK_AGE, Predicate, PrefixedPreflights, Preflight, PreflightBatch, PreflightReply,
    },
    testing::TestNetwork,
};
use quorumpay_validator::Role;

use crate::support::{BALANCE, Cluster};

const HOUR: Duration = Duration::from_secs(3600);
const INITIAL_STATE: AccountState =
    AccountState { balance: Amount(BALANCE), next_sequence: Sequence::ZERO, credit_count: 0 };

fn build_unlocked(sequence: u64, balance: u64, is_exact: bool) -> Predicate {
    Predicate::Unlocked { sequence: Sequence(sequence), balance: Amount(balance), is_exact }
}

fn build_batch(predicates: &[Predicate], recipients: &[usize]) -> PreflightBatch {
    let build_preflight =
        |each: &Predicate| Preflight::for_account([0; 16], TestNetwork::derive_address(0), *each);
    let recipients = recipients.iter().copied().map(TestNetwork::derive_address).collect();
    let last = Preflight::for_recipients([0; 16], recipients);
    PreflightBatch(predicates.iter().map(build_preflight).chain([last]).collect())
}

/// Returns the reply of validator 0, whose signature is valid.
fn fetch_reply(cluster: &mut Cluster, role: Role, batch: PreflightBatch) -> PreflightReply {
    let batch_id = batch.build_tree().get_batch_id();
    let response = cluster.get_node(0).send_request(role, Request::Preflight(batch.into()));
    let Response::Preflight(reply) = response else { panic!("unexpected {response:?}") };
    assert!(reply.answer.verify(cluster.test.network.get_committee(), &batch_id));
    *reply
}

fn list_refused(reply: &PreflightReply) -> Vec<usize> {
    reply.answer.body.refused.iter().collect()
}

#[test]
fn each_false_predicate_is_refused_with_the_state_as_its_hint() {
    let true_predicates = [
        build_unlocked(0, BALANCE, true),
        build_unlocked(0, BALANCE, false),
        build_unlocked(0, 1, false),
        Predicate::MinSequence(Sequence(0)),
        Predicate::State(INITIAL_STATE),
    ];
    let false_predicates = [
        build_unlocked(0, BALANCE - 1, true),
        build_unlocked(0, BALANCE + 1, false),
        build_unlocked(1, 0, false),
        Predicate::MinSequence(Sequence(1)),
        Predicate::State(AccountState { credit_count: 1, ..INITIAL_STATE }),
    ];
    let batch = build_batch(&[true_predicates, false_predicates].concat(), &[1, 999]);
    let reply = fetch_reply(&mut Cluster::start(4, 2), Role::Gateway, batch);
    assert_eq!(list_refused(&reply), [5, 6, 7, 8, 9, 11]);
    let hints = Vec::from_iter(reply.hints.iter().map(|(index, hint)| (*index, hint.state)));
    assert_eq!(hints, Vec::from_iter((5..10).map(|index| (index, INITIAL_STATE))));
}

fn send_prefixed(cluster: &mut Cluster, batch: PreflightBatch) -> Response {
    let prefixed = PrefixedPreflights::new(batch.compute_id(), &batch);
    assert!(prefixed.count_omitted_bytes() > 0);
    cluster.get_node(0).send_request(Role::Gateway, Request::PrefixedPreflight(prefixed))
}

#[test]
fn prefixed_batch_gets_the_reply_of_the_full_one() {
    let mut cluster = Cluster::start(4, 2);
    let predicates = [
        build_unlocked(0, 1, false),
        Predicate::Report(Sequence::ZERO),
        Predicate::MinSequence(Sequence(1)),
    ];
    let batch = build_batch(&predicates, &[1, 999]);
    let reply = fetch_reply(&mut cluster, Role::Gateway, batch.clone());
    assert_eq!(list_refused(&reply), [2, 4]);
    assert_eq!(send_prefixed(&mut cluster, batch), Response::Preflight(reply.into()));
}

#[test]
fn prefix_of_another_account_or_of_none_gets_no_signature() {
    let (mut cluster, mut colliding) = (Cluster::start(4, 2), TestNetwork::derive_address(0));
    colliding.0[31] ^= 1;
    for address in [colliding, Address([7; 32])] {
        let preflight = Preflight::for_account([0; 16], address, Predicate::State(INITIAL_STATE));
        let response = send_prefixed(&mut cluster, PreflightBatch(vec![preflight]));
        assert_eq!(response, Response::Rejected(Rejection::UnresolvedPrefix));
    }
}

#[test]
fn only_a_listed_gateway_learns_of_a_lock() {
    let (mut cluster, batch) =
        (Cluster::start(4, 2), build_batch(&[build_unlocked(0, 1, false)], &[1]));
    let fetch_replies = |cluster: &mut Cluster| {
        [Role::Gateway, Role::Public].map(|role| fetch_reply(cluster, role, batch.clone()))
    };
    let [unlocked, public_unlocked] = fetch_replies(&mut cluster);
    cluster.collect_votes(&[0], &cluster.sign_transfer(0, 1));
    let [locked, public_locked] = fetch_replies(&mut cluster);
    assert_eq!([&unlocked, &locked, &public_locked].map(list_refused), [vec![], vec![0], vec![0]]);
    assert_eq!(public_unlocked, public_locked);
}

#[test]
fn equivocation_proof_counts_as_a_lock() {
    let mut cluster = Cluster::start(4, 2);
    cluster.submit_proof(0, cluster.sign_equivocation());
    let batch = build_batch(&[build_unlocked(0, 1, false)], &[1]);
    assert_eq!(list_refused(&fetch_reply(&mut cluster, Role::Gateway, batch)), [0]);
}

#[test]
fn withheld_account_only_exists_and_has_a_minimum_sequence() {
    let mut cluster = Cluster::start(4, 2);
    cluster.collect_votes(&[1], &cluster.sign_transfer(0, 1));
    let incarnation = cluster.wipe_and_recover(0, &[1, 2]);
    let predicates = [
        Predicate::State(INITIAL_STATE),
        Predicate::State(AccountState::new_withheld(Sequence::ZERO)),
        build_unlocked(0, 0, false),
        Predicate::MinSequence(Sequence::ZERO),
    ];
    let reply = fetch_reply(&mut cluster, Role::Gateway, build_batch(&predicates, &[0]));
    assert_eq!(list_refused(&reply), [0, 1, 2]);
    assert_eq!(reply.answer.body.view.get_incarnation(ValidatorIndex(0)), incarnation);
    assert_eq!(reply.announcements.len(), 1);
}

#[test]
fn validator_that_may_have_forgotten_a_lock_signs_nothing() {
    let mut cluster = Cluster::start(4, 2);
    cluster.wipe_node(0);
    let request = Request::Preflight(build_batch(&[build_unlocked(0, 1, false)], &[1]).into());
    assert_eq!(cluster.send_request(0, request), Response::Rejected(Rejection::NotActive));
}

/// Returns a committee whose validator 0 has just locked a payment of 7 to account 0.
fn lock_credit() -> quorumpay_testkit::Cluster {
    let mut cluster = quorumpay_testkit::Cluster::start(TestNetwork::new(4, &[BALANCE; 2]));
    cluster.lock_transfers(0..1, &[cluster.test.sign_transfer(1, 0, &[(0, 3), (1, 1), (0, 4)])]);
    cluster
}

/// Returns the late credits of account 0 at validator 0 after `delay`, by both forms of a batch.
fn find_late_total(cluster: &mut quorumpay_testkit::Cluster, delay: Duration) -> usize {
    let node = cluster.get_node(0);
    node.advance_clock_to(node.get_time() + delay);
    node.poll_replies();
    let bounds =
        Vec::from_iter((0..20).map(|total| Predicate::MaxBalance(Amount(BALANCE + total))));
    let batch = build_batch(&bounds, &[1]);
    let prefixed = Request::PrefixedPreflight(PrefixedPreflights::new(batch.compute_id(), &batch));
    let [first, second] = [prefixed, Request::Preflight(batch.into())].map(|request| {
        match node.send_request(Role::Public, request) {
            Response::Preflight(reply) => list_refused(&reply).len(),
            response => panic!("unexpected {response:?}"),
        }
    });
    assert_eq!(first, second);
    first
}

#[test]
fn lock_counts_toward_a_max_balance_until_its_slot_is_applied() {
    let mut cluster = lock_credit();
    assert_eq!(find_late_total(&mut cluster, Duration::ZERO), 0);
    assert_eq!(find_late_total(&mut cluster, MIN_LATE_LOCK_AGE), 7);
    assert_eq!(find_late_total(&mut cluster, HOUR), 7);
    assert_eq!(find_late_total(&mut cluster, HOUR), 7);
}

#[test]
fn archived_lock_of_a_snapshot_counts_toward_a_max_balance() {
    let mut cluster = lock_credit();
    assert_eq!(find_late_total(&mut cluster, HOUR), 7);
    cluster.nodes[0].settings.snapshot_interval_bytes = 1;
    cluster.nodes[0].restart();
    cluster.nodes[0].submit_attestations(&cluster.test);
    assert_eq!(find_late_total(&mut cluster, HOUR), 7);
    cluster.lock_transfers(0..1, &[cluster.test.sign_transfer(0, 0, &[(1, 1)])]);
    cluster.nodes[0].restart();
    cluster.nodes[0].submit_attestations(&cluster.test);
    for delay in [Duration::ZERO, HOUR] {
        assert_eq!(find_late_total(&mut cluster, delay), 7);
    }
}

#[test]
fn applied_credit_counts_once_toward_a_max_balance() {
    for age in [MIN_LATE_LOCK_AGE, HOUR] {
        let mut cluster = lock_credit();
        assert_eq!(find_late_total(&mut cluster, age), 7);
        let transfer = cluster.test.sign_transfer(1, 0, &[(0, 3), (1, 1), (0, 4)]);
        cluster.apply_records(0..1, &[cluster.test.certify_batch(&[transfer])]);
        assert_eq!(find_late_total(&mut cluster, MIN_LATE_LOCK_AGE), 7);
    }
}

#[test]
fn lock_of_an_equivocator_does_not_count_toward_a_max_balance() {
    let mut cluster = lock_credit();
    let transfers = [1, 2].map(|amount| cluster.test.sign_transfer(1, 0, &[(0, amount)]));
    cluster.send_request(
        0,
        Role::Gateway,
        Request::SubmitProofs(vec![EquivocationProof(transfers)]),
    );
    assert_eq!(find_late_total(&mut cluster, MIN_LATE_LOCK_AGE), 0);
}
