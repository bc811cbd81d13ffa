//! Rebuilds one damaged block of each table and manifest of a shard.
//!
//! Those files never change, so each has a file in `parity/` with the XOR of its blocks, and a checksum of each
//! that tells which one to rebuild. That adds 0.2% and 4 KB.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, ErrorKind},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_storage::{
    BLOCK_SIZE, Disk, Magic, OsDisk, decode_envelope, encode_envelope, read_file, replace_file,
};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: Magic = *b"QPWP";
const DIRECTORY_NAME: &str = "parity";
/// The bytes of one read, unless that fails.
const READ_BYTES: usize = 256 * BLOCK_SIZE;

#[derive(BorshSerialize, BorshDeserialize)]
struct FileParity {
    length: u64,
    block_xor: Vec<u8>,
    checksums: Vec<u64>,
}

impl FileParity {
    /// Reads `length` bytes. With `is_damaged`, an unreadable or absent block counts as zeros.
    fn compute(file: &File, length: u64, is_damaged: bool) -> io::Result<Self> {
        let mut parity = Self { length, block_xor: vec![0; BLOCK_SIZE], checksums: Vec::new() };
        let mut buffer = vec![0; READ_BYTES.min(length as usize)];
        for start in (0..length).step_by(READ_BYTES) {
            let bytes = &mut buffer[..READ_BYTES.min((length - start) as usize)];
            let has_failed = match file.read_exact_at(bytes, start) {
                Err(error) if !is_damaged => return Err(error),
                result => result.is_err(),
            };
            for (offset, block) in (start..).step_by(BLOCK_SIZE).zip(bytes.chunks_mut(BLOCK_SIZE)) {
                if has_failed && file.read_exact_at(block, offset).is_err() {
                    block.fill(0);
                }
                xor_bytes(&mut parity.block_xor, block);
                parity.checksums.push(xxh3_64(block));
            }
        }
        Ok(parity)
    }

    /// Returns whether the file at `path` is intact, after it has rebuilt a single damaged block.
    fn repair_file(&self, path: &Path) -> io::Result<bool> {
        let file = File::options().read(true).write(true).open(path)?;
        let actual = Self::compute(&file, self.length, true)?;
        let is_damaged = |index: &usize| actual.checksums[*index] != self.checksums[*index];
        let index = match Vec::from_iter((0..self.checksums.len()).filter(is_damaged))[..] {
            [index] => index,
            ref indexes => return Ok(indexes.is_empty()),
        };
        let offset = (index * BLOCK_SIZE) as u64;
        let mut block = vec![0; BLOCK_SIZE.min((self.length - offset) as usize)];
        if file.read_exact_at(&mut block, offset).is_err() {
            block.fill(0);
        }
        xor_bytes(&mut block, &actual.block_xor);
        xor_bytes(&mut block, &self.block_xor);
        if xxh3_64(&block) != self.checksums[index] {
            return Ok(false);
        }
        file.write_all_at(&block, offset)?;
        file.sync_data()?;
        tracing::warn!(path = %path.display(), offset, "repaired a damaged block; check the disk");
        Ok(true)
    }
}

fn xor_bytes(target: &mut [u8], source: &[u8]) {
    target.iter_mut().zip(source).for_each(|(target, source)| *target ^= source);
}

/// The parity files of one shard. Each has the name of its table, which is a number, or of its manifest, `v` and a number.
pub(super) struct ShardParity {
    pub shard_directory: PathBuf,
}

impl ShardParity {
    fn get_path(&self, name: &str) -> PathBuf {
        self.shard_directory.join(if name.starts_with('v') { "" } else { "tables" }).join(name)
    }

    fn list_names(&self) -> io::Result<BTreeSet<String>> {
        let mut names = BTreeSet::new();
        for directory in ["", "tables"] {
            for entry in fs::read_dir(self.shard_directory.join(directory))? {
                names.extend(entry?.file_name().into_string());
            }
        }
        names.retain(|name| name.trim_start_matches('v').parse::<u64>().is_ok());
        Ok(names)
    }

    /// Adds the parity of each new file, and removes that of each deleted one. The shard must not change meanwhile.
    pub fn update_files(&self) -> Result<()> {
        let directory = self.shard_directory.join(DIRECTORY_NAME);
        let disk =
            if directory.is_dir() { OsDisk::new(directory) } else { OsDisk::open(directory)? };
        let mut names = self.list_names()?;
        for name in disk.list_files()? {
            if !names.remove(&name) {
                disk.remove_file(&name)?;
            }
        }
        for name in names {
            // A reader can delay the deletion of a compacted table.
            let file = match File::open(self.get_path(&name)) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                result => result?,
            };
            let parity = FileParity::compute(&file, file.metadata()?.len(), false)?;
            replace_file(&disk, &name, &encode_envelope(MAGIC, &parity))?;
        }
        // A later process can reuse the name of a deleted file.
        Ok(disk.sync_directory()?)
    }

    /// Reads every file of the shard. Returns the version of the newest manifest, if its parity shows that it is intact.
    pub fn repair_files(&self) -> Result<Option<u64>> {
        let (disk, mut newest) = (OsDisk::new(self.shard_directory.join(DIRECTORY_NAME)), None);
        for name in self.list_names()? {
            let repair_file = || {
                let parity: FileParity =
                    decode_envelope(MAGIC, &name, &read_file(&disk, &name).ok()??).ok()?;
                parity.repair_file(&self.get_path(&name)).ok()
            };
            let is_intact = repair_file() == Some(true);
            let version = name.strip_prefix('v').and_then(|number| number.parse::<u64>().ok());
            newest = newest.max(version.map(|version| (version, is_intact)));
        }
        Ok(newest.and_then(|(version, is_intact)| is_intact.then_some(version)))
    }
}
