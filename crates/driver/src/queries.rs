//! A wallet's queries, which go to every validator unbatched: signed reads and slot queries.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Network, Sequence, ValidatorIndex,
    access::SlotQuery,
    message::{ReadRequest, Request, Response},
};

use crate::{
    Failure, Reply,
    answers::Answers,
    health::Health,
    outbox::{Component, Outbox},
    rate_limit::RateLimit,
    round::{Round, Scope},
};

/// A query costs each validator a signature and two messages: at this rate, 5% of a core.
const QUERIES_PER_S: u32 = 2000;
const QUERY_BURST: u32 = 512;
/// A wallet may need the reply of every honest validator, so an incomplete query waits longer than
/// any round trip.
const QUERY_WAIT: Duration = Duration::from_secs(1);

struct Query<T> {
    tag: T,
    round: Round,
    answers: Answers,
}

pub struct Queries<T> {
    network: Arc<Network>,
    timeout: Duration,
    /// Separate from that of reads: a validator serves slot queries while it declines reads.
    pub health: Health,
    queries: BTreeMap<u64, Query<T>>,
    rate_limit: RateLimit,
}

impl<T: Clone> Queries<T> {
    pub fn new(network: Arc<Network>, timeout: Duration, health: Health) -> Self {
        let rate_limit = RateLimit::new(QUERIES_PER_S, QUERY_BURST);
        Self { network, timeout, health, queries: BTreeMap::new(), rate_limit }
    }

    pub fn submit_signed_read(
        &mut self,
        now: Duration,
        tag: T,
        request: ReadRequest,
        sequence: Sequence,
        outbox: &mut Outbox<T>,
    ) {
        let answers = Answers::for_read(&request, sequence);
        self.start_query(now, tag, Request::Read(request), answers, outbox);
    }

    pub fn submit_slot_query(
        &mut self,
        now: Duration,
        tag: T,
        query: SlotQuery,
        nonce: [u8; 16],
        outbox: &mut Outbox<T>,
    ) {
        let answers = Answers::for_slot(query.slot, nonce);
        self.start_query(now, tag, Request::QuerySignedSlot { query, nonce }, answers, outbox);
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        let is_served = !matches!(response, Response::Rejected(_));
        self.health.record_response(now, validator, request_id, is_served);
        if let Some(query) = self.queries.get_mut(&request_id)
            && query.round.record_response(now, validator, is_served)
            && !query.answers.add_response(&self.network, validator, response)
        {
            query.round.discard_response(now, validator);
        }
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.health.handle_disconnected(now, validator);
        self.queries.values_mut().for_each(|query| query.round.handle_disconnected(validator));
    }

    pub fn poll(&mut self, now: Duration, outbox: &mut Outbox<T>) {
        let quorum = self.health.get_quorum();
        let finished: Vec<_> = (self.queries)
            .extract_if(.., |_, query| {
                let reply_count = query.round.get_counted().len();
                query.round.poll_timers(now, reply_count, &mut self.health, outbox);
                query.round.is_expired(now)
                    || (reply_count >= quorum
                        && (query.round.is_exhausted() || query.answers.is_complete(&self.network)))
            })
            .collect();
        for (_, query) in finished {
            let reply = match query.round.get_counted().len() < quorum {
                true => Reply::Failed(Failure::NoQuorum),
                false => query.answers.into_reply(&self.network),
            };
            outbox.send_reply(query.tag, reply);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.queries.values().map(|query| query.round.get_next_timeout()).min()
    }

    fn start_query(
        &mut self,
        now: Duration,
        tag: T,
        request: Request,
        answers: Answers,
        outbox: &mut Outbox<T>,
    ) {
        if !self.rate_limit.try_acquire(now) {
            return outbox.send_reply(tag, Reply::Failed(Failure::Overloaded));
        }
        let request = outbox.encode_request(Component::Queries, request);
        let (scope, deadline) = (Scope::All { extra_wait: QUERY_WAIT }, now + self.timeout);
        let round = Round::start(now, request, scope, deadline, &mut self.health, outbox);
        self.queries.insert(round.get_id(), Query { tag, round, answers });
    }
}
