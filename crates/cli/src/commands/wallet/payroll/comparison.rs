//! Compares a payroll file with what the wallet holds for its run, address by address.
//!
//! A stored payment counts as paid even while it is unfinished, because the wallet never withdraws
//! one. No error advises a new run id: that would pay every row again.

use std::collections::{HashMap, HashSet, VecDeque};

use quorumpay_protocol::{Address, AddressPrefix, Amount, Output};
use quorumpay_wallet::{IdempotencyKey, Payment};

use super::{keys::StoredRun, rows::Payroll};
use crate::{
    error::{CommandError, CommandResult, ErrorKind},
    text::escape_memo,
};

/// More changed addresses than this have a common cause, and are only counted.
const MAX_LISTED_ADDRESSES: usize = 50;
/// The rows that an error quotes for one address: a salary, a bonus and expenses.
const MAX_QUOTED_ROWS: usize = 3;

/// A one-to-one matching of a file's rows with equal stored rows, in any order.
pub struct Comparison<'a> {
    payroll: &'a Payroll,
    stored: &'a StoredRun,
    prefix: AddressPrefix,
    /// For each row of the file, the key of its stored row.
    matched_keys: Vec<Option<&'a IdempotencyKey>>,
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
        Self { payroll, stored, prefix, matched_keys, omitted }
    }

    /// Returns a payment for each row of the file. Only the unmatched rows have unused keys.
    pub fn build_payments(&self) -> Vec<Payment> {
        let mut new_keys = self.stored.iter_new_keys();
        let keys =
            self.matched_keys.iter().map_while(|key| key.cloned().or_else(|| new_keys.next()));
        let outputs = self.payroll.outputs.iter().cloned();
        keys.zip(outputs).map(|(key, output)| Payment { key, output }).collect()
    }

    /// Returns the rows that equal no stored row, with their numbers.
    fn iter_unmatched_rows(&self) -> impl Iterator<Item = (u64, &'a Output)> {
        let rows = self.payroll.row_numbers.iter().copied().zip(&self.payroll.outputs);
        rows.zip(&self.matched_keys).filter_map(|(row, key)| key.is_none().then_some(row))
    }

    /// Fails if the file changes or adds a row of an address that the run has paid.
    pub fn check_paid_addresses(&self, run_id: &str) -> CommandResult {
        let mut paid: HashSet<_> =
            self.stored.rows.iter().map(|row| row.output.recipient).collect();
        let recipients = self.iter_unmatched_rows().map(|(_, output)| output.recipient);
        let changed: Vec<_> = recipients.filter(|recipient| paid.remove(recipient)).collect();
        if changed.is_empty() {
            return Ok(());
        }
        let mut message = format!(
            "the file changes or adds rows of {} address(es) that run {run_id:?} has paid or \
             queued, so this command paid nothing. Restore or remove these rows; `quorumpay wallet \
             resume` completes queued payments",
            changed.len()
        );
        for address in changed.iter().take(MAX_LISTED_ADDRESSES) {
            message += &self.describe_change(address);
        }
        if changed.len() > MAX_LISTED_ADDRESSES {
            message += &format!("\n  and {} more", changed.len() - MAX_LISTED_ADDRESSES);
        }
        Err(CommandError::new(ErrorKind::IdempotencyConflict, message))
    }

    fn describe_change(&self, address: &Address) -> String {
        let is_own = |output: &&Output| output.recipient == *address;
        let rows = self.iter_unmatched_rows().filter(|(_, output)| is_own(output));
        let rows =
            join_rows(rows.map(|(number, row)| format!("row {number} has {}", describe_row(row))));
        let omitted = join_rows(self.omitted.iter().copied().filter(is_own).map(describe_row));
        let change = match omitted.as_str() {
            "" => format!("{rows}, in addition to the paid rows"),
            _ => format!("{rows}, but the run paid {omitted}"),
        };

        let paid = self.stored.rows.iter().map(|row| &row.output).chain(&self.stored.differences);
        let paid_total = sum_amounts(paid.filter(is_own));
        let file_total = sum_amounts(self.payroll.outputs.iter().filter(is_own));
        let (key, address) =
            (self.stored.format_difference_key(address), self.prefix.format_address(address));
        let advice = match file_total.checked_sub(paid_total) {
            None | Some(Amount::ZERO) => "there is no difference to pay".into(),
            Some(difference) => format!(
                "pay the difference with `quorumpay wallet pay --to {address} --amount \
                 {difference} --idempotency-key {key}`"
            ),
        };
        format!(
            "\n  {address}:\n    {change}\n    {file_total} in the file, {paid_total} paid: {advice}"
        )
    }

    /// Fails if the run has rows, and the file has others. Call [`Self::check_paid_addresses`] first.
    pub fn check_new_addresses(&self, run_id: &str) -> CommandResult {
        let first_row = self.iter_unmatched_rows().next().filter(|_| !self.stored.rows.is_empty());
        let Some((first_number, _)) = first_row else { return Ok(()) };
        let mut message = format!(
            "run {run_id:?} exists, and {} of the {} rows, starting with row {first_number}, have \
             an address that it has not paid. ",
            self.iter_unmatched_rows().count(),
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
        Err(CommandError::new(ErrorKind::IdempotencyConflict, message))
    }

    /// Fails if a row to pay has the address and amount of a row of `default_run`, which release
    /// 0.1.0 used without `--run-id`. It ignores memos, because spreadsheets rewrite them.
    pub fn check_default_run(&self, default_run: &StoredRun) -> CommandResult {
        let get_credit = |output: &Output| (output.recipient, output.amount);
        let paid: HashSet<_> = default_run.rows.iter().map(|row| get_credit(&row.output)).collect();
        let mut rows =
            self.iter_unmatched_rows().filter(|(_, row)| paid.contains(&get_credit(row)));
        let Some((first_number, _)) = rows.next() else { return Ok(()) };
        let message = format!(
            "{} of the {} rows, starting with row {first_number}, have the address and amount of a \
             row that was paid without --run-id. To compare the file with those rows, pass --run-id \
             default --dry-run. Only if this is another payroll, which is owed in addition, confirm \
             it with --repeat-default-rows; --yes does not confirm it",
            rows.count() + 1,
            self.matched_keys.len(),
        );
        Err(CommandError::new(ErrorKind::NotConfirmed, message))
    }
}

fn describe_row(output: &Output) -> String {
    format!("{} with memo \"{}\"", output.amount, escape_memo(&output.memo))
}

fn join_rows(mut rows: impl Iterator<Item = String>) -> String {
    let text = rows.by_ref().take(MAX_QUOTED_ROWS).collect::<Vec<_>>().join(", ");
    match rows.count() {
        0 => text,
        omitted_count => format!("{text} and {omitted_count} more"),
    }
}

fn sum_amounts<'a>(outputs: impl Iterator<Item = &'a Output>) -> Amount {
    Amount(outputs.fold(0, |sum, output| sum.saturating_add(output.amount.0)))
}
