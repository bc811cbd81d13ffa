//! Transfers, certificates and results.

use std::fmt::Display;

use base64::{Engine, prelude::BASE64_STANDARD};
use quorumpay_driver::{Outcome, PendingReason, Refusal};
use quorumpay_protocol::{
    self as protocol, CertificateFile, FinalityProof, Memo, Network, Randomness, Slot,
};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Amount, Bytes32, FieldError, Integer, Signature, VoteEncoding, Votes};

/// One credit of a transfer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Output {
    /// A bech32m address.
    pub recipient: String,
    pub amount: Amount,
    /// Up to 64 bytes in hexadecimal. The default is empty.
    #[serde(default, with = "hex")]
    #[schema(value_type = String, pattern = "^([0-9a-fA-F]{2}){0,64}$")]
    pub memo_hex: Vec<u8>,
}

/// The 4 random bytes of a transfer of kind 1 with one output, in hexadecimal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{8}$")]
pub struct Nonce(#[serde(with = "hex")] pub protocol::Nonce);

/// The 16 random bytes of a transfer of kind 1 with several outputs, in hexadecimal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{32}$")]
pub struct Seed(#[serde(with = "hex")] pub protocol::Seed);

/// An atomic debit of the sender and its credits. It has kind 1 with `nonce` or `seed`, and kind 0
/// with neither.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transfer {
    /// A bech32m address.
    pub sender: String,
    pub sequence: Integer,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub nonce: Option<Nonce>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub seed: Option<Seed>,
    /// Empty only in the certificate of a cancellation, which has kind 2.
    #[schema(max_items = 4096)]
    pub outputs: Vec<Output>,
}

impl Transfer {
    pub fn new(network: &Network, transfer: &protocol::Transfer) -> Self {
        let outputs = transfer.get_outputs().iter().map(|output| Output {
            recipient: network.format_address(&output.recipient),
            amount: Amount(output.amount),
            memo_hex: output.memo.as_bytes().into(),
        });
        let Slot { sender, sequence } = transfer.get_slot();
        let sender = network.format_address(sender);
        let (nonce, seed) = match transfer.get_randomness() {
            Randomness::None => (None, None),
            Randomness::Nonce(nonce) => (Some(Nonce(nonce)), None),
            Randomness::Seed(seed) => (None, Some(Seed(seed))),
        };
        Self { sender, sequence: Integer::from(*sequence), nonce, seed, outputs: outputs.collect() }
    }

    pub fn parse(&self, network: &Network) -> Result<protocol::Transfer, FieldError> {
        self.parse_with(network, protocol::Transfer::from_parts)
    }

    fn parse_with(
        &self,
        network: &Network,
        build: fn(
            Slot,
            protocol::Outputs,
            Randomness,
        ) -> Result<protocol::Transfer, protocol::TransferError>,
    ) -> Result<protocol::Transfer, FieldError> {
        let sender = (network.parse_address(&self.sender))
            .map_err(|error| FieldError::new("transfer.sender", error))?;
        let outputs = self.outputs.iter().enumerate().map(|(index, output)| {
            let add_field = |name, error: &dyn Display| {
                FieldError::new(format!("transfer.outputs[{index}].{name}"), error)
            };
            Ok(protocol::Output {
                recipient: (network.parse_address(&output.recipient))
                    .map_err(|error| add_field("recipient", &error))?,
                amount: output.amount.0,
                memo: Memo::new(&output.memo_hex).map_err(|error| add_field("memo_hex", &error))?,
            })
        });
        let outputs: protocol::Outputs = outputs.collect::<Result<_, _>>()?;
        let randomness = match (self.nonce, self.seed) {
            (None, None) => Randomness::None,
            (Some(Nonce(nonce)), None) => Randomness::Nonce(nonce),
            (None, Some(Seed(seed))) => Randomness::Seed(seed),
            (Some(_), Some(_)) => {
                Err(FieldError::new("transfer.seed", "not allowed with `nonce`"))?
            }
        };
        let slot = Slot { sender, sequence: self.sequence.into() };
        build(slot, outputs, randomness).map_err(|error| FieldError::new("transfer.outputs", error))
    }
}

/// A transfer and its sender's signature over the transfer id.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SignedTransfer {
    pub transfer: Transfer,
    pub signature: Signature,
}

