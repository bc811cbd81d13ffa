//! Ties the life of a child process to its parent's, however the parent ends.
//!
//! The kernel sends the SIGKILL, so it reaches a stopped child too. The child requests it, not a
//! hook between `fork` and `exec`, so the parent can use `posix_spawn`: a `fork` would stall a load
//! generator while its page tables are copied.

use std::{
    io,
    os::unix::process::{CommandExt, parent_id},
    process::{self, Child, Command},
    sync::LazyLock,
};

use rayon::{ThreadPool, ThreadPoolBuilder};
use rustix::process::{Signal, set_parent_process_death_signal};

const PARENT_VARIABLE: &str = "QUORUMPAY_PARENT_PID";

/// The kernel signals a child when the thread that spawned it ends. This one never does.
static SPAWN_THREAD: LazyLock<ThreadPool> = LazyLock::new(|| {
    ThreadPoolBuilder::new().num_threads(1).build().expect("the process can start a thread")
});

/// Spawns a `quorumpay` process that cannot outlive this one. It has its own process group, so a
/// terminal's Ctrl-C reaches only the parent, which then stops its children in order.
pub fn spawn_child(command: &mut Command) -> io::Result<Child> {
    command.env(PARENT_VARIABLE, process::id().to_string()).process_group(0);
    SPAWN_THREAD.install(|| command.spawn())
}

/// The child's half of [`spawn_child`], for the start of `main`. It does nothing in a process that
/// was started otherwise.
pub fn bind_to_parent() -> io::Result<()> {
    let Some(parent) = std::env::var_os(PARENT_VARIABLE) else { return Ok(()) };
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if parent != *parent_id().to_string() {
        return Err(io::Error::other(format!("parent process {} has ended", parent.display())));
    }
    Ok(())
}
