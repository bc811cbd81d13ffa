//! The newest checkpoints in one directory.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use quorumpay_protocol::{
    Committee, StateRoot,
    checkpoint::{CheckpointCertificate, Chunk},
};
use quorumpay_storage::{Disk, OpenMode, overwrite_damaged_bytes, remove_if_present};

use crate::{
    CheckpointError, CheckpointFile, CheckpointWriter, Result, UncertifiedFile, layout::Footer,
};

const NAME_PREFIX: &str = "checkpoint.";
const TEMPORARY_SUFFIX: &str = ".tmp";
/// A download that starts just before a new checkpoint is certified has an interval to finish.
const RETAINED_COUNT: usize = 2;
/// A download has ended after this long without a request. At 2 Mbit/s, a relay asks each of 39 peers every 100 s.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_mins(4);

/// What lets a download continue after its file is removed.
#[derive(Default)]
struct Downloads {
    now: Duration,
    /// By transfer count, when a chunk of that checkpoint was last requested.
    request_times: BTreeMap<u64, Duration>,
    /// The open handle keeps its blocks on the disk.
    removed_file: Option<Arc<CheckpointFile>>,
}

impl Downloads {
    fn get_request_time(&self, file: &CheckpointFile) -> Option<Duration> {
        self.request_times.get(&file.get_checkpoint().transfer_count).copied()
    }
}

/// The files `checkpoint.TRANSFER_COUNT` of one disk. Any thread may use it, and finding a file needs no I/O.
pub struct CheckpointStore {
    disk: Arc<dyn Disk>,
    /// Newest first.
    files: Mutex<Vec<Arc<CheckpointFile>>>,
    downloads: Mutex<Downloads>,
    /// Held during the I/O of an insertion.
    insertion: Mutex<()>,
    /// The files that were damaged at the start.
    damaged_names: Vec<String>,
    writer_count: AtomicU64,
}

impl CheckpointStore {
    /// Removes unfinished files, and skips those that are damaged or belong to another network.
    pub fn open(disk: Arc<dyn Disk>, committee: &Committee) -> io::Result<Self> {
        let (mut files, mut damaged_names) = (Vec::new(), Vec::new());
        for name in disk.list_files()?.iter().filter(|name| name.starts_with(NAME_PREFIX)) {
            if name.ends_with(TEMPORARY_SUFFIX) {
                disk.remove_file(name)?;
                continue;
            }
            match CheckpointFile::open(&*disk, name, committee) {
                Ok(file) => files.push(Arc::new(file)),
                Err(error) => {
                    tracing::warn!(name, %error, "ignoring an unusable checkpoint file");
                    damaged_names.extend(is_damage(&error).then(|| name.clone()));
                }
            }
        }
        if !files.is_empty() {
            // A killed process may have renamed a file without a sync.
            disk.sync_directory()?;
        }
        files.sort_by_key(|file| Reverse(file.get_checkpoint().transfer_count));
        Ok(Self {
            disk,
            files: files.into(),
            downloads: Mutex::default(),
            insertion: Mutex::default(),
            damaged_names,
            writer_count: 0.into(),
        })
    }

    /// Returns the durable checkpoints, newest first.
    pub fn list_files(&self) -> Vec<Arc<CheckpointFile>> {
        self.files.lock().clone()
    }

    pub fn find_file(&self, root: &StateRoot) -> Option<Arc<CheckpointFile>> {
        self.files.lock().iter().find(|file| file.get_checkpoint().root == *root).cloned()
    }

    /// [`Self::find_file`] for a client's download, which also finds the one removed file that is still open.
    pub fn find_file_to_serve(&self, root: &StateRoot) -> Option<Arc<CheckpointFile>> {
        let Downloads { now, request_times, removed_file } = &mut *self.downloads.lock();
        let removed = removed_file.as_ref().filter(|file| file.get_checkpoint().root == *root);
        let file = self.find_file(root).or_else(|| removed.cloned())?;
        request_times.insert(file.get_checkpoint().transfer_count, *now);
        Some(file)
    }

    /// Advances the monotonic time by which downloads time out.
    pub fn set_time(&self, now: Duration) {
        let mut downloads = self.downloads.lock();
        downloads.now = now;
        downloads.request_times.retain(|_, time| now < *time + DOWNLOAD_TIMEOUT);
    }

