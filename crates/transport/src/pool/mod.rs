//! The descriptors and the buffer memory that the untrusted connections of a port share.
//!
//! Refusing or delaying new connections at a limit would give the port to whoever fills it first. The pool
//! closes a connection instead, of the source address that holds the most:
//!
//! | exhausted | evicted connection of that source |
//! | --- | --- |
//! | connections | the one whose last request is oldest |
//! | memory | those whose buffers have held the most bytes for the longest |
//!
//! A busy connection is closed for a new connection only if no connection of any source is idle.

mod meter;
#[cfg(test)]
mod tests;

use std::{
    collections::{HashMap, hash_map::Entry},
    net::{IpAddr, Ipv6Addr},
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use metrics::counter;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    task::coop::unconstrained,
    time::{Instant, sleep},
};

pub use self::meter::{Buffer, Meter};

/// 28 receive buffers of the longest frame, 128 of the longest HTTP body, or six full record lists for
/// each of 40 relays.
pub const DEFAULT_MAX_BUFFERED_BYTES: usize = 256 << 20;
/// An eviction frees one part in this many of the memory budget, which amortizes its ranking.
const FREED_MEMORY_DIVISOR: usize = 8;
/// Ranking 32,768 connections takes milliseconds, so the new connections of this interval share one ranking.
const RANKING_INTERVAL: Duration = Duration::from_millis(100);
const EVICTIONS_METRIC: &str = "quorumpay_evicted_connections_total";
/// One subscriber normally controls all IPv6 addresses that share their first 64 bits.
const IPV6_PREFIX_MASK: u128 = u128::MAX << 64;

/// Returns the IPv4 address or the IPv6 /64 prefix by which limits identify a client at `address`.
pub fn identify_source(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() & IPV6_PREFIX_MASK).into(),
        address => address,
    }
}

/// The limits of a [`ConnectionPool`].
#[derive(Clone, Copy, Debug)]
pub struct PoolLimits {
    pub max_connections: usize,
    /// The limit on the sum of all receive buffers and unread replies.
    pub max_buffered_bytes: usize,
    /// A connection with a more recent request is evicted only for a source with fewer connections.
    pub min_idle_time: Duration,
}

/// Admits connections within [`PoolLimits`], and evicts them to stay there.
pub struct ConnectionPool {
    limits: PoolLimits,
    /// Whether a new connection may replace an idle connection of a source that holds fewer than its own.
    evicts_any_idle: bool,
    /// An evicted connection keeps its permit until its socket is closed.
    permits: Arc<Semaphore>,
    /// The sum over all open meters.
    buffered_bytes: AtomicUsize,
    /// What evicted connections hold until their tasks have run.
    evicted_bytes: AtomicUsize,
    evicted_bytes_freed: Notify,
    /// Locked before any meter.
    table: Mutex<Table>,
}

struct Table {
    /// The connections of each source, by id.
    sources: HashMap<IpAddr, HashMap<u64, Arc<Meter>>>,
    next_id: u64,
    /// The order of eviction for new connections at `ranking_time`, from the end.
    ranking: Vec<Weak<Meter>>,
    /// Those of `ranking` that were idle.
    idle_ranking: Vec<Weak<Meter>>,
    ranking_time: Instant,
}

impl ConnectionPool {
    pub fn new(limits: PoolLimits) -> Arc<Self> {
        Self::create(limits, true)
    }

    /// Returns a pool in which a handshake counts as idle from `min_eviction_age`. It may only be slow,
    /// so no source with more handshakes replaces it.
    pub(crate) fn for_handshakes(max_connections: usize, min_eviction_age: Duration) -> Arc<Self> {
        Self::create(
            PoolLimits {
                max_connections,
                max_buffered_bytes: usize::MAX,
                min_idle_time: min_eviction_age,
            },
            false,
        )
    }

