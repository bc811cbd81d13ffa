//! Carries heartbeats, and the own validator's evidence of double signing, between validators.
//!
//! A signer's heartbeats meet at its f + 1 successors in the committee, of which one is correct. Each
//! instance's relay takes them there. The successors' relays also fetch them from the signer's
//! published endpoint, which finds an instance whose relay is down.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_protocol::{
    KeyVersion, Signed, ValidatorIndex,
    evidence::{Accusation, DoubleSigningRequest, Evidence, Heartbeat},
    message::{Request, Response},
};

use crate::context::{Context, RequestResult};

/// With 40 validators, an idle relay sends 1 + 14 requests for its own heartbeat and 2 × 14 for its
/// predecessors' in each round: 9 per second.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// The interval after an exchange has returned a heartbeat of another instance.
const HANDSHAKE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum RequestKind {
    SignHeartbeat { receivers: Vec<ValidatorIndex> },
    ExchangeHeartbeat { signer: ValidatorIndex },
    ListEvidence,
    SubmitEvidence((Accusation, Option<KeyVersion>)),
}

#[derive(Default)]
pub(crate) struct DoubleSigningMonitor {
    round_time: Duration,
    /// The heartbeat that an exchange last returned, by signer and receiver. So a faulty peer cannot
    /// disturb the handshake through another.
    received: BTreeMap<(ValidatorIndex, ValidatorIndex), Signed<Heartbeat>>,
    /// The evidence that each peer has stored or is being sent.
    submitted: BTreeSet<(ValidatorIndex, (Accusation, Option<KeyVersion>))>,
}

impl DoubleSigningMonitor {
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>) {
        if !context.timer.poll_deadline(self.round_time) {
            return;
        }
        self.round_time = context.timer.now + ROUND_INTERVAL;
        context.timer.poll_deadline(self.round_time);
        let (own, committee) = (context.own_validator, context.network.get_committee());
        let others = committee.iter_indexes().cycle().skip(usize::from(own) + 1);
        let others = Vec::from_iter(others.take_while(|index| *index != own));
        let neighbor_count = others.len().min(committee.get_max_faulty() + 1);
        // Successors that have returned the same heartbeat, usually none, share one answer.
        let get_received = |receiver| self.received.get(&(own, receiver));
        for receivers in
            others[..neighbor_count].chunk_by(|a, b| get_received(*a) == get_received(*b))
        {
            self.request_heartbeat(context, own, receivers);
        }
        for predecessor in others.iter().rev().take(neighbor_count) {
            self.request_heartbeat(context, *predecessor, &[own]);
        }
        send_request(context, own, DoubleSigningRequest::ListEvidence, RequestKind::ListEvidence);
    }

    fn request_heartbeat(
        &self,
        context: &mut Context<impl From<RequestKind>>,
        signer: ValidatorIndex,
        receivers: &[ValidatorIndex],
    ) {
        let received = self.received.get(&(signer, receivers[0])).cloned();
        let kind = RequestKind::SignHeartbeat { receivers: receivers.into() };
        send_request(context, signer, DoubleSigningRequest::SignHeartbeat(received), kind);
    }

    /// Has all evidence sent again, because `peer` may have lost its disk.
    pub(crate) fn handle_connected(&mut self, peer: ValidatorIndex) {
        self.submitted.retain(|(validator, _)| *validator != peer);
    }

    pub(crate) fn handle_reply(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        kind: RequestKind,
        reply: RequestResult,
    ) {
        match (kind, reply.response) {
            // A faulty predecessor could otherwise replay another signer's heartbeat through this relay.
            (
                RequestKind::SignHeartbeat { receivers },
                Some(Response::Heartbeat(Some(heartbeat))),
            ) if heartbeat.signer == reply.validator => {
                for receiver in receivers {
                    let request = DoubleSigningRequest::ExchangeHeartbeat(heartbeat.clone());
                    let kind = RequestKind::ExchangeHeartbeat { signer: heartbeat.signer };
                    send_request(context, receiver, request, kind);
                }
            }
            (RequestKind::ExchangeHeartbeat { signer }, Some(Response::Heartbeat(Some(other)))) => {
                self.round_time = self.round_time.min(context.timer.now + HANDSHAKE_INTERVAL);
                self.received.insert((signer, reply.validator), other);
            }
            (RequestKind::ListEvidence, Some(Response::Evidence(list))) => {
                list.iter().for_each(|evidence| self.distribute_evidence(context, evidence));
            }
            (RequestKind::SubmitEvidence(identity), response)
                if response != Some(Response::Done) =>
            {
                self.submitted.remove(&(reply.validator, identity));
            }
            _ => {}
        }
    }

    fn distribute_evidence(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        evidence: &Evidence,
    ) {
        let identity = evidence.get_identity();
        for validator in context.network.get_committee().iter_indexes() {
            if context.is_connected(validator) && self.submitted.insert((validator, identity)) {
                let request = DoubleSigningRequest::SubmitEvidence(evidence.clone());
                send_request(context, validator, request, RequestKind::SubmitEvidence(identity));
            }
        }
    }
}

fn send_request(
    context: &mut Context<impl From<RequestKind>>,
    validator: ValidatorIndex,
    request: DoubleSigningRequest,
    kind: RequestKind,
) {
    context.send_request(validator, &Request::DoubleSigning(request), kind);
}
