//! The validators that have attested to one challenge.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_protocol::{
    Committee, Signed, ValidatorIndex,
    recovery::{Attestation, Challenge, RecoveryTask},
};
use rand::Rng;

/// The relay's longest backoff of 1 s, its request timeout of 3 s, and 1 s of slack.
const CHALLENGE_LIFETIME: Duration = Duration::from_secs(5);

pub(crate) struct AttestationRound {
    pub challenge: Challenge,
    started_at: Duration,
    attesters: BTreeSet<ValidatorIndex>,
}

impl AttestationRound {
    pub fn start(now: Duration, subject: ValidatorIndex, rng: &mut impl Rng) -> Self {
        let challenge = Challenge { subject, nonce: rng.random() };
        Self { challenge, started_at: now, attesters: BTreeSet::new() }
    }

    /// Starts again if the first attesters may have failed since they attested.
    pub fn restart_if_expired(&mut self, now: Duration, rng: &mut impl Rng) {
        if now.abs_diff(self.started_at) >= CHALLENGE_LIFETIME {
            *self = Self::start(now, self.challenge.subject, rng);
        }
    }

    /// Returns whether another validator has signed `attestation` for this round.
    pub fn verify_attestation(
        &self,
        committee: &Committee,
        attestation: &Signed<Attestation>,
    ) -> bool {
        attestation.signer != self.challenge.subject
            && attestation.verify(committee, &self.challenge)
    }

    pub fn add_attester(&mut self, attester: ValidatorIndex) {
        self.attesters.insert(attester);
    }

    pub fn get_attester_count(&self) -> usize {
        self.attesters.len()
    }

    pub fn build_task(&self, committee: &Committee) -> RecoveryTask {
        let is_missing =
            |index: &_| *index != self.challenge.subject && !self.attesters.contains(index);
        let missing = committee.iter_indexes().filter(is_missing).collect();
        RecoveryTask::Attest { challenge: self.challenge, missing }
    }
}
