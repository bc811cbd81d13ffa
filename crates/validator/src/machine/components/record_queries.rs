//! The queries of the record archive: id lists, records and certificates.

use quorumpay_ledger::{Ledger, LoadError, RecordConverter};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, EncodedRecord,
    access::SlotQuery,
    compact::CompactRecord,
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
    message::Response,
};

use super::{
    archive_server::ArchiveServer, cover_cache::CoverCache, lock_queries::create_proof_check,
};
use crate::machine::{
    admission::AdmissionPermit, context::Context, durable::ImmediateResponse, job::JobResult,
    work::archives::MeteredArchives,
};

/// The stored bytes of one reply: about 10,000 transfers, which with addresses take
/// [`TARGET_LIST_BYTES`]. A longer compact reply would delay the votes on the same link.
const MAX_READ_BYTES: usize = TARGET_LIST_BYTES / 4;

/// The encoding of fetched records.
#[derive(Clone, Copy)]
pub(crate) enum RecordFormat {
    Full,
    Compact,
}

impl RecordFormat {
    fn encode_record(
        self,
        converter: &RecordConverter,
        payload: &[u8],
    ) -> Result<Vec<u8>, LoadError> {
        Ok(match self {
            Self::Full => converter.expand_record(payload)?.encode().0,
            Self::Compact => converter.export_record(payload)?.0,
        })
    }

    fn build_response(self, records: Vec<Vec<u8>>) -> ImmediateResponse {
        let records = records.into_iter();
        match self {
            Self::Full => ImmediateResponse::Records(records.map(EncodedRecord).collect()),
            Self::Compact => {
                ImmediateResponse::CompactRecords(records.map(CompactRecord).collect())
            }
        }
    }
}

pub(crate) fn list_records(
    ledger: &Ledger,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    start: ArchivePosition,
    limit: u16,
    checkpoint: CheckpointRank,
) {
    let checkpoints = *ledger.get_checkpoints();
    let limit = usize::from(limit).min(MAX_LIST_LENGTH);
    // A later record may follow an installation that `checkpoints` does not name.
    let end = ledger.get_log().get_archive_cursor().position;
    let read = move |archives: &mut MeteredArchives| {
        let mut list = archives.read_record_ids(&checkpoints, start, limit, checkpoint)?;
        list.archive_end = list.archive_end.min(end.max(list.start.position));
        list.ids.truncate(list.start.position.count_records_until(end) as usize);
        Ok(ImmediateResponse::RecordIds(list))
    };
    server.queue_query(permit, read, JobResult::Immediate);
}

pub(crate) fn fetch_records(
    ledger: &Ledger,
    server: &mut ArchiveServer,
    permit: AdmissionPermit,
    positions: Vec<ArchivePosition>,
    format: RecordFormat,
) {
    let converter = RecordConverter::new(ledger.get_accounts());
    // A later record may have accounts that the converter does not know.
    let end = ledger.get_log().get_archive_cursor().position;
    let read = move |archives: &mut MeteredArchives| {
        let (mut records, mut reply_bytes) = (Vec::new(), 0);
        for position in positions.into_iter().take_while(|position| *position < end) {
            let Some(payload) = archives.read_record(position)? else { break };
            let record = format.encode_record(&converter, &payload)?;
            reply_bytes += record.len();
            records.push(record);
            if archives.get_read_bytes() >= MAX_READ_BYTES || reply_bytes >= TARGET_LIST_BYTES {
                break;
            }
        }
        Ok(format.build_response(records))
    };
    server.queue_query(permit, read, JobResult::Immediate);
}

pub(crate) fn find_certificate(
    context: &Context,
    server: &mut ArchiveServer,
    covers: &mut CoverCache,
    permit: AdmissionPermit,
    query: SlotQuery,
) {
    let (accounts, network_id) = (context.ledger.get_accounts(), *context.signer.network.get_id());
    let lookup = RecordConverter::locate_slot(accounts, &query.slot)
        .map(|(sender, position)| covers.start_lookup(sender, position));
    let converter = RecordConverter::new(accounts);
    let check_proof = create_proof_check(context, permit.role, vec![query]);
    server.queue_query_after_commit(context, permit, move |archives| {
        check_proof()?;
        let Some(lookup) = lookup else { return Ok(Response::Certificate(None)) };
        let position = lookup.position;
        let Some(payload) = archives.read_record(position)? else {
            anyhow::ensure!(archives.is_pruned(position), "record {position} is not written");
            return Ok(Response::Certificate(None));
        };
        let certificate =
            lookup.extract_certificate(&network_id, &converter, &payload, &query.slot)?;
        Ok(Response::Certificate(certificate.map(Box::new)))
    });
}
