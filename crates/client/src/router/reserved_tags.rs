//! Tags for operations that have waited before their submission. The backlog and the gateway serve the lowest tag
//! first, so such a tag keeps a position in the order of arrival.
//!
//! | operation | tag |
//! | --- | --- |
//! | the retry of a transfer, a preflight or a proposal that timed out as shed | the same |
//! | the transfer after a delayed preflight, and an account's step after a delayed transfer | the next |

use std::{
    hash::{BuildHasher, Hasher},
    mem,
    time::Duration,
};

use foldhash::{HashMap, quality::FixedState};
use quorumpay_protocol::Slot;

use crate::Operation;

/// The distance between the tags of new operations. Those between them are for their successors.
pub const TAG_STEP: u64 = 256;
/// A tag is kept for one or two of these. It exceeds a wallet's longest backoff.
const GENERATION_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ReservedTags {
    /// By the hash of a subject or a slot: the current generation, and the previous one. Never iterated.
    generations: [HashMap<u64, u64>; 2],
    generation_end: Duration,
}

impl ReservedTags {
    /// Reserves `tag` for the retry of `operation`, if that is a step of a payment. Any other subject names only an
    /// account, and a late reply without a proof, such as an acknowledgment, would answer another operation.
    pub fn reserve_retry(&mut self, now: Duration, operation: &Operation, tag: u64) {
        if matches!(
            operation,
            Operation::Submit { .. } | Operation::Preflight(_) | Operation::ProposeInBatch(_)
        ) {
            self.insert_tag(now, hash_subject(operation), tag);
        }
    }

    /// Reserves a tag for what follows the result of the delayed `operation` with `tag`. An account makes one transfer
    /// at a time, so its waiting payments would otherwise each cross the whole backlog.
    pub fn reserve_successor(&mut self, now: Duration, operation: &Operation, tag: u64) {
        let slot = operation.get_next_payment_slot();
        if let Some(slot) = slot.filter(|_| tag % TAG_STEP < TAG_STEP - 1) {
            self.insert_tag(now, hash_slot(slot), tag + 1);
        }
    }

    pub fn take_tag(&mut self, now: Duration, operation: &Operation) -> Option<u64> {
        self.expire_tags(now);
        self.generations.iter_mut().filter(|tags| !tags.is_empty()).find_map(|tags| {
            tags.remove(&hash_subject(operation))
                .or_else(|| tags.remove(&hash_slot(operation.get_payment_slot()?)))
        })
    }

    fn insert_tag(&mut self, now: Duration, key: u64, tag: u64) {
        self.expire_tags(now);
        self.generations[0].insert(key, tag);
    }

    fn expire_tags(&mut self, now: Duration) {
        if now >= self.generation_end {
            let [current, _] = mem::take(&mut self.generations);
            if now < self.generation_end + GENERATION_DURATION {
                self.generations[1] = current;
            }
            self.generation_end = now + GENERATION_DURATION;
        }
    }
}

fn hash_subject(operation: &Operation) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    operation.hash_subject(&mut hasher);
    hasher.finish()
}

fn hash_slot(slot: Slot) -> u64 {
    FixedState::default().hash_one(slot)
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn certificate_does_not_get_the_tag_of_another_of_its_sender() {
        let (test, mut tags) = (TestNetwork::new(4, &[10]), ReservedTags::default());
        let [first, second] = [0, 1].map(|sequence| {
            let transfer = test.sign_transfer(0, sequence, &[(0, 1)]);
            Operation::SubmitCertificate(test.certify_transfer(&transfer).into())
        });
        tags.reserve_retry(Duration::ZERO, &first, 7);
        assert_eq!(tags.take_tag(Duration::ZERO, &second), None);
    }
}
