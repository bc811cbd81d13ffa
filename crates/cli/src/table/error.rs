//! Why a table, or one of its rows, is invalid.

use std::{fmt, io};

use quorumpay_protocol::{AddressError, Amount, TransferError};

use super::amount::CellAmountError;

/// More errors than this have a common cause, and are only counted.
const MAX_LISTED_ERRORS: usize = 100;

/// Why one row is invalid.
#[derive(Debug, thiserror::Error)]
pub enum RowError {
    #[error("the {0} is empty")]
    EmptyCell(&'static str),
    #[error("the {0} is not UTF-8 text; save the file as \"CSV UTF-8\"")]
    NotUtf8(&'static str),
    #[error(
        "it has {actual} cells and the header has {expected}; quote a cell that contains the delimiter"
    )]
    ExtraCells { expected: usize, actual: usize },
    #[error(
        "{0:?} is ambiguous: it can be one number or several cells; put the number in quotation \
         marks, or use an .xlsx file"
    )]
    SplitNumber(String),
    #[error("the {name} has {actual} bytes, and the limit of a cell is {limit}")]
    LongCell { name: &'static str, actual: usize, limit: usize },
    #[error("the {0} is the spreadsheet error {1:?}")]
    ErrorCell(&'static str, String),
    #[error(
        "the {0} is a formula without a stored result; open the file in a spreadsheet and save it"
    )]
    UncalculatedCell(&'static str),
    #[error("the amount is the date {0}; format the cell as a number, and enter it again")]
    DateAmount(String),
    #[error("a cell contains the following rows; close its quotation mark")]
    UnclosedQuote,
    #[error("the amount is zero")]
    ZeroAmount,
    #[error("the file has more than {0} rows")]
    TooManyRows(usize),
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error(transparent)]
    Amount(#[from] CellAmountError),
    #[error(transparent)]
    Memo(#[from] TransferError),
}

#[derive(Debug, thiserror::Error)]
pub enum TableError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "no header row: expected the columns `address` and `amount`, separated by a comma, \
         semicolon, tab or vertical bar, within the first {0} bytes"
    )]
    NoHeader(u64),
    #[error(
        "the row after row {previous_number} exceeds the limit of {limit} bytes; check its quotation marks"
    )]
    LongRow { previous_number: u64, limit: u64 },
    #[error("invalid .xlsx workbook: {0}")]
    Workbook(#[from] calamine::XlsxError),
    #[error("it is an .xls file or has a password; save it as .xlsx without one, or as CSV")]
    UnsupportedWorkbook,
    #[error("the workbook's decompressed {0} exceed the limit of {1} bytes; save the sheet as CSV")]
    WorkbookTooLarge(&'static str, usize),
    #[error(
        "no header row: expected the columns `address` and `amount` within the first {0} rows of a sheet"
    )]
    NoSheetHeader(u64),
    #[error(
        "sheets {0:?} and {1:?} both have the columns `address` and `amount`; choose one with --sheet"
    )]
    AmbiguousSheet(String, String),
    #[error("--sheet is {name:?}, expected one of {names:?}")]
    UnknownSheet { name: String, names: Vec<String> },
    #[error("--sheet needs an .xlsx workbook")]
    NotWorkbook,
    #[error("the amounts add up to {actual}, but --expected-total is {expected}")]
    WrongTotal { expected: Amount, actual: Amount },
    #[error("the header in row {row_number} has more than one `{name}` column")]
    RepeatedColumn { row_number: u64, name: &'static str },
    #[error(transparent)]
    Limit(RowError),
    #[error("{0}")]
    InvalidRows(RowErrors),
}

#[derive(Debug, Default)]
pub struct RowErrors {
    pub count: usize,
    first: Vec<(u64, RowError)>,
}

impl RowErrors {
    pub fn push(&mut self, row_number: u64, error: RowError) {
        self.count += 1;
        if self.first.len() < MAX_LISTED_ERRORS {
            self.first.push((row_number, error));
        }
    }
}

impl fmt::Display for RowErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} invalid row(s)", self.count)?;
        for (row_number, error) in &self.first {
            write!(formatter, "\n  row {row_number}: {error}")?;
        }
        match self.count - self.first.len() {
            0 => Ok(()),
            omitted_count => write!(formatter, "\n  and {omitted_count} more"),
        }
    }
}
