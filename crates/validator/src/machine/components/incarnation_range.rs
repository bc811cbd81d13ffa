//! The incarnations that this validator's watermark has recorded, and the choice of the next one.
//!
//! A log that returns during a recovery resumes in the highest incarnation that the watermark has recorded,
//! which perhaps no honest validator has seen. But a quorum has confirmed its predecessor, so a recovery
//! fences it by adding 2 to the highest confirmed one, even if its own watermark is an old copy.
//!
//! Incarnations form ranges. A recovery whose watermark lacks the confirmed incarnation completes at the
//! start of a new range, and gives that range to its watermark. The model's `protocol/resumption.rs` is
//! the specification.

use quorumpay_protocol::Incarnation;

/// A watermark that exhausts its range starts another, and a `u32` holds four million ranges.
const RANGE_LENGTH: u32 = 1000;

pub(super) struct IncarnationRange {
    /// The highest incarnation announced in the range, or `None` if the watermark owns no range.
    pub recorded: Option<Incarnation>,
}

impl IncarnationRange {
    /// Returns the incarnation to announce after a quorum has confirmed `confirmed`, unless none is left.
    ///
    /// That is its successor only within the watermark's range. The start of a new range is not recorded,
    /// because it may hide the announcement of a replacement host that has voted.
    pub fn choose_incarnation(&mut self, confirmed: Incarnation) -> Option<Incarnation> {
        let next =
            Incarnation::new(confirmed.get_key_version(), confirmed.get_count().checked_add(1)?);
        if self.recorded != Some(confirmed) || is_range_start(next) {
            return compute_next_range_start(confirmed);
        }
        self.recorded = Some(next);
        Some(next)
    }
}

pub(super) fn is_range_start(incarnation: Incarnation) -> bool {
    incarnation.get_count().is_multiple_of(RANGE_LENGTH)
}

/// Returns the start of the range after that of `incarnation`, unless none is left.
fn compute_next_range_start(incarnation: Incarnation) -> Option<Incarnation> {
    let count = incarnation.get_count().checked_add(1)?.checked_next_multiple_of(RANGE_LENGTH)?;
    Some(Incarnation::new(incarnation.get_key_version(), count))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_range_starts_above_the_incarnation() {
        for (incarnation, expected) in [(1, Some(1000)), (1000, Some(2000)), (u32::MAX - 1, None)] {
            let start = compute_next_range_start(Incarnation(incarnation.into()));
            assert_eq!(start, expected.map(Incarnation));
        }
    }

    #[test]
    fn only_a_successor_within_the_range_is_recorded() {
        for (recorded, confirmed, expected_choice, expected_recorded) in [
            (Some(0), 0, Some(1), Some(1)),
            (Some(1002), 1002, Some(1003), Some(1003)),
            (Some(1), 2, Some(1000), Some(1)),
            (Some(1), 1000, Some(2000), Some(1)),
            (Some(999), 999, Some(1000), Some(999)),
            (None, 0, Some(1000), None),
            (None, u32::MAX.into(), None, None),
        ] {
            let mut range = IncarnationRange { recorded: recorded.map(Incarnation) };
            let choice = range.choose_incarnation(Incarnation(confirmed));
            let expected = [expected_choice, expected_recorded].map(|value| value.map(Incarnation));
            assert_eq!([choice, range.recorded], expected, "{recorded:?}, {confirmed}");
        }
    }
}
