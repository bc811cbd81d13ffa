//! Verifies certificates and records, and hands them to the ledger.

use std::{cell::OnceCell, vec};

use quorumpay_ledger::{RecordConverter, RecordSource, ResolvedAccounts};
use quorumpay_protocol::{
    BatchCertificate, BatchId, Committee, EncodedRecord, HashedRecord, Network, Record, RecordId,
    compact::CompactRecord,
    get_certified_indexes,
    message::{ApplyResult, Rejection, Response},
    verify_votes,
};

use super::{Class, Job, Validator, admission::Ticket, effect::JobResult, scheduler::Task};

/// A certified record. One that arrived in the compact form has its genesis accounts resolved.
pub(super) struct VerifiedRecord {
    hashed: HashedRecord,
    resolved_accounts: Option<ResolvedAccounts>,
}

/// An `Apply` or `ApplyCompact` request. It applies one record per step.
pub(super) struct ApplyTask {
    pub ticket: Ticket,
    pub serial: u64,
    /// `None` until they are verified. An invalid record is `None`.
    pub records: Option<vec::IntoIter<Option<VerifiedRecord>>>,
    results: Vec<ApplyResult>,
}

/// A `Certify` request, whose votes are verified at most once, and before or after its batch is found.
pub(super) struct PendingCertificate {
    certificate: BatchCertificate,
    min_leaf_count: OnceCell<Option<u16>>,
}

impl PendingCertificate {
    pub fn new(certificate: BatchCertificate) -> Self {
        Self { certificate, min_leaf_count: OnceCell::new() }
    }

    pub fn get_batch_id(&self) -> &BatchId {
        &self.certificate.batch_id
    }

    /// Returns the least leaf count for which the votes are valid, if there is one.
    pub fn verify_votes(&self, committee: &Committee) -> Option<u16> {
        *self.min_leaf_count.get_or_init(|| {
            let BatchCertificate { batch_id, votes } = &self.certificate;
            let leaf_count = votes.iter().map(|vote| vote.body.refused.get_end() as u16).max()?;
            verify_votes(committee, batch_id, leaf_count, votes).ok().map(|_| leaf_count)
        })
    }
}

pub(super) fn verify_records(
    encoded: Vec<EncodedRecord>,
    network: &Network,
) -> Vec<Option<VerifiedRecord>> {
    let records = encoded.into_iter().map(|record| record.decode().ok());
    let verified = Record::verify_all(records, network).into_iter();
    verified
        .map(|hashed| Some(VerifiedRecord { hashed: hashed?, resolved_accounts: None }))
        .collect()
}

impl Validator {
    pub(super) fn start_records(&mut self, ticket: Ticket, encoded: Vec<EncodedRecord>) {
        self.start_verification(ticket, |network| verify_records(encoded, network));
    }

    pub(super) fn start_verified_records(
        &mut self,
        ticket: Ticket,
        records: Vec<Option<VerifiedRecord>>,
    ) {
        // A sample decides, which saves looking up every address of a record that is then declined.
        if let [Some(record)] = &records[..]
            && self.ledger.is_far_behind(record.hashed.record.transfers.iter())
        {
            return self.respond(ticket, Response::Applied(vec![ApplyResult::Declined]));
        }
        self.queue_records(ticket, Some(records));
    }

    pub(super) fn start_compact_records(
        &mut self,
        ticket: Ticket,
        compact: Vec<(RecordId, CompactRecord)>,
    ) {
        let converter = RecordConverter::new(self.ledger.get_accounts());
        self.start_verification(ticket, move |network| {
            let mut resolutions = Vec::with_capacity(compact.len());
            let records = compact.iter().map(|(_, record)| {
                let (record, resolved_accounts) = converter.import_record(record).ok().unzip();
                resolutions.push(resolved_accounts);
                record
            });
            let verified = Record::verify_all(records, network).into_iter().zip(resolutions);
            let checked = verified.zip(&compact).map(|((hashed, resolved_accounts), (id, _))| {
                let hashed = hashed.filter(|hashed| hashed.compute_id() == *id)?;
                Some(VerifiedRecord { hashed, resolved_accounts })
            });
            checked.collect()
        });
    }

