//! Computes and stores the rows of one cut from the validator's own data, in short steps on a worker.

use std::time::Duration;

use anyhow::{Result, ensure};
use quorumpay_checkpoint::{CheckpointWriter, UncertifiedFile};
use quorumpay_ledger::{CutError, CutState, Ledger, RowSorter};
use quorumpay_protocol::{
    Amount, ArchivePosition,
    checkpoint::{Checkpoint, CheckpointCertificate, CheckpointVersion, Cut, CutAnswer, CutQuery},
    limits::MAX_LIST_LENGTH,
};

use super::{
    archives::Archives,
    cut_reader::{CutReader, ReadProgress, STEP_BYTES},
};

/// Paces rows of 45 bytes to 32 MB/s: a sixth of a slow disk, like a snapshot.
const WRITE_DURATION_PER_ROW: Duration = Duration::from_nanos(1400);
/// Paces the archive passes and the sort to about half of a core.
const ARCHIVE_STEP_INTERVAL: Duration = Duration::from_millis(8);
const SORT_STEP_INTERVAL: Duration = Duration::from_millis(5);
/// An address, a balance of 10 bytes, and counts of 3 bytes each.
const RESERVED_BYTES_PER_ROW: u64 = 48;

#[derive(Debug, thiserror::Error)]
#[error("the disk has {free_bytes} bytes free, expected {required_bytes}")]
pub(crate) struct InsufficientSpace {
    free_bytes: u64,
    required_bytes: u64,
}

enum Stage {
    /// The copy has the records up to `end` in some of its pages.
    Undoing {
        position: ArchivePosition,
        end: ArchivePosition,
    },
    Reading(CutReader),
    Redoing {
        position: ArchivePosition,
    },
    Writing {
        sorter: RowSorter,
        writer: CheckpointWriter,
        row_count: u32,
        balance_sum: u128,
    },
}

pub(crate) struct Builder {
    cut: Cut,
    state: CutState,
    stage: Stage,
    archives: Archives,
    supply: Amount,
    /// The free space that the file needs, so that writing it does not stop the validator's votes.
    required_free_bytes: u64,
    /// `state` knows the accounts of the records before this position.
    known_end: ArchivePosition,
    /// The cut includes every own record before this position.
    covered_end: ArchivePosition,
    answer: Option<CutAnswer>,
}

/// The durable rows of a cut.
pub(crate) struct ComputedRows {
    pub checkpoint: Checkpoint,
    pub file: UncertifiedFile,
    /// The checkpoint includes every own record before this position.
    pub covered_end: ArchivePosition,
}

pub(crate) enum BuildProgress {
    /// The next step is due this long after the start of the last.
    Continuing(Box<Builder>, Duration),
    /// The next step is due after [`Builder::set_answer`].
    Needs(Box<Builder>, CutQuery),
    Complete(Box<ComputedRows>),
}

/// The result of a job for a checkpoint.
pub(crate) enum CheckpointResult {
    /// A step of the attempt with this serial number.
    Step(u64, anyhow::Result<BuildProgress>),
    Verified(Box<CheckpointCertificate>),
    /// The file is durable, and includes every own record before the position.
    Stored(Checkpoint, ArchivePosition),
    None,
}

impl Builder {
    /// Continues with a `state` that has just copied the last page of `ledger`.
    pub fn new(
        cut: Cut,
        state: CutState,
        ledger: &Ledger,
        archives: Archives,
        min_free_bytes: u64,
    ) -> Self {
        let (position, end) =
            (state.get_base_position(), ledger.get_log().get_archive_cursor().position);
        Self {
            cut,
            state,
            stage: Stage::Undoing { position, end },
            archives,
            supply: ledger.get_network().get_file().genesis.supply,
            required_free_bytes: min_free_bytes.saturating_add(estimate_checkpoint_bytes(ledger)),
            known_end: position,
            covered_end: position,
            answer: None,
        }
    }

    /// Lets the next step read every record that `ledger` has archived.
    pub fn observe_ledger(&mut self, ledger: &Ledger) {
        if !matches!(self.stage, Stage::Writing { .. }) {
            self.state.refresh_accounts(ledger);
            self.known_end = ledger.get_log().get_archive_cursor().position;
        }
    }

    pub fn set_answer(&mut self, answer: CutAnswer) {
        self.answer = Some(answer);
    }

