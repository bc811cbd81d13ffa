//! Detects an unquoted comma inside a value, which gives another valid row with another amount:
//! `ADDRESS,4,200.50` has the amount 4 and the memo `200.50`.

use quorumpay_input::truncate_middle;

use crate::{
    amount::{DecimalSeparator, is_number},
    currency::{has_only_currency_affixes, split_affixes},
    error::{RowError, RowErrors},
    header::Header,
    row::{MAX_CELL_BYTES, Row, trim_cell},
};

const MONTH_PREFIXES: [&str; 12] =
    ["jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"];

/// The ambiguous rows of a file, and whether its other rows resolve them.
#[derive(Default)]
pub struct SplitValues {
    errors: RowErrors,
    has_unambiguous_row: bool,
    /// Whether the column after the amount is the memo, or a row has no number there or omits a cell.
    may_have_shifted_cells: bool,
}

impl SplitValues {
    pub fn add_row(&mut self, header: &Header, row: &Row, separator: Option<DecimalSeparator>) {
        match find_split_value(header, row, separator) {
            Some(text) => self.errors.push(row.number, RowError::SplitValue(text)),
            None => self.has_unambiguous_row = true,
        }
        self.may_have_shifted_cells = self.may_have_shifted_cells
            || header.memo == Some(header.amount + 1)
            || row.cells.len() < header.cell_count
            || !is_number(get_text(row, header.amount + 1), None);
    }

    /// Returns the ambiguous rows, unless the file shows that a numeric column follows the amount.
    pub fn into_errors(self) -> Option<RowErrors> {
        (self.may_have_shifted_cells || !self.has_unambiguous_row).then_some(self.errors)
    }
}

/// Returns two unquoted cells that also read as one value, if that reading has another amount.
pub fn find_split_value(
    header: &Header,
    row: &Row,
    separator: Option<DecimalSeparator>,
) -> Option<String> {
    // A split in or before the amount moves digits into the next column.
    let next_text = get_text(row, header.amount + 1);
    if row.delimiter != Some(b',') || !next_text.contains(char::is_numeric) {
        return None;
    }
    let has_next_amount =
        is_number(split_affixes(next_text).1, None) && has_only_currency_affixes(next_text, "");
    let is_split = |index: &usize| match *index == header.amount {
        true => is_split_number(row, *index, separator),
        false => {
            has_next_amount
                && *index != header.address
                && (is_split_number(row, *index, separator)
                    || is_split_date(row, *index)
                    || is_split_phrase(row, *index, header))
        }
    };
    let mut indexes = (0..=header.amount).filter(is_split).peekable();
    indexes.peek()?;
    let quoted_cells = list_quoted_cells(row);
    let index = indexes.find(|index| quoted_cells.get(*index..index + 2) == Some(&[false; 2]))?;
    let [first, second] =
        [index, index + 1].map(|index| String::from_utf8_lossy(&row.cells[index]));
    Some(truncate_middle(&format!("{first},{second}"), MAX_CELL_BYTES).into())
}

/// Returns whether the cell `index` ends with a number that the next one continues, with a group of
/// thousands or with cents.
fn is_split_number(row: &Row, index: usize, separator: Option<DecimalSeparator>) -> bool {
    // Digits of another script, as in `4,٢٠٠`, continue a number too, although no amount may have them.
    let read_continuation = |index| get_text(row, index).replace(char::is_numeric, "1");
    let (first, second) = (get_text(row, index), &read_continuation(index + 1));
    let (_, start, first_suffix) = split_affixes(first);
    let suffix = second.trim_start_matches(char::is_numeric);
    let digits = &second[..second.len() - suffix.len()];
    let is_joined = |end: &str, separator| is_number(&format!("{start},{end}"), separator);
    let has_number_end = |text: &str| has_only_currency_affixes(text, "");
    let is_continued = match digits.chars().count() {
        // `001-2027` and `101A` are references, but a memo may follow `200.50` or `200 `.
        3 => {
            is_joined(digits, separator.or(Some(DecimalSeparator::Point)))
                && (suffix.starts_with(['.', '．', '٫', ' '])
                    || !suffix.contains(char::is_numeric) && has_number_end(second))
        }
        1 | 2 => {
            // In India, groups of two digits precede the last one.
            let group = read_continuation(index + 2);
            !suffix.contains(char::is_numeric)
                && has_number_end(second)
                && (is_joined(digits, separator) || is_joined(&format!("{digits},{group}"), None))
        }
        _ => false,
    };
    is_continued && first_suffix.is_empty() && has_number_end(first)
}

/// Returns whether the cell `index` has a month and a day, and the next one is their year.
fn is_split_date(row: &Row, index: usize) -> bool {
    let is_year = |text: &str| text.parse().is_ok_and(|year: u16| (1900..2100).contains(&year));
    let has_month_and_day = || {
        let text = get_text(row, index).to_lowercase();
        let words = text.rsplit(|c: char| !c.is_alphanumeric()).take(3);
        let words = Vec::from_iter(words.take_while(|word| !is_year(word)));
        let is_month = |word: &&str| {
            MONTH_PREFIXES.iter().any(|prefix| word.starts_with(prefix))
                && (word.len() <= 5 || word.ends_with(['y', 'r']) || *word == "august")
        };
        // `31-May-27` has its year.
        let number_count = words.iter().filter(|word| word.starts_with(char::is_numeric)).count();
        words.iter().any(is_month) && (number_count == 1 || number_count == 2 && text.contains(' '))
    };
    is_year(get_text(row, index + 1)) && has_month_and_day()
}

/// Returns whether a space follows the comma after the cell `index`, as in `Smith, John`, although
/// none precedes the number after the amount.
fn is_split_phrase(row: &Row, index: usize, header: &Header) -> bool {
    let cell = &row.cells[index + 1];
    index + 1 != header.address
        && cell.strip_prefix(b" ") == Some(cell.trim_ascii())
        && !row.cells[header.amount + 1].starts_with(b" ")
}

/// Returns the trimmed cell `index`. It is empty if the cell is absent, too long or not UTF-8.
fn get_text(row: &Row, index: usize) -> &str {
    let cell = row.cells.get(index).filter(|cell| cell.len() <= MAX_CELL_BYTES);
    cell.and_then(|cell| str::from_utf8(cell).ok()).map_or("", trim_cell)
}

/// Returns for each cell of a comma-separated `row` whether it is quoted.
fn list_quoted_cells(row: &Row) -> Vec<bool> {
    let (mut reader, mut output) = (csv_core::Reader::new(), vec![0; row.source.len()]);
    let mut source = &row.source[row.source.iter().take_while(|byte| **byte == b'\n').count()..];
    let is_quoted = |_| {
        let is_quoted = source.starts_with(b"\"");
        source = &source[reader.read_field(source, &mut output).1..];
        is_quoted
    };
    (0..row.cells.len()).map(is_quoted).collect()
}
