//! Verifies certificates and records, and hands them to the ledger.

use std::vec;

use quorumpay_ledger::RecordSource;
use quorumpay_protocol::{
    BatchCertificate, EncodedRecord, HashedRecord, Record, get_certified_indexes,
    message::{ApplyResult, Rejection, Response},
    verify_votes,
};

use super::{Class, Job, Validator, admission::Ticket, effect::JobResult, scheduler::Task};

/// An `Apply` request. It applies one record per step.
pub(super) struct ApplyTask {
    pub ticket: Ticket,
    pub serial: u64,
    /// `None` until they are verified. An invalid record is `None`.
    pub records: Option<vec::IntoIter<Option<HashedRecord>>>,
    results: Vec<ApplyResult>,
}

impl Validator {
    pub(super) fn start_records(&mut self, ticket: Ticket, encoded: Vec<EncodedRecord>) {
        let (class, serial) = (ticket.class, self.scheduler.take_serial());
        let decoded = encoded.into_iter().map(|record| record.decode().ok());
        let records = if class == Class::Gateway {
            // Votes queue behind this record, and it is too little work for two thread switches.
            let decoded: Vec<_> = decoded.collect();
            if let [Some(record)] = &decoded[..]
                && self.ledger.is_far_behind(record.transfers.iter())
            {
                return self.respond(ticket, Response::Applied(vec![ApplyResult::Declined]));
            }
            Some(Record::verify_all(decoded, &self.network).into_iter())
        } else {
            let network = self.network.clone();
            let work = move || JobResult::Records(serial, Record::verify_all(decoded, &network));
            self.outbox.push_job(Job::new(class, work));
            None
        };
        let task = ApplyTask { ticket, serial, records, results: Vec::new() };
        self.scheduler.push_back(class, Task::Apply(task));
    }

    pub(super) fn apply_next_record(&mut self, mut task: ApplyTask) {
        if let Err(rejection) = self.check_writable() {
            return self.reject(task.ticket, rejection);
        }
        let class = task.ticket.class;
        let source = if class == Class::Relay { RecordSource::CatchUp } else { RecordSource::Live };
        let records = task.records.as_mut().expect("only a verified task is ready");
        if let Some(record) = records.next() {
            let result = record.map(|record| self.ledger.apply_record(&record, source));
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

    pub(super) fn apply_kept_batch(&mut self, ticket: Ticket, certificate: &BatchCertificate) {
        if let Err(rejection) = self.check_writable() {
            return self.reject(ticket, rejection);
        }
        let BatchCertificate { batch_id, votes } = certificate;
        let pipeline = &mut self.pipelines[ticket.class as usize];
        let Some(kept) = pipeline.get_batch(batch_id) else {
            return self.reject(ticket, Rejection::UnknownBatch);
        };
        let (committee, leaf_count) = (self.network.get_committee(), kept.tree.get_leaf_count());
        let (claimed, transfers) =
            (get_certified_indexes(committee, leaf_count, votes), &kept.proposal.batch.transfers);
        if self.ledger.is_far_behind(claimed.iter().map(|index| &transfers[index].transfer)) {
            return self.respond(ticket, Response::Applied(vec![ApplyResult::Declined]));
        }
        let result = match verify_votes(committee, batch_id, leaf_count, votes) {
            Ok(certified) if !certified.is_empty() => {
                let (proposal, resolution) = (&kept.proposal, &kept.resolution);
                let result =
                    self.ledger.apply_batch(proposal, resolution, &kept.tree, &certified, votes);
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