impl SignedTransfer {
    pub fn new(network: &Network, signed: &protocol::SignedTransfer) -> Self {
        let transfer = Transfer::new(network, &signed.transfer);
        Self { transfer, signature: Signature(signed.signature) }
    }

    pub fn parse(&self, network: &Network) -> Result<protocol::SignedTransfer, FieldError> {
        let transfer = self.transfer.parse(network)?;
        Ok(protocol::SignedTransfer { transfer, signature: self.signature.0 })
    }
}

/// Proves that a transfer is final: its Merkle path in a batch, and that batch's votes.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub transfer: Transfer,
    pub leaf_count: u16,
    pub index: u16,
    pub path: Vec<Bytes32>,
    /// Absent in a response to `votes=omit`. A request needs it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub votes: Option<Votes>,
    /// The SHA-256 hash of the encoded votes, present in place of `votes`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub votes_id: Option<Bytes32>,
    /// Only in a request: the binary encoding of the list of key changes that the votes need, in base64.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(format = Byte)]
    pub key_changes: Option<String>,
}

impl Certificate {
    pub fn new(network: &Network, certificate: &protocol::Certificate) -> Self {
        Self::with_encoding(network, certificate, VoteEncoding::Shared)
    }

    pub fn with_encoding(
        network: &Network,
        certificate: &protocol::Certificate,
        encoding: VoteEncoding,
    ) -> Self {
        let votes = Votes::new(&encoding.encode_votes(&certificate.proof.votes));
        Self { votes: Some(votes), ..Self::without_votes(network, certificate) }
    }

    pub fn without_votes(network: &Network, certificate: &protocol::Certificate) -> Self {
        let FinalityProof { leaf_count, index, ref path, .. } = certificate.proof;
        let transfer = Transfer::new(network, &certificate.transfer);
        let path = path.iter().copied().map(Bytes32).collect();
        Self { transfer, leaf_count, index, path, votes: None, votes_id: None, key_changes: None }
    }

    /// Returns the body of a request, with the key changes that are attached to `certificate`.
    pub fn for_submission(network: &Network, certificate: &protocol::Certificate) -> Self {
        let changes = &certificate.proof.key_changes;
        let key_changes = (!changes.is_empty()).then(|| super::encode_field(changes));
        Self { key_changes, ..Self::new(network, certificate) }
    }

    /// Converts the certificate without verifying it.
    pub fn parse(&self, network: &Network) -> Result<protocol::Certificate, FieldError> {
        let votes = self.votes.as_ref().ok_or_else(|| FieldError::new("votes", "missing field"))?;
        let proof = FinalityProof {
            leaf_count: self.leaf_count,
            index: self.index,
            path: self.path.iter().map(|hash| hash.0).collect(),
            votes: votes.decode().map_err(|error| FieldError::new("votes", error))?,
            key_changes: (self.key_changes.as_ref())
                .map_or(Ok(Vec::new()), |text| super::decode_field("key_changes", text))?,
        };
        let transfer =
            self.transfer.parse_with(network, protocol::Transfer::from_certified_parts)?;
        Ok(protocol::Certificate { transfer, proof })
    }
}

/// The certificate of one output.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PaymentCertificate {
    /// The certificate file, in base64.
    #[schema(format = Byte)]
    pub certificate_file: String,
}

impl PaymentCertificate {
    pub fn new(payment: protocol::PaymentCertificate) -> Self {
        Self {
            certificate_file: BASE64_STANDARD.encode(CertificateFile::Payment(payment).encode()),
        }
    }

    /// Converts the certificate without verifying it.
    pub fn parse(&self) -> Result<protocol::PaymentCertificate, FieldError> {
        let add_field = |error: &dyn Display| FieldError::new("certificate_file", error);
        let bytes =
            BASE64_STANDARD.decode(&self.certificate_file).map_err(|error| add_field(&error))?;
        match CertificateFile::decode(&bytes).map_err(|error| add_field(&error))? {
            CertificateFile::Payment(payment) => Ok(payment),
            CertificateFile::Transfer(_) => {
                Err(add_field(&"certifies a whole transfer; use /v1/certificates"))
            }
        }
    }
}

