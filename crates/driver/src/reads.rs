//! Batched quorum reads.
//!
//! The median of at least 2f + 1 replies lies between two honest validators' values. The links
//! authenticate the replies, so they need no signatures.

use std::time::Duration;

use quorumpay_protocol::{
    AccountState, Address, Sequence, ValidatorIndex,
    cost::RequestClass,
    message::{Request, Response},
};
use quorumpay_sansio::{Backoff, Budget};

use crate::{
    DriverConfig, Failure, Reply,
    batcher::Batcher,
    context::Context,
    peers::WORK_PER_RETRY,
    request::{Component, EncodedRequest},
    round::Round,
};

/// How long a read that lacks a quorum at its `min_sequence` waits for further replies, before it enters
/// another batch. The maximum exceeds any round trip, so that the slowest honest validator is heard.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(4), Duration::from_millis(512));
/// Such retries, beyond their share of the new reads: ten each for a hundred readers per second.
const RETRY_BUDGET: Budget = Budget::new(1000, 1000);

struct Read<T> {
    tag: T,
    address: Address,
    min_sequence: Sequence,
    deadline: Duration,
    retry_count: u32,
}

struct OpenBatch<T> {
    round: Round,
    request: EncodedRequest,
    start_time: Duration,
    address_count: usize,
    /// The unanswered reads, each with its index in the request.
    reads: Vec<(usize, Read<T>)>,
    replies: Vec<Vec<AccountState>>,
    /// The length of `replies` at the last evaluation.
    evaluated_count: usize,
    /// The most stale replies of a read that can still be answered, at the last evaluation.
    stale_count: usize,
    /// When a quorum had replied and no further reply was expected.
    wait_start: Option<Duration>,
    /// The earliest deadline or retry of `reads`.
    scan_time: Duration,
}

impl<T: Clone> OpenBatch<T> {
    fn start(context: &mut Context<T>, reads: Vec<Read<T>>) -> Self {
        let addresses = reads.iter().map(|read| read.address).collect();
        let request = Request::ReadUnsigned(addresses);
        Self {
            round: Round::new(RequestClass::Read),
            request: context.encode_request(Component::Reads, request),
            start_time: context.get_time(),
            address_count: reads.len(),
            reads: reads.into_iter().enumerate().collect(),
            replies: Vec::new(),
            evaluated_count: 0,
            stale_count: 0,
            wait_start: None,
            scan_time: Duration::ZERO,
        }
    }

    /// Returns the reads that enter another batch.
    fn poll(&mut self, context: &mut Context<T>, retry_budget: &mut Budget) -> Vec<Read<T>> {
        let has_quorum = self.replies.len() >= context.get_quorum();
        if has_quorum && self.replies.len() > self.evaluated_count {
            self.answer_reads(context);
        }
        if self.reads.is_empty() {
            return Vec::new();
        }
        let missing_count =
            (context.get_quorum() + self.stale_count).saturating_sub(self.replies.len());
        let recipients = self.round.poll_recipients(context, missing_count);
        context.send_request(recipients, &self.request);
        if has_quorum && self.wait_start.is_none() && !self.round.poll_expected(&mut context.timer)
        {
            (self.wait_start, self.scan_time) = (Some(context.get_time()), Duration::ZERO);
        }
        match context.timer.poll_deadline(self.scan_time) {
            true => self.take_due_reads(context, retry_budget),
            false => Vec::new(),
        }
    }

    /// Answers each read for which a quorum of replies has reached its `min_sequence`.
    fn answer_reads(&mut self, context: &mut Context<T>) {
        (self.evaluated_count, self.stale_count) = (self.replies.len(), 0);
        let (quorum, mut states) = (context.get_quorum(), Vec::with_capacity(self.replies.len()));
        self.reads.retain(|(index, read)| {
            states.clear();
            states.extend(iter_current_states(&self.replies, *index, read.min_sequence));
            if states.len() >= quorum {
                context.send_reply(read.tag.clone(), Reply::Account(compute_medians(&mut states)));
                return false;
            }
            // With more than f stale replies, asking the other validators cannot help.
            let stale_count = self.replies.len() - states.len();
            if stale_count <= context.get_max_faulty() {
                self.stale_count = self.stale_count.max(stale_count);
            }
            true
        });
    }

