//! The entries of the lock archive. An equivocator's stay for good, so they are as short as its signatures allow.

use borsh::BorshDeserialize;
use quorumpay_protocol::{
    ChainHash, Hash, RecordId, Signature, SignedTransfer, TransferId, codec,
    compact::{AccountIndex, push_transfer, read_transfer},
};

use crate::{
    error::LoadError,
    format::{FORMAT_VERSION, strip_version},
    table::AccountFinder,
};

/// The first byte of a compact payload, which is no format version.
const COMPACT_TAG: u8 = 0x40;
/// The bytes of an id and of a chain hash that a short index record stores. They only detect misplaced files:
/// a fingerprint identifies each lock.
const SHORT_HASH_BYTES: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LockEntryFormat {
    /// Up to release 0.4.0: a version byte and the signed transfer. Only a repair of such an entry writes it.
    Full,
    /// `COMPACT_TAG`, the compact transfer and its signature, with a truncated id and chain hash.
    Compact,
}

impl LockEntryFormat {
    pub fn from_payload(payload: &[u8]) -> Self {
        if payload.first() == Some(&COMPACT_TAG) { Self::Compact } else { Self::Full }
    }

    /// Returns the format of the entry with the stored id or chain `hash`.
    pub fn from_hash(hash: &Hash) -> Self {
        if Self::Compact.truncate_hash(*hash) == *hash { Self::Compact } else { Self::Full }
    }

    pub fn truncate_hash(self, mut hash: Hash) -> Hash {
        if self == Self::Compact {
            hash[SHORT_HASH_BYTES..].fill(0);
        }
        hash
    }

    /// Returns the stored id and chain hash of the entry of the transfer `id`, which follows `chain`.
    pub fn link_entry(self, chain: ChainHash, id: TransferId) -> (Hash, Hash) {
        (self.truncate_hash(id.0), self.truncate_hash(chain.extend(&RecordId(id.0)).0))
    }

    /// Returns the payload of each of `transfers`.
    pub fn encode_payloads(
        self,
        finder: &AccountFinder,
        transfers: &[SignedTransfer],
    ) -> Vec<Vec<u8>> {
        if self == Self::Full {
            return transfers
                .iter()
                .map(|signed| codec::encode(&(FORMAT_VERSION, signed)))
                .collect();
        }
        let addresses = transfers.iter().flat_map(|signed| signed.transfer.iter_addresses());
        let mut accounts =
            finder.get_view().find_many(addresses.map(|address| (address, false))).into_iter();
        let encode_payload = |signed: &SignedTransfer| {
            let mut payload = Vec::with_capacity(2 * size_of::<Signature>());
            payload.push(COMPACT_TAG);
            push_transfer(&signed.transfer, &mut accounts, &mut payload);
            payload.extend_from_slice(&signed.signature);
            payload
        };
        transfers.iter().map(encode_payload).collect()
    }
}

/// Consumes the payload of an entry of the lock archive with which `bytes` start.
pub fn read_lock_entry(
    finder: &AccountFinder,
    bytes: &mut &[u8],
) -> Result<SignedTransfer, LoadError> {
    let Some(rest) = bytes.strip_prefix(&[COMPACT_TAG]) else {
        *bytes = strip_version(bytes)?;
        return Ok(SignedTransfer::deserialize(bytes)?);
    };
    let (addresses, mut accounts) = (finder.get_addresses(), Vec::new());
    *bytes = rest;
    let mut transfer = read_transfer(bytes, addresses.len(), &mut accounts)?;
    for (target, account) in transfer.iter_addresses_mut().zip(accounts) {
        if let Some(account) = account {
            *target = *addresses.get_address(account);
        }
    }
    Ok(SignedTransfer { transfer, signature: Signature::deserialize(bytes)? })
}

/// Decodes the payload of an entry of the lock archive.
pub fn decode_lock_entry(
    finder: &AccountFinder,
    mut payload: &[u8],
) -> Result<SignedTransfer, LoadError> {
    let signed = read_lock_entry(finder, &mut payload)?;
    Ok(codec::decode(payload).map(|()| signed)?)
}

/// Returns the sender of an entry of the lock archive, if it has an account. A compact `payload` starts with that
/// index, so neither the transfer nor any row is read.
pub fn read_lock_sender(
    finder: &AccountFinder,
    payload: &[u8],
) -> Result<Option<AccountIndex>, LoadError> {
    if let Some(mut rest) = payload.strip_prefix(&[COMPACT_TAG])
        && let Some(index) = codec::read_varint::<u32>(&mut rest)?.checked_sub(1)
        && index < finder.get_addresses().len()
    {
        return Ok(Some(AccountIndex(index)));
    }
    let signed = decode_lock_entry(finder, payload)?;
    Ok(finder.get_view().find_many([(&signed.transfer.get_slot().sender, false)]).remove(0))
}
