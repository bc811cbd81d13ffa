//! The idempotency keys that tie a wallet's payments to a payroll run.
//!
//! | payment | key |
//! | --- | --- |
//! | a row | `payroll-RUN-INDEX`, with indexes in the order of payment |
//! | a difference that release 0.2.0 advised | `payroll-RUN-difference-ADDRESS-INDEX` |
//! | a row of release 0.1.0 | `payroll-HASH`: see [`select_legacy_rows`] |
//!
//! `RUN` and `ADDRESS` are hashes. A release that missed any of these keys would pay a run again.
//! A new run hashes the canonical form of its id. Releases up to 0.3.0 hashed the id as it was typed,
//! so a lookup also tries each usual spelling.

use std::collections::{BTreeSet, HashSet};

use quorumpay_crypto::sha256;
use quorumpay_protocol::{Output, codec};
use quorumpay_wallet_core::{IdempotencyKey, Payment, WalletError};
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

const KEY_PREFIX: &str = "payroll-";
/// 128 bits exclude an accidental collision.
const HASH_BYTES: usize = 16;
/// What people and word processors put between the parts of a run id.
const SEPARATORS: &str = "-_/. \u{a0}\u{2010}\u{2011}\u{2012}\u{2013}\u{2014}\u{2212}";
/// What text from a web page, a PDF or a spreadsheet can contain unseen.
const INVISIBLE_MARKS: &str = "\u{ad}\u{200b}\u{200c}\u{200d}\u{200e}\u{200f}\u{2060}\u{feff}";
/// Covers every combination of separators and widths in an id such as `bonus-2027-05-01`.
const MAX_VARIANTS: usize = 4096;
/// Bounds the product of the variants and the rows of release 0.1.0, each of which costs two hashes.
const MAX_LEGACY_TRIALS: usize = 100_000;

/// The payments that a wallet holds for one run: final, unfinished or indeterminate.
pub struct StoredRun {
    pub rows: Vec<Payment>,
    pub differences: Vec<Output>,
    /// `payroll-RUN-`.
    key_prefix: String,
    next_index: u64,
}

impl StoredRun {
    /// Collects the run `run_id` from a wallet's `payments`.
    pub fn collect_payments(
        payments: impl Iterator<Item = Result<Payment, WalletError>>,
        run_id: &str,
    ) -> Result<Self, WalletError> {
        let format_prefix = |id: &str| format!("{KEY_PREFIX}{}-", format_hash(id.as_bytes()));
        let key_prefix = format_prefix(&canonicalize_run_id(run_id));
        let prefixes: HashSet<_> =
            list_spellings(run_id).iter().map(|id| format_prefix(id)).collect();
        let mut run = Self { rows: Vec::new(), differences: Vec::new(), key_prefix, next_index: 0 };
        let mut legacy_rows = Vec::new();
        for payment in payments {
            let payment = payment?;
            match payment.key.as_str().strip_prefix(KEY_PREFIX) {
                Some(hash) if hash.len() == 2 * HASH_BYTES => legacy_rows.push(payment),
                _ => run.add_if_member(payment, &prefixes),
            }
        }
        // Earlier releases kept spellings apart, so a row matches one of the exact spelling first.
        let exact_prefix = format_prefix(&run_id.trim().to_lowercase());
        run.rows.sort_by_key(|row| !row.key.as_str().starts_with(&exact_prefix));
        run.rows.splice(..0, select_legacy_rows(run_id, &legacy_rows));
        let max_count = MAX_LEGACY_TRIALS.checked_div(legacy_rows.len()).unwrap_or(0);
        for spelling in list_legacy_spellings(run_id, max_count.min(MAX_VARIANTS)) {
            if spelling != run_id {
                run.rows.extend(select_legacy_rows(&spelling, &legacy_rows));
            }
        }
        Ok(run)
    }

    fn add_if_member(&mut self, payment: Payment, prefixes: &HashSet<String>) {
        let parts = payment.key.as_str().split_at_checked(self.key_prefix.len());
        let Some((_, suffix)) = parts.filter(|(prefix, _)| prefixes.contains(*prefix)) else {
            return;
        };
        match suffix.parse::<u32>() {
            Ok(index) => {
                self.next_index = self.next_index.max(u64::from(index) + 1);
                self.rows.push(payment);
            }
            Err(_) => self.differences.push(payment.output),
        }
    }

