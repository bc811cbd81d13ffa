//! Rebuilds a ledger from its last snapshot and the later log payloads. Stored bytes are input, so
//! a violated invariant is an error here and never an assertion.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use quorumpay_protocol::{
    Address, ArchivePosition, Batch, BatchId, LogPosition, NetworkId, Record, SignedTransfer,
    ValidatorIndex, codec::get_encoded_length, compact::AccountIndex, recovery::TransferEntries,
};

use crate::{
    batch::HashedBatch,
    converter::expand_transfers,
    error::{Inconsistency, LoadError},
    format::{
        ConflictKind, LogEntry, LoggedLocks, read_variant, split_record_entry, strip_version,
    },
    ledger::Ledger,
    local::{
        change_log::{ChangeLog, Changes},
        checkpoints::CheckpointTable,
        locks::{RecentLock, WithheldListing},
    },
    replicated::ResolvedTransfer,
    rules::ApplyDecision,
    snapshot::{AccountRow, Header, SnapshotItem, read_base_rows},
    table::{Broadcast, Flag, PREFETCH_GROUP_LENGTH},
};

/// The bytes of lock entries that a replay postpones, because nearly all are released soon: 200 ms of the peak.
const MAX_POSTPONED_BYTES: usize = 4 << 20;
/// Each record searches the postponed entries, so each entry counts as at least this much. The 2,048 that
/// fit are 200 ms of 5,000 equivocations per second.
const MIN_POSTPONED_ENTRY_BYTES: usize = 2 << 10;
/// A smaller snapshot is read in under 50 ms.
const MIN_PIPELINED_SNAPSHOT_BYTES: u64 = 64 << 20;
/// At 200,000 per second, a counter takes a million years to reach this, and as long to overflow.
const MAX_COUNTER: u64 = 1 << 63;

/// Conflicts and slot entries depend on the locks before them, so all wait in one queue.
enum PostponedEntry {
    Locks(LoggedLocks),
    Conflict(Vec<SignedTransfer>, ConflictKind),
    SlotEntries(Box<TransferEntries>),
}

impl PostponedEntry {
    fn count_bytes(&self) -> usize {
        MIN_POSTPONED_ENTRY_BYTES.max(match self {
            Self::Locks(locks) => locks.transfers.len() + size_of_val(&locks.signatures[..]),
            Self::Conflict(transfers, _) => get_encoded_length(transfers),
            Self::SlotEntries(entries) => get_encoded_length(entries),
        })
    }
}

/// A ledger that is being loaded. It lacks some locks until [`Self::finish_replay`], so it cannot vote.
pub struct LedgerLoader {
    ledger: Ledger,
    postponed_entries: VecDeque<PostponedEntry>,
    postponed_bytes: usize,
    /// Those of the snapshot, until its addresses are loaded.
    deferred_records: Vec<Record>,
    snapshot_bytes: u64,
    withheld_listing: WithheldListing,
}

impl LedgerLoader {
    /// `genesis` is the result of [`Ledger::from_genesis`]. The chunks of the snapshot, if there is one,
    /// have at most `snapshot_bytes` in total.
    pub fn new(genesis: Ledger, snapshot_bytes: u64) -> Self {
        Self {
            ledger: genesis,
            postponed_entries: VecDeque::new(),
            postponed_bytes: 0,
            deferred_records: Vec::new(),
            snapshot_bytes,
            withheld_listing: WithheldListing::Absent,
        }
    }

    pub fn get_log(&self) -> &ChangeLog {
        self.ledger.get_log()
    }

    /// Returns what [`Self::get_log`] would after a snapshot that starts with `first_chunk`.
    pub fn read_snapshot_log(first_chunk: &[u8]) -> Result<ChangeLog, LoadError> {
        Ok(ChangeLog::from_end_positions(read_header(first_chunk)?.end_positions))
    }

    /// Returns the network of the snapshot that starts with `first_chunk`.
    pub fn read_network_id(first_chunk: &[u8]) -> Result<NetworkId, LoadError> {
        Ok(read_header(first_chunk)?.network_id)
    }

    /// Returns the network that a log payload names.
    pub fn find_network_id(payload: &[u8]) -> Option<NetworkId> {
        iter_entries(payload).find_map(|entry| match entry {
            LogEntry::Network(id) => Some(id),
            _ => None,
        })
    }

    /// Returns the last checkpoint table in a log payload.
    pub fn find_checkpoint_table(payload: &[u8]) -> Option<CheckpointTable> {
        iter_entries(payload).fold(None, |last_table, entry| match entry {
            LogEntry::Checkpoints(table) => Some(table),
            _ => last_table,
        })
    }

