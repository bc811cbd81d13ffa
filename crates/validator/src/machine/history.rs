//! Serves the record archive. Jobs read and convert the entries, so that serving a peer's catch-up
//! takes no time from votes.

use quorumpay_ledger::{LoadError, RecordConverter, TransferLocation, decode_lock_entry};
use quorumpay_protocol::{
    ChainHash, EncodedRecord, RecordId, SignedTransfer, Slot,
    access::{AccessError, SlotQuery, verify_slot_proofs},
    codec::get_encoded_length,
    compact::CompactRecord,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::{RecordIds, Rejection, Response},
    recovery::ArchiveCursor,
};
use quorumpay_storage::{ArchiveReader, StorageError};

use super::{Archives, Class, Job, Validator, admission::Ticket, effect::JobResult};

/// The stored bytes of one reply: about 10,000 transfers, which with addresses take
/// [`TARGET_LIST_BYTES`]. A longer compact reply would delay the votes on the same link.
const MAX_READ_BYTES: usize = TARGET_LIST_BYTES / 4;

/// Entries of the lock archive that one `ListLocks` reads: a few milliseconds of a worker.
const MAX_LISTED_ENTRIES: usize = 2048;

pub(super) type QueryJob = Box<dyn FnOnce(Ticket, &mut MeteredArchives) -> JobResult + Send>;

/// The archives for one job, with the number of payload bytes that it has read.
pub(super) struct MeteredArchives {
    archives: Archives,
    read_bytes: usize,
}

impl MeteredArchives {
    pub fn read_transfer(&mut self, location: TransferLocation) -> anyhow::Result<SignedTransfer> {
        let transfer = match location {
            TransferLocation::Memory(lock) => lock.get_transfer().clone(),
            TransferLocation::Archive(number) => {
                let entry = self.archives.locks.read_entry(number)?;
                decode_lock_entry(&entry.ok_or_else(|| build_unwritten_error(number))?.payload)?
            }
        };
        self.read_bytes += get_encoded_length(&transfer);
        Ok(transfer)
    }

    /// Returns the slots of one page of the lock archive, from entry `start`.
    pub fn read_locked_slots(&mut self, start: u64) -> anyhow::Result<Vec<Slot>> {
        let mut slots = Vec::new();
        self.archives.locks.visit_payloads(
            start,
            MAX_LISTED_ENTRIES,
            TARGET_LIST_BYTES,
            |payload| {
                self.read_bytes += payload.len();
                slots.push(*decode_lock_entry(payload)?.transfer.get_slot());
                anyhow::Ok(())
            },
        )?;
        Ok(slots)
    }

    fn read_record(&mut self, position: u64) -> anyhow::Result<Option<Vec<u8>>> {
        let payload = self.archives.records.read_entry(position)?.map(|entry| entry.payload);
        self.read_bytes += payload.as_ref().map_or(0, Vec::len);
        Ok(payload)
    }
}

fn build_unwritten_error(number: u64) -> anyhow::Error {
    anyhow::anyhow!("entry {number} is not written yet")
}

/// Returns a job that runs `read` and continues the request with `resume`.
pub(super) fn create_query_job<T>(
    read: impl FnOnce(&mut MeteredArchives) -> anyhow::Result<T> + Send + 'static,
    resume: impl FnOnce(Ticket, T) -> JobResult + Send + 'static,
) -> QueryJob {
    Box::new(|ticket, archives| {
        let rejection = match read(archives).map_err(anyhow::Error::downcast::<AccessError>) {
            Ok(value) => return resume(ticket, value),
            Err(Ok(error)) => Rejection::InvalidProof(error),
            Err(Err(error)) => {
                tracing::error!(%error, "cannot read the archive");
                metrics::counter!("quorumpay_validator_archive_read_errors_total").increment(1);
                Rejection::Unreadable
            }
        };
        JobResult::Durable(ticket, Response::Rejected(rejection))
    })
}

impl Validator {
    pub(super) fn queue_query(&mut self, ticket: Ticket, job: QueryJob) {
        self.query_queues[ticket.class as usize].push_job(ticket, job);
    }

