//! The owner of the components. It lends them for queries, and routes each change to them.

use std::{io::Read, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Announcement, ArchivePosition, Batch, BatchTree, CheckpointRank, HashedRecord, IndexSet,
    LockPosition, Network, SignedTransfer, Transfer, TransferId, VoteList,
    compact::AccountIndex,
    message::{ApplyResult, RefusalReason},
    recovery::TransferEntries,
};

use crate::{
    OpeningAllowance,
    applying::{Leaf, RecordApplier, RecordSource},
    batch::HashedBatch,
    error::LoadError,
    format::LogEntry,
    local::locks::{ArchivedTransfer, build_padding_transfer},
    local::{
        LocalState,
        change_log::{ChangeLog, Changes},
        checkpoints::CheckpointTable,
        incarnations::IncarnationTable,
        locks::{LateCredits, LockReader},
    },
    precheck::PrecheckResult,
    prepared::PreparedTransfers,
    replicated::AccountStore,
    snapshot::SnapshotWriter,
    voting,
};

/// The durable state of one validator.
pub struct Ledger {
    pub(crate) network: Arc<Network>,
    /// The replicated state.
    pub(crate) accounts: AccountStore,
    pub(crate) local: LocalState,
    snapshot: Option<SnapshotWriter>,
}

/// The sizes of the ledger's components.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts {
    pub accounts: u64,
    pub applied_transfers: u64,
    pub deferred_transfers: u64,
    pub locks: u64,
    pub proofs: u64,
}

impl Ledger {
    /// Builds the state before the first transfer from the network's genesis file.
    pub fn from_genesis(network: Arc<Network>, genesis: impl Read) -> Result<Self, LoadError> {
        let accounts = AccountStore::from_genesis(genesis, &network.get_file().genesis)?;
        let local = LocalState::new(*network.get_id());
        Ok(Self { network, accounts, local, snapshot: None })
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    pub fn get_accounts(&self) -> &AccountStore {
        &self.accounts
    }

    pub fn get_locks(&self) -> LockReader<'_> {
        LockReader { locks: &self.local.locks, accounts: &self.accounts }
    }

    pub fn get_incarnations(&self) -> &IncarnationTable {
        &self.local.incarnations
    }

    pub fn get_checkpoints(&self) -> &CheckpointTable {
        &self.local.checkpoints
    }

    pub fn get_log(&self) -> &ChangeLog {
        &self.local.log
    }

    pub fn get_counts(&self) -> Counts {
        Counts {
            accounts: self.accounts.get_table().len().into(),
            applied_transfers: self.accounts.get_applied_count(),
            deferred_transfers: self.local.deferred.len() as u64,
            locks: self.local.locks.get_lock_count(),
            proofs: self.local.locks.get_proof_count(),
        }
    }

    pub fn set_opening_allowance(&mut self, allowance: OpeningAllowance) {
        (self.local.opening_allowance, self.local.inherited_allowance) = (allowance, allowance);
    }

    /// Selects the transfers of `batch` whose signatures [`Self::lock_batch`] needs verified.
    pub fn precheck_batch(&self, batch: &Batch) -> PrecheckResult {
        PrecheckResult::new(&self.accounts.create_finder(), batch)
    }

    /// Votes on a batch whose `precheck` candidates all have valid signatures. Returns the refused
    /// indexes and the reason for each. The other transfers are locked.
    pub fn lock_batch(
        &mut self,
        batch: &Arc<HashedBatch>,
        precheck: &PrecheckResult,
        now: Duration,
    ) -> (IndexSet, Vec<RefusalReason>) {
        let fee = self.network.get_opening_fee();
        voting::lock_batch(&mut self.accounts, &mut self.local, fee, batch, precheck, now)
    }

    /// Returns the `reported` locks that [`Self::adopt_locks`] would not ignore: those whose slot is
    /// neither applied, nor locked on the same transfer, nor abstained on.
    pub fn select_new_locks(&self, reported: &HashedBatch) -> Arc<HashedBatch> {
        voting::select_new_locks(&self.accounts, &self.local.locks, reported)
    }

