//! Detects missing quotation marks in a CSV row, which would change an amount or hide rows.

use std::ops::Range;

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
const YEARS: Range<u16> = 1900..2100;
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// Fails if a cell contains further rows, the address of the row in which it starts, or the end of the file.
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
    // The reader appends a line feed to the file.
    let is_open = row.cells.iter().next_back().is_some_and(|cell| cell.ends_with(b"\n"))
        && !row.source.ends_with(b"\n\"\n");
    if is_open || row.cells.iter().any(contains_rows) {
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
        let mut texts: Vec<_> = texts.iter().map(|text| trim_cell(text)).collect();
        if let Some(last) = texts.last_mut() {
            *last = strip_memo(last);
        }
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
        let number = numbers.find(|number| has_unquoted_cells(row, number))?;
        Some(String::from_utf8_lossy(&number).into())
    })
}

/// Finds an unquoted date such as `May 31, 2027`, whose year is in the amount's column, before a number.
pub fn find_split_date(header: &Header, row: &Row) -> Option<String> {
    let get_text = |index| str::from_utf8(row.cells.get(index)?).ok();
    let index = header.amount.checked_sub(1).filter(|index| *index != header.address)?;
    let year = get_text(header.amount).filter(|text| is_year(text))?;
    get_text(header.amount + 1).filter(|text| is_number(strip_currency(trim_cell(text)), None))?;
    // A space after every comma is the file's style, and no sign of a date.
    let day =
        get_text(index).filter(|text| match year.starts_with(' ') && !text.starts_with(' ') {
            true => is_month(text) || text.contains(|c: char| c.is_ascii_digit()),
            false => has_date_without_year(text),
        })?;
    let date = format!("{day},{year}");
    has_unquoted_cells(row, date.as_bytes()).then_some(date)
}

/// Returns whether the words after the last year of `text` include a month and a day or a range of days.
fn has_date_without_year(text: &str) -> bool {
    let words: Vec<_> = text.split_whitespace().rev().take_while(|word| !is_year(word)).collect();
    let is_month_name = |word: &&str| {
        let word = word.trim_matches(|c: char| !c.is_alphabetic()).to_lowercase();
        is_month(&word) && MONTHS.iter().any(|month| month.starts_with(&word))
    };
    // A month's first letters suffice in `Mayo 31`, but not in `Marketing 2 East`.
    let may_end_date = |word: &str| is_month(word) || !word.starts_with(char::is_alphabetic);
    let is_day = |day: &str| day.trim_end_matches(|c| "stndrh.".contains(c)).parse::<u8>().is_ok();
    words.iter().any(|word| word.split(['-', '–']).all(is_day))
        && (words.iter().any(is_month_name) || (is_month(text) && may_end_date(words[0])))
}

fn is_year(text: &str) -> bool {
    text.trim_start().parse().is_ok_and(|year| YEARS.contains(&year))
}

/// Returns whether the row's source has `joined_cells`, without a quotation mark or another delimiter.
fn has_unquoted_cells(row: &Row, joined_cells: &[u8]) -> bool {
    let offsets = memchr::memchr3_iter(b',', b'\r', b'\n', &row.source).map(|offset| offset + 1);
    offsets
        .chain([0])
        .filter_map(|offset| row.source[offset..].strip_prefix(joined_cells))
        .any(|rest| matches!(rest.first(), None | Some(b',' | b'\r' | b'\n')))
}

/// Removes the text after a group of three digits and its fraction, as in `200.50$ May salary`.
/// A reference such as `001-2027` or `123.456.789` is no such group.
fn strip_memo(text: &str) -> &str {
    let count_digits = |text: &str| text.bytes().take_while(u8::is_ascii_digit).count();
    if count_digits(text) != 3 {
        return text;
    }
    let decimal_count = text[3..].strip_prefix('.').map_or(0, count_digits);
    let (number, rest) = text.split_at(if decimal_count == 0 { 3 } else { 4 + decimal_count });
    let is_joiner = |c: char| c.is_alphabetic() || "-/._".contains(c);
    let is_reference = decimal_count != 2 && count_digits(rest.trim_start_matches(is_joiner)) > 0;
    if is_reference { text } else { number }
}

/// Removes what can be a currency: before the digits, a sign or a code such as `R$`, `usd` or `USDC`;
/// after them, any text but the month of a valid day.
fn strip_currency(text: &str) -> &str {
    let is_affix = |c: char| !c.is_ascii_digit() && c != ',';
    let (prefix, rest) = text.split_at(text.len() - text.trim_start_matches(is_affix).len());
    let (number, suffix) = rest.split_at(rest.trim_end_matches(is_affix).len());
    // `Euro 5,200` has thousands, unlike `Team 3,2000`.
    let has_thousands = number.contains(',') && is_number(number, Some(DecimalSeparator::Point));
    let longest_code = if has_mixed_case(prefix) && !has_thousands { "Usd" } else { "USDC" };
    let is_word = prefix.chars().filter(|c| c.is_alphabetic()).count() > longest_code.len();
    let is_invalid_day = number
        .rsplit(',')
        .next()
        .unwrap_or(number)
        .parse()
        .is_ok_and(|day: u8| !(1..=31).contains(&day));
    if is_word || is_month(prefix) || (is_month(suffix) && !is_invalid_day) { text } else { number }
}

fn has_mixed_case(text: &str) -> bool {
    text.contains(char::is_uppercase) && text.contains(char::is_lowercase)
}

fn is_month(text: &str) -> bool {
    let text = text.trim_start_matches(|c: char| !c.is_alphabetic()).to_lowercase();
    MONTHS.iter().any(|month| text.starts_with(&month[..3]))
}
