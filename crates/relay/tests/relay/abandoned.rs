//! Abandoned transfers and equivocations.

use std::{ops::Range, slice, time::Duration};

use quorumpay_protocol::{
    Amount, EquivocationProof, SignedTransfer,
    limits::{MAX_OUTPUTS, OUTPUTS_PER_OPENING_FEE},
    message::{Rejection, Request, Response, SlotStatus},
    testing::TestNetwork,
};
use quorumpay_testkit::{
    MAX_RECENT_LOCK_AGE, build_vote_request,
    byzantine::{ReadMutation, ResponseMutator},
};

use crate::cluster::Cluster;

const SECOND: Duration = Duration::from_secs(1);

fn sign_transfers(cluster: &Cluster, senders: Range<usize>, amount: u64) -> Vec<SignedTransfer> {
    senders.map(|sender| cluster.test.sign_transfer(sender, 0, &[(0, amount)])).collect()
}

/// Runs until a second before the validators list their locks, and requires that no relay has queried one.
#[track_caller]
fn age_locks(cluster: &mut Cluster) {
    cluster.run_for(MAX_RECENT_LOCK_AGE - SECOND);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.queried_slot_count), 0);
}

#[track_caller]
fn wait_until_proven(cluster: &mut Cluster, timeout: Duration, proof_count: u64) {
    cluster.wait_until(timeout, |cluster| {
        (0..cluster.nodes.len()).all(|index| cluster.get_status(index).proof_count == proof_count)
    });
    cluster.run_for(15 * SECOND);
    assert!(!cluster.requests.iter().any(|sent| sent.request.get_batch().is_some()));
}

#[test]
fn transfer_locked_at_a_quorum_is_completed_by_one_relay() {
    let mut cluster = Cluster::start(10);
    cluster.lock_transfers(0..10, &sign_transfers(&cluster, 0..50, 1));
    age_locks(&mut cluster);
    cluster.wait_until_applied(3 * SECOND, 0..10, 50);
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.queried_slot_count), 50);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.completed_transfer_count), 50);
}

#[test]
fn transfer_locked_at_one_validator_is_completed() {
    let mut cluster = Cluster::start(10);
    cluster.lock_transfers(4..5, &sign_transfers(&cluster, 0..50, 1));
    age_locks(&mut cluster);
    cluster.wait_until_applied(10 * SECOND, 0..10, 50);
}

#[test]
fn fallbacks_replace_relays_that_are_down_or_silent() {
    let mut cluster = Cluster::start(10);
    cluster.lock_transfers(0..10, &sign_transfers(&cluster, 0..50, 1));
    for index in 7..10 {
        cluster.stop_relay(index);
        cluster.nodes[index].interceptor = Some(Box::new(|_, _| None));
    }
    age_locks(&mut cluster);
    cluster.wait_until_applied(8 * SECOND, 0..7, 50);
}

#[test]
fn slot_is_retried_after_a_long_loss_of_quorum() {
    let mut cluster = Cluster::start(4);
    cluster.lock_transfers(0..2, &sign_transfers(&cluster, 0..5, 1));
    for index in 2..4 {
        cluster.nodes[index].interceptor =
            Some(Box::new(|_, _| Some(Response::Rejected(Rejection::Overloaded))));
        cluster.stop_relay(index);
    }
    cluster.run_for(30 * SECOND);
    assert!(!cluster.requests.iter().any(|sent| sent.request.get_batch().is_some()));
    cluster.nodes[2].interceptor = None;
    cluster.wait_until_applied(20 * SECOND, 0..3, 5);
}

#[test]
fn equivocation_is_proven_by_one_relay_and_never_offered() {
    let mut cluster = Cluster::start(10);
    cluster.lock_transfers(0..5, &sign_transfers(&cluster, 0..200, 1));
    cluster.lock_transfers(5..10, &sign_transfers(&cluster, 0..200, 2));
    age_locks(&mut cluster);
    wait_until_proven(&mut cluster, 3 * SECOND, 200);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.queried_slot_count), 200);
}

