//! The incarnations that this validator's watermark has recorded, and the choice of the next one.
//!
//! A log that returns during a recovery resumes in the highest incarnation that the recovery has
//! announced, which perhaps no honest validator has seen. So incarnations form ranges. A recovery that
//! completes at the start of a range gives the range to its watermark, which alone announces the later
//! incarnations in it. Any other attempt starts a new range, and thereby fences all of the previous
//! one. The model's `protocol/resumption.rs` is the specification.

use quorumpay_protocol::Incarnation;

/// A watermark that exhausts its range starts another, and a `u32` holds four million ranges.
const RANGE_LENGTH: u32 = 1000;

pub(super) struct IncarnationRange {
    /// The highest incarnation announced in the range, or `None` if the watermark owns no range.
    pub recorded: Option<Incarnation>,
}

impl IncarnationRange {
    /// Returns an incarnation above `highest_seen` and all recorded ones, unless none is left.
    ///
    /// The start of a range is not recorded, because it may hide the announcement of a replacement
    /// host that has voted.
    pub fn choose_incarnation(&mut self, highest_seen: Incarnation) -> Option<Incarnation> {
        let owned = self.recorded.filter(|recorded| *recorded >= highest_seen);
        let next = owned.unwrap_or(highest_seen).0.checked_add(1)?;
        if owned.is_none() || next.is_multiple_of(RANGE_LENGTH) {
            return next.checked_next_multiple_of(RANGE_LENGTH).map(Incarnation);
        }
        Some(*self.recorded.insert(Incarnation(next)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_successor_within_the_range_is_recorded() {
        for (recorded, highest_seen, expected_choice, expected_recorded) in [
            (Some(0), 0, Some(1), Some(1)),
            (Some(1002), 1000, Some(1003), Some(1003)),
            (Some(1), 2, Some(1000), Some(1)),
            (Some(1), 1000, Some(2000), Some(1)),
            (Some(999), 0, Some(1000), Some(999)),
            (None, 0, Some(1000), None),
            (None, u32::MAX - 1, None, None),
        ] {
            let mut range = IncarnationRange { recorded: recorded.map(Incarnation) };
            let choice = range.choose_incarnation(Incarnation(highest_seen));
            let expected = [expected_choice, expected_recorded].map(|value| value.map(Incarnation));
            assert_eq!([choice, range.recorded], expected, "{recorded:?}, {highest_seen}");
        }
    }
}