    /// Adopts another validator's `reported` locks, whose signatures are verified, and abstains where
    /// they conflict. Returns those with a sequence gap or insufficient funds, to be offered again.
    pub fn adopt_locks(
        &mut self,
        reported: &Arc<HashedBatch>,
        now: Duration,
    ) -> Vec<SignedTransfer> {
        let fee = self.network.get_opening_fee();
        voting::adopt_locks(&mut self.accounts, &mut self.local, fee, reported, now)
    }

    /// Stores an equivocation proof, if its slot is next and has none yet, and the sender's balance covers
    /// the outputs. `transfers` have verified signatures, and omit the one that the slot is locked on.
    pub fn store_proof(&mut self, transfers: Vec<SignedTransfer>) {
        let LocalState { locks, log, .. } = &mut self.local;
        let fee = self.network.get_opening_fee();
        voting::store_proof(&mut self.accounts, locks, log, fee, transfers);
    }

    /// Stores `offered`, if its slot is next and locked, and has the transfer or gets a funded one. The caller
    /// has verified the signatures, and that `offered.transfer` has that slot and id.
    pub fn store_entries(&mut self, mut offered: TransferEntries) {
        if self.get_locks().has_transfer(&offered.slot, &offered.transfer_id) {
            offered.transfer = None;
        }
        let LocalState { locks, log, .. } = &mut self.local;
        if locks.insert_entries(&mut self.accounts, log, &offered) {
            log.append_entry(&LogEntry::SlotEntries(offered.into()));
        }
    }

    /// Moves the transfer at `position`, which entries of `account` belong to, to the end of the lock
    /// archive. Unless `copy` is that transfer, it drops them.
    pub fn relocate_entry_transfer(
        &mut self,
        account: AccountIndex,
        position: LockPosition,
        copy: Option<&(TransferId, SignedTransfer)>,
    ) {
        self.local.locks.entries.relocate_transfer(&mut self.local.log, account, position, copy);
    }

    /// Completes the fingerprints of the locks of release 0.3.0. `read_id` reads the lock archive's index.
    pub fn complete_fingerprints(&mut self, read_id: impl Fn(LockPosition) -> Option<TransferId>) {
        self.local.locks.complete_fingerprints(&mut self.accounts, read_id);
    }

    /// Moves a bounded number of old locks to the lock archive, and returns whether more are due.
    pub fn archive_old_locks(&mut self, now: Duration) -> bool {
        self.local.locks.archive_old_locks(&mut self.accounts, &mut self.local.log, now)
    }

    /// Completes [`Self::list_late_credits`] after a snapshot, with the payloads of the lock archive.
    pub fn load_late_credits(&mut self, read_payload: impl Fn(LockPosition) -> Option<Vec<u8>>) {
        let finder = self.accounts.create_finder();
        self.local.locks.load_late_credits(&self.accounts, |position| {
            Some(crate::decode_lock_entry(&finder, &read_payload(position)?).ok()?.transfer)
        });
    }

    /// Returns what the locks pay whose certificate is late.
    pub fn list_late_credits(&mut self, now: Duration) -> Arc<LateCredits> {
        self.local.locks.list_late_credits(now)
    }

    /// Moves the entries of `account` to the end of the lock archive, if they are still `transfers`.
    pub fn relocate_slot(&mut self, account: AccountIndex, transfers: &[ArchivedTransfer]) {
        self.local.locks.relocate_slot(&mut self.accounts, &mut self.local.log, account, transfers)
    }

    /// Appends an entry of no slot to the lock archive, whose last entry cannot be pruned.
    pub fn append_lock_padding(&mut self) {
        let signed = build_padding_transfer();
        self.local.log.archive_transfer(signed.transfer.compute_id(self.network.get_id()), &signed);
    }

    /// Records that a whole pass of [`LockReader::list_slots_before`] has found nothing before `end`.
    pub fn release_lock_entries(&mut self, end: LockPosition) {
        self.local.locks.unreferenced_end = end;
    }

    /// Applies the transfers of `batch` at the indexes `certified`. The caller has verified `votes`.
    pub fn apply_batch(
        &mut self,
        batch: &HashedBatch,
        prepared: &PreparedTransfers,
        tree: &BatchTree,
        certified: &IndexSet,
        votes: &VoteList,
    ) -> ApplyResult {
        let (transfers, mut leaves) =
            (&batch.batch.transfers, Vec::<Leaf>::with_capacity(certified.len()));
        for index in certified.iter() {
            leaves.push((index, prepared.attach_transfer(index, &transfers[index].transfer)));
        }
        self.create_applier().apply_leaves(tree, votes, &leaves, RecordSource::Live)
    }