#[test]
fn flood_of_equivocations_is_queried_once_in_few_requests() {
    const SLOTS_PER_STEP: usize = 100;
    const STEP_COUNT: usize = 40;
    const SLOT_COUNT: usize = SLOTS_PER_STEP * STEP_COUNT;
    let mut cluster = Cluster::start_with_accounts(4, SLOT_COUNT);
    for step in 0..STEP_COUNT {
        let senders = step * SLOTS_PER_STEP..(step + 1) * SLOTS_PER_STEP;
        cluster.lock_transfers(0..2, &sign_transfers(&cluster, senders.clone(), 1));
        cluster.lock_transfers(2..4, &sign_transfers(&cluster, senders, 2));
        cluster.run_for(SECOND / 10);
    }
    let count_queries = |cluster: &Cluster| {
        let requests =
            cluster.requests.iter().filter(|sent| (sent.relay, sent.validator) == (0, 1));
        requests.filter(|sent| matches!(sent.request, Request::QuerySlots(_))).count()
    };
    cluster.run_for(MAX_RECENT_LOCK_AGE + 2 * SECOND);
    let query_count = count_queries(&cluster);
    wait_until_proven(&mut cluster, Duration::ZERO, SLOT_COUNT as u64);
    assert_eq!(
        cluster.sum_statistics(|statistics| statistics.queried_slot_count),
        SLOT_COUNT as u64
    );
    assert!(query_count <= 6, "{query_count} queries for 4 s of equivocations");
    // Each holder's retry finds the split, at up to 1,280 slots per query, and ends the attempts.
    cluster.run_for(60 * SECOND);
    let retry_count = count_queries(&cluster) - query_count;
    let page_count = (2 * SLOT_COUNT).div_ceil(2048);
    assert!(retry_count <= SLOT_COUNT / 1280 + page_count + 1, "{retry_count} queries for retries");
}

#[test]
fn conflicting_lock_at_one_validator_prevents_completion_below_a_quorum_of_locks() {
    let mut cluster = Cluster::start(10);
    cluster.lock_transfers(0..6, &sign_transfers(&cluster, 0..20, 1));
    cluster.lock_transfers(9..10, &sign_transfers(&cluster, 0..20, 2));
    age_locks(&mut cluster);
    wait_until_proven(&mut cluster, 6 * SECOND, 20);
}

#[test]
fn late_second_transfer_is_awaited() {
    let mut cluster = Cluster::start(10);
    cluster.lock_transfers(0..5, &sign_transfers(&cluster, 0..20, 1));
    age_locks(&mut cluster);
    cluster.run_for(3 * SECOND);
    cluster.lock_transfers(5..10, &sign_transfers(&cluster, 0..20, 2));
    wait_until_proven(&mut cluster, 4 * SECOND, 20);
}

/// Has `validators` shed a public client's request for each of `transfers`, in the penalty for an invalid signature.
fn shed_transfers(cluster: &mut Cluster, validators: Range<usize>, transfers: &[SignedTransfer]) {
    let forged = SignedTransfer { signature: [1; 64], ..transfers[0].clone() };
    for index in validators {
        cluster.test_responses.clear();
        for transfers in [slice::from_ref(&forged), transfers] {
            for signed in transfers {
                cluster.submit_public_request(index, build_vote_request(vec![signed.clone()]));
            }
            cluster.run_for(SECOND / 50);
        }
        let expected = vec![Response::Rejected(Rejection::Overloaded); transfers.len()];
        assert_eq!(cluster.test_responses[1..], expected);
    }
}

#[test]
fn conflicting_transfer_that_was_only_shed_prevents_completion() {
    for (holders, shedders) in [(0..5, 5..10), (0..1, 9..10), (0..5, 0..1)] {
        let mut cluster = Cluster::start(10);
        cluster.lock_transfers(holders, &sign_transfers(&cluster, 0..20, 1));
        let conflicts = sign_transfers(&cluster, 0..20, 2);
        shed_transfers(&mut cluster, shedders, &conflicts);
        age_locks(&mut cluster);
        wait_until_proven(&mut cluster, 10 * SECOND, 20);
    }
}

#[test]
#[should_panic(expected = "known issue: junk displaces a shed conflict")]
fn known_issue_junk_displaces_a_shed_conflict() {
    let mut cluster = Cluster::start(4);
    cluster.lock_transfers(0..2, &sign_transfers(&cluster, 0..1, 1));
    let mut shed =
        Vec::from_iter((1..9).map(|sender| cluster.sign_large_transfer(sender, 0, MAX_OUTPUTS)));
    shed.extend(sign_transfers(&cluster, 0..1, 2));
    shed_transfers(&mut cluster, 2..4, &shed);
    cluster.run_for(15 * SECOND);
    let applied_count = cluster.get_status(0).applied_count;
    assert_eq!(applied_count, 0, "known issue: junk displaces a shed conflict");
}

