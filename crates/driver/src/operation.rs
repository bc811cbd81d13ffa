//! What a client asks of the network, and the signature checks that precede it.
//!
//! A validator refuses a whole batch for one forged signature, so the driver accepts only
//! [`VerifiedOperation`]s.

use std::{
    hash::{Hash, Hasher},
    io, mem,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Address, Certificate, CertificateError, CertificateFile, CoordinateHint, KeyId, MISSING_HINT,
    Network, PaymentCertificate, SenderSignatures, Sequence, SignedTransfer, Slot, TransferId,
    access::{AccessError, SlotProof},
    codec::{build_decode_error, read_list},
    compute_transfer_ids,
    expiry::ExpiryRequest,
    limits::MAX_SIGNED_READ_ADDRESSES,
    message::ReadRequest,
    preflight::{Preflight, SignedPreflight},
    proposal::SignedProposal,
};
use strum::EnumCount;

use crate::{CertifiedTransfer, Completion, Failure, Outcome, Reply};

/// Each operation gets one [`Reply`]. Any but `Submit` may get [`Reply::Failed`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, EnumCount)]
pub enum Operation {
    /// Answered by [`Reply::Outcome`]. With `notify_spendable`, a final outcome is followed by a
    /// second reply: [`Reply::Spendable`] or [`Reply::Failed`].
    Submit { transfer: SignedTransfer, notify_spendable: bool },
    /// A quorum read among the validators whose next sequence for `address` is at least
    /// `min_sequence`. Answered by [`Reply::Account`].
    Read { address: Address, min_sequence: Sequence },
    /// Collects signed replies for `address`, until a quorum has reached `sequence` or no more are
    /// expected. The caller draws `nonce` at random. Answered by [`Reply::SignedAccounts`].
    ReadSigned { address: Address, sequence: Sequence, nonce: [u8; 16] },
    /// Asks every validator about a slot. The caller draws `nonce` at random. Answered by
    /// [`Reply::Slot`].
    QuerySlot { slot: Slot, proof: SlotProof, nonce: [u8; 16] },
    /// Hands a certificate to every validator. Answered by [`Reply::Acknowledged`].
    SubmitCertificate(Box<Certificate>),
    /// The same for the certificate of one output. Validators find the transfer among their locks.
    SubmitPayment(Box<PaymentCertificate>),
    /// Collects a quorum of signed replies for 1 to [`MAX_SIGNED_READ_ADDRESSES`] addresses. Answered by
    /// [`Reply::SignedAccounts`].
    ReadSignedBatch(#[borsh(deserialize_with = "read_bounded_request")] ReadRequest),
    /// Sends a device's proposal to every validator. With `awaits_all`, the reply also
    /// waits for those beyond a quorum. Answered by [`Reply::Acceptors`].
    Propose { signed: Box<SignedProposal>, awaits_all: bool },
    /// Has a quorum decide each predicate. Answered by [`Reply::Preflight`].
    Preflight(SignedPreflight),
    /// Collects the votes on a revocation, a cancellation or a confirmation. Answered by [`Reply::Expiry`].
    SubmitExpiry(Box<ExpiryRequest>),
    /// Sends a device's proposal together with others. Answered by [`Reply::Preflight`], for
    /// [`Proposal::to_preflight`](quorumpay_protocol::proposal::Proposal::to_preflight). After a refusal,
    /// [`Operation::Propose`] shows the cause.
    ProposeInBatch(Box<SignedProposal>),
    /// [`Operation::SubmitCertificate`] or [`Operation::SubmitPayment`] with the attached key changes, which their
    /// encodings omit, and which no server may have yet.
    SubmitFile(
        #[borsh(serialize_with = "write_file", deserialize_with = "read_file")]
        Box<CertificateFile>,
    ),
}

fn write_file(file: &CertificateFile, writer: &mut impl io::Write) -> io::Result<()> {
    (file, &file.get_proof().key_changes).serialize(writer)
}

fn read_file(reader: &mut impl io::Read) -> io::Result<Box<CertificateFile>> {
    let mut file = Box::<CertificateFile>::deserialize_reader(reader)?;
    file.get_proof_mut().key_changes = read_list(reader)?;
    Ok(file)
}

impl From<CertificateFile> for Operation {
    fn from(file: CertificateFile) -> Self {
        match file {
            CertificateFile::Transfer(certificate) => Self::SubmitCertificate(certificate.into()),
            CertificateFile::Payment(payment) => Self::SubmitPayment(payment.into()),
        }
    }
}

fn read_bounded_request(reader: &mut impl io::Read) -> io::Result<ReadRequest> {
    let request = ReadRequest::deserialize_reader(reader)?;
    check_address_count(request.addresses.len()).map_err(build_decode_error)?;
    Ok(request)
}

/// Fails unless the [`ReadRequest`] of an operation may have `address_count` addresses.
pub fn check_address_count(address_count: usize) -> Result<(), String> {
    match address_count {
        1..=MAX_SIGNED_READ_ADDRESSES => Ok(()),
        _ => Err(format!(
            "expected 1 to {MAX_SIGNED_READ_ADDRESSES} addresses, found {address_count}"
        )),
    }
}

impl Operation {
    /// Returns the first operation for a device's proposal.
    pub fn for_proposal(signed: Box<SignedProposal>, awaits_all: bool) -> Self {
        match !awaits_all && signed.proposal.is_batchable() {
            true => Self::ProposeInBatch(signed),
            false => Self::Propose { signed, awaits_all },
        }
    }