    /// Returns the first archive payload in a log payload.
    pub fn find_first_record(payload: &[u8]) -> Option<Vec<u8>> {
        iter_entries(payload).find_map(|entry| match entry {
            LogEntry::Apply { record, .. } => Some(record.into_owned()),
            _ => None,
        })
    }

    /// Fails as the replay of `logged_table` would after the snapshot that starts with `first_chunk`.
    pub fn check_installation(
        first_chunk: Option<&[u8]>,
        logged_table: &CheckpointTable,
    ) -> Result<(), LoadError> {
        let mut bytes = first_chunk.map(strip_version).transpose()?.unwrap_or_default();
        while !bytes.is_empty() {
            if let SnapshotItem::Checkpoints(table) = read_variant("snapshot item", &mut bytes)? {
                return compare_installations(&table, logged_table);
            }
        }
        compare_installations(&CheckpointTable::default(), logged_table)
    }

    /// Loads the chunks that `read_chunk` returns, those of a large snapshot on another thread. It reads all of them, and an error of
    /// `read_chunk` takes precedence: the cause of the other may be a missing or damaged part, which a recovery repairs.
    pub fn load_snapshot<E: From<LoadError>>(
        self,
        mut read_chunk: impl FnMut() -> Result<Option<Vec<u8>>, E>,
    ) -> Result<Self, E> {
        let is_large = self.snapshot_bytes >= MIN_PIPELINED_SNAPSHOT_BYTES;
        let mut loading = Broadcast::start(
            vec![(self, Ok(()))],
            is_large,
            |(loader, result), chunk: &Vec<u8>| {
                if result.is_ok() {
                    *result = loader.load_snapshot_chunk(chunk);
                }
            },
        );
        let read_result = std::iter::from_fn(|| read_chunk().transpose())
            .try_for_each(|chunk| chunk.map(|chunk| loading.send_item(chunk)));
        let (loader, result) = loading.finish().remove(0);
        read_result?;
        result?;
        loader.check_snapshot()?;
        Ok(loader)
    }

    /// Loads the next chunk of a snapshot. [`Self::check_snapshot`] follows the last one.
    pub fn load_snapshot_chunk(&mut self, chunk: &[u8]) -> Result<(), LoadError> {
        let mut bytes = strip_version(chunk)?;
        let (mut rows, mut locked_transfers, mut senders) = (Vec::new(), Vec::new(), Vec::new());
        let mut row_index = 0u32;
        while !bytes.is_empty() {
            let Ledger { network, accounts, local, .. } = &mut self.ledger;
            let account_count = accounts.get_table().len();
            let check_index = |account: AccountIndex| match account.0 < account_count {
                true => Ok(account),
                false => Err(Inconsistency::AccountOutOfRange { account, account_count }),
            };
            match read_variant("snapshot item", &mut bytes)? {
                SnapshotItem::Header(header) => self.load_header(*header)?,
                SnapshotItem::Account(row) => {
                    row_index = row_index.wrapping_add(row.index_delta);
                    rows.push((check_index(AccountIndex(row_index))?, row));
                    if rows.len() == PREFETCH_GROUP_LENGTH {
                        self.load_account_rows(&mut rows);
                    }
                }
                SnapshotItem::Address(account, address) => {
                    accounts.load_address(check_index(account)?, address)?;
                }
                SnapshotItem::Format1Slot(account, slot) => {
                    let slot = slot.to_packed(&local.locks.fingerprint_key);
                    let slot = slot.ok_or(Inconsistency::InvalidArchivedSlot(account))?;
                    local.locks.load_archived_slot(accounts, check_index(account)?, slot);
                }
                SnapshotItem::FingerprintKey(key) => local.locks.fingerprint_key = key,
                SnapshotItem::TruncatedSlot(account, slot) => {
                    local.locks.load_archived_slot(accounts, check_index(account)?, slot.into());
                }
                SnapshotItem::ArchivedSlot(account, slot) => {
                    local.locks.load_archived_slot(accounts, check_index(account)?, slot);
                }
                SnapshotItem::SlotEntries(account, entries) => {
                    let slot = local.locks.get_archived_slot(accounts, check_index(account)?);
                    slot.ok_or(Inconsistency::InvalidArchivedSlot(account))?;
                    local.locks.entries.set_slot(account, entries);
                }
                SnapshotItem::Expiry(account, expiry) => {
                    let (account, expiry) = (check_index(account)?, Arc::unwrap_or_clone(expiry));
                    local.locks.insert_expiry(accounts, account, expiry, LogPosition::ZERO);
                }
                SnapshotItem::Withheld(account) => {
                    accounts.set_flag(check_index(account)?, Flag::MayBeStale);
                }
                SnapshotItem::ListsWithheldAccounts => {
                    self.withheld_listing = WithheldListing::Complete
                }
                SnapshotItem::ListsUnprovenWithheldAccounts => {
                    self.withheld_listing = self.withheld_listing.max(WithheldListing::Unproven)
                }
                SnapshotItem::EndOfAccounts => accounts.index_loaded_accounts()?,
                SnapshotItem::BaseRows(first) => {
                    accounts.load_base_rows(first, read_base_rows(&mut bytes)?)?;
                }
                SnapshotItem::RecentLock(sender, transfer) => {
                    senders.push(check_index(sender)?);
                    locked_transfers.push(*transfer);
                }
                SnapshotItem::Acceptor(account, entry) => {
                    local.proposals.insert_entry(check_index(account)?, entry)
                }
                SnapshotItem::Deferred(record) => self.deferred_records.push(*record),
                SnapshotItem::NetworkEntry(position, entry) => {
                    local.network_entries.insert_entry(network, position, entry)
                }
                SnapshotItem::Checkpoints(table) => local.checkpoints = *table,
            }
        }
        self.load_account_rows(&mut rows);
        if self.ledger.accounts.get_table().count_unloaded_accounts() == 0 {
            self.ledger.accounts.index_loaded_accounts()?;
            for record in std::mem::take(&mut self.deferred_records) {
                self.restore_deferred_record(record)?;
            }
        }
        self.restore_locks(locked_transfers, &senders)
    }

