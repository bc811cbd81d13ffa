//! The batching delay adds latency to payments, and does not limit their rate.

use std::{ops::Range, time::Duration};

use quorumpay_client::{Operation, driver::TransferClass};
use quorumpay_gateway::ClientId;
use quorumpay_protocol::{
    Sequence, ValidatorIndex,
    message::Request,
    preflight::{Predicate, Preflight},
    testing::TestNetwork,
};

use crate::simulation::{HONEST_CLIENT, Simulation, build_submission};

fn start_simulation(batch_delay_ms: u64) -> Simulation {
    Simulation::start_with_batch_delay(Duration::from_millis(batch_delay_ms))
}

/// Submits `count_per_ms` payments in each millisecond, waits for all replies, and returns the tags.
fn run_payments(
    simulation: &mut Simulation,
    duration_ms: usize,
    count_per_ms: usize,
) -> Vec<usize> {
    let mut tags = Vec::new();
    for _ in 0..duration_ms {
        tags.extend((0..count_per_ms).map(|_| simulation.submit_payment()));
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    tags
}

fn count_batches(simulation: &Simulation) -> usize {
    simulation.sum_requests(0, |request| request.get_batch().is_some().into())
}

#[test]
fn every_batch_delay_admits_a_step_to_10_000_payments_per_second() {
    for batch_delay_ms in [20, 40, 60, 255] {
        let mut simulation = start_simulation(batch_delay_ms);
        let tags = run_payments(&mut simulation, 700, 10);
        let latency = simulation.get_max_final_latency(&tags);
        // The batching delay, and a round trip with its service time.
        let max_latency = Duration::from_millis(batch_delay_ms + 10);
        assert!(latency <= max_latency, "batch_delay_ms {batch_delay_ms}: {latency:?}");
    }
}

#[test]
fn partial_batch_waits_for_the_batch_delay() {
    let mut simulation = start_simulation(40);
    simulation.run_load(400, |_, _| {});
    simulation.run_until_idle();
    // The first payment follows an idle interval, and leaves at once.
    assert_eq!(count_batches(&simulation), 1 + 400 / 40);
}

fn submit_read(simulation: &mut Simulation) -> usize {
    let (address, min_sequence) = (TestNetwork::derive_address(0), Sequence::ZERO);
    simulation.submit_operation(HONEST_CLIENT, Operation::Read { address, min_sequence })
}

#[test]
fn certificates_reads_and_preflights_share_the_write_of_their_ticks_batch() {
    let mut simulation = start_simulation(10);
    simulation.verification_delay_ms = 1;
    let submit_others = |simulation: &mut Simulation, time_ms: usize| {
        let address = TestNetwork::derive_address(2);
        let preflight = Preflight::for_state([time_ms as u8; 16], address, Sequence::ZERO);
        simulation.submit_operation(HONEST_CLIENT, Operation::Preflight(preflight.into()));
        submit_read(simulation);
    };
    simulation.run_load(105, submit_others);
    let (write_count, batch_count) = (simulation.write_counts[0], count_batches(&simulation));
    simulation.run_load(200, submit_others);
    assert_eq!(count_batches(&simulation) - batch_count, 20);
    assert_eq!(simulation.write_counts[0] - write_count, 20);
    simulation.run_until_idle();
}

#[test]
fn slow_validator_gets_one_write_for_each_batch_of_payments() {
    // Of 16 validators, 5 are down. So the last is needed for payments and deliveries, and not for recipients.
    let mut simulation = Simulation::<16>::start_with_batch_delay(Duration::from_millis(10));
    for index in 0..5 {
        simulation
            .machine
            .get_driver_mut()
            .handle_disconnected(simulation.now, ValidatorIndex(index));
    }
    simulation.queueing_delays_ms[15] = 120;
    let submit_others = |simulation: &mut Simulation<16>, time_ms: usize| {
        let (nonce, address) = ([time_ms as u8; 16], TestNetwork::derive_address(2));
        let predicate = Predicate::MinSequence(Sequence::ZERO);
        for preflight in [
            Preflight::for_account(nonce, address, predicate),
            Preflight::for_recipients(nonce, vec![address]),
        ] {
            simulation.submit_operation(HONEST_CLIENT, Operation::Preflight(preflight.into()));
        }
    };
    let count_writes = |simulation: &Simulation<16>| {
        let is_status = |request: &Request| (*request == Request::GetStatus).into();
        let batch_count =
            simulation.sum_requests(15, |request| request.get_batch().is_some().into());
        (simulation.write_counts[15] - simulation.sum_requests(15, is_status), batch_count)
    };
    simulation.run_load(500, submit_others);
    let (earlier_write_count, earlier_batch_count) = count_writes(&simulation);
    simulation.run_load(500, submit_others);
    let (write_count, batch_count) = count_writes(&simulation);
    assert!(batch_count - earlier_batch_count < 25, "{batch_count} batches");
    assert!(
        write_count - earlier_write_count <= batch_count - earlier_batch_count,
        "{write_count}"
    );
    simulation.run_until_idle();
}

#[test]
fn batch_follows_the_certificates_of_its_write_and_precedes_the_reads() {
    let mut simulation = start_simulation(10);
    simulation.verification_delay_ms = 1;
    simulation.run_load(55, |simulation, _| _ = submit_read(simulation));
    let requests = Vec::from_iter(simulation.requests[0].iter().map(|(request, _)| request));
    let last_requests = &requests[requests.len() - 3..];
    assert!(
        matches!(last_requests, [Request::Certify(_), Request::Vote(_), Request::ReadAccounts(_)]),
        "{last_requests:?}"
    );
}

#[test]
fn read_after_a_lone_payment_leaves_at_once() {
    let mut simulation = start_simulation(10);
    simulation.submit_payment();
    simulation.run_for(3);
    let tag = submit_read(&mut simulation);
    simulation.run_until_idle();
    assert_eq!(simulation.replies[&tag].0.as_millis(), 2);
}

#[test]
fn read_waits_at_most_3_ms_for_the_verification_of_payments() {
    let mut simulation = start_simulation(10);
    simulation.verification_delay_ms = 50;
    simulation.submit_payment();
    simulation.run_for(0);
    simulation.verification_delay_ms = 0;
    let tag = submit_read(&mut simulation);
    simulation.run_until_idle();
    // The round trip takes 2 ms.
    assert_eq!(simulation.replies[&tag].0.as_millis(), 3 + 2);
}

#[test]
fn read_waits_for_no_series_of_verifications_without_a_batch() {
    let mut simulation = start_simulation(10);
    simulation.verification_delay_ms = 2;
    let mut forgery = simulation.cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    forgery.signature[0] ^= 1;
    let tag = submit_read(&mut simulation);
    for client in 1..50 {
        simulation.submit_operation(ClientId(client), build_submission(forgery.clone()));
        simulation.run_for(1);
    }
    simulation.run_until_idle();
    // Its own job, the wait and the round trip.
    assert_eq!(simulation.replies[&tag].0.as_millis(), 2 + 3 + 2);
}

#[test]
fn full_batches_leave_5_ms_apart_until_the_window_is_full() {
    let mut simulation = start_simulation(100);
    simulation.queueing_delays_ms = [200; 4];
    (0..1000).for_each(|_| _ = simulation.submit_payment());
    let open_bytes = [4, 5, 5, 5, 100].map(|duration_ms| {
        simulation.run_for(duration_ms);
        simulation.machine.get_driver().get_open_bytes(TransferClass::Regular)
    });
    let batch_limit = simulation.machine.get_window(simulation.now) as f64 / 4.0;
    let batch_counts = open_bytes.map(|bytes| (bytes as f64 / batch_limit).round() as usize);
    assert_eq!(batch_counts, [1, 2, 3, 4, 4]);
}

/// Submits `count_per_ms` payments in each millisecond up to the end of `measured_ms`, while votes take `delay_ms`.
/// Returns the tags and the highest share of the window that is open, both within `measured_ms`.
fn measure_window_use(
    delay_ms: u64,
    count_per_ms: usize,
    measured_ms: Range<usize>,
) -> (Simulation, Vec<usize>, f64) {
    let mut simulation = Simulation::new();
    simulation.run_for(500);
    simulation.queueing_delays_ms = [delay_ms; 4];
    let (mut max_window_use, mut tags) = (0.0_f64, Vec::new());
    for time_ms in 0..measured_ms.end {
        tags.extend((0..count_per_ms).map(|_| simulation.submit_payment()));
        simulation.run_for(1);
        if measured_ms.contains(&time_ms) {
            let machine = &simulation.machine;
            let open_bytes = machine.get_driver().get_open_bytes(TransferClass::Regular);
            let window_use = open_bytes as f64 / machine.get_window(simulation.now) as f64;
            max_window_use = max_window_use.max(window_use);
        }
    }
    (simulation, tags.split_off(measured_ms.start * count_per_ms), max_window_use)
}

#[test]
fn interval_behind_slow_validators_lets_payments_fill_the_window() {
    // Admission leaves up to an eighth of the window unused.
    const MIN_WINDOW_USE: f64 = 0.875;
    for delay_ms in [60, 90, 120, 150] {
        // This load exceeds the window at every delay.
        let (_, _, window_use) = measure_window_use(delay_ms, 20, 100..400);
        assert!(window_use >= MIN_WINDOW_USE, "delay_ms {delay_ms}: {window_use} of the window");

        // The window can outgrow this one, and no payment may then wait for admission.
        let (mut simulation, tags, window_use) = measure_window_use(delay_ms, 10, 400..700);
        if window_use < MIN_WINDOW_USE {
            simulation.run_until_idle();
            let latency = simulation.get_max_final_latency(&tags);
            assert!(
                latency < Duration::from_millis(delay_ms + 45),
                "delay_ms {delay_ms}: {latency:?} with {window_use} of the window"
            );
        }
    }
}

#[test]
fn idle_gateway_admits_a_step_to_10_000_payments_per_second_behind_slow_validators() {
    for delay_ms in [30, 60, 90] {
        let mut simulation = Simulation::new();
        simulation.run_for(500);
        simulation.queueing_delays_ms = [delay_ms; 4];
        let tags = run_payments(&mut simulation, 700, 10);
        let latency = simulation.get_max_final_latency(&tags);
        assert!(latency < Duration::from_millis(3 * delay_ms), "delay_ms {delay_ms}: {latency:?}");
    }
}
