//! The short hash with which a transfer names the idempotency keys of its payments to the other devices.
//!
//! A nonce has room for 15 bits, and a seed must stay secret. So a transfer of several payments names only
//! the common prefix of their keys. A tag can thus match a key that the transfer has not paid, but never
//! misses one that it has.

use borsh::BorshSerialize;
use quorumpay_crypto::sha256;
use quorumpay_protocol::{Address, Amount, Output};

use crate::{IdempotencyKey, Payment, payment::REQUEST_KEY_PREFIX};

/// The prefix length that stands for a whole key. No key is that long.
pub(super) const WHOLE_KEY: u8 = u8::MAX;
/// Each transfer within this many sequences matches an unrelated key with a probability of 2^-15. Without a bound,
/// a device could no longer pay a recipient that another has paid 100,000 times.
pub(super) const RECENT_TRANSFER_COUNT: usize = 32;
/// The bit of the hash's second byte that is no part of the tag. A transfer sets it to claim the next slot.
pub(super) const CLAIM_FLAG: u8 = 0x80;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub(crate) struct KeyTag {
    hash: [u8; 2],
    pub prefix_length: u8,
}

impl KeyTag {
    /// Returns the tag of the first `prefix_length` bytes of `key`, unless it is shorter.
    pub fn from_prefix(account: &Address, key: &IdempotencyKey, prefix_length: u8) -> Option<Self> {
        let name = key.get_shared_name().as_bytes();
        let prefix = match prefix_length {
            WHOLE_KEY => name,
            length => name.get(..length.into())?,
        };
        Some(Self::hash_prefix(account, prefix, prefix_length))
    }

    /// Returns the most selective tag that matches all of `keys`.
    pub fn from_keys<'a>(
        account: &Address,
        keys: impl Iterator<Item = &'a IdempotencyKey>,
    ) -> Self {
        let mut names = keys.map(|key| key.get_shared_name().as_bytes());
        let first = names.next().unwrap_or_default();
        let count_common = |name: &[u8]| first.iter().zip(name).take_while(|(a, b)| a == b).count();
        match names.filter(|name| *name != first).map(count_common).min() {
            Some(length) => Self::hash_prefix(account, &first[..length], length as u8),
            None => Self::hash_prefix(account, first, WHOLE_KEY),
        }
    }

    fn hash_prefix(account: &Address, prefix: &[u8], prefix_length: u8) -> Self {
        let [low, high, ..] = sha256(&[&account.0, prefix]);
        Self { hash: [low, high & !CLAIM_FLAG], prefix_length }
    }

    /// Reverses [`Self::to_bytes`]. A nonce ends after the hash, because it has one payment.
    pub fn parse(bytes: &[u8]) -> Self {
        let prefix_length = bytes.get(2).copied().unwrap_or(WHOLE_KEY);
        Self { hash: [bytes[0], bytes[1] & !CLAIM_FLAG], prefix_length }
    }

    pub fn to_bytes(self) -> [u8; 3] {
        [self.hash[0], self.hash[1], self.prefix_length]
    }

    /// Returns whether the tag names all of `key`, and not a prefix that other keys share.
    pub fn matches_whole_key(self, account: &Address, key: &IdempotencyKey) -> bool {
        self.prefix_length == WHOLE_KEY && self.matches_key(account, key)
    }

    pub fn matches_key(self, account: &Address, key: &IdempotencyKey) -> bool {
        Self::from_prefix(account, key, self.prefix_length) == Some(self)
    }
}

/// Returns whether `payment` may repeat `paid`, an output to its recipient that has the tag of its whole key and
/// is `age` sequences old. They may differ in the amount or the memo, which one store reports as a key conflict.
///
/// If the store has just paid that recipient the same amount, as `own_payments` shows, then only memos separate
/// the account's payments, and a tag that matches under another memo is a collision.
pub(super) fn may_share_key(
    Payment { key, output }: &Payment,
    paid: &Output,
    age: u64,
    own_payments: &[(Address, Amount)],
) -> bool {
    let is_recent = age <= RECENT_TRANSFER_COUNT as u64;
    if key.is_payroll_row() {
        true
    } else if output.memo == paid.memo {
        is_recent || key.as_str().starts_with(REQUEST_KEY_PREFIX)
    } else {
        is_recent
            && output.amount == paid.amount
            && !own_payments.contains(&(output.recipient, output.amount))
    }
}
