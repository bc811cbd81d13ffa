//! The product's log, and variants that each change one decision.
//!
//! | variant | change |
//! | --- | --- |
//! | `buffered` | the page cache instead of `O_DIRECT` |
//! | `dsync` | `O_DIRECT` with `O_DSYNC` instead of `fdatasync` |
//! | `zero-fill` | every segment is written with zeros instead of recycled |
//! | `growing` | no prepared segments |
//! | `no-watermark` | the watermark is in memory: one sync per commit, like the libraries |

use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::Result;
use quorumpay_storage::{
    CommitPosition, Disk, File, Log, LogConfig, LogDisks, MemoryMachine, OpenMode, OsDisk,
    SegmentAllocator, SnapshotWriter, Uncommitted,
};
use rustix::fs::OFlags;

use crate::Candidate;

const BACKGROUND_INTERVAL: Duration = Duration::from_millis(20);

pub struct ProductLog {
    log: Log,
    background: Option<(mpsc::Sender<CommitPosition>, JoinHandle<Result<()>>)>,
}

pub fn open_variant(name: &str, directory: &Path) -> Result<ProductLog> {
    let flags = match name {
        "buffered" => OFlags::empty(),
        "dsync" => OFlags::DIRECT | OFlags::DSYNC,
        _ => OFlags::DIRECT,
    };
    let open_disk = |child: &str| -> Result<Arc<dyn Disk>> {
        let directory = directory.join(child);
        Ok(Arc::new(FlagDisk { inner: OsDisk::open(&directory)?, directory, flags }))
    };
    let watermark = match name {
        "no-watermark" => Arc::new(MemoryMachine::new(0).create_disk()),
        _ => open_disk("key")?,
    };
    let config = LogConfig {
        segment_size: 4 << 20,
        prepared_segment_count: if name == "growing" { 0 } else { 2 },
        recycled_segment_limit: if matches!(name, "growing" | "zero-fill") { 0 } else { 128 },
    };
    let log = Log::create(&LogDisks { data: open_disk("data")?, watermark }, config, 1)?;
    let (allocator, (sender, receiver)) = (log.get_allocator(), mpsc::channel());
    while allocator.prepare()? {}
    let thread = std::thread::spawn(move || run_background(&allocator, &receiver));
    Ok(ProductLog { log, background: Some((sender, thread)) })
}

fn run_background(
    allocator: &SegmentAllocator,
    positions: &mpsc::Receiver<CommitPosition>,
) -> Result<()> {
    loop {
        match positions.recv_timeout(BACKGROUND_INTERVAL) {
            Ok(position) => SnapshotWriter::create(allocator, position)?.finish()?,
            Err(mpsc::RecvTimeoutError::Timeout) => drop(allocator.prepare()?),
            Err(mpsc::RecvTimeoutError::Disconnected) => return Ok(()),
        }
    }
}

impl Candidate for ProductLog {
    fn commit(&mut self, _number: u64, payload: &[u8]) -> Result<()> {
        self.log.commit(payload, Uncommitted::new(()))?;
        Ok(())
    }

    fn truncate(&mut self, _numbers: Range<u64>) -> Result<()> {
        let (sender, _) = self.background.as_ref().expect("taken only on drop");
        Ok(sender.send(self.log.get_position())?)
    }
}

impl Drop for ProductLog {
    fn drop(&mut self) {
        let (sender, thread) = self.background.take().expect("taken only on drop");
        drop(sender);
        thread.join().expect("the background thread panicked").expect("background I/O failed");
    }
}

/// Opens the files of [`OpenMode::Direct`] with `flags`.
#[derive(Debug)]
struct FlagDisk {
    inner: OsDisk,
    directory: PathBuf,
    flags: OFlags,
}

impl Disk for FlagDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        if mode != OpenMode::Direct || self.flags == OFlags::DIRECT {
            return self.inner.open_file(name, mode);
        }
        if self.flags.is_empty() {
            return self.inner.open_file(name, OpenMode::Write);
        }
        let mut options = std::fs::File::options();
        options.read(true).write(true).custom_flags(self.flags.bits() as i32);
        Ok(Box::new(SynchronousFile(options.open(self.directory.join(name))?)))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.inner.rename_file(old_name, new_name)
    }

    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        self.inner.link_file(name, link_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.inner.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.inner.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.inner.sync_directory()
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        self.inner.get_free_bytes()
    }
}

/// A file with `O_DSYNC`, whose writes are durable when they return.
struct SynchronousFile(std::fs::File);

impl File for SynchronousFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.0.write_all_at(bytes, offset)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }

    fn get_id(&self) -> io::Result<(u64, u64)> {
        use std::os::unix::fs::MetadataExt;
        self.0.metadata().map(|metadata| (metadata.dev(), metadata.ino()))
    }

    fn get_link_count(&self) -> io::Result<u64> {
        Ok(std::os::unix::fs::MetadataExt::nlink(&self.0.metadata()?))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.set_len(length)
    }
}
