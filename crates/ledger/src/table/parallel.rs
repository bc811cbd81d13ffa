//! Threads for loading a large table. No result depends on their number or their timing.

use std::{
    num::NonZero,
    sync::{Arc, mpsc},
    thread,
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

/// Calls `consume` for each of `consumers` with each item that `produce` emits, and returns the result
/// of `produce`. Each consumer has its own thread, unless it is the only one.
pub fn broadcast_items<C: Send, T: Send + Sync, R>(
    consumers: &mut [C],
    consume: impl Fn(&mut C, &T) + Copy + Send,
    produce: impl FnOnce(&mut dyn FnMut(T)) -> R,
) -> R {
    if let [consumer] = consumers {
        return produce(&mut |item| consume(consumer, &item));
    }
    thread::scope(|scope| {
        let mut senders = Vec::new();
        for consumer in consumers {
            let (sender, items) = mpsc::sync_channel::<Arc<T>>(QUEUE_CAPACITY);
            scope.spawn(move || items.iter().for_each(|item| consume(consumer, &item)));
            senders.push(sender);
        }
        produce(&mut move |item| {
            let item = Arc::new(item);
            for sender in &senders {
                sender.send(item.clone()).expect("a consumer does not panic");
            }
        })
    })
}
