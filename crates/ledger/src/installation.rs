//! Adds the transfers of a certified checkpoint to the state.
//!
//! The result is the state of both sets of transfers: the checkpoint's rows, plus the effects of what
//! this ledger has applied beyond its cut. Those are the last records of the archive, because the
//! checkpoint includes whatever was pruned or installed before. Account indexes do not change.

use std::{collections::HashMap, io};

use quorumpay_protocol::{
    AccountState, ArchivePosition, CheckpointRank, Sequence, checkpoint::Row, compact::AccountIndex,
};

use crate::{
    converter::expand_transfers,
    error::LoadError,
    format::{LogEntry, split_record_entry},
    ledger::Ledger,
    local::checkpoints::Installation,
    table::{Account, PREFETCH_GROUP_LENGTH},
};

/// What the transfers beyond the cut add to one row. The balance is modulo 2^64.
#[derive(Default)]
struct Correction(AccountState);

/// Everything that an installation reads. It is valid until the accounts change.
pub struct InstallationPlan {
    checkpoint: CheckpointRank,
    /// The rows of each chunk, and their accounts.
    chunks: Vec<(Vec<Row>, Vec<Option<AccountIndex>>)>,
    corrections: HashMap<AccountIndex, Correction>,
    covered_end: ArchivePosition,
}

impl Ledger {
    /// Returns whether every transfer of the senders in `rows` is applied.
    pub fn includes_rows(&self, rows: &[Row]) -> bool {
        let sequences = self.read_sequences(rows).1;
        rows.iter().zip(sequences).all(|(row, sequence)| sequence >= row.state.next_sequence)
    }

    /// Prepares the installation of a newer `checkpoint`, whose verified rows are `chunks`.
    /// `read_record` returns the payload of a committed entry of the record archive.
    pub fn plan_installation<E: From<LoadError>>(
        &self,
        checkpoint: CheckpointRank,
        chunks: impl Iterator<Item = Vec<Row>>,
        mut read_record: impl FnMut(ArchivePosition) -> Result<Vec<u8>, E>,
    ) -> Result<InstallationPlan, E> {
        let end = self.get_log().get_archive_cursor().position;
        let mut plan = InstallationPlan {
            checkpoint,
            chunks: Vec::new(),
            corrections: HashMap::default(),
            covered_end: end,
        };
        let mut cut = vec![Sequence::ZERO; self.accounts.get_table().len() as usize];
        let mut excess_count = self.accounts.get_applied_count();
        for rows in chunks {
            let (accounts, sequences) = self.read_sequences(&rows);
            for ((row, account), sequence) in rows.iter().zip(&accounts).zip(sequences) {
                if let Some(account) = account {
                    cut[account.0 as usize] = row.state.next_sequence;
                    excess_count -= sequence.min(row.state.next_sequence).0;
                }
            }
            plan.chunks.push((rows, accounts));
        }
        let mut uncommitted = self.get_log().get_changes().records.iter();
        let mut positions = (0..end.0).rev().map(ArchivePosition);
        while excess_count > 0 {
            plan.covered_end =
                positions.next().ok_or(LoadError::MissingTransfers { checkpoint, excess_count })?;
            let payload = match uncommitted.next_back() {
                Some(entry) => entry.payload.clone(),
                None => read_record(plan.covered_end)?,
            };
            let added_count = self.add_corrections(&mut plan.corrections, &cut, &payload)?;
            excess_count = excess_count.saturating_sub(added_count);
        }
        Ok(plan)
    }

    /// Carries out `plan`, and starts a snapshot. The caller has just taken the changes. It must write no
    /// later ones to the log before that snapshot is durable, because the log lacks the installation.
    pub fn install_checkpoint(&mut self, plan: InstallationPlan) {
        let InstallationPlan { checkpoint, chunks, corrections, covered_end } = plan;
        let Self { accounts, local, .. } = self;
        assert!(
            local.checkpoints.insert_prefix(checkpoint, covered_end),
            "checkpoint {checkpoint} is not the newest"
        );
        let position = local.log.get_archive_cursor().position;
        local.checkpoints.installation = Installation { checkpoint, position };
        // An account without a row has only transfers beyond the cut, and so keeps its state.
        for (rows, indexes) in chunks {
            let groups =
                rows.chunks(PREFETCH_GROUP_LENGTH).zip(indexes.chunks(PREFETCH_GROUP_LENGTH));
            for (rows, indexes) in groups {
                accounts.get_table().prefetch(indexes.iter().flatten().copied());
                let new_rows = rows.iter().zip(indexes).filter(|(_, index)| index.is_none());
                accounts.get_table().prefetch_index(new_rows.map(|(row, _)| &row.address));
                for (row, index) in rows.iter().zip(indexes) {
                    let index =
                        index.unwrap_or_else(|| accounts.find_or_create_account(&row.address));
                    let state =
                        corrections.get(&index).map_or(row.state, |each| each.add_to(row.state));
                    if accounts.advance_state(index, &state) {
                        local.locks.clear_slot(accounts, index);
                        local.proposals.remove_entry(index);
                    }
                }
            }
        }
        local.deferred.remove_applied_slots(accounts);
        self.start_snapshot();
        // A replay without the snapshot fails at this entry.
        self.local.log.append_entry(&LogEntry::Checkpoints(self.local.checkpoints));
        self.retry_deferred_transfers();
    }

    /// Applies the deferred transfers that an installation has enabled. Each start repeats it, because
    /// a crash may have followed the installation's snapshot.
    pub fn retry_deferred_transfers(&mut self) {
        self.create_applier().retry_all_deferred_transfers();
    }

    /// Returns the account of each of `rows`, and its next sequence here.
    fn read_sequences(&self, rows: &[Row]) -> (Vec<Option<AccountIndex>>, Vec<Sequence>) {
        let table = self.accounts.get_table();
        let accounts = table.find_many(rows.iter().map(|row| &row.address));
        let sequences = table.read_many(&accounts, Account::get_next_sequence);
        (accounts, sequences.into_iter().map(Option::unwrap_or_default).collect())
    }

    /// Adds the effects of the archived transfers in `payload` that are beyond `cut`, and counts them.
    fn add_corrections(
        &self,
        corrections: &mut HashMap<AccountIndex, Correction>,
        cut: &[Sequence],
        payload: &[u8],
    ) -> Result<u64, LoadError> {
        let (transfers, accounts) =
            expand_transfers(&self.accounts, split_record_entry(payload)?.1)?;
        let find_account = |account: Option<AccountIndex>, address| {
            let account = account.or_else(|| self.accounts.get_table().find(address));
            account
                .ok_or_else(|| io::Error::other(format!("the archived {address:?} has no account")))
        };
        let mut transfer_count = 0;
        for resolved in accounts.attach_transfers(&transfers) {
            let (transfer, slot) = (resolved.transfer, resolved.transfer.get_slot());
            let sender = find_account(resolved.sender, &slot.sender)?;
            if slot.sequence < cut[sender.0 as usize] {
                continue;
            }
            transfer_count += 1;
            let accounts = std::iter::once(&resolved.sender).chain(resolved.recipients);
            for (change, account) in transfer.iter_balance_changes().zip(accounts) {
                let account = find_account(*account, change.address)?;
                change.add_to(&mut corrections.entry(account).or_default().0);
            }
        }
        Ok(transfer_count)
    }
}

impl Correction {
    fn add_to(&self, mut state: AccountState) -> AccountState {
        state.balance.0 = state.balance.0.wrapping_add(self.0.balance.0);
        state.next_sequence += self.0.next_sequence.0;
        state.credit_count += self.0.credit_count;
        state
    }
}
