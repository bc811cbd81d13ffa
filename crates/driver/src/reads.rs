//! Batched quorum reads.
//!
//! A median that f + 1 replies reach and f + 1 do not exceed lies between two honest validators' values. That
//! takes f + 1 equal replies, or any 2f + 1. The links authenticate the replies, so they need no signatures.

use std::time::Duration;

use quorumpay_protocol::{
    AccountState, Address, Sequence, ValidatorIndex,
    cost::RequestClass,
    message::{Request, Response},
    preflight::compute_medians,
};
use quorumpay_sansio::Budget;

use crate::{
    DriverConfig, Failure, Reply, TransferClass, ValidatorSet,
    batcher::{Batcher, SharedBatch},
    context::Context,
    peers::{REQUEST_COST_IN_TRANSFERS, WORK_PER_RETRY},
    request::{Component, EncodedRequest},
    round::{RETRY_BACKOFF, RetryTimer, Round},
};

/// A validator's cost for this many reads is that of one transfer.
const READS_PER_TRANSFER: usize = 8;
/// Reads that enter a second batch, beyond their share of the new ones: ten retries each for a hundred
/// readers per second.
const RETRY_BUDGET: Budget = Budget::new(1000, 1000);

struct Read<T> {
    tag: T,
    address: Address,
    min_sequence: Sequence,
    class: TransferClass,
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
    /// The latest of each validator.
    replies: Vec<(ValidatorIndex, Vec<AccountState>)>,
    needs_evaluation: bool,
    /// The most stale replies of a read that can still be answered, at the last evaluation.
    stale_count: usize,
    /// The validators that gave those reads a stale reply.
    stale: ValidatorSet,
    retry_timer: RetryTimer,
    /// Whether it was evaluated when f + 1 had replied.
    has_early_evaluation: bool,
    /// When a quorum had replied.
    quorum_time: Option<Duration>,
    /// The earliest deadline or retry of `reads`.
    scan_time: Duration,
}

impl<T: Clone> OpenBatch<T> {
    fn start(context: &mut Context<T>, reads: Vec<Read<T>>) -> Self {
        let request = Request::ReadAccounts(reads.iter().map(|read| read.address).collect());
        Self {
            round: Round::new(RequestClass::Read)
                .spare_validators(context.peers.find_lagging(context.get_time())),
            request: context.encode_request(Component::Reads, request),
            start_time: context.get_time(),
            address_count: reads.len(),
            reads: reads.into_iter().enumerate().collect(),
            replies: Vec::new(),
            needs_evaluation: false,
            stale: ValidatorSet::default(),
            retry_timer: RetryTimer::new(RETRY_BACKOFF),
            stale_count: 0,
            has_early_evaluation: false,
            quorum_time: None,
            scan_time: Duration::ZERO,
        }
    }

    /// Returns the reads that enter another batch.
    fn poll(&mut self, context: &mut Context<T>, retry_budget: &mut Budget) -> Vec<Read<T>> {
        if self.needs_evaluation && self.poll_evaluation(context) {
            (self.needs_evaluation, self.has_early_evaluation) = (false, true);
            self.answer_reads(context);
        }
        if self.reads.is_empty() {
            return Vec::new();
        }
        let missing_count =
            (context.get_quorum() + self.stale_count).saturating_sub(self.replies.len());
        let recipients = self.round.poll_recipients(context, missing_count);
        context.send_request(recipients, &self.request);
        if !self.stale.is_empty()
            && !self.round.poll_expected(&mut context.timer)
            && self.retry_timer.poll_retry(&mut context.timer)
        {
            self.retry_stale_validators(context);
        }
        match context.timer.poll_deadline(self.scan_time) {
            true => self.take_due_reads(context, retry_budget),
            false => Vec::new(),
        }
    }

    /// Returns whether the replies are worth an evaluation. Clients take a read as a sign that payments are
    /// possible, so none is answered without a connected quorum.
    fn poll_evaluation(&mut self, context: &mut Context<T>) -> bool {
        self.replies.len() >= context.get_quorum()
            || (self.replies.len() > context.get_max_faulty()
                && context.is_quorum_connected()
                && !(self.has_early_evaluation && self.round.poll_expected(&mut context.timer)))
    }

    /// The other replies still count, so a false reply makes work for its author alone.
    fn retry_stale_validators(&mut self, context: &mut Context<T>) {
        let idle = context.peers.get_available(RequestClass::Read) - self.round.get_outstanding();
        let cost = REQUEST_COST_IN_TRANSFERS + self.address_count / READS_PER_TRANSFER;
        let validators =
            context.peers.withdraw_retries(context.get_time(), self.stale & idle, cost);
        self.round.record_request(validators);
        context.send_request(validators, &self.request);
    }

