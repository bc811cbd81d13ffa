//! Serves the record archive. A job reads the entries, and the state machine, which owns the account
//! table, turns their local indexes back into addresses.

use std::{fmt::Display, vec};

use quorumpay_protocol::{
    ChainHash, EncodedRecord, RecordId, Slot,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{RecordIds, Rejection, Response},
    recovery::ArchiveCursor,
};
use quorumpay_storage::{ArchiveReader, StorageError};

use super::{Archives, Job, Validator, admission::Ticket, effect::JobResult, scheduler::Task};

/// A stored transfer is about a quarter of its encoding, so this much fills a reply.
const MAX_READ_BYTES: usize = TARGET_LIST_BYTES / 4;

/// A `FetchRecords` request. It expands one record per step.
pub(super) struct ExpandTask {
    pub ticket: Ticket,
    payloads: vec::IntoIter<Vec<u8>>,
    records: Vec<EncodedRecord>,
    byte_count: usize,
}

/// Logs a failed archive read, and returns the response for it.
fn report_unreadable(error: impl Display) -> Response {
    tracing::error!(%error, "cannot read the archive");
    metrics::counter!("quorumpay_validator_archive_read_errors_total").increment(1);
    Response::Rejected(Rejection::Unreadable)
}

/// Returns the payload of an entry that the ledger refers to.
pub(super) fn read_payload(archive: &ArchiveReader, number: u64) -> anyhow::Result<Vec<u8>> {
    let entry = archive.read_entry(number)?;
    Ok(entry.ok_or_else(|| anyhow::anyhow!("entry {number} is not written yet"))?.payload)
}

impl Validator {
    /// Returns a job that runs `read` and continues the request with `resume`.
    pub(super) fn create_read_job<T>(
        &self,
        ticket: Ticket,
        read: impl FnOnce(&Archives) -> anyhow::Result<T> + Send + 'static,
        resume: impl FnOnce(Ticket, T) -> JobResult + Send + 'static,
    ) -> Job {
        let archives = self.archives.clone();
        Job::new(ticket.class, move || match read(&archives) {
            Ok(value) => resume(ticket, value),
            Err(error) => JobResult::Durable(ticket, report_unreadable(error)),
        })
    }

    pub(super) fn list_records(&mut self, ticket: Ticket, start: u64, limit: u16) {
        let limit = usize::from(limit).min(MAX_LIST_LENGTH);
        let read = move |archives: &Archives| {
            Ok(Response::RecordIds(read_record_ids(&archives.records, start, limit)?))
        };
        self.outbox.push_job(self.create_read_job(ticket, read, JobResult::Durable));
    }

    pub(super) fn fetch_records(&mut self, ticket: Ticket, positions: Vec<u64>) {
        let read = move |archives: &Archives| {
            let (mut payloads, mut byte_count) = (Vec::new(), 0);
            for position in positions {
                let Some(entry) = archives.records.read_entry(position)? else { break };
                byte_count += entry.payload.len();
                payloads.push(entry.payload);
                if byte_count >= MAX_READ_BYTES {
                    break;
                }
            }
            Ok(payloads.into_iter())
        };
        let resume = |ticket, payloads| {
            let task = ExpandTask { ticket, payloads, records: Vec::new(), byte_count: 0 };
            JobResult::Resume(Task::ExpandRecords(task))
        };
        self.outbox.push_job(self.create_read_job(ticket, read, resume));
    }

    pub(super) fn expand_next_record(&mut self, mut task: ExpandTask) {
        let payload = task.payloads.next().filter(|_| task.byte_count < TARGET_LIST_BYTES);
        match payload.map(|payload| self.ledger.expand_record(&payload)) {
            None => self.respond_now(task.ticket, Response::Records(task.records)),
            Some(Err(error)) => self.respond_now(task.ticket, report_unreadable(error)),
            Some(Ok(record)) => {
                let record = record.encode();
                task.byte_count += record.0.len();
                task.records.push(record);
                self.scheduler.push_front(task.ticket.class, Task::ExpandRecords(task));
            }
        }
    }

    pub(super) fn find_certificate(&mut self, ticket: Ticket, slot: Slot) {
        let Some(position) = self.ledger.find_last_record(&slot) else {
            return self.respond(ticket, Response::Certificate(None));
        };
        let read = move |archives: &Archives| read_payload(&archives.records, position);
        let resume = move |ticket, payload| {
            JobResult::Resume(Task::ExtractCertificate(ticket, slot, payload))
        };
        self.outbox.push_job_after_commit(self.create_read_job(ticket, read, resume));
    }

    pub(super) fn extract_certificate(&mut self, ticket: Ticket, slot: &Slot, payload: &[u8]) {
        let record = match self.ledger.expand_record(payload) {
            Ok(record) => record,
            Err(error) => return self.respond_now(ticket, report_unreadable(error)),
        };
        let (network_id, slot) = (*self.network.get_id(), *slot);
        // The Merkle path needs the id of every transfer in the record.
        self.outbox.push_job(Job::new(ticket.class, move || {
            let position =
                record.transfers.iter().position(|transfer| *transfer.get_slot() == slot);
            let hashed = record.compute_hashes(&network_id).ok();
            let certificate = position.and_then(|position| hashed?.extract_certificate(position));
            JobResult::Durable(ticket, Response::Certificate(certificate.map(Box::new)))
        }));
    }
}

fn read_record_ids(
    archive: &ArchiveReader,
    start: u64,
    limit: usize,
) -> Result<RecordIds, StorageError> {
    let record_count = archive.get_length();
    let start = start.min(record_count);
    let limit = limit.min((record_count - start) as usize);
    // The entry before `start` holds the chain hash at `start`.
    let first = start.saturating_sub(1);
    let mut entries = archive.read_index(first, limit + (start - first) as usize)?.into_iter();
    let chain = if start > 0 { entries.next().map(|(_, chain)| ChainHash(chain)) } else { None };
    Ok(RecordIds {
        start: ArchiveCursor { record_count: start, chain: chain.unwrap_or_default() },
        ids: entries.map(|(id, _)| RecordId(id)).collect(),
        record_count,
    })
}
