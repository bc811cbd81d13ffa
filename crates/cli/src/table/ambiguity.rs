//! Finds the rows of a CSV file whose amount depends on whether an unquoted comma ends a cell.
//!
//! A row may omit its last cells, so an unquoted comma in a value need not cause an extra cell. A row
//! is ambiguous if joining the cells at commas that can be inside a value leaves another amount in
//! the amount's column. Every number can be money unless it is recognized as a date or an identifier,
//! so a word that the lists below lack does not hide a split number.

use std::{
    collections::HashSet,
    hash::{DefaultHasher, Hash, Hasher},
    ops::Range,
};

use quorumpay_service::truncate_middle;

use super::{
    amount::{DecimalSeparator, is_number},
    header::Header,
    row::{MAX_CELL_BYTES, Row, trim_cell},
};

/// The largest amount has seven groups in the Indian notation.
const MAX_NUMBER_CELLS: usize = 7;
/// As in `USDC` and `Euro`.
const MAX_CURRENCY_LETTERS: usize = 4;
const YEARS: Range<u16> = 1900..2100;
const MONTH_NAMES: &str =
    "january february march april may june july august september october november december";
const PERIOD_LABELS: [&str; 4] = ["q", "w", "wk", "week"];
const IDENTIFIER_LABELS: [&str; 9] =
    ["emp", "id", "inv", "invoice", "no", "nr", "po", "ref", "team"];
/// What connects the parts of an identifier such as `2027-05` or `17/3`.
const IDENTIFIER_SEPARATORS: [char; 4] = ['-', '/', ':', '_'];

/// Adjacent cells that can also be one value.
pub struct Ambiguity {
    pub text: String,
    /// Whether it is the amount with its thousands or cents, which no other row can resolve.
    is_split_amount: bool,
}

/// Collects the ambiguous rows of a file, and the rows that can resolve them.
#[derive(Default)]
pub struct AmbiguityResolver {
    /// With the number and the layout hash of each.
    ambiguous_rows: Vec<(u64, u64, Ambiguity)>,
    unambiguous_layouts: HashSet<u64>,
    has_short_row: bool,
}

impl AmbiguityResolver {
    /// Takes each valid payment.
    pub fn add_row(&mut self, header: &Header, row: &Row, ambiguity: Option<Ambiguity>) {
        self.has_short_row |= row.cells.len() < header.cell_count;
        let layout = hash_layout(header, row);
        match ambiguity {
            Some(ambiguity) => self.ambiguous_rows.push((row.number, layout, ambiguity)),
            None => _ = self.unambiguous_layouts.insert(layout),
        }
    }

    /// Returns the number and the ambiguous text of each unresolved row. A row is resolved if no row
    /// omits a cell, as in a file that a program wrote, and an unambiguous row has its layout.
    pub fn into_unresolved_rows(self) -> impl Iterator<Item = (u64, String)> {
        self.ambiguous_rows.into_iter().filter_map(move |(row_number, layout, ambiguity)| {
            let is_resolved = !ambiguity.is_split_amount
                && !self.has_short_row
                && self.unambiguous_layouts.contains(&layout);
            (!is_resolved).then_some((row_number, ambiguity.text))
        })
    }
}

/// Hashes the type of each cell after the address: empty, integer, decimal, or text with or without a
/// digit at either end. Before the amount, the format of a trailing number counts too, so that
/// `$5,000.00` differs from `$5`. Of the amount, only a leading space counts.
fn hash_layout(header: &Header, row: &Row) -> u64 {
    let mut hasher = DefaultHasher::new();
    for (index, cell) in row.cells.iter().enumerate().skip(header.address + 1) {
        if index == header.amount {
            cell.starts_with(b" ").hash(&mut hasher);
            continue;
        }
        let cell = cell.trim_ascii();
        let is_integer = cell.iter().all(u8::is_ascii_digit);
        let has_letter = cell.iter().any(u8::is_ascii_alphabetic);
        let ends = [cell.first(), cell.last()].map(|byte| byte.map(u8::is_ascii_digit));
        (is_integer, has_letter, ends).hash(&mut hasher);
        if index < header.amount {
            let number = cell.iter().rev().take_while(|byte| b"0123456789.,".contains(byte));
            number.for_each(|byte| byte.is_ascii_digit().hash(&mut hasher));
        }
    }
    hasher.finish()
}

