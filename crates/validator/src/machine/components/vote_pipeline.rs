//! The path of a batch: staged, prepared and verified by a job together with the other staged batches,
//! locked, signed, and cached for its certificate.

use std::{collections::BTreeSet, mem, time::Duration};

use quorumpay_protocol::{
    IndexSet, VoteBody,
    message::{Rejection, Response, VoteReply},
    recovery::Phase,
};

use super::{
    batch_cache::{BatchCache, CachedBatch},
    verification_load::VerificationLoad,
};
use crate::machine::{
    admission::AdmissionPermit,
    client::TrafficClass,
    context::Context,
    durable::CommitBarrier,
    job::{Job, JobResult},
    policy::Availability,
    scheduler::Scheduler,
    stage_times::Stage,
    work::batches::{
        PreparedBatch, StagedBatch, UnsignedVote, VerifiedBatch, VoteRequest, verify_batches,
    },
};

/// Beyond this many signatures, a larger job gains little per signature and adds latency.
const TARGET_JOB_TRANSFERS: usize = 2048;
/// This many go to an idle worker at once, so that a backlog is verified in parallel. It exceeds a round of 4 ms at
/// 300,000 transfers/s. A signature costs a third less among 1,536 than among 384.
const MIN_PARALLEL_JOB_TRANSFERS: usize = 1536;
/// How long staged batches wait for the other ready tasks of their class, which may be further batches. Under an
/// overload of reads or preflights there is always such a task.
const MAX_STAGING_DELAY: Duration = Duration::from_millis(50);
/// Unlisted clients send batches of one. Collecting them lets them share one multi-scalar
/// multiplication, which makes a signature several times cheaper, and the wake-ups of their jobs. Each
/// batch of a job delays the next job by this much, so the interval grows above 2,000 batches/s.
const PUBLIC_DELAY_PER_BATCH: Duration = Duration::from_micros(500);
const MIN_PUBLIC_INTERVAL: Duration = Duration::from_millis(4);
const MAX_PUBLIC_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the time from a verification of `batch_count` batches of unlisted clients to the next.
pub(crate) fn compute_public_interval(batch_count: u32) -> Duration {
    (PUBLIC_DELAY_PER_BATCH * batch_count).clamp(MIN_PUBLIC_INTERVAL, MAX_PUBLIC_INTERVAL)
}

/// The batches of one class, from their arrival to their certificate.
pub(crate) struct VotePipeline {
    class: TrafficClass,
    worker_count: usize,
    staged: Vec<StagedBatch>,
    staged_transfer_count: usize,
    /// When the oldest of `staged` was added.
    staging_time: Duration,
    /// The serial number that the job for `staged` will have.
    next_serial: u64,
    running_jobs: BTreeSet<u64>,
    next_dispatch_time: Duration,
    load: VerificationLoad,
    pub(super) cache: BatchCache,
}

impl VotePipeline {
    pub fn new(class: TrafficClass, worker_count: usize) -> Self {
        Self {
            class,
            worker_count,
            staged: Vec::new(),
            staged_transfer_count: 0,
            staging_time: Duration::ZERO,
            next_serial: 0,
            running_jobs: BTreeSet::new(),
            next_dispatch_time: Duration::ZERO,
            load: VerificationLoad::new(worker_count),
            cache: BatchCache::new(class),
        }
    }

    pub fn stage_batch(&mut self, now: Duration, permit: AdmissionPermit, request: VoteRequest) {
        if self.staged.is_empty() {
            self.staging_time = now;
        }
        self.staged_transfer_count += request.get_batch().transfers.len();
        self.staged.push(StagedBatch { permit, request });
    }

    /// Returns whether gateways should send coordinate hints.
    pub fn poll_hint_demand(&mut self, now: Duration) -> bool {
        self.load.advance_time(now, self.running_jobs.len());
        self.load.is_high()
    }

    /// Returns whether requests of this class wait for the state machine or for a worker, and so will soon
    /// have votes.
    pub fn has_waiting_work(&self, scheduler: &Scheduler) -> bool {
        scheduler.has_ready_task(self.class) || !self.staged.is_empty()
    }

    pub fn has_running_job(&self) -> bool {
        !self.running_jobs.is_empty()
    }

    /// Returns when the staged batches go to a worker, if they wait for nothing else.
    pub fn get_dispatch_time(&self, scheduler: &Scheduler) -> Option<Duration> {
        let running_count = self.running_jobs.len();
        let has_idle_worker =
            self.class == TrafficClass::Gateway && running_count < self.worker_count;
        let job_size =
            if has_idle_worker { MIN_PARALLEL_JOB_TRANSFERS } else { TARGET_JOB_TRANSFERS };
        if self.staged_transfer_count >= job_size {
            return Some(Duration::ZERO);
        }
        if self.staged.is_empty() || running_count >= self.worker_count.max(1) {
            return None;
        }
        Some(match scheduler.has_ready_task(self.class) {
            true => self.next_dispatch_time.max(self.staging_time + MAX_STAGING_DELAY),
            false => self.next_dispatch_time,
        })
    }

    /// Hands the staged batches to a worker.
    pub fn dispatch_batches(&mut self, context: &mut Context) {
        let (serial, mut staged) = (self.next_serial, mem::take(&mut self.staged));
        for batch in &mut staged {
            context.outbox.stage_times.finish_stage(
                context.now,
                &mut batch.permit,
                Stage::VoteQueue,
            );
        }
        self.next_serial += 1;
        self.staged_transfer_count = 0;
        self.load.advance_time(context.now, self.running_jobs.len());
        self.running_jobs.insert(serial);
        if self.class == TrafficClass::Public {
            self.next_dispatch_time = context.now + compute_public_interval(staged.len() as u32);
        }
        let network = context.signer.network.clone();
        let accounts = context.ledger.get_accounts().get_shared_finder().clone();
        let cost = staged.iter().map(|batch| batch.permit.cost).sum();
        let work = move || {
            JobResult::Batches(serial, verify_batches(&network, &accounts.get_latest(), staged))
        };
        context.outbox.start_job(Job::new(self.class, work).assign_cost(cost));
    }