    /// Checks the invariants that keep the ledger's arithmetic from overflowing, which a checksum
    /// cannot do for a snapshot that was written wrong.
    pub fn check_snapshot(&self) -> Result<(), LoadError> {
        let Ledger { network, accounts, local, .. } = &self.ledger;
        accounts.check_totals(network.get_file().genesis.supply)?;
        let counters = [
            ("applied count", accounts.get_applied_count()),
            ("log position", local.log.get_position().0),
        ];
        match counters.into_iter().find(|(_, value)| *value > MAX_COUNTER) {
            Some((name, value)) => Err(Inconsistency::CounterTooLarge { name, value }.into()),
            None => Ok(()),
        }
    }

    /// Follows the last chunk. If `own_index` has recovered, it withholds what an earlier release has not listed.
    pub fn withhold_unlisted_accounts(&mut self, own_index: ValidatorIndex) {
        let Ledger { accounts, local, .. } = &mut self.ledger;
        if local.incarnations.get_incarnation(own_index).0 > 0 {
            local.locks.withhold_unlisted_accounts(accounts, self.withheld_listing);
        }
    }

    /// Repeats the changes of one log payload, and returns their archive entries.
    pub fn replay_payload(&mut self, payload: &[u8]) -> Result<Changes, LoadError> {
        let mut bytes = strip_version(payload)?;
        while !bytes.is_empty() {
            self.replay_entry(read_variant("log entry", &mut bytes)?)?;
        }
        Ok(Changes { log: Vec::new(), ..self.ledger.take_changes() })
    }

    pub fn finish_replay(mut self) -> Result<Ledger, LoadError> {
        self.restore_postponed_entries(0)?;
        Ok(self.ledger)
    }

    fn check_network_id(&self, actual: NetworkId) -> Result<(), LoadError> {
        let expected = *self.ledger.network.get_id();
        (actual == expected).then_some(()).ok_or(LoadError::WrongNetwork { expected, actual })
    }

    fn check_account(&self, account: AccountIndex) -> Result<(), Inconsistency> {
        let account_count = self.ledger.accounts.get_table().len();
        (account.0 < account_count)
            .then_some(())
            .ok_or(Inconsistency::AccountOutOfRange { account, account_count })
    }

    fn load_header(&mut self, header: Header) -> Result<(), LoadError> {
        self.check_network_id(header.network_id)?;
        if self.ledger.accounts.get_table().is_loading() {
            return Err(std::io::Error::other("the snapshot has two headers").into());
        }
        // The table is allocated now, and the snapshot has an address for each account beyond the genesis.
        let (account_count, snapshot_bytes) = (header.account_count, self.snapshot_bytes);
        let opened_count = account_count.saturating_sub(self.ledger.accounts.get_genesis_count());
        if u64::from(opened_count) * size_of::<Address>() as u64 > snapshot_bytes {
            return Err(Inconsistency::TooManyAccounts { account_count, snapshot_bytes }.into());
        }
        self.ledger.accounts.load_counts(header.account_count, header.applied_count);
        self.ledger.local.log = ChangeLog::from_end_positions(header.end_positions);
        self.ledger.local.incarnations = header.incarnations;
        Ok(())
    }

