//! The threads of history queries, which yield the CPU to commits and feeds.

use std::{io, sync::OnceLock};

use tokio::runtime::{Builder, Handle, Runtime};

use super::MAX_CONCURRENT_QUERIES;

/// A busy query then gets about a tenth of the share of another thread.
const NICENESS: i32 = 10;

/// Only its blocking threads run.
static RUNTIME: OnceLock<Runtime> = OnceLock::new();

/// Creates the pool of this process. Without it, queries use the blocking threads of their runtime.
pub fn create_query_pool() -> io::Result<()> {
    let lower_priority = || {
        // Other systems would lower the priority of the whole process.
        if cfg!(target_os = "linux") {
            rustix::process::nice(NICENESS).ok();
        }
    };
    let mut builder = Builder::new_current_thread();
    // One more thread serves the queue of long scans.
    builder.max_blocking_threads(MAX_CONCURRENT_QUERIES + 1).thread_name("query");
    RUNTIME.set(builder.on_thread_start(lower_priority).build()?).ok();
    Ok(())
}

pub(super) fn get_query_pool() -> Handle {
    RUNTIME.get().map_or_else(Handle::current, |runtime| runtime.handle().clone())
}
