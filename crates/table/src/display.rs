//! What a spreadsheet displays for a cell's stored value under its number format.

use std::panic::{UnwindSafe, catch_unwind};

use quorumpay_protocol::Amount;
use ssfmt::{DateSystem, FormatOptions, NumberFormat, ast::FormatPart};

use crate::{
    amount::{CellAmountError, DecimalSeparator, GROUP_SEPARATORS, parse_amount},
    currency::{extract_currency, has_negative_sign, has_only_currency_affixes},
    error::RowError,
};

/// The decimal digits that a binary floating-point number always preserves, and spreadsheets show.
const SIGNIFICANT_DIGITS: usize = 15;
/// From this value on, 15 significant digits end before the sixth decimal place.
const MIN_INEXACT_AMOUNT: f64 = 1e9;
/// From this value on, a spreadsheet has replaced the last digits of a typed integer with zeros.
const MIN_INEXACT_INTEGER: f64 = 1e15;
/// The binary error of a difference of two amounts below 2^26, and a hundredth of a base unit.
const MAX_BINARY_ERROR: f64 = 1e-8;
/// A format may round an amount to cents. One that changes it by more is likely a mistake.
const MAX_ROUNDING_ERROR: f64 = 0.005 + MAX_BINARY_ERROR;
/// Excel's limit of 255 characters, in UTF-8.
const MAX_CODE_BYTES: usize = 1020;
/// The serial number of the day after 9999-12-31, a spreadsheet's last date.
const DATE_LIMIT: f64 = 2_958_466.0;

/// A number format other than `General`.
pub struct CellFormat {
    code: String,
    /// `None` if this program cannot reproduce the format.
    parsed: Option<NumberFormat>,
    date_system: DateSystem,
}

impl CellFormat {
    /// Returns `None` for a format that displays the stored value.
    pub fn parse(full_code: &str, format_id: Option<u32>, date_system: DateSystem) -> Option<Self> {
        let code = &full_code[..full_code.floor_char_boundary(MAX_CODE_BYTES)];
        let is_complete = code.len() == full_code.len();
        let lowercase = code.to_lowercase();
        // Each computer displays these date formats in its own way, so they become ISO 8601.
        let code = match (format_id, lowercase.as_str()) {
            // `calamine` reports the built-in formats of East Asia and Thailand as `General`.
            (Some(id @ (27..=36 | 50..=81)), "general") => {
                return Some(Self { code: format!("number {id}"), parsed: None, date_system });
            }
            (_, "" | "general" | "@") => return None,
            (Some(14), _) => "yyyy-mm-dd",
            (Some(22), _) => "yyyy-mm-dd\\Thh:mm:ss",
            _ if lowercase.starts_with("[$-f800]") => "yyyy-mm-dd",
            _ => code,
        };
        let is_supported = is_complete && !has_foreign_date_names(code);
        let parsed = is_supported.then(|| call_formatter(|| NumberFormat::parse(code))).flatten();
        Some(Self { code: code.into(), parsed, date_system })
    }

    pub fn format_text(&self, text: &str) -> String {
        let sections = self.parsed.as_ref().map_or(&[][..], NumberFormat::sections);
        let section =
            sections.get(3).or(sections.last().filter(|last| last.has_text_placeholder()));
        let Some(section) = section else { return text.into() };
        let parts = section.parts.iter().map(|part| match part {
            FormatPart::TextPlaceholder | FormatPart::GeneralNumber => text,
            FormatPart::Literal(literal) | FormatPart::EscapedLiteral(literal) => literal,
            _ => "",
        });
        parts.collect()
    }

    fn format_number(&self, value: f64) -> Result<String, RowError> {
        // An empty first section hides the number; `ssfmt` reads it as `General`.
        if self.code.starts_with(';') {
            return Ok(String::new());
        }
        // A spreadsheet rounds the decimal 1.005 up; `ssfmt` rounds its binary value, 1.00499..., down.
        let value = round_to_significant_digits(value);
        // `ssfmt` misplaces or omits `General` beside a literal, so the digits become a literal too.
        if let Some(parsed) = &self.parsed
            && let Some(code) = replace_general(&self.code, &format!("\"{}\"", value.abs()))
        {
            let has_sign = value < 0.0 && parsed.sections().len() == 1;
            let (sign, value) = if has_sign { ("-", -value) } else { ("", value) };
            return call_formatter(|| NumberFormat::parse(&code))
                .and_then(|format| call_formatter(|| format.try_format(value, &Default::default())))
                .map(|text| format!("{sign}{text}"))
                .ok_or_else(|| RowError::UnsupportedFormat(self.code.clone()));
        }
        let value =
            if value.fract() == 0.0 { value } else { value.abs().next_up().copysign(value) };
        let options = FormatOptions { date_system: self.date_system, ..Default::default() };
        (self.parsed.as_ref())
            .filter(|format| !format.is_date_format() || (0.0..DATE_LIMIT).contains(&value))
            .and_then(|format| call_formatter(|| format.try_format(value, &options)))
            .ok_or_else(|| RowError::UnsupportedFormat(self.code.clone()))
    }
}

