//! The resources that a process has used, as the operating system counts them.

use std::time::Duration;

use procfs::{ProcResult, process::Process, ticks_per_second};

/// What one process has used, over all of its restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and system time of all threads.
    pub cpu_time: Duration,
    /// Bytes that the process caused to be written to a block device.
    pub disk_bytes: u64,
    /// Payload bytes sent and received. Only validators count them.
    pub network_bytes: u64,
    pub peak_rss_bytes: u64,
}

impl Usage {
    /// Returns the usage of this run of a process together with that of another run.
    pub(super) fn add_usage(self, other: Self) -> Self {
        Self {
            cpu_time: self.cpu_time + other.cpu_time,
            disk_bytes: self.disk_bytes + other.disk_bytes,
            network_bytes: self.network_bytes + other.network_bytes,
            peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes),
        }
    }

    /// Reads every field that the kernel counts for the live process `pid`.
    pub(super) fn update_from_kernel(&mut self, pid: i32) -> ProcResult<()> {
        let process = Process::new(pid)?;
        let stat = process.stat()?;
        self.cpu_time = Duration::from_secs(stat.utime + stat.stime) / ticks_per_second() as u32;
        self.peak_rss_bytes = self.peak_rss_bytes.max(process.status()?.vmhwm.unwrap_or(0) * 1024);
        self.disk_bytes = process.io()?.write_bytes;
        Ok(())
    }
}
