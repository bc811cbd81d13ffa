//! The handshake with which two processes that have one key find each other, through other validators.
//!
//! ```text
//! earlier instance a                 later instance b
//!                    ----- (a) ---->
//!                    <-- (b saw a) -
//! stores evidence    -- (a saw b) ->  stops
//! ```
//!
//! An instance acts only on a heartbeat that covers its own random id. No process that had ended before
//! it started can have signed that, so a replay proves nothing. The clocks only select which one stops.

use std::{
    collections::BTreeMap,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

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
    nonce: [u8; 16],
    /// Its start time is that of the relay's first request.
    id: OnceLock<InstanceId>,
    is_duplicate: AtomicBool,
}

impl Instance {
    pub fn new(signer: Arc<Signer>, nonce: [u8; 16]) -> Self {
        Self { signer, nonce, id: OnceLock::new(), is_duplicate: AtomicBool::new(false) }
    }

    pub fn is_duplicate(&self) -> bool {
        self.is_duplicate.load(Relaxed)
    }

    /// Returns the next heartbeat for the peer that has returned `received`, and evidence if that proves
    /// a second instance. The peer may lie, so an invalid heartbeat is ignored.
    pub fn answer_heartbeat(
        &self,
        now: Duration,
        received: Option<Signed<Heartbeat>>,
    ) -> (Signed<Heartbeat>, Option<Evidence>) {
        let create_id = || InstanceId { started_at_ms: now.as_millis() as u64, nonce: self.nonce };
        let instance = *self.id.get_or_init(create_id);
        let sign_heartbeat =
            |observed| self.signer.sign_statement(&(), Heartbeat { instance, observed });
        let received = received.filter(|heartbeat| {
            heartbeat.signer == self.signer.index
                && heartbeat.body.instance != instance
                && heartbeat.verify(self.signer.network.get_committee(), &())
        });
        let Some(received) = received else { return (sign_heartbeat(None), None) };
        let other = received.body.instance;
        if received.body.observed != Some(instance) {
            // Only the later instance answers first, so the one that keeps running has the evidence.
            return (sign_heartbeat((other < instance).then_some(other)), None);
        }
        self.is_duplicate.fetch_or(other < instance, Relaxed);
        let answer = sign_heartbeat(Some(other));
        (answer.clone(), Some(Evidence::DuplicateInstance(Box::new([received, answer]))))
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
