//! Gateways that fail, and delays that are no gateway's fault.

use quorumpay_client::RouterEvent;

use crate::model::{Fault, GATEWAY_COUNT, Model, PEAK_RATE};

#[test]
fn operations_of_a_silent_gateway_finish_within_a_second_and_it_gets_only_a_probe() {
    let mut model = Model::new();
    model.run_load(PEAK_RATE, 1000);
    model.gateways[0].fault = Some(Fault::Paused);
    let failover = model.run_load(PEAK_RATE, 1500);
    let get_counts =
        |model: &Model| (model.gateways[0].payment_count, model.gateways[0].probe_count);
    let counts = get_counts(&model);
    let later = model.run_load(PEAK_RATE, 4000);
    model.run_until_idle();
    let latency = model.compute_percentile(0..failover.end, 100);
    assert!(latency < 1000, "{latency} ms");
    assert!(model.compute_percentile(later, 100) < 50);

    // It now reads everything that it was sent during the fault.
    model.repair_gateway(0);
    model.run_load(0, 500);
    let (payment_count, probe_count) = get_counts(&model);
    assert!(payment_count - counts.0 < PEAK_RATE * 500 / GATEWAY_COUNT);
    assert_eq!(probe_count - counts.1, 1);
    let tags = model.run_load(PEAK_RATE, 500);
    assert!(model.gateways[0].payment_count - payment_count > tags.len() / 7);
}

#[test]
fn pauses_of_a_healthy_gateway_cause_no_resend_at_any_distance() {
    for one_way_millis in [1, 40, 150, 350] {
        let mut model = Model::new();
        model.one_way_millis = one_way_millis;
        model.run_load(1, 5000);
        model.run_until_idle();
        let (send_count, operation_count) = (model.count_sends(), model.submit_times.len());
        for _ in 0..10 {
            model.run_load(5, 330);
            model.gateways[0].fault = Some(Fault::Paused);
            model.run_load(5, 200);
            model.repair_gateway(0);
        }
        model.run_until_idle();
        assert_eq!(model.count_sends() - send_count, model.submit_times.len() - operation_count);
    }
}

#[test]
fn first_payment_of_a_distant_client_is_sent_once() {
    for one_way_millis in [40, 150, 350] {
        let mut model = Model::new();
        model.one_way_millis = one_way_millis;
        let tag = model.submit_transfer(0, 1);
        model.run_until_idle();
        assert!(model.get_latency(tag) < 8 * one_way_millis + 50);
        assert_eq!(model.count_sends(), 1);
    }
}

#[test]
fn stall_of_the_validators_moves_no_admitted_payment() {
    for (stall_millis, copy_count) in [(1900, 1), (3500, 2)] {
        let mut model = Model::new();
        model.capacity = 0;
        let tags = model.run_load(PEAK_RATE, 100);
        model.run_load(0, 10);
        let counts = Vec::from_iter(model.gateways.iter().map(|gateway| gateway.payment_count));
        model.run_load(0, stall_millis - 200);
        model.capacity = 1000;
        model.run_until_idle();
        assert!(model.compute_percentile(tags, 100) < stall_millis);
        for (gateway, count) in model.gateways.iter().zip(counts) {
            assert_eq!(gateway.payment_count, copy_count * count);
            assert!(gateway.probe_count < 60, "{} probes", gateway.probe_count);
        }
    }
}

#[test]
fn busy_client_leaves_a_live_gateway_that_completes_nothing_until_it_works() {
    for fault in [Fault::IgnoresOperations, Fault::Partitioned] {
        let mut model = Model::new();
        model.run_load(10, 500);
        model.gateways[0].fault = Some(fault);
        let failover = model.run_load(10, 1000);
        let payment_count = model.gateways[0].payment_count;
        model.run_load(10, 6000);
        let latency = model.compute_percentile(0..failover.end, 100);
        assert!(latency < 1000, "{fault:?}: {latency} ms");
        assert_eq!(model.gateways[0].payment_count, payment_count);
        model.repair_gateway(0);
        model.run_load(10, 2200);
        assert!(model.gateways[0].payment_count > payment_count);
    }
}

