//! Starves a process of CPU, like a host with noisy neighbors.
//!
//! The process shares one core with busy loops. Unlike SIGSTOP and SIGCONT in turn, that makes each
//! of its steps slow, and its threads compete with each other.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
};

use anyhow::Result;
use rustix::{
    io::Errno,
    process::Pid,
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// Throttles take the allowed cores in turn, so that simultaneous ones do not share a core.
static THROTTLE_COUNT: AtomicUsize = AtomicUsize::new(0);

/// One core with busy loops, which end when this value is dropped.
pub(super) struct BusyCore {
    cpu_set: CpuSet,
    _liveness: Arc<()>,
}

impl BusyCore {
    pub fn start(busy_loop_count: usize) -> io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let cores = Vec::from_iter((0..CpuSet::MAX_CPU).rev().filter(|core| allowed.is_set(*core)));
        let mut cpu_set = CpuSet::new();
        cpu_set.set(cores[THROTTLE_COUNT.fetch_add(1, Relaxed) % cores.len()]);
        let liveness = Arc::new(());
        for _ in 0..busy_loop_count {
            let owner = Arc::downgrade(&liveness);
            thread::Builder::new().name("busy-loop".into()).spawn(move || {
                sched_setaffinity(None, &cpu_set).expect("the core is in the allowed set");
                while owner.strong_count() > 0 {}
            })?;
        }
        Ok(Self { cpu_set, _liveness: liveness })
    }
}

/// Moves every thread of process `pid` to `core`, or with `None` to the cores of the calling thread.
pub(super) fn pin_process(pid: u32, core: Option<&BusyCore>) -> Result<()> {
    let cpu_set = core.map_or_else(|| sched_getaffinity(None), |core| Ok(core.cpu_set))?;
    let process = procfs::process::Process::new(pid.try_into()?)?;
    let move_thread = |thread_id| {
        let is_elsewhere = sched_getaffinity(thread_id)? != cpu_set;
        sched_setaffinity(thread_id, &cpu_set).map(|()| is_elsewhere)
    };
    // A thread that starts during a pass may inherit the previous set.
    let mut has_moved = true;
    while std::mem::take(&mut has_moved) {
        for task in process.tasks()?.flatten() {
            match move_thread(Pid::from_raw(task.tid)) {
                Err(Errno::SRCH) => {}
                result => has_moved |= result?,
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn process_is_pinned_to_one_core_and_released() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let get_cpu_set = || sched_getaffinity(Some(Pid::from_child(&child))).unwrap();
        let core = BusyCore::start(2).unwrap();
        pin_process(child.id(), Some(&core)).unwrap();
        assert_eq!((get_cpu_set(), get_cpu_set().count()), (core.cpu_set, 1));
        pin_process(child.id(), None).unwrap();
        assert_eq!(get_cpu_set(), sched_getaffinity(None).unwrap());
        child.wait().unwrap();
    }
}