    fn create(limits: PoolLimits, evicts_any_idle: bool) -> Arc<Self> {
        let (sources, ranking_time) = (HashMap::new(), Instant::now());
        Arc::new(Self {
            limits,
            evicts_any_idle,
            permits: Semaphore::new(limits.max_connections.min(Semaphore::MAX_PERMITS)).into(),
            buffered_bytes: 0.into(),
            evicted_bytes: 0.into(),
            evicted_bytes_freed: Notify::new(),
            table: Mutex::new(Table {
                sources,
                next_id: 0,
                ranking: Vec::new(),
                idle_ranking: Vec::new(),
                ranking_time,
            }),
        })
    }

    /// Admits a connection from `address`, unless the pool is full and no connection may be evicted for
    /// it. It waits only for an evicted connection to close.
    pub async fn admit_connection(self: &Arc<Self>, address: IpAddr) -> Option<Lease> {
        self.admit_connection_until(address, Instant::now()).await
    }

    /// Like [`Self::admit_connection`], but retries until `deadline`.
    pub(crate) async fn admit_connection_until(
        self: &Arc<Self>,
        address: IpAddr,
        deadline: Instant,
    ) -> Option<Lease> {
        let source = identify_source(address);
        // The request is queued before the eviction, so no later new connection takes the freed permit.
        let permit = tokio::select! {
            biased;
            permit = unconstrained(self.permits.clone().acquire_owned()) => permit.ok()?,
            () = self.evict_or_expire(source, deadline) => return None,
        };
        let mut table = self.table.lock();
        let id = table.next_id;
        table.next_id += 1;
        let meter = Arc::new(Meter::new(self.clone(), id, source));
        table.sources.entry(source).or_default().insert(id, meter.clone());
        Some(Lease { meter, _permit: permit })
    }

    /// Returns whether [`Self::admit_connection`] would succeed now.
    pub(crate) fn can_admit(&self, address: IpAddr) -> bool {
        self.permits.available_permits() > 0
            || self.table.lock().find_victim(identify_source(address), self).is_some()
    }

    /// Evicts one connection for a new connection of `source`. Completes only if it has found none by `deadline`.
    async fn evict_or_expire(&self, source: IpAddr, deadline: Instant) {
        while !self.evict_for_new_connection(source) {
            if Instant::now() >= deadline {
                return;
            }
            sleep(RANKING_INTERVAL).await;
        }
        counter!(EVICTIONS_METRIC, "limit" => "connections").increment(1);
        std::future::pending().await
    }

    fn evict_for_new_connection(&self, source: IpAddr) -> bool {
        let mut table = self.table.lock();
        table.find_victim(source, self).inspect(|victim| victim.close()).is_some()
    }

    /// Waits while more than two evictions' worth of bytes is still allocated.
    async fn wait_for_memory(&self) {
        let max_bytes = self.limits.max_buffered_bytes / FREED_MEMORY_DIVISOR * 2;
        let must_wait = || self.evicted_bytes.load(Relaxed) > max_bytes;
        while must_wait() {
            let freed = self.evicted_bytes_freed.notified();
            if must_wait() {
                freed.await;
            }
        }
    }

    /// Evicts connections if their buffers exceed the budget.
    fn enforce_memory_budget(&self) {
        let max_bytes = self.limits.max_buffered_bytes;
        let exceeds = |limit| self.buffered_bytes.load(Relaxed) > limit;
        if !exceeds(max_bytes) {
            return;
        }
        let table = self.table.lock();
        // Another thread may have evicted while this one waited for the lock.
        if !exceeds(max_bytes) {
            return;
        }
        let now = Instant::now();
        let mut ranking = table.rank_connections(|meter| meter.measure_buffers(now));
        while exceeds(max_bytes - max_bytes / FREED_MEMORY_DIVISOR)
            && let Some(victim) = ranking.pop()
        {
            victim.close();
            counter!(EVICTIONS_METRIC, "limit" => "memory").increment(1);
        }
    }
}

