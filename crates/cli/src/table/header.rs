//! The columns of a table, and the conversion of a row to an output.

use quorumpay_protocol::{AddressPrefix, Memo, Output};
use unicode_normalization::UnicodeNormalization;

use super::{
    amount::{DecimalSeparator, parse_amount, parse_numeric_cell},
    error::{RowError, TableError},
    row::{CellKind, Row, trim_cell},
};

/// Bounds what an error quotes. An address has up to 90 bytes, and normalization shortens a memo to
/// a third at most.
const MAX_CELL_BYTES: usize = 256;

/// The header's row and the indexes of its columns.
pub struct Header {
    pub row_number: u64,
    pub cell_count: usize,
    pub address: usize,
    pub amount: usize,
    memo: Option<usize>,
}

impl Header {
    /// Returns `None` unless `row` names an address and an amount column.
    pub fn parse_row(row: &Row) -> Result<Option<Self>, TableError> {
        let (row_number, cell_count) = (row.number, row.cells.len());
        let find_column = |name: &'static str| {
            let names = row.cells.iter().map(String::from_utf8_lossy).enumerate();
            let mut matches = names.filter(|(_, cell)| trim_cell(cell).eq_ignore_ascii_case(name));
            match (matches.next(), matches.next()) {
                (first, None) => Ok(first.map(|(index, _)| index)),
                _ => Err(TableError::RepeatedColumn { row_number, name }),
            }
        };

        let (Some(address), Some(amount)) = (find_column("address")?, find_column("amount")?)
        else {
            return Ok(None);
        };
        Ok(Some(Self { row_number, cell_count, address, amount, memo: find_column("memo")? }))
    }

    pub fn parse_output(
        &self,
        row: &Row,
        prefix: AddressPrefix,
        separator: Option<DecimalSeparator>,
    ) -> Result<Output, RowError> {
        let get_required_text = |index, name| match get_text(row, index, name)? {
            "" => Err(RowError::EmptyCell(name)),
            text => Ok(text),
        };
        let recipient = prefix.parse_address(get_required_text(self.address, "address")?)?;
        let text = get_required_text(self.amount, "amount")?;
        let amount = match row.get_kind(self.amount) {
            CellKind::Number => parse_numeric_cell(text)?,
            CellKind::Date => return Err(RowError::DateAmount(text.into())),
            _ => parse_amount(text, separator)?,
        };
        let memo = self.memo.map_or(Ok(""), |index| get_text(row, index, "memo"))?;
        // Equal text gives equal bytes, whichever program saved the file.
        let memo: String = memo.nfc().collect();
        Ok(Output { recipient, amount, memo: Memo::new(memo.as_bytes())? })
    }
}

fn get_text<'a>(row: &'a Row, index: usize, name: &'static str) -> Result<&'a str, RowError> {
    let bytes = row.cells.get(index).unwrap_or_default();
    let text = str::from_utf8(bytes).map(trim_cell).map_err(|_| RowError::NotUtf8(name))?;
    if text.len() > MAX_CELL_BYTES {
        return Err(RowError::LongCell { name, actual: text.len(), limit: MAX_CELL_BYTES });
    }
    match row.get_kind(index) {
        CellKind::Error => Err(RowError::ErrorCell(name, text.into())),
        CellKind::Uncalculated => Err(RowError::UncalculatedCell(name)),
        _ => Ok(text),
    }
}
