//! Flow control in virtual time, with exactly q honest validators of which one is slow.

use std::time::Duration;

use quorumpay_simulator::overload::{
    Behavior, Disturbance, FloodClass, Measurements, Scenario, run_scenario,
};
use rayon::prelude::*;

const SECOND: Duration = Duration::from_secs(1);

fn check_scenario(scenario: Scenario) -> Measurements {
    let measurements = run_scenario(&scenario);
    println!("{scenario:?}\n    {measurements}");
    assert!(measurements.is_within_limits(), "{scenario:?}\n{measurements}");
    measurements
}

#[test]
fn needed_validator_sets_the_rate_under_overload_with_every_byzantine_validator() {
    Behavior::FAULTS
        .par_iter()
        .filter(|behavior| **behavior != Behavior::Mixed)
        .for_each(|behavior| _ = check_scenario(Scenario::new(&[*behavior], 2.0)));
}

/// Each response draws a random number, so any change to the requests acts as a new seed, and only many seeds can show a
/// regression.
#[test]
fn goodput_holds_beside_a_byzantine_validator_that_helps_and_refuses_in_turn() {
    (0..24u64).into_par_iter().for_each(|seed| {
        let scenario = Scenario { seed, ..Scenario::new(&[Behavior::Mixed], 2.0) };
        let ratio = compute_plain_goodput(&scenario, &check_scenario(scenario.clone()), 2);
        assert!(ratio >= 0.9, "seed {seed} has the goodput {ratio}");
    });
}

#[test]
fn goodput_holds_at_ten_times_the_capacity() {
    check_scenario(Scenario::new(&[Behavior::RefuseEverything, Behavior::RandomVotes], 10.0));
}

#[test]
fn backlog_of_a_burst_drains_in_the_order_of_arrival() {
    // The longer backlog outlasts the clients' timeout.
    let unequal_shares = Vec::from_iter((1..=200).map(|index| f64::from(index + 100) / 40_100.0));
    let cases = [
        (vec![1.0], 3, 1, false),
        (vec![0.75, 0.25], 9, 3, false),
        (unequal_shares, 3, 2, false),
        (vec![1.0 / 120.0; 120], 3, 2, true),
    ];
    cases.into_par_iter().for_each(|(client_shares, burst_s, gateway_count, has_home_gateways)| {
        let disturbance = Disturbance::Burst(burst_s * SECOND);
        let scenario = Scenario::new(&[Behavior::Down], 0.5);
        let run = run_scenario(&Scenario {
            disturbance,
            client_shares,
            has_home_gateways,
            gateway_count,
            ..scenario.clone()
        });
        println!("{run}");
        assert!(run.order_ratio <= 1.3, "{gateway_count} gateways: {run}");
        let busy_seconds = &run.timeline[5..4 * burst_s as usize];
        let final_count: usize = busy_seconds.iter().map(|(count, _)| count).sum();
        let capacity = scenario.get_capacity() * busy_seconds.len() as f64;
        assert!(final_count as f64 >= 0.9 * capacity, "{gateway_count} gateways: {run}");
    });
}

#[test]
fn false_prefix_misses_do_not_make_a_rejecting_validator_a_preferred_voter() {
    let scenario = Scenario::new(&[Behavior::Reject; 3], 10.0);
    let round_trip = Duration::from_millis(80);
    check_scenario(Scenario { seed: 91, gateway_count: 1, round_trip, ..scenario });
}

#[test]
fn latency_recovers_from_a_stall_with_every_byzantine_validator() {
    Behavior::FAULTS.par_iter().for_each(|behavior| {
        let disturbance = Disturbance::Stall(3 * SECOND);
        check_scenario(Scenario { disturbance, ..Scenario::new(&[*behavior], 0.7) });
    });
}

#[test]
fn replays_do_not_sustain_the_congestion_of_a_link() {
    let (disturbance, scenario) =
        (Disturbance::NarrowLinks(SECOND), Scenario::new(&[Behavior::Down; 3], 0.7));
    let recovery_time =
        check_scenario(Scenario { disturbance, has_mixed_traffic: true, ..scenario }).recovery_time;
    assert!(recovery_time <= 5 * SECOND, "recovery takes {recovery_time:?}");
    assert!(!recovery_time.is_zero(), "the links were never congested");
}

#[test]
fn prompt_refusals_do_not_end_a_batch_that_waits_for_a_distant_validator() {
    [160, 600].map(Duration::from_millis).par_iter().for_each(|increase| {
        let scenario = Scenario::new(&[Behavior::RefuseEverything, Behavior::Down], 0.7);
        let disturbance = Disturbance::LongerRoute(*increase);
        let measurements = check_scenario(Scenario { disturbance, ..scenario });
        assert!(measurements.vote_amplification < 1.05 && measurements.recovery_time < 2 * SECOND);
    });
}

#[test]
fn gateways_avoid_a_rotating_set_of_slow_validators() {
    let scenario = Scenario::new(&[Behavior::Honest; 4], 1.0);
    let measurements =
        check_scenario(Scenario { disturbance: Disturbance::RotatingSlowSet, ..scenario });
    assert!(measurements.timeline[2..].iter().all(|(_, latency)| *latency < SECOND / 5));
}

#[test]
fn window_follows_a_tenfold_step_and_equal_scenarios_give_equal_results() {
    let scenario =
        Scenario { disturbance: Disturbance::LoadStep, ..Scenario::new(&[Behavior::Mixed], 0.7) };
    let (first, second) =
        rayon::join(|| check_scenario(scenario.clone()), || run_scenario(&scenario));
    assert_eq!(first, second);
}

