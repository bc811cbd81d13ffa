//! The rows of a payroll file.

use std::{collections::HashSet, path::Path};

use quorumpay_protocol::{AddressPrefix, Amount, Output};
use quorumpay_wallet::MAX_QUEUED_PAYMENTS;

use crate::{
    error::{CommandError, CommandResult, ErrorKind},
    table::{RowError, TableOptions},
};

/// The validated rows of a file.
pub struct Payroll {
    pub row_numbers: Vec<u64>,
    pub outputs: Vec<Output>,
    pub total: Amount,
    /// Rows that equal an earlier row. Each is a payment of its own.
    pub repeated_count: usize,
}

impl Payroll {
    pub fn read(path: &Path, options: &TableOptions, prefix: AddressPrefix) -> CommandResult<Self> {
        let (mut row_numbers, mut outputs) = (Vec::new(), Vec::new());
        options.read_rows(path, prefix, |row_number, output| {
            if output.amount == Amount::ZERO {
                return Err(RowError::ZeroAmount);
            }
            if outputs.len() == MAX_QUEUED_PAYMENTS {
                return Err(RowError::TooManyRows(MAX_QUEUED_PAYMENTS));
            }
            outputs.push(output);
            row_numbers.push(row_number);
            Ok(())
        })?;
        let mut amounts = outputs.iter().map(|output| output.amount);
        let problem = match amounts.try_fold(Amount::ZERO, Amount::checked_add) {
            None => format!("the total exceeds the maximum of {}", Amount(u64::MAX)),
            Some(Amount::ZERO) => "it has no rows below the header".into(),
            Some(total) => {
                let repeated_count = outputs.len() - outputs.iter().collect::<HashSet<_>>().len();
                return Ok(Self { row_numbers, outputs, total, repeated_count });
            }
        };
        Err(CommandError::new(
            ErrorKind::InvalidInput,
            format_args!("{}: {problem}", path.display()),
        ))
    }
}
