//! Reads of accounts, which workers look up, hash and sign.
//!
//! A read starts in the order of its class's queue, so it sees the earlier certificates of its connection. Its
//! reply waits for the commit of the changes that exist when its job ends. The state machine repeats the rare
//! read whose reply is outdated by then.

use std::{collections::VecDeque, mem, sync::Arc, time::Duration};

use quorumpay_ledger::{AccountView, SharedAccountFinder};
use quorumpay_protocol::{
    AccountState, Address, Announcement, Hash, IncarnationVector,
    message::{ReadReply, Rejection, Request, Response},
    recovery::Phase,
};

use super::reported_sequences::{Generation, HashedSequence, ReportedSequences, SequenceHasher};
use crate::machine::{
    admission::AdmissionPermit,
    client::TrafficClass,
    context::{Context, Outbox},
    durable::CommitBarrier,
    job::{Job, JobResult, MAX_SHORT_JOB_COST},
    signer::Signer,
};

/// The admission cost at which a job of side traffic takes no further read: 2,000 addresses or 32 signatures, which take
/// under a millisecond.
const TARGET_JOB_COST: usize = 64 << 10;
/// From this age, a listed gateway's read no longer waits for further ones.
const MAX_STAGING_DELAY: Duration = Duration::from_millis(10);

type Evaluation = Box<dyn Fn(&mut ReadState) -> Result<Response, Rejection> + Send>;

/// What a read may use.
pub(crate) struct ReadState {
    pub signer: Arc<Signer>,
    pub view: IncarnationVector,
    pub announcements: Vec<Announcement>,
    finder: SharedAccountFinder,
    hasher: SequenceHasher,
    /// The next sequence of each address that the present read has read.
    sequences: Vec<HashedSequence>,
}

impl ReadState {
    fn new(Context { ledger, signer, .. }: &Context, reported: &ReportedSequences) -> Self {
        Self {
            signer: signer.clone(),
            view: ledger.get_incarnations().get_view(),
            announcements: ledger.get_incarnations().get_announcements(),
            finder: ledger.get_accounts().get_shared_finder().clone(),
            hasher: reported.hasher.clone(),
            sequences: Vec::new(),
        }
    }

    /// Reads each account at an instant of its own. An address without an account has the default view.
    pub fn read_accounts(&mut self, addresses: &[Address]) -> Vec<AccountView> {
        let views = self.finder.get_latest().read_accounts(addresses).into_iter();
        let views = Vec::from_iter(views.map(Option::unwrap_or_default));
        self.record_sequences(addresses, &views);
        views
    }

    /// Like [`Self::read_accounts`], and restores each truncated address that has an account.
    pub fn resolve_accounts(
        &mut self,
        addresses: &mut [Address],
        is_truncated: &[bool],
    ) -> Vec<AccountView> {
        let views = self.finder.get_latest().resolve_accounts(addresses, is_truncated);
        self.record_sequences(addresses, &views);
        views
    }

    fn record_sequences(&mut self, addresses: &[Address], views: &[AccountView]) {
        let hash_address = |(address, view): (_, &AccountView)| {
            self.hasher.hash_address(address, view.state.next_sequence)
        };
        self.sequences.extend(addresses.iter().zip(views).map(hash_address));
    }

    fn read_public_states(&mut self, addresses: &[Address]) -> Vec<AccountState> {
        self.read_accounts(addresses).iter().map(AccountView::get_public_state).collect()
    }

    fn sign_read(&self, request_hash: Hash, accounts: Vec<AccountState>) -> Response {
        Response::Read(self.signer.sign_statement(&request_hash, ReadReply { accounts }))
    }

    fn evaluate_read(&mut self, read: PendingRead) -> EvaluatedRead {
        let response = (read.evaluate)(self).unwrap_or_else(Response::Rejected);
        let (view, sequences) = (self.view.clone(), mem::take(&mut self.sequences));
        EvaluatedRead { read, response, view, sequences }
    }
}

struct PendingRead {
    permit: AdmissionPermit,
    evaluate: Evaluation,
}

pub(crate) struct EvaluatedRead {
    read: PendingRead,
    response: Response,
    view: IncarnationVector,
    sequences: Vec<HashedSequence>,
}

#[derive(Default)]
pub(crate) struct AccountReads {
    /// By class, the reads that no job has yet.
    staged: [VecDeque<PendingRead>; TrafficClass::COUNT],
    reported: ReportedSequences,
    /// In the order of their barriers, in which no account's sequence decreases.
    uncommitted: VecDeque<(CommitBarrier, AdmissionPermit, Response)>,
}

impl AccountReads {
    /// Answers with the result of `evaluate`, which may run more than once.
    pub fn start_read(
        &mut self,
        permit: AdmissionPermit,
        evaluate: impl Fn(&mut ReadState) -> Result<Response, Rejection> + Send + 'static,
    ) {
        let class = permit.class;
        self.staged[class as usize].push_back(PendingRead { permit, evaluate: Box::new(evaluate) });
    }

