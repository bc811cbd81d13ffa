//! What a run achieved, and the limits that it must meet.

use std::{fmt, iter, ops::Range, time::Duration};

use super::{FloodMeasurements, Scenario, scenario::WARM_UP, source::Payment};

const GOODPUT_WINDOW: Duration = Duration::from_secs(2);
/// The windows overlap, and start at multiples of this.
const WINDOW_STEP: Duration = Duration::from_millis(250);
/// After an outage, the slow validator first serves requests that a Byzantine validator may have made obsolete. The
/// recovery time covers that.
const OUTAGE_BACKLOG_TIME: Duration = Duration::from_secs(1);
const MIN_GOODPUT_RATIO: f64 = 0.9;
const MAX_VOTE_AMPLIFICATION: f64 = 1.2;
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq)]
pub struct Measurements {
    /// The lowest share, in any 2 s, of what was possible: the capacity, or the offered load if that is
    /// lower. Windows that overlap an outage are left out. The capacity excludes the slow validator's time for
    /// applying what a Byzantine validator has helped to certify without it.
    pub goodput_ratio: f64,
    /// At the honest validator where it is highest: requested votes per distinct transfer.
    pub vote_amplification: f64,
    /// From the end of an outage to the last arrival whose latency was not normal.
    pub recovery_time: Duration,
    /// The highest latency, over the highest that serving the payments in the order of their arrival would give.
    pub order_ratio: f64,
    /// For each second, the final payments and the highest latency of its arrivals.
    pub timeline: Vec<(usize, Duration)>,
    pub floods: Vec<FloodMeasurements>,
}

impl Measurements {
    pub(super) fn compute(
        scenario: &Scenario,
        payments: &[Payment],
        apply_periods: &[Range<Duration>],
        vote_amplification: f64,
        floods: Vec<FloodMeasurements>,
    ) -> Self {
        let (end, outage) = (scenario.get_duration(), scenario.get_outage());
        let get_latency =
            |payment: &Payment| payment.final_time.unwrap_or(end) - payment.arrival_time;
        let get_arrivals = |start, end| {
            let find_index = |time| payments.partition_point(|payment| payment.arrival_time < time);
            &payments[find_index(start)..find_index(end)]
        };
        let find_max_latency =
            |start, end| get_arrivals(start, end).iter().map(get_latency).max().unwrap_or_default();
        let mut final_times =
            Vec::from_iter(payments.iter().filter_map(|payment| payment.final_time));
        final_times.sort_unstable();
        let count_final = |start, end| {
            final_times.partition_point(|time| *time < end)
                - final_times.partition_point(|time| *time < start)
        };

        let starts = (0..)
            .map(|step| WARM_UP + WINDOW_STEP * step)
            .take_while(|start| *start + GOODPUT_WINDOW <= end);
        let is_undisturbed = |start: &Duration| {
            outage.as_ref().is_none_or(|outage| {
                *start + GOODPUT_WINDOW <= outage.start
                    || *start >= outage.end + OUTAGE_BACKLOG_TIME
            })
        };
        let ratios = starts.filter(is_undisturbed).map(|start| {
            // A payment cannot be final sooner than one round trip after its arrival.
            let arrival_start = start - scenario.round_trip;
            let offered_count =
                get_arrivals(arrival_start, arrival_start + GOODPUT_WINDOW).len() as f64;
            let get_overlap = |period: &Range<Duration>| {
                period.end.min(start + GOODPUT_WINDOW).saturating_sub(period.start.max(start))
            };
            let voting_time = GOODPUT_WINDOW - apply_periods.iter().map(get_overlap).sum();
            let possible_count =
                offered_count.min(scenario.get_capacity() * voting_time.as_secs_f64());
            count_final(start, start + GOODPUT_WINDOW) as f64 / possible_count
        });

        let recovery_time = outage.as_ref().and_then(|outage| {
            let normal_latency = 2
                * (find_max_latency(WARM_UP, outage.start - WINDOW_STEP * 2)
                    + scenario.get_route_increase());
            let last_late =
                payments.iter().rfind(|payment| get_latency(payment) > normal_latency)?;
            last_late.arrival_time.checked_sub(outage.end)
        });
        let ordered_latencies = (payments.iter().zip(final_times.iter().chain(iter::repeat(&end))))
            .map(|(payment, final_time)| final_time.saturating_sub(payment.arrival_time));
        let order_ratio = find_max_latency(Duration::ZERO, end)
            .div_duration_f64(ordered_latencies.max().unwrap_or_default());
        let seconds =
            (0..end.as_secs()).map(|second| [second, second + 1].map(Duration::from_secs));
        Self {
            goodput_ratio: ratios.fold(f64::INFINITY, f64::min),
            vote_amplification,
            order_ratio,
            floods,
            recovery_time: recovery_time.unwrap_or_default(),
            timeline: seconds
                .map(|[start, end]| (count_final(start, end), find_max_latency(start, end)))
                .collect(),
        }
    }

    pub fn is_within_limits(&self) -> bool {
        self.goodput_ratio >= MIN_GOODPUT_RATIO
            && self.vote_amplification <= MAX_VOTE_AMPLIFICATION
            && self.recovery_time <= MAX_RECOVERY_TIME
    }
}

impl fmt::Display for Measurements {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            goodput_ratio,
            vote_amplification,
            recovery_time,
            order_ratio,
            timeline,
            floods,
        } = self;
        floods.iter().try_for_each(|flood| writeln!(formatter, "{flood:.2?}"))?;
        write!(
            formatter,
            "goodput {:.1}%, vote amplification {vote_amplification:.3}, recovery {recovery_time:.1?}, order ratio {order_ratio:.2}; final payments/highest latency in ms, by second:",
            100.0 * goodput_ratio
        )?;
        timeline
            .iter()
            .try_for_each(|(count, latency)| write!(formatter, " {count}/{}", latency.as_millis()))
    }
}