    /// Drains `rows` into the account store.
    fn load_account_rows(&mut self, rows: &mut Vec<(AccountIndex, AccountRow)>) {
        let accounts = &mut self.ledger.accounts;
        accounts.get_table().prefetch(rows.iter().map(|(index, _)| *index));
        for (index, row) in rows.drain(..) {
            let mut account = accounts.get_account_mut(index);
            account.set_state(&row.state);
            account.set_last_record(ArchivePosition(row.last_record));
        }
    }

    fn replay_entry(&mut self, entry: LogEntry) -> Result<(), LoadError> {
        self.ledger.local.log.advance_position(&entry);
        match entry {
            LogEntry::Lock(locks) => self.postpone_entry(PostponedEntry::Locks(locks))?,
            LogEntry::Apply { batch_id, record } => {
                self.replay_record(&batch_id, record.into_owned())?
            }
            LogEntry::Defer(record) => self.restore_deferred_record(record)?,
            LogEntry::Conflict { transfers, kind } => {
                self.postpone_entry(PostponedEntry::Conflict(transfers, kind))?
            }
            LogEntry::SlotEntries(entries) => {
                self.postpone_entry(PostponedEntry::SlotEntries(entries))?
            }
            LogEntry::Announcement(announcement) => self.ledger.record_announcement(announcement),
            LogEntry::Recovering(is_recovering) => {
                self.restore_postponed_entries(0)?;
                self.ledger.set_recovering(is_recovering);
            }
            LogEntry::Proposal { account, header, transfer } => {
                self.check_account(account)?;
                self.ledger.local.proposals.grant_proposal(account, header, transfer);
            }
            LogEntry::Expiries(expiries) => {
                for (account, expiry) in expiries {
                    self.check_account(account)?;
                    let Ledger { accounts, local, .. } = &mut self.ledger;
                    local.locks.insert_expiry(accounts, account, expiry, LogPosition::ZERO);
                }
            }
            LogEntry::CountedNetworkEntry(entry) | LogEntry::NetworkEntry(entry) => {
                let table = &mut self.ledger.local.network_entries;
                table.insert_entry(&self.ledger.network, table.get_end(), entry);
            }
            LogEntry::Network(id) => self.check_network_id(id)?,
            LogEntry::Checkpoints(table) => {
                compare_installations(&self.ledger.local.checkpoints, &table)?;
                self.ledger.local.checkpoints = table;
            }
        }
        Ok(())
    }

    /// Retries no deferred transfer, because the log holds each successful retry as a record.
    fn replay_record(&mut self, batch_id: &BatchId, payload: Vec<u8>) -> Result<(), LoadError> {
        let (header, compact_transfers) = split_record_entry(&payload)?;
        // The usual lock entry is released as a whole, and then need not even be decoded.
        let released = self.postponed_entries.iter().rposition(|entry| matches!(entry, PostponedEntry::Locks(locks) if locks.transfers == compact_transfers));
        if let Some(entry) = released.and_then(|offset| self.postponed_entries.remove(offset)) {
            self.postponed_bytes -= entry.count_bytes();
        }
        let ledger = &mut self.ledger;
        let (transfers, resolved_accounts) = expand_transfers(&ledger.accounts, compact_transfers)?;
        for group in resolved_accounts.attach_transfers(&transfers).chunks(PREFETCH_GROUP_LENGTH) {
            let accounts = group.iter().flat_map(ResolvedTransfer::iter_accounts);
            ledger.accounts.get_table().prefetch(accounts);
            let mut applier = ledger.create_applier();
            for resolved in group {
                if applier.apply_transfer(resolved) != ApplyDecision::Apply {
                    let (slot, total) =
                        (*resolved.transfer.get_slot(), resolved.transfer.get_total());
                    let (_, sender) = resolved.read_sender(ledger.accounts.get_table());
                    return Err(Inconsistency::TransferNotApplicable { slot, total, sender }.into());
                }
            }
        }
        ledger.create_applier().archive_record(batch_id, &header, payload);
        Ok(())
    }

