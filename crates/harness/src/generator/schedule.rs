//! Poisson arrivals and their senders.
//!
//! Every thread of every shard draws the same sequence from the same seed, and keeps the arrivals
//! whose sender it owns. That costs tens of nanoseconds per arrival and thread, and makes the
//! traffic independent of how it is partitioned, even with one hot sender.

use std::{collections::VecDeque, ops::Range, str::FromStr, time::Duration};

use rand::{Rng, SeedableRng};
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use super::{is_equivocation, zipf::Zipf};
use crate::{
    accounts::derive_secret,
    workload::{Rate, Selector, Workload},
};

/// Draws of a sender before the source falls back on its first account that is not excluded.
const MAX_SENDER_DRAWS: usize = 1024;
/// Arrivals that are drawn together, in about 15 us. The cache misses of their owners' lookups overlap.
const BLOCK_LENGTH: usize = 256;
/// Keeps the product of shards and threads within 32 bits.
const MAX_SHARDS: u32 = 1 << 16;

pub type Random = Xoshiro256PlusPlus;

/// Returns an independent generator for each `(purpose, index)`.
pub fn create_random(seed: u64, purpose: &str, index: u64) -> Random {
    Random::from_seed(derive_secret(seed, purpose, index))
}

/// The accounts whose index is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    pub index: u32,
    pub count: u32,
}

impl Partition {
    pub const ALL: Self = Self { index: 0, count: 1 };

    pub fn contains(&self, account: u32) -> bool {
        account % self.count == self.index
    }

    /// Returns the position of an account among the accounts of its partition.
    pub fn get_position(&self, account: u32) -> usize {
        (account / self.count) as usize
    }

    /// Returns one of `count` disjoint parts.
    pub fn split(&self, index: u32, count: u32) -> Self {
        Self { index: self.index + self.count * index, count: self.count * count }
    }
}

/// Parses `INDEX/COUNT`.
impl FromStr for Partition {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let numbers = text.split_once('/').map(|(index, count)| (index.parse(), count.parse()));
        match numbers {
            Some((Ok(index), Ok(count))) if index < count && count <= MAX_SHARDS => {
                Ok(Self { index, count })
            }
            _ => Err(format!("expected INDEX/COUNT with 0 <= INDEX < COUNT <= {MAX_SHARDS}")),
        }
    }
}

/// Draws account indexes from a [`Selector`].
pub struct AccountSampler {
    accounts: Range<u32>,
    zipf: Option<Zipf>,
}

impl AccountSampler {
    pub fn new(selector: &Selector) -> Self {
        let zipf = selector.zipf_exponent.map(|exponent| Zipf::new(selector.count, exponent));
        Self { accounts: selector.get_range(), zipf }
    }

    pub fn draw_account(&self, random: &mut Random) -> u32 {
        match &self.zipf {
            Some(zipf) => self.accounts.start + (zipf.draw_rank(random) - 1),
            None => random.random_range(self.accounts.clone()),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Arrival {
    /// The index into the workload's traffic.
    pub source: usize,
    /// The scheduled time, from the start of the warm-up.
    pub time: Duration,
    pub sender: u32,
}

/// The arrivals of one source.
struct ArrivalProcess<'a> {
    source: usize,
    random: Random,
    rate: &'a Rate,
    peak_rate: f64,
    /// The time of the next arrival from the end of the warm-up. It is infinite after the last.
    next_s: f64,
    sampler: AccountSampler,
    excluded: Vec<Range<u32>>,
    /// For a source that uses each sender once, the remaining senders.
    unused: Option<Range<u32>>,
}

impl ArrivalProcess<'_> {
    /// Moves to the next arrival, by thinning a Poisson process of the peak rate.
    fn draw_next_arrival(&mut self, end_s: f64) {
        loop {
            self.next_s += self.random.sample::<f64, _>(Exp1) / self.peak_rate;
            if self.peak_rate == 0.0 || self.next_s >= end_s {
                self.next_s = f64::INFINITY;
                return;
            }
            if self.random.random::<f64>() * self.peak_rate < self.rate.get_value(self.next_s) {
                return;
            }
        }
    }

    fn draw_sender(&mut self) -> Option<u32> {
        let is_allowed = |account: &u32| !self.excluded.iter().any(|range| range.contains(account));
        if let Some(unused) = &mut self.unused {
            return unused.find(is_allowed);
        }
        let mut draws = (0..MAX_SENDER_DRAWS).map(|_| self.sampler.draw_account(&mut self.random));
        draws.find(is_allowed).or_else(|| self.sampler.accounts.clone().find(is_allowed))
    }
}

/// The arrivals of some sources whose senders one thread owns, in the order of their times.
pub struct Schedule<'a> {
    streams: Vec<ArrivalProcess<'a>>,
    is_owned: Box<dyn Fn(u32) -> bool + 'a>,
    /// The owned arrivals of the last block.
    upcoming: VecDeque<Arrival>,
    warmup_s: f64,
    duration_s: f64,
    /// The sources that ended early because they had no unused sender left.
    pub exhausted_sources: Vec<usize>,
}

