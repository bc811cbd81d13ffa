//! Tables of addresses and amounts in CSV or `.xlsx` files: payrolls, genesis balances and address lists.
//!
//! The header is the first row that names an address and an amount column. Title rows, empty
//! rows and other columns are ignored. A last row `Total` is checked against the sum.

mod address_list;
mod amount;
mod archive;
mod conditional;
mod currency;
mod delimited;
mod display;
mod error;
mod header;
mod parser;
mod quoting;
mod row;
mod split_values;
#[cfg(test)]
mod tests;
mod workbook;

use std::{
    collections::BTreeSet,
    fmt,
    fs::File,
    io::{BufRead, BufReader},
    path::Path,
};

pub use address_list::{AddressList, read_address_list};
use amount::DecimalSeparator;
pub use error::{InvalidFile, RowError};
use error::{RowErrors, TableError};
use header::{ColumnNames, Header};
use parser::RowParser;
use quorumpay_crypto::{Backend, is_valid_public_key};
use quorumpay_protocol::{Address, AddressPrefix, Amount, Output};
use rayon::iter::{IndexedParallelIterator, ParallelIterator};
use row::Row;
use serde::Serialize;

const ZIP_SIGNATURE: &[u8] = b"PK\x03\x04";
/// Starts an `.xls` file and an encrypted workbook.
const COMPOUND_FILE_SIGNATURE: &[u8] = b"\xd0\xcf\x11\xe0";

/// How to read a table.
#[derive(Default, clap::Args)]
pub struct TableOptions {
    /// The decimal separator of the amounts. Needed only if one is ambiguous, such as 1,234.
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// The control total, such as 8100.50: refuse the file unless its amounts add up to it.
    #[arg(long, value_name = "AMOUNT")]
    expected_total: Option<Amount>,
    /// The sheet of an .xlsx file. Needed only if several have the columns address and amount.
    #[arg(long, value_name = "NAME")]
    sheet: Option<String>,
    #[command(flatten)]
    columns: ColumnNames,
}

/// How a file was interpreted. As text, each line starts with a line feed.
#[derive(Debug, Default, Serialize)]
pub struct TableSummary {
    sheet: Option<String>,
    ignored_columns: Vec<String>,
    /// What the amounts and the currency columns name. Each is the same in all rows.
    currencies: BTreeSet<String>,
    /// The rows whose number format rounds the stored amount.
    rounded_row_count: usize,
    /// The number of the row `Total`.
    total_row: Option<u64>,
    /// The sum of the amounts. It saturates: each caller refuses a sum that overflows.
    #[serde(skip)]
    pub sum: Amount,
    /// Whether `sum` equals `--expected-total`, or an unambiguous row `Total`.
    #[serde(skip)]
    pub has_control_total: bool,
}

impl TableSummary {
    /// Tells the user how to supply the control total that the file lacks.
    pub fn describe_missing_total(&self) -> String {
        let option = "pass --expected-total AMOUNT with the sum from the file's source";
        match self.total_row {
            None => format!("{option}, or end the file with a row `Total`"),
            Some(row_number) => format!(
                "{option}, because adjacent cells of the total in row {row_number} also read as \
                 one number with a comma"
            ),
        }
    }

    pub fn has_ignored_column(&self, name: &str) -> bool {
        self.ignored_columns.iter().any(|ignored| ignored == name)
    }
}

impl TableOptions {
    /// Passes each valid row of the file `path` to `consume`, with its number as a spreadsheet
    /// shows it. Fails if any row is invalid or `consume` rejects one, and names those rows.
    pub fn read_rows(
        &self,
        path: &Path,
        prefix: AddressPrefix,
        consume: impl FnMut(u64, Output) -> Result<(), RowError>,
    ) -> Result<TableSummary, InvalidFile> {
        let file = File::open(path).map_err(TableError::from);
        let result = file.and_then(|file| self.parse_rows(BufReader::new(file), prefix, consume));
        result.map_err(|error| InvalidFile::new(path, error))
    }

    fn parse_rows(
        &self,
        mut file: impl BufRead,
        prefix: AddressPrefix,
        consume: impl FnMut(u64, Output) -> Result<(), RowError>,
    ) -> Result<TableSummary, TableError> {
        let mut parser = RowParser::new(self, prefix, consume);
        let add_row = |header: &Header, row: &Row| parser.add_row(header, row);
        let (header, sheet) = match file.fill_buf()? {
            start if start.starts_with(ZIP_SIGNATURE) => {
                let (header, sheet) = workbook::read_rows(file, self, prefix, add_row)?;
                (header, Some(sheet))
            }
            start if start.starts_with(COMPOUND_FILE_SIGNATURE) => {
                return Err(TableError::UnsupportedWorkbook);
            }
            _ if self.sheet.is_some() => return Err(TableError::NotWorkbook),
            _ => (delimited::read_rows(file, &self.columns, add_row)?, None),
        };
        parser.build_summary(header, sheet)
    }
}

/// Fails if one of the numbered `recipients` of the file `path` is no point or has small order. It is
/// a separate, parallel pass, because decoding a point costs more than parsing its row.
pub fn check_recipients(
    path: &Path,
    recipients: impl IndexedParallelIterator<Item = (u64, Address)>,
) -> Result<(), InvalidFile> {
    /// Fills 32 vectors of eight points.
    const CHUNK_LENGTH: usize = 256;
    let invalid_chunks = recipients.chunks(CHUNK_LENGTH).filter(|chunk| {
        let keys = Vec::from_iter(chunk.iter().map(|(_, address)| address.0));
        !Backend::get_selected().are_valid_public_keys(&keys)
    });
    let invalid =
        invalid_chunks.flatten_iter().filter(|(_, address)| !is_valid_public_key(&address.0));
    let mut errors = RowErrors::default();
    for row_number in invalid.map(|(row_number, _)| row_number).collect::<Vec<_>>() {
        errors.push(row_number, RowError::InvalidRecipient);
    }
    if errors.count == 0 { Ok(()) } else { Err(InvalidFile::new(path, errors)) }
}

impl fmt::Display for TableSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(sheet) = &self.sheet {
            write!(formatter, "\nsheet: {sheet:?}")?;
        }
        if !self.ignored_columns.is_empty() {
            write!(formatter, "\nignored columns: {:?}", self.ignored_columns)?;
        }
        for currency in &self.currencies {
            write!(formatter, "\ncurrency {currency:?} is not converted: 1 is one coin")?;
        }
        if self.rounded_row_count > 0 {
            write!(formatter, "\nrounded as displayed: {} row(s)", self.rounded_row_count)?;
        }
        if let Some(row_number) = self.total_row {
            write!(formatter, "\nthe total in row {row_number} matches")?;
        }
        Ok(())
    }
}
