//! The rows of a payroll file.

use std::{collections::HashSet, path::Path};

use quorumpay_protocol::{AddressPrefix, Amount, Output};
use quorumpay_table::{InvalidFile, RowError, TableOptions, TableSummary, check_recipients};
use quorumpay_wallet_core::MAX_QUEUED_PAYMENTS;
use rayon::prelude::*;

/// More entries of one message than this have a common cause, and are only counted.
const MAX_LISTED_LINES: usize = 50;

/// The validated rows of a file.
pub struct Payroll {
    pub row_numbers: Vec<u64>,
    pub outputs: Vec<Output>,
    pub total: Amount,
    /// Rows that equal an earlier row. Each is a payment of its own.
    pub repeated_count: usize,
    pub table: TableSummary,
}

impl Payroll {
    pub fn read(
        path: &Path,
        options: &TableOptions,
        prefix: AddressPrefix,
    ) -> Result<Self, InvalidFile> {
        let (mut row_numbers, mut outputs) = (Vec::new(), Vec::new());
        let table = options.read_rows(path, prefix, |row_number, output| {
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
        let recipients = outputs.par_iter().map(|output| output.recipient);
        check_recipients(path, row_numbers.par_iter().copied().zip(recipients))?;
        let mut amounts = outputs.iter().map(|output| output.amount);
        let problem = match amounts.try_fold(Amount::ZERO, Amount::checked_add) {
            None => format!("the total exceeds the maximum of {}", Amount(u64::MAX)),
            Some(Amount::ZERO) => "it has no rows below the header".into(),
            Some(total) => {
                let repeated_count = outputs.len() - outputs.iter().collect::<HashSet<_>>().len();
                return Ok(Self { row_numbers, outputs, total, repeated_count, table });
            }
        };
        Err(InvalidFile::new(path, problem))
    }
}

pub(crate) fn describe_row(output: &Output) -> String {
    format!("{} with memo \"{}\"", output.amount, output.memo.escape_text())
}

/// Formats the first of `lines` as an indented list that continues a message.
pub(crate) fn list_lines(mut lines: impl ExactSizeIterator<Item = String>) -> String {
    let text = lines.by_ref().take(MAX_LISTED_LINES).map(|line| format!("\n  {line}")).collect();
    match lines.len() {
        0 => text,
        omitted_count => format!("{text}\n  and {omitted_count} more"),
    }
}
