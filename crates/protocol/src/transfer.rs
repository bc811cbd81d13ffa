//! Transfers, their ids and their sender signatures.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{CoordinateHint, HashBatch, SignedDigest, SigningKey};
use smallvec::SmallVec;

use crate::{
    Address, Amount, Domain, Hash, NetworkId, Sequence, Signature, TransferId,
    codec::{build_decode_error, read_sequence, read_varint, write_sequence, write_varint},
    limits::{MAX_MEMO_BYTES, MAX_OUTPUTS},
    merkle::MerkleTree,
};

/// The first byte of a transfer: a payment authorized by one Ed25519 signature.
const PAYMENT_KIND: u8 = 0;

/// A transfer that violates a rule of the format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransferError {
    #[error("transfer kind {0} is unknown")]
    UnknownKind(u8),
    #[error("transfer has {0} outputs, expected 1 to {MAX_OUTPUTS}")]
    InvalidOutputCount(usize),
    #[error("output {0} has an amount of zero")]
    ZeroAmount(usize),
    #[error("the sum of the output amounts exceeds 64 bits")]
    TotalOverflow,
    #[error("memo has {0} bytes, the limit is {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
}

/// One position in a sender's sequence. At most one transfer is ever certified for it.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Slot {
    pub sender: Address,
    #[borsh(serialize_with = "write_sequence", deserialize_with = "read_sequence")]
    pub sequence: Sequence,
}

/// Up to [`MAX_MEMO_BYTES`] opaque bytes for the recipient.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Memo(SmallVec<[u8; 16]>);

impl Memo {
    pub fn new(bytes: &[u8]) -> Result<Self, TransferError> {
        match bytes.len() {
            0..=MAX_MEMO_BYTES => Ok(Self(SmallVec::from_slice(bytes))),
            length => Err(TransferError::MemoTooLong(length)),
        }
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl BorshSerialize for Memo {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[self.0.len() as u8])?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Memo {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        match usize::from(u8::deserialize_reader(reader)?) {
            0 => Ok(Self::default()),
            length @ 1..=MAX_MEMO_BYTES => {
                let mut bytes = SmallVec::from_elem(0, length);
                reader.read_exact(&mut bytes)?;
                Ok(Self(bytes))
            }
            length => Err(build_decode_error(TransferError::MemoTooLong(length))),
        }
    }
}

/// One credit of a transfer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Output {
    pub recipient: Address,
    pub amount: Amount,
    pub memo: Memo,
}

impl Output {
    /// Queues the output's leaf in the transfer's Merkle tree.
    #[inline]
    pub(crate) fn push_leaf(&self, hashes: &mut HashBatch) {
        let amount = self.amount.0.to_le_bytes();
        hashes.push(&[&[Domain::Output as u8], &self.recipient.0, &amount, self.memo.as_bytes()]);
    }
}

/// The outputs of a transfer. One output needs no allocation.
pub type Outputs = SmallVec<[Output; 1]>;

/// An atomic debit of one account and 1 to [`MAX_OUTPUTS`] positive credits.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Transfer {
    slot: Slot,
    outputs: Outputs,
    total: Amount,
}

impl Transfer {
    #[inline]
    pub fn new(slot: Slot, outputs: impl Into<Outputs>) -> Result<Self, TransferError> {
        let outputs = outputs.into();
        check_output_count(outputs.len())?;
        let mut total = Amount::ZERO;
        for (index, output) in outputs.iter().enumerate() {
            if output.amount == Amount::ZERO {
                return Err(TransferError::ZeroAmount(index));
            }
            total = total.checked_add(output.amount).ok_or(TransferError::TotalOverflow)?;
        }
        Ok(Self { slot, outputs, total })
    }

    pub fn get_slot(&self) -> &Slot {
        &self.slot
    }

    pub fn get_outputs(&self) -> &[Output] {
        &self.outputs
    }