    /// Returns whether an operation of this release has `variant_index` as its first byte.
    pub fn has_variant(variant_index: u8) -> bool {
        usize::from(variant_index) < Self::COUNT
    }

    /// Returns the account that the operation is about.
    pub fn get_address(&self) -> &Address {
        match self {
            Self::Submit { transfer, .. } => &transfer.transfer.get_slot().sender,
            Self::Read { address, .. } | Self::ReadSigned { address, .. } => address,
            Self::Preflight(signed) => {
                signed.preflight.iter_addresses().next().unwrap_or(&Address([0; 32]))
            }
            Self::QuerySlot { slot, .. } => &slot.sender,
            Self::Propose { signed, .. } | Self::ProposeInBatch(signed) => {
                &signed.proposal.slot.sender
            }
            Self::SubmitCertificate(certificate) => &certificate.transfer.get_slot().sender,
            Self::SubmitExpiry(request) => &request.get_slot().sender,
            Self::SubmitPayment(payment) => &payment.header.slot.sender,
            Self::SubmitFile(file) => &file.get_slot().sender,
            Self::ReadSignedBatch(request) => {
                request.addresses.first().unwrap_or(&Address([0; 32]))
            }
        }
    }

    /// Returns the slot of a transfer, or of the preflight before one.
    pub fn get_payment_slot(&self) -> Option<Slot> {
        match self {
            Self::Submit { transfer, .. } => Some(*transfer.transfer.get_slot()),
            Self::Preflight(signed) => signed.preflight.get_private_slot(),
            _ => None,
        }
    }

    /// Returns the [`Self::get_payment_slot`] of the account's operation after this one's result.
    pub fn get_next_payment_slot(&self) -> Option<Slot> {
        let Slot { sender, sequence } = self.get_payment_slot()?;
        let step = u64::from(matches!(self, Self::Submit { .. }));
        Some(Slot { sender, sequence: Sequence(sequence.0.checked_add(step)?) })
    }

    /// Hashes what a wallet's retry has in common with this operation. A retry has a new nonce or ballot.
    pub fn hash_subject(&self, hasher: &mut impl Hasher) {
        (mem::discriminant(self), self.get_address()).hash(hasher);
        match self {
            Self::Submit { transfer, .. } => transfer.signature.hash(hasher),
            Self::Preflight(signed) => signed.preflight.get_private_slot().hash(hasher),
            _ => {}
        }
    }

    /// Returns the request whose hash the validators sign, if the operation is a signed read.
    pub fn to_read_request(&self) -> Option<ReadRequest> {
        match self {
            Self::ReadSigned { address, nonce, .. } => Some(build_read_request(*address, *nonce)),
            Self::ReadSignedBatch(request) => Some(request.clone()),
            _ => None,
        }
    }

    /// Returns whether a second reply follows a final outcome.
    pub fn is_spendable_requested(&self) -> bool {
        matches!(self, Self::Submit { notify_spendable: true, .. })
    }