    /// Fails the reads whose deadline has passed or that have no budget, and returns those to retry.
    fn take_due_reads(
        &mut self,
        context: &mut Context<T>,
        retry_budget: &mut Budget,
    ) -> Vec<Read<T>> {
        let (now, mut retries) = (context.get_time(), Vec::new());
        let failure = match self.replies.len() >= context.get_quorum() {
            true => Failure::SequenceNotReached,
            false => Failure::NoQuorum,
        };
        self.scan_time = Duration::MAX;
        self.reads.retain(|(index, read)| {
            let delay = RETRY_BACKOFF.get_delay(read.retry_count);
            let mut due_time =
                self.wait_start.map_or(read.deadline, |time| read.deadline.min(time + delay));
            if (due_time..read.deadline).contains(&now) {
                if retry_budget.try_withdraw_cost(now, 1) {
                    let (tag, retry_count) = (read.tag.clone(), read.retry_count + 1);
                    retries.push(Read { tag, retry_count, ..*read });
                    return false;
                }
                // Liars alone must not make a read fail.
                let current = iter_current_states(&self.replies, *index, read.min_sequence);
                if self.replies.len() - current.count() <= context.get_max_faulty() {
                    due_time = read.deadline;
                }
            }
            if due_time <= now {
                context.send_reply(read.tag.clone(), Reply::Failed(failure));
                return false;
            }
            self.scan_time = self.scan_time.min(due_time);
            true
        });
        if !self.reads.is_empty() {
            context.timer.arm_timeout(self.scan_time);
        }
        retries
    }
}

fn iter_current_states(
    replies: &[Vec<AccountState>],
    index: usize,
    min_sequence: Sequence,
) -> impl Iterator<Item = AccountState> {
    let states = replies.iter().map(move |reply| reply[index]);
    states.filter(move |state| state.next_sequence >= min_sequence)
}

/// Returns the median of each field. `states` is not empty.
pub fn compute_medians(states: &mut [AccountState]) -> AccountState {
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
    timeout: Duration,
    batcher: Batcher<Read<T>>,
    /// Ascending by request id.
    batches: Vec<OpenBatch<T>>,
    retry_budget: Budget,
}

impl<T: Clone> Reads<T> {
    pub fn new(config: &DriverConfig) -> Self {
        let batcher = Batcher::new(RequestClass::Read, config.batch_delay);
        Self { timeout: config.timeout, batcher, batches: Vec::new(), retry_budget: RETRY_BUDGET }
    }

    pub fn submit_read(&mut self, now: Duration, tag: T, address: Address, min_sequence: Sequence) {
        let deadline = now + self.timeout;
        self.batcher.push_item(Read { tag, address, min_sequence, deadline, retry_count: 0 }, 1);
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context<T>,
        validator: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        let position = self.batches.binary_search_by_key(&request_id, |batch| batch.request.id);
        let Ok(batch) = position.map(|position| &mut self.batches[position]) else { return };
        if !batch.round.record_response(validator) {
            return;
        }
        match response {
            Response::Accounts(accounts) if accounts.len() == batch.address_count => {
                batch.replies.push(accounts);
            }
            Response::Rejected(_) => batch.round.record_failure(validator),
            _ => context.peers.record_forgery(validator),
        }
    }

    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.batches.iter_mut().for_each(|batch| batch.round.handle_disconnected(validator));
    }

    pub fn poll(&mut self, context: &mut Context<T>) {
        let mut polled_count = 0;
        loop {
            for batch in &mut self.batches[polled_count..] {
                for read in batch.poll(context, &mut self.retry_budget) {
                    self.batcher.push_item(read, 1);
                }
            }
            polled_count = self.batches.len();
            let open_batches = self.batches.iter().filter(|batch| batch.evaluated_count == 0);
            for reads in
                self.batcher.poll_batches(context, open_batches.map(|batch| batch.start_time))
            {
                self.retry_budget.deposit_cost(reads.len() / WORK_PER_RETRY);
                self.batches.push(OpenBatch::start(context, reads));
            }
            if self.batches.len() == polled_count {
                return self.batches.retain(|batch| !batch.reads.is_empty());
            }
        }
    }
}
