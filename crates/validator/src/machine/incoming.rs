//! A request on its way to the state machine.
//!
//! The thread that receives a listed gateway's requests verifies their certificates
//! before it takes the state machine. Those of other clients wait for their admission.

use quorumpay_protocol::{
    Network,
    message::{Envelope, Request},
};

use super::{
    admission::RequestCost,
    client::{RequestSource, Role},
    work::certificates::{CertificateGroup, PendingCertificate},
};

pub struct IncomingRequest {
    pub(super) client: RequestSource,
    pub(super) id: u64,
    pub(super) cost: RequestCost,
    pub(super) body: IncomingBody,
}

pub(crate) enum IncomingBody {
    Certificate(PendingCertificate),
    Other(Request),
}

impl IncomingRequest {
    /// Does the work that needs no state. `frame_bytes` is the length of the request's encoding.
    pub fn new(
        mut client: RequestSource,
        Envelope { id, body }: Envelope<Request>,
        frame_bytes: usize,
    ) -> Self {
        let cost = RequestCost::new(&body, frame_bytes);
        // A gateway sends one record at a time. A list would occupy a worker of all gateways for longer.
        if client.role == Role::Gateway
            && matches!(&body, Request::Apply(records) if records.len() > 1)
        {
            client.role = Role::Public;
        }
        let is_listed = client.role == Role::Gateway;
        let body = match body {
            Request::Certify(certificate) if is_listed => {
                IncomingBody::Certificate(PendingCertificate::new(certificate))
            }
            body => IncomingBody::Other(body),
        };
        Self { client, id, cost, body }
    }

    /// Adds a listed gateway's `Certify` to `group`. Returns false for any other request.
    pub(crate) fn join_group(&mut self, group: &CertificateGroup) -> bool {
        let IncomingBody::Certificate(pending) = &mut self.body else { return false };
        group.insert_certificate(pending);
        true
    }

    /// Verifies the votes of a listed gateway's `Certify`, which are at most one for each validator.
    pub(crate) fn verify_certificate(&self, network: &Network) {
        if let IncomingBody::Certificate(pending) = &self.body {
            pending.verify_votes(network.get_committee());
        }
    }

    /// Returns the client and its request. The body is `None` if [`Self::new`] has converted it.
    pub(crate) fn into_parts(self) -> (RequestSource, Envelope<Option<Request>>) {
        let body = if let IncomingBody::Other(request) = self.body { Some(request) } else { None };
        (self.client, Envelope { id: self.id, body })
    }
}
