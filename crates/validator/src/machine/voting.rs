//! The path of a batch: prechecked by state, staged, hashed and verified by a job together with the
//! batches staged beside it, locked, signed, and kept for its certificate.

use std::{collections::BTreeSet, mem, sync::Arc, time::Duration};

use foldhash::HashMap;
use quorumpay_ledger::{HashedBatch, PrecheckResult, ResolvedAccounts};
use quorumpay_protocol::{
    Announcement, Ballot, Batch, BatchId, BatchTree, CoordinateHint, MISSING_HINT, NetworkId,
    SenderSignatures,
    message::{RefusalReason, Rejection, Response, VoteReply},
};

use super::{
    Class, Job, Validator, admission::Ticket, applying::PendingCertificate, effect::JobResult,
    signer::Signer,
};

/// Beyond this many signatures, a larger job gains little per signature and adds latency.
const TARGET_JOB_TRANSFERS: usize = 2048;
/// This many go to an idle worker at once, so that the batches of one tick are verified in parallel.
const MIN_PARALLEL_JOB_TRANSFERS: usize = 256;
/// Unlisted clients send batches of one. Collecting them lets them share one multi-scalar
/// multiplication, which makes a signature several times cheaper, and the wake-ups of their jobs. Each
/// batch of a job delays the next job by this much, so the interval grows above 2,000 batches/s.
const PUBLIC_DELAY_PER_BATCH: Duration = Duration::from_micros(500);
const MIN_PUBLIC_INTERVAL: Duration = Duration::from_millis(4);
const MAX_PUBLIC_INTERVAL: Duration = Duration::from_millis(20);
/// A certificate that takes longer than this must bring its transfers along.
const KEPT_DURATION: Duration = Duration::from_secs(1);
/// The bound on each class's kept batches, in admission cost: 900,000 transfers.
const MAX_KEPT_COST: usize = 128 << 20;

struct StagedBatch {
    ticket: Ticket,
    batch: Arc<Batch>,
    /// Empty, or one per transfer. They are dropped when the signatures are verified.
    hints: Vec<CoordinateHint>,
    precheck: PrecheckResult,
}

pub(super) struct VerifiedBatch {
    ticket: Ticket,
    hashed_batch: Arc<HashedBatch>,
    precheck: PrecheckResult,
    tree: BatchTree,
    is_valid: bool,
}

pub(super) struct UnsignedVote {
    ticket: Ticket,
    batch_id: BatchId,
    ballot: Ballot,
    reasons: Vec<RefusalReason>,
    announcements: Vec<Announcement>,
}

impl UnsignedVote {
    fn sign(&self, signer: &Signer) -> Response {
        Response::Vote(VoteReply {
            vote: signer.sign_statement(&self.batch_id, self.ballot.clone()),
            reasons: self.reasons.clone(),
            announcements: self.announcements.clone(),
        })
    }
}

pub(super) struct KeptBatch {
    pub hashed_batch: Arc<HashedBatch>,
    pub resolved_accounts: ResolvedAccounts,
    pub tree: BatchTree,
    cost: usize,
    expires_at: Duration,
}

/// The batches of one class, from their precheck to their certificate.
#[derive(Default)]
pub(super) struct VotePipeline {
    staged: Vec<StagedBatch>,
    staged_transfer_count: usize,
    /// The serial number that the job for `staged` will have.
    next_serial: u64,
    running_jobs: BTreeSet<u64>,
    next_dispatch: Duration,
    kept: HashMap<BatchId, KeptBatch>,
    kept_cost: usize,
    /// Certificates that may have overtaken their batch, each with the serial number below which
    /// all jobs must finish before the batch is known to be absent.
    early_certificates: Vec<(u64, Ticket, PendingCertificate)>,
}

impl VotePipeline {
    pub fn get_batch(&self, batch_id: &BatchId) -> Option<&KeptBatch> {
        self.kept.get(batch_id)
    }

    pub fn remove_batch(&mut self, batch_id: &BatchId) {
        self.kept_cost -= self.kept.remove(batch_id).map_or(0, |kept| kept.cost);
    }

    pub fn expire_batches(&mut self, now: Duration) {
        self.kept.retain(|_, kept| now < kept.expires_at);
        self.kept_cost = self.kept.values().map(|kept| kept.cost).sum();
    }

