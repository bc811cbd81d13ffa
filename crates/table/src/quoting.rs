//! Detects missing quotation marks in a CSV row, which would change an amount or hide rows.

use std::borrow::Cow;

use quorumpay_protocol::AddressPrefix;

use crate::{
    amount::is_number,
    delimited::DELIMITERS,
    error::RowError,
    header::Header,
    row::{Row, is_address, is_blank, trim_cell},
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

/// Returns whether two adjacent cells, up to the one after the amount, also read as one number.
/// Amounts and their total that are all split at an unquoted comma can still add up: 4,200 + 3,100.
pub fn may_have_split_number(header: &Header, row: &Row) -> bool {
    let cells = Vec::from_iter(row.cells.iter().map(String::from_utf8_lossy));
    // Any text may surround the number, as in `Fr. 7,300.- (2 rows)`.
    let is_split = |[first, second]: &[Cow<str>; 2]| {
        let is_boundary = |c: char| !c.is_numeric() && !matches!(c, '.' | '．');
        let start = trim_cell(first).rsplit(is_boundary).next().unwrap_or_default();
        let end = trim_cell(second).split(is_boundary).next().unwrap_or_default();
        is_number(format!("{start},{end}").trim_matches('.'), None)
    };
    // Each split moves digits of the amount to a later cell.
    let has_later_digits =
        cells.iter().skip(header.amount + 1).any(|cell| cell.contains(char::is_numeric));
    row.delimiter == Some(b',')
        && has_later_digits
        && cells.array_windows().take(header.amount + 1).any(is_split)
}
