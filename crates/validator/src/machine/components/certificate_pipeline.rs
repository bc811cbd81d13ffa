//! The path of a certificate: verified, matched with its batch if it has only votes, and applied.

use std::{mem, time::Duration};

use quorumpay_ledger::{Ledger, RecordSource};
use quorumpay_protocol::{
    BatchCertificate, BatchTree, EncodedRecord, IndexSet, RecordId, Vote,
    compact::CompactRecord,
    get_certified_indexes,
    message::{ApplyResult, Rejection, Response},
    recovery::Phase,
};

use super::{
    batch_cache::{BatchCache, CachedBatch},
    cover_cache::CoverCache,
    recovery::Recovery,
    sync_state::SyncState,
    vote_pipeline::VotePipeline,
};
use crate::machine::{
    admission::AdmissionPermit,
    client::{ClientId, Role, TrafficClass},
    context::Context,
    job::{Job, JobResult},
    policy::Availability,
    scheduler::{ApplyTask, Scheduler, Task},
    stage_times::Stage,
    work::certificates::{
        PendingCertificate, PendingImport, VerifiedRecord, has_unknown_key, verify_records,
    },
};

struct CertifyRequest {
    /// The batch is absent once all jobs below this serial number have finished without it.
    serial: u64,
    permit: AdmissionPermit,
    pending: PendingCertificate,
}

#[derive(Default)]
pub(crate) struct CertificatePipeline {
    /// By class, the certificates whose batch may still be in verification.
    early_certificates: [Vec<CertifyRequest>; TrafficClass::COUNT],
    pub sync_state: SyncState,
    pub covers: CoverCache,
    /// The last [`crate::Event::CatchUpLimit`].
    pub catch_up_limit_bytes: Option<u64>,
}

impl CertificatePipeline {
    /// Applies one record of `task`, and returns the task if it has more.
    pub fn apply_next_record(
        &mut self,
        context: &mut Context,
        recovery: &mut Recovery,
        availability: Availability,
        mut task: ApplyTask,
    ) -> Option<Task> {
        if let Err(rejection) = check_availability(&task.permit, availability) {
            context.outbox.reject_request(context.now, task.permit, rejection);
            return None;
        }
        let records = task.records.as_mut().expect("only a verified task is ready");
        // The relay repeats the request, and the next check of the free space decides if a disk is full.
        let catch_up_bytes = context.outbox.group_commit.catch_up_bytes;
        if task.permit.role == Role::Relay
            && records.len() > 0
            && self.catch_up_limit_bytes.is_some_and(|limit_bytes| catch_up_bytes > limit_bytes)
        {
            context.outbox.reject_request(context.now, task.permit, Rejection::Overloaded);
            return None;
        }
        // Earlier tasks may have opened the missing accounts while this one was verified.
        if !task.unresolved.is_empty() && !mem::replace(&mut task.is_retried, true) {
            let unresolved = mem::take(&mut task.unresolved);
            start_import(context, task.permit.class, task.serial, records.collect(), unresolved);
            task.records = None;
            return Some(Task::Apply(task));
        }
        if let Some(record) = records.next() {
            let failure = match task.unresolved.contains(task.results.len()) {
                true => ApplyResult::Declined,
                false => ApplyResult::Invalid,
            };
            let apply_record = |record| self.apply_record(context, task.permit.role, record);
            let result = record.map_or(failure, apply_record);
            if let Some(id) = result.get_applied_id() {
                recovery.add_applied_id(id);
            }
            task.results.push(result);
            recovery.check_own_votes(context);
        }
        if records.len() > 0 {
            return Some(Task::Apply(task));
        }
        send_results(context, task.permit, task.results);
        None
    }

    /// Applies the transfers that `pending` certifies, once `votes` has cached their batch.
    pub fn apply_certificate(
        &mut self,
        context: &mut Context,
        recovery: &mut Recovery,
        availability: Availability,
        votes: &mut VotePipeline,
        permit: AdmissionPermit,
        pending: PendingCertificate,
    ) {
        let request = CertifyRequest { serial: votes.get_received_serial(), permit, pending };
        self.apply_or_hold(context, recovery, availability, votes, request);
    }

