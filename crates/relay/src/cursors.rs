//! The catch-up cursors, which save a restarted relay from listing every archive again.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{CheckpointRank, ValidatorIndex, recovery::ArchiveCursor};
use quorumpay_storage::{Disk, decode_envelope, encode_envelope, read_file, replace_file};

const FILE_NAME: &str = "cursors";
const MAGIC: [u8; 4] = *b"QPRC";

/// States that `checkpoint` and an archive with the prefix `own_cursor` cover these prefixes of the
/// peers' archives.
///
/// Chain hashes identify all the prefixes, so a cursor set that is stale, or from another validator
/// or network, is detected and costs only time. The default one states nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatchUpCursors {
    pub(crate) own_cursor: ArchiveCursor,
    pub(crate) peer_cursors: Vec<ArchiveCursor>,
    #[borsh(deserialize_with = "read_trailing_checkpoint")]
    pub(crate) checkpoint: CheckpointRank,
}

/// The file of a release without checkpoints ends before this field.
fn read_trailing_checkpoint(reader: &mut impl io::Read) -> io::Result<CheckpointRank> {
    Ok(CheckpointRank::deserialize_reader(reader).unwrap_or_default())
}

impl CatchUpCursors {
    /// Returns the saved cursor set, or the default one if the file is absent or unusable.
    pub fn load(disk: &dyn Disk) -> Self {
        let contents = read_file(disk, FILE_NAME).transpose();
        let result = contents.map(|contents| decode_envelope(MAGIC, FILE_NAME, &contents?));
        result.unwrap_or_else(|| Ok(Self::default())).unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot load the cursors; listing every archive from the start");
            Self::default()
        })
    }

    /// Replaces the saved cursor set atomically.
    pub fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        replace_file(disk, FILE_NAME, &encode_envelope(MAGIC, self))
    }

    /// Returns the prefix of `peer`'s archive of which the own validator has applied every record.
    pub fn get_peer_cursor(&self, peer: ValidatorIndex) -> ArchiveCursor {
        self.peer_cursors.get(usize::from(peer)).copied().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{ArchivePosition, ChainHash};
    use quorumpay_storage::OsDisk;

    use super::*;

    fn open_fixture(release: &str) -> OsDisk {
        OsDisk::open(format!("{}/tests/fixtures/{release}", env!("CARGO_MANIFEST_DIR"))).unwrap()
    }

    fn build_cursors(checkpoint: CheckpointRank) -> CatchUpCursors {
        let build_cursor = |byte: u8| ArchiveCursor {
            position: ArchivePosition(1000 * u64::from(byte)),
            chain: ChainHash([byte; 32]),
        };
        CatchUpCursors {
            own_cursor: build_cursor(9),
            peer_cursors: (0..4).map(build_cursor).collect(),
            checkpoint,
        }
    }

    #[test]
    fn cursors_of_every_format_load() {
        for (release, rank) in [("0.1.0", 0), ("0.3.0", 7)] {
            assert_eq!(
                CatchUpCursors::load(&open_fixture(release)),
                build_cursors(CheckpointRank(rank))
            );
        }
    }

    #[test]
    #[ignore = "replaces the committed fixture of this release"]
    fn write_fixture() {
        build_cursors(CheckpointRank(7)).save(&open_fixture(env!("CARGO_PKG_VERSION"))).unwrap();
        cursors_of_every_format_load();
    }
}