#[test]
fn drawn_scenarios_with_alternating_liars_meet_the_limits() {
    [11, 12, 21, 31, 106, 108, 128, 136, 155, 179, 188]
        .into_par_iter()
        .for_each(|seed| _ = check_scenario(Scenario::draw(seed)));
}

/// Returns the lowest share of the possible payments in any 2 s from `start_s`. Unlike `goodput_ratio`, it
/// deducts no time for applying records.
fn compute_plain_goodput(scenario: &Scenario, run: &Measurements, start_s: usize) -> f64 {
    let timeline = &run.timeline;
    let count = timeline[start_s..].windows(2).map(|pair| pair[0].0 + pair[1].0).min().unwrap();
    count as f64 / (2.0 * scenario.get_capacity() * scenario.load_factor.min(1.0))
}

#[test]
fn goodput_holds_just_after_a_stall() {
    let disturbance = Disturbance::Stall(3 * SECOND);
    let scenario = Scenario { disturbance, ..Scenario::new(&[Behavior::Mixed], 0.7) };
    let end_s = scenario.get_outage().unwrap().end.as_secs() as usize;
    (0..24u64).into_par_iter().for_each(|seed| {
        let run = check_scenario(Scenario { seed, ..scenario.clone() });
        let ratio = compute_plain_goodput(&scenario, &run, end_s);
        assert!(ratio >= 0.9, "seed {seed} has the goodput {ratio}");
    });
}

#[test]
fn goodput_holds_under_overload_with_mixed_traffic() {
    for behavior in Behavior::FAULTS.into_iter().rev() {
        let run =
            run_scenario(&Scenario { has_mixed_traffic: true, ..Scenario::new(&[behavior], 2.0) });
        assert!(run.vote_amplification <= 1.2, "{behavior:?}: {run}");
        assert!(run.goodput_ratio >= 0.9, "{behavior:?}: {run}");
    }
}

#[test]
fn mixed_traffic_continues_on_a_longer_route() {
    let scenario = Scenario::new(&[Behavior::RefuseEverything, Behavior::Down], 0.7);
    let disturbance = Disturbance::LongerRoute(Duration::from_millis(600));
    check_scenario(Scenario { disturbance, has_mixed_traffic: true, ..scenario });
}

/// Payments through one gateway, beside ten times the capacity of each of `classes`.
fn build_flood_scenario(
    behavior: Behavior,
    classes: &[FloodClass],
    load_factor: f64,
    link_factor: f64,
) -> Scenario {
    let floods = classes.iter().map(|class| (*class, 10.0)).collect();
    Scenario { floods, link_factor, gateway_count: 1, ..Scenario::new(&[behavior], load_factor) }
}

fn run_floods(
    behavior: Behavior,
    classes: &[FloodClass],
    load_factor: f64,
    link_factor: f64,
) -> Measurements {
    let scenario = build_flood_scenario(behavior, classes, load_factor, link_factor);
    let measurements = run_scenario(&scenario);
    println!("{scenario:?}\n{measurements}");
    measurements
}

/// Runs light payments beside the floods.
fn check_floods(behavior: Behavior, classes: &[FloodClass], link_factor: f64) -> Measurements {
    let measurements = run_floods(behavior, classes, 0.02, link_factor);
    check_flood_measurements(&measurements);
    measurements
}

/// Whatever is admitted must be served, and so must all payments.
fn check_flood_measurements(measurements: &Measurements) {
    assert!(measurements.vote_amplification <= 1.2);
    // Too few payments arrive for a ratio over 2 s. Each must be final at its first attempt.
    assert!(
        measurements.timeline.iter().all(|(_, latency)| *latency < 3 * SECOND / 2),
        "{measurements}"
    );
    for flood in &measurements.floods {
        assert_eq!((flood.flooding_client.failed, flood.modest_client.failed), (0, 0), "{flood:?}");
        assert!(flood.modest_client.served > 0, "{flood:?}");
    }
}

#[test]
fn each_class_keeps_the_capacity_of_a_slow_validator_under_overload() {
    FloodClass::ALL.par_iter().for_each(|class| {
        let flood = check_floods(Behavior::Down, &[*class], 10.0).floods[0];
        assert!(flood.goodput_ratio >= 0.9, "{flood:?}");
    });
}

#[test]
fn no_class_times_out_or_stops_payments_on_a_limited_link() {
    for link_factor in [0.25, 0.5] {
        let check_class =
            |class: &FloodClass| _ = check_floods(Behavior::Silent, &[*class], link_factor);
        FloodClass::ALL.par_iter().for_each(check_class);
    }
}

#[test]
fn all_classes_are_served_while_all_are_overloaded() {
    [(Behavior::Down, 10.0), (Behavior::Silent, 1.0)].par_iter().for_each(
        |(behavior, link_factor)| _ = check_floods(*behavior, &FloodClass::ALL, *link_factor),
    );
}

#[test]
fn payments_keep_their_goodput_beside_a_flood_of_any_class_and_of_all() {
    let floods = Vec::from_iter(FloodClass::ALL.chunks(1).chain([&FloodClass::ALL[..]]));
    floods.into_par_iter().for_each(|classes| {
        let ratio = run_floods(Behavior::Down, classes, 0.5, 10.0).goodput_ratio;
        assert!(ratio >= 0.9, "payments keep {ratio} of their goodput beside {classes:?}");
    });
}

#[test]
fn flood_of_revocations_is_shed_in_time_beside_a_byzantine_validator() {
    let scenario = build_flood_scenario(Behavior::Mixed, &[FloodClass::Revocation], 0.02, 10.0);
    (0..24u64).into_par_iter().for_each(|seed| {
        check_flood_measurements(&run_scenario(&Scenario { seed, ..scenario.clone() }));
    });
}
