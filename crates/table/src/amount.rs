//! Amounts as spreadsheets write them: `1234.5`, `1,234.50`, `1.234,50`, `1 234,50`, `1'234.50`,
//! `5e-05`, `$1,234.50`.

use quorumpay_protocol::{Amount, AmountError};

use crate::currency::strip_currency;

/// Characters that can only separate groups of digits.
pub const GROUP_SEPARATORS: [char; 5] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}'];

/// The character before an amount's fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DecimalSeparator {
    #[value(alias = ".")]
    Point,
    #[value(alias = ",")]
    Comma,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CellAmountError {
    #[error(
        "amount {text:?} is ambiguous: it is {with_point} with a decimal point and {with_comma} \
         with a decimal comma; pass --decimal-separator point or --decimal-separator comma"
    )]
    Ambiguous { text: String, with_point: Amount, with_comma: Amount },
    #[error(
        "amount {0:?} is not an unsigned number with all of its digits, and at most a currency such as $ or USD"
    )]
    Malformed(String),
    #[error("amount {0:?} does not fit the given --decimal-separator")]
    WrongSeparator(String),
    #[error(transparent)]
    OutOfRange(AmountError),
}

/// Parses `text` with `separator` or, without one, with whichever separator alone fits it. It never
/// decides by other rows or by the delimiter.
pub fn parse_amount(
    text: &str,
    separator: Option<DecimalSeparator>,
) -> Result<Amount, CellAmountError> {
    use DecimalSeparator::{Comma, Point};
    let narrowed =
        (!text.is_ascii()).then(|| String::from_iter(text.chars().map(narrow_character)));
    let number = strip_currency(narrowed.as_deref().unwrap_or(text));
    let with_point = parse_with_separators(number, '.', ',');
    let with_comma = parse_with_separators(number, ',', '.');
    let amount = match (separator, with_point, with_comma) {
        (_, None, None) => return Err(CellAmountError::Malformed(text.into())),
        (None, Some(Ok(with_point)), Some(Ok(with_comma))) if with_point != with_comma => {
            return Err(CellAmountError::Ambiguous { text: text.into(), with_point, with_comma });
        }
        (None | Some(Point), Some(amount), _) | (None | Some(Comma), _, Some(amount)) => amount,
        (Some(_), ..) => return Err(CellAmountError::WrongSeparator(text.into())),
    };
    amount.map_err(CellAmountError::OutOfRange)
}

/// Maps the full-width forms of East Asian keyboards to ASCII. NFKC would also read `5²` as 52.
fn narrow_character(character: char) -> char {
    match character {
        '！'..='～' => char::from((u32::from(character) - 0xfee0) as u8),
        _ => character,
    }
}

/// Returns whether `text` has the form of an amount, whatever its size and precision.
pub fn is_number(text: &str, separator: Option<DecimalSeparator>) -> bool {
    use CellAmountError::{Malformed, WrongSeparator};
    !matches!(parse_amount(text, separator), Err(Malformed(_) | WrongSeparator(_)))
}

/// Returns `None` if `text` is not a number in this convention.
fn parse_with_separators(
    text: &str,
    decimal_separator: char,
    group_separator: char,
) -> Option<Result<Amount, AmountError>> {
    let expanded = expand_exponent(text, decimal_separator);
    let text = expanded.as_deref().unwrap_or(text);
    let (integer, fraction) = text.split_once(decimal_separator).unwrap_or((text, "0"));
    let is_separator = |c: &char| *c == group_separator || GROUP_SEPARATORS.contains(c);
    let separator = integer.chars().find(is_separator).unwrap_or(group_separator);
    let groups: Vec<&str> = integer.split(separator).collect();
    let is_number = |part: &&str| !part.is_empty() && part.bytes().all(|b| b.is_ascii_digit());
    if !is_number(&fraction) || !groups.iter().all(is_number) {
        return None;
    }
    if let [first, middle @ .., last] = &groups[..] {
        // Groups have three digits or, in India, two before the last group.
        let has_width = |width| first.len() <= width && middle.iter().all(|g| g.len() == width);
        if first.starts_with('0') || last.len() != 3 || !(has_width(3) || has_width(2)) {
            return None;
        }
    }
    let fraction = fraction.trim_end_matches('0');
    Some(format!("{}.{fraction:0<1}", groups.concat()).parse())
}

