//! The tags of operations that timed out as shed. A caller's retry gets the same tag, and so keeps its position in
//! the backlog and at the gateway.

use std::{
    hash::{BuildHasher, Hasher},
    mem,
    time::Duration,
};

use foldhash::{HashMap, quality::FixedState};

use crate::Operation;

/// A tag is kept for one or two of these. It exceeds a wallet's longest backoff.
const GENERATION_DURATION: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ShedTags {
    /// By the hash of the operation's subject: the current generation, and the previous one. Never iterated.
    generations: [HashMap<u64, u64>; 2],
    generation_end: Duration,
}

impl ShedTags {
    pub fn insert_tag(&mut self, now: Duration, operation: &Operation, tag: u64) {
        self.expire_tags(now);
        self.generations[0].insert(compute_key(operation), tag);
    }

    pub fn take_tag(&mut self, now: Duration, operation: &Operation) -> Option<u64> {
        self.expire_tags(now);
        let mut generations = self.generations.iter_mut().filter(|tags| !tags.is_empty());
        generations.find_map(|tags| tags.remove(&compute_key(operation)))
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

fn compute_key(operation: &Operation) -> u64 {
    let mut hasher = FixedState::default().build_hasher();
    operation.hash_subject(&mut hasher);
    hasher.finish()
}
