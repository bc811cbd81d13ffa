//! The rows of a payroll file as payments.
//!
//! A row's idempotency key is a hash of the run id, its recipient, amount and memo, and its rank
//! among the rows that agree in those. So it does not depend on the file's name, form or order.
//!
//! A spreadsheet rewrites a memo that looks like a number or a date: `2027-05` becomes `May-27`. The
//! key omits such a memo, so that a rewritten row conflicts with the paid one instead of being new.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use quorumpay_crypto::sha256;
use quorumpay_protocol::{AddressPrefix, Amount, Memo, Output, codec};
use quorumpay_wallet::{IdempotencyKey, MAX_QUEUED_PAYMENTS, Payment};

use crate::{
    error::{CommandError, CommandResult, ErrorKind},
    table::{RowError, TableOptions},
};

/// The words of numbers, times and English dates. Changing them changes the keys of paid rows.
const VALUE_WORDS: &str = "e t z am pm jan feb mar apr may jun jul aug sep sept oct nov dec january \
    february march april june july august september october november december";

/// The validated rows of a file.
pub struct Payroll {
    pub row_numbers: Vec<u64>,
    pub payments: Vec<Payment>,
    pub total: Amount,
    /// Rows that equal an earlier row. Each is a payment of its own.
    pub repeated_count: usize,
}

impl Payroll {
    pub fn read(
        path: &Path,
        options: TableOptions,
        prefix: AddressPrefix,
        run_id: &str,
    ) -> CommandResult<Self> {
        let (mut row_numbers, mut outputs) = (Vec::new(), Vec::new());
        options.read_rows(path, prefix, |row_number, output| {
            if output.amount == Amount::ZERO {
                return Err(RowError::ZeroAmount);
            }
            if outputs.len() == MAX_QUEUED_PAYMENTS {
                return Err(RowError::TooManyRows(MAX_QUEUED_PAYMENTS));
            }
            outputs.push(output);
            row_numbers.push(row_number);
            Ok(())
        })?;
        let mut amounts = outputs.iter().map(|output| output.amount);
        let problem = match amounts.try_fold(Amount::ZERO, Amount::checked_add) {
            None => format!("the total exceeds the maximum of {}", Amount(u64::MAX)),
            Some(Amount::ZERO) => "it has no rows below the header".into(),
            Some(total) => {
                let repeated_count = outputs.len() - outputs.iter().collect::<HashSet<_>>().len();
                let keys = derive_keys(run_id, &outputs).into_iter();
                let payments =
                    keys.zip(outputs).map(|(key, output)| Payment { key, output }).collect();
                return Ok(Self { row_numbers, payments, total, repeated_count });
            }
        };
        Err(CommandError::new(
            ErrorKind::InvalidInput,
            format_args!("{}: {problem}", path.display()),
        ))
    }
}

fn derive_keys(run_id: &str, outputs: &[Output]) -> Vec<IdempotencyKey> {
    // Ranks follow the memos, not the file, so that reordered rows keep their keys.
    let mut indexes: Vec<usize> = (0..outputs.len()).collect();
    indexes.sort_by_key(|index| outputs[*index].memo.as_bytes());
    let (mut ranks, mut hashes) = (HashMap::new(), vec![[0; 32]; outputs.len()]);
    for index in indexes {
        let Output { recipient, amount, memo } = &outputs[index];
        let identity = (recipient, amount, Some(memo).filter(|memo| !is_number_or_date(memo)));
        let rank: &mut u32 = ranks.entry(identity).or_default();
        hashes[index] = sha256(&[&codec::encode(&(run_id, identity, *rank))]);
        *rank += 1;
    }
    let keys = hashes.iter().map(|hash| format!("payroll-{}", hex::encode(&hash[..16])));
    keys.map(|key| key.parse().expect("the key has 40 bytes")).collect()
}

fn is_number_or_date(memo: &Memo) -> bool {
    let text = String::from_utf8_lossy(memo.as_bytes());
    let mut words = text.split(|c: char| !c.is_alphabetic()).filter(|word| !word.is_empty());
    text.contains(|c: char| c.is_ascii_digit())
        && words.all(|word| VALUE_WORDS.split(' ').any(|known| known.eq_ignore_ascii_case(word)))
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::Address;

    use super::*;

    fn derive_keys_of_memos(memos: &[&str]) -> Vec<IdempotencyKey> {
        let build_output = |memo: &&str| Output {
            recipient: Address([1; 32]),
            amount: Amount(5),
            memo: Memo::new(memo.as_bytes()).unwrap(),
        };
        derive_keys("default", &memos.iter().map(build_output).collect::<Vec<_>>())
    }

    /// An upgrade that changed a key would pay the row again.
    #[test]
    fn keys_are_stable_across_releases() {
        let keys = derive_keys_of_memos(&["Salary", "Salary", "2027-05"]);
        let keys: Vec<_> = keys.iter().map(IdempotencyKey::as_str).collect();
        assert_eq!(
            keys,
            [
                "payroll-13708d092b412b63d7e55e4f5cdd184f",
                "payroll-558e564153fbfc1bb2801c7813c0d023",
                "payroll-6919efad506e377b274e712345cb3e04"
            ]
        );
    }

    #[test]
    fn keys_survive_reordering_and_rewritten_memos() {
        let mut reversed = derive_keys_of_memos(&["Bonus", "8", "7"]);
        reversed.reverse();
        assert_eq!(derive_keys_of_memos(&["7", "8", "Bonus"]), reversed);
        for memo in ["7", "May-27", "46508", "1 September 2027 9:30 AM", "1.2E+15"] {
            assert_eq!(derive_keys_of_memos(&[memo]), derive_keys_of_memos(&["2027-05"]), "{memo}");
        }
        for [first, second] in [["Salary 2027-05", "Salary 2027-06"], ["May", "June"]] {
            assert_ne!(derive_keys_of_memos(&[first]), derive_keys_of_memos(&[second]));
        }
    }
}
