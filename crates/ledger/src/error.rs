//! The reasons why stored bytes do not rebuild a ledger.

use quorumpay_protocol::{
    AccountState, Address, Amount, CertificateError, CheckpointRank, NetworkId, Slot,
    codec::DecodeError, compact::AccountIndex, genesis::GenesisError,
};

/// Why stored bytes do not rebuild a ledger.
#[derive(Debug, thiserror::Error)]
pub enum LoadError {
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error("the genesis file or the snapshot lists the address {0:?} twice")]
    RepeatedAddress(Address),
    #[error("stored data has format version {actual}, expected 1 to {expected}")]
    UnsupportedVersion { expected: u8, actual: u8 },
    #[error(
        "stored data belongs to the network {actual}, but the network file has the id {expected}"
    )]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the log follows the installation of checkpoint {0}, whose snapshot is missing")]
    MissingSnapshot(CheckpointRank),
    #[error(
        "the archive lacks {excess_count} transfers that were applied beyond checkpoint {checkpoint}"
    )]
    MissingTransfers { checkpoint: CheckpointRank, excess_count: u64 },
    #[error("stored data is corrupt: {0}")]
    Malformed(#[from] DecodeError),
    #[error("stored data does not fit the state before it: {0}")]
    Inconsistent(#[from] Inconsistency),
}

impl From<std::io::Error> for LoadError {
    fn from(error: std::io::Error) -> Self {
        Self::Malformed(error.into())
    }
}

/// The ledger invariant that a well-formed snapshot or log violates.
#[derive(Debug, thiserror::Error)]
pub enum Inconsistency {
    #[error("account index {} is not below the account count {account_count}", account.0)]
    AccountOutOfRange { account: AccountIndex, account_count: u32 },
    #[error("the snapshot replaces the address of account {} with {address:?}", account.0)]
    AddressReplaced { account: AccountIndex, address: Address },
    #[error("the snapshot's base has {row_count} rows from account {}, expected accounts {expected:?}", first.0)]
    UnexpectedBaseRows { first: AccountIndex, row_count: usize, expected: std::ops::Range<u32> },
    #[error(
        "the snapshot counts {account_count} accounts, which its {snapshot_bytes} bytes cannot hold"
    )]
    TooManyAccounts { account_count: u32, snapshot_bytes: u64 },
    #[error("the snapshot ends with {indexed_count} of its {account_count} accounts indexed")]
    AccountsIncomplete { indexed_count: u32, account_count: u32 },
    #[error("the snapshot's balances add up to {balance_sum} base units, but the supply is {}", supply.0)]
    WrongSupply { balance_sum: u128, supply: Amount },
    #[error(
        "the snapshot's sequences add up to {sequence_sum}, but it counts {applied_count} applied transfers"
    )]
    WrongAppliedCount { sequence_sum: u128, applied_count: u64 },
    #[error("the snapshot's {name} is {value}, which exceeds 2^63")]
    CounterTooLarge { name: &'static str, value: u64 },
    #[error("the logged debit of {} base units for {slot:?} does not apply to {sender:?}", total.0)]
    TransferNotApplicable { slot: Slot, total: Amount, sender: AccountState },
    #[error("the sender of the lock for {0:?} has no account")]
    UnknownLockSender(Slot),
    #[error("the sender of the lock for {0:?} is already locked")]
    RepeatedLock(Slot),
    #[error("the archived slot of account {} is invalid", .0.0)]
    InvalidArchivedSlot(AccountIndex),
    #[error("a deferred record is invalid: {0}")]
    InvalidDeferredRecord(CertificateError),
}
