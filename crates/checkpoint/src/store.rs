//! The newest checkpoints in one directory.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io, mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use quorumpay_protocol::{
    Committee, StateRoot, ValidatorIndex,
    checkpoint::{CheckpointCertificate, Chunk},
};
use quorumpay_storage::{Disk, OpenMode, overwrite_damaged_bytes, remove_if_present};

use crate::{
    CheckpointError, CheckpointFile, CheckpointWriter, PartialDownload, Result, UncertifiedFile,
    layout::Footer, writer::read_download_header,
};

const NAME_PREFIX: &str = "checkpoint.";
const TEMPORARY_SUFFIX: &str = ".tmp";
/// An interrupted download, until it is resumed, another starts, or a checkpoint is stored.
const DOWNLOAD_NAME: &str = "checkpoint.download.tmp";
/// A download that starts just before a new checkpoint is certified has an interval to finish.
const RETAINED_COUNT: usize = 2;
/// A download has ended after this long without a request. At 2 Mbit/s, a relay asks each of 39 peers every 100 s.
const DOWNLOAD_TIMEOUT: Duration = Duration::from_mins(4);

/// Beyond the first, the removed files that stay open take at most this fraction of the free space.
const FREE_SPACE_FACTOR: u64 = 8;

/// What lets a download continue after its file is removed.
#[derive(Default)]
struct Downloads {
    now: Duration,
    /// For each operator, the transfer count of the checkpoint that it has last requested, and when.
    requests: BTreeMap<Option<ValidatorIndex>, (u64, Duration)>,
    /// The open handles keep their blocks on the disk.
    removed_files: Vec<Arc<CheckpointFile>>,
}

impl Downloads {
    fn is_requested(&self, file: &CheckpointFile) -> bool {
        self.requests.values().any(|(count, _)| *count == file.get_checkpoint().transfer_count)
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
    /// Removes unfinished files except one download, and skips those that are damaged or belong to another network.
    pub fn open(disk: Arc<dyn Disk>, committee: &Committee) -> io::Result<Self> {
        let (mut files, mut damaged_names) = (Vec::new(), Vec::new());
        for name in disk.list_files()?.iter().filter(|name| name.starts_with(NAME_PREFIX)) {
            if name.ends_with(TEMPORARY_SUFFIX) {
                let file = disk.open_file(name, OpenMode::Read);
                if !file.is_ok_and(|file| read_download_header(&*file).is_some()) {
                    disk.remove_file(name)?;
                } else if name != DOWNLOAD_NAME {
                    disk.rename_file(name, DOWNLOAD_NAME)?;
                }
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

    /// [`Self::find_file`] for a download by a delegate of `operator`, or else by a gateway. It also finds the removed
    /// files that are still open.
    pub fn find_file_to_serve(
        &self,
        root: &StateRoot,
        operator: Option<ValidatorIndex>,
    ) -> Option<Arc<CheckpointFile>> {
        let Downloads { now, requests, removed_files } = &mut *self.downloads.lock();
        let removed = removed_files.iter().find(|file| file.get_checkpoint().root == *root);
        let file = self.find_file(root).or_else(|| removed.cloned())?;
        requests.insert(operator, (file.get_checkpoint().transfer_count, *now));
        Some(file)
    }

    /// Advances the monotonic time by which downloads time out, and stops serving the removed files without a
    /// download. Dropping the result frees their blocks.
    pub fn take_unused_files(&self, now: Duration) -> Vec<Arc<CheckpointFile>> {
        let mut downloads = self.downloads.lock();
        downloads.now = now;
        downloads.requests.retain(|_, (_, time)| now < *time + DOWNLOAD_TIMEOUT);
        let (requested, unused) = mem::take(&mut downloads.removed_files)
            .into_iter()
            .partition(|file| downloads.is_requested(file));
        downloads.removed_files = requested;
        unused
    }

    /// Stops serving all removed files. Dropping the result frees their blocks.
    pub fn take_removed_files(&self) -> Vec<Arc<CheckpointFile>> {
        mem::take(&mut self.downloads.lock().removed_files)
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
        CheckpointWriter::create(self.disk.clone(), self.choose_temporary_name())
    }

    /// Returns a writer whose chunks [`Self::resume_download`] finds after a restart.
    pub fn start_download(&self, certificate: &CheckpointCertificate) -> Result<CheckpointWriter> {
        self.remove_download()?;
        let mut writer = self.create_writer()?;
        writer.start_download(certificate).map(|()| writer)
    }

    /// Verifies and returns the download that the last restart has interrupted, once.
    pub fn resume_download(&self, committee: &Committee) -> Result<Option<PartialDownload>> {
        let name = self.choose_temporary_name();
        match self.disk.rename_file(DOWNLOAD_NAME, &name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        }
        CheckpointWriter::resume_download(self.disk.clone(), name, committee)
    }

    /// Frees the space of the download that the last restart has interrupted.
    pub fn remove_download(&self) -> io::Result<()> {
        match remove_if_present(&*self.disk, DOWNLOAD_NAME) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn choose_temporary_name(&self) -> String {
        format!("{NAME_PREFIX}{}{TEMPORARY_SUFFIX}", self.writer_count.fetch_add(1, Relaxed))
    }

    /// Durably stores `rows` with their `certificate`, which the caller has verified, in place of any
    /// file with the same rows. It then removes all but the two newest files. A removed file
    /// that is being downloaded stays open, but a further one only while the disk has ample free space.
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
        let spare_count = self.disk.get_free_bytes()? / file.file.get_length()? / FREE_SPACE_FACTOR;
        let mut downloads = self.downloads.lock();
        for file in &obsolete {
            if downloads.is_requested(file) && downloads.removed_files.len() as u64 <= spare_count {
                downloads.removed_files.push(file.clone());
            }
        }
        *self.files.lock() = files;
        drop(downloads);
        let damaged = self.damaged_names.iter().filter(|name| **name < oldest_name);
        for name in obsolete.iter().map(|file| &file.name).chain(damaged) {
            remove_if_present(&*self.disk, name)?;
        }
        self.remove_download()?;
        Ok(file)
    }
}

fn is_damage(error: &CheckpointError) -> bool {
    matches!(error, CheckpointError::Storage(error) if error.is_data_loss())
}
