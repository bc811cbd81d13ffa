//! CSV files of addresses and amounts, as spreadsheets save them: payrolls and genesis balances.
//!
//! The header is the first row that names an address and an amount column, and it determines the
//! delimiter. Rows above it, empty rows and other columns are ignored. The file is read as a stream.

mod amount;
#[cfg(test)]
mod tests;

use std::{
    fmt,
    fs::File,
    io::{self, Read},
    path::Path,
};

use amount::{CellAmountError, DecimalSeparator, parse_amount};
use csv::ByteRecord;
use encoding_rs_io::DecodeReaderBytesBuilder;
use quorumpay_protocol::{AddressError, AddressPrefix, Memo, Output, TransferError};
use unicode_normalization::UnicodeNormalization;

use crate::error::{CommandError, CommandResult, ErrorKind};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header ends within this many bytes, which leaves room for hundreds of title rows.
const MAX_HEADER_OFFSET: u64 = 64 << 10;
/// More errors than this have a common cause, and are only counted.
const MAX_LISTED_ERRORS: usize = 100;

/// How to read a CSV file.
#[derive(Clone, Copy, Default, clap::Args)]
pub struct TableOptions {
    /// The decimal separator of the amounts. Needed only if one is ambiguous, such as 1,234.
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
}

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

impl TableOptions {
    /// Passes each valid row of the file `path` to `consume`, with its number as a spreadsheet
    /// shows it. Fails if any row is invalid or `consume` rejects one, and names those rows.
    pub fn read_rows(
        self,
        path: &Path,
        prefix: AddressPrefix,
        consume: impl FnMut(u64, Output) -> Result<(), RowError>,
    ) -> CommandResult {
        let file = File::open(path).map_err(TableError::from);
        let result = file.and_then(|file| self.parse_rows(file, prefix, consume));
        result.map_err(|error| {
            CommandError::new(ErrorKind::InvalidInput, format_args!("{}: {error}", path.display()))
        })
    }

    fn parse_rows(
        self,
        file: impl Read,
        prefix: AddressPrefix,
        mut consume: impl FnMut(u64, Output) -> Result<(), RowError>,
    ) -> Result<(), TableError> {
        let text = DecodeReaderBytesBuilder::new().strip_bom(true).utf8_passthru(true).build(file);
        let mut text = LineFeedReader { inner: text.chain(&b"\n"[..]), follows_return: false };
        let mut start = Vec::new();
        text.by_ref().take(MAX_HEADER_OFFSET).read_to_end(&mut start)?;
        let header = find_header(&start)?;

        let mut rows = RowReader::new(start.as_slice().chain(text), header.delimiter);
        let mut errors = RowErrors::default();
        while let Some(number) = rows.read_row()? {
            if number > header.row_number && !rows.cells.iter().all(is_blank) {
                let output = header.parse_output(&rows.cells, prefix, self);
                match output.and_then(|output| consume(number, output)) {
                    Err(error @ RowError::TooManyRows(_)) => return Err(TableError::Limit(error)),
                    Err(error) => errors.push(number, error),
                    Ok(()) => {}
                }
            }
        }
        if errors.count > 0 { Err(TableError::InvalidRows(errors)) } else { Ok(()) }
    }
}

#[derive(Debug, thiserror::Error)]
enum TableError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "no header row: expected the columns `address` and `amount`, separated by a comma, \
         semicolon, tab or vertical bar, within the first {MAX_HEADER_OFFSET} bytes"
    )]
    NoHeader,
    #[error("the header in row {row_number} has more than one `{name}` column")]
    RepeatedColumn { row_number: u64, name: &'static str },
    #[error(transparent)]
    Limit(RowError),
    #[error("{0}")]
    InvalidRows(RowErrors),
}

#[derive(Debug, Default)]
struct RowErrors {
    count: usize,
    first: Vec<(u64, RowError)>,
}

