//! Compares the driver's cache of final transfers with `lru` and `quick_cache`.
//!
//! `cargo run --release -- product|lru|quick_cache` inserts records as a gateway does, and prints
//! the CPU time per transfer, the resident memory and the hit rate of the newest transfers.

#[allow(dead_code)]
#[path = "../../../crates/driver/src/cache.rs"]
mod cache;
#[allow(dead_code)]
#[path = "../../../crates/driver/src/reply.rs"]
mod reply;

use std::{num::NonZeroUsize, sync::Arc, time::Duration};

use cpu_time::ThreadTime;
use quorumpay_protocol::{HashedRecord, TransferId, testing::TestNetwork};

use crate::{cache::FinalCache, reply::CertifiedTransfer};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A gateway's default `cached_outputs`.
const CAPACITY: usize = 1 << 20;
/// One batch of 5 ms at 100,000 transfers/s.
const RECORD_LENGTH: usize = 500;
const RECORD_COUNT: usize = 8 * CAPACITY / RECORD_LENGTH;

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("product") => {
            measure_cache(FinalCache::new(CAPACITY), FinalCache::insert_record, |cache, id| {
                cache.find_transfer(id).is_some()
            })
        }
        Some("lru") => measure_cache(
            lru::LruCache::new(NonZeroUsize::new(CAPACITY).unwrap()),
            |cache, record| {
                for certified in CertifiedTransfer::iter_record(record) {
                    cache.put(certified.get_id(), certified);
                }
            },
            |cache, id| cache.contains(id),
        ),
        Some("quick_cache") => measure_cache(
            quick_cache::unsync::Cache::new(CAPACITY),
            |cache, record| {
                for certified in CertifiedTransfer::iter_record(record) {
                    cache.insert(certified.get_id(), certified);
                }
            },
            |cache, id| cache.contains_key(id),
        ),
        _ => panic!("expected the argument product, lru or quick_cache"),
    }
}

/// Each transfer costs one lookup that misses, one insertion and, later, one eviction.
fn measure_cache<C>(
    mut cache: C,
    insert_record: fn(&mut C, &Arc<HashedRecord>),
    contains_id: fn(&C, &TransferId) -> bool,
) {
    let test = TestNetwork::new(4, &[1]);
    let transfers: Vec<_> =
        (0..RECORD_LENGTH).map(|sender| test.sign_transfer(sender, 0, &[(0, 1)])).collect();
    let template = test.certify_batch(&transfers).verify(&test.network).unwrap();
    let (mut cpu_time, mut sampled_ids) = (Duration::ZERO, Vec::new());
    for _ in 0..RECORD_COUNT {
        let ids = (0..RECORD_LENGTH).map(|_| TransferId(rand::random())).collect();
        let record = Arc::new(HashedRecord { ids, ..template.clone() });
        let start_time = ThreadTime::now();
        assert!(!record.ids.iter().any(|id| contains_id(&cache, id)));
        insert_record(&mut cache, &record);
        cpu_time += start_time.elapsed();
        sampled_ids.push(record.ids[0]);
    }
    let newest_ids = &sampled_ids[RECORD_COUNT - CAPACITY / 2 / RECORD_LENGTH..];
    let hit_count = newest_ids.iter().filter(|id| contains_id(&cache, id)).count();
    println!(
        "{} ns per transfer, {} MiB resident, {}% hits in the newest half of the capacity",
        cpu_time.as_nanos() as usize / (RECORD_COUNT * RECORD_LENGTH),
        memory_stats::memory_stats().unwrap().physical_mem >> 20,
        100 * hit_count / newest_ids.len(),
    );
}
