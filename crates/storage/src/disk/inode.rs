//! The contents of a simulated file: what the page cache holds, and what the device holds.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::Rng;

use super::BLOCK_SIZE;

const SECTOR_SIZE: usize = 512;

#[derive(Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    SetLength(usize),
}

#[derive(Debug, Default)]
pub(super) struct Inode {
    cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
    pub(super) unreadable_blocks: BTreeSet<usize>,
}

impl Inode {
    pub(super) fn new_durable(contents: &[u8]) -> Self {
        Self { cached: contents.to_vec(), durable: contents.to_vec(), ..Self::default() }
    }

    pub(super) fn get_contents(&self) -> &[u8] {
        &self.cached
    }

    pub(super) fn is_readable(&self, offsets: Range<usize>) -> bool {
        let blocks = offsets.start / BLOCK_SIZE..offsets.end.div_ceil(BLOCK_SIZE);
        self.unreadable_blocks.range(blocks).next().is_none()
    }

    pub(super) fn write_at(&mut self, bytes: &[u8], offset: usize) {
        copy_into(&mut self.cached, bytes, offset);
        self.unsynced.push(Change::Write { offset, bytes: bytes.to_vec() });
    }

    pub(super) fn set_length(&mut self, length: usize) {
        self.cached.resize(length, 0);
        self.unsynced.push(Change::SetLength(length));
    }

    pub(super) fn corrupt_byte(&mut self, offset: usize) {
        for contents in [&mut self.cached, &mut self.durable] {
            if let Some(byte) = contents.get_mut(offset) {
                *byte = !*byte;
            }
        }
    }

    pub(super) fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            match change {
                Change::Write { offset, bytes } => copy_into(&mut self.durable, &bytes, offset),
                Change::SetLength(length) => self.durable.resize(length, 0),
            }
        }
    }

    /// Drops, keeps or tears each unsynced change. As after a failed `fdatasync` on Linux, the
    /// changes stay readable, and no later sync writes them.
    pub(super) fn sync_partially(&mut self, rng: &mut impl Rng) {
        for change in self.unsynced.drain(..) {
            let keep_probability = [0.0, 0.5, 1.0][rng.random_range(0..3)];
            match change {
                Change::Write { mut offset, bytes } => {
                    let first_length = bytes.len().min(SECTOR_SIZE - offset % SECTOR_SIZE);
                    let (first, rest) = bytes.split_at(first_length);
                    for sector in std::iter::once(first).chain(rest.chunks(SECTOR_SIZE)) {
                        if rng.random_bool(keep_probability) {
                            copy_into(&mut self.durable, sector, offset);
                        }
                        offset += sector.len();
                    }
                }
                Change::SetLength(length) => {
                    if rng.random_bool(keep_probability) {
                        self.durable.resize(length, 0);
                    }
                }
            }
        }
    }

    pub(super) fn drop_unsynced_changes(&mut self) {
        self.unsynced.clear();
    }

    pub(super) fn lose_power(&mut self, rng: &mut impl Rng) {
        self.sync_partially(rng);
        self.cached.clone_from(&self.durable);
    }
}

fn copy_into(contents: &mut Vec<u8>, bytes: &[u8], offset: usize) {
    let end = offset + bytes.len();
    if contents.len() < end {
        contents.resize(end, 0);
    }
    contents[offset..end].copy_from_slice(bytes);
}
