//! Account addresses, their text form, and the state that a read reports.

use std::fmt;

use bech32::{Bech32m, Hrp, primitives::decode::CheckedHrpstring};
use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::SigningKey;
use serde::{Deserialize, Serialize};

use crate::{
    Amount, Sequence,
    codec::{read_sequence, read_varint, write_sequence, write_varint},
};

/// The first byte of an address's payload: one Ed25519 key owns the account.
const ED25519_SCHEME: u8 = 0;
/// With the separator, 53 payload characters and the checksum, an address stays within the 90
/// characters for which bech32m guarantees the detection of four errors.
const MAX_PREFIX_LENGTH: usize = 30;

/// An account's Ed25519 public key. [`AddressPrefix`] converts it to and from text.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Address(pub [u8; 32]);

impl From<&SigningKey> for Address {
    fn from(key: &SigningKey) -> Self {
        Self(key.get_public_key())
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// An account as one validator has applied it. An account that was never credited has the default.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct AccountState {
    pub balance: Amount,
    #[borsh(serialize_with = "write_sequence", deserialize_with = "read_sequence")]
    pub next_sequence: Sequence,
    /// The number of outputs that the account has received. A genesis balance is not one.
    #[borsh(serialize_with = "write_varint", deserialize_with = "read_varint")]
    pub credit_count: u64,
}

impl AccountState {
    /// Returns what replaces the state of an existing account that a validator withholds, in the response
    /// to a partial read. `next_sequence` is a lower bound. No account can have this `credit_count`.
    pub const fn new_withheld(next_sequence: Sequence) -> Self {
        Self { balance: Amount::ZERO, next_sequence, credit_count: u64::MAX }
    }

    pub fn is_withheld(&self) -> bool {
        *self == Self::new_withheld(self.next_sequence)
    }
}

/// Text that is not an address of this network.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("address prefix {0:?} is not 1 to {MAX_PREFIX_LENGTH} lowercase ASCII letters")]
    InvalidPrefix(String),
    #[error("address {0:?} has an invalid character or checksum; check it for a typo")]
    InvalidChecksum(String),
    #[error("address {address:?} belongs to another network: expected the prefix {expected:?}")]
    WrongNetwork { address: String, expected: String },
    #[error("address {0:?} is not an Ed25519 address: its scheme tag or length differs")]
    UnsupportedScheme(String),
}

/// The human-readable part of a network's bech32m addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct AddressPrefix(Hrp);

impl AddressPrefix {
    pub fn new(text: &str) -> Result<Self, AddressError> {
        let is_valid =
            text.len() <= MAX_PREFIX_LENGTH && text.bytes().all(|byte| byte.is_ascii_lowercase());
        let prefix = Hrp::parse(text).ok().filter(|_| is_valid);
        prefix.map(Self).ok_or_else(|| AddressError::InvalidPrefix(text.into()))
    }

    pub fn as_str(&self) -> &str {
        self.0.as_str()
    }

    pub fn format_address(&self, address: &Address) -> String {
        let mut payload = [ED25519_SCHEME; 33];
        payload[1..].copy_from_slice(&address.0);
        bech32::encode::<Bech32m>(self.0, &payload).expect("the prefix length is bounded")
    }

    /// Parses an address in lowercase or, as QR codes have it, in uppercase.
    pub fn parse_address(&self, text: &str) -> Result<Address, AddressError> {
        let decoded = CheckedHrpstring::new::<Bech32m>(text)
            .map_err(|_| AddressError::InvalidChecksum(text.into()))?;
        if decoded.hrp() != self.0 {
            let expected = self.as_str().into();
            return Err(AddressError::WrongNetwork { address: text.into(), expected });
        }
        let payload: Vec<u8> = decoded.byte_iter().collect();
        let key = payload.strip_prefix(&[ED25519_SCHEME]).and_then(|key| key.try_into().ok());
        key.filter(|_| decoded.validate_segwit_padding().is_ok())
            .map(Address)
            .ok_or_else(|| AddressError::UnsupportedScheme(text.into()))
    }
}

impl TryFrom<String> for AddressPrefix {
    type Error = AddressError;

    fn try_from(text: String) -> Result<Self, AddressError> {
        Self::new(&text)
    }
}

impl From<AddressPrefix> for String {
    fn from(prefix: AddressPrefix) -> Self {
        prefix.as_str().into()
    }
}