pub fn find_ambiguity(
    header: &Header,
    row: &Row,
    separator: Option<DecimalSeparator>,
) -> Option<Ambiguity> {
    // Every other reading takes digits from a later cell.
    row.cells.iter().skip(header.amount + 1).flatten().find(|byte| byte.is_ascii_digit())?;
    let cells = Vec::from_iter(row.cells.iter().map(String::from_utf8_lossy));
    let cells = Vec::from_iter(cells.iter().map(|cell| &**cell));
    let build_ambiguity = |index: usize, is_split_amount| {
        let text = cells[index..=index + 1].join(",");
        Ambiguity { text: truncate_middle(&text, MAX_CELL_BYTES).into(), is_split_amount }
    };

    // Before the address, a split needs an omitted cell in the middle, so only thousands count.
    let amount_separator =
        separator.or((header.amount < header.address).then_some(DecimalSeparator::Point));
    if let Some(number) = join_number(&cells[header.amount..], amount_separator)
        && is_unquoted_comma(row, header.amount)
    {
        return Some(build_ambiguity(header.amount, has_thousands_or_cents(&number)));
    }

    // Each joined comma moves the amount by one cell. One before the address would move that too.
    let mut first_index = None;
    let mut last_amount_index = header.amount;
    for index in header.address + 1..cells.len().saturating_sub(2) {
        if index >= last_amount_index {
            break;
        }
        // Any two integers also read as one decimal number, so that needs the next cell's currency.
        let currency = cells[index + 2].trim_start().split(|c: char| !c.is_alphabetic()).next()?;
        let is_split_number = join_number(&cells[index..], separator).is_some_and(|number| {
            has_thousands_or_cents(&number)
                || (resembles_amount(cells[index]) && cells[index].contains(currency))
        });
        if (is_split_number || is_split_text(cells[index], cells[index + 1]))
            && is_unquoted_comma(row, index)
        {
            first_index.get_or_insert(index);
            last_amount_index += 1;
        }
        if (header.amount + 1..=last_amount_index).contains(&(index + 2))
            && resembles_amount(cells[index + 2])
        {
            return Some(build_ambiguity(first_index?, false));
        }
    }
    None
}

/// Returns whether a comma separates the cell `index` from the next, and neither is quoted.
fn is_unquoted_comma(row: &Row, index: usize) -> bool {
    let fields = row.source.split(|byte| matches!(byte, b',' | b'\n'));
    fields
        .clone()
        .zip(fields.skip(1))
        .any(|pair| pair == (&row.cells[index], &row.cells[index + 1]))
}

/// Returns the shortest number that starts at the end of the first of `cells`, and continues after it.
fn join_number(cells: &[&str], separator: Option<DecimalSeparator>) -> Option<String> {
    let mut number = find_trailing_number(trim_cell(cells[0]))?.to_owned();
    for cell in cells.iter().take(MAX_NUMBER_CELLS).skip(1) {
        number.extend([",", find_leading_number(trim_cell(cell))?]);
        if is_number(&number, separator) {
            return Some(number);
        }
    }
    None
}

fn has_thousands_or_cents(number: &str) -> bool {
    is_number(number, Some(DecimalSeparator::Point))
        || number.rsplit_once(',').is_some_and(|(_, fraction)| fraction.len() <= 2)
}