    pub fn is_serving_removed_file(&self) -> bool {
        let downloads = self.downloads.lock();
        downloads
            .removed_file
            .as_ref()
            .is_some_and(|file| downloads.get_request_time(file).is_some())
    }

    /// Stops serving the removed file. Dropping the result frees its blocks.
    pub fn take_removed_file(&self) -> Option<Arc<CheckpointFile>> {
        self.downloads.lock().removed_file.take()
    }

    pub fn get_free_bytes(&self) -> io::Result<u64> {
        self.disk.get_free_bytes()
    }

    /// Verifies `chunk`, and durably overwrites the stored one. Returns false if no file has `root`.
    pub fn replace_chunk(&self, root: &StateRoot, chunk: &Chunk) -> Result<bool> {
        // An insertion could give the name to a file with other offsets.
        let _insertion = self.insertion.lock();
        let (Some(stored), index) = (self.find_file(root), chunk.index) else { return Ok(false) };
        let verified = chunk.verify(stored.get_checkpoint());
        verified.map_err(|error| CheckpointError::InvalidChunk { index, error })?;
        let file = self.disk.open_file(&stored.name, OpenMode::Write)?;
        overwrite_damaged_bytes(
            &*file,
            &chunk.rows.0,
            stored.footer.chunks[index as usize].offset,
        )?;
        Ok(true)
    }

    /// Rewrites the footer of the file with `root` from memory if it is damaged, and returns whether it was.
    pub fn scrub_footer(&self, root: &StateRoot) -> Result<bool> {
        let _insertion = self.insertion.lock();
        let Some(stored) = self.find_file(root) else { return Ok(false) };
        match Footer::read_from(&*stored.file, &stored.name) {
            Err(error) if is_damage(&error) => {}
            result => return result.map(|_| false),
        }
        let ends = stored.footer.chunks.iter().map(|chunk| chunk.offset + u64::from(chunk.length));
        let offset = ends.max().unwrap_or(0);
        let (file, bytes) =
            (self.disk.open_file(&stored.name, OpenMode::Write)?, stored.footer.encode(offset));
        overwrite_damaged_bytes(&*file, &bytes, offset)?;
        file.set_length(offset + bytes.len() as u64)?;
        file.sync()?;
        Ok(true)
    }

    pub fn create_writer(&self) -> Result<CheckpointWriter> {
        let number = self.writer_count.fetch_add(1, Relaxed);
        CheckpointWriter::create(
            self.disk.clone(),
            format!("{NAME_PREFIX}{number}{TEMPORARY_SUFFIX}"),
        )
    }

    /// Durably stores `rows` with their `certificate`, which the caller has verified, in place of any
    /// file with the same rows. It then removes all but the two newest files. Of the removed files
    /// that are being downloaded, the one with the latest request stays open.
    pub fn insert_file(
        &self,
        rows: UncertifiedFile,
        certificate: CheckpointCertificate,
    ) -> Result<Arc<CheckpointFile>> {
        let _insertion = self.insertion.lock();
        let name = format!("{NAME_PREFIX}{:020}", certificate.checkpoint.transfer_count);
        let file = Arc::new(rows.certify(certificate, name)?);
        // The last handle of a removed file frees its blocks, so none is dropped under the lock.
        let previous = self.list_files();
        let others = previous.iter().filter(|other| other.name != file.name);
        let mut files: Vec<_> = others.chain([&file]).cloned().collect();
        files.sort_by_key(|file| Reverse(file.get_checkpoint().transfer_count));
        let obsolete = files.split_off(files.len().min(RETAINED_COUNT));
        let oldest_name =
            files.get(RETAINED_COUNT - 1).map(|file| file.name.clone()).unwrap_or_default();
        let mut downloads = self.downloads.lock();
        let removed_earlier = downloads.removed_file.take();
        downloads.removed_file = (obsolete.iter().chain(&removed_earlier))
            .filter_map(|file| Some((downloads.get_request_time(file)?, file)))
            .max_by_key(|(request_time, _)| *request_time)
            .map(|(_, file)| file.clone());
        *self.files.lock() = files;
        drop(downloads);
        let damaged = self.damaged_names.iter().filter(|name| **name < oldest_name);
        for name in obsolete.iter().map(|file| &file.name).chain(damaged) {
            remove_if_present(&*self.disk, name)?;
        }
        Ok(file)
    }
}

fn is_damage(error: &CheckpointError) -> bool {
    matches!(error, CheckpointError::Storage(error) if error.is_data_loss())
}
