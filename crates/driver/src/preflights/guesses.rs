//! The first guess of a displayed state, which a few validators supply without a signature.
//!
//! A client's own guess is nearly always wrong, and its refusal would cost every validator as much as the proof.
//! A false or missing reply only leaves that guess to the usual corrections.

use std::time::Duration;

use quorumpay_protocol::{
    ValidatorIndex,
    cost::RequestClass,
    message::{Request, Response},
    preflight::Predicate,
};

use super::batch::Entry;
use crate::{
    batcher::{Batcher, SharedBatch},
    context::Context,
    request::Component,
    round::Round,
};

struct OpenRead<T> {
    request_id: u64,
    round: Round,
    entries: Vec<Entry<T>>,
    is_answered: bool,
}

pub struct Guesses<T> {
    batcher: Batcher<Entry<T>>,
    reads: Vec<OpenRead<T>>,
}

impl<T> Guesses<T> {
    pub fn new(batch_delay: Duration) -> Self {
        Self { batcher: Batcher::new(RequestClass::Read, batch_delay), reads: Vec::new() }
    }

    /// Takes an entry with a [`Predicate::State`].
    pub fn push_entry(&mut self, entry: Entry<T>) {
        self.batcher.push_item(entry, 1);
    }

    pub fn align_batches(&mut self, shared: SharedBatch) {
        self.batcher.wait_for_tick(shared);
    }

    pub fn handle_response(&mut self, validator: ValidatorIndex, id: u64, response: Response) {
        let Some(read) = self.reads.iter_mut().find(|read| read.request_id == id) else { return };
        if read.round.record_response(validator)
            && let Response::Accounts(states) = response
        {
            read.is_answered = true;
            for (entry, state) in read.entries.iter_mut().zip(states) {
                if let Some((_, predicate)) = &mut entry.preflight.account
                    && !state.is_withheld()
                    && state.next_sequence >= entry.min_sequence
                {
                    *predicate = Predicate::State(state);
                }
            }
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.reads.iter_mut().for_each(|read| read.round.handle_disconnected(validator));
    }

    /// Returns the entries whose read is answered or overdue.
    pub fn poll(&mut self, context: &mut Context<T>) -> Vec<Entry<T>> {
        for entries in self.batcher.poll_batches(context, std::iter::empty()) {
            let accounts = entries.iter().filter_map(|entry| entry.preflight.account);
            let request = Request::ReadAccounts(accounts.map(|(address, _)| address).collect());
            let request = context.encode_request(Component::Preflights, request);
            let mut round = Round::new(RequestClass::Read)
                .spare_validators(context.peers.find_slowest(context.get_time(), 1));
            let recipients = round.poll_recipients(context, 1);
            context.send_request(recipients, &request);
            self.reads.push(OpenRead {
                request_id: request.id,
                round,
                entries,
                is_answered: false,
            });
        }
        let has_ended = |read: &mut OpenRead<T>| {
            read.is_answered || !read.round.poll_expected(&mut context.timer)
        };
        self.reads.extract_if(.., has_ended).flat_map(|read| read.entries).collect()
    }
}
