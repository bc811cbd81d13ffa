//! Preflights, which leave in one batch per tick.
//!
//! The driver corrects a refused predicate itself and puts it into a later batch, so a wrong guess costs the
//! client no round trip of its own. A second instance batches proposals, which validators answer in the same form.
//!
//! A displayed state and the existence of recipients need only f + 1 acceptances. In a large committee they
//! first enter a **partial** batch, which spares the other validators, and so the slowest.

mod batch;
mod correction;
mod guesses;
mod request;

use std::time::Duration;

use batch::{Entry, OpenBatch, ReplyBudgets};
use guesses::Guesses;
use quorumpay_protocol::{
    Sequence, ValidatorIndex,
    codec::get_encoded_length,
    cost::RequestClass,
    limits::{MAX_BATCH_OUTPUTS, MAX_VALIDATORS},
    message::Response,
    preflight::{MAX_BATCH_PROPOSALS, Predicate, Preflight},
    proposal::SignedProposal,
};
use quorumpay_sansio::Budget;

use crate::{
    Announcements, DriverConfig, SpareVotes,
    batcher::{Batcher, SharedBatch},
    context::Context,
    request::Component,
};

/// The predicates of a batch with several preflights. Each proof has the batch's refused sets, so it bounds
/// their size, and a Merkle path to 10 hashes.
const MAX_SHARED_PREDICATES: usize = 1024;
/// An eighth of a validator's window for queries.
const MAX_PROPOSAL_BATCH_BYTES: usize = 256 << 10;
/// The preflights per second that one validator's lock may refuse although a quorum could accept them. The
/// client then fetches that transfer instead of signing a second one. The hint may be false, and each costs
/// every validator two signatures.
const LOCK_BUDGET: Budget = Budget::new(1, 16);
/// The reports of about 10,000 reads per second, with 40 validators. Further ones are shed.
const REPORT_BUDGET: Budget = Budget::new(48 << 20, 8 << 20);

pub struct Preflights<T> {
    config: DriverConfig,
    component: Component,
    batcher: Batcher<Entry<T>>,
    partial_batcher: Batcher<Entry<T>>,
    /// The preflights of recipients alone since the last poll.
    existence_entries: Vec<Entry<T>>,
    pub is_batch_held: bool,
    /// Ascending by request id.
    batches: Vec<OpenBatch<T>>,
    announcements: Announcements,
    budgets: ReplyBudgets,
    guesses: Guesses<T>,
}

impl<T: Clone> Preflights<T> {
    pub fn new(config: &DriverConfig, component: Component) -> Self {
        let class = match component {
            Component::Proposals => RequestClass::Query,
            _ => RequestClass::Preflight,
        };
        Self {
            config: *config,
            component,
            batcher: Batcher::new(class, config.batch_delay),
            partial_batcher: Batcher::new(RequestClass::Preflight, config.batch_delay),
            existence_entries: Vec::new(),
            is_batch_held: false,
            batches: Vec::new(),
            announcements: Announcements::default(),
            budgets: ReplyBudgets {
                locks: vec![LOCK_BUDGET; MAX_VALIDATORS],
                report_bytes: REPORT_BUDGET,
            },
            guesses: Guesses::new(config.batch_delay),
        }
    }

    /// Returns the time from which a poll sends the submitted preflights.
    pub fn get_next_batch_time(&self) -> Duration {
        self.batcher.get_next_batch_time(false)
    }

    /// Only a quorum's batches reach the slowest validator. A held batch is due already, and could starve.
    pub fn align_batches(&mut self, shared: SharedBatch) {
        self.guesses.align_batches(shared);
        if !self.is_batch_held {
            self.batcher.wait_for_transfers(shared);
            self.partial_batcher.wait_for_tick(shared);
        }
    }

    pub fn submit_preflight(&mut self, now: Duration, tag: T, preflight: Preflight) {
        let entry = self.create_entry(now, tag, preflight);
        match entry.preflight.get_predicate() {
            Some(Predicate::State(guess)) => {
                self.guesses.push_entry(Entry { min_sequence: guess.next_sequence, ..entry })
            }
            None => self.existence_entries.push(entry),
            _ => self.push_entry(entry),
        }
    }

