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
//! it started can have signed that, so a replay proves nothing.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use quorumpay_protocol::{
    Committee, Signed, ValidatorIndex,
    evidence::{Evidence, Heartbeat, InstanceId},
    message::Rejection,
};

use crate::machine::signer::Signer;

/// This process's side of the handshake.
pub(super) struct Instance {
    signer: Arc<Signer>,
    id: InstanceId,
    /// The last instance that has observed this one. Every heartbeat then gives it the same proof.
    proven_duplicate: Mutex<Option<InstanceId>>,
}

impl Instance {
    pub fn new(signer: Arc<Signer>, id: InstanceId) -> Self {
        Self { signer, id, proven_duplicate: Mutex::default() }
    }

    /// Returns the next heartbeat for the peer that has returned `received`, and evidence if that proves
    /// a second instance. The peer may be faulty, so an invalid heartbeat is ignored.
    pub fn answer_heartbeat(
        &self,
        received: Option<Signed<Heartbeat>>,
    ) -> (Signed<Heartbeat>, Option<Evidence>) {
        let received = received.filter(|heartbeat| {
            heartbeat.signer == self.signer.index
                && heartbeat.body.instance != self.id
                && heartbeat.verify(self.signer.network.get_committee(), &())
        });
        let other = received.as_ref().map(|heartbeat| heartbeat.body.instance);
        let proof = received.filter(|heartbeat| heartbeat.body.observed == Some(self.id));
        let mut proven_duplicate = self.proven_duplicate.lock();
        if proof.is_some() {
            *proven_duplicate = other;
        }
        let observed = proven_duplicate.or(other);
        let answer = self.signer.sign_statement(&(), Heartbeat { instance: self.id, observed });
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
