//! A view of a directory whose writes stay in memory, to try a repair without modifying any file.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{BLOCK_SIZE, Disk, File, OpenMode, read_with_zeroed_blocks, refuse_write};

/// The offset and the bytes of each write to one file, in order.
type Writes = Arc<Mutex<Vec<(u64, Vec<u8>)>>>;

/// It can overwrite existing bytes, and refuses every other modification.
#[derive(Debug)]
pub struct OverlayDisk {
    disk: Arc<dyn Disk>,
    writes: Mutex<BTreeMap<String, Writes>>,
}

impl OverlayDisk {
    /// Starts with the contents of `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, writes: Mutex::default() }
    }
}

impl Disk for OverlayDisk {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        if mode == OpenMode::Create {
            return refuse_write();
        }
        let writes = self.writes.lock().entry(name.into()).or_default().clone();
        Ok(Box::new(OverlayFile { file: self.disk.open_file(name, OpenMode::Read)?, writes }))
    }

    fn rename_file(&self, _: &str, _: &str) -> io::Result<()> {
        refuse_write()
    }

    fn link_file(&self, _: &str, _: &str) -> io::Result<()> {
        refuse_write()
    }

    fn remove_file(&self, _: &str) -> io::Result<()> {
        refuse_write()
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.disk.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }
}

struct OverlayFile {
    file: Box<dyn File>,
    writes: Writes,
}

impl File for OverlayFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let writes = self.writes.lock();
        let is_overwritten = |block_offset| {
            writes.iter().any(|(start, bytes)| *start == block_offset && bytes.len() >= BLOCK_SIZE)
        };
        read_with_zeroed_blocks(&*self.file, buffer, offset, is_overwritten)?;
        for (write_offset, bytes) in &*writes {
            let targets = buffer.iter_mut().skip(write_offset.saturating_sub(offset) as usize);
            let sources = bytes.iter().skip(offset.saturating_sub(*write_offset) as usize);
            targets.zip(sources).for_each(|(target, source)| *target = *source);
        }
        Ok(())
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.writes.lock().push((offset, bytes.into()));
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn get_id(&self) -> io::Result<(u64, u64)> {
        self.file.get_id()
    }

    fn get_link_count(&self) -> io::Result<u64> {
        self.file.get_link_count()
    }

    fn set_length(&self, _: u64) -> io::Result<()> {
        refuse_write()
    }
}