impl RowErrors {
    fn push(&mut self, row_number: u64, error: RowError) {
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

/// The layout of a file: its delimiter and the indexes of its columns.
struct Header {
    delimiter: u8,
    row_number: u64,
    cell_count: usize,
    address: usize,
    amount: usize,
    memo: Option<usize>,
}

fn find_header(start: &[u8]) -> Result<Header, TableError> {
    for delimiter in DELIMITERS {
        let mut rows = RowReader::new(start, delimiter);
        while let Some(row_number) = rows.read_row()? {
            let find_column = |name: &'static str| {
                let names = rows.cells.iter().map(String::from_utf8_lossy).enumerate();
                let mut matches =
                    names.filter(|(_, cell)| trim_cell(cell).eq_ignore_ascii_case(name));
                match (matches.next(), matches.next()) {
                    (first, None) => Ok(first.map(|(index, _)| index)),
                    _ => Err(TableError::RepeatedColumn { row_number, name }),
                }
            };
            if let (Some(address), Some(amount)) = (find_column("address")?, find_column("amount")?)
            {
                let (memo, cell_count) = (find_column("memo")?, rows.cells.len());
                return Ok(Header { delimiter, row_number, cell_count, address, amount, memo });
            }
        }
    }
    Err(TableError::NoHeader)
}

impl Header {
    fn parse_output(
        &self,
        cells: &ByteRecord,
        prefix: AddressPrefix,
        options: TableOptions,
    ) -> Result<Output, RowError> {
        self.check_cell_boundaries(cells, prefix)?;
        let get_text = |index: Option<usize>, name| {
            let bytes = index.and_then(|index| cells.get(index)).unwrap_or_default();
            str::from_utf8(bytes).map(trim_cell).map_err(|_| RowError::NotUtf8(name))
        };
        let get_required_text = |index, name| match get_text(Some(index), name)? {
            "" => Err(RowError::EmptyCell(name)),
            text => Ok(text),
        };
        let recipient = prefix.parse_address(get_required_text(self.address, "address")?)?;
        let amount =
            parse_amount(get_required_text(self.amount, "amount")?, options.decimal_separator)?;
        // Equal text gives equal bytes, whichever program saved the file.
        let memo: String = get_text(self.memo, "memo")?.nfc().collect();
        Ok(Output { recipient, amount, memo: Memo::new(memo.as_bytes())? })
    }

    /// Detects wrong quoting, which would otherwise shorten an amount or hide rows.
    fn check_cell_boundaries(
        &self,
        cells: &ByteRecord,
        prefix: AddressPrefix,
    ) -> Result<(), RowError> {
        let mut continuations = cells.iter().flat_map(|cell| cell.split(|b| *b == b'\n').skip(1));
        let has_address = |line| {
            let line = String::from_utf8_lossy(line);
            line.split(|c: char| !c.is_alphanumeric())
                .any(|word| prefix.parse_address(word).is_ok())
        };
        if continuations.any(has_address) {
            return Err(RowError::UnclosedQuote);
        }
        // A trailing delimiter is harmless, unless it may come from an unquoted `1,234.50`.
        let may_continue_amount =
            cells.get(self.amount + 1).and_then(<[u8]>::first).is_some_and(u8::is_ascii_digit);
        if cells.iter().skip(self.cell_count).any(|cell| may_continue_amount || !is_blank(cell)) {
            return Err(RowError::ExtraCells { expected: self.cell_count, actual: cells.len() });
        }
        Ok(())
    }
}

/// Removes white space, and the zero-width characters that copying from a web page adds.
fn trim_cell(text: &str) -> &str {
    text.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{200b}' | '\u{feff}'))
}

fn is_blank(cell: &[u8]) -> bool {
    str::from_utf8(cell).is_ok_and(|text| trim_cell(text).is_empty())
}

/// Reads rows that end with a line feed, and numbers them as a spreadsheet does.
struct RowReader<R> {
    reader: csv::Reader<R>,
    cells: ByteRecord,
    row_number: u64,
    /// Line feeds inside quoted cells, which start a line but not a row.
    quoted_line_count: u64,
}

impl<R: Read> RowReader<R> {
    fn new(text: R, delimiter: u8) -> Self {
        let mut builder = csv::ReaderBuilder::new();
        let reader =
            builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text);
        Self { reader, cells: ByteRecord::new(), row_number: 0, quoted_line_count: 0 }
    }

    /// Reads the next non-empty line into `cells`, and returns its row number.
    fn read_row(&mut self) -> io::Result<Option<u64>> {
        if !self.reader.read_byte_record(&mut self.cells)? {
            return Ok(None);
        }
        let line_feeds = self.cells.as_slice().iter().filter(|byte| **byte == b'\n');
        self.quoted_line_count += line_feeds.count() as u64;
        // The reader is on the line after the row, unless the file ended inside a quoted cell.
        let next_row_number = self.reader.position().line() - self.quoted_line_count;
        self.row_number = (next_row_number - 1).max(self.row_number + 1);
        Ok(Some(self.row_number))
    }
}

/// Converts CRLF and CR to LF, because the `csv` crate counts only line feeds as lines.
struct LineFeedReader<R> {
    inner: R,
    follows_return: bool,
}

impl<R: Read> Read for LineFeedReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let (read_count, mut length) = (self.inner.read(buffer)?, 0);
            for index in 0..read_count {
                let byte = buffer[index];
                let follows_return = std::mem::replace(&mut self.follows_return, byte == b'\r');
                if !(follows_return && byte == b'\n') {
                    buffer[length] = if byte == b'\r' { b'\n' } else { byte };
                    length += 1;
                }
            }
            if length > 0 || read_count == 0 {
                return Ok(length);
            }
        }
    }
}