impl<'a> Schedule<'a> {
    /// `sources` yields each source's index and the first of its senders that is unused.
    pub fn new(
        workload: &'a Workload,
        seed: u64,
        is_owned: impl Fn(u32) -> bool + 'a,
        sources: impl IntoIterator<Item = (usize, u32)>,
    ) -> Self {
        let (warmup_s, duration_s) =
            (workload.warmup.as_secs_f64(), workload.duration.as_secs_f64());
        let streams = sources.into_iter().map(|(source, first_unused)| {
            let traffic = &workload.traffic[source];
            let unused = first_unused..traffic.senders.get_range().end;
            let mut stream = ArrivalProcess {
                source,
                random: create_random(seed, "arrivals", source as u64),
                rate: &traffic.rate,
                peak_rate: traffic.rate.get_peak(),
                next_s: -warmup_s,
                sampler: AccountSampler::new(&traffic.senders),
                excluded: workload.get_excluded_senders(source),
                unused: is_equivocation(traffic).then_some(unused),
            };
            stream.draw_next_arrival(duration_s);
            stream
        });
        let streams = streams.collect();
        Self {
            streams,
            is_owned: Box::new(is_owned),
            upcoming: VecDeque::new(),
            warmup_s,
            duration_s,
            exhausted_sources: Vec::new(),
        }
    }

    /// Returns a time that is not after the next arrival, or `None` after the last.
    pub fn get_next_time(&self) -> Option<Duration> {
        if let Some(arrival) = self.upcoming.front() {
            return Some(arrival.time);
        }
        let next_s = self.streams.iter().map(|stream| stream.next_s).fold(f64::INFINITY, f64::min);
        Duration::try_from_secs_f64(next_s + self.warmup_s).ok()
    }

    /// Removes the next arrival if its time is not after `now`.
    pub fn pop_due(&mut self, now: Duration) -> Option<Arrival> {
        while self.upcoming.is_empty() && self.get_next_time()? <= now {
            let block =
                Vec::from_iter(std::iter::from_fn(|| self.draw_arrival()).take(BLOCK_LENGTH));
            let flags = Vec::from_iter(block.iter().map(|arrival| (self.is_owned)(arrival.sender)));
            let owned = block.into_iter().zip(flags).filter(|(_, is_owned)| *is_owned);
            self.upcoming.extend(owned.map(|(arrival, _)| arrival));
        }
        self.upcoming.pop_front_if(|arrival| arrival.time <= now)
    }

    /// Draws the next arrival of any sender.
    fn draw_arrival(&mut self) -> Option<Arrival> {
        loop {
            let stream = self.streams.iter_mut().min_by(|a, b| a.next_s.total_cmp(&b.next_s))?;
            let time = Duration::try_from_secs_f64(stream.next_s + self.warmup_s).ok()?;
            if let Some(sender) = stream.draw_sender() {
                stream.draw_next_arrival(self.duration_s);
                return Some(Arrival { source: stream.source, time, sender });
            }
            stream.next_s = f64::INFINITY;
            self.exhausted_sources.push(stream.source);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKLOAD: &str = "
        name = 'a'\nseed = 1\naccounts = 1000\nwarmup_s = 1\nduration_s = 2
        [[traffic]]
        name = 'ramp'\nkind = 'payment'\nrate = [[0, 2000], [2, 10000]]
        senders = { distribution = 'zipf', first = 10 }
        [[traffic]]
        name = 'attack'\nkind = 'equivocation'\nrate = 100\nsenders = { first = 900 }";

    fn list_arrivals(partition: Partition) -> (Vec<Arrival>, Vec<usize>) {
        let workload = Workload::from_toml(WORKLOAD).unwrap();
        let mut schedule =
            Schedule::new(&workload, 1, |sender| partition.contains(sender), [(0, 10), (1, 950)]);
        let arrivals = std::iter::from_fn(|| schedule.pop_due(Duration::from_secs(9))).collect();
        assert_eq!(schedule.get_next_time(), None);
        (arrivals, schedule.exhausted_sources)
    }

    #[test]
    fn arrivals_follow_the_rate_and_the_selector() {
        let (mut arrivals, _) = list_arrivals(Partition::ALL);
        assert!(arrivals.is_sorted_by_key(|arrival| arrival.time));
        arrivals.retain(|arrival| arrival.source == 0);
        for (second, expected) in [(0, 2000.0_f64), (1, 4000.0), (2, 8000.0), (3, 0.0)] {
            let count = arrivals.iter().filter(|arrival| arrival.time.as_secs() == second).count();
            assert!((count as f64 - expected).abs() <= 4.0 * expected.sqrt(), "{count}");
        }
        assert!(arrivals.iter().all(|arrival| (10..900).contains(&arrival.sender)));
        let count_sender = |sender| arrivals.iter().filter(|each| each.sender == sender).count();
        let ratio = count_sender(10) as f64 / count_sender(11) as f64;
        assert!((1.7..2.3).contains(&ratio), "{ratio}");
    }

    #[test]
    fn equivocators_are_used_once() {
        let (arrivals, exhausted_sources) = list_arrivals(Partition::ALL);
        let senders = arrivals.iter().filter(|each| each.source == 1).map(|each| each.sender);
        assert!(senders.eq(950..1000));
        assert_eq!(exhausted_sources, [1]);
    }

    #[test]
    fn partitions_divide_the_same_arrivals() {
        let [even, odd] = [0, 1].map(|index| Partition { index, count: 2 });
        let parts = [even, odd.split(0, 3), odd.split(1, 3), odd.split(2, 3)];
        let mut arrivals: Vec<_> = parts.iter().flat_map(|part| list_arrivals(*part).0).collect();
        arrivals.sort_by_key(|arrival| arrival.time);
        assert_eq!(arrivals, list_arrivals(Partition::ALL).0);
    }
}
