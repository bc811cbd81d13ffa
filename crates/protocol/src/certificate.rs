//! Certificates of one transfer or one payment, which verify offline.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::HashBatch;

use crate::{
    BatchTree, CertificateError, Committee, Domain, Hash, IndexSet, KeyChange, Network, Output,
    PaymentBody, Randomness, RecordId, Salt, Slot, SlotOperation, Transfer, TransferHeader,
    TransferId, TransferKind, Vote, VoteList,
    codec::{self, DecodeError, read_list},
    limits::MAX_BATCH_TRANSFERS,
    merkle::MerkleTree,
};

/// Proves that one transfer id is final: its Merkle path in a batch, and that batch's votes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalityProof {
    pub leaf_count: u16,
    pub index: u16,
    #[borsh(deserialize_with = "read_list")]
    pub path: Vec<Hash>,
    pub votes: VoteList,
    /// What a verifier with only the genesis keys lacks. Of all encodings, only a [`CertificateFile`] has it.
    #[borsh(skip)]
    pub key_changes: Vec<Arc<KeyChange>>,
}

impl FinalityProof {
    /// Builds the proof of the leaf at `index` of `tree`.
    pub fn new(tree: &BatchTree, index: usize, votes: VoteList) -> Self {
        let (leaf_count, path) = (tree.get_leaf_count(), tree.get_cover([index]));
        Self { leaf_count, index: index as u16, path, votes, key_changes: Vec::new() }
    }

    /// Attaches the key changes that the votes need. Returns false if `committee` lacks one.
    pub fn attach_key_changes(&mut self, committee: &Committee) -> bool {
        let keys = self.votes.iter().map(Vote::get_key_id);
        self.key_changes = committee.list_required_changes(keys.clone());
        keys.into_iter().all(|key| committee.find_key_index(key).is_some())
    }

    pub(crate) fn get_indexes(&self) -> Result<IndexSet, CertificateError> {
        match usize::from(self.index) {
            index @ ..MAX_BATCH_TRANSFERS => Ok(IndexSet::from_iter([index])),
            _ => Err(CertificateError::LeafOutOfRange { leaf_count: self.leaf_count.into() }),
        }
    }

    /// Returns the id of the record that holds only the transfer `id`. It does not verify the votes.
    pub fn compute_record_id(&self, id: TransferId) -> Result<RecordId, CertificateError> {
        let (indexes, tree) = self.build_tree(id)?;
        Ok(tree.get_batch_id().compute_record_id(&indexes))
    }

    /// Returns the leaf's index, and its batch's tree if the leaf is `id`. It does not verify the votes.
    pub fn build_tree(&self, id: TransferId) -> Result<(IndexSet, BatchTree), CertificateError> {
        let indexes = self.get_indexes()?;
        let tree = BatchTree::build_partial(self.leaf_count, &indexes, &[id], &self.path)?;
        Ok((indexes, tree))
    }

    pub(crate) fn verify(
        &self,
        network: &Network,
        id: TransferId,
    ) -> Result<TransferId, CertificateError> {
        let (indexes, tree) = self.build_tree(id)?;
        network.get_committee().add_key_changes(self.key_changes.iter().cloned())?;
        tree.verify_certified(network.get_committee(), &indexes, &self.votes)?;
        Ok(id)
    }
}

/// One final transfer. Any validator applies it without the rest of its batch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub transfer: Transfer,
    pub proof: FinalityProof,
}

impl Certificate {
    /// Builds the certificate of `transfer`, which is the leaf at `index` of `tree`.
    pub fn new(transfer: Transfer, tree: &BatchTree, index: usize, votes: VoteList) -> Self {
        Self { transfer, proof: FinalityProof::new(tree, index, votes) }
    }

    /// Returns the transfer id if the transfer is final on `network`.
    pub fn verify(&self, network: &Network) -> Result<TransferId, CertificateError> {
        self.proof.verify(network, self.transfer.compute_id(network.get_id()))
    }

    /// Returns a certificate for each output that discloses that output alone.
    pub fn iter_payments(&self) -> impl Iterator<Item = PaymentCertificate> + '_ {
        self.extract_payments(0..)
    }

    /// Like [`Self::iter_payments`], for each of `indexes` up to the first without an output.
    pub fn extract_payments(
        &self,
        indexes: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = PaymentCertificate> {
        let payment = match self.transfer.get_operation() {
            SlotOperation::Payment(body) => Some((body, body.build_output_tree())),
            SlotOperation::Cancellation => None,
        };
        indexes.map_while(move |index| {
            payment.as_ref().and_then(|(body, tree)| self.build_payment(body, tree, index))
        })
    }

    /// Returns a certificate that discloses the output at `index` alone, if there is that output.
    pub fn extract_payment(&self, index: usize) -> Option<PaymentCertificate> {
        self.extract_payments(std::iter::once(index)).next()
    }

    fn build_payment(
        &self,
        body: &PaymentBody,
        output_tree: &MerkleTree,
        index: usize,
    ) -> Option<PaymentCertificate> {
        Some(PaymentCertificate {
            header: self.transfer.get_header(),
            output_index: index as u16,
            output: body.get_outputs().get(index)?.clone(),
            salt: body.derive_salt(index),
            output_path: output_tree.get_cover([index].into_iter()),
            proof: self.proof.clone(),
        })
    }
}

/// One output of a final transfer, such as one salary of a payroll, without the other outputs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PaymentCertificate {
    pub header: TransferHeader,
    pub output_index: u16,
    /// Present exactly if the kind is [`TransferKind::Salted`].
    pub salt: Option<Salt>,
    pub output: Output,
    pub output_path: Vec<Hash>,
    pub proof: FinalityProof,
}

