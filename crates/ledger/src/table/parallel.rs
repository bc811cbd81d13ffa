//! Threads for loading a large table. No result depends on their number or their timing.

use std::{num::NonZero, thread};

/// A smaller table loads in under a second on one thread.
const MIN_PARALLEL_ACCOUNTS: usize = 1 << 22;
/// Beyond this many threads, reading and hashing the genesis file is the limit.
const MAX_THREADS: usize = 8;

/// Returns the number of threads that load `account_count` accounts. With 1, none is started.
pub fn get_loader_count(account_count: usize) -> usize {
    if account_count < MIN_PARALLEL_ACCOUNTS {
        return 1;
    }
    thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS)
}

/// Runs `work` on each of `parts` at once, and returns the error of the first part that fails.
pub fn run_parts<T: Send, E: Send>(
    parts: impl IntoIterator<Item = T>,
    work: impl Fn(T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let (mut parts, work) = (parts.into_iter(), &work);
    let first = parts.next();
    thread::scope(|scope| {
        let threads: Vec<_> = parts.map(|part| scope.spawn(move || work(part))).collect();
        first.map_or(Ok(()), work)?;
        threads.into_iter().try_for_each(|thread| thread.join().expect("a loader does not panic"))
    })
}