    /// Queues a task that waits for a job to run `verify`.
    fn start_verification(
        &mut self,
        ticket: Ticket,
        verify: impl FnOnce(&Network) -> Vec<Option<VerifiedRecord>> + Send + 'static,
    ) {
        let (class, network) = (ticket.class, self.network.clone());
        let serial = self.queue_records(ticket, None);
        self.outbox.push_job(Job::new(class, move || JobResult::Records(serial, verify(&network))));
    }

    /// Queues an [`ApplyTask`], and returns its serial number.
    fn queue_records(
        &mut self,
        ticket: Ticket,
        records: Option<Vec<Option<VerifiedRecord>>>,
    ) -> u64 {
        let (class, serial) = (ticket.class, self.scheduler.take_serial());
        let records = records.map(Vec::into_iter);
        let task = ApplyTask { ticket, serial, records, results: Vec::new() };
        self.scheduler.push_back(class, Task::Apply(task));
        serial
    }

    pub(super) fn apply_next_record(&mut self, mut task: ApplyTask) {
        if let Err(rejection) = self.check_writable() {
            return self.reject(task.ticket, rejection);
        }
        let class = task.ticket.class;
        let source = if class == Class::Relay { RecordSource::CatchUp } else { RecordSource::Live };
        let records = task.records.as_mut().expect("only a verified task is ready");
        if let Some(record) = records.next() {
            let result =
                record.map(
                    |VerifiedRecord { hashed, resolved_accounts }| match resolved_accounts {
                        Some(resolved_accounts) => {
                            self.ledger.apply_imported_record(&hashed, resolved_accounts)
                        }
                        None => self.ledger.apply_record(&hashed, source),
                    },
                );
            if let Some(id) = result.and_then(|result| result.get_applied_id()) {
                self.recovery.settle_record(id);
            }
            task.results.push(result.unwrap_or(ApplyResult::Invalid));
            self.check_own_votes();
        }
        match records.len() {
            0 => self.respond(task.ticket, Response::Applied(task.results)),
            _ => self.scheduler.push_front(class, Task::Apply(task)),
        }
    }

    pub(super) fn apply_kept_batch(&mut self, ticket: Ticket, pending: &PendingCertificate) {
        if let Err(rejection) = self.check_writable() {
            return self.reject(ticket, rejection);
        }
        let BatchCertificate { batch_id, votes } = &pending.certificate;
        let pipeline = &mut self.pipelines[ticket.class as usize];
        let Some(kept) = pipeline.get_batch(batch_id) else {
            return self.reject(ticket, Rejection::UnknownBatch);
        };
        let (committee, leaf_count) = (self.network.get_committee(), kept.tree.get_leaf_count());
        let (certified, transfers) = (
            get_certified_indexes(committee, leaf_count, votes),
            &kept.hashed_batch.batch.transfers,
        );
        if self.ledger.is_far_behind(certified.iter().map(|index| &transfers[index].transfer)) {
            return self.respond(ticket, Response::Applied(vec![ApplyResult::Declined]));
        }
        let result = match pending.verify_votes(committee) {
            Some(min_leaf_count) if min_leaf_count <= leaf_count && !certified.is_empty() => {
                let (hashed_batch, resolved_accounts) =
                    (&kept.hashed_batch, &kept.resolved_accounts);
                let result = self.ledger.apply_batch(
                    hashed_batch,
                    resolved_accounts,
                    &kept.tree,
                    &certified,
                    votes,
                );
                if certified.len() == usize::from(leaf_count) && result != ApplyResult::Declined {
                    pipeline.remove_batch(batch_id);
                }
                result
            }
            _ => ApplyResult::Invalid,
        };
        self.check_own_votes();
        self.respond(ticket, Response::Applied(vec![result]));
    }
}
