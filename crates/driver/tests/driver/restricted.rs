//! The transfers of restricted clients delay no other transfer of their batch, nor later batches.

use std::time::Duration;

use quorumpay_driver::{DriverConfig, TransferClass};
use quorumpay_protocol::message::RefusalReason;

use crate::{behavior::Behavior, simulation::Simulation};

/// Runs payments beside as many transfers of `class`, which validators 0 to 6 refuse for `reason`. Returns the
/// highest latency of the payments.
fn measure_latency(
    class: TransferClass,
    silent_count: usize,
    reason: Option<RefusalReason>,
) -> Duration {
    let config = DriverConfig { monitors_activity: true, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(40, config);
    simulation.run_for(10);
    simulation.set_behavior(40 - silent_count..40, Behavior::Silent);
    simulation.run_load(100);
    let [first, conflicting, second] = [(0, 1), (0, 2), (1, 1)].map(|(sequence, amount)| {
        Vec::from_iter(
            (0..100).map(|sender| simulation.sign_transfer(sender, sequence, &[(100, amount)])),
        )
    });
    let submitted = match reason {
        Some(RefusalReason::SequenceGap) => {
            simulation.apply_batch(7..40, &first);
            second
        }
        Some(_) => {
            simulation.cluster.lock_transfers(0..7, &conflicting);
            first
        }
        None => first,
    };
    let tags = Vec::from_iter(submitted.iter().map(|transfer| {
        simulation.class = class;
        simulation.submit_transfer(transfer);
        simulation.class = TransferClass::Regular;
        simulation.run_load(1)
    }));
    simulation.run_for(3000);
    tags.into_iter().flat_map(|tags| simulation.get_final_latencies(tags)).max().unwrap()
}

#[test]
fn disputed_transfers_of_restricted_clients_delay_no_payment() {
    for silent_count in [0, 10] {
        let expected = measure_latency(TransferClass::Restricted, silent_count, None);
        for reason in [RefusalReason::Conflict, RefusalReason::SequenceGap] {
            let actual = measure_latency(TransferClass::Restricted, silent_count, Some(reason));
            assert_eq!(actual, expected, "silent_count {silent_count}, {reason:?}");
        }
    }
}

#[test]
#[should_panic(expected = "payments waited for the dispute")]
fn known_issue_disputed_transfers_of_an_unrestricted_client_delay_payments() {
    let [expected, actual] = [None, Some(RefusalReason::SequenceGap)]
        .map(|reason| measure_latency(TransferClass::Regular, 10, reason));
    assert_eq!(actual, expected, "payments waited for the dispute");
}
