//! The votes of recent batches, converted to base64 once for all replies and for `/v1/votes`.
//!
//! One batch can have several sets of votes, so a set is identified by its own hash.

use std::num::NonZeroUsize;

use lru::LruCache;
use parking_lot::Mutex;
use quorumpay_crypto::sha256;
use quorumpay_protocol::VoteList;

use super::schema::{Bytes32, VoteEncoding, Votes};

/// At 40 validators and 200 batches per second, the base64 text of the last 55 seconds.
const MAX_CACHED_BYTES: usize = 32 << 20;
/// The lists whose replies may still be written: 160 ms of batches.
const MAX_RECENT_LISTS: NonZeroUsize = NonZeroUsize::new(32).unwrap();

#[derive(Clone)]
pub struct EncodedVotes {
    pub id: Bytes32,
    pub votes: Votes,
}

pub struct VoteCache(Mutex<Entries>);

struct Entries {
    votes_by_id: LruCache<Bytes32, Votes>,
    byte_count: usize,
    /// By the address of a list, which no other can have while the entry holds it.
    recent_ids: LruCache<(usize, VoteEncoding), (VoteList, Bytes32)>,
}

impl Default for VoteCache {
    fn default() -> Self {
        Self(Mutex::new(Entries {
            votes_by_id: LruCache::unbounded(),
            byte_count: 0,
            recent_ids: LruCache::new(MAX_RECENT_LISTS),
        }))
    }
}

impl VoteCache {
    /// Returns the encoding of `votes`, which the certificates of one record share.
    pub fn encode_votes(&self, votes: &VoteList, encoding: VoteEncoding) -> EncodedVotes {
        let Entries { votes_by_id, byte_count, recent_ids } = &mut *self.0.lock();
        let hash_votes = || (votes.clone(), Bytes32(sha256(&[&encoding.encode_votes(votes)])));
        let &(_, id) = recent_ids.get_or_insert((votes.as_ptr().addr(), encoding), hash_votes);
        if let Some(votes) = votes_by_id.get(&id) {
            return EncodedVotes { id, votes: votes.clone() };
        }
        let votes = Votes::new(&encoding.encode_votes(votes));
        *byte_count += votes.0.len();
        while *byte_count > MAX_CACHED_BYTES
            && let Some((_, oldest)) = votes_by_id.pop_lru()
        {
            *byte_count -= oldest.0.len();
        }
        votes_by_id.put(id, votes.clone());
        EncodedVotes { id, votes }
    }

    pub fn find_votes(&self, id: &Bytes32) -> Option<Votes> {
        self.0.lock().votes_by_id.peek(id).cloned()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quorumpay_protocol::{ValidatorIndex, Vote, VoteBody};

    use super::*;

    fn build_votes(timestamp_ms: u64) -> VoteList {
        let refused = [1, 5, 9].into_iter().collect();
        let body = VoteBody { timestamp_ms, refused, ..VoteBody::default() };
        vec![Vote { signer: ValidatorIndex(0), body, signature: [0; 64] }; 256].into()
    }

    #[test]
    fn id_is_the_hash_of_the_list_in_the_requested_encoding() {
        let cache = VoteCache::default();
        // Each list is freed before the next, whose allocation could therefore have the same address.
        for votes in (0..2 * MAX_RECENT_LISTS.get() as u64).map(build_votes) {
            for encoding in [VoteEncoding::Shared, VoteEncoding::Expanded] {
                let expected = sha256(&[&encoding.encode_votes(&votes)]);
                assert_eq!(cache.encode_votes(&votes, encoding).id.0, expected);
            }
        }
    }

    #[test]
    fn cache_encodes_once_and_evicts_the_least_recently_used() {
        let cache = VoteCache::default();
        let votes = build_votes(0);
        let first = cache.encode_votes(&votes, VoteEncoding::Shared);
        assert!(Arc::ptr_eq(
            &first.votes.0,
            &cache.encode_votes(&votes, VoteEncoding::Shared).votes.0
        ));
        let second = cache.encode_votes(&build_votes(1), VoteEncoding::Shared);
        let capacity = (MAX_CACHED_BYTES / first.votes.0.len()) as u64;
        for timestamp_ms in 2..capacity / 2 {
            cache.encode_votes(&build_votes(timestamp_ms), VoteEncoding::Shared);
        }
        assert_eq!(cache.encode_votes(&build_votes(0), VoteEncoding::Shared).id, first.id);
        for timestamp_ms in capacity / 2..capacity + 2 {
            cache.encode_votes(&build_votes(timestamp_ms), VoteEncoding::Shared);
        }
        assert!(cache.find_votes(&second.id).is_none());
        assert_eq!(cache.find_votes(&first.id).unwrap().0, first.votes.0);
    }
}
