//! The rows of a CSV file, which is read as a stream. The header determines the delimiter.

use std::{
    collections::VecDeque,
    io::{self, Read},
};

use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::{
    error::TableError,
    header::{ColumnNames, Header},
    row::Row,
};

pub const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header ends within this many bytes, which leaves room for hundreds of title rows.
pub const MAX_HEADER_OFFSET: u64 = 64 << 10;
/// Thirty-two cells of the greatest length that Excel allows.
const MAX_ROW_BYTES: u64 = 1 << 20;

/// Passes the header and each row to `consume`, and returns the header.
pub fn read_rows(
    file: impl Read,
    names: &ColumnNames,
    mut consume: impl FnMut(&Header, &Row) -> Result<(), TableError>,
) -> Result<Header, TableError> {
    let mut text = decode_text(file);
    let mut start = Vec::new();
    text.by_ref().take(MAX_HEADER_OFFSET).read_to_end(&mut start)?;
    let (delimiter, header) = find_row(&start, |row| Header::parse_row(row, names))?
        .ok_or_else(|| TableError::NoHeader(names.to_string(), MAX_HEADER_OFFSET))?;
    let mut rows = RowReader::new(start.as_slice().chain(text), delimiter);
    while let Some(row) = rows.read_row()? {
        consume(&header, row)?;
    }
    Ok(header)
}

/// Returns `file` as UTF-8, with a line feed at the end of each line.
pub fn decode_text(file: impl Read) -> impl Read {
    let text = DecodeReaderBytesBuilder::new().strip_bom(true).utf8_passthru(true).build(file);
    LineFeedReader { inner: text.chain(&b"\n"[..]), follows_return: false }
}

/// Returns the first delimiter under which `select` accepts a row of `text`, with its result.
pub fn find_row<T>(
    text: &[u8],
    select: impl Fn(&Row) -> Result<Option<T>, TableError>,
) -> Result<Option<(u8, T)>, TableError> {
    for delimiter in DELIMITERS {
        let mut rows = RowReader::new(text, delimiter);
        while let Some(row) = rows.read_row()? {
            if let Some(value) = select(row)? {
                return Ok(Some((delimiter, value)));
            }
        }
    }
    Ok(None)
}

/// Reads rows that end with a line feed, and numbers them as a spreadsheet does.
pub struct RowReader<R> {
    /// An additional line feed follows the text. Only an open quotation mark makes it part of a row.
    reader: csv::Reader<io::Take<io::Chain<RecordingReader<R>, &'static [u8]>>>,
    row: Row,
    /// Line feeds inside quoted cells, which start a line but not a row.
    quoted_line_count: u64,
}

impl<R: Read> RowReader<R> {
    pub fn new(text: R, delimiter: u8) -> Self {
        let text = RecordingReader { inner: text, bytes: VecDeque::new() };
        let text = text.chain(&b"\n"[..]).take(0);
        let mut builder = csv::ReaderBuilder::new();
        let reader =
            builder.delimiter(delimiter).has_headers(false).flexible(true).from_reader(text);
        let row = Row { delimiter: Some(delimiter), ..Default::default() };
        Self { reader, row, quoted_line_count: 0 }
    }

    /// Reads the next non-empty line.
    pub fn read_row(&mut self) -> Result<Option<&Row>, TableError> {
        let Self { reader, row, quoted_line_count } = self;
        let start = reader.position().byte();
        reader.get_mut().set_limit(MAX_ROW_BYTES + 1);
        let has_row = reader.read_byte_record(&mut row.cells).map_err(io::Error::from)?;
        let length = reader.position().byte() - start;
        if length > MAX_ROW_BYTES {
            return Err(TableError::LongRow { previous_number: row.number, limit: MAX_ROW_BYTES });
        }
        let (recorder, unread_suffix) = reader.get_mut().get_mut().get_mut();
        row.source.clear();
        row.source.extend(recorder.bytes.drain(..recorder.bytes.len().min(length as usize)));
        row.has_open_quote = unread_suffix.is_empty();
        let line_feeds = row.cells.as_slice().iter().filter(|byte| **byte == b'\n');
        *quoted_line_count += line_feeds.count() as u64;
        // The reader is on the line after the row, unless the file ended inside a quoted cell.
        let next_row_number = reader.position().line() - *quoted_line_count;
        row.number = (next_row_number - 1).max(row.number + 1);
        Ok(has_row.then_some(row))
    }
}

/// Keeps the bytes that it has passed on, because the `csv` crate does not return a row's source.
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