    pub fn submit_proposal(&mut self, context: &Context<T>, tag: T, signed: Box<SignedProposal>) {
        let preflight = signed.proposal.to_preflight(context.network.get_id());
        let weight = (get_encoded_length(&signed) / (MAX_PROPOSAL_BATCH_BYTES / MAX_BATCH_OUTPUTS))
            .clamp(MAX_BATCH_OUTPUTS / MAX_BATCH_PROPOSALS, MAX_BATCH_OUTPUTS);
        let entry = self.create_entry(context.get_time(), tag, preflight);
        self.batcher.push_item(Entry { proposal: Some(signed), ..entry }, weight);
    }

    fn create_entry(&self, now: Duration, tag: T, preflight: Preflight) -> Entry<T> {
        Entry {
            tag,
            preflight,
            proposal: None,
            min_sequence: Sequence::ZERO,
            correction_count: 0,
            correction_deadline: now + self.config.timeout / 2,
        }
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        if let Ok(position) = self.batches.binary_search_by_key(&request_id, OpenBatch::get_id) {
            let announcements = &mut self.announcements;
            self.batches[position].handle_response(context, announcements, validator, response);
        } else {
            self.guesses.handle_response(validator, request_id, response);
        }
    }

    /// Returns whether the batch of `request_id` has nothing to do before a further answer or a timeout.
    pub fn is_collecting_answers(&self, request_id: u64) -> bool {
        let position = self.batches.binary_search_by_key(&request_id, OpenBatch::get_id);
        position.is_ok_and(|position| self.batches[position].lacks_only_expected())
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.batches.iter_mut().for_each(|batch| batch.round.handle_disconnected(validator));
        self.guesses.handle_disconnected(validator);
    }

    pub fn poll(&mut self, context: &mut Context<T>) {
        self.push_partial_entries(context);
        let mut polled_count = 0;
        loop {
            let mut corrected = Vec::new();
            for batch in &mut self.batches[polled_count..] {
                batch.poll(context, &self.announcements, &mut self.budgets, &mut corrected);
            }
            context.output.answered.extend(corrected.iter().map(|entry| entry.tag.clone()));
            corrected.into_iter().for_each(|entry| self.push_entry(entry));
            polled_count = self.batches.len();
            if !self.is_batch_held {
                self.start_batches(context);
            }
            if self.batches.len() == polled_count {
                return self.batches.retain(OpenBatch::has_entries);
            }
        }
    }

    /// Clients take a read as a sign that payments are possible, so none is answered without a connected quorum.
    fn start_batches(&mut self, context: &mut Context<T>) {
        let quorum = context.get_quorum();
        let partial_threshold =
            if context.is_quorum_connected() { context.get_max_faulty() + 1 } else { quorum };
        for (batcher, threshold) in
            [(&mut self.batcher, quorum), (&mut self.partial_batcher, partial_threshold)]
        {
            let open_times = self.batches.iter().filter_map(|batch| batch.get_open_time(threshold));
            for entries in batcher.poll_batches(context, open_times) {
                self.batches.push(OpenBatch::start(
                    context,
                    &self.config,
                    self.component,
                    threshold,
                    entries,
                ));
            }
        }
    }

    fn push_entry(&mut self, entry: Entry<T>) {
        let weight = compute_weight(&entry.preflight);
        self.batcher.push_item(entry, weight);
    }

    /// Takes the entries that f + 1 acceptances prove. A partial batch must spare some of a quorum.
    fn push_partial_entries(&mut self, context: &mut Context<T>) {
        let is_useful = matches!(self.config.spare_votes, SpareVotes::Count(count)
            if context.get_max_faulty() + 1 + usize::from(count) < context.get_quorum());
        let batcher = if is_useful { &mut self.partial_batcher } else { &mut self.batcher };
        for entry in self.guesses.poll(context).into_iter().chain(self.existence_entries.drain(..))
        {
            let weight = compute_weight(&entry.preflight);
            batcher.push_item(entry, weight);
        }
    }
}

fn compute_weight(preflight: &Preflight) -> usize {
    preflight.count_predicates().min(MAX_SHARED_PREDICATES)
        * (MAX_BATCH_OUTPUTS / MAX_SHARED_PREDICATES)
}