impl Table {
    fn remove_meter(&mut self, meter: &Meter) -> Option<Arc<Meter>> {
        let Entry::Occupied(mut meters) = self.sources.entry(*meter.source.lock()) else {
            return None;
        };
        let removed = meters.get_mut().remove(&meter.id);
        if meters.get().is_empty() {
            meters.remove();
        }
        removed
    }

    /// Returns the open connections that hold a resource, the first to evict last. `measure` returns the
    /// amount that a connection holds, and its staleness.
    ///
    /// A connection's rank is what its source holds without its staler connections, so evicting by rank
    /// always takes from the source that holds the most (max-min fairness).
    fn rank_connections<S: Ord + Copy>(
        &self,
        measure: impl Fn(&Meter) -> (usize, S),
    ) -> Vec<&Arc<Meter>> {
        let mut ranking = Vec::new();
        for meters in self.sources.values() {
            let start = ranking.len();
            let open = meters.values().filter(|meter| !meter.is_closed());
            let measured = open.map(|meter| (measure(meter), meter));
            ranking.extend(measured.filter(|((amount, _), _)| *amount > 0));
            ranking[start..].sort_unstable_by_key(|((_, staleness), _)| *staleness);
            let mut total = 0;
            for ((amount, _), _) in &mut ranking[start..] {
                total += *amount;
                *amount = total;
            }
        }
        ranking.sort_unstable_by_key(|(rank, _)| *rank);
        ranking.into_iter().map(|(_, meter)| meter).collect()
    }

    /// Returns the connection that a new connection of `source` may replace.
    fn find_victim(&mut self, source: IpAddr, pool: &ConnectionPool) -> Option<Arc<Meter>> {
        let now = Instant::now();
        let is_idle = |meter: &Meter| meter.get_idle_time(now) >= pool.limits.min_idle_time;
        let is_closed = |meter: &mut Weak<Meter>| meter.upgrade().is_none_or(|it| it.is_closed());
        while self.ranking.pop_if(is_closed).is_some() {}
        if self.ranking.is_empty() || self.ranking_time.elapsed() >= RANKING_INTERVAL {
            let ranking = self.rank_connections(|meter| (1, meter.get_idle_time(now)));
            let idle = ranking.iter().filter(|meter| pool.evicts_any_idle && is_idle(meter));
            let idle_ranking = idle.copied().map(Arc::downgrade).collect();
            self.ranking = ranking.into_iter().map(Arc::downgrade).collect();
            self.idle_ranking = idle_ranking;
            self.ranking_time = Instant::now();
        }
        while let Some(candidate) = self.idle_ranking.last() {
            match candidate.upgrade().filter(|meter| !meter.is_closed() && is_idle(meter)) {
                None => self.idle_ranking.pop(),
                victim => return victim,
            };
        }
        let victim = self.ranking.last()?.upgrade()?;
        let sources = [*victim.source.lock(), source];
        let [victim_count, source_count] =
            sources.map(|source| self.sources.get(&source).map_or(0, HashMap::len));
        // With a difference of one, two busy sources would evict each other in turn.
        let min_difference = if is_idle(&victim) { 0 } else { 2 };
        (victim_count >= source_count + min_difference).then_some(victim)
    }
}

/// A connection's membership of a [`ConnectionPool`]. It is dropped with the socket.
pub struct Lease {
    meter: Arc<Meter>,
    _permit: OwnedSemaphorePermit,
}

impl Lease {
    pub fn get_meter(&self) -> &Arc<Meter> {
        &self.meter
    }

    /// Awaits `connection`, which owns the socket. Drops it and returns `None` at an eviction.
    pub async fn run_until_evicted<T>(self, connection: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.meter.wait_for_close() => None,
            output = connection => Some(output),
        }
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.meter.release_bytes();
        self.meter.pool.table.lock().remove_meter(&self.meter);
    }
}
