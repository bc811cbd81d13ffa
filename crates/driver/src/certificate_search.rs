//! The search for a certificate that f + 1 validators lack, at all others at once.
//!
//! An honest validator lacks the certificates that it has pruned, or skipped by installing a checkpoint, so
//! its miss says nothing about the others.

use std::time::Duration;

use quorumpay_protocol::{
    ValidatorIndex,
    message::{Request, Response},
};

use crate::{
    Verifier,
    context::Context,
    lookups::{Lookup, LookupResult},
    request::{Component, EncodedRequest},
    round::Round,
};

/// How long a search with a quorum of misses waits for the other validators, which may be silent. It
/// exceeds a round trip between continents, and leaves the earlier steps most of a gateway's timeout.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(400);

pub struct CertificateSearch {
    lookup: Lookup,
    request: EncodedRequest,
    round: Round,
    start_time: Duration,
    result: Option<LookupResult>,
}

impl CertificateSearch {
    pub fn new<T>(context: &mut Context<T>, lookup: Lookup) -> Self {
        let request = Request::GetCertificate(lookup.build_query());
        let request = context.encode_request(Component::Lookups, request);
        let (round, start_time) =
            (Round::new(request.class).exclude_validators(lookup.misses), context.get_time());
        Self { lookup, request, round, start_time, result: None }
    }

    pub fn get_request_id(&self) -> u64 {
        self.request.id
    }

    pub fn handle_response(
        &mut self,
        verifier: &mut Verifier,
        validator: ValidatorIndex,
        response: Response,
    ) {
        if !self.round.record_response(validator) || self.result.is_some() {
            return;
        }
        let Response::Certificate(certificate) = response else {
            return self.round.record_failure(validator);
        };
        let certificate =
            certificate.filter(|each| each.transfer.get_slot() == self.lookup.get_slot());
        match certificate.and_then(|certificate| verifier.verify_certificate(&certificate)) {
            Some(certified) => self.result = Some(LookupResult::Certificate(certified)),
            None => self.lookup.misses.insert(validator),
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.round.handle_disconnected(validator);
    }

    /// Returns whether the search has ended.
    pub fn poll<T>(&mut self, context: &mut Context<T>) -> bool {
        let misses = self.lookup.misses;
        if misses.len() >= context.get_quorum()
            && ((context.peers.get_connected() - misses).is_empty()
                || context.timer.poll_deadline(self.start_time + STRAGGLER_TIMEOUT))
        {
            self.result.get_or_insert(LookupResult::NoEvidence);
        }
        let has_ended = self.result.is_some() || context.timer.poll_deadline(self.lookup.deadline);
        if !has_ended {
            let missing_count = context.network.get_committee().get_size() - misses.len();
            let recipients = self.round.poll_recipients(context, missing_count);
            context.send_request(recipients, &self.request);
        }
        has_ended
    }

    pub fn into_result(self) -> (Lookup, LookupResult) {
        (self.lookup, self.result.unwrap_or(LookupResult::Shed))
    }
}
