//! Records: certified transfers of one batch, with everything needed to verify them alone.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BatchTree, Certificate, CertificateError, Committee, Hash, IndexSet, Network, NetworkId,
    RecordId, Transfer, TransferId, Vote, VoteList,
    batch::check_batch_size,
    codec::{self, DecodeError, read_list},
    compute_transfer_ids, get_certified_indexes, verify_votes,
    vote::prepare_votes,
};

/// The transfers at `indexes` of a batch, the hashes that cover its other leaves, and its votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    pub leaf_count: u16,
    pub indexes: IndexSet,
    #[borsh(deserialize_with = "read_list")]
    pub cover: Vec<Hash>,
    pub votes: VoteList,
    #[borsh(deserialize_with = "read_transfers")]
    pub transfers: Vec<Transfer>,
}

fn read_transfers(reader: &mut impl io::Read) -> io::Result<Vec<Transfer>> {
    let transfers = read_list(reader)?;
    check_batch_size(transfers.iter())?;
    Ok(transfers)
}

impl Certificate {
    /// Returns the form in which validators apply the certificate.
    pub fn to_record(&self) -> Result<Record, CertificateError> {
        Ok(Record {
            leaf_count: self.proof.leaf_count,
            indexes: self.proof.get_indexes()?,
            cover: self.proof.path.clone(),
            votes: self.proof.votes.clone(),
            transfers: vec![self.transfer.clone()],
        })
    }
}

impl Record {
    /// Computes the transfer ids and the batch id. It does not verify the votes.
    pub fn compute_hashes(self, network_id: &NetworkId) -> Result<HashedRecord, CertificateError> {
        let ids = compute_transfer_ids(network_id, &self.transfers);
        let tree = BatchTree::build_partial(self.leaf_count, &self.indexes, &ids, &self.cover)?;
        Ok(HashedRecord { record: self, ids, tree })
    }

    /// Verifies that every transfer of the record is certified.
    pub fn verify(self, network: &Network) -> Result<HashedRecord, CertificateError> {
        let hashed = self.compute_hashes(network.get_id())?;
        hashed.tree.verify_certified(
            network.get_committee(),
            &hashed.record.indexes,
            &hashed.record.votes,
        )?;
        Ok(hashed)
    }

    /// Does what [`Self::verify`] does for each record, and returns `None` for an absent or invalid
    /// one. All votes share one batch verification, which costs less than half as much per record.
    pub fn verify_all(
        records: impl IntoIterator<Item = Option<Self>>,
        network: &Network,
    ) -> Vec<Option<HashedRecord>> {
        let committee = network.get_committee();
        let (mut signatures, mut owners) = (Vec::new(), Vec::new());
        let prepare_record = |(position, record): (usize, Option<Self>)| {
            let hashed = record?.compute_hashes(network.get_id()).ok()?;
            let Self { leaf_count, indexes, votes, .. } = &hashed.record;
            let batch_id = hashed.tree.get_batch_id();
            let prepared = prepare_votes(committee, &batch_id, *leaf_count, votes).ok()?;
            check_accepted(indexes, &get_certified_indexes(committee, *leaf_count, votes)).ok()?;
            signatures.extend(prepared);
            owners.resize(signatures.len(), position);
            Some(hashed)
        };
        let mut records: Vec<_> = records.into_iter().enumerate().map(prepare_record).collect();
        for invalid in committee.get_prepared_keys().find_invalid(&signatures) {
            records[owners[invalid]] = None;
        }
        records
    }

    pub fn encode(&self) -> EncodedRecord {
        EncodedRecord(codec::encode(self))
    }
}

impl BatchTree {
    /// Verifies that `votes` certify the transfers at `indexes`. Every form of certificate ends here.
    pub fn verify_certified(
        &self,
        committee: &Committee,
        indexes: &IndexSet,
        votes: &[Vote],
    ) -> Result<(), CertificateError> {
        let certified =
            verify_votes(committee, &self.get_batch_id(), self.get_leaf_count(), votes)?;
        check_accepted(indexes, &certified)
    }
}

fn check_accepted(indexes: &IndexSet, certified: &IndexSet) -> Result<(), CertificateError> {
    match indexes.iter().find(|index| !certified.contains(*index)) {
        Some(index) => Err(CertificateError::NotAccepted { index }),
        None => Ok(()),
    }
}

/// A record with the id of each of its transfers and its Merkle tree.
#[derive(Clone, Debug)]
pub struct HashedRecord {
    pub record: Record,
    pub ids: Vec<TransferId>,
    pub tree: BatchTree,
}

impl HashedRecord {
    pub fn compute_id(&self) -> RecordId {
        self.tree.get_batch_id().compute_record_id(&self.record.indexes)
    }

    /// Returns the certificate of `record.transfers[position]`, if there is such a transfer.
    pub fn extract_certificate(&self, position: usize) -> Option<Certificate> {
        let index = self.record.indexes.iter().nth(position)?;
        let transfer = self.record.transfers.get(position)?.clone();
        Some(Certificate::new(transfer, &self.tree, index, self.record.votes.clone()))
    }
}

/// A record in its encoding, so that a malformed one does not spoil the rest of its list.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EncodedRecord(pub Vec<u8>);

impl EncodedRecord {
    pub fn decode(&self) -> Result<Record, DecodeError> {
        codec::decode(&self.0)
    }
}