    /// Queues `job` once the archives hold every entry that the ledger refers to now.
    pub(super) fn queue_query_after_commit(&mut self, ticket: Ticket, job: QueryJob) {
        let queue = &mut self.query_queues[ticket.class as usize];
        match self.outbox.find_covering_commit(!self.ledger.get_log().get_changes().is_empty()) {
            Some(commit_number) => queue.push_job_after_commit(commit_number, ticket, job),
            None => queue.push_job(ticket, job),
        }
    }

    /// Hands query jobs to the workers, and returns whether there was one.
    pub(super) fn dispatch_queries(&mut self) -> bool {
        let mut has_dispatched = false;
        while let Some((ticket, job)) =
            self.query_queues.iter_mut().find_map(|queue| queue.start_job())
        {
            let mut archives = MeteredArchives { archives: self.archives.clone(), read_bytes: 0 };
            self.outbox.push_job(Job::new(ticket.class, move || {
                let connection = ticket.connection;
                let result = job(ticket, &mut archives);
                JobResult::Query(result.into(), connection, archives.read_bytes)
            }));
            has_dispatched = true;
        }
        has_dispatched
    }

    /// Returns the part of a job that verifies a public client's proofs. Admission has checked that
    /// each of its queries has one.
    pub(super) fn create_proof_check(
        &self,
        class: Class,
        queries: Vec<SlotQuery>,
    ) -> impl FnOnce() -> Result<(), AccessError> + use<> {
        let (network_id, now) = (*self.network.get_id(), self.now);
        move || {
            if class != Class::PublicQuery {
                return Ok(());
            }
            let proofs =
                queries.iter().filter_map(|query| Some((&query.slot, query.proof.as_ref()?)));
            verify_slot_proofs(&network_id, proofs, now)
        }
    }

    pub(super) fn list_records(&mut self, ticket: Ticket, start: u64, limit: u16) {
        let limit = usize::from(limit).min(MAX_LIST_LENGTH);
        let read = move |metered: &mut MeteredArchives| {
            Ok(Response::RecordIds(read_record_ids(&metered.archives.records, start, limit)?))
        };
        self.queue_query(ticket, create_query_job(read, JobResult::Durable));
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
        let read = move |archives: &mut MeteredArchives| {
            let (mut records, mut reply_bytes) = (Vec::new(), 0);
            for position in positions.into_iter().take_while(|position| *position < record_count) {
                let Some(payload) = archives.read_record(position)? else { break };
                let record = convert(&converter, &payload)?;
                reply_bytes += record.len();
                records.push(record);
                if archives.read_bytes >= MAX_READ_BYTES || reply_bytes >= TARGET_LIST_BYTES {
                    break;
                }
            }
            Ok(create_response(records))
        };
        self.queue_query(ticket, create_query_job(read, JobResult::Durable));
    }

    pub(super) fn find_certificate(&mut self, ticket: Ticket, query: SlotQuery) {
        let (slot, position) =
            (query.slot, self.ledger.get_accounts().find_last_record(&query.slot));
        let check_proof = self.create_proof_check(ticket.class, vec![query]);
        let (converter, network_id) =
            (RecordConverter::new(self.ledger.get_accounts()), *self.network.get_id());
        let read = move |archives: &mut MeteredArchives| {
            check_proof()?;
            let Some(position) = position else { return Ok(Response::Certificate(None)) };
            let payload = archives.read_record(position)?;
            let record = converter
                .expand_record(&payload.ok_or_else(|| build_unwritten_error(position))?)?;
            let position =
                record.transfers.iter().position(|transfer| *transfer.get_slot() == slot);
            // The Merkle path needs the id of every transfer in the record.
            let hashed = record.compute_hashes(&network_id).ok();
            let certificate = position.and_then(|position| hashed?.extract_certificate(position));
            Ok(Response::Certificate(certificate.map(Box::new)))
        };
        self.queue_query_after_commit(ticket, create_query_job(read, JobResult::Durable));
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