    fn postpone_entry(&mut self, entry: PostponedEntry) -> Result<(), LoadError> {
        self.postponed_bytes += entry.count_bytes();
        self.postponed_entries.push_back(entry);
        self.restore_postponed_entries(MAX_POSTPONED_BYTES)
    }

    fn restore_postponed_entries(&mut self, remaining_bytes: usize) -> Result<(), LoadError> {
        while self.postponed_bytes > remaining_bytes
            && let Some(entry) = self.postponed_entries.pop_front()
        {
            self.postponed_bytes -= entry.count_bytes();
            let Ledger { accounts, local, .. } = &mut self.ledger;
            match entry {
                PostponedEntry::Locks(logged) => self.restore_logged_locks(logged)?,
                PostponedEntry::Conflict(transfers, kind) => {
                    local.locks.restore_conflict(accounts, &mut local.log, &transfers, kind);
                }
                PostponedEntry::SlotEntries(entries) => {
                    local.locks.insert_entries(accounts, &mut local.log, &entries);
                }
            }
        }
        Ok(())
    }

    /// Skips the slots that are applied by now.
    fn restore_logged_locks(&mut self, logged: LoggedLocks) -> Result<(), LoadError> {
        let accounts = &self.ledger.accounts;
        let (transfers, resolved_accounts) = expand_transfers(accounts, &logged.transfers)?;
        let transfers = resolved_accounts.attach_transfers(&transfers);
        let (mut locked_transfers, mut senders) = (Vec::new(), Vec::new());
        for (resolved, signature) in transfers.iter().zip(logged.signatures) {
            let (sender, state) = resolved.read_sender(accounts.get_table());
            let slot = resolved.transfer.get_slot();
            if slot.sequence >= state.next_sequence {
                senders.push(sender.ok_or(Inconsistency::UnknownLockSender(*slot))?);
                let transfer = resolved.transfer.clone();
                locked_transfers.push(SignedTransfer { transfer, signature });
            }
        }
        self.restore_locks(locked_transfers, &senders)
    }

    /// Locks the next slot of each of `senders` on the corresponding one of `transfers`.
    fn restore_locks(
        &mut self,
        transfers: Vec<SignedTransfer>,
        senders: &[AccountIndex],
    ) -> Result<(), LoadError> {
        let Ledger { network, accounts, local, .. } = &mut self.ledger;
        let batch = HashedBatch::new(Arc::new(Batch { transfers }), network.get_id());
        for (index, &account) in senders.iter().enumerate() {
            if index % PREFETCH_GROUP_LENGTH == 0 {
                let group = senders[index..].iter().take(PREFETCH_GROUP_LENGTH);
                accounts.get_table().prefetch(group.copied());
            }
            let lock = RecentLock {
                batch: &batch,
                index: index as u16,
                account,
                locked_at: Duration::ZERO,
                log_position: LogPosition::ZERO,
            };
            if local.locks.is_locked(accounts, account) {
                let slot = *lock.get_transfer().transfer.get_slot();
                return Err(Inconsistency::RepeatedLock(slot).into());
            }
            local.locks.insert_lock(accounts, lock);
        }
        Ok(())
    }

    fn restore_deferred_record(&mut self, record: Record) -> Result<(), LoadError> {
        let Ledger { network, accounts, local, .. } = &mut self.ledger;
        let hashed = record.compute_hashes(network.get_id());
        local
            .deferred
            .insert_record(accounts, hashed.map_err(Inconsistency::InvalidDeferredRecord)?);
        Ok(())
    }
}

fn read_header(first_chunk: &[u8]) -> Result<Box<Header>, LoadError> {
    match SnapshotItem::deserialize(&mut strip_version(first_chunk)?)? {
        SnapshotItem::Header(header) => Ok(header),
        _ => Err(std::io::Error::other("the snapshot does not start with its header").into()),
    }
}

/// Only a snapshot records an installation, so no replay can reach another one.
fn compare_installations(
    loaded: &CheckpointTable,
    logged: &CheckpointTable,
) -> Result<(), LoadError> {
    match loaded.installation == logged.installation {
        true => Ok(()),
        false => Err(LoadError::MissingSnapshot(logged.installation.checkpoint)),
    }
}

/// Ends at a malformed entry, which the replay reports.
pub(crate) fn iter_entries(payload: &[u8]) -> impl Iterator<Item = LogEntry<'static>> {
    let mut bytes = strip_version(payload).unwrap_or_default();
    std::iter::from_fn(move || LogEntry::deserialize(&mut bytes).ok())
}
