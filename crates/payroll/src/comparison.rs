//! Compares a payroll file with what the wallet holds for its run, address by address.
//!
//! A stored payment counts as paid even while it is unfinished, because the wallet never withdraws
//! one. No error computes an amount to pay: a file does not say whether a row replaces a paid one.

use std::collections::{HashMap, HashSet, VecDeque};

use quorumpay_protocol::{Address, AddressPrefix, Output};
use quorumpay_wallet_core::{IdempotencyKey, Payment};

use crate::{
    PayrollError,
    keys::StoredRun,
    rows::{Payroll, describe_row, list_lines},
};

/// The rows that an error quotes for one address. At about 110 bytes each, they fit its 1 KiB line.
const MAX_QUOTED_ROWS: usize = 8;

/// A one-to-one matching of a file's rows with equal stored rows, in any order.
pub struct Comparison<'a> {
    payroll: &'a Payroll,
    stored: &'a StoredRun,
    prefix: AddressPrefix,
    /// For each row of the file, the key of its stored row.
    matched_keys: Vec<Option<&'a IdempotencyKey>>,
    paid_addresses: HashSet<Address>,
    /// The stored rows that the file lacks.
    pub omitted: Vec<&'a Output>,
}

impl<'a> Comparison<'a> {
    pub fn new(payroll: &'a Payroll, stored: &'a StoredRun, prefix: AddressPrefix) -> Self {
        let mut unmatched: HashMap<&Output, VecDeque<usize>> = HashMap::new();
        for (index, row) in stored.rows.iter().enumerate() {
            unmatched.entry(&row.output).or_default().push_back(index);
        }
        let matched_keys = (payroll.outputs.iter())
            .map(|output| Some(&stored.rows[unmatched.get_mut(output)?.pop_front()?].key))
            .collect();
        let mut indexes: Vec<_> = unmatched.into_values().flatten().collect();
        indexes.sort_unstable();
        let omitted = indexes.into_iter().map(|index| &stored.rows[index].output).collect();
        let paid_addresses = stored.rows.iter().map(|row| row.output.recipient).collect();
        Self { payroll, stored, prefix, matched_keys, paid_addresses, omitted }
    }

    /// Returns the payment of each row: the stored one, one with an unused key for a new address, or
    /// `None` for a changed or additional row of a paid address.
    pub fn build_payments(&self) -> Vec<Option<Payment>> {
        let mut new_keys = self.stored.iter_new_keys();
        let build_payment = |(output, key): (&Output, &Option<&IdempotencyKey>)| {
            let key = match *key {
                Some(key) => key.clone(),
                None if self.paid_addresses.contains(&output.recipient) => return None,
                None => new_keys.next()?,
            };
            Some(Payment { key, output: output.clone() })
        };
        self.payroll.outputs.iter().zip(&self.matched_keys).map(build_payment).collect()
    }

    /// Returns the rows that equal no stored row, with their numbers.
    fn iter_unmatched_rows(&self) -> impl Iterator<Item = (u64, &'a Output)> {
        let rows = self.payroll.row_numbers.iter().copied().zip(&self.payroll.outputs);
        rows.zip(&self.matched_keys).filter_map(|(row, key)| key.is_none().then_some(row))
    }

    /// Returns the rows of the addresses that the run has not paid, with their numbers.
    pub fn iter_new_rows(&self) -> impl Iterator<Item = (u64, &'a Output)> {
        self.iter_unmatched_rows().filter(|(_, row)| !self.paid_addresses.contains(&row.recipient))
    }

    /// Lists the paid and the new rows of each paid address whose rows the file changes or extends.
    pub fn describe_changes(&self, run_id: &str) -> Option<String> {
        let mut unlisted = self.paid_addresses.clone();
        let recipients = self.iter_unmatched_rows().map(|(_, output)| output.recipient);
        let changed: Vec<_> = recipients.filter(|recipient| unlisted.remove(recipient)).collect();
        (!changed.is_empty()).then(|| {
            format!(
                "the file changes or adds rows of {} address(es) that run {run_id:?} has paid or \
                 queued{}",
                changed.len(),
                list_lines(changed.iter().map(|address| self.describe_address(address))),
            )
        })
    }

    fn describe_address(&self, address: &Address) -> String {
        let is_own = |output: &&Output| output.recipient == *address;
        let paid = self.stored.rows.iter().map(|row| &row.output).chain(&self.stored.differences);
        let unpaid = self.iter_unmatched_rows().filter(|(_, output)| is_own(output));
        format!(
            "{}:\n    paid: {}\n    not paid: {}",
            self.prefix.format_address(address),
            join_rows(paid.filter(is_own).map(describe_row)),
            join_rows(
                unpaid.map(|(number, row)| format!("row {number} has {}", describe_row(row)))
            ),
        )
    }

    /// Fails if a new row differs only in its address from a paid row that the file lacks.
    pub fn check_replaced_addresses(&self) -> Result<(), PayrollError> {
        let omitted: HashMap<_, _> =
            self.omitted.iter().map(|row| ((row.amount, &row.memo), &row.recipient)).collect();
        let replaced = Vec::from_iter(self.iter_new_rows().filter_map(|(number, row)| {
            Some((number, row, omitted.get(&(row.amount, &row.memo))?))
        }));
        if replaced.is_empty() {
            return Ok(());
        }
        let lines = replaced.iter().map(|(number, row, address)| {
            let address = self.prefix.format_address(address);
            format!("row {number}: {} was paid to {address}", describe_row(row))
        });
        let message = format!(
            "{} new row(s) have the amount and memo of a paid row that the file lacks, so this \
             command paid nothing. Remove those that only change an address. If the others are \
             owed, pass --allow-repeat{}",
            replaced.len(),
            list_lines(lines),
        );
        Err(PayrollError::PossibleRepeat(message))
    }

    /// Fails if the run has rows, and the file has other addresses.
    pub fn check_new_addresses(&self, run_id: &str) -> Result<(), PayrollError> {
        let first_row = self.iter_new_rows().next().filter(|_| !self.stored.rows.is_empty());
        let Some((first_number, _)) = first_row else { return Ok(()) };
        let mut message = format!(
            "run {run_id:?} exists, and {} of the {} rows, starting with row {first_number}, have \
             an address that it has not paid. ",
            self.iter_new_rows().count(),
            self.matched_keys.len(),
        );
        if let Some(first) = self.omitted.first() {
            message += &format!(
                "The file also lacks {} paid row(s), starting with {} to {}: remove any row that \
                 replaces the address of a paid one. ",
                self.omitted.len(),
                describe_row(first),
                self.prefix.format_address(&first.recipient),
            );
        }
        message += "To pay the new addresses, pass --only-new-rows";
        Err(PayrollError::Conflict(message))
    }
}

fn join_rows(mut rows: impl Iterator<Item = String>) -> String {
    let text = rows.by_ref().take(MAX_QUOTED_ROWS).collect::<Vec<_>>().join(", ");
    match rows.count() {
        0 => text,
        omitted_count => format!("{text} and {omitted_count} more"),
    }
}
