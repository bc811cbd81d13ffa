//! A file in memory, for a deleted directory.

use std::io::{self, Cursor, Read, Write};

use parking_lot::Mutex;

use super::File;

/// It behaves like an open file without a name: syncs succeed, and the contents end with the process.
#[derive(Default)]
pub(crate) struct UnlinkedFile(Mutex<Vec<u8>>);

impl File for UnlinkedFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.0.lock().get(offset as usize..).unwrap_or_default().read_exact(buffer)
    }

    fn write_all_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut contents = self.0.lock();
        let mut cursor = Cursor::new(&mut *contents);
        cursor.set_position(offset);
        cursor.write_all(bytes)
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn get_length(&self) -> io::Result<u64> {
        Ok(self.0.lock().len() as u64)
    }

    fn get_link_count(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn get_id(&self) -> io::Result<(u64, u64)> {
        Ok((u64::MAX, std::ptr::from_ref(self).addr() as u64))
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.0.lock().resize(length as usize, 0);
        Ok(())
    }
}