    /// Returns the unused keys for new rows.
    pub fn iter_new_keys(&self) -> impl Iterator<Item = IdempotencyKey> {
        let keys = (self.next_index..).map(|index| format!("{}{index}", self.key_prefix));
        keys.map(|key| key.parse().expect("the key has at most 61 bytes"))
    }
}

pub fn parse_run_id(text: &str) -> Result<String, &'static str> {
    if normalize_run_id(text).is_empty() { Err("it is blank") } else { Ok(text.into()) }
}

/// Removes letter case, and the differences that a reader cannot see.
fn normalize_run_id(run_id: &str) -> String {
    let text = String::from_iter(run_id.nfkd().filter_map(|c| match c.general_category() {
        GeneralCategory::Format => None,
        GeneralCategory::DashPunctuation => Some('-'),
        _ => Some(if c == '\u{2212}' { '-' } else { c }),
    }));
    Vec::from_iter(text.to_lowercase().split_whitespace()).join(" ").nfc().collect()
}

fn is_separator(character: char) -> bool {
    SEPARATORS.contains(character)
}

/// Splits `run_id` into sequences of digits, of separators and of other characters.
fn split_tokens(run_id: &str) -> Vec<String> {
    let get_class = |c: &char| (c.is_ascii_digit(), is_separator(*c));
    let characters = Vec::from_iter(run_id.chars());
    characters.chunk_by(|a, b| get_class(a) == get_class(b)).map(String::from_iter).collect()
}

/// Replaces a `token` of separators with `separator`, and pads a number to `width` digits.
fn format_token(token: &str, separator: &str, width: usize) -> String {
    match token.chars().next() {
        Some('0'..='9') => format!("{:0>width$}", token.trim_start_matches('0')),
        Some(first) if is_separator(first) => separator.into(),
        _ => token.into(),
    }
}

/// Returns the same text for all spellings. An id such as `bonus-2027-05` is its own canonical form.
fn canonicalize_run_id(run_id: &str) -> String {
    let folded = fold_case(&normalize_run_id(run_id));
    split_tokens(&folded).iter().map(|token| format_token(token, "-", 2)).collect()
}

fn fold_case(text: &str) -> String {
    // Upper case equates `ß` with `ss`, and the Turkish dotless `ı` with `i`.
    let uppercase = text.replace("i\u{307}", "i").to_uppercase();
    uppercase.chars().flat_map(char::to_lowercase).nfc().collect()
}

/// Returns up to [`MAX_VARIANTS`] texts in lower case that [`fold_case`] maps to `folded`.
fn list_lowercase_forms(folded: &str) -> Vec<String> {
    let mut forms = vec![folded.to_owned()];
    // From the end, so that a replacement changes no index that is still to come.
    for (index, _) in folded.char_indices().rev() {
        for (letters, replacement) in [("ss", "ß"), ("i", "ı"), ("i", "i\u{307}"), ("σ", "ς")] {
            let replaced = forms.iter().filter_map(|form| {
                let (prefix, suffix) = form.split_at(index);
                Some(format!("{prefix}{replacement}{}", suffix.strip_prefix(letters)?))
            });
            forms.extend(Vec::from_iter(replaced.take(MAX_VARIANTS - forms.len())));
        }
    }
    forms
}

/// Returns `run_id`, and its forms with another separator or width at each position. Tokens that
/// would raise their number above `max_count` stay unchanged.
fn list_variants(run_id: &str, max_count: usize) -> Vec<String> {
    let mut variants = vec![String::new()];
    for token in split_tokens(run_id) {
        let mut forms = BTreeSet::from([token.clone()]);
        for separator in ["-", "_", "/", ".", " ", " - "] {
            forms.extend((1..=3).map(|width| format_token(&token, separator, width)));
        }
        if variants.len() * forms.len() > max_count {
            forms = [token].into();
        }
        variants = (variants.iter())
            .flat_map(|prefix| forms.iter().map(move |form| format!("{prefix}{form}")))
            .collect();
    }
    variants
}

