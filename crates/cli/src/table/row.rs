//! One row of a CSV file or a worksheet.

use csv::ByteRecord;

/// What a file says about a cell besides its text.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellKind {
    Text,
    /// The text is the shortest decimal form of a binary floating-point number.
    Number,
    /// The text is in the format of ISO 8601.
    Date,
    /// The text is a spreadsheet error, such as `#REF!`.
    Error,
    /// A formula without a stored result.
    Uncalculated,
}

#[derive(Default)]
pub struct Row {
    /// As a spreadsheet shows it.
    pub number: u64,
    pub cells: ByteRecord,
    /// The kind of each cell of a worksheet. It is empty for a CSV file.
    pub kinds: Vec<CellKind>,
    /// The row of a CSV file with its delimiters and quotation marks. It is empty for a worksheet.
    pub source: Vec<u8>,
}

impl Row {
    pub fn get_kind(&self, index: usize) -> CellKind {
        self.kinds.get(index).copied().unwrap_or(CellKind::Text)
    }

    pub fn is_blank(&self) -> bool {
        self.cells.iter().all(is_blank) && !self.kinds.contains(&CellKind::Uncalculated)
    }
}

/// Removes white space, and the zero-width characters that copying from a web page adds.
pub fn trim_cell(text: &str) -> &str {
    text.trim_matches(|c: char| c.is_whitespace() || matches!(c, '\u{200b}' | '\u{feff}'))
}

pub fn is_blank(cell: &[u8]) -> bool {
    str::from_utf8(cell).is_ok_and(|text| trim_cell(text).is_empty())
}