    /// Returns the reply that says that the operation was shed.
    pub fn to_overloaded_reply(&self) -> Reply {
        match self {
            Self::Submit { .. } => Reply::Outcome(Outcome::Overloaded),
            _ => Reply::Failed(Failure::Overloaded),
        }
    }
}

/// Returns the request whose hash the replies to [`Operation::ReadSigned`] sign.
pub fn build_read_request(address: Address, nonce: [u8; 16]) -> ReadRequest {
    ReadRequest { nonce, addresses: vec![address] }
}

/// An [`Operation`] whose signatures are valid.
#[derive(Debug)]
pub struct VerifiedOperation(pub(crate) Verified);

#[derive(Debug)]
pub(crate) enum Verified {
    Submit {
        id: TransferId,
        transfer: SignedTransfer,
        coordinate_hint: CoordinateHint,
        notify_spendable: bool,
    },
    Read {
        address: Address,
        min_sequence: Sequence,
    },
    ReadSigned {
        request: ReadRequest,
        sequence: Option<Sequence>,
    },
    Preflight(Preflight),
    /// The expiry of `proof` is not checked yet, because it may be for a validator's clock.
    QuerySlot {
        slot: Slot,
        proof: SlotProof,
        nonce: [u8; 16],
        unix_time: Duration,
    },
    Propose {
        signed: Box<SignedProposal>,
        awaits_all: bool,
    },
    ProposeInBatch(Box<SignedProposal>),
    SubmitExpiry(Box<ExpiryRequest>),
    SubmitCertificate(CertifiedTransfer),
    SubmitPayment(Box<PaymentCertificate>),
    /// A certificate names this key, which the committee lacks.
    FetchKey(KeyId),
}

/// Verifies all sender signatures in one batch. Returns the valid operations in order, and the
/// replies to the others. `now` is the time since the Unix epoch.
pub fn verify_operations<T>(
    network: &Network,
    now: Duration,
    operations: Vec<(T, Operation)>,
) -> (Vec<(T, VerifiedOperation)>, Vec<Completion<T>>) {
    let transfers: Vec<&SignedTransfer> = (operations.iter())
        .filter_map(|(_, operation)| match operation {
            Operation::Submit { transfer, .. } => Some(transfer),
            _ => None,
        })
        .collect();
    let mut results = verify_transfers(network, &transfers).into_iter();
    let mut preflight_results = verify_preflights(network, &operations).into_iter();
    let proposals = operations.iter().filter_map(|(_, operation)| match operation {
        Operation::Propose { signed, .. } | Operation::ProposeInBatch(signed) => Some(&**signed),
        _ => None,
    });
    let mut proposal_results =
        SignedProposal::verify_all(network.get_id(), &Vec::from_iter(proposals)).into_iter();
    let mut expiry_results = verify_expiries(network, &operations);
    let (mut valid, mut invalid) = (Vec::with_capacity(operations.len()), Vec::new());
    for (tag, operation) in operations {
        let verified = match operation {
            Operation::Submit { transfer, notify_spendable } => (results.next().flatten())
                .map(|(id, coordinate_hint)| Verified::Submit {
                    id,
                    transfer,
                    coordinate_hint,
                    notify_spendable,
                })
                .ok_or(Reply::Outcome(Outcome::Invalid)),
            Operation::Read { address, min_sequence } => {
                Ok(Verified::Read { address, min_sequence })
            }
            Operation::ReadSigned { address, sequence, nonce } => {
                let request = build_read_request(address, nonce);
                Ok(Verified::ReadSigned { request, sequence: Some(sequence) })
            }
            Operation::ReadSignedBatch(request) => {
                Ok(Verified::ReadSigned { request, sequence: None })
            }
            Operation::Preflight(signed) => match preflight_results.next() {
                Some(true) => Ok(Verified::Preflight(signed.preflight)),
                _ => Err(Reply::Failed(Failure::InvalidProof(AccessError::InvalidSignature))),
            },
            Operation::QuerySlot { slot, proof, nonce } => proof
                .verify_signature(network.get_id(), &slot)
                .or_else(|error| proof.check_expiry(now).and(Err(error)))
                .map(|()| Verified::QuerySlot { slot, proof, nonce, unix_time: now })
                .map_err(|error| Reply::Failed(Failure::InvalidProof(error))),
            Operation::Propose { .. } | Operation::ProposeInBatch(_)
                if proposal_results.next() != Some(true) =>
            {
                Err(Reply::Failed(Failure::InvalidProof(AccessError::InvalidSignature)))
            }
            Operation::Propose { signed, awaits_all } => {
                Ok(Verified::Propose { signed, awaits_all })
            }
            Operation::ProposeInBatch(signed) => Ok(Verified::ProposeInBatch(signed)),
            Operation::SubmitExpiry(request) => match expiry_results.next() {
                Some(true) => Ok(Verified::SubmitExpiry(request)),
                _ => Err(Reply::Failed(Failure::InvalidProof(AccessError::InvalidSignature))),
            },
            Operation::SubmitPayment(payment) => {
                verify_file(network, CertificateFile::Payment(*payment)).map_err(Reply::Failed)
            }
            Operation::SubmitCertificate(certificate) => {
                verify_file(network, (*certificate).into()).map_err(Reply::Failed)
            }
            Operation::SubmitFile(file) => verify_file(network, *file).map_err(Reply::Failed),
        };
        match verified {
            Ok(verified) => valid.push((tag, VerifiedOperation(verified))),
            Err(reply) => invalid.push(Completion { tag, reply }),
        }
    }
    (valid, invalid)
}

/// A certificate with an unknown key may be valid, as after a restart with the original network file.
/// Only the validators' key changes can tell.
fn verify_file(network: &Network, file: CertificateFile) -> Result<Verified, Failure> {
    let result = match file {
        CertificateFile::Payment(payment) => {
            payment.verify(network).map(|_| Verified::SubmitPayment(payment.into()))
        }
        CertificateFile::Transfer(certificate) => {
            (network.get_committee().add_key_changes(certificate.proof.key_changes.iter().cloned()))
                .map_err(CertificateError::from)
                .and_then(|_| CertifiedTransfer::verify(network, &certificate))
                .map(Verified::SubmitCertificate)
        }
    };
    result.or_else(|error| match error {
        CertificateError::UnknownKey(key) => Ok(Verified::FetchKey(key)),
        _ => Err(Failure::InvalidCertificate),
    })
}

/// Returns, for each preflight of `operations`, whether it has a valid size and the signature that it needs.
fn verify_preflights<T>(network: &Network, operations: &[(T, Operation)]) -> Vec<bool> {
    let (mut results, mut signatures, mut positions) = (Vec::new(), Vec::new(), Vec::new());
    for (_, operation) in operations {
        let Operation::Preflight(signed) = operation else { continue };
        let (preflight, signature) = (&signed.preflight, signed.to_signed_digest(network.get_id()));
        positions.extend(signature.is_some().then_some(results.len()));
        results.push(
            signature.is_some() == preflight.get_private_slot().is_some()
                && preflight.count_predicates() > 0
                && preflight.recipients.len() <= MAX_SIGNED_READ_ADDRESSES,
        );
        signatures.extend(signature);
    }
    if !signatures.is_empty() {
        let invalid_indexes = quorumpay_crypto::find_invalid(&signatures);
        invalid_indexes.into_iter().for_each(|index| results[positions[index]] = false);
    }
    results
}

/// Iterates over whether each [`Operation::SubmitExpiry`] of `operations` is valid.
fn verify_expiries<T>(
    network: &Network,
    operations: &[(T, Operation)],
) -> impl Iterator<Item = bool> + use<T> {
    let requests = Vec::from_iter(operations.iter().filter_map(|(_, operation)| match operation {
        Operation::SubmitExpiry(request) => Some((**request).clone()),
        _ => None,
    }));
    let invalid = ExpiryRequest::find_invalid(network, &requests);
    (0..requests.len()).map(move |index| invalid.binary_search(&index).is_err())
}

/// Returns the id and the coordinate hint of each transfer whose signature is valid.
fn verify_transfers(
    network: &Network,
    transfers: &[&SignedTransfer],
) -> Vec<Option<(TransferId, CoordinateHint)>> {
    let ids =
        compute_transfer_ids(network.get_id(), transfers.iter().map(|signed| &signed.transfer));
    let signatures = SenderSignatures::from_iter(transfers.iter().copied().zip(&ids));
    let mut hints = vec![MISSING_HINT; ids.len()];
    let invalid_indices = signatures.find_invalid(&mut hints);
    let mut results: Vec<_> = ids.into_iter().zip(hints).map(Some).collect();
    for index in invalid_indices {
        results[index] = None;
    }
    results
}
