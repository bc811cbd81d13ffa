//! The cursors that clients hold.
//!
//! A position has a meaning in one log only: another indexer, or this one after it was rebuilt or
//! restored from a backup, orders the same payments differently. So a cursor's checksum covers the
//! chain hash of the log up to the cursor, and a foreign cursor is refused instead of skipping or
//! repeating payments.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::sha256;
use quorumpay_protocol::{Address, ChainHash, codec};

use super::CursorError;

const CURSOR_VERSION: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Cursor<T> {
    version: u8,
    /// The length of the part of the log on which `state` depends.
    pub record_count: u64,
    pub state: T,
}

impl<T: BorshSerialize + BorshDeserialize> Cursor<T> {
    pub fn new(record_count: u64, state: T) -> Self {
        Self { version: CURSOR_VERSION, record_count, state }
    }

    /// Returns the text form. `chain` is the chain hash of the first `record_count` records.
    pub fn encode(
        &self,
        account: &Address,
        chain: Option<ChainHash>,
    ) -> Result<String, CursorError> {
        let checksum = self.compute_checksum(account, chain)?;
        Ok(hex::encode(codec::encode(&(self, checksum))))
    }

    /// Decodes `text`, and checks it against the chain hash that `read_chain` returns.
    pub fn decode<E: From<CursorError>>(
        account: &Address,
        text: &str,
        read_chain: impl FnOnce(&Self) -> Result<Option<ChainHash>, E>,
    ) -> Result<Self, E> {
        let decoded = hex::decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok());
        let Some::<(_, [u8; 8])>((cursor @ Self { version: CURSOR_VERSION, .. }, checksum)) =
            decoded
        else {
            return Err(CursorError::Malformed.into());
        };
        match cursor.compute_checksum(account, read_chain(&cursor)?)? == checksum {
            true => Ok(cursor),
            false => Err(CursorError::Unknown.into()),
        }
    }

    fn compute_checksum(
        &self,
        account: &Address,
        chain: Option<ChainHash>,
    ) -> Result<[u8; 8], CursorError> {
        let hash =
            sha256(&[&chain.ok_or(CursorError::Unknown)?.0, &account.0, &codec::encode(self)]);
        Ok(*hash.first_chunk().expect("a hash has 32 bytes"))
    }
}
