//! The rows of a CSV file, which is read as a stream. The header determines the delimiter.

use std::{
    collections::VecDeque,
    io::{self, Read},
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use quorumpay_protocol::AddressPrefix;

use super::{
    amount::{DecimalSeparator, is_number},
    error::{RowError, TableError},
    header::Header,
    row::{Row, is_blank, trim_cell},
};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header ends within this many bytes, which leaves room for hundreds of title rows.
const MAX_HEADER_OFFSET: u64 = 64 << 10;
/// Thirty-two cells of the greatest length that Excel allows.
const MAX_ROW_BYTES: u64 = 1 << 20;
/// More than the largest amount with group separators and the 17 decimal places of an unrounded one.
const MAX_NUMBER_BYTES: usize = 48;

/// Passes the header and each row below it to `consume`.
pub fn read_rows(
    file: impl Read,
    mut consume: impl FnMut(&Header, &Row) -> Result<(), TableError>,
) -> Result<(), TableError> {
    let text = DecodeReaderBytesBuilder::new().strip_bom(true).utf8_passthru(true).build(file);
    let mut text = LineFeedReader { inner: text.chain(&b"\n"[..]), follows_return: false };
    let mut start = Vec::new();
    text.by_ref().take(MAX_HEADER_OFFSET).read_to_end(&mut start)?;
    let (delimiter, header) = find_header(&start)?;
    let mut rows = RowReader::new(start.as_slice().chain(text), delimiter);
    while let Some(row) = rows.read_row()? {
        if row.number > header.row_number {
            consume(&header, row)?;
        }
    }
    Ok(())
}

fn find_header(start: &[u8]) -> Result<(u8, Header), TableError> {
    for delimiter in DELIMITERS {
        let mut rows = RowReader::new(start, delimiter);
        while let Some(row) = rows.read_row()? {
            if let Some(header) = Header::parse_row(row)? {
                return Ok((delimiter, header));
            }
        }
    }
    Err(TableError::NoHeader(MAX_HEADER_OFFSET))
}

/// Detects wrong quoting, which would otherwise change an amount or hide rows.
pub fn check_cell_boundaries(
    header: &Header,
    row: &Row,
    prefix: AddressPrefix,
    separator: Option<DecimalSeparator>,
) -> Result<(), RowError> {
    let cells = &row.cells;
    let mut continuations = cells.iter().flat_map(|cell| cell.split(|b| *b == b'\n').skip(1));
    let has_address = |line| {
        let line = String::from_utf8_lossy(line);
        line.split(|c: char| !c.is_alphanumeric()).any(|word| prefix.parse_address(word).is_ok())
    };
    if continuations.any(has_address) {
        return Err(RowError::UnclosedQuote);
    }
    // A trailing delimiter is harmless, unless it may come from an unquoted `1,234.50`.
    let may_continue_amount =
        cells.get(header.amount + 1).and_then(<[u8]>::first).is_some_and(u8::is_ascii_digit);
    if cells.iter().skip(header.cell_count).any(|cell| may_continue_amount || !is_blank(cell)) {
        return Err(RowError::ExtraCells { expected: header.cell_count, actual: cells.len() });
    }
    find_split_number(header, row, separator)
        .map_or(Ok(()), |text| Err(RowError::SplitNumber(text)))
}

/// Finds unquoted cells that also read as one number with commas, if that changes the amount.
fn find_split_number(
    header: &Header,
    row: &Row,
    separator: Option<DecimalSeparator>,
) -> Option<String> {
    let get_text = |index| str::from_utf8(row.cells.get(index)?).ok();
    let is_numeric = |text: &str| is_number(strip_currency(trim_cell(text)), separator);
    // A split in or before the amount moves digits into the next column. One before the address
    // makes the address invalid.
    get_text(header.amount + 1).filter(|text| is_numeric(text))?;
    for start in header.address + 1..=header.amount {
        let Some(mut text) = get_text(start).map(String::from) else { continue };
        for cell in (start + 1..).map_while(get_text) {
            if text.len() + cell.len() >= MAX_NUMBER_BYTES {
                break;
            }
            text.extend([",", cell]);
            // A quotation mark or another delimiter between the cells makes the source differ.
            if is_numeric(&text) && memchr::memmem::find(&row.source, text.as_bytes()).is_some() {
                return Some(text);
            }
        }
    }
    None
}

/// Removes a trailing currency sign or ISO 4217 code.
fn strip_currency(text: &str) -> &str {
    let letterless = text.trim_end_matches(|c: char| c.is_ascii_uppercase());
    let text = if text.len() - letterless.len() == 3 { letterless } else { text };
    text.trim_end_matches(|c: char| !c.is_alphanumeric() && c != ',')
}

/// Reads rows that end with a line feed, and numbers them as a spreadsheet does.
struct RowReader<R> {
    reader: csv::Reader<RecordingReader<io::Take<R>>>,
    row: Row,
    /// Line feeds inside quoted cells, which start a line but not a row.
    quoted_line_count: u64,
}

impl<R: Read> RowReader<R> {
    fn new(text: R, delimiter: u8) -> Self {
        let text = RecordingReader { inner: text.take(0), bytes: VecDeque::new() };
        let mut builder = csv::ReaderBuilder::new();
        let reader =
            builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text);
        Self { reader, row: Row::default(), quoted_line_count: 0 }
    }

    /// Reads the next non-empty line.
    fn read_row(&mut self) -> Result<Option<&Row>, TableError> {
        let Self { reader, row, quoted_line_count } = self;
        let start = reader.position().byte();
        reader.get_mut().inner.set_limit(MAX_ROW_BYTES + 1);
        let has_row = reader.read_byte_record(&mut row.cells).map_err(io::Error::from)?;
        let length = reader.position().byte() - start;
        if length > MAX_ROW_BYTES {
            return Err(TableError::LongRow { previous_number: row.number, limit: MAX_ROW_BYTES });
        }
        row.source.clear();
        row.source.extend(reader.get_mut().bytes.drain(..length as usize));
        let line_feeds = row.cells.as_slice().iter().filter(|byte| **byte == b'\n');
        *quoted_line_count += line_feeds.count() as u64;
        // The reader is on the line after the row, unless the file ended inside a quoted cell.
        let next_row_number = reader.position().line() - *quoted_line_count;
        row.number = (next_row_number - 1).max(row.number + 1);
        Ok(has_row.then_some(row))
    }
}

/// Keeps a copy of what is read, because the `csv` crate does not report which cells were quoted.
struct RecordingReader<R> {
    inner: R,
    bytes: VecDeque<u8>,
}

impl<R: Read> Read for RecordingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.inner.read(buffer)?;
        self.bytes.extend(&buffer[..length]);
        Ok(length)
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