impl PaymentCertificate {
    /// Returns the transfer id if the output belongs to a transfer that is final on `network`.
    pub fn verify(&self, network: &Network) -> Result<TransferId, CertificateError> {
        self.proof.verify(network, self.compute_id(network)?)
    }

    /// Returns the whole transfer, if the disclosed output is its only one.
    pub fn to_transfer(&self) -> Option<Transfer> {
        let randomness = match (self.header.output_count, self.header.kind) {
            (1, TransferKind::Plain) => Randomness::None,
            (1, TransferKind::Nonce(nonce)) => Randomness::Nonce(nonce),
            _ => return None,
        };
        Transfer::from_parts(self.header.slot, [self.output.clone()], randomness).ok()
    }

    /// Returns the id of the transfer that the output claims to belong to.
    pub fn compute_id(&self, network: &Network) -> Result<TransferId, CertificateError> {
        let mut leaf = HashBatch::default();
        self.output.push_leaf(self.salt.as_ref(), &mut leaf);
        let leaves = vec![(self.output_index.into(), leaf.finish()[0])];
        let output_count = self.header.output_count.into();
        let tree =
            MerkleTree::build_partial(Domain::OutputNode, output_count, leaves, &self.output_path)?;
        Ok(self.header.compute_id(network.get_id(), &tree.get_root()))
    }
}

impl BorshSerialize for PaymentCertificate {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (&self.header, self.output_index).serialize(writer)?;
        self.salt.map_or(Ok(()), |salt| writer.write_all(&salt))?;
        (&self.output, &self.output_path, &self.proof).serialize(writer)
    }
}

impl BorshDeserialize for PaymentCertificate {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (header, output_index) = <(TransferHeader, u16)>::deserialize_reader(reader)?;
        let is_salted = header.kind == TransferKind::Salted;
        Ok(Self {
            header,
            output_index,
            salt: is_salted.then(|| Salt::deserialize_reader(reader)).transpose()?,
            output: Output::deserialize_reader(reader)?,
            output_path: read_list(reader)?,
            proof: FinalityProof::deserialize_reader(reader)?,
        })
    }
}

/// A certificate as a file stores it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CertificateFile {
    Transfer(Certificate),
    Payment(PaymentCertificate),
}

#[derive(BorshDeserialize)]
struct FileWithKeyChanges {
    file: CertificateFile,
    #[borsh(deserialize_with = "read_list")]
    key_changes: Vec<Arc<KeyChange>>,
}

impl From<Certificate> for CertificateFile {
    fn from(certificate: Certificate) -> Self {
        Self::Transfer(certificate)
    }
}

impl CertificateFile {
    const MAGIC: [u8; 4] = *b"QPCF";
    /// Version 2 adds kind 1 and shared refused sets. Its decoder reads version 1 too.
    const VERSION: u8 = 2;
    /// Version 2, followed by the attached key changes. A file without any keeps version 2.
    const KEY_CHANGE_VERSION: u8 = 3;

    pub fn encode(&self) -> Vec<u8> {
        match &self.get_proof().key_changes[..] {
            [] => codec::encode(&(Self::MAGIC, Self::VERSION, self)),
            changes => codec::encode(&(Self::MAGIC, Self::KEY_CHANGE_VERSION, self, changes)),
        }
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let reason = match bytes.strip_prefix(&Self::MAGIC) {
            Some([1..=Self::VERSION, body @ ..]) => return codec::decode(body),
            Some([Self::KEY_CHANGE_VERSION, body @ ..]) => {
                let FileWithKeyChanges { mut file, key_changes } = codec::decode(body)?;
                if !key_changes.is_empty() {
                    file.get_proof_mut().key_changes = key_changes;
                    return Ok(file);
                }
                "a certificate file of version 3 has no key change".into()
            }
            Some([version, ..]) => format!("certificate file version {version} is unsupported"),
            _ => "not a certificate file".into(),
        };
        Err(codec::build_decode_error(reason).into())
    }

    pub fn get_proof(&self) -> &FinalityProof {
        match self {
            Self::Transfer(Certificate { proof, .. })
            | Self::Payment(PaymentCertificate { proof, .. }) => proof,
        }
    }

    pub fn get_proof_mut(&mut self) -> &mut FinalityProof {
        match self {
            Self::Transfer(Certificate { proof, .. })
            | Self::Payment(PaymentCertificate { proof, .. }) => proof,
        }
    }

    /// Returns the file with the key changes that it needs, as far as `committee` has them.
    #[must_use]
    pub fn with_key_changes(mut self, committee: &Committee) -> Self {
        self.get_proof_mut().attach_key_changes(committee);
        self
    }

    pub fn get_slot(&self) -> &Slot {
        match self {
            Self::Transfer(certificate) => certificate.transfer.get_slot(),
            Self::Payment(payment) => &payment.header.slot,
        }
    }

    /// Iterates over the outputs that the file discloses, each with its index in the transfer.
    pub fn iter_outputs(&self) -> impl Iterator<Item = (u16, &Output)> {
        let (first_index, outputs) = match self {
            Self::Transfer(certificate) => (0, certificate.transfer.get_outputs()),
            Self::Payment(payment) => (payment.output_index, std::slice::from_ref(&payment.output)),
        };
        (first_index..=u16::MAX).zip(outputs)
    }

    pub fn verify(&self, network: &Network) -> Result<TransferId, CertificateError> {
        match self {
            Self::Transfer(certificate) => certificate.verify(network),
            Self::Payment(certificate) => certificate.verify(network),
        }
    }
}
