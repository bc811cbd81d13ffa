//! Batched quorum reads.
//!
//! The median of at least 2f + 1 replies lies between two honest validators' values. The links
//! authenticate the replies, so their signatures are not verified.

use std::time::Duration;

use quorumpay_protocol::{
    AccountState, Address, Sequence, ValidatorIndex,
    message::{ReadRequest, Request, Response},
};

use crate::{
    DriverConfig, Failure, Reply,
    batcher::{Batcher, ClosedBatch},
    health::Health,
    outbox::{Component, Outbox},
    round::Round,
};

struct Read<T> {
    tag: T,
    address: Address,
    min_sequence: Sequence,
    deadline: Duration,
    retry_count: u8,
}

struct OpenBatch<T> {
    round: Round,
    address_count: usize,
    /// The unanswered reads, each with its index in the request.
    reads: Vec<(usize, Read<T>)>,
    replies: Vec<Vec<AccountState>>,
    /// The length of `replies` at the last evaluation.
    evaluated_count: usize,
    /// The most replies that an unanswered read lacked at the last evaluation.
    stale_count: usize,
}

impl<T: Clone> OpenBatch<T> {
    /// Answers each read for which a quorum of replies has reached its `min_sequence`.
    fn answer_reads(&mut self, quorum: usize, outbox: &mut Outbox<T>) {
        if self.replies.len() < quorum || self.replies.len() == self.evaluated_count {
            return;
        }
        (self.evaluated_count, self.stale_count) = (self.replies.len(), 0);
        let mut states = Vec::with_capacity(self.replies.len());
        self.reads.retain(|(index, read)| {
            states.clear();
            let replies = self.replies.iter().map(|reply| reply[*index]);
            states.extend(replies.filter(|state| state.next_sequence >= read.min_sequence));
            if states.len() < quorum {
                self.stale_count = self.stale_count.max(self.replies.len() - states.len());
                return true;
            }
            outbox.send_reply(read.tag.clone(), Reply::Account(compute_medians(&mut states)));
            false
        });
    }
}

fn compute_medians(states: &mut [AccountState]) -> AccountState {
    if states.iter().all(|state| *state == states[0]) {
        return states[0];
    }
    let middle = states.len() / 2;
    let mut find_median = |get_field: fn(&AccountState) -> u64| {
        *states.select_nth_unstable_by_key(middle, get_field).1
    };
    AccountState {
        balance: find_median(|state| state.balance.0).balance,
        next_sequence: find_median(|state| state.next_sequence.0).next_sequence,
        credit_count: find_median(|state| state.credit_count).credit_count,
    }
}

pub struct Reads<T> {
    /// Separate from that of votes: a read has a different latency, and different failures.
    pub health: Health,
    timeout: Duration,
    batcher: Batcher<Read<T>>,
    /// Ascending by request id.
    batches: Vec<OpenBatch<T>>,
}

impl<T: Clone> Reads<T> {
    pub fn new(config: &DriverConfig, health: Health) -> Self {
        let batcher = Batcher::new(config.batch_delay);
        Self { health, timeout: config.timeout, batcher, batches: Vec::new() }
    }

    pub fn submit_read(&mut self, now: Duration, tag: T, address: Address, min_sequence: Sequence) {
        let read =
            Read { tag, address, min_sequence, deadline: now + self.timeout, retry_count: 0 };
        self.batcher.push_item(now, read, 1, 0);
    }

    pub fn handle_response(
        &mut self,
        now: Duration,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        let is_served = matches!(response, Response::Read(_));
        self.health.record_response(now, validator, request_id, is_served);
        let position = self.batches.binary_search_by_key(&request_id, |b| b.round.get_id());
        let Ok(batch) = position.map(|position| &mut self.batches[position]) else { return };
        if batch.round.record_response(now, validator, is_served)
            && let Response::Read(reply) = response
        {
            match reply.body.accounts {
                accounts if accounts.len() == batch.address_count => batch.replies.push(accounts),
                _ => self.health.record_forgery(now, validator),
            }
        }
    }

    pub fn handle_disconnected(&mut self, now: Duration, validator: ValidatorIndex) {
        self.health.handle_disconnected(now, validator);
        self.batches.iter_mut().for_each(|batch| batch.round.handle_disconnected(validator));
    }

    pub fn poll(&mut self, now: Duration, outbox: &mut Outbox<T>) {
        let quorum = self.health.get_quorum();
        self.batches.retain_mut(|batch| {
            batch.answer_reads(quorum, outbox);
            if batch.reads.is_empty() {
                return false;
            }
            let usable_count = batch.replies.len() - batch.stale_count;
            batch.round.poll_timers(now, usable_count, &mut self.health, outbox);
            let has_quorum = batch.replies.len() >= quorum;
            let is_finished =
                batch.round.is_expired(now) || (has_quorum && batch.round.is_exhausted());
            if !is_finished {
                return true;
            }
            for (_, mut read) in batch.reads.drain(..) {
                if now < read.deadline {
                    let retry_count = read.retry_count.saturating_add(1);
                    read.retry_count = retry_count;
                    self.batcher.push_item(now, read, 1, retry_count);
                } else if has_quorum {
                    outbox.send_reply(read.tag, Reply::Failed(Failure::SequenceNotReached));
                } else {
                    outbox.send_reply(read.tag, Reply::Failed(Failure::NoQuorum));
                }
            }
            false
        });
        while let Some(batch) = self.batcher.close_batch(now, &self.health) {
            self.start_batch(now, batch, outbox);
        }
    }

    pub fn get_next_timeout(&self) -> Option<Duration> {
        let timeouts = self.batches.iter().map(|b| b.round.get_next_timeout());
        timeouts.chain(self.batcher.get_next_timeout()).min()
    }

    fn start_batch(&mut self, now: Duration, batch: ClosedBatch<Read<T>>, outbox: &mut Outbox<T>) {
        let ClosedBatch { items, scope } = batch;
        let addresses = items.iter().map(|read| read.address).collect();
        // The nonce only protects signatures, which these reads do not use.
        let request = Request::Read(ReadRequest { nonce: [0; 16], addresses });
        let request = outbox.encode_request(Component::Reads, request);
        let deadline = items.iter().map(|read| read.deadline).fold(Duration::MAX, Duration::min);
        self.batches.push(OpenBatch {
            round: Round::start(now, request, scope, deadline, &mut self.health, outbox),
            address_count: items.len(),
            reads: items.into_iter().enumerate().collect(),
            replies: Vec::new(),
            evaluated_count: 0,
            stale_count: 0,
        });
    }
}