    fn keep_batch(&mut self, kept: KeptBatch) {
        let batch_id = kept.tree.get_batch_id();
        self.remove_batch(&batch_id);
        if self.kept_cost < MAX_KEPT_COST {
            self.kept_cost += kept.cost;
            self.kept.insert(batch_id, kept);
        }
    }

    /// Returns the serial number below which all jobs have finished.
    fn get_finished_serial(&self) -> u64 {
        self.running_jobs.first().copied().unwrap_or(self.next_serial)
    }
}

impl Validator {
    pub(super) fn stage_batch(
        &mut self,
        ticket: Ticket,
        batch: Arc<Batch>,
        hints: Vec<CoordinateHint>,
    ) {
        let precheck = self.ledger.precheck_batch(&batch);
        let pipeline = &mut self.pipelines[ticket.class as usize];
        pipeline.staged_transfer_count += batch.transfers.len();
        pipeline.staged.push(StagedBatch { ticket, batch, hints, precheck });
    }

    /// Returns whether requests of listed gateways wait for the state machine or for a worker.
    pub(super) fn has_gateway_work(&self) -> bool {
        self.scheduler.has_ready_task(Class::Gateway)
            || !self.pipelines[Class::Gateway as usize].staged.is_empty()
    }

    /// Returns when the staged batches of `class` go to a worker, if they wait for nothing else.
    pub(super) fn get_dispatch_time(&self, class: Class) -> Option<Duration> {
        let pipeline = &self.pipelines[class as usize];
        let (running_count, worker_count) =
            (pipeline.running_jobs.len(), self.settings.get_worker_count(class));
        let has_idle_worker = class == Class::Gateway && running_count < worker_count;
        let job_size =
            if has_idle_worker { MIN_PARALLEL_JOB_TRANSFERS } else { TARGET_JOB_TRANSFERS };
        if pipeline.staged_transfer_count >= job_size {
            return Some(Duration::ZERO);
        }
        let can_grow = self.scheduler.has_ready_task(class) || running_count >= worker_count.max(1);
        (!pipeline.staged.is_empty() && !can_grow).then_some(pipeline.next_dispatch)
    }

    /// Hands the staged batches of `class` to a worker if that is due, and returns whether it was.
    pub(super) fn dispatch_votes(&mut self, class: Class) -> bool {
        if self.get_dispatch_time(class).is_none_or(|time| time > self.now) {
            return false;
        }
        let pipeline = &mut self.pipelines[class as usize];
        let (serial, staged) = (pipeline.next_serial, mem::take(&mut pipeline.staged));
        (pipeline.next_serial, pipeline.staged_transfer_count) = (serial + 1, 0);
        pipeline.running_jobs.insert(serial);
        if class == Class::Public {
            let interval = PUBLIC_DELAY_PER_BATCH * staged.len() as u32;
            pipeline.next_dispatch =
                self.now + interval.clamp(MIN_PUBLIC_INTERVAL, MAX_PUBLIC_INTERVAL);
        }
        let network_id = *self.network.get_id();
        let work = move || JobResult::Votes(serial, verify_batches(&network_id, staged));
        self.outbox.push_job(Job::new(class, work));
        true
    }

    pub(super) fn finish_votes(&mut self, class: Class, serial: u64, batches: Vec<VerifiedBatch>) {
        let votes = batches.into_iter().filter_map(|batch| self.vote_on_batch(batch)).collect();
        self.send_votes(class, votes);
        let pipeline = &mut self.pipelines[class as usize];
        pipeline.running_jobs.remove(&serial);
        for (barrier, ticket, certificate) in mem::take(&mut pipeline.early_certificates) {
            self.route_certificate(barrier, ticket, certificate);
        }
    }

    fn vote_on_batch(&mut self, verified: VerifiedBatch) -> Option<UnsignedVote> {
        let VerifiedBatch { ticket, hashed_batch, precheck, tree, is_valid } = verified;
        let validity = is_valid.then_some(()).ok_or(Rejection::InvalidSignature);
        // The phase may have changed while the job ran.
        if let Err(rejection) = validity.and(self.check_active()).and(self.check_writable()) {
            self.reject(ticket, rejection);
            return None;
        }
        let (refused, reasons) = self.ledger.lock_batch(&hashed_batch, &precheck, self.now);
        let incarnations = self.ledger.get_incarnations();
        let ballot = Ballot {
            refused,
            timestamp_ms: self.now.as_millis() as u64,
            log_position: self.ledger.get_log().get_position(),
            view: incarnations.get_view(),
        };
        let (batch_id, announcements) = (tree.get_batch_id(), incarnations.get_announcements());
        let (resolved_accounts, expires_at) =
            (precheck.resolved_accounts, self.now + KEPT_DURATION);
        let kept =
            KeptBatch { hashed_batch, resolved_accounts, tree, cost: ticket.cost, expires_at };
        self.pipelines[ticket.class as usize].keep_batch(kept);
        Some(UnsignedVote { ticket, batch_id, ballot, reasons, announcements })
    }

