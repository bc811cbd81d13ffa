//! Threads for loading a large table. No result depends on their number or their timing.

use std::{
    num::NonZero,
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
/// Items that a consumer may lag behind. A builder of the index pauses for about 200 runs of accounts
/// whenever its groups fill up.
const QUEUE_CAPACITY: usize = 512;

/// Returns the number of threads that load `account_count` accounts. With 1, none is started.
pub fn get_loader_count(account_count: usize) -> usize {
    if account_count < MIN_PARALLEL_ACCOUNTS {
        return 1;
    }
    thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS)
}

/// Consumers that each receive every item. Each has its own thread, unless it is the only one.
pub enum Broadcast<C, T> {
    Inline(C, fn(&mut C, &T)),
    Threads(Vec<(SyncSender<Arc<T>>, JoinHandle<C>)>),
}

impl<C: Send + 'static, T: Send + Sync + 'static> Broadcast<C, T> {
    pub fn start(mut consumers: Vec<C>, consume: fn(&mut C, &T)) -> Self {
        if consumers.len() == 1 {
            return Self::Inline(consumers.remove(0), consume);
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
            Self::Inline(consumer, consume) => consume(consumer, &item),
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
            Self::Inline(consumer, _) => vec![consumer],
            Self::Threads(threads) => (threads.into_iter().map(|(_, handle)| handle))
                .map(|handle| handle.join().expect("a consumer does not panic"))
                .collect(),
        }
    }
}