/// Returns whether relays complete a transfer whose conflict only a validator that has since restarted has shed.
fn is_completed_after_restart(is_killed: bool) -> bool {
    let mut cluster = Cluster::start(4);
    cluster.lock_transfers(0..2, &sign_transfers(&cluster, 0..1, 1));
    let conflicts = sign_transfers(&cluster, 0..1, 2);
    shed_transfers(&mut cluster, 3..4, &conflicts);
    let (disk, now) = (cluster.nodes[3].data.clone(), cluster.now);
    if !is_killed {
        cluster.nodes[3].get_components().validator.save_shed_transfers(&disk);
    }
    cluster.stop_validator(3);
    cluster.start_validator(3);
    cluster.nodes[3].get_components().validator.load_shed_transfers(&disk, now);
    assert!(!disk.save_image().contains_key("shed-transfers"));
    cluster.run_for(15 * SECOND);
    cluster.get_status(0).applied_count > 0
}

#[test]
fn shed_conflict_outlasts_a_shutdown() {
    assert!(!is_completed_after_restart(false));
}

#[test]
#[should_panic(expected = "known issue: a crash drops a shed conflict")]
fn known_issue_crash_drops_a_shed_conflict() {
    assert!(!is_completed_after_restart(true), "known issue: a crash drops a shed conflict");
}

#[test]
fn shed_transfer_is_locked_only_if_it_is_valid_and_a_relay_queries_its_slot() {
    let mut cluster = Cluster::start(4);
    cluster.lock_transfers(0..1, &sign_transfers(&cluster, 0..20, 1));
    let forge = |signed| SignedTransfer { signature: [1; 64], ..signed };
    let mut shed = Vec::from_iter(sign_transfers(&cluster, 0..10, 2).into_iter().map(forge));
    shed.extend(sign_transfers(&cluster, 10..30, 1));
    shed_transfers(&mut cluster, 0..4, &shed);
    cluster.wait_until_applied(15 * SECOND, 0..4, 20);
    cluster.run_for(15 * SECOND);
    for index in 0..4 {
        let status = cluster.get_status(index);
        assert_eq!((status.applied_count, status.lock_count, status.proof_count), (20, 0, 0));
    }
}

/// Has validator `index` vote and answer status requests, but answer slot queries with `response`.
fn replace_slot_responses(cluster: &mut Cluster, index: usize, response: Option<Response>) {
    cluster.nodes[index].interceptor = Some(Box::new(move |request, original| match request {
        Request::QuerySlots(_) => response.clone(),
        _ => Some(original),
    }));
}

const FAILED_SLOT_RESPONSES: [Option<Response>; 2] =
    [None, Some(Response::Rejected(Rejection::Overloaded))];

#[test]
fn conflicting_lock_at_an_active_validator_that_misses_queries_prevents_completion() {
    for response in FAILED_SLOT_RESPONSES {
        let mut cluster = Cluster::start(4);
        cluster.lock_transfers(0..2, &sign_transfers(&cluster, 0..20, 1));
        cluster.lock_transfers(3..4, &sign_transfers(&cluster, 0..20, 2));
        cluster.stop_relay(3);
        replace_slot_responses(&mut cluster, 3, response);
        cluster.run_for(MAX_RECENT_LOCK_AGE + 9 * SECOND);
        cluster.nodes[3].interceptor = None;
        wait_until_proven(&mut cluster, 4 * SECOND, 20);
    }
}

#[test]
fn active_byzantine_validators_that_answer_no_slot_query_cannot_prevent_completion() {
    for response in FAILED_SLOT_RESPONSES {
        let mut cluster = Cluster::start(10);
        cluster.lock_transfers(0..4, &sign_transfers(&cluster, 0..20, 1));
        for index in 7..10 {
            cluster.stop_relay(index);
            replace_slot_responses(&mut cluster, index, response.clone());
        }
        age_locks(&mut cluster);
        cluster.wait_until_applied(18 * SECOND, 0..7, 20);
    }
}