    /// Votes on the batches of the job `serial`, if the validator is still available for that.
    pub fn vote_on_batches(
        &mut self,
        context: &mut Context,
        availability: Availability,
        serial: u64,
        batches: Vec<VerifiedBatch>,
    ) {
        let lock_batch = |batch| self.lock_batch(context, availability, batch);
        let votes = batches.into_iter().filter_map(lock_batch).collect();
        self.sign_votes(context, votes);
        self.load.advance_time(context.now, self.running_jobs.len());
        self.running_jobs.remove(&serial);
    }

    /// Returns the value of [`Self::get_finished_serial`] once every batch received so far has its vote.
    pub(super) fn get_received_serial(&self) -> u64 {
        self.next_serial + u64::from(!self.staged.is_empty())
    }

    /// Returns the serial number below which all jobs have finished.
    pub(super) fn get_finished_serial(&self) -> u64 {
        self.running_jobs.first().copied().unwrap_or(self.next_serial)
    }

    /// Locks the acceptable transfers of `verified` and returns its vote, or rejects the request.
    fn lock_batch(
        &mut self,
        context: &mut Context,
        availability: Availability,
        verified: VerifiedBatch,
    ) -> Option<UnsignedVote> {
        let VerifiedBatch { mut permit, result } = verified;
        context.outbox.stage_times.finish_stage(context.now, &mut permit, Stage::VoteVerification);
        let PreparedBatch { hashed_batch, partial_indexes, precheck, tree } = match result
            .and_then(|prepared| permit.policy.check_availability(availability).and(Ok(prepared)))
        {
            Ok(prepared) => prepared,
            Err(rejection) => {
                context.outbox.reject_request(context.now, permit, rejection);
                return None;
            }
        };
        let (mut refused, reasons) =
            context.ledger.lock_batch(&hashed_batch, &precheck, context.now);
        if let Some(indexes) = &partial_indexes {
            let accepted =
                indexes.iter().enumerate().filter(|(offset, _)| !refused.contains(*offset));
            let accepted: IndexSet = accepted.map(|(_, index)| index).collect();
            refused = accepted.build_complement(tree.get_leaf_count().into());
        }
        let incarnations = context.ledger.get_incarnations();
        let body = VoteBody {
            refused,
            timestamp_ms: context.get_unix_time().as_millis() as u64,
            log_position: context.ledger.get_log().get_position(),
            view: incarnations.get_view(),
        };
        let (batch_id, announcements) = (tree.get_batch_id(), incarnations.get_announcements());
        if partial_indexes.is_none() {
            let accepted_count = hashed_batch.ids.len() - reasons.len();
            let cached = CachedBatch { hashed_batch, prepared: precheck.prepared, tree };
            self.cache.insert_batch(permit.client, cached, accepted_count);
        }
        Some(UnsignedVote { permit, batch_id, body, reasons, announcements })
    }

    /// A signature is the largest cost of a batch of one, so only those for listed gateways are made
    /// here. A worker makes the others, once their locks are durable.
    fn sign_votes(&self, context: &mut Context, votes: Vec<UnsignedVote>) {
        if self.class == TrafficClass::Gateway {
            for vote in votes {
                context.outbox.group_commit.expedite_commit(context.now);
                context
                    .outbox
                    .stage_times
                    .finish_stage_after_commit(&vote.permit, Stage::VoteCommit);
                queue_vote(context, vote);
            }
        } else if !votes.is_empty() {
            let signer = context.signer.clone();
            let barrier = context.outbox.group_commit.create_barrier(&context.ledger);
            context.outbox.queue_job_after_commit(Job::new(self.class, move || {
                let replies: Vec<_> = votes.iter().map(|vote| vote.sign(&signer)).collect();
                JobResult::SignedVotes(barrier, votes.into_iter().zip(replies).collect())
            }));
        }
    }
}

/// Sends the votes that a worker has signed. One whose view is outdated by now is signed again, so
/// that no vote leaves after a report with a later view, and announcements cannot starve a client.
pub(crate) fn release_votes(
    context: &mut Context,
    phase: Phase,
    barrier: CommitBarrier,
    votes: Vec<(UnsignedVote, VoteReply)>,
) {
    let token = context.outbox.group_commit.pass_barrier(barrier);
    let token = token.expect("the host reports a commit before the completion of its jobs");
    let (view, own_index) = (context.ledger.get_incarnations().get_view(), context.signer.index);
    for (mut vote, reply) in votes {
        let has_recovered =
            vote.body.view.get_incarnation(own_index) != view.get_incarnation(own_index);
        if has_recovered || phase != Phase::Active {
            context.outbox.reject_request(context.now, vote.permit, Rejection::NotActive);
        } else if vote.body.view == view {
            context.outbox.send_committed_reply(vote.permit, &token, Response::Vote(reply));
        } else {
            vote.body.view = view.clone();
            vote.announcements = context.ledger.get_incarnations().get_announcements();
            queue_vote(context, vote);
        }
    }
}

fn queue_vote(context: &mut Context, vote: UnsignedVote) {
    let reply = vote.sign(&context.signer);
    context.outbox.queue_reply_after_commit(vote.permit, Response::Vote(reply));
}
