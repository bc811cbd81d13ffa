//! Verifies certificates and records, and hands them to the ledger.

use std::vec;

use quorumpay_ledger::RecordSource;
use quorumpay_protocol::{
    BatchCertificate, EncodedRecord, HashedRecord, Network,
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
        let task = ApplyTask { ticket, serial, records: None, results: Vec::new() };
        self.scheduler.push_back(class, Task::Apply(task));
        if class == Class::Gateway {
            // Votes queue behind this record, and it is too little work for two thread switches.
            self.scheduler.fill_records(class, serial, verify_records(&self.network, &encoded));
        } else {
            let network = self.network.clone();
            let work = move || JobResult::Records(serial, verify_records(&network, &encoded));
            self.outbox.push_job(Job::new(class, work));
        }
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
        let leaf_count = kept.tree.get_leaf_count();
        let result = match verify_votes(self.network.get_committee(), batch_id, leaf_count, votes) {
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

fn verify_records(network: &Network, records: &[EncodedRecord]) -> Vec<Option<HashedRecord>> {
    records.iter().map(|record| record.decode().ok()?.verify(network).ok()).collect()
}
