//! Reads and decodes the values of a keyspace.

use borsh::BorshDeserialize;
use fjall::Keyspace;
use metrics::counter;
use quorumpay_protocol::codec;

use super::{
    error::{Result, StoreError},
    position::Position,
};

pub(super) fn read_value<T: BorshDeserialize>(
    keyspace: &Keyspace,
    key: impl AsRef<[u8]>,
) -> Result<Option<T>> {
    let Some(bytes) = keyspace.get(key)? else { return Ok(None) };
    counter!("quorumpay_indexer_read_bytes_total").increment(bytes.len() as u64);
    Ok(Some(codec::decode(&bytes)?))
}

pub(super) fn read_required<T: BorshDeserialize>(keyspace: &Keyspace, key: [u8; 8]) -> Result<T> {
    read_value(keyspace, key)?.ok_or(StoreError::MissingPayment(Position(u64::from_be_bytes(key))))
}
