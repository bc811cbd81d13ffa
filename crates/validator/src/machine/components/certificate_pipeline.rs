//! The path of a certificate: verified, matched with its batch if it has only votes, and applied.

use std::{mem, time::Duration};

use quorumpay_ledger::{RecordConverter, RecordSource};
use quorumpay_protocol::{
    BatchCertificate, EncodedRecord, Network, RecordId,
    compact::CompactRecord,
    get_certified_indexes,
    message::{ApplyResult, Rejection, Response},
};

use super::{
    batch_cache::BatchCache, lag::LagDetector, recovery::Recovery, vote_pipeline::VotePipeline,
};
use crate::machine::{
    admission::AdmissionPermit,
    client::TrafficClass,
    context::Context,
    job::{Job, JobResult},
    policy::Availability,
    scheduler::{ApplyTask, Scheduler, Task},
    work::certificates::{
        PendingCertificate, VerifiedRecord, verify_compact_records, verify_records,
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
    lag: LagDetector,
}

impl CertificatePipeline {
    pub fn is_catching_up(&self, now: Duration) -> bool {
        self.lag.is_catching_up(now)
    }

    /// Queues the records of a listed gateway, which its connection's thread has verified.
    pub fn queue_verified_records(
        &mut self,
        context: &mut Context,
        scheduler: &mut Scheduler,
        permit: AdmissionPermit,
        records: Vec<Option<VerifiedRecord>>,
    ) {
        // A sample decides, which saves looking up every address of a record that is then declined.
        if let [Some(record)] = &records[..]
            && context.ledger.is_far_behind(record.hashed.record.transfers.iter())
        {
            return self.send_results(context, permit, vec![ApplyResult::Declined]);
        }
        scheduler.push_records(permit, Some(records));
    }

    /// Applies one record of `task`, and returns the task if it has more.
    pub fn apply_next_record(
        &mut self,
        context: &mut Context,
        recovery: &mut Recovery,
        availability: Availability,
        mut task: ApplyTask,
    ) -> Option<Task> {
        if let Err(rejection) = task.permit.policy.check_availability(availability) {
            context.outbox.reject_request(context.now, task.permit, rejection);
            return None;
        }
        let is_catch_up = task.permit.class == TrafficClass::Relay;
        let source = if is_catch_up { RecordSource::CatchUp } else { RecordSource::Live };
        let records = task.records.as_mut().expect("only a verified task is ready");
        if let Some(record) = records.next() {
            let result = match record {
                None => ApplyResult::Invalid,
                Some(VerifiedRecord { hashed, resolved_accounts: None }) => {
                    context.ledger.apply_record(&hashed, source)
                }
                Some(VerifiedRecord { hashed, resolved_accounts: Some(accounts) }) => {
                    context.ledger.apply_imported_record(&hashed, accounts)
                }
            };
            if let Some(id) = result.get_applied_id() {
                recovery.add_applied_id(id);
            }
            task.results.push(result);
            recovery.check_own_votes(context);
        }
        if records.len() > 0 {
            return Some(Task::Apply(task));
        }
        self.send_results(context, task.permit, task.results);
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
        let is_cached = votes.cache.get_batch(&request.pending.certificate.batch_id).is_some();
        if !is_cached && votes.get_finished_serial() < request.serial {
            return self.early_certificates[request.permit.class as usize].push(request);
        }
        let CertifyRequest { permit, pending, .. } = request;
        let apply_batch = |()| apply_cached_batch(context, recovery, &mut votes.cache, &pending);
        match permit.policy.check_availability(availability).and_then(apply_batch) {
            Ok(result) => self.send_results(context, permit, vec![result]),
            Err(rejection) => context.outbox.reject_request(context.now, permit, rejection),
        }
    }

    fn send_results(
        &mut self,
        context: &mut Context,
        permit: AdmissionPermit,
        results: Vec<ApplyResult>,
    ) {
        self.lag.record_results(context.now, permit.class, &results);
        context.outbox.queue_reply_after_commit(permit, Response::Applied(results));
    }
}

fn apply_cached_batch(
    context: &mut Context,
    recovery: &mut Recovery,
    cache: &mut BatchCache,
    pending: &PendingCertificate,
) -> Result<ApplyResult, Rejection> {
    let BatchCertificate { batch_id, votes } = &pending.certificate;
    let cached = cache.get_batch(batch_id).ok_or(Rejection::UnknownBatch)?;
    let (committee, leaf_count) =
        (context.signer.network.get_committee(), cached.tree.get_leaf_count());
    let certified = get_certified_indexes(committee, leaf_count, votes);
    let transfers = &cached.hashed_batch.batch.transfers;
    if context.ledger.is_far_behind(certified.iter().map(|index| &transfers[index].transfer)) {
        return Ok(ApplyResult::Declined);
    }
    let is_valid = pending.verify_votes(committee).is_some_and(|minimum| minimum <= leaf_count);
    let mut result = ApplyResult::Invalid;
    if is_valid && !certified.is_empty() {
        result = context.ledger.apply_batch(
            &cached.hashed_batch,
            &cached.resolved_accounts,
            &cached.tree,
            &certified,
            votes,
        );
        if certified.len() == usize::from(leaf_count) && result != ApplyResult::Declined {
            cache.remove_batch(batch_id);
        }
    }
    recovery.check_own_votes(context);
    Ok(result)
}

pub(crate) fn queue_records(
    context: &mut Context,
    scheduler: &mut Scheduler,
    permit: AdmissionPermit,
    records: Vec<EncodedRecord>,
) {
    start_verification(context, scheduler, permit, |network| verify_records(records, network));
}

pub(crate) fn queue_compact_records(
    context: &mut Context,
    scheduler: &mut Scheduler,
    permit: AdmissionPermit,
    records: Vec<(RecordId, CompactRecord)>,
) {
    let converter = RecordConverter::new(context.ledger.get_accounts());
    start_verification(context, scheduler, permit, move |network| {
        verify_compact_records(&records, &converter, network)
    });
}

/// Queues a task that waits for a job to run `verify`.
fn start_verification(
    context: &mut Context,
    scheduler: &mut Scheduler,
    permit: AdmissionPermit,
    verify: impl FnOnce(&Network) -> Vec<Option<VerifiedRecord>> + Send + 'static,
) {
    let (class, network) = (permit.class, context.signer.network.clone());
    let serial = scheduler.push_records(permit, None);
    context.outbox.start_job(Job::new(class, move || JobResult::Records(serial, verify(&network))));
}
