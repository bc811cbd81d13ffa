//! The blocking half of following archives: verifies and commits records, and looks up listed ids.

use quorumpay_follower::ApplyBatch;
use quorumpay_protocol::{
    EncodedRecord, HashedRecord, Network, RecordId, ValidatorIndex,
    message::{ApplyResult, RecordIds},
    recovery::ArchiveCursor,
};
use rayon::prelude::*;

use crate::store::{HistoryStore, RecordNumbers, RecordOrigin, StoreError};

/// The listed id and the unverified bytes of a record.
type FetchedRecord = (RecordId, Vec<u8>);

/// The work for the store that has accumulated during the previous job.
#[derive(Default)]
pub struct IngestJob {
    pub batches: Vec<(ApplyBatch, Vec<FetchedRecord>)>,
    pub lists: Vec<(ValidatorIndex, RecordIds)>,
    pub cursors: Vec<(ValidatorIndex, ArchiveCursor)>,
}

pub struct IngestResult {
    pub batches: Vec<(ApplyBatch, Vec<ApplyResult>)>,
    pub lists: Vec<(ValidatorIndex, RecordIds)>,
    /// The committed records, and those in `lists` that the store has.
    pub numbers: RecordNumbers,
}

impl IngestJob {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty() && self.lists.is_empty() && self.cursors.is_empty()
    }

    /// Commits the valid records of all batches with one sync.
    pub fn execute(
        self,
        network: &Network,
        store: &HistoryStore,
    ) -> Result<IngestResult, StoreError> {
        let verify_batch = |(batch, records): (_, Vec<_>)| {
            let (results, valid): (Vec<_>, Vec<_>) =
                records.into_par_iter().map(|record| verify_record(network, record)).unzip();
            ((batch, results), valid)
        };
        let (batches, valid): (Vec<_>, Vec<_>) =
            self.batches.into_par_iter().map(verify_batch).unzip();
        let records: Vec<_> = valid.into_iter().flatten().flatten().collect();
        let mut numbers = if records.is_empty() {
            RecordNumbers::default()
        } else {
            store.commit_records(records, RecordOrigin::Source)?
        };
        for (source, cursor) in self.cursors {
            store.get_log().save_source_cursor(source, cursor)?;
        }
        let find_known = |(_, list): &(_, RecordIds)| store.find_known_records(&list.ids);
        let known: Vec<_> =
            self.lists.par_iter().map(find_known).collect::<Result<_, StoreError>>()?;
        numbers.extend(known.into_iter().flatten());
        Ok(IngestResult { batches, lists: self.lists, numbers })
    }
}

fn verify_record(
    network: &Network,
    (id, bytes): FetchedRecord,
) -> (ApplyResult, Option<HashedRecord>) {
    let verified =
        EncodedRecord(bytes).decode().ok().and_then(|record| record.verify(network).ok());
    match verified.filter(|record| record.compute_id() == id) {
        Some(record) => (ApplyResult::Applied(id), Some(record)),
        None => (ApplyResult::Invalid, None),
    }
}
