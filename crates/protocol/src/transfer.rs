//! Transfers, their ids and their sender signatures.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::{Backend, CoordinateHint, HashBatch, SignedDigest, SigningKey};
use smallvec::SmallVec;

use crate::{
    Address, Amount, Domain, Hash, NetworkId, PaymentBody, Sequence, Signature, SlotOperation,
    TransferId,
    codec::{build_decode_error, read_sequence, read_varint, write_sequence, write_varint},
    limits::MAX_MEMO_BYTES,
    transfer_error::TransferError,
    transfer_kind::{Randomness, Salt, Seed, TransferKind},
};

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

    /// Returns the memo with backslashes, control and format characters and invalid UTF-8 escaped, so
    /// that it cannot move the cursor, reorder a line or start a new one.
    pub fn escape_text(&self) -> String {
        let mut text = String::new();
        for chunk in self.as_bytes().utf8_chunks() {
            // Quotes are harmless, and `escape_debug` would put a backslash before each.
            for part in chunk.valid().split_inclusive(['"', '\'']) {
                let unquoted = part.trim_end_matches(['"', '\'']);
                text.extend(unquoted.escape_debug());
                text.push_str(&part[unquoted.len()..]);
            }
            text.extend(chunk.invalid().escape_ascii().map(char::from));
        }
        text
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
    pub(crate) fn push_leaf(&self, salt: Option<&Salt>, hashes: &mut HashBatch) {
        let (recipient, memo) = (&self.recipient.0, self.memo.as_bytes());
        let amount = &self.amount.0.to_le_bytes();
        match salt {
            None => hashes.push(&[&[Domain::Output as u8], recipient, amount, memo]),
            Some(salt) => {
                hashes.push(&[&[Domain::SaltedOutput as u8], salt, recipient, amount, memo])
            }
        }
    }
}

/// The outputs of a transfer. One output needs no allocation.
pub type Outputs = SmallVec<[Output; 1]>;

/// The operation that a sender requests for one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Transfer {
    slot: Slot,
    operation: SlotOperation,
}

impl Transfer {
    /// Builds a payment of kind 0, whose id and leaves anyone can compute from a guess of its outputs.
    /// Wallets use [`Self::new_randomized`].
    #[inline]
    pub fn new(slot: Slot, outputs: impl Into<Outputs>) -> Result<Self, TransferError> {
        Self::from_parts(slot, outputs, Randomness::None)
    }

    /// Builds a payment of kind 1. `random_bytes` come from a cryptographic generator, and serve this
    /// transfer alone. They become its seed or, with one output, their first four its nonce.
    #[inline]
    pub fn new_randomized(
        slot: Slot,
        outputs: impl Into<Outputs>,
        random_bytes: Seed,
    ) -> Result<Self, TransferError> {
        let outputs = outputs.into();
        let randomness = match outputs.len() {
            1 => Randomness::Nonce(std::array::from_fn(|index| random_bytes[index])),
            _ => Randomness::Seed(random_bytes),
        };
        Self::from_parts(slot, outputs, randomness)
    }

    /// Builds a payment of either kind, for a decoder.
    #[inline]
    pub fn from_parts(
        slot: Slot,
        outputs: impl Into<Outputs>,
        randomness: Randomness,
    ) -> Result<Self, TransferError> {
        let body = PaymentBody::new(outputs.into(), randomness)?;
        Ok(Self { slot, operation: SlotOperation::Payment(body) })
    }

    /// Builds the transfer that uses `slot` without a payment. Only a certificate or a record has one.
    pub fn new_cancellation(slot: Slot) -> Self {
        Self { slot, operation: SlotOperation::Cancellation }
    }

    /// Builds a cancellation if there is no output and no randomness, and otherwise a payment. It serves the
    /// decoders of certified transfers.
    #[inline]
    pub fn from_certified_parts(
        slot: Slot,
        outputs: impl Into<Outputs>,
        randomness: Randomness,
    ) -> Result<Self, TransferError> {
        let outputs = outputs.into();
        match (outputs.is_empty(), randomness) {
            (true, Randomness::None) => Ok(Self::new_cancellation(slot)),
            _ => Self::from_parts(slot, outputs, randomness),
        }
    }

    /// Fails for a cancellation, which is valid only with the certificate of its revocation.
    #[inline]
    pub fn check_payment(&self) -> Result<(), TransferError> {
        match self.operation {
            SlotOperation::Payment(_) => Ok(()),
            SlotOperation::Cancellation => Err(TransferError::UnexpectedCancellation),
        }
    }

    pub fn get_slot(&self) -> &Slot {
        &self.slot
    }

    #[inline]
    pub fn get_operation(&self) -> &SlotOperation {
        &self.operation
    }

    /// Iterates over the sender and then each recipient.
    pub fn iter_addresses(&self) -> impl Iterator<Item = &Address> {
        std::iter::once(&self.slot.sender).chain(self.iter_recipients())
    }

    /// Iterates over the sender and then each recipient, for a decoder that fills them in later.
    pub fn iter_addresses_mut(&mut self) -> impl Iterator<Item = &mut Address> {
        let outputs = match &mut self.operation {
            SlotOperation::Payment(body) => body.get_outputs_mut(),
            SlotOperation::Cancellation => &mut [],
        };
        let recipients = outputs.iter_mut().map(|output| &mut output.recipient);
        std::iter::once(&mut self.slot.sender).chain(recipients)
    }

