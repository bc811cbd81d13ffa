//! Detects missing quotation marks in a CSV row, which would change an amount or hide rows.

use quorumpay_protocol::AddressPrefix;

use super::{
    amount::{DecimalSeparator, is_number},
    delimited::DELIMITERS,
    error::RowError,
    header::Header,
    row::{MAX_CELL_BYTES, Row, is_address, is_blank, trim_cell},
};

/// The largest amount has seven groups in the Indian notation.
const MAX_NUMBER_CELLS: usize = 7;
const MONTH_PREFIXES: [&str; 12] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];

/// Fails if a cell contains further rows, or the address of the row in which it starts.
pub fn check_quotes(row: &Row, prefix: AddressPrefix) -> Result<(), RowError> {
    let contains_rows = |cell: &[u8]| {
        let Some(offset) = memchr::memchr(b'\n', cell) else { return false };
        let mut fields = cell[..offset].split(|byte| DELIMITERS.contains(byte));
        let continuation = String::from_utf8_lossy(&cell[offset..]);
        let mut words = continuation.split(|c: char| !c.is_alphanumeric());
        !is_address(cell, prefix)
            && (fields.any(|field| is_address(field, prefix))
                || words.any(|word| prefix.parse_address(word).is_ok()))
    };
    if row.cells.iter().any(contains_rows) { Err(RowError::UnclosedQuote) } else { Ok(()) }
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

/// Finds unquoted cells that also read as one number with commas, if that changes the amount.
/// Spaces around the commas and a currency around the number do not matter.
pub fn find_split_number(
    header: &Header,
    row: &Row,
    separator: Option<DecimalSeparator>,
) -> Option<String> {
    let get_cell = |index| row.cells.get(index).filter(|cell| cell.len() <= MAX_CELL_BYTES);
    // A split before the address makes that invalid, unless the row omits the cell after the amount.
    let (first_start, separator) = match header.amount < header.address {
        true => (header.amount, separator.or(Some(DecimalSeparator::Point))),
        false => (header.address + 1, separator),
    };
    let is_numeric = |cells: &[&[u8]]| {
        let texts: Vec<_> = cells.iter().map(|cell| String::from_utf8_lossy(cell)).collect();
        let texts: Vec<_> = texts.iter().map(|text| strip_memo(trim_cell(text))).collect();
        is_number(strip_currency(&texts.join(",")), separator)
    };
    // A split in or before the amount moves digits into the next column.
    let next_cell = get_cell(header.amount + 1).filter(|cell| is_numeric(&[cell]))?;
    // `USD 100` is an amount beside `USD 5,200`, but `INV 100` is a memo.
    let code = next_cell.trim_ascii().split(|byte| !byte.is_ascii_alphabetic()).next()?;
    (first_start..=header.amount).find_map(|start| {
        get_cell(start).filter(|cell| cell.trim_ascii().starts_with(code))?;
        let cells: Vec<_> = (start..start + MAX_NUMBER_CELLS).map_while(get_cell).collect();
        let candidates = (2..=cells.len()).map(|cell_count| &cells[..cell_count]);
        let mut numbers =
            candidates.filter(|cells| is_numeric(cells)).map(|cells| cells.join(&b','));
        // A quotation mark or another delimiter between the cells makes the source differ.
        let number = numbers.find(|number| memchr::memmem::find(&row.source, number).is_some())?;
        Some(String::from_utf8_lossy(&number).into())
    })
}

/// Removes the words after a group of three digits, as in `200.50 May salary`.
fn strip_memo(text: &str) -> &str {
    let word = text.split_whitespace().next().unwrap_or_default();
    let is_group = word.bytes().take_while(u8::is_ascii_digit).count() == 3;
    if is_group && is_number(word, None) { word } else { text }
}

/// Removes what can be a currency: before the digits, a sign or a code such as `R$`, `usd` or `USDC`;
/// after them, any text but the name of a month.
fn strip_currency(text: &str) -> &str {
    let is_affix = |c: char| !c.is_ascii_digit() && c != ',';
    let (prefix, rest) = text.split_at(text.len() - text.trim_start_matches(is_affix).len());
    let (number, suffix) = rest.split_at(rest.trim_end_matches(is_affix).len());
    let is_month = |affix: &str| {
        let affix = affix.trim_start_matches(|c: char| !c.is_alphabetic()).to_lowercase();
        MONTH_PREFIXES.iter().any(|month| affix.starts_with(month))
    };
    let is_word = prefix.chars().filter(|c| c.is_alphabetic()).count() > "USDC".len();
    if is_word || is_month(prefix) || is_month(suffix) { text } else { number }
}
