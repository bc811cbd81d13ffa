//! What the followers share: the right to fetch, and how current the store is.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use metrics::gauge;
use parking_lot::Mutex;
use quorumpay_protocol::{Network, ValidatorIndex};
use quorumpay_service::Readiness;
use tokio::time::Instant;

use crate::store::Store;

/// A source is current for this long after the store held every record that it had listed.
const CURRENT_DURATION: Duration = Duration::from_secs(10);

pub struct Sources {
    pub network: Arc<Network>,
    pub store: Arc<Store>,
    /// Held from the choice of missing records to their commit, so that a record is fetched once
    /// however many sources list it. The lock is first in, first out, so no source starves.
    pub fetch_lock: tokio::sync::Mutex<()>,
    /// Among f + 1 validators one is honest.
    required_count: usize,
    /// A quorum of sources includes an honest member of every other quorum.
    complete_count: usize,
    current_times: Mutex<HashMap<ValidatorIndex, Instant>>,
    readiness: Readiness,
}

impl Sources {
    pub fn new(
        network: Arc<Network>,
        store: Arc<Store>,
        source_count: usize,
        readiness: Readiness,
    ) -> Self {
        Self {
            required_count: source_count.min(network.get_committee().get_max_faulty() + 1),
            complete_count: source_count.min(network.get_committee().get_quorum()),
            network,
            store,
            fetch_lock: Default::default(),
            current_times: Mutex::default(),
            readiness,
        }
    }

    /// Returns whether the store has every transfer that a quorum had applied [`CURRENT_DURATION`]
    /// ago. With fewer sources than a quorum, it returns whether the store has all of theirs.
    pub fn is_current(&self) -> bool {
        let times = self.current_times.lock();
        times.values().filter(|time| time.elapsed() < CURRENT_DURATION).count()
            >= self.complete_count
    }

    /// Records the result of one attempt to reach the end of the archive of `source`.
    pub fn update_readiness(&self, source: ValidatorIndex, is_current: bool) {
        let mut times = self.current_times.lock();
        times.extend(is_current.then(|| (source, Instant::now())));
        times.retain(|_, time| time.elapsed() < CURRENT_DURATION);
        let (count, required_count) = (times.len(), self.required_count);
        gauge!("quorumpay_indexer_current_sources").set(count as f64);
        if count >= required_count {
            self.readiness.set_ready();
        } else {
            let reason = format!("current with {count} sources, expected {required_count}");
            self.readiness.set_not_ready(reason);
        }
    }
}
