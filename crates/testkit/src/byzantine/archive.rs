//! False history, for relays and indexers: lists of record ids, records, and lists of locks.

use quorumpay_protocol::{
    Address, ArchivePosition, EncodedRecord, Record, RecordId, Sequence, Slot,
    compact::CompactRecord,
    limits::{MAX_ARCHIVE_LENGTH, MAX_LIST_LENGTH},
    message::Response,
};
use rand::{
    Rng, RngCore,
    seq::{IndexedRandom, SliceRandom},
};

use super::{
    mutator::{Context, Mutation},
    reads::redirect_transfer,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdListMutation {
    Reverse,
    OmitAll,
    /// Omits each id with the probability 1/2.
    OmitRandomly,
    /// Appends a random id, and claims an archive that is one longer or as long as possible.
    AppendRandomId,
    /// Fills the list with random ids, and claims the longest possible archive.
    Flood,
    /// Flips one bit of each id.
    CorruptIds,
    /// Changes the chain hash at the list's start, as a rebuilt archive would.
    CorruptChain,
}

impl Mutation for IdListMutation {
    fn apply_to(&self, response: &mut Response, Context { random, .. }: &mut Context) {
        let Response::RecordIds(list) = response else { return };
        match self {
            Self::Reverse => list.ids.reverse(),
            Self::OmitAll => list.ids.clear(),
            Self::OmitRandomly => list.ids.retain(|_| random.random()),
            Self::AppendRandomId => {
                list.ids.push(RecordId(random.random()));
                let archive_ends = [list.archive_end + 1, ArchivePosition(MAX_ARCHIVE_LENGTH)];
                list.archive_end = *archive_ends.choose(random).expect("the list is not empty");
            }
            Self::Flood => {
                list.ids.resize_with(MAX_LIST_LENGTH, || RecordId(random.random()));
                list.archive_end = ArchivePosition(MAX_ARCHIVE_LENGTH);
            }
            Self::CorruptIds => list.ids.iter_mut().for_each(|id| id.0[0] ^= 1),
            Self::CorruptChain => list.start.chain.0[0] ^= 1,
        }
    }
}

/// Changes fetched records, in their full or their compact form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecordMutation {
    /// Keeps at most this many records.
    Truncate(usize),
    OmitFirst,
    Shuffle,
    /// Replaces each record by these bytes.
    ReplaceBytes(Vec<u8>),
    /// Flips one bit of each record.
    FlipBit,
    /// Replaces each record by a valid one with another id: a full record by its first transfer, and
    /// a compact record by the last of the response.
    Substitute,
    /// Removes a vote from each record, or changes its first recipient.
    Invalidate,
    /// Replaces the first recipient of each compact record by the prefix of this address.
    ReplaceRecipient(Address),
}

impl Mutation for RecordMutation {
    fn apply_to(&self, response: &mut Response, Context { mutator, random, .. }: &mut Context) {
        match (self, response) {
            (Self::Substitute, Response::Records(records)) => rewrite_records(records, |record| {
                let hashed = record.compute_hashes(mutator.network.get_id()).ok()?;
                hashed.extract_certificate(0)?.to_record().ok()
            }),
            (Self::Substitute, Response::CompactRecords(records)) => {
                if let Some(last) = records.last().cloned() {
                    records.fill(last);
                }
            }
            (Self::Invalidate, Response::Records(records)) => {
                rewrite_records(records, |mut record| {
                    match random.random() {
                        true => remove_first_vote(&mut record),
                        false => {
                            record.transfers[0] = redirect_transfer(&record.transfers[0], random)
                        }
                    }
                    Some(record)
                })
            }
            (Self::Invalidate, Response::CompactRecords(records)) => {
                rewrite_compact_records(records, |record| match random.random_range(0..3) {
                    0 => {
                        remove_first_vote(record);
                        None
                    }
                    1 => Some(record.transfers[0].get_slot().sender),
                    _ => Some(Address(random.random())),
                })
            }
            (Self::ReplaceRecipient(address), Response::CompactRecords(records)) => {
                rewrite_compact_records(records, |_| Some(*address))
            }
            (_, Response::Records(records)) => {
                self.mutate_list(records, |record| &mut record.0, random)
            }
            (_, Response::CompactRecords(records)) => {
                self.mutate_list(records, |record| &mut record.0, random)
            }
            _ => {}
        }
    }
}

impl RecordMutation {
    /// Applies the mutations that need not decode `records`.
    fn mutate_list<T>(
        &self,
        records: &mut Vec<T>,
        get_bytes: fn(&mut T) -> &mut Vec<u8>,
        random: &mut dyn RngCore,
    ) {
        match self {
            Self::Truncate(length) => records.truncate(*length),
            Self::OmitFirst => drop(records.drain(..records.len().min(1))),
            Self::Shuffle => records.shuffle(random),
            Self::ReplaceBytes(replacement) => {
                records.iter_mut().map(get_bytes).for_each(|bytes| bytes.clone_from(replacement));
            }
            Self::FlipBit => {
                for bytes in records.iter_mut().map(get_bytes) {
                    let offset = random.random_range(0..bytes.len());
                    bytes[offset] ^= 1;
                }
            }
            Self::Substitute | Self::Invalidate | Self::ReplaceRecipient(_) => {}
        }
    }
}

/// Replaces each of `records` that decodes, and for which `rewrite` returns a record.
fn rewrite_records(
    records: &mut [EncodedRecord],
    mut rewrite: impl FnMut(Record) -> Option<Record>,
) {
    for encoded in records {
        if let Some(record) = encoded.decode().ok().and_then(&mut rewrite) {
            *encoded = record.encode();
        }
    }
}

/// Lets `rewrite` change each of `records` that decodes, and return a first recipient, which is truncated.
fn rewrite_compact_records(
    records: &mut [CompactRecord],
    mut rewrite: impl FnMut(&mut Record) -> Option<Address>,
) {
    for compact in records {
        if let Ok((mut record, mut is_truncated)) = compact.decode() {
            if let Some(address) = rewrite(&mut record)
                && let Some(recipient) = record.transfers[0].iter_addresses_mut().nth(1)
            {
                (*recipient, is_truncated[1]) = (address, true);
            }
            *compact = record.encode_compact(&is_truncated);
        }
    }
}

fn remove_first_vote(record: &mut Record) {
    record.votes = record.votes.iter().skip(1).cloned().collect();
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockListMutation {
    OmitAll,
    /// Fills the list with slots of random senders.
    Flood,
}

impl Mutation for LockListMutation {
    fn apply_to(&self, response: &mut Response, Context { random, .. }: &mut Context) {
        let Response::Locks { slots, cursor, .. } = response else { return };
        match self {
            Self::OmitAll => slots.clear(),
            Self::Flood => {
                slots.resize_with(MAX_LIST_LENGTH, || Slot {
                    sender: Address(random.random()),
                    sequence: Sequence::ZERO,
                });
                *cursor += MAX_LIST_LENGTH as u64;
            }
        }
    }
}
