//! The indexes: runs of sorted entries, each for consecutive records of the log, which can rebuild them.
//!
//! A commit adds a run in memory. Those are flushed to a file, adjacent files are merged, and a file is
//! deleted once all its records have expired. So no entry is ever rewritten in order to delete another.

mod entry;
mod run;
mod writer;

use std::{cmp::Reverse, io::ErrorKind, ops::RangeInclusive, sync::Arc};

use itertools::{Itertools, izip};
use parking_lot::RwLock;
use quorumpay_crypto::{HashBatch, sha256};
use quorumpay_protocol::{Address, Partition, Slot, recovery::ArchiveCursor};
use quorumpay_storage::Disk;

use self::run::{RUN_SUFFIX, Run, Span};
pub use self::{
    entry::{Entry, Key, Kind},
    run::{Order, merge_in_order},
    writer::IndexWriter,
};
use super::{
    Position, Result,
    log::{LogEntry, RecordLog},
};
use crate::vote_time::SortedVotes;

/// A vote time in milliseconds, and a position. A history is in this order.
pub type DatedPosition = (u64, Position);

pub const LAST_DATED_POSITION: DatedPosition = (u64::MAX, Position(u64::MAX));

pub struct Indexes {
    disk: Arc<dyn Disk>,
    /// A secret, because anyone can choose a recipient, and so could search for one that shares a public
    /// hash with another account.
    salt: [u8; 16],
    /// In the order of their records, without overlap. A reader keeps the list that it has started with.
    runs: RwLock<Arc<[Arc<Run>]>>,
}

impl Indexes {
    /// Opens the files that cover `log` from its start without a hole, and deletes the others. Returns
    /// where they end. If a file belongs to another log, it fails and deletes nothing.
    pub fn open(disk: Arc<dyn Disk>, log: &RecordLog) -> Result<(Self, ArchiveCursor)> {
        let (mut end, mut names) = (*log.lock_start(), disk.list_files()?);
        names.retain(|name| name.contains(RUN_SUFFIX));
        let mut candidates = Vec::new();
        for name in names.iter().filter(|name| name.ends_with(RUN_SUFFIX)) {
            let Some(run) = Run::open(&*disk, name)? else {
                tracing::warn!("rebuilding the indexes from {name}, which is damaged");
                continue;
            };
            log.check_indexed_end(run.span.end)?;
            candidates.push(run);
        }
        candidates.sort_by_key(|run| (run.span.first, Reverse(run.span.get_end())));
        let mut runs: Vec<Arc<Run>> = Vec::new();
        for run in candidates {
            let (Span { first, salt, .. }, count) = (run.span, end.get_record_count());
            let is_adjacent =
                runs.last().map_or(first <= count, |last| first == count && last.span.salt == salt);
            if is_adjacent && run.span.get_end() > count {
                end = run.span.end;
                runs.push(run.into());
            }
        }
        let used_names = runs.iter().map(|run| run.span.build_file_name()).collect_vec();
        for name in names.iter().filter(|name| !used_names.contains(name)) {
            disk.remove_file(name)?;
        }
        let salt = runs.first().map_or_else(rand::random, |run| run.span.salt);
        Ok((Self { disk, salt, runs: RwLock::new(runs.into()) }, end))
    }

    pub fn hash_account(&self, address: &Address) -> Key {
        self.hash_reference(address, &[])
    }

    /// Returns the key of the payments of `address` with `memo`, which is that of the account if it is empty.
    pub fn hash_reference(&self, address: &Address, memo: &[u8]) -> Key {
        Key::from_digest(&sha256(&[&self.salt, &address.0, memo]))
    }

    /// Returns the unsorted entries of the new transfers of the log entry `number`. An account outside
    /// `partition` gets only the debits by sequence, which detect duplicates.
    pub fn build_entries(&self, number: u64, entry: &LogEntry, partition: Partition) -> Vec<Entry> {
        let (record, first) = (&entry.record.record, Position::new(number, 0, 0));
        let build_id_entry =
            |id, kind, position| Entry { key: Key::from_id(id), kind, number: 0, position };
        let mut entries = Vec::with_capacity(5 * record.transfers.len() + 1);
        entries.push(build_id_entry(&entry.listed_id.0, Kind::RecordId, first));
        let (votes, mut hashes) = (SortedVotes::new(&record.votes), HashBatch::default());
        // For each hash, the position and the one or two entries that have it as their key.
        let mut values = Vec::with_capacity(2 * record.transfers.len());
        let mut add_key = |address: &Address, memo: &[u8], position, first, second| {
            hashes.push(&[&self.salt, &address.0, memo]);
            values.push((position, [Some(first), second]));
        };
        let transfers = izip!(0.., record.indexes.iter(), &record.transfers, &entry.record.ids);
        for (index, leaf_index, transfer, id) in
            transfers.filter(|(i, ..)| entry.new_transfers.contains(*i))
        {
            let last = Position::new(number, index, transfer.count_outputs().saturating_sub(1));
            entries.push(build_id_entry(&id.0, Kind::TransferId, last));
            let (Slot { sender, sequence }, time_ms) =
                (transfer.get_slot(), votes.find_median_time_ms(leaf_index));
            let (debit, credit) = ((Kind::DatedDebit, time_ms), (Kind::DatedCredit, time_ms));
            let has_sender = partition.contains_account(sender);
            add_key(
                sender,
                &[],
                last,
                (Kind::Debit, sequence.0),
                (has_sender && transfer.count_outputs() > 0).then_some(debit),
            );
            for (output_index, output) in transfer.get_outputs().iter().enumerate() {
                let (position, memo) = (last.with_output(output_index), output.memo.as_bytes());
                if partition.contains_account(&output.recipient) {
                    add_key(&output.recipient, &[], position, (Kind::Credit, 0), Some(credit));
                    if !memo.is_empty() {
                        add_key(&output.recipient, memo, position, credit, None);
                    }
                }
                if has_sender && !memo.is_empty() {
                    add_key(sender, memo, position, debit, None);
                }
            }
        }
        for (digest, (position, values)) in hashes.finish().iter().zip(values) {
            let key = Key::from_digest(digest);
            entries.extend(values.into_iter().flatten().map(|(kind, number)| Entry {
                key,
                kind,
                number,
                position,
            }));
        }
        entries
    }