/// Returns whether two cells can be a date such as `May 31,2027`, or a phrase such as `Smith, John`.
fn is_split_text(left: &str, right: &str) -> bool {
    let has_space = right.starts_with(' ');
    let right = trim_cell(right);
    if is_year(right) {
        let mut words = left.split(|c: char| c.is_whitespace() || c.is_ascii_digit() || c == '.');
        let digit_count = left.bytes().filter(u8::is_ascii_digit).count();
        return has_space || (matches!(digit_count, 1..=2) && words.any(is_period));
    }
    has_space && !(right.contains('.') && is_number(right, None))
}

/// Returns whether `cell` starts with money, with or without a currency.
fn resembles_amount(cell: &str) -> bool {
    let (prefix, rest) = cell.split_at(cell.find(|c: char| c.is_ascii_digit()).unwrap_or(0));
    prefix.chars().filter(|c| c.is_alphabetic()).count() <= MAX_CURRENCY_LETTERS
        && !is_identifier_prefix(prefix)
        && find_leading_number(trim_cell(rest)).is_some()
}

/// Returns the number at the end of `text`, unless it is part of a date or an identifier.
fn find_trailing_number(text: &str) -> Option<&str> {
    let prefix = text.trim_end_matches(is_digit_or_point);
    let number = text[prefix.len()..].trim_start_matches('.');
    (is_number(number, None) && !is_identifier_prefix(prefix)).then_some(number)
}

/// Returns the number at the start of `text`, unless it is part of a date or an identifier.
fn find_leading_number(text: &str) -> Option<&str> {
    if is_number(text, None) && !text.contains(char::is_whitespace) {
        return Some(text);
    }
    let suffix = text.trim_start_matches(is_digit_or_point);
    let number = text[..text.len() - suffix.len()].trim_end_matches('.');
    let has_cents = number.split_once('.').is_some_and(|(_, fraction)| fraction.len() == 2);
    let next_part = suffix
        .trim_start_matches(|c: char| c.is_alphabetic() || IDENTIFIER_SEPARATORS.contains(&c));
    let is_identifier = !has_cents && next_part.starts_with(|c: char| c.is_ascii_digit());
    let next_word = suffix.split(|c: char| !c.is_alphanumeric()).find(|word| !word.is_empty());
    let is_day = number.len() <= 2 && matches!(number.parse(), Ok(1..=31u8));
    let is_date = is_year(number) || (is_day && next_word.is_some_and(is_month));
    (is_number(number, None) && !is_identifier && !is_date).then_some(number)
}

/// Returns whether a number after `prefix` is a date or an identifier, as after `May `, `#` or `2027-`.
fn is_identifier_prefix(prefix: &str) -> bool {
    let word = prefix.rsplit(|c: char| !c.is_alphanumeric()).find(|word| !word.is_empty());
    let Some((word, (_, gap))) = word.and_then(|word| Some((word, prefix.rsplit_once(word)?)))
    else {
        return prefix.ends_with('#');
    };
    let is_label =
        is_period(word) || IDENTIFIER_LABELS.iter().any(|label| word.eq_ignore_ascii_case(label));
    let follows_digit = word.ends_with(|c: char| c.is_ascii_digit());
    let is_exponent = word.starts_with(|c: char| c.is_ascii_digit()) && word.ends_with(['e', 'E']);
    gap.ends_with('#')
        || (is_exponent && matches!(gap, "+" | "-"))
        || (follows_digit && gap.strip_prefix(IDENTIFIER_SEPARATORS) == Some(""))
        || (is_label && matches!(gap, "" | " " | "-" | "." | ". "))
}

fn is_digit_or_point(character: char) -> bool {
    character.is_ascii_digit() || character == '.'
}

fn is_year(text: &str) -> bool {
    text.parse().is_ok_and(|year| YEARS.contains(&year))
}

/// Returns whether `word` is an English month, or its first three or more letters.
fn is_month(word: &str) -> bool {
    let word = word.to_ascii_lowercase();
    word.len() >= 3 && MONTH_NAMES.split(' ').any(|name| name.starts_with(&word))
}

fn is_period(word: &str) -> bool {
    is_month(word) || PERIOD_LABELS.iter().any(|label| word.eq_ignore_ascii_case(label))
}
