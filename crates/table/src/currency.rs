//! The currencies that a table names. Amounts are never converted, so all rows must name the same.

use iso_currency::Currency;
use quorumpay_input::truncate_middle;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

use crate::{
    error::{RowError, RowErrors},
    row::{MAX_CELL_BYTES, Row, trim_cell},
};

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
/// Common codes outside ISO 4217.
const OTHER_CODES: [&str; 14] = [
    "BNB", "BTC", "DAI", "ETH", "EURC", "LTC", "NIS", "RMB", "SAT", "SATS", "SOL", "USDC", "USDT",
    "XRP",
];
/// The letters beside a symbol that name its country, as in `R$` or `JP¥`.
const SYMBOL_QUALIFIERS: [&str; 23] = [
    "A", "AU", "BZ", "C", "CA", "CN", "E", "EC", "GH", "HK", "J", "JP", "MX", "N", "NT", "NZ", "R",
    "RD", "S", "SG", "TT", "U", "US",
];
/// The units that number formats display instead of a symbol, in lower case and without punctuation.
/// `K`, `L`, `M` and `T` are currencies too, but also multipliers.
const LOCAL_UNITS: &str = "br bs coin coins dh din dollar dollars euro euros fcfa fr ft gs kc km kn kr \
    ksh kč lei lekë lv q r rm rp rs s sfr tk tl tsh ush zl zł đ грн ден дин лв р руб сом тг שח \
    جم دإ دك رس رق ريال रु บาท 元 円 圓 원";
/// The last words of currencies' names, in lower case. Common personal names, such as `Mark`, are left out.
const CURRENCY_NAMES: &str = "baht bitcoin cedi dinar dirham dólar dollar ether euro forint franc \
    franken hryvnia koruna krona krone kronor kroner lira naira peso pfund pound quid reais real \
    renminbi ringgit riyal rouble ruble rupee rupiah sat satoshi shekel shilling sterling tenge \
    won yen yuan zloty złoty";
/// A column with one of these in its header has proper names, such as `Li Yuan` or `Ciudad Real`.
const PROPER_NAME_WORDS: [&str; 8] =
    ["beneficiary", "city", "employee", "name", "nom", "nombre", "payee", "recipient"];
/// A [`CandidateColumn`] is no longer read once other values outnumber its currencies by this much.
const MAX_EXCESS_COUNT: i64 = 100;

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

/// Returns whether `text` is a symbol such as `€` or `R$`, or a code such as `CHF` or `USDC`. Other
/// letters can scale an amount, as in `5K€`, `5 TEUR` or `5 cents`.
fn is_currency(text: &str) -> bool {
    let letters = text.trim_matches(|c| is_currency_symbol(c) && !matches!(c, '¢' | '￠'));
    let has_symbol = letters.len() < text.len();
    Currency::from_code(letters).is_some()
        || OTHER_CODES.contains(&letters)
        || (has_symbol && (letters.is_empty() || SYMBOL_QUALIFIERS.contains(&letters)))
}

/// Returns whether `text` is a currency in any letter case, or one of [`LOCAL_UNITS`].
fn is_currency_unit(text: &str) -> bool {
    let lowercase = text.to_lowercase();
    is_currency(&text.to_uppercase()) || LOCAL_UNITS.split(' ').any(|local| local == lowercase)
}

/// Returns whether `text` is a name such as `Yen`, `US Dollar` or `Swiss francs`.
fn is_currency_name(text: &str) -> bool {
    let lowercase = text.to_lowercase();
    let words = Vec::from_iter(lowercase.split([' ', '-']).filter(|word| !word.starts_with('(')));
    let is_name = |word: &&str| {
        let singular = word.strip_suffix('s');
        CURRENCY_NAMES.split(' ').any(|name| name == *word || Some(name) == singular)
    };
    words.len() <= 3 && !text.contains(char::is_numeric) && words.last().is_some_and(is_name)
}

/// Returns whether `text` has the form of a date, unlike a currency with its rate, as in `EUR (rate 1.08)`.
pub fn is_date_text(text: &str) -> bool {
    let numbers = text.split(|c: char| !c.is_ascii_digit()).filter(|number| !number.is_empty());
    let mut words = text.split(|c: char| !c.is_alphabetic() && !is_currency_symbol(c));
    numbers.count() > 1 && !words.any(|word| is_currency_unit(word) || is_currency_name(word))
}

