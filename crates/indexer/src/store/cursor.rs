//! The cursors that clients hold.
//!
//! A position has a meaning in one log only: another indexer, or this one after it was rebuilt or
//! restored from a backup, orders the same payments differently. So a cursor's checksum covers the
//! chain hash of the log up to the cursor, and a foreign cursor is refused instead of skipping or
//! repeating payments.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::sha256;
use quorumpay_protocol::{Address, codec};

use super::{CursorError, QueryError, Result, log::RecordLog};

const CURSOR_VERSION: u8 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
struct Cursor<T> {
    version: u8,
    /// The length of the part of the log on which `state` depends.
    record_count: u64,
    state: T,
}

impl<T: BorshSerialize> Cursor<T> {
    /// Returns `None` if the log is shorter than `record_count`.
    fn compute_checksum(&self, log: &RecordLog, account: &Address) -> Result<Option<[u8; 8]>> {
        let Some(chain) = log.read_chain(self.record_count)? else { return Ok(None) };
        Ok(sha256(&[&chain.0, &account.0, &codec::encode(self)]).first_chunk().copied())
    }
}

/// Returns the text form of `state`, which depends on the first `record_count` records of `log`.
pub fn encode_cursor(
    log: &RecordLog,
    account: &Address,
    record_count: u64,
    state: impl BorshSerialize,
) -> Result<String, QueryError> {
    let cursor = Cursor { version: CURSOR_VERSION, record_count, state };
    let checksum = cursor.compute_checksum(log, account)?.ok_or(CursorError::Unknown)?;
    Ok(hex::encode(codec::encode(&(cursor, checksum))))
}

pub fn decode_cursor<T: BorshSerialize + BorshDeserialize>(
    log: &RecordLog,
    account: &Address,
    text: &str,
) -> Result<T, QueryError> {
    let decoded = hex::decode(text).ok().and_then(|bytes| codec::decode(&bytes).ok());
    let Some((cursor @ Cursor { version: CURSOR_VERSION, .. }, checksum)) = decoded else {
        return Err(CursorError::Malformed.into());
    };
    match cursor.compute_checksum(log, account)? == Some(checksum) {
        true => Ok(cursor.state),
        false => Err(CursorError::Unknown.into()),
    }
}
