//! The follower's inputs, and how current the store is with the sources.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use metrics::gauge;
use parking_lot::Mutex;
use quorumpay_client::{DelegateCredential, ValidatorConnection};
use quorumpay_protocol::{CheckpointRank, Network, ValidatorIndex};
use quorumpay_service::Readiness;
use tokio::time::{Instant, timeout};

use crate::{
    omissions::Omissions,
    store::{HistoryStore, StoreError},
};

/// A source is current for this long after it listed only records that the store now holds.
const CURRENT_DURATION: Duration = Duration::from_secs(10);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const OMISSIONS_KEY: &str = "omissions";

pub struct Sources {
    pub network: Arc<Network>,
    pub store: Arc<HistoryStore>,
    pub credential: DelegateCredential,
    /// Among f + 1 validators one is honest.
    required_count: usize,
    /// A quorum of sources includes an honest member of every other quorum.
    complete_count: usize,
    list_times: Mutex<ListTimes>,
    omissions: Mutex<Omissions>,
    readiness: Readiness,
}

impl Sources {
    pub fn new(
        network: Arc<Network>,
        store: Arc<HistoryStore>,
        credential: DelegateCredential,
        source_count: usize,
        readiness: Readiness,
    ) -> Result<Self, StoreError> {
        Ok(Self {
            omissions: Mutex::new(store.get_log().load_metadata(OMISSIONS_KEY)?),
            required_count: source_count.min(network.get_committee().get_max_faulty() + 1),
            complete_count: source_count.min(network.get_committee().get_quorum()),
            network,
            store,
            credential,
            list_times: ListTimes::new(Instant::now()).into(),
            readiness,
        })
    }

    pub async fn connect_source(&self, source: ValidatorIndex) -> Option<ValidatorConnection> {
        let connect =
            ValidatorConnection::connect_as_delegate(&self.network, source, &self.credential);
        timeout(CONNECT_TIMEOUT, connect).await.ok()?.ok()
    }

    pub fn get_omissions(&self) -> Omissions {
        self.omissions.lock().clone()
    }

    pub fn update_omissions(&self, update: impl FnOnce(&mut Omissions)) -> Result<(), StoreError> {
        let mut omissions = self.omissions.lock();
        let old = omissions.clone();
        update(&mut omissions);
        match *omissions == old {
            true => Ok(()),
            false => self.store.get_log().save_metadata(OMISSIONS_KEY, &*omissions),
        }
    }

    /// Returns a checkpoint of which the store may lack transfers that no gap states.
    pub fn find_uncompared_rank(&self) -> Option<CheckpointRank> {
        self.omissions.lock().find_uncompared_rank(self.required_count)
    }

    /// Returns whether the store has what a quorum of the selected sources, or all, listed at `time`.
    pub fn has_followed_past(
        &self,
        time: Instant,
        is_selected: impl Fn(ValidatorIndex) -> bool,
    ) -> bool {
        let times = self.list_times.lock().complete_list_times.clone();
        let followed =
            times.into_iter().filter(|(source, listed)| *listed >= time && is_selected(*source));
        followed.count() >= self.complete_count
    }

    /// Returns whether the store or its gaps have every transfer that a quorum had applied
    /// [`CURRENT_DURATION`] ago. With fewer sources than a quorum, it refers to all of theirs.
    pub fn is_current(&self) -> bool {
        self.list_times.lock().count_current(Instant::now()) >= self.complete_count
            && self.find_uncompared_rank().is_none()
    }

    /// Records the result of one attempt to reach the end of the archive of `source`.
    pub fn update_readiness(&self, source: ValidatorIndex, is_current: bool) {
        let (mut times, now) = (self.list_times.lock(), Instant::now());
        times.record_attempt(now, source, is_current);
        let (count, required_count) = (times.count_current(now), self.required_count);
        gauge!("quorumpay_indexer_current_sources").set(count as f64);
        let incomplete_count = self.omissions.lock().incomplete_account_count;
        gauge!("quorumpay_indexer_incomplete_accounts").set(incomplete_count as f64);
        if self.find_uncompared_rank().is_some() {
            self.readiness.set_not_ready("recovering history that the validators have pruned");
        } else if count >= required_count {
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