    /// Returns whether anyone or nobody can spend one of the outputs: its recipient has small order, or
    /// is no curve point.
    pub fn has_invalid_recipient(&self) -> bool {
        let keys = Vec::from_iter(self.iter_recipients().map(|recipient| recipient.0));
        !Backend::get_selected().are_valid_public_keys(&keys)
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

    #[inline]
    pub fn get_header(&self) -> TransferHeader {
        let kind = match &self.operation {
            SlotOperation::Payment(body) => body.get_randomness().get_kind(),
            SlotOperation::Cancellation => TransferKind::Cancellation,
        };
        TransferHeader { kind, slot: self.slot, output_count: self.count_outputs() as u16 }
    }

    /// Computes the hash through which the id covers the operation.
    pub(crate) fn compute_output_root(&self) -> Hash {
        match &self.operation {
            SlotOperation::Payment(body) => body.build_output_tree().get_root(),
            SlotOperation::Cancellation => Hash::default(),
        }
    }

    /// Returns the output of a payment that has exactly one.
    #[inline]
    fn get_single_output(&self) -> Option<&Output> {
        match self.get_outputs() {
            [output] => Some(output),
            _ => None,
        }
    }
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
    for output in transfers.clone().filter_map(Transfer::get_single_output) {
        output.push_leaf(None, &mut leaves);
    }
    let (mut leaves, mut ids) = (leaves.finish().into_iter(), HashBatch::with_capacity(count));
    for transfer in transfers {
        let leaf = transfer.get_single_output().and_then(|_| leaves.next());
        let root = leaf.unwrap_or_else(|| transfer.compute_output_root());
        transfer.get_header().push_id(network_id, &root, &mut ids);
    }
    ids.finish().into_iter().map(TransferId).collect()
}

impl BorshSerialize for Transfer {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.get_header().serialize(writer)?;
        match &self.operation {
            SlotOperation::Payment(body) => {
                body.get_seed().map_or(Ok(()), |seed| writer.write_all(seed))?;
                body.get_outputs().iter().try_for_each(|output| output.serialize(writer))
            }
            SlotOperation::Cancellation => Ok(()),
        }
    }
}

impl BorshDeserialize for Transfer {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = TransferHeader::deserialize_reader(reader)?;
        let randomness = header.kind.read_randomness(reader)?;
        let mut outputs = Outputs::new();
        for _ in 0..header.output_count {
            outputs.push(Output::deserialize_reader(reader)?);
        }
        Self::from_certified_parts(header.slot, outputs, randomness).map_err(build_decode_error)
    }
}

/// A transfer without its outputs and its seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferHeader {
    pub kind: TransferKind,
    pub slot: Slot,
    pub output_count: u16,
}

impl TransferHeader {
    /// Returns whether an honest sender or validator signs at most one of two different transfers with
    /// the headers `self` and `other`.
    pub(crate) fn excludes_other_id(&self, other: &Self) -> bool {
        use TransferKind::{Cancellation, Nonce, Plain, Salted};
        match (self.kind, other.kind) {
            (Plain | Nonce(_) | Salted, Plain | Nonce(_) | Salted) => self.slot == other.slot,
            // A validator with a lock votes for the cancellation.
            (Cancellation, _) | (_, Cancellation) => false,
        }
    }

    /// Computes the id of the transfer whose outputs have the Merkle root `output_root`.
    pub(crate) fn compute_id(&self, network_id: &NetworkId, output_root: &Hash) -> TransferId {
        let mut ids = HashBatch::with_capacity(1);
        self.push_id(network_id, output_root, &mut ids);
        TransferId(ids.finish()[0])
    }

    #[inline]
    fn push_id(&self, network_id: &NetworkId, output_root: &Hash, ids: &mut HashBatch) {
        // Each arm inlines `push` with constant lengths.
        match &self.kind {
            TransferKind::Nonce(nonce) => self.push_message(network_id, output_root, nonce, ids),
            TransferKind::Plain | TransferKind::Salted | TransferKind::Cancellation => {
                self.push_message(network_id, output_root, &[], ids)
            }
        }
    }

    #[inline(always)]
    fn push_message(&self, network_id: &NetworkId, root: &Hash, nonce: &[u8], ids: &mut HashBatch) {
        ids.push(&[
            &[Domain::Transfer as u8],
            &network_id.0,
            &[self.kind.get_number()],
            &self.slot.sender.0,
            &self.slot.sequence.0.to_le_bytes(),
            &self.output_count.to_le_bytes(),
            root,
            nonce,
        ]);
    }
}

impl BorshSerialize for TransferHeader {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.kind.get_number(), &self.slot).serialize(writer)?;
        write_varint(&self.output_count, writer)?;
        self.kind.write_nonce(writer)
    }
}

impl BorshDeserialize for TransferHeader {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let number = u8::deserialize_reader(reader)?;
        let slot = Slot::deserialize_reader(reader)?;
        let output_count = read_varint(reader)?;
        let kind = TransferKind::read_kind(number.into(), output_count, reader)?;
        Ok(Self { kind, slot, output_count })
    }
}

/// A payment and its sender's signature over the transfer id.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct SignedTransfer {
    #[borsh(deserialize_with = "read_payment")]
    pub transfer: Transfer,
    pub signature: Signature,
}

#[inline]
fn read_payment(reader: &mut impl io::Read) -> io::Result<Transfer> {
    let transfer = Transfer::deserialize_reader(reader)?;
    transfer.check_payment().map_err(build_decode_error)?;
    Ok(transfer)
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
        let is_exclusive =
            first.transfer.get_header().excludes_other_id(&second.transfer.get_header());
        (is_exclusive && ids[0] != ids[1]).then(|| [ids[0], ids[1]])
    }

    pub fn verify(&self, network_id: &NetworkId) -> bool {
        self.compute_conflicting_ids(network_id)
            .is_some_and(|ids| SenderSignatures::from_iter(self.0.iter().zip(&ids)).verify_all())
    }
}
