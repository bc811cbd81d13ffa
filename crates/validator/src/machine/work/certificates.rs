//! Verifies batch certificates and records.

use std::cell::OnceCell;

use quorumpay_ledger::{RecordConverter, ResolvedAccounts};
use quorumpay_protocol::{
    BatchCertificate, Committee, EncodedRecord, HashedRecord, Network, Record, RecordId,
    compact::CompactRecord, verify_votes,
};

/// A certified record. One that arrived in the compact form has its genesis accounts resolved.
pub(crate) struct VerifiedRecord {
    pub hashed: HashedRecord,
    pub resolved_accounts: Option<ResolvedAccounts>,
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
            let BatchCertificate { batch_id, votes } = &self.certificate;
            let leaf_count = votes.iter().map(|vote| vote.body.refused.get_end() as u16).max()?;
            verify_votes(committee, batch_id, leaf_count, votes).ok().map(|_| leaf_count)
        })
    }
}

pub(crate) fn verify_records(
    encoded: Vec<EncodedRecord>,
    network: &Network,
) -> Vec<Option<VerifiedRecord>> {
    let records = encoded.into_iter().map(|record| record.decode().ok());
    let verified = Record::verify_all(records, network).into_iter();
    verified
        .map(|hashed| Some(VerifiedRecord { hashed: hashed?, resolved_accounts: None }))
        .collect()
}

/// A record whose id differs from the one beside it is invalid.
pub(crate) fn verify_compact_records(
    compact: &[(RecordId, CompactRecord)],
    converter: &RecordConverter,
    network: &Network,
) -> Vec<Option<VerifiedRecord>> {
    let mut account_lists = Vec::with_capacity(compact.len());
    let records = compact.iter().map(|(_, record)| {
        let (record, resolved_accounts) = converter.import_record(record).ok().unzip();
        account_lists.push(resolved_accounts);
        record
    });
    let verified = Record::verify_all(records, network).into_iter().zip(account_lists);
    let checked = verified.zip(compact).map(|((hashed, resolved_accounts), (id, _))| {
        let hashed = hashed.filter(|hashed| hashed.compute_id() == *id)?;
        Some(VerifiedRecord { hashed, resolved_accounts })
    });
    checked.collect()
}
