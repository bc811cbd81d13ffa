//! Replicated state: a function of the set of applied certificates, whatever their order.
//!
//! That holds for each address's balance, next sequence and credit count. Account indexes, the
//! position of the last record and the annotations share their rows, and differ between validators.

mod accounts;
mod resolved;
mod scan;

pub use self::{accounts::AccountStore, resolved::ResolvedAccounts};
pub(crate) use self::{
    resolved::ResolvedTransfer,
    scan::{ROWS_PER_STEP, ScanProgress},
};
