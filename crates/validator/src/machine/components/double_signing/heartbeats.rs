//! The handshake with which two processes that have one key find each other, through other validators.
//!
//! ```text
//! instance a                      instance b
//!                 ----- (a) ---->
//!                 <-- (b saw a) -
//! stops voting    -- (a saw b) -> stops voting
//! ```
//!
//! An instance acts only on a heartbeat that covers its own random id. No process that had ended before
//! it started can have signed that, so a replay proves nothing. It renews its id regularly, which tells it
//! apart from a clone of its memory. Its older ids are like those of earlier processes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumpay_protocol::{
    Committee, Signed, ValidatorIndex,
    evidence::{Evidence, Heartbeat, InstanceId},
    message::Rejection,
};

use crate::machine::signer::Signer;

/// A handshake takes up to 10 s, and an id also counts during the lifetime of the next.
const ID_LIFETIME: Duration = Duration::from_secs(30);

/// This process's side of the handshake.
pub(super) struct Instance {
    signer: Arc<Signer>,
    state: Mutex<HandshakeState>,
}

struct HandshakeState {
    /// The current id, and the previous one.
    ids: [InstanceId; 2],
    /// When the current id was first used.
    start_time: Option<Duration>,
    /// The last instance that has observed this one. Every heartbeat then gives it the same proof.
    proven_duplicate: Option<InstanceId>,
}

impl HandshakeState {
    /// A clone of a running process has its ids and its random generator, but gets its requests at other
    /// nanoseconds.
    fn renew_id(&mut self, now: Duration) {
        let age = now.abs_diff(*self.start_time.get_or_insert(now));
        if age >= ID_LIFETIME && self.proven_duplicate.is_none() {
            let hash = quorumpay_crypto::sha256(&[&self.ids[0].0, &now.as_nanos().to_le_bytes()]);
            let id = InstanceId(*hash.first_chunk().expect("a hash has 32 bytes"));
            (self.ids, self.start_time) = ([id, self.ids[0]], Some(now));
        }
    }
}

impl Instance {
    pub fn new(signer: Arc<Signer>, id: InstanceId) -> Self {
        let state = HandshakeState { ids: [id; 2], start_time: None, proven_duplicate: None };
        Self { signer, state: state.into() }
    }

    /// Returns the next heartbeat for the peer that has returned `received`, and evidence if that proves
    /// a second instance. The peer may be faulty, so an invalid heartbeat is ignored.
    pub fn answer_heartbeat(
        &self,
        now: Duration,
        received: Option<Signed<Heartbeat>>,
    ) -> (Signed<Heartbeat>, Option<Evidence>) {
        let received = received.filter(|heartbeat| {
            heartbeat.signer == self.signer.index
                && heartbeat.verify(self.signer.network.get_committee(), &())
        });
        let mut state = self.state.lock();
        state.renew_id(now);
        let received = received.filter(|heartbeat| !state.ids.contains(&heartbeat.body.instance));
        let other = received.as_ref().map(|heartbeat| heartbeat.body.instance);
        let proof = received
            .filter(|heartbeat| heartbeat.body.observed.is_some_and(|id| state.ids.contains(&id)));
        if let Some(proof) = &proof {
            state.proven_duplicate = other;
            // Evidence needs two heartbeats that observe each other.
            if proof.body.observed != Some(state.ids[0]) {
                state.ids.reverse();
            }
        }
        let observed = state.proven_duplicate.or(other);
        let answer =
            self.signer.sign_statement(&(), Heartbeat { instance: state.ids[0], observed });
        let evidence =
            proof.map(|proof| Evidence::DuplicateInstance([proof, answer.clone()].into()));
        (answer, evidence)
    }
}

/// The latest heartbeat that this validator has received from each signer. It need not be durable.
#[derive(Default)]
pub(super) struct LatestHeartbeats(Mutex<BTreeMap<ValidatorIndex, Signed<Heartbeat>>>);

impl LatestHeartbeats {
    pub fn exchange_heartbeat(
        &self,
        committee: &Committee,
        heartbeat: Signed<Heartbeat>,
    ) -> Result<Option<Signed<Heartbeat>>, Rejection> {
        let (signer, instance) = (heartbeat.signer, heartbeat.body.instance);
        let is_repeated = self.0.lock().get(&signer) == Some(&heartbeat);
        if !is_repeated && !heartbeat.verify(committee, &()) {
            return Err(Rejection::InvalidSignature);
        }
        let previous = self.0.lock().insert(signer, heartbeat);
        Ok(previous.filter(|previous| previous.body.instance != instance))
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    fn start_instance(test: &TestNetwork) -> Instance {
        let (network, key) = (test.network.clone(), test.validator_keys[0].clone());
        let signer = Signer { network, index: ValidatorIndex(0), key };
        Instance::new(signer.into(), InstanceId([1; 24]))
    }

    #[test]
    fn clones_of_a_running_process_detect_each_other() {
        let test = TestNetwork::new(4, &[1]);
        let instances = [(); 2].map(|()| start_instance(&test));
        let (mut latest, mut has_evidence) = (None, [false; 2]);
        for second in 0..ID_LIFETIME.as_secs() + 4 {
            let index = second as usize % 2;
            let (answer, evidence) =
                instances[index].answer_heartbeat(Duration::from_secs(second), latest);
            has_evidence[index] |= evidence.is_some_and(|evidence| evidence.verify(&test.network));
            latest = Some(answer);
        }
        assert_eq!(has_evidence, [true; 2]);
    }

    #[test]
    fn heartbeats_with_older_ids_neither_stop_nor_accuse_their_process() {
        let test = TestNetwork::new(4, &[1]);
        let instance = start_instance(&test);
        let mut heartbeats = Vec::new();
        for now in (0..5).map(|count| ID_LIFETIME * count) {
            heartbeats.push(instance.answer_heartbeat(now, None).0);
            for replayed in heartbeats.clone() {
                let (answer, evidence) = instance.answer_heartbeat(now, Some(replayed));
                assert_eq!(evidence, None);
                heartbeats.push(answer);
            }
        }
        for first in &heartbeats {
            let build_evidence =
                |second| Evidence::DuplicateInstance([first.clone(), second].into());
            let mut candidates = heartbeats.iter().cloned().map(build_evidence);
            assert!(!candidates.any(|evidence| evidence.verify(&test.network)));
        }
    }
}
