//! Threads for loading a large table. No result depends on their number or their timing.

use std::{
    num::NonZero,
    ops::Range,
    sync::{
        Arc,
        mpsc::{SyncSender, sync_channel},
    },
    thread::{self, JoinHandle},
};

/// A smaller table loads in under a second on one thread.
const MIN_PARALLEL_ACCOUNTS: usize = 1 << 22;
/// Beyond this many threads, reading and hashing the genesis file is the limit.
const MAX_THREADS: usize = 8;
/// Items that a consumer may lag behind. With 500 million accounts, a builder of the index pauses for about 150 runs
/// whenever its groups fill up.
const QUEUE_CAPACITY: usize = 512;

/// Returns the number of threads that load `account_count` accounts. With 1, none is started.
pub fn get_loader_count(account_count: usize) -> usize {
    if account_count < MIN_PARALLEL_ACCOUNTS {
        return 1;
    }
    thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS)
}

/// Divides `0..account_count` among the loading threads, and returns their results.
pub fn map_ranges<T: Send>(account_count: u32, map: impl Fn(Range<u32>) -> T + Sync) -> Vec<T> {
    let thread_count = get_loader_count(account_count as usize) as u64;
    let get_bound = |part: u64| (u64::from(account_count) * part / thread_count) as u32;
    let map_part = |part| map(get_bound(part)..get_bound(part + 1));
    thread::scope(|scope| {
        let others =
            Vec::from_iter((1..thread_count).map(|part| scope.spawn(move || map_part(part))));
        let others = others.into_iter().map(|handle| handle.join().expect("`map` does not panic"));
        [map_part(0)].into_iter().chain(others).collect()
    })
}

/// Consumers that each receive every item. Each has its own thread, or all run on the caller's.
pub enum Broadcast<C, T> {
    Inline(Vec<C>, fn(&mut C, &T)),
    Threads(Vec<(SyncSender<Arc<T>>, JoinHandle<C>)>),
}

impl<C: Send + 'static, T: Send + Sync + 'static> Broadcast<C, T> {
    pub fn start(consumers: Vec<C>, has_threads: bool, consume: fn(&mut C, &T)) -> Self {
        if !has_threads {
            return Self::Inline(consumers, consume);
        }
        let spawn_consumer = |mut consumer: C| {
            let (sender, items) = sync_channel::<Arc<T>>(QUEUE_CAPACITY);
            let handle = thread::spawn(move || {
                items.iter().for_each(|item| consume(&mut consumer, &item));
                consumer
            });
            (sender, handle)
        };
        Self::Threads(consumers.into_iter().map(spawn_consumer).collect())
    }

    pub fn send_item(&mut self, item: T) {
        match self {
            Self::Inline(consumers, consume) => {
                consumers.iter_mut().for_each(|consumer| consume(consumer, &item))
            }
            Self::Threads(threads) => {
                let item = Arc::new(item);
                for (sender, _) in threads {
                    sender.send(item.clone()).expect("a consumer does not panic");
                }
            }
        }
    }

    /// Returns the consumers, once they have consumed every item.
    pub fn finish(self) -> Vec<C> {
        match self {
            Self::Inline(consumers, _) => consumers,
            Self::Threads(threads) => (threads.into_iter().map(|(_, handle)| handle))
                .map(|handle| handle.join().expect("a consumer does not panic"))
                .collect(),
        }
    }
}
