//! Tables of addresses and amounts in CSV or `.xlsx` files: payrolls and genesis balances.
//!
//! The header is the first row that names an address and an amount column. Rows above it, empty
//! rows and other columns are ignored.

mod amount;
mod delimited;
mod error;
mod header;
mod row;
#[cfg(test)]
mod tests;
mod workbook;

use std::{
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

use amount::DecimalSeparator;
pub use error::RowError;
use error::{RowErrors, TableError};
use quorumpay_protocol::{AddressPrefix, Amount, Output};
use row::Row;

use crate::error::{CommandError, CommandResult, ErrorKind};

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";
/// Starts an `.xls` file and an encrypted workbook.
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xd0\xcf\x11\xe0";

/// How to read a table.
#[derive(Default, clap::Args)]
pub struct TableOptions {
    /// The decimal separator of the amounts. Needed only if one is ambiguous, such as 1,234.
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// Refuse the file unless its amounts add up to this, such as 8100.50.
    #[arg(long, value_name = "AMOUNT")]
    expected_total: Option<Amount>,
    /// The sheet of an .xlsx file. Needed only if several have the columns address and amount.
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
}

impl TableOptions {
    /// Passes each valid row of the file `path` to `consume`, with its number as a spreadsheet
    /// shows it. Fails if any row is invalid or `consume` rejects one, and names those rows.
    pub fn read_rows(
        &self,
        path: &Path,
        prefix: AddressPrefix,
        consume: impl FnMut(u64, Output) -> Result<(), RowError>,
    ) -> CommandResult {
        let file = File::open(path).map_err(TableError::from);
        let result = file.and_then(|file| self.parse_rows(BufReader::new(file), prefix, consume));
        result.map_err(|error| {
            CommandError::new(ErrorKind::InvalidInput, format_args!("{}: {error}", path.display()))
        })
    }

    fn parse_rows(
        &self,
        mut file: impl BufRead,
        prefix: AddressPrefix,
        mut consume: impl FnMut(u64, Output) -> Result<(), RowError>,
    ) -> Result<(), TableError> {
        let (mut errors, mut total) = (RowErrors::default(), Amount::ZERO);
        let mut consume_row = |row: &Row, output: Result<Output, RowError>| {
            // Each caller refuses a total that overflows.
            let output = output.inspect(|output| total.0 = total.0.saturating_add(output.amount.0));
            match output.and_then(|output| consume(row.number, output)) {
                Err(error @ RowError::TooManyRows(_)) => return Err(TableError::Limit(error)),
                Err(error) if !row.is_blank() => errors.push(row.number, error),
                _ => {}
            }
            Ok(())
        };
        let (separator, sheet) = (self.decimal_separator, self.sheet.as_deref());
        match file.fill_buf()? {
            start if start.starts_with(ZIP_SIGNATURE) => {
                workbook::read_rows(file, sheet, |header, row| {
                    consume_row(row, header.parse_output(row, prefix, separator))
                })
            }
            start if start.starts_with(COMPOUND_FILE_SIGNATURE) => {
                Err(TableError::UnsupportedWorkbook)
            }
            _ if sheet.is_some() => Err(TableError::NotWorkbook),
            _ => delimited::read_rows(file, |header, row| {
                let checked = delimited::check_cell_boundaries(header, row, prefix, separator);
                consume_row(row, checked.and_then(|()| header.parse_output(row, prefix, separator)))
            }),
        }?;
        match self.expected_total {
            _ if errors.count > 0 => Err(TableError::InvalidRows(errors)),
            Some(expected) if expected != total => {
                Err(TableError::WrongTotal { expected, actual: total })
            }
            _ => Ok(()),
        }
    }
}
