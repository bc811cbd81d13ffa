//! Benchmark accounts, whose keys anyone can derive from the workload's seed.
//!
//! Deriving an address costs as much as a signature, so each host derives them once, on all cores,
//! into the genesis file. The generator then maps that file and looks addresses up in it.
//! With `genesis_accounts`, the network starts from a shorter file beside that one.

use std::{
    fs::{self, File},
    io::BufWriter,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use memmap2::Mmap;
use quorumpay_crypto::{SigningKey, sha256};
use quorumpay_monitor::expectation::LedgerSummary;
use quorumpay_protocol::{
    Address, Amount, OpeningFee,
    genesis::{ACCOUNT_BYTES, GenesisAccount, GenesisSummary, HEADER, write_genesis},
};
use rayon::prelude::*;

use crate::{
    disposable_key::{Seed, derive_public_keys},
    workload::Workload,
};

/// Accounts derived per parallel pass: 10 MB of memory.
const CHUNK_ACCOUNTS: u32 = 1 << 18;
/// Accounts that one thread derives together. Their points take 40 KB, which fits its cache.
const GROUP_ACCOUNTS: usize = 256;

/// Derives a secret seed. It protects nothing: `seed` is public.
pub fn derive_secret(seed: u64, role: &str, index: u64) -> [u8; 32] {
    sha256(&[&seed.to_le_bytes(), &index.to_le_bytes(), role.as_bytes()])
}

/// Derives the key of a benchmark's `role` (such as `"account"` or `"validator"`) at `index`.
pub fn derive_key(seed: u64, role: &str, index: u64) -> SigningKey {
    SigningKey::from_seed(&derive_secret(seed, role, index))
}

/// The accounts of a workload, backed by its genesis file.
pub struct Accounts {
    seed: u64,
    file: Mmap,
    /// The network's genesis file, which `summary` describes.
    genesis_path: PathBuf,
    summary: GenesisSummary,
}

impl Accounts {
    /// Opens the genesis file of `workload` at `path`, and derives it first unless it exists.
    pub fn open_or_create(workload: &Workload, path: &Path) -> Result<Self> {
        let open = || {
            let summary = (!path.exists()).then(|| create_genesis(workload, path)).transpose()?;
            let mut accounts = Self::open(workload, path, summary)?;
            if workload.genesis_account_count < workload.account_count {
                accounts.truncate_genesis(workload.genesis_account_count)?;
            }
            anyhow::Ok(accounts)
        };
        open().with_context(|| format!("genesis file {}", path.display()))
    }

    fn open(workload: &Workload, path: &Path, summary: Option<GenesisSummary>) -> Result<Self> {
        #[allow(unsafe_code)]
        // SAFETY: a genesis file gets its name only when it is complete, and is never modified.
        let file = unsafe { Mmap::map(&File::open(path)?)? };
        let (count, seed) = (workload.account_count, workload.seed);
        let mut accounts =
            Self { seed, file, genesis_path: path.into(), summary: GenesisSummary::default() };
        let has_balance =
            |index| accounts.get_entry(index).1 == workload.get_genesis_balance(index);
        let is_matching = accounts.file.len() == HEADER.len() + count as usize * ACCOUNT_BYTES
            && accounts.get_address(0) == Address::from(&derive_key(seed, "account", 0))
            && (0..count).into_par_iter().all(has_balance);
        ensure!(
            is_matching,
            "the file was not derived from seed {seed} with {count} accounts and these balances"
        );
        accounts.summary = summary.unwrap_or_else(|| GenesisSummary {
            account_count: count.into(),
            supply: Amount(
                (0..count).into_par_iter().map(|index| accounts.get_entry(index).1).sum(),
            ),
            file_hash: sha256(&[&accounts.file]),
        });
        Ok(accounts)
    }

    /// Writes a genesis of the first `count` accounts, and the funding account with the remaining supply.
    fn truncate_genesis(&mut self, count: u32) -> Result<()> {
        self.genesis_path.as_mut_os_string().push(format!(".first-{count}"));
        let entries = (0..count).map(|index| self.get_entry(index));
        let remainder = self.summary.supply.0 - entries.clone().map(|entry| entry.1).sum::<u64>();
        let funding_entry = (Address::from(&self.derive_funding_key()), remainder);
        let entries = entries.chain([funding_entry]);
        let accounts = entries.map(|(address, balance)| (address, Amount(balance)));
        self.summary = write_genesis_file(&self.genesis_path, accounts)?;
        Ok(())
    }

    /// Derives the key of the account that funds those outside the genesis.
    pub fn derive_funding_key(&self) -> SigningKey {
        derive_key(self.seed, "funding", 0)
    }

    /// Returns the default fee, payable to the funding account.
    pub fn derive_opening_fee(&self) -> OpeningFee {
        let account = Some(Address::from(&self.derive_funding_key()));
        OpeningFee { amount: OpeningFee::DEFAULT_AMOUNT, account }
    }

    pub fn get_genesis_path(&self) -> &Path {
        &self.genesis_path
    }

    pub fn get_summary(&self) -> GenesisSummary {
        self.summary
    }

    /// Returns the ledger of a genesis that has all accounts, with checksums under `audit_seed`.
    pub fn summarize_genesis_ledger(&self, audit_seed: u64) -> LedgerSummary {
        let add_account = |mut part: LedgerSummary, index| {
            let (address, balance) = self.get_entry(index);
            part.add_genesis_account(&address, Amount(balance));
            part
        };
        let empty = LedgerSummary::new(audit_seed);
        let indexes = (0..self.summary.account_count as u32).into_par_iter();
        let parts: Vec<_> = indexes.fold(|| empty.clone(), add_account).collect();
        let mut ledger = LedgerSummary { balance_sum: self.summary.supply, ..empty };
        parts.iter().for_each(|part| ledger.add_change(part));
        ledger
    }

    pub fn get_address(&self, index: u32) -> Address {
        self.get_entry(index).0
    }

    /// Returns the key of an account without deriving its public key.
    pub(crate) fn derive_seed(&self, index: u32) -> Seed {
        derive_secret(self.seed, "account", index.into())
    }

    /// Derives the key with its public key, which costs as much as a signature.
    pub fn derive_signing_key(&self, index: u32) -> SigningKey {
        derive_key(self.seed, "account", index.into())
    }

    /// Returns the address and the genesis balance of an account.
    pub fn get_entry(&self, index: u32) -> (Address, u64) {
        let entry = &self.file[HEADER.len()..].as_chunks::<ACCOUNT_BYTES>().0[index as usize];
        let address = Address(*entry.first_chunk().expect("an account has 40 bytes"));
        (address, u64::from_le_bytes(*entry.last_chunk().expect("an account has 40 bytes")))
    }
}

fn create_genesis(workload: &Workload, path: &Path) -> Result<GenesisSummary> {
    let derive_accounts = |indexes: Vec<u32>| {
        let seeds =
            indexes.iter().map(|&index| derive_secret(workload.seed, "account", index.into()));
        let keys = derive_public_keys(&Vec::from_iter(seeds)).into_iter().zip(indexes);
        keys.map(|(key, index)| (Address(key), Amount(workload.get_genesis_balance(index))))
    };
    // One thread hashes and writes a chunk while the pool derives the next.
    let (sender, receiver) = std::sync::mpsc::sync_channel::<Vec<GenesisAccount>>(1);
    std::thread::scope(|scope| {
        scope.spawn(move || {
            (0..workload.account_count).step_by(CHUNK_ACCOUNTS as usize).try_for_each(|start| {
                let end = start.saturating_add(CHUNK_ACCOUNTS).min(workload.account_count);
                let groups = (start..end).into_par_iter().chunks(GROUP_ACCOUNTS);
                sender.send(groups.flat_map_iter(derive_accounts).collect())
            })
        });
        write_genesis_file(path, receiver.into_iter().flatten())
    })
}

fn write_genesis_file(
    path: &Path,
    accounts: impl Iterator<Item = GenesisAccount>,
) -> Result<GenesisSummary> {
    let partial_path = path.with_extension(format!("partial-{}", std::process::id()));
    let writer = BufWriter::with_capacity(1 << 20, File::create(&partial_path)?);
    let summary = write_genesis(accounts, writer);
    match summary {
        Ok(_) => fs::rename(&partial_path, path)?,
        Err(_) => fs::remove_file(&partial_path)?,
    }
    Ok(summary?)
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::genesis::read_genesis;

    use super::*;

    #[test]
    fn genesis_file_is_reused_only_by_its_workload() {
        let text = "name = 'a'\nseed = 1\naccounts = 50\nduration_s = 1\ninitial_balance = 2\n\
                    balances = [{ first = 3, count = 2, balance = 7 }]";
        let workload = Workload::from_toml(text).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("genesis.bin");
        let created = Accounts::open_or_create(&workload, &path).unwrap();
        assert_eq!(created.get_summary().supply, Amount(110));
        assert_eq!(created.get_address(49), Address::from(&derive_key(1, "account", 49)));
        read_genesis(File::open(&path).unwrap(), &created.get_summary(), |_| ()).unwrap();

        let reused = Accounts::open_or_create(&workload, &path).unwrap();
        assert_eq!(reused.get_summary(), created.get_summary());
        for other in [
            Workload { seed: 2, ..workload.clone() },
            Workload { account_count: 51, ..workload.clone() },
            Workload { initial_balance: 3, ..workload },
        ] {
            assert!(Accounts::open_or_create(&other, &path).is_err());
        }
    }
}
