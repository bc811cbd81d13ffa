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

/// Bounds the work for a row with very many cells.
const MAX_CHECKED_COLUMNS: usize = 256;

/// The ambiguous rows of a file, and whether its other rows resolve them.
#[derive(Default)]
pub struct SplitValues {
    errors: RowErrors,
    has_unambiguous_row: bool,
    /// Whether the column after the amount is the memo, or a row has no number there or omits a cell.
    may_have_shifted_cells: bool,
    /// The columns before the amount, up to [`MAX_CHECKED_COLUMNS`], from the nearest.
    columns: Vec<PrecedingColumn>,
}

#[derive(Default)]
struct PrecedingColumn {
    /// The cells with a number, less those with other text.
    number_surplus: i64,
    /// They are errors if the column has numbers, by its header or in at least half of the rows.
    split_names: RowErrors,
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
        self.columns.resize_with(header.amount.min(MAX_CHECKED_COLUMNS), Default::default);
        let name_index = find_split_name(header, row);
        for (index, column) in (0..header.amount).rev().zip(&mut self.columns) {
            column.number_surplus += match get_text(row, index) {
                "" => 0,
                text if is_amount(text) => 1,
                _ => -1,
            };
            if name_index == Some(index) {
                column
                    .split_names
                    .push(row.number, RowError::SplitValue(join_cells(row, index - 1)));
            }
        }
    }

    /// Returns the ambiguous rows, unless the file shows that a numeric column follows the amount.
    pub fn into_errors(self, header: &Header) -> Vec<RowErrors> {
        let columns = (0..header.amount).rev().zip(self.columns).filter(|(index, column)| {
            column.number_surplus >= 0 || header.money_columns.contains(index)
        });
        let errors =
            (self.may_have_shifted_cells || !self.has_unambiguous_row).then_some(self.errors);
        errors.into_iter().chain(columns.map(|(_, column)| column.split_names)).collect()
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
    let quoted_cells = row.list_quoted_cells();
    let index = indexes.find(|index| quoted_cells.get(*index..index + 2) == Some(&[false; 2]))?;
    Some(join_cells(row, index))
}

/// Returns whether `text` is a number with at most a currency sign, unlike `Net 30` or `Floor 2`.
fn is_amount(text: &str) -> bool {
    is_number(split_affixes(text).1, None) && !text.contains(char::is_alphabetic)
}

fn join_cells(row: &Row, index: usize) -> String {
    let [first, second] =
        [index, index + 1].map(|index| String::from_utf8_lossy(&row.cells[index]));
    truncate_middle(&format!("{first},{second}"), MAX_CELL_BYTES).into()
}

/// Returns the index of the last cell before the amount that is no number, if it may be the second part of a
/// name such as `Smith,John`, which has moved the amount into the next column.
fn find_split_name(header: &Header, row: &Row) -> Option<usize> {
    let has_number = |index| is_number(split_affixes(get_text(row, index)).1, None);
    let is_name = |index| {
        let text = get_text(row, index);
        text.contains(char::is_alphabetic) && !text.contains(|c: char| c.is_numeric() || c == '/')
    };
    (row.delimiter == Some(b',') && has_number(header.amount + 1)).then_some(())?;
    let index = (1..header.amount).rev().find(|index| !has_number(*index))?;
    let is_split = is_name(index - 1)
        && is_name(index)
        && row.list_quoted_cells().get(index - 1..=index) == Some(&[false; 2]);
    is_split.then_some(index)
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
