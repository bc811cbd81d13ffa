//! The rules that pay each row of a payroll once: which stored payments belong to a run, which rows of a file
//! they cover, and which other rows probably repeat a payment. It opens no connection.

mod comparison;
mod keys;
mod repeats;
mod rows;
mod status;

pub use comparison::Comparison;
pub use keys::{StoredRun, parse_run_id};
pub use repeats::{EqualPayments, check_other_devices};
pub use rows::Payroll;
pub use status::{RowResult, RowStatus};

/// Why no new row of a file is paid. Each message names the rows, and what the user can do.
#[derive(Debug, thiserror::Error)]
pub enum PayrollError {
    /// The file differs from what its run has paid.
    #[error("{0}")]
    Conflict(String),
    /// Rows equal recent payments, and need a confirmation.
    #[error("{0}")]
    PossibleRepeat(String),
}
