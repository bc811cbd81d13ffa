//! The checks of `--dry-run`. It must not start the wallet: that would pay its unfinished payments.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_protocol::Amount;
use quorumpay_wallet::{
    CopyStatus, FileStore, Payment, RestoreState, WalletError, WalletMachine, describe_delay,
};

use super::{
    RowStatus, Run, check_balance, collect_unpaid_recipients, confirm_repeats, list_payments,
};
use crate::error::{CommandError, CommandResult, ErrorKind};

impl Run<'_> {
    /// Fails if the wallet is outdated, or cannot fund the rows.
    pub(super) fn check_account(
        &mut self,
        machine: &mut WalletMachine<FileStore>,
    ) -> CommandResult {
        let account = self.session.read_account()?;
        if machine.get_progress().restore != RestoreState::NotNeeded {
            return Err(WalletError::NeedsRestore.into());
        }
        self.check_other_copies(machine)?;
        // After their slot, the balance reflects the signed payments.
        let is_slot_open = account.next_sequence <= machine.get_progress().next_sequence;
        let unfinished =
            machine.list_unfinished().into_iter().filter(|each| is_slot_open || !each.is_signed);
        self.check_total_funds(unfinished.map(|each| each.payment), account.balance)
    }

    /// Fails if another copy of the wallet may have paid the rows. Its transfer can be locked or proposed
    /// without having raised the account's sequence.
    fn check_other_copies(&self, machine: &mut WalletMachine<FileStore>) -> CommandResult {
        let [unfinished, unpaid] =
            [RowStatus::Unfinished, RowStatus::Unpaid].map(|status| self.compute_subtotal(status));
        let has_unconfirmed_rows =
            unfinished.row_count > 0 || (unpaid.row_count > 0 && !self.arguments.allow_repeat);
        let retry_timeout =
            if has_unconfirmed_rows { self.session.timeout } else { Duration::ZERO };
        self.session.check_copies(machine, retry_timeout)?;
        let progress = machine.get_progress();
        if progress.restore != RestoreState::NotNeeded {
            return Err(WalletError::NeedsRestore.into());
        }
        let status = machine.get_copy_status();
        if has_unconfirmed_rows
            && (progress.has_unfetched_transfers || status != CopyStatus::Verified)
        {
            let is_copy_found =
                progress.has_unfetched_transfers || status == CopyStatus::UnknownTransfer;
            let kind = if is_copy_found { ErrorKind::NeedsRestore } else { ErrorKind::Unavailable };
            let message = format!(
                "another copy of this wallet may have paid the rows: {}",
                describe_delay(&progress.obstacle)
            );
            return Err(CommandError::new(kind, message));
        }
        let payments = Vec::from_iter(self.payments.values().cloned());
        let statuses = machine.read_statuses(&payments)?;
        confirm_repeats(machine, &payments, &statuses, self.arguments.allow_repeat)?;
        let proposed = machine.select_proposed_repeats(&payments);
        if !proposed.is_empty() && !self.arguments.allow_repeat {
            let message = format!(
                "another device has proposed a transfer with {} row(s), or their addresses in this run. \
                 The account's next payment completes it, unless `quorumpay wallet cancel --all` precedes that{}",
                proposed.len(),
                list_payments(&self.session.network, proposed),
            );
            return Err(CommandError::new(ErrorKind::NotConfirmed, message));
        }
        let read_transfer = async |sequence| machine.read_transfer(sequence);
        self.session.run_future(self.check_other_devices(progress.next_sequence, read_transfer))
    }

    /// Fails unless `balance` covers the `unfinished` payments, the unpaid rows, and the fees of both.
    fn check_total_funds(
        &mut self,
        unfinished: impl Iterator<Item = Payment>,
        balance: Amount,
    ) -> CommandResult {
        let add_amounts = |left: Amount, right: Amount| Amount(left.0.saturating_add(right.0));
        let row_keys = BTreeSet::from_iter(self.payments.values().map(|payment| &payment.key));
        let (mut queued_amount, mut other_amount) = (Amount::ZERO, Amount::ZERO);
        let mut recipients = collect_unpaid_recipients(&self.payroll, &self.results);
        self.earlier_payments.clear();
        for payment in unfinished {
            let amount = payment.output.amount;
            if !row_keys.contains(&payment.key) {
                // The wallet will refuse an unfunded payment, which then reserves nothing.
                if add_amounts(queued_amount, amount) > balance {
                    continue;
                }
                other_amount = add_amounts(other_amount, amount);
            }
            queued_amount = add_amounts(queued_amount, amount);
            recipients.insert(payment.output.recipient);
            self.earlier_payments.push(payment);
        }
        let amount = add_amounts(queued_amount, self.compute_subtotal(RowStatus::Unpaid).amount);
        if amount == other_amount {
            return Ok(());
        }
        let opening_fees = self.fee_quote.compute_fees(&recipients);
        self.required_amount = add_amounts(amount, opening_fees);
        let result = check_balance(amount, opening_fees, balance);
        result.map_err(|error| match other_amount {
            Amount::ZERO => error,
            _ => error.with_note(format_args!(
                "The needed amount includes {other_amount} of unfinished payments that are not in the file"
            )),
        })
    }
}
