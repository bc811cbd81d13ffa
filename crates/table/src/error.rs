//! Why a table, or one of its rows, is invalid.

use std::{fmt, io, path::Path};

use quorumpay_protocol::{AddressError, Amount, TransferError};

use crate::amount::CellAmountError;

/// A file that cannot be used, with its path and the cause.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidFile(String);

impl InvalidFile {
    pub fn new(path: &Path, cause: impl fmt::Display) -> Self {
        Self(format!("{}: {cause}", path.display()))
    }
}

/// More errors than this have a common cause, and are only counted.
const MAX_LISTED_ERRORS: usize = 100;
const COLUMN_ADVICE: &str = "--address-column and --amount-column name other columns";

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
    #[error("the {name} has {actual} bytes, and the limit of a cell is {limit}")]
    LongCell { name: &'static str, actual: usize, limit: usize },
    #[error("the {0} is the spreadsheet error {1:?}")]
    ErrorCell(&'static str, String),
    #[error(
        "the {0} is a formula without a stored result, or with the result 0; recalculate and save the file in a spreadsheet, or enter the value"
    )]
    UncalculatedCell(&'static str),
    #[error("the {0} is covered by a merged cell; unmerge it")]
    CoveredCell(&'static str),
    #[error("it is hidden or filtered out; show it, or delete it")]
    HiddenRow,
    #[error(
        "the amount is {stored}, but is displayed as {displayed:?}; change its number format, or use ROUND"
    )]
    MisleadingFormat { stored: f64, displayed: String },
    #[error(
        "the amount is displayed as {0:?}, whose text is no known currency and may be a multiplier; \
         store the whole amount, and remove that text from its number format"
    )]
    UnknownUnit(String),
    #[error("the number format {0:?} is not supported for this value; change it, or enter text")]
    UnsupportedFormat(String),
    #[error(
        "{0:?} has more than the 15 digits that a numeric cell preserves; round it, or enter it as text"
    )]
    InexactNumber(f64),
    #[error("{1} (cell {0})")]
    InCell(String, Box<Self>),
    #[error("the total is {stated}, but the rows above it add up to {sum}")]
    WrongTotal { stated: Amount, sum: Amount },
    #[error("it is below the total in row {0}, which must be the last row")]
    BelowTotal(u64),
    #[error("it has an address, but is above the header in row {0}; move it below, or delete it")]
    AboveHeader(u64),
    #[error("a conditional format can display the {0} as another value; remove that format")]
    ConditionalCell(&'static str),
    #[error("the address is not a valid public key, so its coins would be lost")]
    InvalidRecipient,
    #[error("the amount is the date {0}; format the cell as a number, and enter it again")]
    DateAmount(String),
    #[error("a cell contains the following rows; close its quotation mark")]
    UnclosedQuote,
    #[error(
        "the currency is {actual:?}, but that of row {first_row} is {expected:?}; amounts are not \
         converted, so all rows need the same currency"
    )]
    MixedCurrencies { actual: String, expected: String, first_row: u64 },
    #[error("{0} (column {1:?}; --currency-column selects another, or '' none)")]
    InCurrencyColumn(Box<Self>, String),
    #[error(
        "{0:?} can be one value or several cells, which changes the amount; quote it, or confirm \
         the cells as they stand with --expected-total AMOUNT, the sum from the file's source"
    )]
    SplitValue(String),
    #[error("the amount is displayed as {0:?}, which is negative; an amount has no sign")]
    DisplayedSign(String),
    #[error(
        "it has several addresses; name the column `address` in a header, or with --address-column"
    )]
    SeveralAddresses,
    #[error(
        "a delimiter inside a cell may have moved another address into the address column; quote that cell, or remove the space after the delimiter"
    )]
    ShiftedAddress,
    #[error(
        "an omitted cell may have moved another of its addresses into the address column; give the row a cell for each column and quote its text cells, or remove its other addresses"
    )]
    AmbiguousAddress,
    #[error("it starts with `#`, but has an address; delete the row, or the `#`")]
    CommentedAddress,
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
        "no header row: expected {0}, separated by a comma, semicolon, tab or vertical bar, within \
         the first {1} bytes; {COLUMN_ADVICE}"
    )]
    NoHeader(String, u64),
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
    #[error("the workbook has more than {0} shared strings; save the sheet as CSV")]
    TooManyStrings(usize),
    #[error("no header row: expected {0} within the first {1} rows of a sheet; {COLUMN_ADVICE}")]
    NoSheetHeader(String, u64),
    #[error(
        "the active sheet {active:?} has addresses, but only sheet {other:?} has {columns}; choose \
         one with --sheet; {COLUMN_ADVICE}"
    )]
    InactiveSheet { active: String, other: String, columns: String },
    #[error("column {column} of sheet {sheet:?} would be used, but is hidden; show it")]
    HiddenColumn { sheet: String, column: String },
    #[error(
        "sheets {0:?} and {1:?} both have an address and an amount column; choose one with --sheet"
    )]
    AmbiguousSheet(String, String),
    #[error("--sheet is {name:?}, expected one of {names:?}")]
    UnknownSheet { name: String, names: Vec<String> },
    #[error("it is no text file; save a workbook as CSV")]
    NotText,
    #[error("it has no address that is alone in its cell or on its line")]
    NoAddress,
    #[error("--address-column is {0:?}, but no row within the first {1} bytes has that header")]
    NoAddressHeader(String, u64),
    #[error(
        "the addresses are under {actual:?} in row {row_number}, and not under {expected:?}; \
         --address-column names the column to use"
    )]
    UnexpectedAddressColumn { row_number: u64, actual: String, expected: String },
    #[error("--sheet needs an .xlsx workbook")]
    NotWorkbook,
    #[error("the amounts add up to {actual}, but --expected-total is {expected}")]
    WrongTotal { expected: Amount, actual: Amount },
    #[error("the header in row {row_number} has more than one `{name}` column")]
    RepeatedColumn { row_number: u64, name: String },
    #[error("--{option}-column is {name:?}, but the header in row {row_number} has no such column")]
    MissingColumn { option: &'static str, row_number: u64, name: String },
    #[error(
        "the header in row {row_number} has {name:?} instead of `memo`; pass --memo-column {name:?} \
         to use it, or --memo-column '' for no memos"
    )]
    AmbiguousMemoColumn { row_number: u64, name: String },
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
