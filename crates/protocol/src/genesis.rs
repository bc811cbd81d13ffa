//! The genesis file: the accounts that exist before the first transfer.
//!
//! The file is an 8-byte header and then 40 bytes per account: the address, and the balance as a
//! little-endian `u64`. The network id covers its [`GenesisSummary`].

use std::io::{self, Read, Write};

use borsh::BorshSerialize;
use quorumpay_crypto::Sha256;
use serde::{Deserialize, Serialize};

use crate::{Address, Amount, Hash};

/// The magic bytes and format version 1.
pub const HEADER: [u8; 8] = *b"QPGN\x01\0\0\0";
/// The address and the balance.
pub const ACCOUNT_BYTES: usize = 40;
/// Accounts per read: 160 KB stays in the L2 cache between hashing and insertion.
const CHUNK_ACCOUNTS: usize = 4096;

/// An account and its initial balance.
pub type GenesisAccount = (Address, Amount);

/// What the network file says about the genesis file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisSummary {
    pub account_count: u64,
    /// The sum of all balances. It never changes.
    pub supply: Amount,
    /// The SHA-256 hash of the file.
    #[serde(with = "hex")]
    pub file_hash: Hash,
}

#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis file: {0}")]
    Io(#[from] io::Error),
    #[error("the sum of the genesis balances exceeds the maximum of {}", Amount(u64::MAX))]
    SupplyOverflow,
    #[error("genesis file does not start with the header of format version 1")]
    InvalidHeader,
    #[error("genesis file differs from the hash, account count or supply in the network file")]
    Mismatch,
}

/// Accumulates the summary of the bytes that pass through it.
struct Summarizer {
    hasher: Sha256,
    summary: GenesisSummary,
}

impl Summarizer {
    fn new() -> Self {
        let mut hasher = Sha256::new();
        hasher.update(&HEADER);
        Self { hasher, summary: GenesisSummary::default() }
    }

    fn count_account(&mut self, balance: Amount) -> Result<(), GenesisError> {
        let supply = self.summary.supply.checked_add(balance);
        self.summary.supply = supply.ok_or(GenesisError::SupplyOverflow)?;
        self.summary.account_count += 1;
        Ok(())
    }

    fn finish(self) -> GenesisSummary {
        GenesisSummary { file_hash: self.hasher.finalize(), ..self.summary }
    }
}

/// Writes a genesis file to a buffered `writer`. The addresses of `accounts` are distinct.
pub fn write_genesis(
    accounts: impl IntoIterator<Item = GenesisAccount>,
    mut writer: impl Write,
) -> Result<GenesisSummary, GenesisError> {
    let mut summarizer = Summarizer::new();
    writer.write_all(&HEADER)?;
    for (address, balance) in accounts {
        let mut bytes = [0; ACCOUNT_BYTES];
        bytes[..32].copy_from_slice(&address.0);
        bytes[32..].copy_from_slice(&balance.0.to_le_bytes());
        summarizer.count_account(balance)?;
        summarizer.hasher.update(&bytes);
        writer.write_all(&bytes)?;
    }
    writer.flush()?;
    Ok(summarizer.finish())
}

/// Passes the accounts of a genesis file to `consume` in chunks, and then checks the file against
/// `expected`. On an error, the caller discards what it has consumed.
pub fn read_genesis(
    mut reader: impl Read,
    expected: &GenesisSummary,
    mut consume: impl FnMut(&[GenesisAccount]),
) -> Result<(), GenesisError> {
    let mut bytes = Vec::new();
    reader.by_ref().take(HEADER.len() as u64).read_to_end(&mut bytes)?;
    if bytes != HEADER {
        return Err(GenesisError::InvalidHeader);
    }
    let mut summarizer = Summarizer::new();
    let mut accounts = Vec::new();
    while !bytes.is_empty() {
        bytes.clear();
        accounts.clear();
        reader.by_ref().take((CHUNK_ACCOUNTS * ACCOUNT_BYTES) as u64).read_to_end(&mut bytes)?;
        summarizer.hasher.update(&bytes);
        for account in bytes.as_chunks::<ACCOUNT_BYTES>().0 {
            let address = Address(*account.first_chunk().expect("an account has 40 bytes"));
            let balance =
                u64::from_le_bytes(*account.last_chunk().expect("an account has 40 bytes"));
            summarizer.count_account(Amount(balance))?;
            accounts.push((address, Amount(balance)));
        }
        consume(&accounts);
    }
    (summarizer.finish() == *expected).then_some(()).ok_or(GenesisError::Mismatch)
}