    /// Applies the certificates of `class` that no longer wait for a job of `votes`.
    pub fn apply_early_certificates(
        &mut self,
        context: &mut Context,
        recovery: &mut Recovery,
        availability: Availability,
        votes: &mut VotePipeline,
        class: TrafficClass,
    ) {
        for request in mem::take(&mut self.early_certificates[class as usize]) {
            self.apply_or_hold(context, recovery, availability, votes, request);
        }
    }

    fn apply_or_hold(
        &mut self,
        context: &mut Context,
        recovery: &mut Recovery,
        availability: Availability,
        votes: &mut VotePipeline,
        request: CertifyRequest,
    ) {
        let client = request.permit.client;
        let is_cached =
            votes.cache.get_batch(client, &request.pending.certificate.batch_id).is_some();
        if !is_cached && votes.get_finished_serial() < request.serial {
            return self.early_certificates[request.permit.class as usize].push(request);
        }
        let CertifyRequest { permit, pending, .. } = request;
        let apply_batch =
            |()| self.apply_cached_batch(context, recovery, &mut votes.cache, client, &pending);
        match check_availability(&permit, availability).and_then(apply_batch) {
            Ok(result) => send_results(context, permit, vec![result]),
            Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
        }
    }

    fn apply_cached_batch(
        &mut self,
        context: &mut Context,
        recovery: &mut Recovery,
        cache: &mut BatchCache,
        client: ClientId,
        pending: &PendingCertificate,
    ) -> Result<ApplyResult, Rejection> {
        let BatchCertificate { batch_id, votes } = &pending.certificate;
        let cached = cache.get_batch(client, batch_id).ok_or(Rejection::UnknownBatch)?;
        let (committee, leaf_count) =
            (context.signer.network.get_committee(), cached.tree.get_leaf_count());
        let certified = get_certified_indexes(committee, leaf_count, votes);
        let transfers = &cached.hashed_batch.batch.transfers;
        if context.ledger.is_far_behind(certified.iter().map(|index| &transfers[index].transfer)) {
            return Ok(ApplyResult::Declined);
        }
        let is_valid = pending.verify_votes(committee).is_some_and(|minimum| minimum <= leaf_count);
        if !is_valid && has_unknown_key(committee, votes) {
            return Ok(ApplyResult::Declined);
        }
        let mut result = ApplyResult::Invalid;
        if is_valid && !certified.is_empty() {
            let CachedBatch { hashed_batch, prepared, tree } = cached;
            (result, _) = self.apply_leaves(context, tree, &certified, |ledger| {
                ledger.apply_batch(hashed_batch, prepared, tree, &certified, votes)
            });
            if result != ApplyResult::Declined {
                cache.record_certified(client, batch_id, &certified, votes);
            }
        }
        recovery.check_own_votes(context);
        Ok(result)
    }

    fn apply_record(
        &mut self,
        context: &mut Context,
        role: Role,
        VerifiedRecord { hashed, prepared }: VerifiedRecord,
    ) -> ApplyResult {
        let source = match role {
            Role::Relay => RecordSource::CatchUp,
            Role::Gateway | Role::Delegate | Role::Public => RecordSource::Live,
        };
        // A sample decides, which saves looking up every address of a record that is then declined.
        if role == Role::Gateway && context.ledger.is_far_behind(hashed.record.transfers.iter()) {
            return ApplyResult::Declined;
        }
        // Catch-up supplies the whole batch later. Applying one of its transfers now would archive the
        // batch in two parts with new ids, which every other relay would fetch.
        let is_single_leaf = hashed.record.transfers.len() == 1 && hashed.record.leaf_count > 1;
        if source == RecordSource::Live
            && is_single_leaf
            && self.sync_state.is_catching_up(context.now)
        {
            return ApplyResult::Declined;
        }
        let apply = |ledger: &mut Ledger| match prepared {
            None => ledger.apply_record(&hashed, source),
            Some(prepared) => ledger.apply_prepared_record(&hashed, prepared, source),
        };
        let changes = context.ledger.get_log().get_changes();
        let (log_bytes, record_count) = (changes.log.len(), changes.records.len());
        let (result, applied_count) =
            self.apply_leaves(context, &hashed.tree, &hashed.record.indexes, apply);
        if source == RecordSource::CatchUp {
            let changes = context.ledger.get_log().get_changes();
            let archive_bytes: usize =
                changes.records[record_count..].iter().map(|entry| entry.payload.len()).sum();
            context.outbox.group_commit.catch_up_bytes +=
                (changes.log.len() - log_bytes + archive_bytes) as u64;
            let age =
                context.get_unix_time().saturating_sub(find_median_time(&hashed.record.votes));
            self.sync_state.record_catch_up(context.now, age, applied_count as u32);
        }
        result
    }