    /// Iterates over the sender and then each recipient.
    pub fn iter_addresses(&self) -> impl Iterator<Item = &Address> {
        let recipients = self.outputs.iter().map(|output| &output.recipient);
        std::iter::once(&self.slot.sender).chain(recipients)
    }

    /// Iterates over the sender and then each recipient, for a decoder that fills them in later.
    pub fn iter_addresses_mut(&mut self) -> impl Iterator<Item = &mut Address> {
        let recipients = self.outputs.iter_mut().map(|output| &mut output.recipient);
        std::iter::once(&mut self.slot.sender).chain(recipients)
    }

    /// Returns the sum of the outputs, which is the debit.
    pub fn get_total(&self) -> Amount {
        self.total
    }

    /// Computes the id. [`compute_transfer_ids`] is faster for many transfers.
    pub fn compute_id(&self, network_id: &NetworkId) -> TransferId {
        compute_transfer_ids(network_id, [self])[0]
    }

    /// Signs the id with `key`, which is the sender's.
    pub fn sign(self, network_id: &NetworkId, key: &SigningKey) -> SignedTransfer {
        let signature = key.sign(&self.compute_id(network_id).0);
        SignedTransfer { transfer: self, signature }
    }

    pub fn get_header(&self) -> TransferHeader {
        TransferHeader { slot: self.slot, output_count: self.outputs.len() as u16 }
    }

    pub(crate) fn build_output_tree(&self) -> MerkleTree {
        let mut leaves = HashBatch::with_capacity(self.outputs.len());
        self.outputs.iter().for_each(|output| output.push_leaf(&mut leaves));
        MerkleTree::build(Domain::OutputNode, leaves.finish().into_iter())
    }
}

fn check_output_count(count: usize) -> Result<(), TransferError> {
    (1..=MAX_OUTPUTS).contains(&count).then_some(()).ok_or(TransferError::InvalidOutputCount(count))
}

/// Computes the ids of `transfers` with multi-buffer hashing.
pub fn compute_transfer_ids<'a>(
    network_id: &NetworkId,
    transfers: impl IntoIterator<Item = &'a Transfer, IntoIter: Clone>,
) -> Vec<TransferId> {
    let transfers = transfers.into_iter();
    let count = transfers.size_hint().0;
    // The root of a single output is its leaf, so all those roots share one pass.
    let mut leaves = HashBatch::with_capacity(count);
    for transfer in transfers.clone() {
        transfer.outputs[0].push_leaf(&mut leaves);
    }
    let mut ids = HashBatch::with_capacity(count);
    for (transfer, first_leaf) in transfers.zip(leaves.finish()) {
        let root = match transfer.outputs.len() {
            1 => first_leaf,
            _ => transfer.build_output_tree().get_root(),
        };
        transfer.get_header().push_id(network_id, &root, &mut ids);
    }
    ids.finish().into_iter().map(TransferId).collect()
}

impl BorshSerialize for Transfer {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get_header().serialize(writer)?;
        self.outputs.iter().try_for_each(|output| output.serialize(writer))
    }
}

impl BorshDeserialize for Transfer {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = TransferHeader::deserialize_reader(reader)?;
        let mut outputs = Outputs::new();
        for _ in 0..header.output_count {
            outputs.push(Output::deserialize_reader(reader)?);
        }
        Self::new(header.slot, outputs).map_err(build_decode_error)
    }
}

/// A transfer without its outputs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferHeader {
    pub slot: Slot,
    pub output_count: u16,
}

impl TransferHeader {
    /// Queues the id of the transfer whose outputs have the Merkle root `output_root`.
    #[inline]
    pub(crate) fn push_id(&self, network_id: &NetworkId, output_root: &Hash, ids: &mut HashBatch) {
        ids.push(&[
            &[Domain::Transfer as u8],
            &network_id.0,
            &[PAYMENT_KIND],
            &self.slot.sender.0,
            &self.slot.sequence.0.to_le_bytes(),
            &self.output_count.to_le_bytes(),
            output_root,
        ]);
    }
}

