//! The payload of one frame of the log, and the changes that it makes in memory.

use std::{collections::BTreeSet, ops::Range};

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use lsm_tree::Slice;
use quorumpay_protocol::codec;

/// The ordered keys, which have no value. All of them are in memory.
pub(super) type Index = BTreeSet<Slice>;

#[derive(BorshSerialize, BorshDeserialize)]
enum Operation {
    InsertRow,
    RemoveRow,
    InsertIndexKey,
    RemoveIndexKey,
}

/// Each change is its [`Operation`], its key and, for an inserted row, its value. Both start with their length.
#[derive(Default)]
pub(crate) struct Batch(Vec<u8>);

impl Batch {
    /// The key is the concatenation of `key_parts`, as in the other methods.
    pub fn insert_row(&mut self, key_parts: &[&[u8]], value: &impl BorshSerialize) {
        self.append_key(Operation::InsertRow, key_parts);
        self.append_field(|bytes| codec::encode_into(value, bytes));
    }

    pub fn remove_row(&mut self, key_parts: &[&[u8]]) {
        self.append_key(Operation::RemoveRow, key_parts);
    }

    pub fn update_index(&mut self, key_parts: &[&[u8]], is_member: bool) {
        let operation =
            if is_member { Operation::InsertIndexKey } else { Operation::RemoveIndexKey };
        self.append_key(operation, key_parts);
    }

    pub fn into_payload(self) -> Bytes {
        self.0.into_boxed_slice().into()
    }

    fn append_key(&mut self, operation: Operation, key_parts: &[&[u8]]) {
        codec::encode_into(&operation, &mut self.0);
        self.append_field(|bytes| key_parts.iter().for_each(|part| bytes.extend_from_slice(part)));
    }

    fn append_field(&mut self, append_contents: impl FnOnce(&mut Vec<u8>)) {
        self.0.extend_from_slice(&[0; size_of::<u32>()]);
        let start = self.0.len();
        append_contents(&mut self.0);
        let length = u32::try_from(self.0.len() - start).expect("a row is smaller than 4 GB");
        self.0[start - size_of::<u32>()..start].copy_from_slice(&length.to_le_bytes());
    }
}

/// The rows that have changed since a position of the log. Keys and values are slices of the frames' payloads,
/// so a change allocates nothing. `None` is a removed row.
#[derive(Default)]
pub(super) struct Memtable {
    pub rows: foldhash::HashMap<Bytes, Option<Bytes>>,
    /// The total length of the payloads.
    pub byte_count: usize,
}

/// Returns the range of the field at the start of `rest`, which is a suffix of `payload`, and skips it.
fn read_field(payload: &[u8], rest: &mut &[u8]) -> Result<Range<usize>> {
    let length = u32::deserialize(rest)? as usize;
    let start = payload.len() - rest.len();
    *rest = rest.get(length..).context("a change exceeds its frame")?;
    Ok(start..start + length)
}

impl Memtable {
    /// Applies the result of [`Batch::into_payload`].
    pub fn apply_payload(&mut self, index: &mut Index, payload: &Bytes) -> Result<()> {
        self.byte_count += payload.len();
        let rest = &mut &payload[..];
        while !rest.is_empty() {
            let (operation, key) = (Operation::deserialize(rest)?, read_field(payload, rest)?);
            match operation {
                _ if key.is_empty() => bail!("a change has an empty key"),
                Operation::InsertRow => {
                    let value = payload.slice(read_field(payload, rest)?);
                    self.rows.insert(payload.slice(key), Some(value));
                }
                Operation::RemoveRow => drop(self.rows.insert(payload.slice(key), None)),
                Operation::InsertIndexKey => drop(index.insert(payload[key].into())),
                Operation::RemoveIndexKey => drop(index.remove(&Slice::from(&payload[key]))),
            }
        }
        Ok(())
    }
}
