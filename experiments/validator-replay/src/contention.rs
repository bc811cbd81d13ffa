//! Reserves cores for the validator, and takes a share of them in bursts, as a busy host does.

use std::{
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use procfs::process::Process;
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

/// Removes `cores` from the affinity of the calling thread.
pub fn exclude_cores(cores: &[usize]) -> Result<()> {
    let mut affinity = sched_getaffinity(None)?;
    for &core in cores {
        let is_available = core < CpuSet::MAX_CPU && affinity.is_set(core);
        ensure!(is_available, "--cores: core {core} is repeated or not available to this process");
        affinity.unset(core);
    }
    ensure!(affinity.count() > 0, "--cores leaves no core for the load generator");
    Ok(sched_setaffinity(None, &affinity)?)
}

/// Pins each thread of the process `process_id` to one of `cores`, so that it cannot avoid a burst, just as a guest's
/// thread cannot avoid the pause of its virtual processor. The threads of the payments' path are spread first.
pub fn pin_threads(process_id: i32, cores: &[usize]) -> Result<()> {
    let names = ["state", "gateways", "gateway-worker", "store"];
    let tasks = Process::new(process_id)?.tasks()?.flatten();
    let mut threads = Vec::from_iter(tasks.filter_map(|task| task.stat().ok()));
    threads.sort_by_key(|stat| {
        names.iter().position(|name| stat.comm == *name).unwrap_or(names.len())
    });
    for (stat, core) in threads.iter().zip(cores.iter().cycle()) {
        let mut affinity = CpuSet::new();
        affinity.set(*core);
        sched_setaffinity(Pid::from_raw(stat.pid), &affinity)?;
    }
    Ok(())
}

/// One real-time thread per core. Dropping it stops them.
#[derive(Default)]
pub struct Contention {
    is_stopped: Arc<AtomicBool>,
}

impl Contention {
    pub fn start(cores: &[usize], steal_percent: u8, max_burst_duration: Duration) -> Result<Self> {
        let contention = Self::default();
        for &core in cores.iter().filter(|_| steal_percent > 0) {
            let (is_stopped, (sender, receiver)) = (contention.is_stopped.clone(), mpsc::channel());
            thread::spawn(move || {
                sender.send(set_real_time_policy(core)).ok();
                while !is_stopped.load(Ordering::Relaxed) {
                    run_burst(f64::from(steal_percent) / 100.0, max_burst_duration);
                }
            });
            receiver.recv()?.context("--steal-percent above 0 needs `chrt` and CAP_SYS_NICE")?;
        }
        Ok(contention)
    }
}

impl Drop for Contention {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
    }
}

/// Pins the calling thread to `core`, where it preempts every thread of the default policy.
fn set_real_time_policy(core: usize) -> Result<()> {
    let thread_id = gettid().as_raw_nonzero().to_string();
    let status = Command::new("chrt").args(["--fifo", "--pid", "1", &thread_id]).status()?;
    ensure!(status.success(), "chrt failed: {status}");
    let mut affinity = CpuSet::new();
    affinity.set(core);
    Ok(sched_setaffinity(None, &affinity)?)
}

/// Sleeps and then spins, so that spinning takes `busy_share` of the time on average.
fn run_burst(busy_share: f64, max_duration: Duration) {
    let sample_duration = || max_duration.mul_f64(rand::random());
    thread::sleep(sample_duration().mul_f64((1.0 - busy_share) / busy_share));
    let end = Instant::now() + sample_duration();
    while Instant::now() < end {}
}
