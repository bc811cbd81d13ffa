//! One row of a CSV file or a worksheet.

use std::{borrow::Cow, rc::Rc};

use csv::ByteRecord;
use quorumpay_protocol::{Address, AddressPrefix};

use crate::{
    display::{CellFormat, display_number},
    error::RowError,
};

/// Bounds what an error quotes. An address has up to 90 bytes, and normalization shortens a memo to
/// a third at most.
pub const MAX_CELL_BYTES: usize = 256;

/// What a worksheet says about a cell besides its text.
#[derive(Clone, Default)]
pub struct CellMetadata {
    pub kind: CellKind,
    pub format: Option<Rc<CellFormat>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum CellKind {
    #[default]
    Text,
    Number(f64),
    /// A date, a time or a duration, in days. The text is in the format of ISO 8601.
    Date(f64),
    /// The text is a spreadsheet error, such as `#REF!`.
    Error,
    /// A formula whose stored result is missing or is 0, as libraries write that do not calculate.
    Uncalculated,
    /// A merged cell covers it, and displays another cell's value.
    Covered,
    /// A conditional number format displays another value if its condition holds.
    Conditional,
}

#[derive(Default)]
pub struct Row {
    /// As a spreadsheet shows it.
    pub number: u64,
    /// The stored values, without their formats.
    pub cells: ByteRecord,
    /// One for each cell of a worksheet. It is empty for a CSV file.
    pub metadata: Vec<CellMetadata>,
    pub is_hidden: bool,
    /// `None` for a worksheet.
    pub delimiter: Option<u8>,
    /// The row's bytes in a CSV file, with its quotation marks and the empty lines before it.
    pub source: Vec<u8>,
    /// Whether the CSV file ends inside a quoted cell of this row.
    pub has_open_quote: bool,
}

impl Row {
    pub fn get_kind(&self, index: usize) -> CellKind {
        self.metadata.get(index).map_or(CellKind::Text, |cell| cell.kind)
    }

    pub fn get_format(&self, index: usize) -> Option<&CellFormat> {
        self.metadata.get(index)?.format.as_deref()
    }

    pub fn is_blank(&self) -> bool {
        self.cells.iter().all(is_blank)
            && self.metadata.iter().all(|cell| cell.kind != CellKind::Uncalculated)
    }

    /// Returns for each cell of a CSV row whether it is quoted.
    pub fn list_quoted_cells(&self) -> Vec<bool> {
        let mut reader =
            csv_core::ReaderBuilder::new().delimiter(self.delimiter.unwrap_or(b',')).build();
        let mut output = vec![0; self.source.len()];
        let mut source =
            &self.source[self.source.iter().take_while(|byte| **byte == b'\n').count()..];
        let is_quoted = |_| {
            let is_quoted = source.starts_with(b"\"");
            source = &source[reader.read_field(source, &mut output).1..];
            is_quoted
        };
        (0..self.cells.len()).map(is_quoted).collect()
    }

    /// Returns the trimmed text that the cell `index` displays. `name` is its column's, for errors.
    pub fn display_cell(&self, index: usize, name: &'static str) -> Result<Cow<'_, str>, RowError> {
        let bytes = self.cells.get(index).unwrap_or_default();
        let text = str::from_utf8(bytes).map(trim_cell).map_err(|_| RowError::NotUtf8(name))?;
        if text.len() > MAX_CELL_BYTES {
            return Err(RowError::LongCell { name, actual: text.len(), limit: MAX_CELL_BYTES });
        }
        let text = match (self.get_kind(index), self.get_format(index)) {
            (CellKind::Error, _) => return Err(RowError::ErrorCell(name, text.into())),
            (CellKind::Uncalculated, _) => return Err(RowError::UncalculatedCell(name)),
            (CellKind::Covered, _) => return Err(RowError::CoveredCell(name)),
            (CellKind::Conditional, _) => return Err(RowError::ConditionalCell(name)),
            (CellKind::Text | CellKind::Date(_), None) => return Ok(text.into()),
            (CellKind::Text, _) if text.is_empty() => return Ok(text.into()),
            (CellKind::Text, Some(format)) => format.format_text(text),
            (CellKind::Number(value) | CellKind::Date(value), format) => {
                display_number(value, format)?
            }
        };
        Ok(trim_cell(&text).to_owned().into())
    }

    pub fn parse_address(&self, index: usize, prefix: AddressPrefix) -> Result<Address, RowError> {
        self.parse_cell(index, || match &*self.display_cell(index, "address")? {
            "" => Err(RowError::EmptyCell("address")),
            text => Ok(prefix.parse_address(text)?),
        })
    }

    /// Runs `parse`, and adds the reference of a worksheet's cell `index`, such as `B2`, to its error.
    pub fn parse_cell<T>(
        &self,
        index: usize,
        parse: impl FnOnce() -> Result<T, RowError>,
    ) -> Result<T, RowError> {
        parse().map_err(|error| match self.metadata.is_empty() {
            true => error,
            false => {
                RowError::InCell(format!("{}{}", format_column(index), self.number), error.into())
            }
        })
    }
}

/// Returns the letters of the column `index`: A to Z, then AA.
pub fn format_column(index: usize) -> String {
    let prefix = (index / 26).checked_sub(1).map(format_column).unwrap_or_default();
    format!("{prefix}{}", char::from(b'A' + (index % 26) as u8))
}

/// Removes white space, and the zero-width characters that copying from a web page adds.
pub fn trim_cell(text: &str) -> &str {
    text.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{200b}' | '\u{feff}'))
}

pub fn is_blank(cell: &[u8]) -> bool {
    str::from_utf8(cell).is_ok_and(|text| trim_cell(text).is_empty())
}

pub fn is_address(cell: &[u8], prefix: AddressPrefix) -> bool {
    str::from_utf8(cell).is_ok_and(|text| prefix.parse_address(trim_cell(text)).is_ok())
}
