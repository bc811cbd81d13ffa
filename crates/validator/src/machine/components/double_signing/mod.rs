//! Detects a second process with this validator's key, and keeps evidence of double signing.
//!
//! None of this reads or changes the ledger, so jobs serve its requests on any thread.

mod evidence_store;
mod heartbeats;

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network,
    evidence::DoubleSigningRequest,
    message::{Rejection, Response},
};

pub(crate) use self::evidence_store::EvidenceStore;
use self::heartbeats::{Instance, LatestHeartbeats};
use crate::machine::signer::Signer;

pub(crate) struct DoubleSigningDetector {
    network: Arc<Network>,
    instance: Instance,
    heartbeats: LatestHeartbeats,
    evidence: EvidenceStore,
}

impl DoubleSigningDetector {
    /// `nonce` is random, and new for each call.
    pub fn new(signer: Arc<Signer>, evidence: EvidenceStore, nonce: [u8; 16]) -> Self {
        Self {
            network: signer.network.clone(),
            instance: Instance::new(signer, nonce),
            heartbeats: LatestHeartbeats::default(),
            evidence,
        }
    }

    /// Returns whether an instance that started earlier is proven to run beside this one.
    pub fn is_duplicate(&self) -> bool {
        self.instance.is_duplicate()
    }

    /// Verifies signatures, and may wait for the disk.
    pub fn serve_request(
        &self,
        now: Duration,
        request: DoubleSigningRequest,
    ) -> Result<Response, Rejection> {
        match request {
            DoubleSigningRequest::SignHeartbeat(received) => {
                let (heartbeat, evidence) = self.instance.answer_heartbeat(now, received);
                if let Some(evidence) = evidence {
                    // The duplicate must get its answer even if this disk is full.
                    self.evidence.insert_evidence(&self.network, evidence).ok();
                }
                Ok(Response::Heartbeat(Some(heartbeat)))
            }
            DoubleSigningRequest::ExchangeHeartbeat(heartbeat) => {
                let committee = self.network.get_committee();
                self.heartbeats.exchange_heartbeat(committee, heartbeat).map(Response::Heartbeat)
            }
            DoubleSigningRequest::SubmitEvidence(evidence) => {
                self.evidence.insert_evidence(&self.network, evidence).map(|()| Response::Done)
            }
            DoubleSigningRequest::ListEvidence => {
                Ok(Response::Evidence(self.evidence.list_evidence()))
            }
        }
    }
}
