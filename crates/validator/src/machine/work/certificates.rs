//! Verifies batch certificates and records.

use std::cell::OnceCell;

use quorumpay_ledger::{AccountFinder, ImportError, PreparedTransfers, RecordImporter};
use quorumpay_protocol::{
    BatchCertificate, Committee, EncodedRecord, HashedRecord, Network, PreparedSignature, Record,
    RecordId, compact::CompactRecord, prepare_votes,
};

/// A certified record.
pub(crate) struct VerifiedRecord {
    pub hashed: HashedRecord,
    /// The ledger prepares a record that lacks this.
    pub prepared: Option<PreparedTransfers>,
}

impl VerifiedRecord {
    pub fn prepare_transfers(&mut self, finder: &AccountFinder) {
        self.prepared = Some(PreparedTransfers::new(finder, &self.hashed.record.transfers));
    }
}

/// A `Certify` request, whose votes are verified at most once, and before or after its batch is found.
pub(crate) struct PendingCertificate {
    pub certificate: BatchCertificate,
    min_leaf_count: OnceCell<Option<u16>>,
}

impl PendingCertificate {
    pub fn new(certificate: BatchCertificate) -> Self {
        Self { certificate, min_leaf_count: OnceCell::new() }
    }

    /// Returns the least leaf count for which the votes are valid, if there is one.
    pub fn verify_votes(&self, committee: &Committee) -> Option<u16> {
        *self.min_leaf_count.get_or_init(|| {
            let (leaf_count, signatures) = self.prepare_votes(committee)?;
            committee.get_prepared_keys().verify_batch(&signatures).then_some(leaf_count)
        })
    }

    /// Returns the least leaf count and the signatures, if the votes obey every other rule.
    fn prepare_votes(&self, committee: &Committee) -> Option<(u16, Vec<PreparedSignature>)> {
        let BatchCertificate { batch_id, votes } = &self.certificate;
        let leaf_count = votes.iter().map(|vote| vote.body.refused.get_end() as u16).max()?;
        Some((leaf_count, prepare_votes(committee, batch_id, leaf_count, votes).ok()?))
    }
}

pub(crate) fn verify_records(
    encoded: Vec<EncodedRecord>,
    network: &Network,
) -> Vec<Option<VerifiedRecord>> {
    let records = encoded.into_iter().map(|record| record.decode().ok());
    let verified = Record::verify_all(records, network).into_iter();
    verified.map(|hashed| Some(VerifiedRecord { hashed: hashed?, prepared: None })).collect()
}

/// The records of an `ApplyCompact` request that are not verified yet, each with its offset in the request.
#[derive(Default)]
pub(crate) struct PendingImport {
    records: Vec<(usize, (RecordId, CompactRecord))>,
    importer: RecordImporter,
}

impl PendingImport {
    pub fn new(records: Vec<(RecordId, CompactRecord)>) -> Self {
        Self { records: records.into_iter().enumerate().collect(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    pub fn contains(&self, offset: usize) -> bool {
        self.records.binary_search_by_key(&offset, |(offset, _)| *offset).is_ok()
    }

    /// Stores each valid record at its offset of `results`, and keeps only those with an unknown prefix.
    /// A record whose id differs from the one beside it is invalid.
    pub fn verify_records(
        &mut self,
        finder: &AccountFinder,
        network: &Network,
        results: &mut [Option<VerifiedRecord>],
    ) {
        let (mut records, mut expectations) = (Vec::new(), Vec::new());
        self.records.retain(|(offset, (id, compact))| {
            match self.importer.import_record(finder, compact) {
                Ok((record, prepared)) => {
                    records.push(Some(record));
                    expectations.push((*offset, *id, Some(prepared)));
                    false
                }
                Err(error) => matches!(error, ImportError::UnknownPrefix),
            }
        });
        let verified = Record::verify_all(records, network).into_iter().zip(expectations);
        for (hashed, (offset, id, prepared)) in verified {
            let hashed = hashed.filter(|hashed| hashed.compute_id() == id);
            results[offset] = hashed.map(|hashed| VerifiedRecord { hashed, prepared });
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{BatchId, VoteBody, testing::TestNetwork};

    use super::*;

    #[test]
    fn certificate_needs_a_quorum_of_valid_votes() {
        let test = TestNetwork::new(4, &[1]);
        let create_certificate = |vote_count, signed_id| {
            let body = VoteBody { refused: [4].into_iter().collect(), ..VoteBody::default() };
            let sign_vote =
                |signer| test.sign_vote(signer, &BatchId([signed_id; 32]), body.clone());
            let votes = Vec::from_iter((0..vote_count).map(sign_vote)).into();
            PendingCertificate::new(BatchCertificate { batch_id: BatchId([0; 32]), votes })
        };
        for (vote_count, signed_id, expected) in [(4, 0, Some(5)), (2, 0, None), (3, 1, None)] {
            let pending = create_certificate(vote_count, signed_id);
            assert_eq!(pending.verify_votes(test.network.get_committee()), expected);
        }
    }
}
