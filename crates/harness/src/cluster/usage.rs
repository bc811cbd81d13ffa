//! The resources that a process has used, as the operating system and its metrics count them.

use std::{os::unix::fs::MetadataExt, path::Path, time::Duration};

use procfs::{ProcResult, process::Process, ticks_per_second};
use quorumpay_transport::SENT_BYTES_METRIC;

use super::sum_metric;
use crate::workload::Role;

/// What one process has used, over all of its restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// User and system time of all threads.
    pub cpu_time: Duration,
    /// Bytes that the process caused to be written to a block device.
    pub disk_bytes: u64,
    /// The payload bytes that a validator sent and received, or the bytes that a gateway sent.
    pub network_bytes: u64,
    /// The transfers that a gateway admitted, or that gateways asked a validator to vote on.
    pub transfer_count: u64,
    pub peak_rss_bytes: u64,
    /// The checkpoints that a validator has seen certified.
    pub checkpoint_count: u64,
    /// The disk space of a validator's archives now.
    pub archive_bytes: u64,
}

impl Usage {
    /// Returns the usage of this run of a process together with that of a later run.
    pub(super) fn add_usage(self, other: Self) -> Self {
        Self {
            cpu_time: self.cpu_time + other.cpu_time,
            disk_bytes: self.disk_bytes + other.disk_bytes,
            network_bytes: self.network_bytes + other.network_bytes,
            transfer_count: self.transfer_count + other.transfer_count,
            peak_rss_bytes: self.peak_rss_bytes.max(other.peak_rss_bytes),
            checkpoint_count: self.checkpoint_count + other.checkpoint_count,
            archive_bytes: other.archive_bytes,
        }
    }

    /// Reads every field that a process of `role` exports on its metrics `page`.
    pub(super) fn update_from_metrics(&mut self, role: Role, page: &str) {
        let get_count = |name| sum_metric(page, name) as u64;
        if role == Role::Validator {
            self.network_bytes = get_count("quorumpay_validator_received_bytes_total")
                + get_count("quorumpay_validator_sent_bytes_total");
            self.transfer_count =
                get_count(r#"quorumpay_validator_requested_transfers_total{class="gateway"}"#);
            self.checkpoint_count = get_count("quorumpay_validator_certified_checkpoints_total");
        } else {
            self.network_bytes = get_count(SENT_BYTES_METRIC);
            self.transfer_count = get_count("quorumpay_gateway_admitted_transfers_total");
        }
    }

    /// Measures the archive files in `data_directory`. A file or directory that is gone counts as empty.
    pub(super) fn update_from_disk(&mut self, data_directory: &Path) {
        /// The unit of `st_blocks`.
        const BLOCK_BYTES: u64 = 512;
        let files = data_directory.read_dir().into_iter().flatten().flatten();
        let archives =
            files.filter(|file| file.file_name().as_encoded_bytes().starts_with(b"archive."));
        self.archive_bytes =
            archives.flat_map(|file| file.metadata()).map(|each| each.blocks() * BLOCK_BYTES).sum();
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
