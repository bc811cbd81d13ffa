//! The resends of shed operations.

use std::time::Duration;

use quorumpay_client::{GatewayRanking, Operation};
use quorumpay_protocol::testing::TestNetwork;

use crate::model::{CAPACITY, Fault, Model, PEAK_RATE, REPLAY_SEQUENCE};

#[test]
fn backlog_of_a_stall_drains_at_the_spare_capacity() {
    for one_way_millis in [1, 40] {
        let mut model = Model::new();
        model.one_way_millis = one_way_millis;
        model.run_load(PEAK_RATE, 2000);
        model.capacity = 0;
        let send_count = model.count_sends();
        let stalled = model.run_load(PEAK_RATE, 1000);
        let resend_count = model.count_sends() - send_count - stalled.len();
        assert!(resend_count < stalled.len() / 10, "{resend_count} resends during the stall");
        model.capacity = CAPACITY;
        // The spare capacity takes 3,333 ms.
        let draining = model.run_load(PEAK_RATE, 3700);
        let recovered = model.run_load(PEAK_RATE, 500);
        model.run_until_idle();
        let latency = model.compute_percentile(recovered, 99);
        assert!(latency < 50 + 2 * one_way_millis, "{latency} ms");
        let max_latency = model.compute_percentile(0..draining.end, 100);
        assert!(max_latency < 5000, "{max_latency} ms");
    }
}

#[test]
fn overload_keeps_the_validators_busy_with_few_resends() {
    for factor in [2, 10] {
        let mut model = Model::with_config(|config| config.timeout = Duration::from_secs(1));
        let tags = model.run_load(factor * CAPACITY, 3000);
        // Operations expire from the second second on.
        let result_count = model.result_times.iter().filter(|time| **time >= Some(2000)).count();
        assert!(result_count >= CAPACITY * 990, "{result_count} results at {factor}x");
        let resend_count = model.count_sends().saturating_sub(tags.len());
        assert!(resend_count < CAPACITY * 3000 * 3 / 2, "{resend_count} resends at {factor}x");
    }
}

#[test]
fn burst_drains_at_full_capacity_oldest_first() {
    for one_way_millis in [1, 40] {
        let mut model = Model::new();
        model.one_way_millis = one_way_millis;
        let tags = model.run_load(CAPACITY * 3000, 1);
        model.run_until_idle();
        let latency = model.compute_percentile(tags.clone(), 100);
        assert!(latency < 3200 + 16 * one_way_millis, "{latency} ms");
        assert!(model.compute_percentile(0..tags.end / 3, 99) < latency / 2);
        assert!(model.count_sends() < tags.len() * 5 / 2);
    }
}

#[test]
fn retry_and_next_transfer_of_a_shed_payment_precede_later_payments() {
    let mut model = Model::with_config(|config| config.home_gateway = Some(0));
    let test = TestNetwork::new(4, &[10, 10]);
    model.is_certifying = true;
    // Returns the payment's tag on the wire.
    let mut run_payment = |sender, sequence, window| {
        model.gateways.iter_mut().for_each(|gateway| gateway.window = window);
        let transfer = test.sign_transfer(sender, sequence, &[(1, 1)]);
        model.submit_operation(Operation::Submit { transfer, notify_spendable: false });
        model.run_until_idle();
        *model.gateways[0].payment_tags.last().unwrap()
    };
    let shed_tag = run_payment(0, 0, 0);
    let later_tag = run_payment(1, 0, 1);
    let account_tags = [0, 1, 2].map(|sequence| run_payment(0, sequence, 1));
    assert_eq!(account_tags[0], shed_tag);
    assert!(
        account_tags.is_sorted_by(|a, b| a < b) && account_tags[2] < later_tag,
        "{account_tags:?}"
    );
    assert!(run_payment(1, 1, 1) > later_tag, "a payment that was never shed reserves no tag");
}

#[test]
fn shed_reads_divert_no_payment() {
    let mut model = Model::new();
    let transfer = TestNetwork::new(4, &[1]).sign_transfer(0, 0, &[(1, 1)]);
    let payment = Operation::Submit { transfer, notify_spendable: false };
    let gateway = GatewayRanking::new(&model.network).get_first(payment.get_address()).unwrap();
    model.gateways[gateway].fault = Some(Fault::ShedsReads);
    for _ in 0..3000 {
        model.submit_read();
        model.submit_operation(payment.clone());
        model.run_load(0, 1);
    }
    model.run_until_idle();
    assert_eq!((model.gateways[gateway].payment_count, model.count_sends()), (3000, 3000));
    assert!(model.compute_percentile(0..6000, 100) < 1000);
}

/// Submits the peak load and `replay_rate` replays per millisecond, and returns the payments' tags.
fn run_with_replays(model: &mut Model, replay_rate: usize, millis: u64) -> Vec<usize> {
    Vec::from_iter((0..millis).flat_map(|_| {
        (0..replay_rate).for_each(|_| _ = model.submit_transfer(REPLAY_SEQUENCE, 1));
        model.run_load(PEAK_RATE, 1)
    }))
}

#[test]
fn replays_that_are_always_shed_neither_delay_nor_starve_payments() {
    let mut model = Model::new();
    let run_mix = |model: &mut Model, millis| run_with_replays(model, 1, millis);
    let steady = run_mix(&mut model, 4000);
    assert!(model.count_sends() < model.submit_times.len() * 12 / 10);
    run_mix(&mut model, 100);
    model.capacity = 0;
    let shed = run_mix(&mut model, 300);
    model.capacity = CAPACITY;
    run_mix(&mut model, 3000);
    assert!(model.compute_percentile(steady, 100) < 50);
    let latency = model.compute_percentile(shed, 99);
    assert!(latency < 1500, "{latency} ms");
}

#[test]
fn excess_of_a_slow_gateway_uses_the_others() {
    let mut model = Model::new();
    // Half of what its share of the load needs.
    model.gateways[0].window = 50;
    let tags = model.run_load(PEAK_RATE, 4000);
    model.run_until_idle();
    let latencies = [99, 100].map(|percent| model.compute_percentile(tags.clone(), percent));
    assert!(latencies[0] < 250 && latencies[1] < 1000, "{latencies:?}");
}

/// Returns the latencies of the payments of `stall_millis` at `stall_capacity` and of the next second,
/// beside a fifth as many replays, ascending.
fn measure_stall_beside_many_replays(stall_capacity: usize, stall_millis: u64) -> Vec<u64> {
    let mut model = Model::new();
    run_with_replays(&mut model, 4, 4100);
    model.capacity = stall_capacity;
    let mut tags = run_with_replays(&mut model, 4, stall_millis);
    model.capacity = CAPACITY;
    tags.extend(run_with_replays(&mut model, 4, 1000));
    run_with_replays(&mut model, 4, 6000);
    let mut latencies = Vec::from_iter(tags.into_iter().map(|tag| model.get_latency(tag)));
    latencies.sort_unstable();
    latencies
}

#[test]
#[should_panic(expected = "known issue: a payment")]
fn known_issue_payment_that_is_shed_like_a_replay_waits_behind_the_replays() {
    let latency = measure_stall_beside_many_replays(0, 500).pop().unwrap();
    assert!(latency < 5000, "known issue: a payment has no result after 5 s");
}