#[test]
fn minority_lock_is_completed_although_a_quorums_answers_outlast_a_recheck() {
    let mut cluster = Cluster::start(7);
    // The first answer of a holder takes over 3 s, because the three share the link.
    cluster.bytes_per_second = Some(250_000);
    cluster.lock_transfers(0..4, &[cluster.sign_large_transfer(1, 0, MAX_OUTPUTS)]);
    for index in 5..7 {
        cluster.stop_relay(index);
        replace_slot_responses(&mut cluster, index, None);
    }
    cluster.wait_until_applied(60 * SECOND, 0..4, 1);
}

#[test]
fn faulty_peer_that_answers_slot_by_slot_cannot_hold_a_query_that_lacks_a_quorum() {
    let mut cluster = Cluster::start(4);
    (1..4).for_each(|index| _ = cluster.stop_relay(index));
    cluster.lock_transfers(0..1, &sign_transfers(&cluster, 0..250, 1));
    cluster.set_mutation(3, ReadMutation::TruncateSlots(1));
    cluster.step_intervals.insert(3, 2 * SECOND);
    replace_slot_responses(&mut cluster, 2, Some(Response::Rejected(Rejection::Overloaded)));
    cluster.run_for(30 * SECOND);
    cluster.nodes[2].interceptor = None;
    cluster.wait_until_applied(70 * SECOND, 0..3, 250);
}

#[test]
fn truncated_replies_are_continued() {
    let mut cluster = Cluster::start(4);
    for index in 0..4 {
        cluster.set_mutation(index, ReadMutation::TruncateSlots(2));
        let mutator = ResponseMutator::for_validator(&cluster.test, index);
        cluster.nodes[index].relay_interceptor =
            Some(mutator.into_interceptor(ReadMutation::TruncateSlots(7)));
    }
    cluster.lock_transfers(0..2, &sign_transfers(&cluster, 0..40, 1));
    cluster.lock_transfers(2..4, &sign_transfers(&cluster, 0..40, 2));
    age_locks(&mut cluster);
    wait_until_proven(&mut cluster, 4 * SECOND, 40);
}

#[test]
fn byzantine_validators_cannot_prevent_completion() {
    let mut cluster = Cluster::start(10);
    let transfers = sign_transfers(&cluster, 0..1, 1);
    cluster.lock_transfers(0..10, &transfers);
    let forged =
        SignedTransfer { signature: [1; 64], ..sign_transfers(&cluster, 0..1, 2).remove(0) };
    let for_another_slot = cluster.test.sign_transfer(0, 1, &[(0, 2)]);
    let show = |lock| SlotStatus::Open { lock: Some(Box::new(lock)), proof: None };
    for (index, lie) in (7..10).zip([SlotStatus::Applied, show(forged), show(for_another_slot)]) {
        cluster.stop_relay(index);
        cluster.set_mutation(index, ReadMutation::ReplaceSlots(lie));
    }
    age_locks(&mut cluster);
    cluster.wait_until_applied(8 * SECOND, 0..7, 1);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.proof_count), 0);
    assert_eq!(cluster.get_slot_status(0, transfers[0].transfer.get_slot()), SlotStatus::Applied);
}

#[test]
fn transfer_locked_at_a_quorum_is_completed_despite_a_conflict() {
    for is_proven in [false, true] {
        let mut cluster = Cluster::start(10);
        let [paid, conflicts] = [1, 2].map(|amount| sign_transfers(&cluster, 0..30, amount));
        cluster.lock_transfers(0..7, &paid);
        cluster.lock_transfers(7..10, &conflicts);
        let proofs = paid.into_iter().zip(conflicts).map(|pair| EquivocationProof(pair.into()));
        let request = Request::SubmitProofs(proofs.filter(|_| is_proven).collect());
        cluster.run_for(SECOND / 10);
        (0..10).for_each(|index| cluster.submit_request(index, request.clone()));
        cluster.wait_until_applied(8 * SECOND, 0..10, 30);
        assert_eq!(cluster.sum_statistics(|statistics| statistics.queried_slot_count), 30);
    }
}

