//! Unpaid openings at seven validators (f = 2), of which only the last few have an allowance.

use std::time::Duration;

use quorumpay_driver::{DriverConfig, Outcome, PendingReason, Refusal, Reply};
use quorumpay_protocol::{Amount, testing::TestNetwork};
use quorumpay_testkit::Cluster;
use quorumpay_validator::OpeningAllowance;

use crate::{behavior::Behavior, simulation::Simulation};

const FEE: Amount = Amount(10);

/// Submits an unpaid opening among ordinary payments, and returns its tag.
fn submit_opening(
    admitting_count: usize,
    prepare: impl FnOnce(&mut Simulation),
) -> (Simulation, usize) {
    let test = TestNetwork::new(7, &[100; 120]).with_opening_fee(FEE, 1);
    let cluster = Cluster::start_with_settings(test, |index, settings| {
        let burst_count = u32::from(index >= 7 - admitting_count);
        settings.opening_allowance = OpeningAllowance::new(burst_count, Duration::from_hours(1));
    });
    let mut simulation = Simulation::from_cluster(cluster, DriverConfig::default());
    prepare(&mut simulation);
    let payment_tags = [(); 10].map(|()| simulation.submit_payment());
    let tag = simulation.submit_transfer(&simulation.sign_transfer(0, 0, &[(999, 1)]));
    simulation.run_until_idle();
    simulation.get_final_latencies(payment_tags[0]..tag);
    (simulation, tag)
}

#[test]
fn opening_that_more_than_f_admit_completes() {
    for down_count in [0, 2] {
        let (simulation, tag) = submit_opening(3, |each| each.disconnect_validators(0..down_count));
        simulation.get_certificate(tag);
        assert_eq!(simulation.get_applied_counts()[2..], [11; 5]);
    }
    for behavior in [Behavior::Silent, Behavior::ForgeSignatures] {
        let (simulation, tag) = submit_opening(3, |each| each.set_behavior(0..2, behavior));
        simulation.get_certificate(tag);
    }
}

#[test]
fn opening_that_at_most_f_admit_is_refused_with_the_fee() {
    for (admitting_count, down_count) in [(0, 0), (0, 2), (2, 0), (2, 2)] {
        let (simulation, tag) =
            submit_opening(admitting_count, |each| each.disconnect_validators(0..down_count));
        let expected = Reply::Outcome(Outcome::Refused(Refusal::OpeningFee(FEE)));
        assert_eq!(simulation.get_reply(tag), expected);
    }
}

#[test]
#[should_panic(expected = "known issue: each group of f + 1 validators grants an allowance")]
fn known_issue_sender_that_selects_validators_gets_several_allowances() {
    let test = TestNetwork::new(7, &[100; 4]).with_opening_fee(FEE, 1);
    let transfers = [2, 3].map(|sender| test.sign_transfer(sender, 0, &[(900 + sender, 1)]));
    let mut cluster = Cluster::start_with_settings(test, |_, settings| {
        settings.opening_allowance = OpeningAllowance::new(1, Duration::from_hours(1));
    });
    cluster.lock_transfers(0..3, &transfers[..1]);
    cluster.lock_transfers(3..6, &transfers[1..]);
    let mut simulation = Simulation::from_cluster(cluster, DriverConfig::default());
    transfers.iter().for_each(|transfer| _ = simulation.submit_transfer(transfer));
    simulation.run_until_idle();
    assert!(
        simulation.get_applied_counts()[0] < 2,
        "known issue: each group of f + 1 validators grants an allowance"
    );
}

/// The simulation fails if a validator receives an invalid signature.
#[test]
fn forged_acceptance_is_not_forwarded() {
    let (simulation, tag) =
        submit_opening(3, |each| each.set_behavior(6..7, Behavior::ForgeSignatures));
    assert_eq!(
        simulation.get_reply(tag),
        Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum))
    );
}