    /// A signature is the largest cost of a batch of one, so only those for listed gateways are made
    /// here. A worker of `class` makes the others, once their locks are durable.
    fn send_votes(&mut self, class: Class, votes: Vec<UnsignedVote>) {
        if class == Class::Gateway {
            for vote in votes {
                let response = vote.sign(&self.signer);
                self.respond(vote.ticket, response);
            }
        } else if !votes.is_empty() {
            let signer = self.signer.clone();
            self.outbox.push_job_after_commit(Job::new(class, move || {
                let responses: Vec<_> = votes.iter().map(|vote| vote.sign(&signer)).collect();
                JobResult::SignedVotes(votes.into_iter().zip(responses).collect())
            }));
        }
    }

    /// Sends the votes that a worker has signed. One whose view is outdated by now is signed again, so
    /// that no vote leaves after a report with a later view, and announcements cannot starve a client.
    pub(super) fn release_votes(&mut self, votes: Vec<(UnsignedVote, Response)>) {
        let view = self.ledger.get_incarnations().get_view();
        for (mut vote, response) in votes {
            let has_recovered =
                vote.ballot.view.get_incarnation(self.index) != view.get_incarnation(self.index);
            if has_recovered || self.check_active().is_err() {
                self.reject(vote.ticket, Rejection::NotActive);
            } else if vote.ballot.view == view {
                self.respond_now(vote.ticket, response);
            } else {
                vote.ballot.view = view.clone();
                vote.announcements = self.ledger.get_incarnations().get_announcements();
                let response = vote.sign(&self.signer);
                self.respond(vote.ticket, response);
            }
        }
    }

    pub(super) fn apply_certificate(&mut self, ticket: Ticket, certificate: PendingCertificate) {
        let pipeline = &self.pipelines[ticket.class as usize];
        let barrier = pipeline.next_serial + u64::from(!pipeline.staged.is_empty());
        self.route_certificate(barrier, ticket, certificate);
    }

    fn route_certificate(&mut self, barrier: u64, ticket: Ticket, certificate: PendingCertificate) {
        let pipeline = &mut self.pipelines[ticket.class as usize];
        if pipeline.get_batch(certificate.get_batch_id()).is_none()
            && pipeline.get_finished_serial() < barrier
        {
            pipeline.early_certificates.push((barrier, ticket, certificate));
        } else {
            self.apply_kept_batch(ticket, &certificate);
        }
    }
}

/// Hashes the batches, and verifies the signatures of all their candidates together.
fn verify_batches(network_id: &NetworkId, staged: Vec<StagedBatch>) -> Vec<VerifiedBatch> {
    let transfer_count = staged.iter().map(|staged| staged.batch.transfers.len()).sum();
    let mut signatures = SenderSignatures::with_capacity(transfer_count);
    let mut signature_hints = Vec::with_capacity(transfer_count);
    let mut ends = Vec::with_capacity(staged.len());
    let hash_batch = |StagedBatch { ticket, batch, hints, precheck }| {
        let hashed_batch = HashedBatch::new(batch, network_id);
        let HashedBatch { batch, ids } = &*hashed_batch;
        for index in precheck.iter_candidates() {
            signatures.push_transfer(&batch.transfers[index], &ids[index]);
            signature_hints.push(*hints.get(index).unwrap_or(&MISSING_HINT));
        }
        ends.push(signatures.get_transfer_count());
        VerifiedBatch {
            ticket,
            tree: BatchTree::build(ids),
            hashed_batch,
            precheck,
            is_valid: true,
        }
    };
    let mut batches: Vec<VerifiedBatch> = staged.into_iter().map(hash_batch).collect();
    for invalid in signatures.find_invalid(&mut signature_hints) {
        batches[ends.partition_point(|end| *end <= invalid)].is_valid = false;
    }
    batches
}