    /// Applies a record that the caller has verified.
    pub fn apply_record(&mut self, hashed: &HashedRecord, source: RecordSource) -> ApplyResult {
        let prepared =
            PreparedTransfers::new(&self.accounts.create_finder(), &hashed.record.transfers);
        self.apply_prepared_record(hashed, prepared, source)
    }

    /// [`Self::apply_record`] for a record whose transfers another thread has prepared.
    pub fn apply_prepared_record(
        &mut self,
        hashed: &HashedRecord,
        mut prepared: PreparedTransfers,
        source: RecordSource,
    ) -> ApplyResult {
        prepared.resolve_new_accounts(self.accounts.get_table(), &hashed.record.transfers);
        self.create_applier().apply_record(hashed, &prepared, source)
    }

    /// Returns whether the ledger is so far behind that it would decline a live record with
    /// `transfers`. The caller then need neither verify that record nor look up its accounts.
    pub fn is_far_behind<'a>(&self, transfers: impl Iterator<Item = &'a Transfer>) -> bool {
        let LocalState { decline_policy, deferred, .. } = &self.local;
        decline_policy.is_far_behind(self.accounts.get_table(), deferred, transfers)
    }

    /// Raises the signer's incarnation to an `announcement` that the caller has verified.
    pub fn record_announcement(&mut self, announcement: Announcement) {
        self.local.incarnations.record_announcement(&mut self.local.log, announcement);
    }

    /// The end of a recovery withholds the state of each locked account, until its slot is applied. A slot
    /// that only a lost disk had applied comes back as a lock or an abstention, and a read must not show
    /// its sequence going backwards.
    pub fn set_recovering(&mut self, is_recovering: bool) {
        if !is_recovering {
            self.local.locks.withhold_locked_accounts(&mut self.accounts, false);
        }
        self.local.incarnations.set_recovering(&mut self.local.log, is_recovering);
    }

    /// Records that the state includes the certified `checkpoint`, and that this covers every record
    /// below `covered_end`.
    pub fn record_checkpoint(&mut self, checkpoint: CheckpointRank, covered_end: ArchivePosition) {
        let LocalState { checkpoints, log, .. } = &mut self.local;
        assert!(
            checkpoint.0 <= self.accounts.get_applied_count()
                && covered_end <= log.get_archive_cursor().position,
            "checkpoint {checkpoint} or its `covered_end` {covered_end} is beyond the ledger"
        );
        if checkpoints.insert_prefix(checkpoint, covered_end) {
            log.append_entry(&LogEntry::Checkpoints(*checkpoints));
        }
    }

    /// Starts an empty log. Later entries refer to genesis accounts by index, so without this entry
    /// they would replay on another network's genesis.
    pub fn record_network_id(&mut self) {
        self.local.log.append_entry(&LogEntry::Network(*self.network.get_id()));
    }

    pub fn take_changes(&mut self) -> Changes {
        self.local.log.take_changes(&self.accounts)
    }

    /// Starts a snapshot of the present state. The caller has just taken the changes.
    pub fn start_snapshot(&mut self) {
        assert!(self.snapshot.is_none(), "a snapshot is already in progress");
        let network_id = *self.network.get_id();
        self.snapshot = Some(SnapshotWriter::new(network_id, &mut self.accounts, &self.local));
    }

    /// Returns the next chunk of the snapshot in progress, or `None` once it is complete.
    /// The snapshot inherits `base_row_count` rows, and [`crate::count_base_rows`] identifies the chunks
    /// that add to them. With 0, the chunks are self-contained.
    pub fn continue_snapshot(&mut self, base_row_count: u64) -> Option<Vec<u8>> {
        let writer = self.snapshot.as_mut()?;
        let chunk = writer.write_chunk(&mut self.accounts, &mut self.local.locks, base_row_count);
        if chunk.is_none() {
            self.snapshot = None;
        }
        chunk
    }

    pub(crate) fn create_applier(&mut self) -> RecordApplier<'_> {
        RecordApplier::new(self.network.get_id(), &mut self.accounts, &mut self.local)
    }
}
