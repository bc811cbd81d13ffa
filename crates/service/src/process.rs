//! Signals, panics, threads and resource limits.

use std::{fmt::Display, time::Duration};

use tokio::{
    runtime::{Builder, Runtime},
    signal::unix::{Signal, SignalKind, signal},
};

/// Descriptors that clients cannot take: a link to each of 256 validators (or a validator's files, since
/// it has no links), 16 connections to the admin port, and 48 for other files and the runtimes.
const RESERVED_DESCRIPTORS: u64 = 256 + 16 + 48;
/// Enough for resolving a backtrace.
const PANIC_MESSAGE_TIMEOUT: Duration = Duration::from_secs(5);

/// Makes a panic in any thread or task abort the process, after the usual message. A server that
/// continued without that thread would pass its health checks, with state that may violate an invariant.
pub fn abort_on_panic() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // Printing blocks while the reader of standard error is stalled.
        _ = std::thread::Builder::new().spawn(|| {
            std::thread::sleep(PANIC_MESSAGE_TIMEOUT);
            std::process::abort()
        });
        print_panic(panic);
        std::process::abort()
    }));
}

/// Returns a future that completes at the first SIGINT or SIGTERM after this call. The handlers are
/// installed by the call, not by the first poll, so call it before reporting readiness.
///
/// # Panics
///
/// Panics outside a Tokio runtime.
pub fn wait_for_shutdown() -> impl Future<Output = ()> + Send + 'static {
    let mut interrupt = signal(SignalKind::interrupt()).expect("SIGINT can be handled");
    let mut terminate = signal(SignalKind::terminate()).expect("SIGTERM can be handled");
    async move {
        let signal_name = tokio::select! {
            _ = interrupt.recv() => "SIGINT",
            _ = terminate.recv() => "SIGTERM",
        };
        tracing::info!(signal = signal_name, "shutting down");
    }
}

/// SIGHUP, which asks a server to read files again.
pub struct ReloadSignal(Signal);

impl ReloadSignal {
    /// From this call on, SIGHUP no longer ends the process, even if the result is dropped.
    ///
    /// # Panics
    ///
    /// Panics outside a Tokio runtime.
    pub fn install_handler() -> Self {
        Self(signal(SignalKind::hangup()).expect("SIGHUP can be handled"))
    }

    /// Calls `reload` after each signal, and logs its result. It must change nothing if it fails.
    pub async fn run_reloads<E: Display>(
        mut self,
        subject: &str,
        mut reload: impl FnMut() -> Result<(), E>,
    ) {
        while self.0.recv().await.is_some() {
            match reload() {
                Ok(()) => tracing::info!("reloaded {subject}"),
                Err(error) => {
                    tracing::error!("cannot reload {subject}; nothing changes: {error:#}")
                }
            }
        }
    }
}

/// Starts a Tokio runtime with `thread_count` threads of its own.
pub fn start_runtime(thread_name: &str, thread_count: usize) -> std::io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_name(thread_name).enable_all().build()
}

/// Adds `niceness` to the calling thread, and to the threads that it starts. Each step divides its
/// share of a busy core by 1.25. A failure costs only speed, and is ignored.
pub fn lower_thread_priority(niceness: i32) {
    rustix::process::nice(niceness).ok();
}

/// Returns the CPU time of the calling thread. It costs a system call.
pub fn read_thread_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// Returns the CPU time of all threads of this process. It costs a system call.
pub fn read_process_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime)
        .try_into()
        .unwrap_or_default()
}

/// Sets the time slice of the calling thread. Its share of a busy core stays the same, but when it wakes, it
/// preempts a thread with a longer slice. This needs Linux 6.12. A failure costs only latency, and is ignored.
#[allow(unsafe_code)]
pub fn set_time_slice(time_slice: Duration) {
    #[cfg(target_os = "linux")]
    if let Ok(niceness) = rustix::process::getpriority_process(None) {
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_policy: 0,
            sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
            sched_nice: niceness,
            sched_priority: 0,
            sched_runtime: time_slice.as_nanos() as u64,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the kernel accesses only the `size` bytes of `attributes`, during the call.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
    #[cfg(not(target_os = "linux"))]
    let _ = time_slice;
}

/// Raises the soft limit on open files to the hard limit, and returns it. The usual soft limit of
/// 1,024 is far below a server's connection count.
pub fn raise_open_file_limit() -> std::io::Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX)
}

/// Returns how many of `open_file_limit` descriptors the clients of a server's public ports may hold.
pub fn count_client_descriptors(open_file_limit: u64) -> usize {
    open_file_limit.saturating_sub(RESERVED_DESCRIPTORS).max(1).try_into().unwrap_or(usize::MAX)
}
