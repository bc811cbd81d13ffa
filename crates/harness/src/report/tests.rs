use std::time::Duration;

use super::*;
use crate::workload::Workload;

const NAME: &str = "<script>&";

/// Builds the measurements of one completion in each of 30 seconds, with the given latency.
pub fn build_measurements(get_latency_ms: impl Fn(usize) -> u64) -> Measurements {
    let text = format!(
        "name = 'a'\nseed = 1\naccounts = 9\nduration_s = 30\n\
         [[traffic]]\nname = '{NAME}'\nkind = 'payment'\nrate = 1"
    );
    let mut measurements = Measurements::new(&Workload::from_toml(&text).unwrap(), 0);
    measurements.transfer_counts.fill(1);
    let source = &mut measurements.sources[0];
    for (index, second) in source.seconds.iter_mut().enumerate() {
        let latency = Duration::from_millis(get_latency_ms(index));
        second.completed = 1;
        second.record_latency(latency);
        source.latency.record(latency);
    }
    measurements
}

pub fn build_report(measurements: Measurements) -> Report {
    let run = RunDescription {
        name: NAME.into(),
        seed: 1,
        rate_scale: 1.0,
        network_id: NetworkId::default(),
        validators: 4,
        gateways: 2,
        accounts: 9,
        initial_transfers: 0,
        start_unix_ms: 0,
        warmup_s: 5.0,
        duration_s: 30.0,
    };
    let machines =
        Machines { count: 1, cores: 2, crypto_backend: "portable".into(), idle_share: Some(0.25) };
    Report::new(run, machines, measurements, (4, Vec::new()))
}

#[test]
fn merged_measurements_give_the_quantiles_of_all_samples() {
    let mut measurements = build_measurements(|_| 1);
    measurements.merge(build_measurements(|second| if second == 3 { 900 } else { 2 }));
    let report = build_report(measurements);
    let source = &report.sources[NAME];
    assert_eq!((source.offered, source.completed, report.transfers_per_s), (60, 60, 2.0));
    let latency = source.latency_ms.unwrap();
    assert_eq!((latency.p50, latency.max.round()), (1.0, 900.0));
    let worst = source.worst_10_s.unwrap();
    assert_eq!((worst.time_s, worst.offered), (3, 20));
    assert!((886.0..914.0).contains(&source.timeline[3].p99_ms.unwrap()));
    assert!(source.timeline[4].p99_ms.unwrap() < 2.1);
}

#[test]
fn payments_combine_the_payment_sources_and_count_unfinished_arrivals_as_late() {
    let mut measurements = build_measurements(|_| 1);
    measurements.sources[0].timely_counts = [30, 30];
    let mut payroll = build_measurements(|_| 2_000).sources.remove(0);
    payroll.timely_counts = [0, 30];
    payroll.seconds.iter_mut().for_each(|second| second.goodput = 10);
    (payroll.seconds[7].unfinished, payroll.seconds[7].goodput) = (20, 4);
    let reads = SourceMeasurements { is_payment: false, ..payroll.clone() };
    let replays = SourceMeasurements { is_honest: false, ..reads.clone() };
    measurements.sources.extend([payroll, reads, replays]);
    let text = build_report(measurements).to_string();
    let expected = "10/s (worst 2 s 7/s); p50 1.0 p99 2000.9 p99.99 2000.9 max 2000.9 ms; \
                    37.5000% in 1 s, 75.0000% in 5 s; honest unfinished 40; amplification -; \
                    pacing p99 - ms; idle 25%; audit passed";
    assert!(text.ends_with(expected), "{text}");
}

#[test]
fn generator_violation_fails_the_audit() {
    let mut measurements = build_measurements(|_| 1);
    measurements.add_violation("false read".into());
    let report = build_report(measurements);
    assert!(!report.audit.passed);
    assert!(report.to_string().ends_with("audit FAILED"), "{report}");
}

#[test]
fn names_and_labels_stay_text_in_html() {
    let mut report = build_report(build_measurements(|_| 1));
    report.faults.push(FaultInterval { start_s: 3.0, end_s: 9.0, label: NAME.into() });
    let page = report.to_html().unwrap();
    assert_eq!(page.matches("<svg").count(), 3);
    assert!(page.contains("&lt;script&gt;&amp;") && !page.contains("<script"));
}
