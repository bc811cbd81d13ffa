//! The incarnations that this validator's watermark has recorded, and the choice of the next one.
//!
//! A log that returns during a recovery resumes in the highest incarnation that the recovery has
//! announced, which perhaps no honest validator has seen. So incarnations form ranges. A recovery that
//! completes at the start of a range gives the range to its watermark, with which alone a validator votes
//! in the later incarnations of it. Any other recovery completes at the start of a new range, and thereby
//! fences all of the previous one. The model's `protocol/resumption.rs` is the specification.

use quorumpay_protocol::Incarnation;

/// A watermark that exhausts its range starts another, and a `u32` holds four million ranges.
const RANGE_LENGTH: u32 = 1000;

pub(super) struct IncarnationRange {
    /// The highest incarnation announced in the range, or `None` if the watermark owns no range.
    pub recorded: Option<Incarnation>,
}

impl IncarnationRange {
    /// Returns the incarnation of an attempt's first round: the successor of `highest_seen` and of all
    /// recorded ones, unless none is left.
    ///
    /// It is recorded only within the watermark's range, because any other may hide the announcement
    /// of a replacement host that has voted.
    pub fn choose_incarnation(&mut self, highest_seen: Incarnation) -> Option<Incarnation> {
        let owned = self.recorded.filter(|recorded| *recorded >= highest_seen);
        let next = Incarnation(owned.unwrap_or(highest_seen).0.checked_add(1)?);
        if owned.is_some() && !is_range_start(next) {
            self.recorded = Some(next);
        }
        Some(next)
    }
}

pub(super) fn is_range_start(incarnation: Incarnation) -> bool {
    incarnation.0.is_multiple_of(RANGE_LENGTH)
}

/// Returns the start of the range after that of `incarnation`, unless none is left.
pub(super) fn compute_next_range_start(incarnation: Incarnation) -> Option<Incarnation> {
    incarnation.0.checked_add(1)?.checked_next_multiple_of(RANGE_LENGTH).map(Incarnation)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_range_starts_above_the_incarnation() {
        for (incarnation, expected) in [(1, Some(1000)), (1000, Some(2000)), (u32::MAX - 1, None)] {
            let start = compute_next_range_start(Incarnation(incarnation));
            assert_eq!(start, expected.map(Incarnation));
        }
    }

    #[test]
    fn only_a_successor_within_the_range_is_recorded() {
        for (recorded, highest_seen, expected_choice, expected_recorded) in [
            (Some(0), 0, Some(1), Some(1)),
            (Some(1002), 1000, Some(1003), Some(1003)),
            (Some(1), 2, Some(3), Some(1)),
            (Some(1), 1000, Some(1001), Some(1)),
            (Some(999), 0, Some(1000), Some(999)),
            (None, 0, Some(1), None),
            (None, u32::MAX, None, None),
        ] {
            let mut range = IncarnationRange { recorded: recorded.map(Incarnation) };
            let choice = range.choose_incarnation(Incarnation(highest_seen));
            let expected = [expected_choice, expected_recorded].map(|value| value.map(Incarnation));
            assert_eq!([choice, range.recorded], expected, "{recorded:?}, {highest_seen}");
        }
    }
}
