//! The date of a payment: the median timestamp of the votes that accept its transfer.

use itertools::Itertools;
use jiff::Timestamp;
use quorumpay_protocol::{FinalityProof, Vote, VoteBody};

/// Returns the `indexed_at` of a payment with `proof`, which must have been verified.
pub fn compute_vote_time(proof: &FinalityProof) -> Timestamp {
    to_timestamp(SortedVotes::new(&proof.votes).find_median_time_ms(proof.index.into()))
}

/// Saturates in the year 9999, which only more than f faulty validators can cause.
pub fn to_timestamp(time_ms: u64) -> Timestamp {
    Timestamp::from_millisecond(time_ms.try_into().unwrap_or(i64::MAX)).unwrap_or(Timestamp::MAX)
}

/// The verified votes of one batch, in the order of their timestamps.
pub struct SortedVotes<'a>(Vec<&'a VoteBody>);

impl<'a> SortedVotes<'a> {
    pub fn new(votes: &'a [Vote]) -> Self {
        Self(votes.iter().map(|vote| &vote.body).sorted_by_key(|body| body.timestamp_ms).collect())
    }

    /// Returns the median timestamp of the votes that accept the leaf `index`. They are at least
    /// 2f + 1, so it lies between the timestamps of two honest validators.
    pub fn find_median_time_ms(&self, index: usize) -> u64 {
        let mut accepting = self.0.iter().filter(|body| !body.refused.contains(index));
        let middle = accepting.clone().count() / 2;
        accepting.nth(middle).expect("a quorum accepts each certified transfer").timestamp_ms
    }
}
