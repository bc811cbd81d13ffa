//! The signed queries of one slot query, for validators whose clocks differ.
//!
//! Validators check the expiry of the query that an unlisted gateway forwards, and no query is valid at
//! two clocks an hour apart. So a slot query that lacks a quorum fails with a validator's error, and
//! the wallet repeats it with the same nonce and a query for that validator's time.

use std::{collections::BTreeMap, num::NonZeroUsize, time::Duration};

use lru::LruCache;
use quorumpay_protocol::{
    Slot, ValidatorIndex,
    access::{AccessError, SlotProof, SlotQuery},
    message::Request,
};

use crate::ValidatorSet;

/// Validators' clocks agree within a day. This allows as much for the gateway's clock.
const MAX_CLOCK_OFFSET: Duration = Duration::from_hours(48);
/// A proof must outlast the retries. A Byzantine validator could otherwise state a time whose proof is about to expire
/// at an honest validator.
const MIN_LIFETIME: Duration = Duration::from_mins(10);
/// At most 10 KB each at n = 40.
const MAX_INCOMPLETE_QUERIES: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

#[derive(Clone)]
pub struct SlotProofs {
    slot: Slot,
    nonce: [u8; 16],
    /// Valid at `start_time`, the Unix time by this process's clock.
    first: SlotProof,
    start_time: Duration,
    /// The last error of each validator that has rejected a proof for its expiry, and a proof for its time.
    rejections: BTreeMap<ValidatorIndex, (AccessError, Option<SlotProof>)>,
}

impl SlotProofs {
    pub fn build_first_request(&self) -> Request {
        self.build_request(self.first)
    }

    /// Returns the requests of the validators that need another proof than the first.
    pub fn iter_other_requests(&self) -> impl Iterator<Item = (ValidatorIndex, Request)> {
        (self.rejections.iter())
            .filter_map(|(validator, (_, proof))| Some((*validator, self.build_request((*proof)?))))
    }

    fn build_request(&self, proof: SlotProof) -> Request {
        let query = SlotQuery { slot: self.slot, proof: Some(proof) };
        Request::QuerySignedSlotDetails { query, nonce: self.nonce }
    }

    /// Returns whether a proof for another time can resolve `error`.
    pub fn record_rejection(&mut self, validator: ValidatorIndex, error: AccessError) -> bool {
        let is_resolvable = matches!(self.first, SlotProof::Query(_))
            && (error.get_verifier_time())
                .is_some_and(|time| time.abs_diff(self.start_time) <= MAX_CLOCK_OFFSET);
        if is_resolvable {
            self.rejections.insert(validator, (error, None));
        }
        is_resolvable
    }

    /// Returns the validators that have no proof for their time.
    pub fn list_unserved(&self) -> ValidatorSet {
        let unserved = self.rejections.iter().filter(|(_, (_, proof))| proof.is_none());
        unserved.map(|(validator, _)| *validator).collect()
    }

    /// Returns the error of one of those validators.
    pub fn find_error(&self) -> Option<AccessError> {
        self.rejections.values().find(|(_, proof)| proof.is_none()).map(|(error, _)| *error)
    }

    /// Returns whether `proof` is valid at the time of a validator that has rejected another.
    fn add_proof(&mut self, proof: SlotProof) -> bool {
        let mut is_used = false;
        let is_valid_at =
            |time| proof.check_expiry(time).and(proof.check_expiry(time + MIN_LIFETIME)).is_ok();
        for (error, assigned) in self.rejections.values_mut() {
            if error.get_verifier_time().is_some_and(is_valid_at) {
                (*assigned, is_used) = (Some(proof), true);
            }
        }
        is_used
    }
}

/// The slot queries that have failed for lack of a proof, by slot and nonce.
pub struct IncompleteQueries(LruCache<(Slot, [u8; 16]), SlotProofs>);

impl IncompleteQueries {
    pub fn new() -> Self {
        Self(LruCache::sparse(MAX_INCOMPLETE_QUERIES))
    }

    pub fn insert_query(&mut self, proofs: SlotProofs) {
        self.0.put((proofs.slot, proofs.nonce), proofs);
    }

    /// Takes a `proof` with a verified signature, and returns the proofs to send, or the error whose time
    /// needs one. Only a proof that is valid at the Unix time `now` starts a slot query.
    pub fn collect_proofs(
        &mut self,
        slot: Slot,
        nonce: [u8; 16],
        proof: SlotProof,
        now: Duration,
    ) -> Result<SlotProofs, AccessError> {
        if let Some(proofs) = self.0.get_mut(&(slot, nonce))
            && proofs.first.check_expiry(now).is_ok()
            && proofs.add_proof(proof)
        {
            return match proofs.find_error() {
                Some(error) => Err(error),
                None => Ok(self.0.pop(&(slot, nonce)).expect("the entry was just read")),
            };
        }
        proof.check_expiry(now)?;
        Ok(SlotProofs { slot, nonce, first: proof, start_time: now, rejections: BTreeMap::new() })
    }
}
