//! Verifies batch certificates and records.

use std::{
    collections::{BTreeSet, VecDeque},
    iter,
    sync::{Arc, OnceLock},
};

use parking_lot::Mutex;
use quorumpay_ledger::{AccountFinder, ImportError, PreparedTransfers, RecordImporter};
use quorumpay_protocol::{
    BatchCertificate, Committee, EncodedRecord, HashedRecord, KeyId, KeyVersion, Network,
    PreparedSignature, Record, RecordId, Vote, compact::CompactRecord, prepare_votes,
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

/// The most certificates in one verification. Beyond this, each further one costs the same.
const MAX_GROUP_LENGTH: usize = 16;

/// A `Certify` request, whose votes are verified at most once, and before or after its batch is found.
#[derive(Clone)]
pub(crate) struct PendingCertificate {
    pub certificate: BatchCertificate,
    min_leaf_count: Arc<OnceLock<Option<u16>>>,
    group: Option<CertificateGroup>,
}

/// Certificates that await their verification, which the first to need it performs for all. Their votes have the
/// same keys, so two cost 1.4 times as much as one, and sixteen 6 times.
#[derive(Clone, Default)]
pub(crate) struct CertificateGroup(Arc<Mutex<VecDeque<PendingCertificate>>>);

impl CertificateGroup {
    pub fn insert_certificate(&self, pending: &mut PendingCertificate) {
        let mut members = self.0.lock();
        while members.pop_front_if(|member| !member.is_awaited()).is_some() {}
        members.push_back(pending.clone());
        pending.group = Some(self.clone());
    }

    /// Sets the result of the oldest members if all are valid. Otherwise each is verified alone when it is needed.
    fn verify_members(&self, committee: &Committee) {
        let members = {
            let mut members = self.0.lock();
            let awaited =
                iter::from_fn(|| members.pop_front()).filter(PendingCertificate::is_awaited);
            Vec::from_iter(awaited.take(MAX_GROUP_LENGTH))
        };
        if members.len() < 2 {
            return;
        }
        let (mut signatures, mut leaf_counts) = (Vec::new(), Vec::new());
        for member in &members {
            if let Some((leaf_count, prepared)) = member.prepare_votes(committee) {
                signatures.extend(prepared);
                leaf_counts.push((member, leaf_count));
            }
        }
        if committee.get_prepared_keys().verify_batch(&signatures) {
            for (member, leaf_count) in leaf_counts {
                member.min_leaf_count.get_or_init(|| Some(leaf_count));
            }
        }
    }
}

impl PendingCertificate {
    pub fn new(certificate: BatchCertificate) -> Self {
        Self { certificate, min_leaf_count: Arc::default(), group: None }
    }

    /// Returns the least leaf count for which the votes are valid, if there is one.
    pub fn verify_votes(&self, committee: &Committee) -> Option<u16> {
        if let Some(group) = self.group.as_ref().filter(|_| self.min_leaf_count.get().is_none()) {
            group.verify_members(committee);
        }
        *self.min_leaf_count.get_or_init(|| {
            let (leaf_count, signatures) = self.prepare_votes(committee)?;
            committee.get_prepared_keys().verify_batch(&signatures).then_some(leaf_count)
        })
    }

    /// Returns whether the request of this member of a group still exists, and has no result.
    fn is_awaited(&self) -> bool {
        Arc::strong_count(&self.min_leaf_count) > 1 && self.min_leaf_count.get().is_none()
    }

    /// Returns the least leaf count and the signatures, if the votes obey every other rule.
    fn prepare_votes(&self, committee: &Committee) -> Option<(u16, Vec<PreparedSignature>)> {
        let BatchCertificate { batch_id, votes } = &self.certificate;
        let leaf_count = votes.iter().map(|vote| vote.body.refused.get_end() as u16).max()?;
        Some((leaf_count, prepare_votes(committee, batch_id, leaf_count, votes).ok()?))
    }
}

/// Returns whether a key change that this validator has yet to learn may make `votes` valid.
pub(crate) fn has_unknown_key(committee: &Committee, votes: &[Vote]) -> bool {
    votes.iter().any(|vote| {
        let version = vote.body.view.get_incarnation(vote.signer).get_key_version();
        version != KeyVersion::GENESIS
            && committee.contains(vote.signer)
            && committee.get_public_key(KeyId { seat: vote.signer, version }).is_none()
    })
}

/// Returns each valid record, and what is left of the others.
pub(crate) fn verify_records(
    encoded: Vec<EncodedRecord>,
    network: &Network,
) -> (Vec<Option<VerifiedRecord>>, PendingImport) {
    let mut unresolved = PendingImport::default();
    let records = encoded.into_iter().enumerate().map(|(offset, record)| {
        let record = record.decode().ok()?;
        if has_unknown_key(network.get_committee(), &record.votes) {
            unresolved.unknown_key_offsets.insert(offset);
        }
        Some(record)
    });
    let verified = Record::verify_all(records, network).into_iter();
    let verified = verified.map(|hashed| Some(VerifiedRecord { hashed: hashed?, prepared: None }));
    (verified.collect(), unresolved)
}

/// The records of an `ApplyCompact` request that are not verified yet, each with its offset in the request.
#[derive(Default)]
pub(crate) struct PendingImport {
    records: Vec<(usize, (RecordId, CompactRecord))>,
    importer: RecordImporter,
    /// The records of any request that have a vote with an unknown key.
    unknown_key_offsets: BTreeSet<usize>,
}

impl PendingImport {
    pub fn new(records: Vec<(RecordId, CompactRecord)>) -> Self {
        Self { records: records.into_iter().enumerate().collect(), ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.records.is_empty()
    }

    /// Returns whether the record at `offset` may be valid once the validator knows more accounts or keys.
    pub fn contains(&self, offset: usize) -> bool {
        self.unknown_key_offsets.contains(&offset)
            || self.records.binary_search_by_key(&offset, |(offset, _)| *offset).is_ok()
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
                    if has_unknown_key(network.get_committee(), &record.votes) {
                        self.unknown_key_offsets.insert(*offset);
                    }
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

    fn create_certificate(
        test: &TestNetwork,
        vote_count: usize,
        signed_id: u8,
    ) -> PendingCertificate {
        let body = VoteBody { refused: [4].into_iter().collect(), ..VoteBody::default() };
        let sign_vote = |signer| test.sign_vote(signer, &BatchId([signed_id; 32]), body.clone());
        let votes = Vec::from_iter((0..vote_count).map(sign_vote)).into();
        PendingCertificate::new(BatchCertificate { batch_id: BatchId([0; 32]), votes })
    }

    /// The vote count, the signed batch id, and the expected leaf count.
    const CASES: [(usize, u8, Option<u16>); 4] =
        [(4, 0, Some(5)), (2, 0, None), (3, 0, Some(5)), (3, 1, None)];

    #[test]
    fn certificate_needs_a_quorum_of_valid_votes() {
        let test = TestNetwork::new(4, &[1]);
        for (vote_count, signed_id, expected) in CASES {
            let pending = create_certificate(&test, vote_count, signed_id);
            assert_eq!(pending.verify_votes(test.network.get_committee()), expected);
        }
    }

    #[test]
    fn group_shares_one_verification_unless_a_signature_is_invalid() {
        let test = TestNetwork::new(4, &[1]);
        for (cases, is_shared) in [(&CASES[..3], true), (&CASES[..], false)] {
            let group = CertificateGroup::default();
            let members = Vec::from_iter(cases.iter().map(|&(vote_count, signed_id, _)| {
                let mut pending = create_certificate(&test, vote_count, signed_id);
                group.insert_certificate(&mut pending);
                pending
            }));
            members[0].verify_votes(test.network.get_committee());
            assert_eq!(members[2].min_leaf_count.get().is_some(), is_shared);
            for (member, (.., expected)) in members.iter().zip(cases) {
                assert_eq!(member.verify_votes(test.network.get_committee()), *expected);
            }
        }
    }

    #[test]
    fn group_forgets_the_certificates_that_were_dropped_unverified() {
        let (test, group) = (TestNetwork::new(4, &[1]), CertificateGroup::default());
        for _ in 0..3 {
            group.insert_certificate(&mut create_certificate(&test, 3, 0));
        }
        assert_eq!(group.0.lock().len(), 1);
    }
}
