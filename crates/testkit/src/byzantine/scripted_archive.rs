//! An archive whose content a test chooses.

use quorumpay_protocol::{
    EncodedRecord, RecordId,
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
    Box::new(move |request, response| {
        let read_entry =
            |position: &u64| (*position < record_count).then(|| get_entry(*position).1);
        Some(match request {
            Request::ListRecords { start, limit } => {
                if *start < cursor.record_count {
                    cursor = ArchiveCursor::default();
                }
                while cursor.record_count < record_count.min(*start) {
                    cursor.advance(&get_entry(cursor.record_count).0);
                }
                let positions = *start..record_count.min(start + u64::from(*limit));
                let ids = positions.map(|position| get_entry(position).0).collect();
                Response::RecordIds(RecordIds { start: cursor, ids, record_count })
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
