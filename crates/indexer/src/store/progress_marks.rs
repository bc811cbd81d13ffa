//! Translates between a position in this log and a time, which every indexer understands.
//!
//! Two quorums share an honest validator. So a transfer that a quorum had applied at some time is in
//! every log that has what a quorum listed at that time. A reader that has passed that part of one log can
//! skip the records of another log that were confirmed by then. A payment's date would not do: a
//! certificate can reach the validators at any time after its votes.

use std::sync::atomic::Ordering::Relaxed;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_service::read_unix_time;

use super::{HistoryStore, Result, log::RecordLog};

const MARKS_KEY: &str = "progress_marks";
/// Covers the errors of synchronized clocks, and a validator's delay between applying and listing.
const TIME_MARGIN_MS: u64 = 2000;
/// Marks are thinned to an eighth of their distance from the newest, so a log has at most about 400.
const PRECISION_DIVISOR: u64 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Mark {
    record_count: u64,
    time_ms: u64,
}

/// Both lists are in the order of their record counts. A lost mark only causes more repeats.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProgressMarks {
    /// The first `record_count` records have every transfer that a quorum had applied at `time_ms`.
    complete: Vec<Mark>,
    /// A quorum had applied the first `record_count` records at `time_ms`.
    confirmed: Vec<Mark>,
}

impl ProgressMarks {
    /// `time_ms` must not be after the start of the lists that the first `record_count` records cover.
    pub fn mark_complete(&mut self, record_count: u64, time_ms: u64) {
        let replaced = self.complete.pop_if(|last| last.record_count == record_count);
        let previous = replaced.or(self.complete.last().copied()).unwrap_or_default();
        append_mark(&mut self.complete, record_count, time_ms.max(previous.time_ms));
    }

    /// `time_ms` must not be before the confirmation of the first `record_count` records.
    pub fn mark_confirmed(&mut self, record_count: u64, time_ms: u64) {
        if record_count > self.confirmed.last().map_or(0, |last| last.record_count) {
            append_mark(&mut self.confirmed, record_count, time_ms);
        }
    }

    /// Returns a time up to which the first `record_count` records are complete.
    pub(super) fn find_complete_time_ms(&self, record_count: u64) -> u64 {
        let mark = self.complete.iter().rfind(|mark| mark.record_count <= record_count);
        mark.map_or(0, |mark| mark.time_ms)
    }

    /// Returns how many records a reader may skip whose payments are complete up to `time_ms`.
    pub(super) fn count_delivered_records(&self, time_ms: u64) -> u64 {
        let is_delivered = |mark: &&Mark| mark.time_ms.saturating_add(TIME_MARGIN_MS) < time_ms;
        self.confirmed.iter().rfind(is_delivered).map_or(0, |mark| mark.record_count)
    }
}

fn append_mark(marks: &mut Vec<Mark>, record_count: u64, time_ms: u64) {
    marks.push(Mark { record_count, time_ms });
    let mut index = 1;
    while let Some([previous, _, next]) = marks.get(index - 1..index + 2) {
        let distance = record_count - next.record_count;
        match next.record_count - previous.record_count <= distance / PRECISION_DIVISOR {
            true => drop(marks.remove(index)),
            false => index += 1,
        }
    }
}

impl HistoryStore {
    /// Returns a cursor's `time_ms`, or 0 if that is in the future, which only a dishonest indexer claims.
    pub(super) fn check_complete_time(&self, time_ms: u64) -> u64 {
        let now_ms = self.network_time_ms.load(Relaxed).max(read_unix_time().as_millis() as u64);
        if time_ms <= now_ms + TIME_MARGIN_MS { time_ms } else { 0 }
    }
}

impl RecordLog {
    pub(super) fn load_progress_marks(&self) -> Result<ProgressMarks> {
        self.load_metadata(MARKS_KEY)
    }

    pub fn save_progress_marks(&self, marks: &ProgressMarks) -> Result<()> {
        self.save_metadata(MARKS_KEY, marks)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thinned_marks_never_overstate_progress_and_lose_at_most_an_eighth() {
        const END: u64 = 20_000;
        let mut marks = ProgressMarks::default();
        for count in 1..=END {
            marks.mark_complete(count, 1000 * count);
            marks.mark_confirmed(count, 1000 * count);
        }
        assert!(marks.complete.len() < 150, "{}", marks.complete.len());
        for count in 1..=END {
            let expected = count.saturating_sub((END - count) / PRECISION_DIVISOR)..=count;
            assert!(expected.contains(&(marks.find_complete_time_ms(count) / 1000)), "{count}");
            let actual = marks.count_delivered_records(1000 * count + TIME_MARGIN_MS + 1);
            assert!(expected.contains(&actual), "{count}");
        }
    }
}
