//! Carries the own validator's heartbeats and its evidence of double signing to the other validators.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use quorumpay_protocol::{
    Signed, ValidatorIndex,
    evidence::{Accusation, DoubleSigningRequest, Evidence, Heartbeat},
    message::{Request, Response},
};

use crate::context::{Context, RequestResult};

/// With 40 validators, an idle relay sends three requests per second.
const ROUND_INTERVAL: Duration = Duration::from_secs(5);
/// The interval after a peer has shown a heartbeat of another instance. The handshake takes four rounds.
const HANDSHAKE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) enum RequestKind {
    SignHeartbeat { peer: ValidatorIndex },
    ExchangeHeartbeat,
    ListEvidence,
    SubmitEvidence(Accusation),
}

#[derive(Default)]
pub(crate) struct DoubleSigningMonitor {
    round_time: Duration,
    /// What each peer is sent next. It depends only on that peer's answers, so a faulty peer cannot
    /// disturb the handshake through another.
    heartbeats: BTreeMap<ValidatorIndex, Signed<Heartbeat>>,
    /// The evidence that each peer has stored or is being sent.
    submitted: BTreeSet<(ValidatorIndex, Accusation)>,
}

impl DoubleSigningMonitor {
    pub(crate) fn poll(&mut self, context: &mut Context<impl From<RequestKind>>) {
        if !context.timer.poll_deadline(self.round_time) {
            return;
        }
        self.round_time = context.timer.now + ROUND_INTERVAL;
        context.timer.poll_deadline(self.round_time);
        let (own, committee) = (context.own_validator, context.network.get_committee());
        // The relays of both instances choose the same f + 1 peers, of which one is correct.
        let successors = committee.iter_indexes().cycle().skip(usize::from(own) + 1);
        for peer in successors.take(committee.get_max_faulty() + 1) {
            match self.heartbeats.get(&peer).cloned() {
                Some(heartbeat) => exchange_heartbeat(context, peer, heartbeat),
                None => request_heartbeat(context, peer, None),
            }
        }
        send_request(context, own, DoubleSigningRequest::ListEvidence, RequestKind::ListEvidence);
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
            (RequestKind::SignHeartbeat { peer }, Some(Response::Heartbeat(Some(heartbeat)))) => {
                let is_first = self.heartbeats.insert(peer, heartbeat.clone()).is_none();
                if is_first {
                    exchange_heartbeat(context, peer, heartbeat);
                }
            }
            (RequestKind::ExchangeHeartbeat, Some(Response::Heartbeat(received @ Some(_)))) => {
                self.round_time = self.round_time.min(context.timer.now + HANDSHAKE_INTERVAL);
                request_heartbeat(context, reply.validator, received);
            }
            (RequestKind::ListEvidence, Some(Response::Evidence(list))) => {
                list.iter().for_each(|evidence| self.distribute_evidence(context, evidence));
            }
            (RequestKind::SubmitEvidence(accusation), response)
                if response != Some(Response::Done) =>
            {
                self.submitted.remove(&(reply.validator, accusation));
            }
            _ => {}
        }
    }

    fn distribute_evidence(
        &mut self,
        context: &mut Context<impl From<RequestKind>>,
        evidence: &Evidence,
    ) {
        let accusation = evidence.get_accusation();
        for validator in context.network.get_committee().iter_indexes() {
            if context.is_connected(validator) && self.submitted.insert((validator, accusation)) {
                let request = DoubleSigningRequest::SubmitEvidence(evidence.clone());
                send_request(context, validator, request, RequestKind::SubmitEvidence(accusation));
            }
        }
    }
}

fn exchange_heartbeat(
    context: &mut Context<impl From<RequestKind>>,
    peer: ValidatorIndex,
    heartbeat: Signed<Heartbeat>,
) {
    let request = DoubleSigningRequest::ExchangeHeartbeat(heartbeat);
    send_request(context, peer, request, RequestKind::ExchangeHeartbeat);
}

fn request_heartbeat(
    context: &mut Context<impl From<RequestKind>>,
    peer: ValidatorIndex,
    received: Option<Signed<Heartbeat>>,
) {
    let request = DoubleSigningRequest::SignHeartbeat(received);
    send_request(context, context.own_validator, request, RequestKind::SignHeartbeat { peer });
}

fn send_request(
    context: &mut Context<impl From<RequestKind>>,
    validator: ValidatorIndex,
    request: DoubleSigningRequest,
    kind: RequestKind,
) {
    context.send_request(validator, &Request::DoubleSigning(request), kind);
}