#[test]
fn false_lock_reports_add_no_lock_to_an_equivocation_and_cause_few_attempts() {
    let mut cluster = Cluster::start(10);
    let transfers = sign_transfers(&cluster, 0..1, 1);
    cluster.lock_transfers(0..5, &transfers);
    cluster.lock_transfers(7..10, &sign_transfers(&cluster, 0..1, 2));
    for index in 8..10 {
        cluster.stop_relay(index);
        let status = SlotStatus::Open { lock: Some(transfers[0].clone().into()), proof: None };
        cluster.set_mutation(index, ReadMutation::ReplaceSlots(status));
    }
    // One relay makes the first attempt, and then each of the five honest holders one every 10 s. The
    // holder of the other transfer makes one.
    for (seconds, attempt_count) in [(14, 1), (26, 1 + 5 * 3 + 1)] {
        cluster.run_for(seconds * SECOND);
        let requests = cluster.requests.iter().filter(|sent| sent.request.get_batch().is_some());
        assert_eq!(requests.count(), 7 * attempt_count);
    }
    for index in 5..7 {
        let status = cluster.get_status(index);
        assert_eq!((status.lock_count, status.applied_count, status.proof_count), (0, 0, 1));
    }
}

/// Locks the transfers of `senders` at exactly three of four validators, and proves them equivocated at all.
fn lock_proven_transfers(cluster: &mut Cluster, senders: Range<usize>) {
    cluster.lock_transfers(0..3, &sign_transfers(cluster, senders.clone(), 1));
    let request = build_vote_request(sign_transfers(cluster, senders, 2));
    (0..4).for_each(|index| cluster.submit_request(index, request.clone()));
}

#[test]
fn proven_transfer_locked_at_a_quorum_is_completed_by_any_holders_relay() {
    let mut cluster = Cluster::start(4);
    lock_proven_transfers(&mut cluster, 0..30);
    (1..4).for_each(|index| _ = cluster.stop_relay(index));
    cluster.wait_until_applied(20 * SECOND, 0..1, 30);
}

#[test]
fn proven_transfer_locked_at_a_quorum_is_completed_after_a_holders_outage() {
    let mut cluster = Cluster::start(4);
    lock_proven_transfers(&mut cluster, 0..30);
    cluster.stop_relay(0);
    cluster.nodes[0].interceptor = Some(Box::new(|_, _| None));
    cluster.run_for(60 * SECOND);
    cluster.nodes[0].interceptor = None;
    cluster.wait_until_applied(20 * SECOND, 1..4, 30);
}

/// Locks one transfer at the first `holder_count` of four validators, and another at the rest. The sender's
/// balance covers neither, so no validator stores their proof.
fn start_with_uncovered_equivocation(holder_count: usize) -> Cluster {
    let test = TestNetwork::new(4, &[5000; 2]).with_opening_fee(Amount(5000), 0);
    let mut cluster = Cluster::start_network(test);
    let [large, small] = [MAX_OUTPUTS, OUTPUTS_PER_OPENING_FEE + 1]
        .map(|output_count| [cluster.sign_large_transfer(1, 0, output_count)]);
    cluster.lock_transfers(0..holder_count, &large);
    cluster.lock_transfers(holder_count..4, &small);
    cluster
}

#[test]
fn quorum_lock_without_a_stored_proof_is_completed_despite_a_slow_holder() {
    let mut cluster = start_with_uncovered_equivocation(3);
    cluster.stop_relay(2);
    // The holders' answers take over a second, and that of validator 2 arrives last.
    cluster.bytes_per_second = Some(500_000);
    cluster.step_intervals.insert(2, SECOND / 3);
    cluster.wait_until_applied(40 * SECOND, 0..2, 1);
}

#[test]
fn equivocation_without_a_stored_proof_is_not_queried_for_ever() {
    let mut cluster = start_with_uncovered_equivocation(2);
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_status(0).proof_count, 0);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.proof_count), 4);
    cluster.requests.clear();
    cluster.run_for(30 * SECOND);
    let mut requests = cluster.requests.iter().map(|sent| &sent.request);
    assert!(!requests.any(|request| matches!(request, Request::QuerySlots(_))));
}