/// Returns the ids under which a release since 0.2.0 may have stored the run.
fn list_spellings(run_id: &str) -> BTreeSet<String> {
    let normalized = normalize_run_id(run_id);
    let mut spellings = BTreeSet::from([run_id.trim().to_lowercase(), normalized.clone()]);
    for index in normalized.char_indices().map(|(index, _)| index).chain([normalized.len()]) {
        let (prefix, suffix) = normalized.split_at(index);
        if spellings.len() < MAX_VARIANTS || suffix.is_empty() {
            spellings.extend(INVISIBLE_MARKS.chars().map(|mark| format!("{prefix}{mark}{suffix}")));
        }
    }
    spellings.extend(list_lowercase_forms(&fold_case(&normalized)));
    for id in [&normalized, &canonicalize_run_id(run_id)] {
        spellings.extend(list_variants(id, MAX_VARIANTS));
    }
    for width in [None, Some(1), Some(2)] {
        let padded = String::from_iter(normalized.split_inclusive(is_separator).map(|part| {
            let (word, separator) = part.split_at(part.trim_end_matches(is_separator).len());
            match (width, word.parse::<u8>()) {
                (Some(width), Ok(number)) => format!("{number:0width$}{separator}"),
                _ => part.into(),
            }
        }));
        for separator in SEPARATORS.matches(is_separator) {
            spellings.insert(padded.replace(is_separator, separator));
            spellings.insert(padded.replace(|c| c != ' ' && is_separator(c), separator));
        }
        spellings.insert(padded);
    }
    spellings.into_iter().flat_map(|id| [id.nfd().collect(), id]).collect()
}

/// Release 0.1.0 hashed the id as it was typed. Returns the letter cases of twice `max_count` variants.
fn list_legacy_spellings(run_id: &str, max_count: usize) -> BTreeSet<String> {
    let capitalize_text = |text: &str| match text.chars().find(|c| c.is_alphabetic()) {
        Some(letter) => text.replacen(letter, &letter.to_uppercase().to_string(), 1),
        None => text.into(),
    };
    let mut spellings = vec![run_id.into(), run_id.trim().into(), run_id.trim().to_lowercase()];
    let normalized = normalize_run_id(run_id);
    let forms = list_lowercase_forms(&fold_case(&normalized)).into_iter().take(max_count);
    for variant in list_variants(&normalized, max_count).into_iter().chain(forms) {
        let title = variant.split_inclusive(is_separator).map(capitalize_text).collect();
        spellings.extend([title, capitalize_text(&variant), variant.to_uppercase(), variant]);
    }
    spellings.into_iter().flat_map(|id: String| [id.nfd().collect(), id]).collect()
}

fn format_hash(bytes: &[u8]) -> String {
    hex::encode(&sha256(&[bytes])[..HASH_BYTES])
}

