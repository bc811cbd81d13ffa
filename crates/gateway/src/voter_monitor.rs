//! Measures each validator's vote latency, and finds the validators that set the tail latency.

use std::{collections::VecDeque, time::Duration};

use quorumpay_client::{
    driver::RecordStatistics,
    stream::{VoterEntry, VoterStatistics},
};
use quorumpay_protocol::ValidatorIndex;

/// The statistics describe this much time.
const HORIZON: Duration = Duration::from_secs(10);
/// The tail is the slowest one in this many records: 100 of a busy gateway's 2,000.
const RECORDS_PER_TAIL_RECORD: usize = 20;

/// Two seconds of traffic.
const MIN_UNHEALTHY_SAMPLE_COUNT: usize = 40;

/// The samples since the last healthy one.
#[derive(Clone, Copy, Default)]
struct UnhealthyRun {
    sample_count: usize,
    end_time: Duration,
}

struct Sample {
    time: Duration,
    validator: ValidatorIndex,
    latency: Duration,
}

pub struct VoterMonitor {
    validator_count: usize,
    /// Both oldest first. The validator of a record is the one that completed its quorum.
    votes: VecDeque<Sample>,
    records: VecDeque<Sample>,
    unhealthy_runs: Vec<UnhealthyRun>,
}

impl VoterMonitor {
    pub fn new(validator_count: usize) -> Self {
        let unhealthy_runs = vec![UnhealthyRun::default(); validator_count];
        Self { validator_count, votes: VecDeque::new(), records: VecDeque::new(), unhealthy_runs }
    }

    /// Takes a periodic sample of a validator that has had recent batches.
    pub fn record_health(&mut self, now: Duration, validator: ValidatorIndex, is_refusing: bool) {
        let run = &mut self.unhealthy_runs[usize::from(validator)];
        let previous_count = if now < run.end_time + HORIZON { run.sample_count } else { 0 };
        let sample_count = if is_refusing { previous_count + 1 } else { 0 };
        *run = UnhealthyRun { sample_count, end_time: now };
    }

    pub fn record_vote_latency(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        latency: Duration,
    ) {
        self.votes.push_back(Sample { time: now, validator, latency });
    }

    pub fn record_quorum(&mut self, now: Duration, record: &RecordStatistics) {
        let (validator, latency) = (record.last_voter, record.latency);
        self.records.push_back(Sample { time: now, validator, latency });
    }

    /// Also drops the samples beyond the horizon, so it must be called periodically.
    pub fn compute_statistics(&mut self, now: Duration) -> VoterStatistics {
        for samples in [&mut self.votes, &mut self.records] {
            samples.drain(..samples.partition_point(|sample| sample.time + HORIZON <= now));
        }
        let mut latencies = vec![Vec::new(); self.validator_count];
        for sample in &self.votes {
            latencies[usize::from(sample.validator)].push(sample.latency.as_micros() as u32);
        }
        let mut voters = Vec::from_iter(latencies.into_iter().zip(&self.unhealthy_runs).map(
            |(mut latencies, run)| {
                let middle = latencies.len() / 2;
                let latency_us =
                    (!latencies.is_empty()).then(|| *latencies.select_nth_unstable(middle).1);
                let is_refusing =
                    run.sample_count >= MIN_UNHEALTHY_SAMPLE_COUNT && now < run.end_time + HORIZON;
                VoterEntry { latency_us, tail_record_count: 0, is_refusing }
            },
        ));
        let mut records = Vec::from_iter(&self.records);
        records.sort_unstable_by_key(|record| record.latency);
        for record in records.iter().rev().take(records.len().div_ceil(RECORDS_PER_TAIL_RECORD)) {
            voters[usize::from(record.validator)].tail_record_count += 1;
        }
        VoterStatistics { voters }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn validator_with_rare_pauses_sets_the_tail_until_they_pass_the_horizon() {
        let (mut monitor, now) = (VoterMonitor::new(3), Duration::ZERO);
        for index in 0..100 {
            let (validator, latency_ms) = if index < 6 { (1, 200) } else { (0, 10) };
            let (last_voter, latency) =
                (ValidatorIndex(validator), Duration::from_millis(latency_ms));
            let base_latency = Duration::ZERO;
            monitor.record_quorum(
                now,
                &RecordStatistics { byte_count: 1, latency, base_latency, last_voter },
            );
            monitor.record_vote_latency(now, ValidatorIndex(1), latency);
        }
        let statistics = monitor.compute_statistics(now);
        assert_eq!(statistics.compute_tail_shares(), Some(vec![0.0, 1.0, 0.0]));
        let latencies = Vec::from_iter(statistics.voters.iter().map(|voter| voter.latency_us));
        assert_eq!(latencies, [None, Some(10_000), None]);
        assert_eq!(monitor.compute_statistics(HORIZON).voters, [VoterEntry::default(); 3]);
    }
}
