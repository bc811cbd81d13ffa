//! A verification job delays only the operations that it holds, and those of its class.

use std::time::Duration;

use quorumpay_client::{Operation, Reply, driver::TransferClass};
use quorumpay_gateway::{ClientId, VerificationJob};
use quorumpay_protocol::{Address, Sequence};

use crate::simulation::{HONEST_CLIENT, Simulation, build_submission};

#[test]
fn votes_and_reads_complete_during_a_long_verification() {
    let mut simulation = Simulation::new();
    simulation.queueing_delays_ms = [10; 4];
    let first_tag = simulation.submit_payment();
    simulation.run_for(6);
    simulation.verification_delay_ms = 100;
    let second_tag = simulation.submit_payment();
    simulation.run_for(1);
    simulation.verification_delay_ms = 0;
    let read = Operation::Read { address: Address([1; 32]), min_sequence: Sequence::ZERO };
    let read_tag = simulation.submit_operation(HONEST_CLIENT, read);
    simulation.run_for(20);
    assert!(simulation.get_max_final_latency(&[first_tag]) < Duration::from_millis(15));
    assert!(matches!(simulation.replies[&read_tag].1, Reply::Account(_)));
    assert!(!simulation.replies.contains_key(&second_tag));
    simulation.run_until_idle();
    assert!(simulation.get_max_final_latency(&[second_tag]) < Duration::from_millis(115));
}

#[test]
fn payments_under_verification_do_not_exceed_the_window() {
    let mut simulation = Simulation::new();
    (simulation.verification_delay_ms, simulation.queueing_delays_ms) = (12, [200; 4]);
    (0..1000).for_each(|_| _ = simulation.submit_payment());
    simulation.run_for(150);
    let open_bytes = simulation.machine.get_driver().get_open_bytes(TransferClass::Regular);
    let window_use = open_bytes as f64 / simulation.machine.get_window(simulation.now) as f64;
    assert!((0.875..1.01).contains(&window_use), "{window_use} of the window");
    simulation.run_until_idle();
}

#[test]
fn retry_does_not_use_up_the_interval_of_payments_under_verification() {
    let mut simulation: Simulation = Simulation::start_with_batch_delay(Duration::from_millis(40));
    simulation.verification_delay_ms = 2;
    let future_transfer = simulation.cluster.test.sign_transfer(0, 5, &[(1, 1)]);
    simulation.submit_operation(HONEST_CLIENT, build_submission(future_transfer));
    let tags = simulation.run_load(400, |_, _| {});
    simulation.run_until_idle();
    let latency = simulation.get_max_final_latency(&tags);
    assert!(latency < Duration::from_millis(50), "{latency:?}");
}

#[test]
fn retry_does_not_use_up_the_interval_if_it_ends_between_an_admission_and_a_poll() {
    let mut simulation: Simulation = Simulation::start_with_batch_delay(Duration::from_millis(40));
    let future_transfer = simulation.cluster.test.sign_transfer(0, 5, &[(1, 1)]);
    simulation.submit_operation(HONEST_CLIENT, build_submission(future_transfer));
    simulation.run_for(35);
    let tag = simulation.submit_payment();
    simulation.run_for(4);
    simulation.turn_duration = Duration::from_millis(1);
    simulation.run_for(0);
    simulation.turn_duration = Duration::ZERO;
    simulation.run_until_idle();
    let latency = simulation.get_max_final_latency(&[tag]);
    assert!(latency < Duration::from_millis(10), "{latency:?}");
}

#[test]
fn job_of_a_forger_is_never_short() {
    let mut simulation = Simulation::new();
    let mut forgery = simulation.cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    forgery.signature[0] ^= 1;
    let mut list_short_flags = |count| {
        let (machine, now) = (&mut simulation.machine, simulation.now);
        let forgeries = (0..count).map(|tag| (tag, build_submission(forgery.clone())));
        machine.submit_operations(now, ClientId(1), forgeries);
        let jobs = machine.admit_operations(now);
        let flags = Vec::from_iter(jobs.iter().map(VerificationJob::is_short));
        jobs.into_iter().for_each(|job| machine.handle_verification(now, job.run()));
        machine.poll(now);
        flags
    };
    // The first forgeries restrict their client.
    assert_eq!([16, 1].map(&mut list_short_flags), [[true], [false]]);
}