impl BorshSerialize for TransferHeader {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (PAYMENT_KIND, &self.slot).serialize(writer)?;
        write_varint(&self.output_count, writer)
    }
}

impl BorshDeserialize for TransferHeader {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let kind = u8::deserialize_reader(reader)?;
        if kind != PAYMENT_KIND {
            return Err(build_decode_error(TransferError::UnknownKind(kind)));
        }
        let slot = Slot::deserialize_reader(reader)?;
        let output_count: u16 = read_varint(reader)?;
        check_output_count(output_count.into()).map_err(build_decode_error)?;
        Ok(Self { slot, output_count })
    }
}

/// A transfer and its sender's signature over the transfer id.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    pub signature: Signature,
}

impl SignedTransfer {
    /// Returns the transfer id if the signature is valid.
    pub fn verify(&self, network_id: &NetworkId) -> Option<TransferId> {
        let id = self.transfer.compute_id(network_id);
        SenderSignatures::from_iter([(self, &id)]).verify_all().then_some(id)
    }
}

/// The senders' signatures of several transfers, for one batch verification. Every check that a
/// sender has authorized a transfer goes through this type.
#[derive(Default)]
pub struct SenderSignatures(Vec<SignedDigest>);

impl SenderSignatures {
    pub fn with_capacity(transfer_count: usize) -> Self {
        Self(Vec::with_capacity(transfer_count))
    }

    /// Appends the signature of `signed`, whose id is `id`.
    #[inline]
    pub fn push_transfer(&mut self, signed: &SignedTransfer, id: &TransferId) {
        let public_key = signed.transfer.slot.sender.0;
        self.0.push(SignedDigest { public_key, digest: id.0, signature: signed.signature });
    }

    pub fn get_transfer_count(&self) -> usize {
        self.0.len()
    }

    /// Returns whether every signature is valid.
    pub fn verify_all(&self) -> bool {
        quorumpay_crypto::verify_batch(&self.0)
    }

    /// Returns the indexes of the transfers with an invalid signature, in ascending order. `hints` is
    /// empty or has one entry per transfer; see [`quorumpay_crypto::find_invalid_with_hints`].
    pub fn find_invalid(&self, hints: &mut [CoordinateHint]) -> Vec<usize> {
        quorumpay_crypto::find_invalid_with_hints(&self.0, hints)
    }
}

impl<'a> FromIterator<(&'a SignedTransfer, &'a TransferId)> for SenderSignatures {
    fn from_iter<I: IntoIterator<Item = (&'a SignedTransfer, &'a TransferId)>>(pairs: I) -> Self {
        let pairs = pairs.into_iter();
        let mut signatures = Self::with_capacity(pairs.size_hint().0);
        pairs.for_each(|(signed, id)| signatures.push_transfer(signed, id));
        signatures
    }
}

/// Two different signed transfers for one slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EquivocationProof(pub [SignedTransfer; 2]);

impl EquivocationProof {
    pub fn get_slot(&self) -> &Slot {
        self.0[0].transfer.get_slot()
    }

    /// Returns the ids of the two transfers if they conflict. It does not verify their signatures.
    pub fn compute_conflicting_ids(&self, network_id: &NetworkId) -> Option<[TransferId; 2]> {
        let [first, second] = &self.0;
        let ids = compute_transfer_ids(network_id, [&first.transfer, &second.transfer]);
        (first.transfer.slot == second.transfer.slot && ids[0] != ids[1]).then(|| [ids[0], ids[1]])
    }

    pub fn verify(&self, network_id: &NetworkId) -> bool {
        self.compute_conflicting_ids(network_id)
            .is_some_and(|ids| SenderSignatures::from_iter(self.0.iter().zip(&ids)).verify_all())
    }
}
