//! A slow validator that the quorum needs neither opens the window nor creates work.

use std::time::Duration;

use quorumpay_client::{Outcome, PendingReason, Reply, driver::TransferClass};
use quorumpay_gateway::ClientId;
use quorumpay_protocol::{ValidatorIndex, codec, message::Request};
use quorumpay_testkit::byzantine::{REFUSAL_REASONS, VoteMutation};

use crate::simulation::{HONEST_CLIENT, Simulation, build_submission};

#[test]
fn stall_closes_the_window_and_a_late_vote_answers_a_resubmission() {
    let mut simulation = Simulation::new();
    simulation.machine.get_driver_mut().handle_disconnected(simulation.now, ValidatorIndex(0));
    simulation.run_load(500, |_, _| {});
    simulation.run_for(10);
    simulation.queueing_delays_ms[3] = 3000;
    let submission = build_submission(simulation.cluster.test.sign_transfer(0, 0, &[(1, 1)]));
    let first = simulation.submit_operation(HONEST_CLIENT, submission.clone());
    let mut window = simulation.machine.get_window(simulation.now);
    let max_open_bytes = window + codec::get_encoded_length(&submission);
    let stalled = simulation.run_load(2900, |Simulation { machine, now, .. }, time_ms| {
        let previous = std::mem::replace(&mut window, machine.get_window(*now));
        assert!(window <= previous, "the window grew from {previous} to {window} at {time_ms} ms");
        assert!(machine.get_driver().get_open_bytes(TransferClass::Regular) <= max_open_bytes);
    });
    let pending = Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum));
    assert_eq!(simulation.replies[&first].1, pending);
    assert_eq!(simulation.replies[&stalled[1000]].1, Reply::Outcome(Outcome::Overloaded));

    simulation.queueing_delays_ms[3] = 0;
    let resubmission = simulation.submit_operation(HONEST_CLIENT, submission);
    simulation.run_for(1000);
    let recovered = simulation.run_load(100, |_, _| {});
    simulation.run_until_idle();
    simulation.get_max_final_latency(&[resubmission]);
    assert!(simulation.get_max_final_latency(&recovered) < Duration::from_millis(8));
    for validator in 1..4 {
        let applied_count = simulation.cluster.get_status(validator).applied_count;
        assert_eq!(simulation.count_requested_votes(validator) as u64, applied_count);
    }
}

#[test]
fn prompt_refuser_beside_a_slow_validator_causes_no_second_request_to_honest_ones() {
    for reason in REFUSAL_REASONS {
        let mut simulation = Simulation::new();
        simulation.cluster.set_mutation(0, VoteMutation::RefuseAll(reason));
        simulation.queueing_delays_ms[3] = 160;
        let tags = simulation.run_load(500, |_, _| {});
        simulation.run_until_idle();
        let vote_counts = [1, 2, 3].map(|validator| simulation.count_requested_votes(validator));
        assert_eq!(vote_counts, [500; 3], "{reason:?}");
        simulation.get_max_final_latency(&tags);
        // Once its first vote has opened the slow validator's window: the delay, the longest batch
        // interval, and a round trip with its service time.
        let latency = simulation.get_max_final_latency(&tags[200..]);
        assert!(latency < Duration::from_millis(160 + 40 + 3), "{reason:?}: {latency:?}");
    }
}

#[test]
fn lookups_and_certificates_of_replays_do_not_grow_with_delay() {
    let [prompt_bytes, delayed_bytes] = [0, 150].map(|delay_ms| {
        let mut simulation = Simulation::new();
        let test = &simulation.cluster.test;
        let replays =
            Vec::from_iter((0..400).map(|sender| test.sign_transfer(sender, 0, &[(1, 1)])));
        simulation.cluster.apply_records(0..4, &[test.certify_batch(&replays)]);
        simulation.run_load(500, |_, _| {});
        simulation.queueing_delays_ms = [delay_ms; 4];
        let mut replay_tags = Vec::new();
        let payment_tags = simulation.run_load(replays.len(), |simulation, index| {
            let replay = build_submission(replays[index].clone());
            replay_tags.push(simulation.submit_operation(ClientId(1), replay));
        });
        simulation.run_until_idle();
        simulation.get_max_final_latency(&[replay_tags, payment_tags].concat());
        let requests = simulation.requests.iter().flatten().map(|(request, _)| request);
        let lookups =
            requests.clone().filter(|request| matches!(request, Request::GetCertificate(_)));
        assert_eq!(lookups.count(), replays.len(), "delay_ms {delay_ms}");
        let certificates = requests.filter(|request| matches!(request, Request::Certify(_)));
        certificates.map(codec::get_encoded_length).max().unwrap()
    });
    // One copy of the refused set of a 40 ms batch, at 2 bytes per index.
    assert!(
        delayed_bytes <= prompt_bytes + 2 * 40,
        "{delayed_bytes} bytes, against {prompt_bytes}"
    );
}

#[test]
fn resubmission_after_pending_bypasses_a_full_window() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [2800; 4];
    let operation = build_submission(simulation.cluster.test.sign_transfer(0, 0, &[(1, 1)]));
    let first_tag = simulation.submit_operation(HONEST_CLIENT, operation.clone());
    simulation.run_load(2100, |_, _| {});
    assert!(matches!(simulation.replies[&first_tag].1, Reply::Outcome(Outcome::Pending(_))));
    let [resubmission_tag, replay_tag] =
        [(); 2].map(|()| simulation.submit_operation(HONEST_CLIENT, operation.clone()));
    simulation.run_until_idle();
    assert!(simulation.get_max_final_latency(&[resubmission_tag]).as_millis() < 750);
    assert_eq!(simulation.replies[&replay_tag].1, Reply::Outcome(Outcome::Overloaded));
}

#[test]
fn certificates_leave_with_the_next_batch_or_at_once() {
    let mut simulation = Simulation::new();
    simulation.run_load(100, |simulation, _| {
        assert!(!matches!(simulation.requests[0].last(), Some((Request::Certify(_), _))));
    });
    simulation.run_for(3);
    let counts = [
        simulation.sum_requests(0, |request| request.get_batch().is_some().into()),
        simulation.sum_requests(0, |request| matches!(request, Request::Certify(_)).into()),
    ];
    assert_eq!(counts, [21; 2]);
}
