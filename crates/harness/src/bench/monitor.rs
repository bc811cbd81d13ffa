//! What a run observes: the generator's progress, the machine's load, and the validators' lag.

use std::{convert::Infallible, time::Duration};

use futures::future::join_all;
use procfs::{CurrentSI, KernelStats};
use quorumpay_client::ValidatorConnection;
use quorumpay_monitor::status::{find_honest_maximum, is_voting, request_status};
use quorumpay_protocol::{Network, ValidatorIndex, message::Status};
use tokio::time::{Interval, interval_at, sleep_until, timeout};

use super::Notify;
use crate::{generator::Plan, report::LagSample};

const INTERVAL: Duration = Duration::from_secs(1);
/// Leaves the rest of the interval to reconnect.
const STATUS_TIMEOUT: Duration = Duration::from_millis(450);

/// Returns the seconds since the end of the warm-up.
fn get_time_s(plan: &Plan) -> f64 {
    plan.get_time().as_secs_f64() - plan.workload.warmup.as_secs_f64()
}

fn create_ticker(plan: &Plan, first_tick: Duration) -> Interval {
    let mut ticker = interval_at((plan.start + first_tick).into(), INTERVAL);
    ticker.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    ticker
}

pub async fn report_progress(plan: &Plan, notify: Notify<'_>) -> Infallible {
    let (mut ticker, mut open_count) = (create_ticker(plan, INTERVAL), 0);
    loop {
        ticker.tick().await;
        let progress = std::mem::take(&mut *plan.progress.lock());
        open_count = open_count + progress.arrival_count - progress.result_count;
        let time = plan.get_time().saturating_sub(INTERVAL / 2);
        let phases = [
            (plan.workload.warmup, "warm-up"),
            (plan.get_arrivals_end(), "measure"),
            (plan.get_drain_end(), "drain"),
        ];
        let phase = phases.iter().find(|(end, _)| time < *end).map_or("resolve", |phase| phase.1);
        let latency = progress.latency.get_quantiles().map_or(String::new(), |quantiles| {
            format!("  p50 {:7.2} ms  p99 {:7.2} ms", quantiles.p50, quantiles.p99)
        });
        notify(&format!(
            "{:4.0} s {phase:<7} {:8} arrivals {:8} certified {open_count:8} open{latency}",
            get_time_s(plan),
            progress.arrival_count,
            progress.transfer_count,
        ));
    }
}

/// Returns the share of this machine's CPU time that is idle in the measured time.
pub async fn measure_idle_share(plan: &Plan) -> Option<f64> {
    let read_ticks_at = async |time: Duration| {
        sleep_until((plan.start + time).into()).await;
        let ticks = KernelStats::current().ok()?.total;
        let other: u64 = [ticks.irq, ticks.softirq, ticks.steal].iter().flatten().sum();
        let idle = ticks.idle + ticks.iowait.unwrap_or(0);
        Some([idle, idle + ticks.user + ticks.nice + ticks.system + other].map(|sum| sum as f64))
    };
    let [start_idle, start_total] = read_ticks_at(plan.workload.warmup).await?;
    let [idle, total] = read_ticks_at(plan.get_arrivals_end()).await?;
    (total > start_total).then(|| (idle - start_idle) / (total - start_total))
}

/// Appends a sample to `samples` each second, from the end of the warm-up.
pub async fn sample_lag(
    plan: &Plan,
    network: &Network,
    samples: &mut Vec<LagSample>,
) -> Infallible {
    let committee = network.get_committee();
    let mut probes = Vec::from_iter(committee.iter_indexes().map(|validator| StatusProbe {
        validator,
        connection: None,
        applied_count: None,
    }));
    let mut ticker = create_ticker(plan, plan.workload.warmup);
    loop {
        // Connecting first keeps the handshakes' different durations out of the lag.
        join_all(probes.iter_mut().map(|probe| probe.connect(network))).await;
        ticker.tick().await;
        let time_s = get_time_s(plan);
        let statuses = join_all(probes.iter_mut().map(StatusProbe::fetch_status)).await;
        let mut counts = Vec::from_iter(probes.iter().filter_map(|probe| probe.applied_count));
        counts.sort_unstable();
        let maximum = find_honest_maximum(counts.clone(), committee.get_max_faulty());
        let get_lag =
            |rank: usize| counts.get(rank).map_or(0, |count| maximum.saturating_sub(*count));
        let unavailable_count =
            probes.len() - statuses.iter().flatten().filter(|each| is_voting(each)).count();
        samples.push(LagSample {
            time_s,
            median: get_lag(counts.len() / 2),
            max: get_lag(0),
            unavailable_count,
        });
    }
}

struct StatusProbe {
    validator: ValidatorIndex,
    connection: Option<ValidatorConnection>,
    /// From the last status that the validator sent.
    applied_count: Option<u64>,
}

impl StatusProbe {
    async fn connect(&mut self, network: &Network) {
        if self.connection.is_none() {
            let connection = ValidatorConnection::connect(network, self.validator, None);
            self.connection = timeout(STATUS_TIMEOUT, connection).await.ok().and_then(Result::ok);
        }
    }

    /// Closes the connection if the validator does not answer.
    async fn fetch_status(&mut self) -> Option<Status> {
        let connection = self.connection.take()?;
        let status = timeout(STATUS_TIMEOUT, request_status(&connection)).await.ok()?.ok()?;
        (self.connection, self.applied_count) = (Some(connection), Some(status.applied_count));
        Some(status)
    }
}
