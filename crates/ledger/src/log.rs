//! What the ledger stores, and the replay of its log.

use std::{borrow::Cow, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Announcement, Batch, BatchId, Hash, NetworkId, Record, Signature, SignedTransfer, codec,
    compact::RecordHeader, message::RefusalReason,
};

use crate::{
    AccountIndex, Ledger, LoadError, Proposal, compact,
    resolve::ResolvedTransfer,
    table::{Flag, PREFETCH_GROUP_LENGTH},
};

/// The first byte of each log payload, archive entry and snapshot chunk.
pub(crate) const FORMAT_VERSION: u8 = 1;

/// Lock entries that a replay holds back, because nearly all are released soon: 200 ms of the peak.
const MAX_REPLAYED_LOCK_ENTRIES: usize = 256;

/// Returns what follows the version byte.
pub(crate) fn strip_version(bytes: &[u8]) -> Result<&[u8], LoadError> {
    match bytes {
        [FORMAT_VERSION, rest @ ..] => Ok(rest),
        [version, ..] => Err(LoadError::UnsupportedVersion(*version)),
        [] => Err(LoadError::Inconsistent("the version byte is missing")),
    }
}

/// An entry of the record archive or of the lock archive.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ArchiveEntry {
    /// The record id, or the id of the locked transfer.
    pub id: Hash,
    /// The chain hash up to and including this entry.
    pub chain: Hash,
    pub payload: Vec<u8>,
}

/// What must reach the disk. Only `log` needs a sync: its replay produces the rest again.
#[derive(Debug, Default)]
pub struct Changes {
    /// One payload for the write-ahead log, or nothing.
    pub log: Vec<u8>,
    pub records: Vec<ArchiveEntry>,
    pub locks: Vec<ArchiveEntry>,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.log.is_empty() && self.records.is_empty() && self.locks.is_empty()
    }

    pub(crate) fn append_entry(&mut self, entry: &LogEntry) {
        if self.log.is_empty() {
            self.log.push(FORMAT_VERSION);
        }
        codec::encode_into(entry, &mut self.log);
    }
}

/// A log payload is the version byte and then any number of these.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum LogEntry<'a> {
    Lock(LoggedLocks),
    /// One step of application: the payload of its archive entry.
    Apply {
        batch_id: BatchId,
        record: Cow<'a, [u8]>,
    },
    Defer(Record),
    /// Signed transfers that conflict with the slot's lock, or with each other.
    Conflict {
        transfers: Vec<SignedTransfer>,
        abstains: bool,
    },
    Announcement(Announcement),
    Recovering(bool),
    /// The first entry of a log.
    Network(NetworkId),
}

/// New locks: compact transfers, and the signature of each.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct LoggedLocks {
    pub transfers: Vec<u8>,
    pub signatures: Vec<Signature>,
}

/// Returns the header and the compact transfers that follow the version byte of a record's payload.
fn split_record(payload: &[u8]) -> Result<(RecordHeader, &[u8]), LoadError> {
    let mut bytes = strip_version(payload)?;
    Ok((RecordHeader::deserialize(&mut bytes)?, bytes))
}

/// Decodes the payload of an entry of the lock archive.
pub fn decode_lock_entry(payload: &[u8]) -> Result<SignedTransfer, LoadError> {
    Ok(codec::decode(strip_version(payload)?)?)
}

impl Ledger {
    /// Starts an empty log. Later entries refer to genesis accounts by index, so they would replay
    /// on another network's genesis without an error.
    pub fn record_network_id(&mut self) {
        self.changes.append_entry(&LogEntry::Network(*self.network.get_id()));
    }

    pub(crate) fn check_network_id(&self, actual: NetworkId) -> Result<(), LoadError> {
        let expected = *self.network.get_id();
        (actual == expected).then_some(()).ok_or(LoadError::WrongNetwork { expected, actual })
    }

