//! The idempotency keys that tie a wallet's payments to a payroll run.
//!
//! | payment | key |
//! | --- | --- |
//! | a row | `payroll-RUN-INDEX`, with indexes in the order of payment |
//! | a difference that release 0.2.0 advised | `payroll-RUN-difference-ADDRESS-INDEX` |
//! | a row of release 0.1.0 | `payroll-HASH`: see [`select_legacy_rows`] |
//!
//! `RUN` and `ADDRESS` are hashes. `RUN` ignores letter case and surrounding spaces, which are typing
//! differences. A release that missed any of these would pay a run again.

use std::collections::{BTreeSet, HashSet};

use quorumpay_crypto::sha256;
use quorumpay_protocol::{Output, codec};
use quorumpay_wallet::{IdempotencyKey, Payment, WalletError};

const KEY_PREFIX: &str = "payroll-";
/// 128 bits exclude an accidental collision.
const HASH_BYTES: usize = 16;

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
        let normalized_id = run_id.trim().to_lowercase();
        let key_prefix = format!("{KEY_PREFIX}{}-", format_hash(normalized_id.as_bytes()));
        let mut run = Self { rows: Vec::new(), differences: Vec::new(), key_prefix, next_index: 0 };
        let mut legacy_rows = Vec::new();
        for payment in payments {
            let payment = payment?;
            match payment.key.as_str().strip_prefix(KEY_PREFIX) {
                Some(hash) if hash.len() == 2 * HASH_BYTES => legacy_rows.push(payment),
                _ => run.add_if_member(payment),
            }
        }
        // Release 0.1.0 hashed the id as it was typed.
        for spelling in BTreeSet::from([run_id, run_id.trim(), &normalized_id]) {
            run.rows.splice(..0, select_legacy_rows(spelling, &legacy_rows));
        }
        Ok(run)
    }

    fn add_if_member(&mut self, payment: Payment) {
        let Some(suffix) = payment.key.as_str().strip_prefix(&self.key_prefix) else { return };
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

/// Returns whether `key` belongs to any run.
pub fn is_payroll_key(key: &IdempotencyKey) -> bool {
    key.as_str().starts_with(KEY_PREFIX)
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
