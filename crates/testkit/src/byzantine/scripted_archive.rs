//! An archive whose content a test chooses.

use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, EncodedRecord, RecordId,
    compact::CompactRecord,
    message::{RecordIds, Request, Response},
    recovery::ArchiveCursor,
};

use super::mutator::Interceptor;

/// Serves `record_count` entries under a consistent hash chain, instead of the validator's archive.
/// `get_entry` returns the id and the bytes at a position, which need not match or be valid.
pub fn serve_archive(
    record_count: u64,
    get_entry: impl Fn(u64) -> (RecordId, Vec<u8>) + Send + 'static,
) -> Interceptor {
    let mut cursor = ArchiveCursor::default();
    let archive_end = ArchivePosition(record_count);
    Box::new(move |request, response| {
        let read_entry =
            |position: &ArchivePosition| (*position < archive_end).then(|| get_entry(position.0).1);
        Some(match request {
            Request::ListRecords { start, limit, .. } => {
                if *start < cursor.position {
                    cursor = ArchiveCursor::default();
                }
                while cursor.position < archive_end.min(*start) {
                    cursor.advance(&get_entry(cursor.position.0).0);
                }
                let positions = start.0..record_count.min(start.0 + u64::from(*limit));
                let ids = positions.map(|position| get_entry(position).0).collect();
                Response::RecordIds(RecordIds {
                    start: cursor,
                    ids,
                    archive_end,
                    checkpoint: CheckpointRank::ZERO,
                })
            }
            Request::FetchRecords(positions) => Response::Records(
                positions.iter().map_while(read_entry).map(EncodedRecord).collect(),
            ),
            Request::FetchCompactRecords(positions) => Response::CompactRecords(
                positions.iter().map_while(read_entry).map(CompactRecord).collect(),
            ),
            _ => response,
        })
    })
}
