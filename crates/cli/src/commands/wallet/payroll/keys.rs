//! The idempotency keys that tie a wallet's payments to a payroll run.
//!
//! | payment | key |
//! | --- | --- |
//! | a row | `payroll-RUN-INDEX`, with indexes in the order of payment |
//! | a difference that release 0.2.0 advised | `payroll-RUN-difference-ADDRESS-INDEX` |
//! | a row of release 0.1.0 | `payroll-HASH`: see [`select_legacy_rows`] |
//!
//! `RUN` and `ADDRESS` are hashes. A release that missed any of these keys would pay a run again.
//! The hash hides how a stored run id was typed, so a lookup tries each usual spelling.

use std::collections::{BTreeSet, HashSet};

use quorumpay_crypto::sha256;
use quorumpay_protocol::{Output, codec};
use quorumpay_wallet::{IdempotencyKey, Payment, WalletError};
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};

const KEY_PREFIX: &str = "payroll-";
/// 128 bits exclude an accidental collision.
const HASH_BYTES: usize = 16;
/// What people and word processors put between the parts of a run id.
const SEPARATORS: &str = "-_/. \u{a0}\u{2010}\u{2011}\u{2012}\u{2013}\u{2014}\u{2212}";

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
        let key_prefix = format_prefix(&normalize_run_id(run_id));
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
        for spelling in list_legacy_spellings(run_id) {
            run.rows.splice(..0, select_legacy_rows(&spelling, &legacy_rows));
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

/// Returns the ids under which a release since 0.2.0 may have stored the run.
fn list_spellings(run_id: &str) -> BTreeSet<String> {
    let normalized = normalize_run_id(run_id);
    let mut spellings = BTreeSet::from([run_id.trim().to_lowercase(), normalized.clone()]);
    for mark in ['\u{200b}', '\u{feff}'] {
        spellings.extend([format!("{mark}{normalized}"), format!("{normalized}{mark}")]);
    }
    let is_separator = |c| SEPARATORS.contains(c);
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

/// Release 0.1.0 hashed the id as it was typed. Each spelling costs two hashes for each of its rows.
fn list_legacy_spellings(run_id: &str) -> BTreeSet<String> {
    let capitalize_text = |text: &str| match text.chars().find(|c| c.is_alphabetic()) {
        Some(letter) => text.replacen(letter, &letter.to_uppercase().to_string(), 1),
        None => text.into(),
    };
    let normalized = normalize_run_id(run_id);
    let words = normalized.split_inclusive(|c| SEPARATORS.contains(c));
    let spellings = [
        run_id.into(),
        run_id.trim().into(),
        run_id.trim().to_lowercase(),
        words.map(capitalize_text).collect(),
        capitalize_text(&normalized),
        normalized.to_uppercase(),
        normalized,
    ];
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
            (build_key("2027-1-11"), "2027-11-1", 0),
        ] {
            let payment = Payment { key: key.parse().unwrap(), output: output.clone() };
            let run = StoredRun::collect_payments([Ok(payment)].into_iter(), run_id).unwrap();
            assert_eq!(run.rows.len(), row_count, "{run_id}");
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
}
