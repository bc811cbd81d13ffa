//! The currencies that a table names. Amounts are never converted, so all rows must name the same.

use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

use super::{error::RowError, row::trim_cell};

/// A header with one of these words names a currency column.
const HEADER_WORDS: [&str; 10] = [
    "ccy",
    "devise",
    "divisa",
    "moeda",
    "moneda",
    "valuta",
    "waehrung",
    "waluta",
    "währung",
    "currencies",
];
/// These name one only as the whole header, unlike `Asset number` or `Card token`.
const HEADERS: [&str; 6] = ["asset", "coin", "cur", "curr", "denomination", "token"];

/// Takes a normalized header.
pub fn is_currency_header(label: &str) -> bool {
    label.contains("currency")
        || HEADERS.contains(&label)
        || label.split(|c: char| !c.is_alphabetic()).any(|word| HEADER_WORDS.contains(&word))
}

/// Returns whether the numbers under `label` are ISO 4217 codes, unlike those under `currency rate`.
pub fn has_numeric_codes(label: &str) -> bool {
    matches!(label, "currency" | "ccy") || label.ends_with("code")
}

/// Removes from `text` a currency before or after its digits: a symbol such as `€` or `R$`, or a
/// code such as `CHF` or `USDC`. Other words can scale the amount, as in `5k` or `5 cents`, and stay.
pub fn strip_currency(text: &str) -> &str {
    let is_currency = |affix: &str| {
        let affix = trim_cell(affix);
        let letters = affix.trim_matches(|c| is_currency_symbol(c) && c != '¢');
        let letter_counts = if letters.len() == affix.len() { 3..=4 } else { 0..=3 };
        letter_counts.contains(&letters.len()) && letters.bytes().all(|b| b.is_ascii_uppercase())
    };
    let (prefix, number, suffix) = split_affixes(text);
    let is_valid = |affix: &str| affix.is_empty() || is_currency(affix);
    if is_valid(prefix) && is_valid(suffix) { number } else { text }
}

/// Returns the letters and currency symbols around the digits of a displayed amount.
pub fn extract_currency(text: &str) -> String {
    let (prefix, _, suffix) = split_affixes(text);
    let characters = prefix.chars().chain(suffix.chars());
    characters.filter(|c| c.is_alphabetic() || is_currency_symbol(*c)).collect()
}

/// Splits `text` before its first digit and after its last.
fn split_affixes(text: &str) -> (&str, &str, &str) {
    let is_affix = |c: char| !c.is_ascii_digit();
    let (prefix, rest) = text.split_at(text.len() - text.trim_start_matches(is_affix).len());
    let (number, suffix) = rest.split_at(rest.trim_end_matches(is_affix).len());
    (prefix, number, suffix)
}

fn is_currency_symbol(character: char) -> bool {
    character.general_category() == GeneralCategory::CurrencySymbol
}

/// The currency of one column, which its first row determines. The empty string means none.
#[derive(Clone, Default)]
pub struct ColumnCurrency {
    first: Option<(u64, String)>,
}

impl ColumnCurrency {
    /// Fails if `currency` differs from the first row's in more than its spelling.
    pub fn check_row(&mut self, row_number: u64, currency: &str) -> Result<(), RowError> {
        let normalize_currency =
            || String::from_iter(currency.trim_end_matches('.').nfkc()).to_uppercase();
        let (first_row, expected) =
            self.first.get_or_insert_with(|| (row_number, normalize_currency()));
        if currency == expected || normalize_currency() == *expected {
            return Ok(());
        }
        let (actual, expected) = (currency.into(), expected.clone());
        Err(RowError::MixedCurrencies { actual, expected, first_row: *first_row })
    }

    pub fn into_name(self) -> Option<String> {
        self.first.map(|(_, name)| name).filter(|name| !name.is_empty())
    }
}