/// Returns those of `rows` that release 0.1.0 stored under `run_id`.
///
/// It hashed the run id, the recipient, the amount, the memo or none, and the row's rank among the
/// run's rows that agree in those. Ranks are consecutive from 0, so trying both forms of the memo
/// up to the first unused rank finds every row.
fn select_legacy_rows(run_id: &str, rows: &[Payment]) -> Vec<Payment> {
    let mut other_keys: HashSet<_> = rows.iter().map(|row| row.key.as_str()).collect();
    for Payment { output: Output { recipient, amount, memo }, .. } in rows {
        for identity in [(recipient, amount, Some(memo)), (recipient, amount, None)] {
            for rank in 0u32.. {
                let hash = format_hash(&codec::encode(&(run_id, identity, rank)));
                if !other_keys.remove(format!("{KEY_PREFIX}{hash}").as_str()) {
                    break;
                }
            }
        }
    }
    rows.iter().filter(|row| !other_keys.contains(row.key.as_str())).cloned().collect()
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::{Address, Amount, Memo};

    use super::*;

    #[test]
    fn ids_that_earlier_releases_stored_match_in_other_spellings() {
        let output =
            Output { recipient: Address([1; 32]), amount: Amount(5), memo: Memo::default() };
        let identity = (output.recipient, output.amount, Some(&output.memo));
        let build_legacy_key =
            |id: &str| format!("payroll-{}", format_hash(&codec::encode(&(id, identity, 0u32))));
        let build_key = |id: &str| format!("payroll-{}-0", format_hash(id.as_bytes()));
        for (key, run_id, row_count) in [
            (build_legacy_key("May"), "may", 1),
            (build_legacy_key("MAY"), "May", 1),
            (build_legacy_key("Bonus May"), "bonus may", 1),
            (build_legacy_key("2027-Q2 bonus"), "2027-q2 bonus", 1),
            (build_key("ma\u{308}rz"), "März", 1),
            (build_key("2027–05"), "2027-05", 1),
            (build_key("2027-05"), "2027/5", 1),
            (build_key("\u{feff}2027-05"), "2027-05", 1),
            (build_key("m\u{200b}ay"), "m\u{200b}ay", 1),
            (build_key("payroll_2027-05"), "payroll-2027-5", 1),
            (build_key("2027-w05"), "2027 W5", 1),
            (build_key("run-007"), "run-7", 1),
            (build_key("2027-5-01"), "2027-05-01", 1),
            (build_key("2027 - 08"), "2027-08", 1),
            (build_legacy_key("Bonus_2027-05"), "bonus 2027/5", 1),
            (build_legacy_key("Straße"), "STRASSE", 1),
            (build_key("straße"), "STRASSE", 1),
            (build_key(&"NİSAN ayı".to_lowercase()), "nisan AYI", 1),
            (build_key("μαιος"), "μαιοσ", 1),
            (build_key("2027-\u{200e}05"), "2027-05", 1),
            (build_key("2027-1-11"), "2027-11-1", 0),
        ] {
            let payment = Payment { key: key.parse().unwrap(), output: output.clone() };
            let run = StoredRun::collect_payments([Ok(payment)].into_iter(), run_id).unwrap();
            assert_eq!(run.rows.len(), row_count, "{run_id}");
        }
    }

    fn build_payment(key: &str) -> Payment {
        let output =
            Output { recipient: Address([1; 32]), amount: Amount(5), memo: Memo::default() };
        Payment { key: key.parse().unwrap(), output }
    }

    /// Returns the first row of a run of release 0.3.0.
    fn build_earlier_payment(run_id: &str) -> Payment {
        build_payment(&format!("payroll-{}-0", format_hash(run_id.as_bytes())))
    }

    fn collect_run(payments: &[Payment], run_id: &str) -> StoredRun {
        StoredRun::collect_payments(payments.iter().cloned().map(Ok), run_id).unwrap()
    }

    #[test]
    fn new_run_matches_in_every_spelling() {
        for (first, second, row_count) in [
            ("a_b-c d.e/f_1-02", "a-b-c-d-e-f-01-2", 1),
            ("2027-W05", "2027 - w5", 1),
            ("run-0000007", "run-7", 1),
            ("Straße", "STRASSE", 1),
            ("mayıs", "MAYIS", 1),
            ("NİSAN", "nisan", 1),
            ("run-10", "run-1", 0),
            ("2027-1-11", "2027-11-1", 0),
        ] {
            for (stored, typed) in [(first, second), (second, first)] {
                let key = collect_run(&[], stored).iter_new_keys().next().unwrap();
                let run = collect_run(&[build_payment(key.as_str())], typed);
                assert_eq!(run.rows.len(), row_count, "{stored}, {typed}");
            }
        }
    }

    #[test]
    fn rows_of_the_exact_spelling_match_first() {
        let run_ids = ["2027-01", "2027/1"];
        let payments = run_ids.map(build_earlier_payment);
        for (run_id, expected) in run_ids.iter().zip(&payments) {
            assert_eq!(collect_run(&payments, run_id).rows[0], *expected);
        }
    }

    /// An upgrade that changed a key would pay the row again.
    #[test]
    fn keys_are_stable_across_releases() {
        let run = StoredRun::collect_payments(std::iter::empty(), "may").unwrap();
        let prefix = "payroll-ee4d988c65de860fabbfbcd27f73d50b";
        assert_eq!(run.iter_new_keys().nth(1).unwrap().as_str(), format!("{prefix}-1"));

        let legacy_rows = [
            ("payroll-13708d092b412b63d7e55e4f5cdd184f", "Salary"),
            ("payroll-558e564153fbfc1bb2801c7813c0d023", "Salary"),
            ("payroll-6919efad506e377b274e712345cb3e04", "2027-05"),
        ]
        .map(|(key, memo)| Payment {
            key: key.parse().unwrap(),
            output: Output {
                recipient: Address([1; 32]),
                amount: Amount(5),
                memo: Memo::new(memo.as_bytes()).unwrap(),
            },
        });
        for (run_id, row_count) in [("default", 3), ("Default ", 3), ("may", 0)] {
            let run = StoredRun::collect_payments(legacy_rows.iter().cloned().map(Ok), run_id);
            assert_eq!(run.unwrap().rows, legacy_rows[..row_count]);
        }
    }

    #[test]
    #[should_panic(expected = "known issue: a hash hides an unusual spelling")]
    fn known_issue_unusual_spelling_of_an_earlier_release() {
        let run = collect_run(&[build_earlier_payment("m\u{200b}a\u{200b}y")], "may");
        assert_eq!(run.rows.len(), 1, "known issue: a hash hides an unusual spelling");
    }
}