/// Returns whether the text around the digits of a displayed amount marks it as negative.
pub fn has_negative_sign(text: &str) -> bool {
    let (prefix, _, suffix) = split_affixes(text);
    let is_dash = |c: char| c == '−' || c.general_category() == GeneralCategory::DashPunctuation;
    // `250.-`, `250,--`, `250:-` and `250/-` are whole amounts.
    let suffix = match suffix.strip_prefix(['.', ',', ':', '/']) {
        Some(rest) => rest.trim_start_matches(is_dash),
        None => suffix,
    };
    let is_enclosed = |(open, close): &(char, char)| {
        prefix.rfind(*open) > prefix.rfind(*close) && suffix.contains(*close)
    };
    prefix.chars().chain(suffix.chars()).any(|c| is_dash(c) || matches!(c, '▲' | '△'))
        || [('(', ')'), ('（', '）'), ('<', '>')].iter().any(is_enclosed)
}

/// Returns whether the letters and symbols on each side of the digits of `text` are a currency. `text`
/// is an amount under the number format `code`, whose tag such as `[$Ksh-441]` can name any other unit.
pub fn has_only_currency_affixes(text: &str, code: &str) -> bool {
    let (prefix, _, suffix) = split_affixes(text);
    let is_tagged = |unit: &str| {
        let mut tags = code.split("[$").skip(1).filter_map(|rest| rest.split(['-', ']']).next());
        !unit.contains(is_currency_symbol) && tags.any(|tag| extract_currency(tag) == unit)
    };
    [prefix, suffix]
        .map(extract_currency)
        .iter()
        .all(|unit| unit.is_empty() || is_currency_unit(unit) || is_tagged(unit))
}

/// Removes from `text` a currency before or after its digits.
pub fn strip_currency(text: &str) -> &str {
    let (prefix, number, suffix) = split_affixes(text);
    let is_valid = |affix: &str| affix.is_empty() || is_currency(trim_cell(affix));
    if is_valid(prefix) && is_valid(suffix) { number } else { text }
}

/// Returns the letters and currency symbols around the digits of a displayed amount.
pub fn extract_currency(text: &str) -> String {
    let (prefix, _, suffix) = split_affixes(text);
    let characters = prefix.chars().chain(suffix.chars());
    characters.filter(|c| c.is_alphabetic() || is_currency_symbol(*c)).collect()
}

/// Splits `text` before its first digit and after its last.
pub fn split_affixes(text: &str) -> (&str, &str, &str) {
    let is_affix = |c: char| !matches!(c, '0'..='9' | '０'..='９');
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

/// A column whose header names no currency. It is a currency column if most of its values are currencies.
pub struct CandidateColumn {
    index: usize,
    name: String,
    has_proper_names: bool,
    currency: ColumnCurrency,
    /// The number of other values minus the number of currencies.
    excess_count: i64,
    errors: RowErrors,
}

impl CandidateColumn {
    pub fn new(index: usize, name: String) -> Self {
        let (currency, errors) = Default::default();
        let label = name.to_lowercase();
        let has_word = |words: &[&str]| {
            label.split(|c: char| !c.is_alphabetic()).any(|word| words.contains(&word))
        };
        let has_proper_names = has_word(&PROPER_NAME_WORDS) && !has_word(&HEADERS);
        Self { index, name, has_proper_names, currency, excess_count: 0, errors }
    }

    /// Returns whether later rows are still needed.
    pub fn add_row(&mut self, row: &Row) -> bool {
        let text = String::from_utf8_lossy(row.cells.get(self.index).unwrap_or_default());
        let text = truncate_middle(trim_cell(&text), MAX_CELL_BYTES);
        if !text.is_empty() {
            // Mixed case is a name such as `Bob`, and not the code `BOB`.
            let is_lowercase = !text.contains(char::is_uppercase);
            let is_match =
                is_currency(&text) || (is_lowercase && is_currency(&text.to_uppercase()));
            self.excess_count += match is_match {
                true => -1,
                // The list of names is incomplete, so one of them outweighs an unknown value.
                false if !self.has_proper_names && is_currency_name(&text) => -2,
                false => 1,
            };
            if let Err(error) = self.currency.check_row(row.number, &text) {
                let error = RowError::InCurrencyColumn(error.into(), self.name.clone());
                self.errors.push(row.number, error);
            }
        }
        self.excess_count < MAX_EXCESS_COUNT
    }

    /// Returns the rows that differ from the first, if this is a currency column and has such rows.
    pub fn into_errors(self) -> Option<RowErrors> {
        (self.excess_count < 0 && self.errors.count > 0).then_some(self.errors)
    }
}
