//! Equivocated transfers that at most f validators refuse, while f others do not help.

use std::{ops::Range, time::Duration};

use quorumpay_client::{Outcome, Refusal, Reply, driver::TransferClass};
use quorumpay_gateway::ClientId;
use quorumpay_protocol::{
    ValidatorIndex,
    expiry::ExpiryBatch,
    limits::MAX_OUTPUTS,
    message::{RefusalReason, Request},
};
use quorumpay_testkit::byzantine::VoteMutation;

use crate::simulation::{Simulation, build_submission};

fn disconnect_validators<const N: usize>(simulation: &mut Simulation<N>, indexes: Range<usize>) {
    let driver = simulation.machine.get_driver_mut();
    indexes
        .for_each(|index| driver.handle_disconnected(simulation.now, ValidatorIndex(index as u8)));
}

/// With f validators down, submits two transfers per millisecond that `refuser_count` validators refuse.
fn check_split_slots<const N: usize>(refuser_count: usize) {
    let (mut simulation, quorum) = (Simulation::<N>::start(), N - (N - 1) / 3);
    disconnect_validators(&mut simulation, quorum..N);
    let test = &simulation.cluster.test;
    let [first, second] = [1, 2].map(|amount| {
        Vec::from_iter((0..1000).map(|sender| test.sign_transfer(sender, 0, &[(1, amount)])))
    });
    simulation.cluster.lock_transfers(0..refuser_count, &first);
    let tags = simulation.run_load(500, |simulation, time_ms| {
        for transfer in &second[2 * time_ms..][..2] {
            // Each connection is new, and so is not restricted.
            let client = ClientId(1 + time_ms as u64);
            simulation.submit_operation(client, build_submission(transfer.clone()));
        }
    });
    simulation.run_until_idle();
    let latency = simulation.get_max_final_latency(&tags);
    assert!(latency <= Duration::from_millis(60), "a payment took {latency:?}");
    let is_refused = |reply: &&(_, _)| {
        matches!(reply.1, Reply::Outcome(Outcome::Refused(Refusal::Equivocation(_))))
    };
    assert_eq!(simulation.replies.values().filter(is_refused).count(), second.len());
}

#[test]
fn split_slots_do_not_fill_the_window_with_one_of_4_validators_down() {
    check_split_slots::<4>(1);
}

#[test]
fn split_slots_do_not_fill_the_window_with_13_of_40_validators_down() {
    check_split_slots::<40>(7);
}

#[test]
fn false_hints_do_not_hide_the_conflict_of_a_maximum_transfer() {
    let mut simulation = Simulation::<10>::start();
    disconnect_validators(&mut simulation, 9..10);
    for index in 7..9 {
        simulation.cluster.set_mutation(index, VoteMutation::RefuseAll(RefusalReason::Applied));
    }
    let locked = simulation.cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    simulation.cluster.lock_transfers(0..1, &[locked]);
    let large = simulation.cluster.test.sign_transfer(0, 0, &[(1, 1); MAX_OUTPUTS]);
    let tags = simulation.run_load(600, |simulation, time_ms| {
        if time_ms % 200 == 0 {
            simulation.submit_operation(ClientId(1), build_submission(large.clone()));
        }
        let open_bytes = simulation.machine.get_driver().get_open_bytes(TransferClass::Regular);
        assert!(time_ms < 200 || open_bytes < 10_000, "the transfer is in the payment window");
    });
    simulation.run_until_idle();
    assert!(simulation.get_max_final_latency(&tags) <= Duration::from_millis(100));
}

/// Fills the window with transfers whose slots one validator has locked for the longest ones.
/// Returns their tags, and those of the payments beside them.
fn run_large_conflicts(simulation: &mut Simulation) -> [Vec<usize>; 2] {
    disconnect_validators(simulation, 3..4);
    let tags = Vec::from_iter((0..60).map(|sender| {
        let [large, short] = [MAX_OUTPUTS, 20]
            .map(|count| simulation.cluster.test.sign_transfer(sender, 0, &vec![(1, 1); count]));
        simulation.cluster.lock_transfers(0..1, &[large]);
        simulation.submit_operation(ClientId(1 + sender as u64), build_submission(short))
    }));
    let payment_tags = simulation.run_load(200, |_, _| {});
    simulation.run_until_idle();
    [tags, payment_tags]
}

#[test]
fn large_conflicts_are_decided_within_a_second() {
    let mut simulation = Simulation::new();
    let [tags, _] = run_large_conflicts(&mut simulation);
    for (latency, reply) in tags.iter().map(|tag| &simulation.replies[tag]) {
        assert!(*latency < Duration::from_secs(1), "{latency:?}");
        assert!(!matches!(reply, Reply::Outcome(Outcome::Pending(_))));
    }
}

#[test]
fn large_conflicts_do_not_hold_the_window_while_they_are_fetched() {
    let mut simulation = Simulation::new();
    let [_, tags] = run_large_conflicts(&mut simulation);
    let latency = simulation.get_max_final_latency(&tags);
    assert!(latency <= Duration::from_millis(100), "a payment took {latency:?}");
}

/// Submits a long transfer whose successor validator 0 has applied. The rest of the first quorum accepts
/// it, and then applies both.
fn submit_passed_transfer<const N: usize>(simulation: &mut Simulation<N>, sender: usize) {
    let test = &simulation.cluster.test;
    let transfers = [0, 1].map(|sequence| test.sign_transfer(sender, sequence, &[(1, 1); 2000]));
    let records = transfers.clone().map(|signed| test.certify_batch(&[signed]));
    simulation.cluster.apply_records(0..1, &records);
    simulation.submit_operation(ClientId(1), build_submission(transfers[0].clone()));
    simulation.run_for(50);
    simulation.cluster.apply_records(1..N - (N - 1) / 3, &records);
}