    pub fn run_step(mut self: Box<Self>) -> Result<BuildProgress> {
        let Self {
            cut,
            state,
            stage,
            archives,
            required_free_bytes,
            known_end,
            covered_end,
            answer,
            ..
        } = &mut *self;
        let readable_end = (*known_end).min(ArchivePosition(archives.records.get_length()));
        let mut interval = Duration::ZERO;
        match stage {
            Stage::Undoing { position, end } if *position < *end => {
                visit_records(archives, position, *end, |position, payload| {
                    state.undo_record(position, payload)
                })?;
                interval = ARCHIVE_STEP_INTERVAL;
            }
            Stage::Undoing { .. } => {
                state.check_base()?;
                *stage = Stage::Reading(CutReader::new(cut, state, &archives.records));
            }
            Stage::Reading(reader) => {
                if let Some(answer) = answer.take() {
                    reader.add_answer(state, answer)?;
                }
                match reader.run_step(state, &archives.records, readable_end)? {
                    ReadProgress::Continuing => interval = ARCHIVE_STEP_INTERVAL,
                    ReadProgress::Needs(query) => return Ok(BuildProgress::Needs(self, query)),
                    ReadProgress::Complete => {
                        *stage = Stage::Redoing { position: state.get_base_position() }
                    }
                }
            }
            // This waits for any transfer of the cut that the validator has yet to apply.
            Stage::Redoing { position } if !state.is_complete() => {
                visit_records(archives, position, readable_end, |position, payload| {
                    *covered_end +=
                        u64::from(state.redo_record(payload)? && position == *covered_end);
                    Ok(())
                })?;
                interval = ARCHIVE_STEP_INTERVAL;
            }
            Stage::Redoing { .. } => {
                if archives.checkpoints.get_free_bytes()? < *required_free_bytes {
                    drop(archives.checkpoints.take_removed_files());
                    drop(archives.checkpoints.remove_download());
                }
                let (free_bytes, required_bytes) =
                    (archives.checkpoints.get_free_bytes()?, *required_free_bytes);
                ensure!(
                    free_bytes >= required_bytes,
                    InsufficientSpace { free_bytes, required_bytes }
                );
                let (sorter, writer) =
                    (state.take_sorter()?, archives.checkpoints.create_writer()?);
                *stage = Stage::Writing { sorter, writer, row_count: 0, balance_sum: 0 };
            }
            Stage::Writing { sorter, writer, row_count, balance_sum } => {
                if sorter.sort_run() {
                    return Ok(BuildProgress::Continuing(self, SORT_STEP_INTERVAL));
                }
                let rows = sorter.take_chunk();
                if rows.is_empty() {
                    return self.finish_rows();
                }
                writer.append_rows(&rows)?;
                *row_count += rows.len() as u32;
                *balance_sum +=
                    rows.iter().map(|row| u128::from(row.state.balance.0)).sum::<u128>();
                interval = WRITE_DURATION_PER_ROW * rows.len() as u32;
            }
        }
        Ok(BuildProgress::Continuing(self, interval))
    }

    fn finish_rows(self) -> Result<BuildProgress> {
        let Self { cut, stage, supply, covered_end, .. } = self;
        let Stage::Writing { writer, row_count, balance_sum, .. } = stage else {
            unreachable!("only the last stage finishes");
        };
        ensure!(
            balance_sum == supply.0.into(),
            "the balances add up to {balance_sum} units, expected {}",
            supply.0
        );
        let file = writer.finish()?;
        let checkpoint = Checkpoint {
            version: CheckpointVersion::V0,
            time_s: cut.turn_start_ms / 1000,
            transfer_count: cut.transfer_count,
            row_count,
            supply,
            root: file.get_root(),
        };
        Ok(BuildProgress::Complete(ComputedRows { checkpoint, file, covered_end }.into()))
    }
}

/// Returns the disk space to reserve for a checkpoint of `ledger`.
pub(crate) fn estimate_checkpoint_bytes(ledger: &Ledger) -> u64 {
    ledger.get_counts().accounts * RESERVED_BYTES_PER_ROW
}

/// Advances `position` towards `end` by one step's records, as far as they are committed.
fn visit_records(
    archives: &Archives,
    position: &mut ArchivePosition,
    end: ArchivePosition,
    mut visit: impl FnMut(ArchivePosition, &[u8]) -> Result<(), CutError>,
) -> Result<()> {
    let limit = MAX_LIST_LENGTH.min(position.count_records_until(end) as usize);
    archives.records.visit_payloads(position.0, limit, STEP_BYTES, |payload| {
        visit(*position, payload)?;
        *position += 1;
        Ok(())
    })
}
