//! Summarizes a replay as JSON.

use std::{collections::BTreeMap, time::Duration};

use quorumpay_harness::report::Latency;
use quorumpay_protocol::message::Response;
use serde_json::{Value, json};

use crate::{
    Options, VALIDATOR_COUNT,
    replay::Outcome,
    traffic::{Kind, Traffic},
};

pub fn build_report(
    options: &Options,
    traffic: &Traffic,
    outcomes: &[Outcome],
    cpu_time: Duration,
) -> Value {
    let mut latencies = BTreeMap::<&str, Latency>::new();
    let mut rejected_counts = BTreeMap::<&str, u64>::new();
    let (mut pacing_delay, mut settled_count) = (<Latency>::default(), 0);
    let interval = &traffic.measured_interval;
    for (event, outcome) in traffic.events.iter().zip(outcomes) {
        if let (Kind::Batch(batch), Some(time)) = (&event.kind, outcome.settlement_time)
            && interval.contains(&time)
        {
            settled_count += batch.payment_count;
        }
        if !interval.contains(&event.time) {
            continue;
        }
        pacing_delay.record(outcome.dispatch_time - event.time);
        let name = get_kind_name(&event.kind);
        match outcome.response {
            Response::Rejected(_) => *rejected_counts.entry(name).or_default() += 1,
            _ => latencies.entry(name).or_default().record(outcome.response_time - event.time),
        }
    }
    let quantiles = latencies.iter().map(|(name, latency)| (name, latency.get_quantiles()));
    let hinted_count = outcomes.iter().filter(|outcome| outcome.has_hints).count();
    json!({
        "executable": options.executable.display().to_string(),
        "validator_count": VALIDATOR_COUNT,
        "account_count": options.account_count,
        "core_count": options.cores.len(),
        "steal_percent": options.steal_percent,
        "hints": options.hints,
        "hinted_batch_percent": 100 * hinted_count / traffic.batches.len(),
        "preflights": options.preflights,
        "duration_s": options.duration_s,
        "offered_per_s": options.rate,
        "settled_per_s": settled_count / options.duration_s as usize,
        "latency_ms": BTreeMap::from_iter(quantiles),
        "rejected_counts": rejected_counts,
        "pacing_delay_ms": pacing_delay.get_quantiles(),
        "cpu_s": cpu_time.as_secs_f64(),
    })
}

fn get_kind_name(kind: &Kind) -> &'static str {
    match kind {
        Kind::Batch(_) => "vote",
        Kind::Read { .. } => "read",
        Kind::Lookup { .. } => "lookup",
        Kind::DirectVote { .. } => "direct_vote",
        Kind::SlotQuery { .. } => "slot_query",
        Kind::Preflights { .. } => "preflight",
        Kind::Proofs => "proofs",
    }
}