    /// Repeats the changes of one log payload, and returns their archive entries. The last call is
    /// followed by [`Self::finish_replay`].
    pub fn replay(&mut self, payload: &[u8]) -> Result<Changes, LoadError> {
        let mut bytes = strip_version(payload)?;
        while !bytes.is_empty() {
            match LogEntry::deserialize(&mut bytes)? {
                LogEntry::Lock(locks) => {
                    self.replayed_locks.push_back(locks);
                    self.restore_replayed_locks(MAX_REPLAYED_LOCK_ENTRIES)?;
                    self.log_position += 1;
                }
                LogEntry::Apply { batch_id, record } => {
                    self.replay_record(&batch_id, record.into_owned())?
                }
                LogEntry::Defer(record) => self.restore_deferred(record)?,
                LogEntry::Conflict { transfers, abstains } => {
                    self.restore_replayed_locks(0)?;
                    self.store_conflict(transfers, abstains);
                }
                LogEntry::Announcement(announcement) => self.record_announcement(announcement),
                LogEntry::Recovering(is_recovering) => self.set_recovering(is_recovering),
                LogEntry::Network(id) => self.check_network_id(id)?,
            }
        }
        Ok(Changes { log: Vec::new(), ..self.take_changes() })
    }

    /// Restores the locks that the replay has held back.
    pub fn finish_replay(&mut self) -> Result<(), LoadError> {
        self.restore_replayed_locks(0)
    }

    /// Restores all but the last `kept_count` lock entries, except for slots that are applied by now.
    fn restore_replayed_locks(&mut self, kept_count: usize) -> Result<(), LoadError> {
        while self.replayed_locks.len() > kept_count
            && let Some(logged) = self.replayed_locks.pop_front()
        {
            let (transfers, resolution) =
                compact::expand_transfers(self.accounts.get_address_reader(), &logged.transfers)?;
            let (mut locks, mut senders) = (Vec::new(), Vec::new());
            for (resolved, signature) in resolution.attach(&transfers).iter().zip(logged.signatures)
            {
                if self.check_debit(resolved) != Err(RefusalReason::Applied) {
                    locks.push(SignedTransfer { transfer: resolved.transfer.clone(), signature });
                    senders.push(resolved.find_sender(&self.accounts));
                }
            }
            self.restore_locks(locks, senders)?;
        }
        Ok(())
    }

    fn replay_record(&mut self, batch_id: &BatchId, payload: Vec<u8>) -> Result<(), LoadError> {
        let (header, compact_transfers) = split_record(&payload)?;
        // The usual lock entry is released as a whole, and then need not even be decoded.
        self.replayed_locks.retain(|locks| locks.transfers != compact_transfers);
        let (transfers, resolution) =
            compact::expand_transfers(self.accounts.get_address_reader(), compact_transfers)?;
        // The log holds the release of each deferred transfer as a step of its own.
        let mut released = Vec::new();
        for group in resolution.attach(&transfers).chunks(PREFETCH_GROUP_LENGTH) {
            self.accounts.prefetch(group.iter().flat_map(ResolvedTransfer::iter_accounts));
            group
                .iter()
                .try_for_each(|resolved| self.execute_transfer(resolved, &mut released))
                .map_err(|_| LoadError::Inconsistent("a logged transfer does not apply"))?;
        }
        self.archive_record(batch_id, &header.indexes, &header.votes, payload);
        Ok(())
    }

    /// Locks `transfers` as the log or a snapshot lists them. `senders` has the account of each.
    pub(crate) fn restore_locks(
        &mut self,
        transfers: Vec<SignedTransfer>,
        senders: Vec<Option<AccountIndex>>,
    ) -> Result<(), LoadError> {
        let proposal = Proposal::new(Arc::new(Batch { transfers }), self.network.get_id());
        for (position, sender) in senders.iter().enumerate().take(proposal.ids.len()) {
            if position % PREFETCH_GROUP_LENGTH == 0 {
                let group = senders[position..].iter().take(PREFETCH_GROUP_LENGTH);
                self.accounts.prefetch(group.flatten().copied());
            }
            let sender = sender.ok_or(LoadError::Inconsistent("a lock has an unknown sender"))?;
            self.insert_lock(sender, &proposal, position, Duration::ZERO, 0);
        }
        Ok(())
    }

    /// Defers the transfers of `record` that are not applied, as the log or a snapshot lists it.
    pub(crate) fn restore_deferred(&mut self, record: Record) -> Result<(), LoadError> {
        let record = record.compute_hashes(self.network.get_id());
        let record = record.map_err(|_| LoadError::Inconsistent("a deferred record is invalid"))?;
        let senders = record.record.transfers.iter().map(|transfer| &transfer.get_slot().sender);
        for sender in self.accounts.find_many(senders).into_iter().flatten() {
            self.accounts[sender].set_flag(Flag::MayHaveDeferred);
        }
        self.deferred.insert(record, |slot| {
            let sender = self.accounts.find(&slot.sender);
            sender.is_none_or(|sender| self.accounts[sender].next_sequence <= slot.sequence)
        });
        Ok(())
    }
}