/// Replaces each keyword `General` in `code`. Returns `None` if it has none outside of literals.
fn replace_general(code: &str, replacement: &str) -> Option<String> {
    const KEYWORD: &str = "general";
    let (mut result, mut rest) = (String::new(), code);
    while let Some(first) = rest.chars().next() {
        let is_keyword =
            rest.get(..KEYWORD.len()).is_some_and(|word| word.eq_ignore_ascii_case(KEYWORD));
        let find_end = |delimiter| rest[1..].find(delimiter).map_or(rest.len(), |index| index + 2);
        let (token, next) = rest.split_at(match first {
            '"' => find_end('"'),
            '[' => find_end(']'),
            '\\' | '_' | '*' => rest.chars().take(2).map(char::len_utf8).sum(),
            _ if is_keyword => KEYWORD.len(),
            _ => first.len_utf8(),
        });
        result += if is_keyword { replacement } else { token };
        rest = next;
    }
    (result != code).then_some(result)
}

/// `ssfmt` panics on some malformed codes, such as `é]General`.
fn call_formatter<T, E>(call: impl FnOnce() -> Result<T, E> + UnwindSafe) -> Option<T> {
    catch_unwind(call).ok()?.ok()
}

/// Returns whether `code` shows names of months or days under a locale id other than English, `..09`.
fn has_foreign_date_names(code: &str) -> bool {
    let code = code.to_lowercase();
    let locale = code.split_once("[$-").and_then(|(_, rest)| rest.split_once(']'));
    locale.is_some_and(|(id, _)| !id.ends_with("09") && !id.starts_with("en"))
        && (code.contains("mmm") || code.contains("ddd"))
}

/// Returns the text that a numeric cell displays.
pub fn display_number(value: f64, format: Option<&CellFormat>) -> Result<String, RowError> {
    match format {
        _ if value.abs() >= MIN_INEXACT_INTEGER => Err(RowError::InexactNumber(value)),
        Some(format) => format.format_number(value),
        None => Ok(round_to_significant_digits(value).to_string()),
    }
}

/// The amount that a cell displays.
pub struct DisplayedAmount {
    pub amount: Amount,
    /// Empty if it displays none.
    pub currency: String,
    /// Whether its number format has rounded the stored value.
    pub is_rounded: bool,
}

/// Returns the amount that a numeric cell displays.
pub fn display_amount(
    value: f64,
    format: Option<&CellFormat>,
) -> Result<DisplayedAmount, RowError> {
    let stored = round_to_significant_digits(value);
    if stored != value && value >= MIN_INEXACT_AMOUNT {
        return Err(RowError::InexactNumber(value));
    }
    if stored < 0.0 {
        return Err(CellAmountError::Malformed(stored.to_string()).into());
    }
    let (mut amount, mut currency) = (stored, String::new());
    if let Some(format) = format.filter(|_| stored != 0.0) {
        let text = display_number(value, Some(format))?;
        currency = extract_currency(&text);
        let is_close =
            |number: &f64| *number > 0.0 && (number - stored).abs() <= MAX_ROUNDING_ERROR;
        amount = (extract_number(&text, stored < 1.0).filter(is_close))
            .ok_or_else(|| RowError::MisleadingFormat { stored, displayed: text.trim().into() })?;
        if has_negative_sign(&text) {
            return Err(RowError::DisplayedSign(text.trim().into()));
        }
        if !has_only_currency_affixes(&text, &format.code) {
            return Err(RowError::UnknownUnit(text.trim().into()));
        }
    }
    // Removes the binary error of a result such as 4200.1 - 4150, which is 50.1000000000004.
    let nearest: f64 = format!("{amount:.6}").parse().expect("a formatted number parses");
    let text =
        if (nearest - amount).abs() <= MAX_BINARY_ERROR { nearest } else { amount }.to_string();
    let is_rounded = (amount - stored).abs() > MAX_BINARY_ERROR;
    let amount = parse_amount(&text, Some(DecimalSeparator::Point))?;
    Ok(DisplayedAmount { amount, currency, is_rounded })
}

/// Returns the number in a text such as `Fr.1,200.50` or, if `is_below_one`, `$.50`.
fn extract_number(text: &str, is_below_one: bool) -> Option<f64> {
    let text = text.trim_end_matches(|c: char| !c.is_ascii_digit());
    let (prefix, digits) = text.split_at(text.find(|c: char| c.is_ascii_digit())?);
    let is_fraction = is_below_one && prefix.ends_with('.') && !digits.contains('.');
    let point = if is_fraction { "." } else { "" };
    let number = format!("{point}{}", digits.replace(',', "").replace(GROUP_SEPARATORS, ""));
    number.parse().ok().map(round_to_significant_digits)
}

fn round_to_significant_digits(value: f64) -> f64 {
    format!("{value:.*e}", SIGNIFICANT_DIGITS - 1).parse().expect("a formatted number parses")
}