fn check_window_is_free<const N: usize>(simulation: &mut Simulation<N>) {
    assert_eq!(simulation.machine.get_driver().get_open_bytes(TransferClass::Regular), 0);
    let tags = simulation.run_load(50, |_, _| {});
    simulation.run_until_idle();
    assert!(simulation.get_max_final_latency(&tags) <= Duration::from_millis(60));
}

fn check_passed_transfers<const N: usize>() {
    let mut simulation = Simulation::<N>::start();
    disconnect_validators(&mut simulation, N - (N - 1) / 3..N);
    submit_passed_transfer(&mut simulation, 0);
    let transfer = simulation.cluster.test.sign_transfer(2, 0, &[(1, 1)]);
    simulation.submit_operation(ClientId(1), build_submission(transfer));
    simulation.run_for(1);
    assert_ne!(simulation.machine.get_driver().get_open_bytes(TransferClass::Restricted), 0);
    check_window_is_free(&mut simulation);
}

#[test]
fn transfer_that_one_validator_has_passed_leaves_the_window_and_restricts_its_client() {
    check_passed_transfers::<4>();
    check_passed_transfers::<40>();
}

#[test]
fn transfer_that_one_validator_has_passed_leaves_the_window_beside_a_silent_validator() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms[3] = 60_000;
    submit_passed_transfer(&mut simulation, 0);
    simulation.run_for(300);
    check_window_is_free(&mut simulation);
}

#[test]
fn transfer_whose_predecessor_one_validator_lacks_leaves_the_window_and_completes() {
    let mut simulation = Simulation::new();
    disconnect_validators(&mut simulation, 3..4);
    let test = &simulation.cluster.test;
    let [first, second] = [0, 1].map(|sequence| test.sign_transfer(0, sequence, &[(1, 1); 2000]));
    let records = [test.certify_batch(&[first])];
    simulation.cluster.apply_records(1..3, &records);
    let tag = simulation.submit_operation(ClientId(1), build_submission(second));
    let tags = simulation.run_load(500, |_, _| {});
    simulation.cluster.apply_records(0..1, &records);
    simulation.run_until_idle();
    assert!(simulation.get_max_final_latency(&tags) <= Duration::from_millis(60));
    assert!(simulation.get_max_final_latency(&[tag]) <= Duration::from_secs(1));
}

#[test]
fn byzantine_validator_beside_a_stalled_validator_gets_a_bounded_number_of_transfers_admitted() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms[3] = 60_000;
    simulation.cluster.set_mutation(2, VoteMutation::RefuseAll(RefusalReason::SequenceGap));
    simulation.run_load(1000, |simulation, _| {
        for _ in 0..6 {
            simulation.submit_payment();
        }
    });
    simulation.run_until_idle();
    // Of 7,000: the blocked transfers, and the minimum window.
    let vote_count = simulation.count_requested_votes(0);
    assert!(vote_count <= 4500, "{vote_count} transfers were admitted");
}

/// Submits transfers that validator 0 refuses for a revocation, each on a new connection. Returns the tags of the
/// payments beside them.
fn run_revoked_transfers(
    simulation: &mut Simulation,
    sender_count: usize,
    output_count: usize,
) -> Vec<usize> {
    // The payments' accounts start at 1,000, and there are 3,000 of them.
    let senders = (0..1000).chain(4000..).take(sender_count);
    let test = &simulation.cluster.test;
    let outputs = vec![(1, 1); output_count];
    let transfers =
        Vec::from_iter(senders.clone().map(|sender| test.sign_transfer(sender, 0, &outputs)));
    for batch in ExpiryBatch::split(senders.map(|sender| test.sign_revocation(sender, 0))) {
        simulation.cluster.send_intercepted_request(0, Request::ExpiryVote(batch.into()));
    }
    let mut transfers = transfers.into_iter().zip(1..);
    simulation.run_load(3000, |simulation, time_ms| {
        let count = (time_ms + 1) * sender_count / 2900 - time_ms * sender_count / 2900;
        for (transfer, client) in transfers.by_ref().take(count) {
            simulation.submit_operation(ClientId(client), build_submission(transfer));
        }
    })
}

#[test]
fn revoked_transfers_beyond_the_room_for_blocked_ones_leave_the_window() {
    for (sender_count, output_count) in [(300, 3000), (5000, 1)] {
        let mut simulation = Simulation::new();
        disconnect_validators(&mut simulation, 3..4);
        let tags = run_revoked_transfers(&mut simulation, sender_count, output_count);
        let open_bytes = simulation.machine.get_driver().get_open_bytes(TransferClass::Regular);
        assert!(open_bytes < 20_000, "the window has {open_bytes} bytes");
        simulation.run_until_idle();
        simulation.get_max_final_latency(&tags);
    }
}

#[test]
fn short_revoked_transfers_leave_the_window_to_payments_while_a_validator_is_silent() {
    for output_count in [20, 1] {
        let mut simulation = Simulation::new();
        simulation.queueing_delays_ms[3] = 15_000;
        let mut tags = run_revoked_transfers(&mut simulation, 5000, output_count);
        simulation.run_until_idle();
        tags.retain(|tag| simulation.replies[tag].1 == Reply::Outcome(Outcome::Overloaded));
        assert!(tags.is_empty(), "beside {output_count} outputs, these are shed: {tags:?}");
    }
}