/// Rewrites `1.5e-05` as `0.000015`. Digits that end before the units stay an error, because a
/// spreadsheet exports `123456789012` as `1.23457E+11`.
fn expand_exponent(text: &str, decimal_separator: char) -> Option<String> {
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let (integer, fraction) = mantissa.split_once(decimal_separator).unwrap_or((mantissa, ""));
    let exponent = exponent.parse::<i8>().ok()?;
    if integer.len() != 1 || !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let shift = usize::from(exponent.unsigned_abs());
    if exponent < 0 {
        return Some(format!("0{decimal_separator}{integer:0>shift$}{fraction}"));
    }
    let (shifted, fraction) = fraction.split_at_checked(shift)?;
    Some(format!("{integer}{shifted}{decimal_separator}{fraction}0"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unambiguous_amounts_need_no_option() {
        let cases = [
            ("1234.5", "1234.5"),
            ("1234,50", "1234.5"),
            ("1,234.50", "1234.5"),
            ("1.234,50", "1234.5"),
            ("1 234,50", "1234.5"),
            ("1\u{202f}234,5", "1234.5"),
            ("1'234.50", "1234.5"),
            ("1 234", "1234"),
            ("1,234,567", "1234567"),
            ("12,34,567.25", "1234567.25"),
            ("0.125", "0.125"),
            ("1234,567", "1234.567"),
            ("12.500000000", "12.5"),
            ("0042", "42"),
            ("４，２００．５０", "4200.5"),
            ("$1,234.50", "1234.5"),
            ("1.234,50\u{a0}€", "1234.5"),
            ("R$ 12,50", "12.5"),
            ("CHF 1'234.50", "1234.5"),
            ("$25 USD", "25"),
            ("25 US$", "25"),
            ("USD$25", "25"),
            ("25 USDC", "25"),
            ("1.25075E+03", "1250.75"),
            ("5e-05", "0.00005"),
            ("1,250E-03", "0.00125"),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_amount(text, None), Ok(expected.parse().unwrap()), "{text}");
        }
    }

    #[test]
    fn ambiguous_amounts_need_the_option() {
        for text in ["1,234", "1.234", "999.000"] {
            let result = parse_amount(text, None);
            assert!(matches!(result, Err(CellAmountError::Ambiguous { .. })), "{text}");
        }
        assert_eq!(parse_amount("1,234", Some(DecimalSeparator::Point)), Ok(Amount(1_234_000_000)));
        assert_eq!(parse_amount("1,234", Some(DecimalSeparator::Comma)), Ok(Amount(1_234_000)));
        let result = parse_amount("12,50", Some(DecimalSeparator::Point));
        assert_eq!(result, Err(CellAmountError::WrongSeparator("12,50".into())));
    }

    #[test]
    fn other_text_is_refused() {
        for text in [
            "",
            "-5",
            "(5)",
            "-$5",
            "$-5",
            "($5)",
            "$.50",
            "5k",
            "5 M",
            "4,2K€",
            "4.2 M$",
            "T€ 4,2",
            "4,2 TEUR",
            "€4.2 MLN",
            "EUR 4,2 MIO",
            "4.2 LAKH",
            "5￠",
            "5 DR",
            "5 cents",
            "5¢",
            "5%",
            "$",
            "1E+3",
            "1.23457E+11",
            "1,2,3",
            "1.2.3",
            "1,23.4",
            "12 34",
            "5.",
            "5²",
        ] {
            assert_eq!(parse_amount(text, None), Err(CellAmountError::Malformed(text.into())));
        }
        for text in ["0.1234567", "5e-07", "18446744073710"] {
            assert!(matches!(parse_amount(text, None), Err(CellAmountError::OutOfRange(_))));
        }
    }
}
