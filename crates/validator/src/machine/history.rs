//! Serves the record archive. Jobs read and convert the entries, so that serving a peer's catch-up
//! takes no time from votes.

use std::fmt::Display;

use quorumpay_ledger::{LoadError, RecordConverter};
use quorumpay_protocol::{
    ChainHash, EncodedRecord, RecordId, Slot,
    compact::CompactRecord,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{RecordIds, Rejection, Response},
    recovery::ArchiveCursor,
};
use quorumpay_storage::{ArchiveReader, StorageError};

use super::{Archives, Job, Validator, admission::Ticket, effect::JobResult};

/// The stored bytes of one reply: about 10,000 transfers, which with addresses take
/// [`TARGET_LIST_BYTES`]. A longer compact reply would delay the votes on the same link.
const MAX_READ_BYTES: usize = TARGET_LIST_BYTES / 4;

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
        self.start_fetch(
            ticket,
            positions,
            |converter, payload| Ok(converter.expand_record(payload)?.encode().0),
            |records| Response::Records(records.into_iter().map(EncodedRecord).collect()),
        );
    }

    pub(super) fn fetch_compact_records(&mut self, ticket: Ticket, positions: Vec<u64>) {
        self.start_fetch(
            ticket,
            positions,
            |converter, payload| Ok(converter.export_record(payload)?.0),
            |records| Response::CompactRecords(records.into_iter().map(CompactRecord).collect()),
        );
    }

    fn start_fetch(
        &mut self,
        ticket: Ticket,
        positions: Vec<u64>,
        convert: fn(&RecordConverter, &[u8]) -> Result<Vec<u8>, LoadError>,
        create_response: fn(Vec<Vec<u8>>) -> Response,
    ) {
        let converter = RecordConverter::new(self.ledger.get_accounts());
        // A later record may have accounts that the converter does not know.
        let record_count = self.ledger.get_log().get_archive_cursor().record_count;
        let read = move |archives: &Archives| {
            let (mut records, mut read_bytes, mut reply_bytes) = (Vec::new(), 0, 0);
            for position in positions.into_iter().take_while(|position| *position < record_count) {
                let Some(entry) = archives.records.read_entry(position)? else { break };
                let record = convert(&converter, &entry.payload)?;
                read_bytes += entry.payload.len();
                reply_bytes += record.len();
                records.push(record);
                if read_bytes >= MAX_READ_BYTES || reply_bytes >= TARGET_LIST_BYTES {
                    break;
                }
            }
            Ok(create_response(records))
        };
        self.outbox.push_job(self.create_read_job(ticket, read, JobResult::Durable));
    }

    pub(super) fn find_certificate(&mut self, ticket: Ticket, slot: Slot) {
        let Some(position) = self.ledger.get_accounts().find_last_record(&slot) else {
            return self.respond(ticket, Response::Certificate(None));
        };
        let (converter, network_id) =
            (RecordConverter::new(self.ledger.get_accounts()), *self.network.get_id());
        let read = move |archives: &Archives| {
            let record = converter.expand_record(&read_payload(&archives.records, position)?)?;
            let position =
                record.transfers.iter().position(|transfer| *transfer.get_slot() == slot);
            // The Merkle path needs the id of every transfer in the record.
            let hashed = record.compute_hashes(&network_id).ok();
            let certificate = position.and_then(|position| hashed?.extract_certificate(position));
            Ok(Response::Certificate(certificate.map(Box::new)))
        };
        self.outbox.push_job_after_commit(self.create_read_job(ticket, read, JobResult::Durable));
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
