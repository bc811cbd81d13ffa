//! A needed validator whose votes queue gets only the requests that no other can answer.

use quorumpay_driver::{CoordinateHints, DriverConfig, Operation, Outcome, Reply};
use quorumpay_protocol::{
    Amount, Sequence, ValidatorIndex, message::Request, preflight::Preflight, testing::TestNetwork,
};

use crate::{
    behavior::Behavior,
    simulation::{INITIAL_BALANCE, Simulation, to_duration},
};

const LAGGING: ValidatorIndex = ValidatorIndex(6);

/// Returns seven validators under load, of which the first `down_count` are down and the last lags.
fn start_simulation(down_count: usize) -> Simulation {
    let config = DriverConfig { monitors_activity: true, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(7, config);
    simulation.disconnect_validators(0..down_count);
    simulation.set_queueing_delay(6..7, 60);
    simulation.run_load(200);
    simulation
}

fn count_lagging_requests(simulation: &Simulation, is_counted: fn(&Request) -> bool) -> usize {
    let requests = simulation.requests.iter();
    requests
        .filter(|(validators, request)| validators.contains(LAGGING) && is_counted(request))
        .count()
}

fn is_read(request: &Request) -> bool {
    matches!(request, Request::ReadAccounts(_))
}

/// Returns the operation's tag and the balance.
fn read_balance(simulation: &mut Simulation, min_sequence: u64) -> (usize, Amount) {
    let (address, min_sequence) = (TestNetwork::derive_address(0), Sequence(min_sequence));
    let tag = simulation.submit_operation(Operation::Read { address, min_sequence });
    simulation.run_load(150);
    let Reply::Account(state) = simulation.get_reply(tag) else { panic!("the read has failed") };
    (tag, state.balance)
}

#[test]
fn read_with_equal_replies_spares_the_lagging_validator() {
    let mut simulation = start_simulation(2);
    simulation.apply_transfer(2..5, &simulation.sign_transfer(0, 0, &[(1, 10)]));
    let (tag, balance) = read_balance(&mut simulation, 1);
    assert_eq!(
        (balance, simulation.get_latency(tag)),
        (Amount(INITIAL_BALANCE - 10), to_duration(2))
    );
    assert_eq!(count_lagging_requests(&simulation, is_read), 0);
}

#[test]
fn silent_validator_of_four_does_not_hide_the_lagging_one() {
    let config = DriverConfig { monitors_activity: true, ..DriverConfig::default() };
    let mut simulation = Simulation::with_config(4, config);
    simulation.set_behavior(0..1, Behavior::Silent);
    simulation.set_queueing_delay(3..4, 60);
    simulation.run_load(200);
    assert_eq!(read_balance(&mut simulation, 0).1, Amount(INITIAL_BALANCE));
    let mut reads = simulation.requests.iter().filter(|(_, request)| is_read(request));
    assert!(!reads.any(|(validators, _)| validators.contains(ValidatorIndex(3))));
}

#[test]
fn read_with_differing_replies_asks_the_lagging_validator() {
    let mut simulation = start_simulation(2);
    simulation.apply_transfer(4..7, &simulation.sign_transfer(0, 0, &[(1, 10)]));
    assert_eq!(read_balance(&mut simulation, 0).1, Amount(INITIAL_BALANCE - 10));
    assert_eq!(count_lagging_requests(&simulation, is_read), 1);
}

#[test]
fn prompt_byzantine_validators_do_not_decide_a_read() {
    for value in [0, u64::MAX] {
        let mut simulation = start_simulation(0);
        simulation.set_behavior(0..2, Behavior::FalseReads(value));
        simulation.set_round_trip(3..6, 8);
        assert_eq!(read_balance(&mut simulation, 0).1, Amount(INITIAL_BALANCE));
    }
}

#[test]
fn lookups_spare_the_lagging_validator() {
    let mut simulation = start_simulation(2);
    for sender in 0..20 {
        let transfer = simulation.sign_transfer(sender, 0, &[(99, 1)]);
        simulation.apply_transfer(2..7, &transfer);
        let tag = simulation.submit_transfer(&transfer);
        simulation.run_load(150);
        assert!(matches!(simulation.get_reply(tag), Reply::Outcome(Outcome::Final(_))));
    }
    let is_lookup = |request: &Request| matches!(request, Request::GetCertificate(_));
    assert_eq!(count_lagging_requests(&simulation, is_lookup), 0);
}

#[test]
fn partial_batches_spare_a_validator_that_is_slower_than_most() {
    for (queueing_delay_ms, is_spared) in [(0, false), (8, true)] {
        let config = DriverConfig { monitors_activity: true, ..DriverConfig::default() };
        let mut simulation = Simulation::with_config(16, config);
        simulation.disconnect_validators(0..5);
        simulation.set_queueing_delay(6..7, queueing_delay_ms);
        simulation.run_load(50);
        for nonce in 0..5 {
            let recipients = vec![TestNetwork::derive_address(0)];
            let preflight = Preflight::for_recipients([nonce; 16], recipients);
            let tag = simulation.submit_operation(Operation::Preflight(preflight.into()));
            simulation.run_load(10);
            assert!(matches!(simulation.get_reply(tag), Reply::Preflight(_)));
        }
        let is_preflight = |request: &Request| matches!(request, Request::Preflight(_));
        assert_eq!(count_lagging_requests(&simulation, is_preflight) == 0, is_spared);
    }
}

#[test]
fn batching_delay_doubles_only_for_a_needed_validator_that_is_slow_and_lacks_cpu_time() {
    for (down_count, queueing_delay_ms, behavior, expected_count) in [
        (2, 12, Behavior::LacksCpuTime, 10),
        (1, 12, Behavior::LacksCpuTime, 20),
        (2, 8, Behavior::LacksCpuTime, 20),
        (2, 12, Behavior::Honest, 20),
    ] {
        let config = DriverConfig {
            monitors_activity: true,
            coordinate_hints: CoordinateHints::OnDemand,
            ..DriverConfig::default()
        };
        let mut simulation = Simulation::with_config(7, config);
        simulation.disconnect_validators(0..down_count);
        simulation.set_behavior(6..7, behavior);
        simulation.set_queueing_delay(6..7, queueing_delay_ms);
        simulation.run_load(100);
        let earlier_count = simulation.records.len();
        simulation.run_load(100);
        assert_eq!(simulation.records.len() - earlier_count, expected_count);
    }
}