/// What became of a transfer. After `refused`, `pending` and `overloaded` the signed transfer stays
/// valid: resend it, and sign nothing else for its sequence.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum TransferResult {
    Final {
        transfer_id: Bytes32,
        certificate: Certificate,
    },
    /// Another transfer is final for the sequence. The id and the certificate are that one's.
    Superseded {
        transfer_id: Bytes32,
        certificate: Certificate,
    },
    Invalid {
        message: String,
    },
    Refused {
        reason: RefusalCode,
        /// With `equivocation`, the other transfer that the sender has signed.
        #[serde(skip_serializing_if = "Option::is_none")]
        conflicting_transfer: Option<SignedTransfer>,
        /// With `opening_fee`, the fee for each recipient without an account.
        #[serde(skip_serializing_if = "Option::is_none")]
        opening_fee: Option<Amount>,
    },
    Pending {
        reason: PendingCode,
    },
    Overloaded,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RefusalCode {
    InsufficientFunds,
    Equivocation,
    OpeningFee,
    SmallOrderRecipient,
    Frozen,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PendingCode {
    NoQuorum,
    SequenceGap,
    OutcomeUnknown,
}

impl From<PendingReason> for PendingCode {
    fn from(reason: PendingReason) -> Self {
        match reason {
            PendingReason::NoQuorum | PendingReason::Unreachable => Self::NoQuorum,
            PendingReason::SequenceGap => Self::SequenceGap,
            PendingReason::OutcomeUnknown => Self::OutcomeUnknown,
        }
    }
}

impl From<PendingCode> for PendingReason {
    fn from(code: PendingCode) -> Self {
        match code {
            PendingCode::NoQuorum => Self::NoQuorum,
            PendingCode::SequenceGap => Self::SequenceGap,
            PendingCode::OutcomeUnknown => Self::OutcomeUnknown,
        }
    }
}

impl TransferResult {
    pub fn from_refusal(network: &Network, refusal: &Refusal) -> Self {
        let (reason, conflicting_transfer, opening_fee) = match refusal {
            Refusal::InsufficientFunds => (RefusalCode::InsufficientFunds, None, None),
            Refusal::Equivocation(other) => {
                (RefusalCode::Equivocation, Some(SignedTransfer::new(network, other)), None)
            }
            Refusal::OpeningFee(fee) => (RefusalCode::OpeningFee, None, Some(Amount(*fee))),
            Refusal::SmallOrderRecipient => (RefusalCode::SmallOrderRecipient, None, None),
            Refusal::Frozen => (RefusalCode::Frozen, None, None),
        };
        Self::Refused { reason, conflicting_transfer, opening_fee }
    }

    /// Converts the result without verifying its certificate or conflicting transfer.
    pub fn parse(&self, network: &Network) -> Result<Outcome, FieldError> {
        Ok(match self {
            Self::Final { certificate, .. } => Outcome::Final(certificate.parse(network)?),
            Self::Superseded { certificate, .. } => {
                Outcome::Superseded(certificate.parse(network)?)
            }
            Self::Invalid { .. } => Outcome::Invalid,
            Self::Refused { conflicting_transfer: Some(other), .. } => {
                Outcome::Refused(Refusal::Equivocation(other.parse(network)?.into()))
            }
            Self::Refused { opening_fee: Some(fee), .. } => {
                Outcome::Refused(Refusal::OpeningFee(fee.0))
            }
            Self::Refused { reason: RefusalCode::SmallOrderRecipient, .. } => {
                Outcome::Refused(Refusal::SmallOrderRecipient)
            }
            Self::Refused { reason: RefusalCode::Frozen, .. } => Outcome::Refused(Refusal::Frozen),
            Self::Refused { .. } => Outcome::Refused(Refusal::InsufficientFunds),
            Self::Pending { reason } => Outcome::Pending((*reason).into()),
            Self::Overloaded => Outcome::Overloaded,
        })
    }
}

/// Unrelated transfers, each of which gets its own result.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BulkRequest {
    #[schema(max_items = 256)]
    pub transfers: Vec<SignedTransfer>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BulkResponse {
    /// In the order of the request.
    pub results: Vec<TransferResult>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct VotesResponse {
    pub votes: Votes,
}