#[test]
fn gateway_that_ignores_only_payments_delays_a_falling_share_of_them() {
    let mut model = Model::new();
    model.gateways[0].fault = Some(Fault::IgnoresPayments);
    let tags = model.run_load(1, 60_000);
    model.run_load(1, 1000);
    assert!(model.compute_percentile(tags.clone(), 99) < 50);
    assert!(model.compute_percentile(tags, 100) < 1000);
}

#[test]
fn every_fault_of_the_home_gateway_costs_bounded_time() {
    let cases =
        [(Fault::Paused, 500), (Fault::Partitioned, 2200), (Fault::IgnoresOperations, 3500)];
    for ((fault, max_latency), rate) in cases.into_iter().flat_map(|case| [(case, 0), (case, 1)]) {
        let mut model = Model::with_config(|config| config.home_gateway = Some(0));
        model.run_load(1, 300);
        model.run_until_idle();
        model.gateways[0].fault = Some(fault);
        let first = model.submit_transfer(0, 1);
        let end = model.run_load(rate, 5000).end;
        model.run_until_idle();
        let latency = model.compute_percentile(first..end, 100);
        assert!(latency < max_latency, "{fault:?} at rate {rate}: {latency} ms");
    }
}

#[test]
fn unanswered_handshake_costs_half_a_second_and_the_fallback_is_closed_later() {
    let mut model = Model::with_config(|config| config.home_gateway = Some(0));
    let count_links =
        |model: &Model| model.gateways.iter().filter(|gateway| gateway.is_open).count();
    model.gateways[0].fault = Some(Fault::Paused);
    let tag = model.submit_transfer(0, 1);
    model.run_until_idle();
    assert!(model.get_latency(tag) < 600);
    assert_eq!(count_links(&model), 2);
    model.repair_gateway(0);
    model.queue_event(model.now, RouterEvent::Connected(0));
    model.run_load(1, 10_100);
    assert_eq!(count_links(&model), 1);
}

#[test]
fn late_reply_counts_after_a_failover() {
    let mut model = Model::with_config(|config| config.home_gateway = Some(0));
    model.run_load(1, 1);
    model.run_until_idle();
    model.gateways.iter_mut().for_each(|gateway| gateway.fault = Some(Fault::IgnoresOperations));
    model.gateways[0].fault = Some(Fault::Paused);
    let tag = model.submit_transfer(0, 1);
    model.run_load(0, 2000);
    model.repair_gateway(0);
    model.run_until_idle();
    assert!(model.get_latency(tag) < 2050);
    assert_eq!(model.count_sends(), 3);
}

#[test]
fn equal_inputs_give_equal_results() {
    let run_model = || {
        let mut model = Model::new();
        model.run_load(3 * PEAK_RATE, 300);
        model.queue_event(model.now, RouterEvent::Disconnected(1));
        model.run_until_idle();
        model.result_times
    };
    assert!(run_model() == run_model());
}

#[test]
fn unsupported_operation_is_sent_once_to_each_gateway() {
    for lacking_count in [GATEWAY_COUNT - 1, GATEWAY_COUNT] {
        let mut model = Model::new();
        for gateway in &mut model.gateways[..lacking_count] {
            gateway.fault = Some(Fault::LacksReads);
        }
        let tags = Vec::from_iter((0..20).map(|_| model.submit_read()));
        model.run_until_idle();
        let has_result = lacking_count < GATEWAY_COUNT;
        assert!(tags.iter().all(|tag| model.result_times[*tag].is_some() == has_result));
        assert!(model.gateways.iter().all(|gateway| gateway.unsupported_count <= tags.len()));
    }
}
