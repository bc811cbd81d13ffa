//! The votes of recent batches, encoded once for all replies and for `/v1/votes`.
//!
//! One batch can have several sets of votes, so a set is identified by its own hash.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use quorumpay_crypto::sha256;
use quorumpay_protocol::{Vote, codec};

use super::schema::{Bytes32, Votes};

/// At 40 validators and 200 batches per second, the base64 text of the last 55 seconds.
const MAX_CACHED_BYTES: usize = 32 << 20;

#[derive(Clone)]
pub struct EncodedVotes {
    pub id: Bytes32,
    pub votes: Votes,
}

/// Entries leave in FIFO order.
#[derive(Default)]
pub struct VoteCache {
    /// Keeps each allocation alive, so that its address identifies it.
    queue: VecDeque<Arc<[Vote]>>,
    by_address: HashMap<usize, EncodedVotes>,
    /// Equal votes can have several allocations. This is the address of the latest.
    by_id: HashMap<Bytes32, usize>,
    cached_bytes: usize,
}

impl VoteCache {
    /// Returns the encoding of `votes`, which the certificates of one record share.
    pub fn encode_votes(&mut self, votes: &Arc<[Vote]>) -> EncodedVotes {
        let address = votes.as_ptr().addr();
        if let Some(encoded) = self.by_address.get(&address) {
            return encoded.clone();
        }
        let bytes = codec::encode(votes);
        let encoded = EncodedVotes { id: Bytes32(sha256(&[&bytes])), votes: Votes::new(&bytes) };
        self.cached_bytes += encoded.votes.0.len();
        while self.cached_bytes > MAX_CACHED_BYTES
            && let Some(oldest) = self.queue.pop_front()
        {
            self.remove_entry(oldest.as_ptr().addr());
        }
        self.queue.push_back(votes.clone());
        self.by_address.insert(address, encoded.clone());
        self.by_id.insert(encoded.id, address);
        encoded
    }

    pub fn find_votes(&self, id: &Bytes32) -> Option<Votes> {
        Some(self.by_address[self.by_id.get(id)?].votes.clone())
    }

    fn remove_entry(&mut self, address: usize) {
        let entry = self.by_address.remove(&address).expect("a queued allocation has an entry");
        self.cached_bytes -= entry.votes.0.len();
        if self.by_id.get(&entry.id) == Some(&address) {
            self.by_id.remove(&entry.id);
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Ballot, ValidatorIndex};

    use super::*;

    fn build_votes(timestamp_ms: u64) -> Arc<[Vote]> {
        let body = Ballot { timestamp_ms, ..Ballot::default() };
        vec![Vote { signer: ValidatorIndex(0), body, signature: [0; 64] }; 256].into()
    }

    #[test]
    fn cache_encodes_once_and_evicts_the_oldest_allocation() {
        let mut cache = VoteCache::default();
        let votes = build_votes(0);
        let first = cache.encode_votes(&votes);
        assert!(Arc::ptr_eq(&first.votes.0, &cache.encode_votes(&votes).votes.0));
        let second = cache.encode_votes(&build_votes(1));
        let capacity = (MAX_CACHED_BYTES / first.votes.0.len()) as u64;
        for timestamp_ms in 2..capacity / 2 {
            cache.encode_votes(&build_votes(timestamp_ms));
        }
        assert_eq!(cache.encode_votes(&build_votes(0)).id, first.id);
        for timestamp_ms in capacity / 2..capacity + 2 {
            cache.encode_votes(&build_votes(timestamp_ms));
        }
        assert!(cache.find_votes(&second.id).is_none());
        assert_eq!(cache.find_votes(&first.id).unwrap().0, first.votes.0);
    }
}
