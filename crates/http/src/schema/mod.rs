//! The JSON bodies of the API, and their conversion to and from protocol types.
//!
//! The doc comments of the types are the descriptions in the OpenAPI document.

mod expiries;
mod preflights;
mod proposals;
mod reads;
mod transfers;

use std::{fmt::Display, sync::Arc};

use base64::{Engine, prelude::BASE64_STANDARD};
use borsh::{BorshDeserialize, BorshSerialize};
pub use expiries::{ExpiryRequest, ExpiryResult};
pub use preflights::{PreflightRequest, PreflightResponse};
pub use proposals::{AcceptorReport, ProposalRequest};
use quorumpay_protocol::{self as protocol, Sequence, VoteList, codec};
pub use reads::{
    Account, KeyChanges, NetworkDescription, SignedAccount, SignedAccounts, SignedRead,
    SignedReadRequest, SignedReads, SignedSlotState, SlotReport, SlotState,
};
use serde::{Deserialize, Serialize, Serializer};
pub use transfers::{
    BulkRequest, BulkResponse, Certificate, Nonce, Output, PaymentCertificate, PendingCode,
    RefusalCode, Seed, SignedTransfer, Transfer, TransferResult, VotesResponse,
};
use utoipa::ToSchema;

/// A field whose value is well-formed JSON, but not valid in the protocol.
#[derive(Debug, thiserror::Error)]
#[error("{field}: {cause}")]
pub struct FieldError {
    field: String,
    cause: String,
}

impl FieldError {
    pub fn new(field: impl Display, cause: impl Display) -> Self {
        Self { field: field.to_string(), cause: cause.to_string() }
    }
}

/// Returns the binary encoding of `value`, in base64.
fn encode_field(value: &impl BorshSerialize) -> String {
    BASE64_STANDARD.encode(codec::encode(value))
}

fn decode_field<T: BorshDeserialize>(field: &str, text: &str) -> Result<T, FieldError> {
    let bytes = BASE64_STANDARD.decode(text).map_err(|error| FieldError::new(field, error))?;
    codec::decode(&bytes).map_err(|error| FieldError::new(field, error))
}

/// An unsigned 64-bit integer in decimal.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, pattern = "^[0-9]{1,20}$", example = "7")]
pub struct Integer(pub u64);

impl From<Sequence> for Integer {
    fn from(sequence: Sequence) -> Self {
        Self(sequence.0)
    }
}

impl From<Integer> for Sequence {
    fn from(integer: Integer) -> Self {
        Self(integer.0)
    }
}

impl TryFrom<String> for Integer {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let value = text.parse().ok().filter(|_| !text.starts_with('+'));
        value.map(Self).ok_or_else(|| format!("{text:?} is not an unsigned 64-bit integer"))
    }
}

impl From<Integer> for String {
    fn from(integer: Integer) -> Self {
        integer.0.to_string()
    }
}

/// Coins in decimal, with at most 6 decimal places.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = r"^[0-9]+(\.[0-9]{1,6})?$", example = "12.50")]
pub struct Amount(pub protocol::Amount);

/// 32 bytes in hexadecimal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
pub struct Bytes32(
    #[serde(serialize_with = "serialize_hash", deserialize_with = "hex::deserialize")] pub [u8; 32],
);

/// Unlike `hex::serialize`, it does not allocate.
fn serialize_hash<S: Serializer>(bytes: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
    let mut digits = [0; 64];
    hex::encode_to_slice(bytes, &mut digits).expect("a byte has two digits");
    serializer.serialize_str(str::from_utf8(&digits).expect("the digits are ASCII"))
}

/// An Ed25519 signature in hexadecimal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{128}$")]
pub struct Signature(#[serde(with = "hex")] pub protocol::Signature);

/// The form of vote lists that a request's client decodes. Every request has it as an extension.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum VoteEncoding {
    Shared,
    /// For a request without [`crate::PROTOCOL_HEADER`]. A wallet that could not decode the certificate of its
    /// final payment would report a timeout, and its user might pay again.
    Expanded,
}

impl VoteEncoding {
    pub fn encode_votes(self, votes: &VoteList) -> Vec<u8> {
        match self {
            Self::Shared => codec::encode(votes),
            Self::Expanded => votes.encode_expanded(),
        }
    }
}

/// The binary encoding of a list of votes, in base64.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, format = Byte)]
pub struct Votes(pub Arc<str>);

impl Votes {
    /// Wraps the binary encoding of a list of votes.
    pub fn new(bytes: &[u8]) -> Self {
        Self(BASE64_STANDARD.encode(bytes).into())
    }

    fn decode(&self) -> anyhow::Result<VoteList> {
        Ok(codec::decode(&BASE64_STANDARD.decode(&*self.0)?)?)
    }
}
