//! Detects missing quotation marks in a CSV row, which would change an amount or hide rows.

use quorumpay_protocol::AddressPrefix;

use crate::{
    delimited::DELIMITERS,
    error::RowError,
    header::Header,
    row::{Row, is_address, is_blank},
};

/// Fails if a cell contains further rows, the address of the row in which it starts, or the end of the file.
pub fn check_quotes(row: &Row, prefix: AddressPrefix) -> Result<(), RowError> {
    let contains_rows = |cell: &[u8]| {
        let Some(offset) = cell.iter().position(|byte| *byte == b'\n') else { return false };
        let mut fields = cell[..offset].split(|byte| DELIMITERS.contains(byte));
        let continuation = String::from_utf8_lossy(&cell[offset..]);
        let mut words = continuation.split(|c: char| !c.is_alphanumeric());
        !is_address(cell, prefix)
            && (fields.any(|field| is_address(field, prefix))
                || words.any(|word| prefix.parse_address(word).is_ok()))
    };
    if row.has_open_quote || row.cells.iter().any(contains_rows) {
        Err(RowError::UnclosedQuote)
    } else {
        Ok(())
    }
}

/// Fails if the row has more cells than the header.
pub fn check_cell_boundaries(header: &Header, row: &Row) -> Result<(), RowError> {
    let cells = &row.cells;
    // A trailing delimiter is harmless, unless it may come from an unquoted `1,234.50`.
    let may_continue_amount =
        cells.get(header.amount + 1).and_then(<[u8]>::first).is_some_and(u8::is_ascii_digit);
    if cells.iter().skip(header.cell_count).any(|cell| may_continue_amount || !is_blank(cell)) {
        return Err(RowError::ExtraCells { expected: header.cell_count, actual: cells.len() });
    }
    Ok(())
}