    /// Starts jobs for the staged reads. Those of listed gateways wait for further ones while `has_gateway_task`,
    /// until they fill a job.
    pub fn dispatch_reads(&mut self, context: &mut Context, has_gateway_task: bool) {
        for (class, staged) in TrafficClass::ALL.into_iter().zip(&mut self.staged) {
            let (target_cost, can_wait) = match class {
                TrafficClass::Gateway => (MAX_SHORT_JOB_COST, has_gateway_task),
                _ => (TARGET_JOB_COST, false),
            };
            while let Some(oldest) = staged.front() {
                let is_young = context.now < oldest.permit.stage_started_at + MAX_STAGING_DELAY;
                let (mut read_count, mut cost) = (0, 0);
                while cost < target_cost
                    && let Some(read) = staged.get(read_count)
                {
                    cost += read.permit.cost;
                    read_count += 1;
                }
                if can_wait && is_young && cost < target_cost {
                    break;
                }
                let reads = Vec::from_iter(staged.drain(..read_count));
                let (mut state, generation) =
                    (ReadState::new(context, &self.reported), self.reported.start_job());
                let work = move || {
                    let results = reads.into_iter().map(|read| state.evaluate_read(read));
                    JobResult::Reads(generation, results.collect())
                };
                context.outbox.start_job(Job::new(class, work).assign_cost(cost));
            }
        }
    }

    /// A reply must not leave after a report with a later view, or have a state from before a recovery, which
    /// also changes the view.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        phase: Phase,
        generation: Generation,
        results: Vec<EvaluatedRead>,
    ) {
        let view = context.ledger.get_incarnations().get_view();
        let is_current = |result: &EvaluatedRead| {
            result.view == view && !self.reported.exceeds_any(&result.sequences)
        };
        let (current, outdated): (Vec<_>, Vec<_>) = results.into_iter().partition(is_current);
        // The job has read in order, and the repeated reads follow, so only other jobs need its sequences.
        self.reported.finish_job(generation);
        let current_count = current.len();
        for (index, mut result) in current.into_iter().chain(outdated).enumerate() {
            if phase != Phase::Active {
                context.outbox.reject_request(
                    context.now,
                    result.read.permit,
                    Rejection::NotActive,
                );
                continue;
            }
            if index >= current_count {
                result = ReadState::new(context, &self.reported).evaluate_read(result.read);
            }
            self.queue_reply(context, result);
        }
        self.release_replies(&mut context.outbox);
    }

    /// Answers a `request` at once, from one state of all its accounts. A job could see a transfer's debit
    /// without its credit to another account.
    pub fn read_atomically(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        request: Request,
    ) {
        let read =
            PendingRead { permit, evaluate: Box::new(move |state| answer_read(state, &request)) };
        let result = ReadState::new(context, &self.reported).evaluate_read(read);
        self.queue_reply(context, result);
        self.release_replies(&mut context.outbox);
    }

    fn queue_reply(&mut self, context: &mut Context, result: EvaluatedRead) {
        self.reported.record_sequences(&result.sequences);
        let (permit, group_commit) = (result.read.permit, &context.outbox.group_commit);
        if group_commit.is_installing {
            // An installed checkpoint is durable only with its snapshot, which precedes the next commit.
            context.outbox.queue_reply_after_commit(permit, result.response);
        } else {
            let barrier = group_commit.create_barrier(&context.ledger);
            self.uncommitted.push_back((barrier, permit, result.response));
        }
    }

    /// Adds the waiting replies to the commit that starts now, so that they share a write with its votes. They stay
    /// while an earlier commit runs, which keeps their order.
    pub fn join_commit(&mut self, outbox: &mut Outbox) {
        if !outbox.group_commit.has_running_commit() {
            for (_, permit, response) in self.uncommitted.drain(..) {
                outbox.queue_reply_after_commit(permit, response);
            }
        }
    }

    /// Sends the replies whose commits have finished.
    pub fn release_replies(&mut self, outbox: &mut Outbox) {
        while let Some((barrier, ..)) = self.uncommitted.front()
            && let Some(token) = outbox.group_commit.pass_barrier(*barrier)
            && let Some((_, permit, response)) = self.uncommitted.pop_front()
        {
            outbox.send_committed_reply(permit, &token, response);
        }
    }
}

/// Returns the response to a `request` for the states of accounts.
pub(crate) fn answer_read(state: &mut ReadState, request: &Request) -> Result<Response, Rejection> {
    match request {
        Request::Read(request) => {
            let accounts = state.read_public_states(&request.addresses);
            if accounts.iter().any(AccountState::is_withheld) {
                return Err(Rejection::Unreadable);
            }
            Ok(state.sign_read(request.compute_hash(), accounts))
        }
        Request::ReadPartial(request) => {
            let accounts = state.read_public_states(&request.addresses);
            Ok(state.sign_read(request.compute_partial_hash(), accounts))
        }
        Request::ReadAccounts(addresses) => {
            Ok(Response::Accounts(state.read_public_states(addresses)))
        }
        _ => Err(Rejection::Unsupported),
    }
}