    /// Runs `apply` for the leaves of `tree` at `indexes`, and caches their covers if they have become
    /// one record of the archive. Also returns the number of transfers that it applied.
    fn apply_leaves(
        &mut self,
        Context { ledger, now, .. }: &mut Context,
        tree: &BatchTree,
        indexes: &IndexSet,
        apply: impl FnOnce(&mut Ledger) -> ApplyResult,
    ) -> (ApplyResult, usize) {
        let get_archive_end = |ledger: &Ledger| ledger.get_log().get_archive_cursor().position;
        let (position, previous_count) =
            (get_archive_end(ledger), ledger.get_counts().applied_transfers);
        let result = apply(ledger);
        let applied_count = (ledger.get_counts().applied_transfers - previous_count) as usize;
        // Lookups are mostly for recent records, and those of a backlog would only evict each other.
        if matches!(result, ApplyResult::Applied(_))
            && !self.sync_state.is_catching_up(*now)
            && applied_count == indexes.len()
            && get_archive_end(ledger) == position + 1
        {
            self.covers.insert_record(position, tree, indexes);
        }
        (result, applied_count)
    }
}

/// Returns a time between two honest validators' clocks, for the `votes` of a verified record.
fn find_median_time(votes: &[Vote]) -> Duration {
    let mut timestamps: Vec<u64> = votes.iter().map(|vote| vote.body.timestamp_ms).collect();
    Duration::from_millis(*timestamps.select_nth_unstable(votes.len() / 2).1)
}

/// A log that returns replaces what its recovery has applied. So a recovering validator acknowledges
/// certificates only to its relay, which then fetches them again.
fn check_availability(
    permit: &AdmissionPermit,
    availability: Availability,
) -> Result<(), Rejection> {
    if availability.phase == Phase::Recovering && permit.class != TrafficClass::Relay {
        return Err(Rejection::NotActive);
    }
    permit.policy.check_availability(availability)
}

fn send_results(context: &mut Context, mut permit: AdmissionPermit, results: Vec<ApplyResult>) {
    context.outbox.stage_times.finish_stage(context.now, &mut permit, Stage::CertificateQueue);
    context.outbox.stage_times.finish_stage_after_commit(&permit, Stage::CertificateCommit);
    context.outbox.queue_reply_after_commit(permit, Response::Applied(results));
}

pub(crate) fn queue_records(
    context: &mut Context,
    scheduler: &mut Scheduler,
    permit: AdmissionPermit,
    records: Vec<EncodedRecord>,
) {
    let (class, gateway, network) =
        (permit.class, permit.get_gateway(), context.signer.network.clone());
    let serial = scheduler.push_records(permit, None);
    let accounts = context.ledger.get_accounts().get_shared_finder().clone();
    let work = move || {
        let (mut records, unresolved) = verify_records(records, &network);
        let finder = accounts.get_latest();
        records.iter_mut().flatten().for_each(|record| record.prepare_transfers(&finder));
        JobResult::Records(serial, records, unresolved)
    };
    context.outbox.start_job(Job::new(class, work).assign_gateway(gateway));
}

pub(crate) fn queue_compact_records(
    context: &mut Context,
    scheduler: &mut Scheduler,
    permit: AdmissionPermit,
    records: Vec<(RecordId, CompactRecord)>,
) {
    let (class, results) = (permit.class, records.iter().map(|_| None).collect());
    let serial = scheduler.push_records(permit, None);
    start_import(context, class, serial, results, PendingImport::new(records));
}

/// Starts the job for which the task with `serial` waits.
fn start_import(
    context: &mut Context,
    class: TrafficClass,
    serial: u64,
    mut results: Vec<Option<VerifiedRecord>>,
    mut import: PendingImport,
) {
    let (finder, network) =
        (context.ledger.get_accounts().create_finder(), context.signer.network.clone());
    context.outbox.start_job(Job::new(class, move || {
        import.verify_records(&finder, &network, &mut results);
        JobResult::Records(serial, results, import)
    }));
}