#[test]
fn proven_transfers_beyond_one_batch_are_completed() {
    let mut cluster = Cluster::start(4);
    for sender in 0..24 {
        let transfer = cluster.test.sign_transfer(sender, 0, &vec![(0, 1); MAX_OUTPUTS]);
        cluster.lock_transfers(0..3, &[transfer]);
    }
    cluster.lock_transfers(3..4, &sign_transfers(&cluster, 0..24, 2));
    cluster.wait_until_applied(60 * SECOND, 0..4, 24);
}

#[test]
fn retry_does_not_wait_for_the_settled_entries_of_the_lock_archive() {
    const SETTLED_COUNT: usize = 10_000;
    let mut cluster = Cluster::start_with_accounts(4, SETTLED_COUNT + 1);
    for transfers in sign_transfers(&cluster, 0..SETTLED_COUNT, 1).chunks(2500) {
        cluster.lock_transfers(0..4, transfers);
    }
    cluster.wait_until_applied(20 * SECOND, 0..4, SETTLED_COUNT as u64);
    cluster.lock_transfers(0..1, &sign_transfers(&cluster, SETTLED_COUNT..SETTLED_COUNT + 1, 1));
    cluster.start_relay(0, &Default::default());
    for index in 2..4 {
        cluster.nodes[index].interceptor =
            Some(Box::new(|_, _| Some(Response::Rejected(Rejection::Overloaded))));
    }
    cluster.run_for(15 * SECOND);
    cluster.nodes[2].interceptor = None;
    cluster.wait_until_applied(15 * SECOND, 0..3, SETTLED_COUNT as u64 + 1);
}

#[test]
fn damaged_lock_entries_hide_no_other_lock() {
    let mut cluster = Cluster::start(4);
    (0..4).for_each(|index| _ = cluster.stop_relay(index));
    cluster.stop_validator(3);
    cluster.lock_transfers(0..3, &sign_transfers(&cluster, 0..20, 1));
    cluster.run_for(MAX_RECENT_LOCK_AGE + SECOND);
    // Validator 0 lists the locks, and validator 1 is needed for every query's quorum.
    for index in 0..2 {
        let disk = &cluster.nodes[index].archive;
        let image = disk.save_image();
        let (name, _) =
            image.iter().find(|(name, _)| name.starts_with("archive.locks.data")).unwrap();
        (8..16).for_each(|offset| disk.corrupt_byte(name, 1000 * index as u64 + offset));
    }
    cluster.start_relay(0, &Default::default());
    cluster.wait_until(10 * SECOND, |cluster| cluster.get_status(0).applied_count >= 18);
}

#[test]
fn refused_long_locks_back_off_and_delay_no_new_lock() {
    let test = TestNetwork::new(4, &[1 << 40; 700]).with_opening_fee(Amount(10_000), 699);
    let mut cluster = Cluster::start_network(test);
    // Each validator's locks use up its allowance of unpaid openings, so no other accepts them.
    let padding = cluster.sign_large_transfer(0, 0, 4000).transfer;
    for sender in 0..300 {
        let openings = Vec::from_iter((0..54).map(|index| (1000 + 54 * sender + index, 1)));
        let short = cluster.test.sign_transfer(sender, 0, &openings).transfer;
        let outputs = [short.get_outputs(), padding.get_outputs()].concat();
        let transfer = TestNetwork::build_transfer(sender, *short.get_slot(), outputs)
            .sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(sender));
        cluster.lock_transfers(sender % 4..sender % 4 + 1, &[transfer]);
    }
    cluster.run_for(50 * SECOND);
    let applied_count = cluster.get_status(0).applied_count;
    assert!(applied_count < 100, "{applied_count} of the long transfers were admitted");
    let batches = cluster.requests.iter().filter_map(|sent| sent.request.get_batch());
    let offer_count: usize = batches.map(|batch| batch.transfers.len()).sum();
    // Ten for each lock. Without the backoff, rescans take it past twelve by now.
    assert!(offer_count < 3000, "the relays have requested {offer_count} votes");
    cluster.lock_transfers(0..4, &sign_transfers(&cluster, 600..620, 1));
    cluster.wait_until(MAX_RECENT_LOCK_AGE + 3 * SECOND, |cluster| {
        let addresses = Vec::from_iter((600..620).map(TestNetwork::derive_address));
        let ledger = cluster.nodes[0].get_components().validator.get_ledger();
        ledger.get_accounts().read_states(&addresses).iter().all(|state| state.next_sequence.0 == 1)
    });
}
