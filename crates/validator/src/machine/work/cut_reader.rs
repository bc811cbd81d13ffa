//! Learns which transfers a cut adds to the base, from the end of the publisher's archive backwards.
//!
//! The own archive has most of those records under the same id, so only the others are fetched. The
//! search ends when the base and the records so far have the cut's transfer count. It holds one page
//! of ids and one answer at a time, and the publisher can prolong it only until its turn ends.

use std::{cmp::Ordering, collections::HashMap};

use anyhow::{Context, Result, bail, ensure};
use quorumpay_ledger::CutState;
use quorumpay_protocol::{
    ArchivePosition, RecordId,
    checkpoint::{Cut, CutAnswer, CutQuery},
    limits::MAX_LIST_LENGTH,
};
use quorumpay_storage::ArchiveReader;

/// The archive bytes of one step: about 20,000 transfers, or 5 ms.
pub(super) const STEP_BYTES: usize = 1 << 20;
/// The own ids before the base that are looked up too, because the two archives differ in order: 10 s
/// at 1,600 records per second.
const BASE_ID_COUNT: u64 = 1 << 14;
/// A reply has about 1 MB, so it rarely holds more records.
const MAX_FETCHED_RECORDS: usize = 512;

pub(super) struct CutReader {
    transfer_count: u64,
    /// The own archive's ids up to `own_end`, with their positions.
    own_positions: HashMap<RecordId, ArchivePosition>,
    own_end: ArchivePosition,
    /// The publisher's ids from this position on have been listed.
    listed_start: ArchivePosition,
    /// The listed records that are not in the cut yet, ascending by the publisher's position.
    listed: Vec<(ArchivePosition, RecordId)>,
}

/// The result of a step.
pub(super) enum ReadProgress {
    Continuing,
    Needs(CutQuery),
    Complete,
}

impl CutReader {
    pub fn new(cut: &Cut, state: &CutState, archive: &ArchiveReader) -> Self {
        let archive_start = ArchivePosition(archive.get_start().number);
        Self {
            transfer_count: cut.transfer_count,
            own_positions: HashMap::default(),
            own_end: state.get_base_position().saturating_sub(BASE_ID_COUNT).max(archive_start),
            listed_start: cut.archive_end,
            listed: Vec::new(),
        }
    }

    /// Takes the answer to the last query, and ignores any other.
    pub fn add_answer(&mut self, state: &mut CutState, answer: CutAnswer) -> Result<()> {
        match answer {
            // A publisher that has pruned the first of the requested ids starts later.
            CutAnswer::Ids { start, ids } if self.listed.is_empty() => {
                let id_count = start.count_records_until(self.listed_start);
                if (1..=ids.len() as u64).contains(&id_count) {
                    self.listed = (0..id_count).map(|offset| start + offset).zip(ids).collect();
                    self.listed_start = start;
                }
            }
            CutAnswer::Records { first, records }
                if self.listed.last().is_some_and(|(position, _)| *position == first) =>
            {
                for record in records.iter().take(self.listed.len()) {
                    let record = record.decode().context("a record of the publisher")?;
                    // A sender that has no account here yet may have one at the next attempt.
                    if record
                        .transfers
                        .iter()
                        .any(|transfer| state.include_slot(transfer.get_slot()).is_err())
                    {
                        break;
                    }
                    self.listed.pop();
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Includes listed records that the own archive has below `archive_end`.
    pub fn run_step(
        &mut self,
        state: &mut CutState,
        archive: &ArchiveReader,
        archive_end: ArchivePosition,
    ) -> Result<ReadProgress> {
        let new_count = self.own_end.count_records_until(archive_end) as usize;
        for (id, _) in archive.read_index(self.own_end.0, new_count)? {
            self.own_positions.insert(RecordId(id), self.own_end);
            self.own_end += 1;
        }
        let mut read_bytes = 0;
        for (_, id) in self.listed.extract_if(.., |(_, id)| self.own_positions.contains_key(id)) {
            let position = self.own_positions[&id];
            if position >= state.get_base_position() {
                let entry =
                    archive.read_entry(position.0)?.context("an indexed record is missing")?;
                state.include_record(&entry.payload)?;
                read_bytes += entry.payload.len();
            }
            if read_bytes >= STEP_BYTES {
                return Ok(ReadProgress::Continuing);
            }
        }
        match state.get_sequence_sum().cmp(&self.transfer_count.into()) {
            Ordering::Less => self.build_query().map(ReadProgress::Needs),
            Ordering::Equal => Ok(ReadProgress::Complete),
            Ordering::Greater => bail!("the cut lacks transfers from before the turn"),
        }
    }

    fn build_query(&self) -> Result<CutQuery> {
        if !self.listed.is_empty() {
            let positions = self.listed.iter().rev().map(|(position, _)| *position);
            return Ok(CutQuery::Records(positions.take(MAX_FETCHED_RECORDS).collect()));
        }
        let start = self.listed_start.saturating_sub(MAX_LIST_LENGTH as u64);
        ensure!(
            start < self.listed_start,
            "the publisher's archive has fewer than {} transfers",
            self.transfer_count
        );
        Ok(CutQuery::Ids { start, limit: start.count_records_until(self.listed_start) as u16 })
    }
}
