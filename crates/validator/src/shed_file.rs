//! Keeps the shed transfers across a shutdown, so that a restart hides no conflict from the relays. They are only
//! evidence, so a failure stops neither the shutdown nor the start.

use std::time::Duration;

use quorumpay_protocol::SignedTransfer;
use quorumpay_storage::{
    Disk, Magic, StorageError, decode_envelope, encode_envelope, read_file, remove_if_present,
    replace_file,
};

use crate::Validator;

const FILE_NAME: &str = "shed-transfers";
const MAGIC: Magic = *b"QPST";
/// The file takes at most this fraction of the free space.
const FREE_SPACE_DIVISOR: u64 = 4;

impl Validator {
    /// Moves the shed transfers to the data directory `disk`.
    pub fn save_shed_transfers(&mut self, disk: &dyn Disk) {
        let transfers = self.get_shed_transfers_mut().take_transfers();
        let contents = encode_envelope(MAGIC, &transfers);
        let max_bytes = disk.get_free_bytes().unwrap_or(0) / FREE_SPACE_DIVISOR;
        if !transfers.is_empty()
            && contents.len() as u64 <= max_bytes
            && let Err(error) = replace_file(disk, FILE_NAME, &contents)
        {
            tracing::warn!(%error, "cannot write the file `{FILE_NAME}`");
        }
    }

    /// Takes them back, and deletes the file.
    pub fn load_shed_transfers(&mut self, disk: &dyn Disk, now: Duration) {
        let read_transfers = || -> Result<Vec<SignedTransfer>, StorageError> {
            let Some(bytes) = read_file(disk, FILE_NAME)? else { return Ok(Vec::new()) };
            remove_if_present(disk, FILE_NAME)?;
            decode_envelope(MAGIC, FILE_NAME, &bytes)
        };
        match read_transfers() {
            Ok(transfers) => transfers
                .iter()
                .for_each(|signed| self.get_shed_transfers_mut().insert_transfer(now, signed)),
            Err(error) => tracing::warn!(%error, "cannot read the file `{FILE_NAME}`"),
        }
    }
}
