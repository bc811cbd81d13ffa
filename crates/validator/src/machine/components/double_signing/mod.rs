//! Detects a second process with this validator's key, and keeps evidence of double signing.
//!
//! None of this reads or changes the ledger, so jobs serve its requests on any thread.

mod evidence_store;
mod heartbeats;
mod marker;

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::{
    evidence::{DoubleSigningRequest, Evidence, InstanceId},
    message::{Rejection, Response},
};

use self::heartbeats::{Instance, LatestHeartbeats};
pub(crate) use self::{
    evidence_store::EvidenceStore,
    marker::{DUPLICATE_MESSAGE, DuplicateMarker},
};
use crate::machine::{
    client::{ClientId, Role},
    signer::Signer,
};

pub(crate) struct DoubleSigningDetector {
    signer: Arc<Signer>,
    instance: Instance,
    heartbeats: LatestHeartbeats,
    evidence: EvidenceStore,
    marker: Arc<DuplicateMarker>,
}

impl DoubleSigningDetector {
    /// `nonce` is random, and new for each call.
    pub fn new(
        signer: Arc<Signer>,
        evidence: EvidenceStore,
        marker: Arc<DuplicateMarker>,
        nonce: [u8; 24],
    ) -> Self {
        let instance = Instance::new(signer.clone(), InstanceId(nonce));
        Self { signer, instance, heartbeats: LatestHeartbeats::default(), evidence, marker }
    }

    /// Verifies signatures, and may wait for the disk.
    pub fn serve_request(
        &self,
        now: Duration,
        client: ClientId,
        role: Role,
        request: DoubleSigningRequest,
    ) -> Result<Response, Rejection> {
        let network = &self.signer.network;
        match request {
            DoubleSigningRequest::SignHeartbeat(received) => {
                let (heartbeat, evidence) = self.instance.answer_heartbeat(now, received);
                // The other instance must get its answer even if these disks are full.
                if let Some(evidence) = evidence {
                    if let Err(error) = self.marker.set_durably() {
                        tracing::error!(%error, "cannot store the marker of a duplicate instance");
                    }
                    self.evidence.insert_evidence(network, evidence).ok();
                }
                Ok(Response::Heartbeat(Some(heartbeat)))
            }
            DoubleSigningRequest::ExchangeHeartbeat(heartbeat) => {
                // A third validator could overwrite each heartbeat with a replayed one.
                if ![heartbeat.signer, self.signer.index].map(ClientId::Validator).contains(&client)
                {
                    return Err(Rejection::Unauthorized);
                }
                let committee = network.get_committee();
                self.heartbeats.exchange_heartbeat(committee, heartbeat).map(Response::Heartbeat)
            }
            DoubleSigningRequest::SubmitEvidence(evidence) => {
                self.evidence.insert_evidence(network, evidence).map(|()| Response::Done)
            }
            DoubleSigningRequest::ListEvidence => {
                self.evidence.remove_replaced_duplicates(network);
                let list = self.evidence.list_evidence();
                let is_public = |evidence| matches!(evidence, &Evidence::DuplicateInstance(_));
                Ok(match role.can_read_history() || list.iter().all(is_public) {
                    true => Response::Evidence(list),
                    false => {
                        Response::Accusations(list.iter().map(Evidence::get_accusation).collect())
                    }
                })
            }
        }
    }
}