    /// Iterates over the entries of `key` and `kind` in `range`, which may include expired ones.
    pub fn iter_entries(
        &self,
        key: Key,
        kind: Kind,
        range: RangeInclusive<DatedPosition>,
        order: Order,
    ) -> impl Iterator<Item = Result<DatedPosition>> + use<> {
        let (runs, range) = (self.runs.read().clone(), build_range(key, kind, range));
        let iterators = runs.iter().map(|run| run.iter_range(range.clone(), order)).collect_vec();
        merge_in_order(iterators, order).map_ok(|entry| (entry.number, entry.position))
    }

    /// Iterates over the positions of `key`, `kind` and `number`, from the newest run to the oldest.
    pub fn iter_matches(
        &self,
        key: Key,
        kind: Kind,
        number: u64,
    ) -> impl Iterator<Item = Result<Position>> + use<> {
        let range = build_range(key, kind, (number, Position(0))..=(number, Position(u64::MAX)));
        let runs = self.runs.read().clone();
        let entries = (0..runs.len())
            .rev()
            .flat_map(move |index| runs[index].iter_range(range.clone(), Order::Ascending));
        entries.map_ok(|entry| entry.position)
    }

    /// Returns the first `limit` credits of `account` within `positions`. It reads only their runs.
    pub fn list_credits(
        &self,
        account: Key,
        positions: RangeInclusive<Position>,
        order: Order,
        limit: usize,
    ) -> Result<Vec<Position>> {
        let (runs, (first, last)) = (self.runs.read().clone(), positions.into_inner());
        let overlapping = runs.iter().filter(|run| {
            run.span.first <= last.get_record_number()
                && first.get_record_number() < run.span.get_end()
        });
        let range = build_range(account, Kind::Credit, (0, first)..=(0, last));
        let entries = run::iter_in_order(overlapping, order)
            .flat_map(|run| run.iter_range(range.clone(), order));
        entries.map_ok(|entry| entry.position).take(limit).collect()
    }

    /// Counts the credits of `account` from `first` without reading them, up to the first run that has no
    /// ranks. Returns the position at which it has stopped, and the count.
    pub fn count_credits(&self, account: Key, first: Position) -> Result<(Position, u64)> {
        let (runs, mut next, mut count) = (self.runs.read().clone(), first, 0);
        for run in runs.iter().filter(|run| first.get_record_number() < run.span.get_end()) {
            let end = Position::new(run.span.get_end(), 0, 0);
            let range = build_range(account, Kind::Credit, (0, next)..=(0, end));
            let Some(low) = run.count_entries_before(*range.start())? else { break };
            let Some(high) = run.count_entries_before(*range.end())? else { break };
            (next, count) = (end, count + high - low);
        }
        Ok((next, count))
    }

    /// Deletes the files whose records are all before `start`, which is durable.
    pub fn delete_expired_runs(&self, start: u64) -> Result<()> {
        self.replace_runs(
            |run| run.span.get_end() <= start && run.get_buffered_entries().is_none(),
            None,
        )
    }

    /// Publishes `run` in place of those whose records it has.
    fn publish_run(&self, run: Arc<Run>) -> Result<()> {
        let numbers = run.span.first..run.span.get_end();
        self.replace_runs(|old| numbers.contains(&old.span.first), Some(run))
    }

    fn replace_runs(
        &self,
        is_obsolete: impl Fn(&Run) -> bool,
        new: Option<Arc<Run>>,
    ) -> Result<()> {
        let mut runs = self.runs.write();
        let (obsolete, mut kept): (Vec<_>, Vec<_>) =
            runs.iter().cloned().partition(|run| is_obsolete(run));
        kept.extend(new);
        kept.sort_by_key(|run| run.span.first);
        *runs = kept.into();
        drop(runs);
        for run in obsolete.iter().filter(|run| run.get_buffered_entries().is_none()) {
            match self.disk.remove_file(&run.span.build_file_name()) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }
}

fn build_range(
    key: Key,
    kind: Kind,
    range: RangeInclusive<DatedPosition>,
) -> RangeInclusive<Entry> {
    let build_entry = |(number, position)| Entry { key, kind, number, position };
    build_entry(*range.start())..=build_entry(*range.end())
}
