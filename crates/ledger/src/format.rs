//! The encodings of log payloads and archive entries.

use std::{borrow::Cow, io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Announcement, BatchId, NetworkEntry, NetworkId, Record, Signature, SignedTransfer, codec,
    compact::{AccountIndex, RecordHeader},
    expiry::SlotExpiry,
    proposal::{ProposalHeader, ProposedTransfer},
    recovery::TransferEntries,
};

use crate::{error::LoadError, local::checkpoints::CheckpointTable};

/// The first byte of each log payload, archive entry and snapshot chunk. Version 2 adds transfers
/// of kind 1 and shared refused sets, and its decoders read version 1 too.
pub const FORMAT_VERSION: u8 = 2;

/// A log payload is the version byte and then any number of these. Variants are only appended.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum LogEntry<'a> {
    Lock(LoggedLocks),
    /// The transfers that were applied in one step. `record` is the payload of their archive entry.
    Apply {
        batch_id: BatchId,
        record: Cow<'a, [u8]>,
    },
    Defer(Record),
    /// Signed transfers that conflict with the slot's lock, or with each other.
    Conflict {
        transfers: Vec<SignedTransfer>,
        kind: ConflictKind,
    },
    Announcement(Announcement),
    Recovering(bool),
    /// The first entry of a log.
    Network(NetworkId),
    /// The new value of the table. Only a snapshot can change its installation.
    Checkpoints(CheckpointTable),
    /// A granted proposal for the next slot of `account`.
    Proposal {
        account: AccountIndex,
        header: ProposalHeader,
        transfer: Option<Arc<ProposedTransfer>>,
    },
    SlotEntries(Box<TransferEntries>),
    /// New requests for the next slot of each account.
    Expiries(Vec<(AccountIndex, SlotExpiry)>),
    /// [`Self::NetworkEntry`] as release 0.5.0 wrote it. Its votes count this entry in their log position.
    CountedNetworkEntry(NetworkEntry),
    /// It takes the next position of the table.
    NetworkEntry(NetworkEntry),
}

/// New locks: compact transfers, and the signature of each.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LoggedLocks {
    pub transfers: Vec<u8>,
    pub signatures: Vec<Signature>,
}

/// The effect of conflicting transfers on their slot.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ConflictKind {
    /// They are stored as an equivocation proof, and the lock state stays.
    Proof,
    /// Recovery reports listed them as locks, so the validator also abstains for the slot.
    Abstention,
}

/// Checks the version byte of `bytes`, and returns the bytes after it.
pub fn strip_version(bytes: &[u8]) -> Result<&[u8], LoadError> {
    match *bytes {
        [1..=FORMAT_VERSION, ref rest @ ..] => Ok(rest),
        [actual, ..] => Err(LoadError::UnsupportedVersion { expected: FORMAT_VERSION, actual }),
        [] => Err(io::Error::other("the version byte is missing").into()),
    }
}

/// Consumes the variant of `T` with which `bytes` start. An error has `type_name` and the variant's tag.
pub fn read_variant<T: BorshDeserialize>(type_name: &str, bytes: &mut &[u8]) -> io::Result<T> {
    let tag = bytes.first().copied();
    T::deserialize(bytes).map_err(|error| match tag {
        Some(tag) => codec::build_decode_error(format!(
            "the {type_name} of kind {tag} is malformed, or unknown to this release: {error}"
        )),
        None => error,
    })
}

/// Encodes the payload of an entry of the record archive.
pub fn encode_record_entry(header: &RecordHeader, compact_transfers: &[u8]) -> Vec<u8> {
    let mut payload = codec::encode(&(FORMAT_VERSION, header));
    payload.extend_from_slice(compact_transfers);
    payload
}

/// Splits the payload of an entry of the record archive into its header and compact transfers.
pub fn split_record_entry(payload: &[u8]) -> Result<(RecordHeader, &[u8]), LoadError> {
    let mut bytes = strip_version(payload)?;
    Ok((RecordHeader::deserialize(&mut bytes)?, bytes))
}
