//! What the log lacks of each account's history.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Address, ChainHash, Sequence, codec};

use super::{RecordLog, Result, read_value};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountGap {
    /// The transfers below this sequence have expired, and are never indexed again.
    pub expired_end: Sequence,
    pub expired_credit_count: u64,
    /// The log's chain hash after the last expired credit, which validates a cursor that has seen it.
    pub expired_chain: ChainHash,
    /// The missing transfers are below this sequence.
    pub missing_end: Sequence,
    /// What a checkpoint includes, and the log has never had.
    pub missing_transfer_count: u64,
    pub missing_credit_count: u64,
}

impl AccountGap {
    /// Returns the sequence from which the log lacks no transfer.
    pub fn get_end(&self) -> Sequence {
        self.expired_end.max(self.missing_end)
    }
}

impl RecordLog {
    pub fn read_gap(&self, account: &Address) -> Result<AccountGap> {
        Ok(read_value(&self.gaps, account.0)?.unwrap_or_default())
    }

    pub fn write_gap(&self, account: &Address, gap: &AccountGap) -> Result<()> {
        Ok(self.gaps.insert(account.0, codec::encode(gap))?)
    }
}
