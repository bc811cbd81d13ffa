//! The follower's inputs, and how current the store is with the sources.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use metrics::gauge;
use parking_lot::Mutex;
use quorumpay_client::DelegateCredential;
use quorumpay_protocol::{Network, ValidatorIndex};
use quorumpay_service::Readiness;
use tokio::time::Instant;

use crate::store::HistoryStore;

/// A source is current for this long after it listed only records that the store now holds.
const CURRENT_DURATION: Duration = Duration::from_secs(10);

pub struct Sources {
    pub network: Arc<Network>,
    pub store: Arc<HistoryStore>,
    pub credential: DelegateCredential,
    /// Among f + 1 validators one is honest.
    required_count: usize,
    /// A quorum of sources includes an honest member of every other quorum.
    complete_count: usize,
    list_times: Mutex<ListTimes>,
    readiness: Readiness,
}

impl Sources {
    pub fn new(
        network: Arc<Network>,
        store: Arc<HistoryStore>,
        credential: DelegateCredential,
        source_count: usize,
        readiness: Readiness,
    ) -> Self {
        Self {
            required_count: source_count.min(network.get_committee().get_max_faulty() + 1),
            complete_count: source_count.min(network.get_committee().get_quorum()),
            network,
            store,
            credential,
            list_times: ListTimes::new(Instant::now()).into(),
            readiness,
        }
    }

    /// Returns whether the store has every transfer that a quorum had applied [`CURRENT_DURATION`]
    /// ago. With fewer sources than a quorum, it returns whether the store has all of theirs.
    pub fn is_current(&self) -> bool {
        self.list_times.lock().count_current(Instant::now()) >= self.complete_count
    }

    /// Records the result of one attempt to reach the end of the archive of `source`.
    pub fn update_readiness(&self, source: ValidatorIndex, is_current: bool) {
        let (mut times, now) = (self.list_times.lock(), Instant::now());
        times.record_attempt(now, source, is_current);
        let (count, required_count) = (times.count_current(now), self.required_count);
        gauge!("quorumpay_indexer_current_sources").set(count as f64);
        if count >= required_count {
            self.readiness.set_ready();
        } else {
            let reason = format!("current with {count} sources, expected {required_count}");
            self.readiness.set_not_ready(reason);
        }
    }
}

/// A lower bound of the time of each source's last complete list. Indexing the records of one list
/// can take minutes, so an attempt counts from the end of the one before it, not from its own end.
struct ListTimes {
    start_time: Instant,
    attempt_end_times: HashMap<ValidatorIndex, Instant>,
    complete_list_times: HashMap<ValidatorIndex, Instant>,
}

impl ListTimes {
    fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            attempt_end_times: HashMap::default(),
            complete_list_times: HashMap::default(),
        }
    }

    fn record_attempt(&mut self, now: Instant, source: ValidatorIndex, has_reached_end: bool) {
        let list_time = self.attempt_end_times.insert(source, now).unwrap_or(self.start_time);
        self.complete_list_times.extend(has_reached_end.then_some((source, list_time)));
    }

    fn count_current(&self, now: Instant) -> usize {
        self.complete_list_times.values().filter(|time| now < **time + CURRENT_DURATION).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn end_of_an_old_list_is_not_current() {
        let (start_time, source) = (Instant::now(), ValidatorIndex(0));
        let (mut times, now) = (ListTimes::new(start_time), start_time + 6 * CURRENT_DURATION);
        times.record_attempt(now, source, true);
        assert_eq!(times.count_current(now), 0);
        times.record_attempt(now, source, true);
        assert_eq!(times.count_current(now), 1);
        assert_eq!(times.count_current(now + CURRENT_DURATION), 0);
    }
}
