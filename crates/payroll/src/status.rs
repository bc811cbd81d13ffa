//! The result of each row.

use quorumpay_wallet_core::{PaymentStatus, Receipt};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RowStatus {
    /// The wallet does not hold the row: this is a dry run, or the wallet has refused it.
    Unpaid,
    /// The wallet holds the row, and pays it when it is resumed.
    Unfinished,
    /// It became final during this command.
    Paid,
    /// It was final before this command.
    AlreadyPaid,
    /// Another copy of the wallet may have paid it, or the commit that queues it has failed.
    Indeterminate,
    /// `--only-new-rows` excluded it: the run has paid other rows to its address.
    Skipped,
}

pub struct RowResult {
    pub status: RowStatus,
    pub receipt: Option<Receipt>,
}

impl From<PaymentStatus> for RowResult {
    fn from(status: PaymentStatus) -> Self {
        let (status, receipt) = match status {
            PaymentStatus::Absent | PaymentStatus::Expired(_) => (RowStatus::Unpaid, None),
            PaymentStatus::Unfinished | PaymentStatus::Blocked => (RowStatus::Unfinished, None),
            PaymentStatus::Indeterminate => (RowStatus::Indeterminate, None),
            PaymentStatus::Final(receipt) => (RowStatus::AlreadyPaid, Some(receipt)),
        };
        Self { status, receipt }
    }
}