    /// Answers each read for which the replies that have reached its `min_sequence` have a bounded median.
    fn answer_reads(&mut self, context: &mut Context<T>) {
        if self.replies.len() >= context.get_quorum() {
            self.quorum_time.get_or_insert(context.get_time());
        }
        (self.stale_count, self.stale, self.scan_time) = Default::default();
        let mut states = Vec::with_capacity(self.replies.len());
        self.reads.retain(|(index, read)| {
            states.clear();
            let replies = self.replies.iter().map(|(_, reply)| reply[*index]);
            states.extend(replies.filter(|state| !is_stale(state, read.min_sequence)));
            if let Some(medians) = find_bounded_medians(&mut states, context.get_max_faulty()) {
                context.send_reply(read.tag.clone(), Reply::Account(medians));
                return false;
            }
            let stale = find_stale_validators(&self.replies, *index, read.min_sequence);
            if stale.len() <= context.get_max_faulty() {
                (self.stale_count, self.stale) =
                    (self.stale_count.max(stale.len()), self.stale | stale);
            }
            true
        });
    }

    /// Fails the reads whose deadline has passed. After a backoff, it returns those that are stale at more
    /// than f validators, or fails them if they have no budget.
    fn take_due_reads(
        &mut self,
        context: &mut Context<T>,
        retry_budget: &mut Budget,
    ) -> Vec<Read<T>> {
        let (now, mut retries) = (context.get_time(), Vec::new());
        self.scan_time = Duration::MAX;
        self.reads.retain(|(index, read)| {
            let is_stale = |_: &Duration| {
                find_stale_validators(&self.replies, *index, read.min_sequence).len()
                    > context.get_max_faulty()
            };
            let delay = RETRY_BACKOFF.get_delay(read.retry_count);
            let due_time = self
                .quorum_time
                .filter(is_stale)
                .map_or(read.deadline, |time| read.deadline.min(time + delay));
            if now < due_time {
                self.scan_time = self.scan_time.min(due_time);
                return true;
            }
            if now < read.deadline
                && read.class == TransferClass::Regular
                && retry_budget.try_withdraw_cost(now, 1)
            {
                let (tag, retry_count) = (read.tag.clone(), read.retry_count + 1);
                retries.push(Read { tag, retry_count, ..*read });
            } else {
                let states = self.replies.iter().map(|(_, reply)| reply[*index]);
                let state_count = states.filter(|state| !state.is_withheld()).count();
                let failure = match state_count >= context.get_quorum() {
                    true => Failure::SequenceNotReached,
                    false => Failure::NoQuorum,
                };
                context.send_reply(read.tag.clone(), Reply::Failed(failure));
            }
            false
        });
        if !self.reads.is_empty() {
            context.timer.arm_timeout(self.scan_time);
        }
        retries
    }
}

fn is_stale(state: &AccountState, min_sequence: Sequence) -> bool {
    state.next_sequence < min_sequence || state.is_withheld()
}

fn find_stale_validators(
    replies: &[(ValidatorIndex, Vec<AccountState>)],
    index: usize,
    min_sequence: Sequence,
) -> ValidatorSet {
    let stale = replies.iter().filter(|(_, reply)| is_stale(&reply[index], min_sequence));
    stale.map(|(validator, _)| *validator).collect()
}

/// Returns the medians of `states` if each lies between two honest values, although `max_faulty` states are false.
fn find_bounded_medians(states: &mut [AccountState], max_faulty: usize) -> Option<AccountState> {
    let medians = (states.len() > max_faulty).then(|| compute_medians(states))?;
    let is_bounded = |get_field: fn(&AccountState) -> u64| {
        let orderings = states.iter().map(|state| get_field(state).cmp(&get_field(&medians)));
        orderings.clone().filter(|ordering| ordering.is_le()).count() > max_faulty
            && orderings.filter(|ordering| ordering.is_ge()).count() > max_faulty
    };
    (is_bounded(|state| state.balance.0)
        && is_bounded(|state| state.next_sequence.0)
        && is_bounded(|state| state.credit_count))
    .then_some(medians)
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

    pub fn submit_read(
        &mut self,
        now: Duration,
        tag: T,
        address: Address,
        min_sequence: Sequence,
        class: TransferClass,
    ) {
        let deadline = now + self.timeout;
        self.batcher
            .push_item(Read { tag, address, min_sequence, class, deadline, retry_count: 0 }, 1);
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
                batch.replies.retain(|(earlier, _)| *earlier != validator);
                batch.replies.push((validator, accounts));
                batch.needs_evaluation = true;
            }
            Response::Rejected(_) => batch.round.record_failure(validator),
            _ => context.peers.record_forgery(validator),
        }
    }

    pub fn align_batches(&mut self, shared: SharedBatch) {
        self.batcher.wait_for_tick(shared);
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
            let open_batches = self.batches.iter().filter(|batch| batch.quorum_time.is_none());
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
