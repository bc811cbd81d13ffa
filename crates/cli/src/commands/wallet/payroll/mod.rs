//! `quorumpay wallet payroll`.
//!
//! All new rows enter the wallet in one commit, after validation, the proof of funds and the
//! confirmation. A crash therefore leaves either none of a file's rows in the wallet or all of them,
//! and a file of which the wallet knows only some rows is a different file.

mod credit_wait;
mod dry_run;
mod openings;
mod results;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    fmt, fs,
    path::PathBuf,
};

use anyhow::Context;
use credit_wait::CreditWait;
use futures::FutureExt;
use indicatif::{ProgressBar, ProgressStyle};
use openings::{FeeQuote, quote_opening_fees, refresh_fee_quote};
use quorumpay_payroll::{
    Comparison, EqualPayments, Payroll, RowResult, RowStatus, StoredRun, check_other_devices,
    parse_run_id,
};
use quorumpay_protocol::{Address, Amount, Sequence};
use quorumpay_table::{TableOptions, TableSummary};
use quorumpay_wallet::{
    CopyStatus, FileStore, Payment, PendingPayment, StoredTransfer, Wallet, WalletError,
    WalletMachine, describe_delay,
};
use results::{write_certificates, write_results};
use serde::Serialize;
use tokio::task::unconstrained;

use super::{
    repeats::{confirm_repeats, explain_repeats, list_payments},
    resume::{PaymentResult, forget_failures, run_with_earlier_payments},
    session::{Session, SessionArguments},
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::check_output_path,
    prompt::require_confirmation_with_advice,
};

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV or .xlsx file with the columns address, amount and, optionally, memo.
    #[arg(value_name = "FILE")]
    file: PathBuf,
    #[command(flatten)]
    session: SessionArguments,
    /// Pay without asking for confirmation. It needs --expected-total, or a last row `Total`.
    #[arg(long)]
    yes: bool,
    /// Validate the file and the balance and print the summary, but pay nothing.
    #[arg(long)]
    dry_run: bool,
    /// The name of this payroll, such as 2027-01. Within one run id, each address is paid once.
    #[arg(long, value_name = "ID", value_parser = parse_run_id)]
    run_id: String,
    /// Pay only the addresses that this run has not paid, and skip the changed rows of the others.
    #[arg(long)]
    only_new_rows: bool,
    /// Confirm rows whose address, amount and memo the wallet has paid within 20 days, which change
    /// only the address of a paid row, or which another copy of this restored wallet may have paid.
    #[arg(long)]
    allow_repeat: bool,
    /// Write the result of each row to this file.
    #[arg(long, value_name = "OUT.csv")]
    results: Option<PathBuf>,
    /// Write a certificate for each row, which discloses no other row, to this directory.
    #[arg(long, value_name = "DIRECTORY")]
    certificates: Option<PathBuf>,
    #[command(flatten)]
    table: TableOptions,
}

/// The rows with one status.
#[derive(Clone, Copy, Default, Serialize)]
struct Subtotal {
    row_count: usize,
    amount: Amount,
}

#[derive(Serialize)]
struct Summary<'a> {
    run_id: &'a str,
    #[serde(flatten)]
    table: &'a TableSummary,
    row_count: usize,
    total: Amount,
    largest_amount: Amount,
    repeated_row_count: usize,
    /// The rows that the run has paid and the file lacks.
    omitted_row_count: usize,
    unpaid: Subtotal,
    unfinished: Subtotal,
    paid: Subtotal,
    already_paid: Subtotal,
    indeterminate: Subtotal,
    skipped: Subtotal,
    /// Due for the unpaid rows. No other amount includes it.
    unpaid_opening_fees: Amount,
    /// In the transfers of the rows that this command has paid. No other amount includes it.
    paid_opening_fees: Amount,
}

/// One command's payroll with the current result of each row.
struct Run<'a> {
    arguments: &'a Arguments,
    session: &'a Session,
    payroll: Payroll,
    /// One for each row that is not skipped. Here and below, the index is that in `results`.
    payments: BTreeMap<usize, Payment>,
    /// The rows that await a result of the wallet.
    handles: VecDeque<(usize, PendingPayment)>,
    errors: BTreeMap<usize, WalletError>,
    omitted_row_count: usize,
    results: Vec<RowResult>,
    fee_quote: FeeQuote,
    /// The payments that were unfinished at the start, and open their recipients' accounts before
    /// the unpaid rows. A payment that the wallet refuses is removed.
    earlier_payments: Vec<Payment>,
    /// What the last check of a dry run has compared with the balance.
    required_amount: Amount,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let session = Session::open(&arguments.session)?;
    let prefix = session.network.get_file().address_prefix;
    let payroll = Payroll::read(&arguments.file, &arguments.table, prefix)?;
    if arguments.yes && !payroll.table.has_control_total {
        let advice = payroll.table.describe_missing_total();
        let message = format!("--yes needs a control total: {advice}");
        return Err(CommandError::new(ErrorKind::Usage, message));
    }
    arguments.check_output_paths()?;
    let mut machine = session.open_machine()?;
    let mut run = Run::new(&arguments, &session, &mut machine, payroll, console)?;

    let outcome = if arguments.dry_run {
        let (mut outcome, mut wait) = (run.check_account(&mut machine), CreditWait::default());
        while outcome.as_ref().is_err_and(|error| error.get_kind() == ErrorKind::InsufficientFunds)
            && session.run_future(wait.wait_for_next_read(&session, run.required_amount))?
        {
            outcome = run.check_account(&mut machine);
        }
        outcome
    } else {
        run_with_earlier_payments(&session, machine, console, async |wallet| {
            let outcome = run.pay_rows(wallet, console).await;
            run.record_available_results();
            outcome.map_err(|error| run.explain_partial_payment(error))
        })
    };
    // A run that queued nothing leaves an earlier results file in place.
    if outcome.is_err() && run.results.iter().all(|result| result.status == RowStatus::Unpaid) {
        return outcome;
    }
    let written =
        run.write_files().context("the same command writes the files again and pays nobody twice");
    outcome?;
    written?;
    let summary = run.summarize();
    if summary.already_paid.row_count == summary.row_count {
        console.print_notice("every row was paid earlier under this run id, so nothing was paid");
    }
    Ok(console.print_result(&summary, &summary)?)
}

impl Arguments {
    fn check_output_paths(&self) -> CommandResult {
        if let Some(path) = &self.results {
            // A pipe has no canonical path.
            if let (Ok(results), Ok(file)) = (fs::canonicalize(path), fs::canonicalize(&self.file))
                && results == file
            {
                return Err(CommandError::new(
                    ErrorKind::Usage,
                    "--results would overwrite the payroll file",
                ));
            }
            check_output_path(path)?;
        }
        if let Some(directory) = &self.certificates {
            fs::create_dir_all(directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
        }
        Ok(())
    }
}

impl<'a> Run<'a> {
    /// Fails if `payroll` conflicts with the payments that `machine` holds.
    fn new(
        arguments: &'a Arguments,
        session: &'a Session,
        machine: &mut WalletMachine<FileStore>,
        payroll: Payroll,
        console: Console,
    ) -> CommandResult<Self> {
        let run_id = arguments.run_id.as_str();
        let mut equal_payments = EqualPayments::new(&payroll.outputs);
        let history = (machine.iter_payments())
            .map(|payment| payment.inspect(|payment| equal_payments.record_payment(payment)));
        let stored = StoredRun::collect_payments(history, run_id)?;
        let comparison =
            Comparison::new(&payroll, &stored, session.network.get_file().address_prefix);
        let payments = comparison.build_payments();
        if let Some(changes) = comparison.describe_changes(run_id) {
            if !arguments.only_new_rows || payments.iter().all(Option::is_none) {
                let message = format!(
                    "{changes}\nThis command paid nothing. Pay what is still owed to these addresses \
                     with `quorumpay wallet pay`. --only-new-rows skips these rows and pays new \
                     addresses; `quorumpay wallet resume` completes queued payments"
                );
                return Err(CommandError::new(ErrorKind::IdempotencyConflict, message));
            }
            console.print_notice(format_args!("warning: {changes}"));
        }
        if !arguments.only_new_rows {
            comparison.check_new_addresses(run_id)?;
        }
        if !arguments.allow_repeat {
            let fetch_time = || session.run_future(session.fetch_time());
            equal_payments.check_rows(comparison.iter_new_rows(), machine, fetch_time)?;
            comparison.check_replaced_addresses()?;
        }

        let has_payment: Vec<_> = payments.iter().map(Option::is_some).collect();
        let payments: Vec<_> = payments.into_iter().flatten().collect();
        let statuses = machine.read_statuses(&payments)?;
        confirm_repeats(machine, &payments, &statuses, arguments.allow_repeat)?;
        let mut statuses = statuses.into_iter();
        let results: Vec<_> = (has_payment.into_iter())
            .filter_map(|has_payment| match has_payment {
                true => statuses.next().map(RowResult::from),
                false => Some(RowResult { status: RowStatus::Skipped, receipt: None }),
            })
            .collect();
        let omitted_row_count = comparison.omitted.len();
        let earlier_payments = Vec::from_iter(machine.iter_unfinished().cloned());
        let mut recipients = collect_unpaid_recipients(&payroll, &results);
        if arguments.dry_run {
            recipients.extend(earlier_payments.iter().map(|payment| payment.output.recipient));
        }
        let fee_quote = quote_opening_fees(session, machine, recipients)?;
        let indexes =
            (0..results.len()).filter(|index| results[*index].status != RowStatus::Skipped);
        Ok(Self {
            arguments,
            session,
            payroll,
            payments: indexes.zip(payments).collect(),
            handles: VecDeque::new(),
            errors: BTreeMap::new(),
            omitted_row_count,
            results,
            fee_quote,
            earlier_payments,
            required_amount: Amount::ZERO,
        })
    }

    /// Returns the fees that the unpaid rows add to those of the earlier payments.
    fn compute_unpaid_fees(&self) -> Amount {
        let mut recipients = collect_unpaid_recipients(&self.payroll, &self.results);
        for payment in &self.earlier_payments {
            recipients.remove(&payment.output.recipient);
        }
        self.fee_quote.compute_fees(&recipients)
    }

    fn compute_unpaid_total(&self) -> Amount {
        let Summary { unpaid, unpaid_opening_fees, .. } = self.summarize();
        Amount(unpaid.amount.0.saturating_add(unpaid_opening_fees.0))
    }

    fn check_funds(&self, balance: Amount) -> CommandResult {
        let Summary { unpaid, unpaid_opening_fees, .. } = self.summarize();
        check_balance(unpaid.amount, unpaid_opening_fees, balance)
    }

    async fn check_other_devices(
        &self,
        next_sequence: Sequence,
        read_transfer: impl AsyncFn(Sequence) -> Result<Option<StoredTransfer>, WalletError>,
    ) -> CommandResult {
        if self.arguments.allow_repeat {
            return Ok(());
        }
        let rows = self.payments.iter().map(|(index, payment)| (*index, payment));
        let unpaid = Vec::from_iter(
            rows.filter(|(index, _)| self.results[*index].status == RowStatus::Unpaid),
        );
        let fetch_time = async || self.session.fetch_time().await;
        check_other_devices(&self.payroll, &unpaid, next_sequence, read_transfer, fetch_time).await
    }

    /// Takes the `balance` of a `wallet` that has just synchronized.
    async fn check_unpaid_rows(&self, wallet: &Wallet, balance: Amount) -> CommandResult {
        let read_transfer = async |sequence| wallet.read_transfer(sequence).await;
        self.check_other_devices(wallet.get_progress()?.next_sequence, read_transfer).await?;
        self.check_funds(balance)
    }

    /// The fee may have changed during the prompt, and other payers may have opened accounts.
    async fn check_confirmed_fees(&mut self, wallet: &Wallet) -> CommandResult {
        let confirmed = self.compute_unpaid_fees();
        refresh_fee_quote(self.session, wallet, &mut self.fee_quote).await?;
        let present = self.compute_unpaid_fees();
        if present > confirmed {
            let message = format!(
                "the opening fees have risen from {confirmed} to {present} since the summary, so this \
                 command paid no new row. Run it again"
            );
            return Err(CommandError::new(ErrorKind::NotConfirmed, message));
        }
        Ok(())
    }

    async fn pay_rows(&mut self, wallet: &Wallet, console: Console) -> CommandResult {
        self.enqueue_rows(wallet, &[RowStatus::Unfinished, RowStatus::Indeterminate]).await?;
        if self.compute_subtotal(RowStatus::Unpaid).row_count > 0 {
            let unfinished_count = wallet.get_progress()?.unfinished_count;
            if unfinished_count > 0 {
                console.print_notice(format_args!(
                    "resuming {unfinished_count} payment(s) that an earlier command left unfinished"
                ));
            }
            let mut balance = self.synchronize_balance(wallet).await?;
            // No payment is unfinished now, so each handle has its result.
            self.record_available_results();
            let mut wait = CreditWait::default();
            while self.check_funds(balance).is_err()
                && wait.wait_for_next_read(self.session, self.compute_unpaid_total()).await?
            {
                balance = self.synchronize_balance(wallet).await?;
            }
            let failed = wallet.list_failed().await?;
            let failed_keys = BTreeSet::from_iter(failed.iter().map(|each| &each.payment.key));
            self.earlier_payments.retain(|payment| !failed_keys.contains(&payment.key));
            self.check_unpaid_rows(wallet, balance).await?;
            if !self.arguments.yes {
                let summary = self.summarize();
                console.print_notice(format_args!("{summary}\nbalance: {balance}"));
                let Subtotal { row_count, amount } = summary.unpaid;
                require_confirmation_with_advice(
                    &format!("Pay {amount} in {row_count} row(s)?"),
                    "pass --yes and --expected-total AMOUNT to confirm",
                )?;
                self.check_confirmed_fees(wallet).await?;
                // Another device may have paid during the prompt.
                self.check_unpaid_rows(wallet, self.synchronize_balance(wallet).await?).await?;
            }
        }

        self.enqueue_rows(wallet, &[RowStatus::Unpaid]).await?;
        let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} rows final")?;
        let progress_bar = ProgressBar::new(self.handles.len() as u64).with_style(style);
        while let Some((index, handle)) = self.handles.pop_front() {
            let result = self.session.wait_for(wallet, handle.wait_for_receipt()).await?;
            self.record_result(index, result);
            progress_bar.inc(1);
        }
        progress_bar.finish_and_clear();
        if let Some(error) = self.errors.values().next() {
            let failures = (self.errors.iter())
                .map(|(index, error)| (self.payments[index].clone(), Err(error.clone())));
            forget_failures(wallet, failures.collect()).await;
            return Err(self.explain_row_error(error));
        }
        self.session.deliver_certificates(wallet, console).await;
        Ok(())
    }

    /// Takes the `error` of the first failed row.
    fn explain_row_error(&self, error: &WalletError) -> CommandError {
        let is_repeat = |error: &WalletError| matches!(error, WalletError::PossibleRepeat { .. });
        if !is_repeat(error) {
            return error.clone().into();
        }
        let repeats = self.errors.iter().filter(|(_, error)| is_repeat(error));
        let payments = Vec::from_iter(repeats.map(|(index, _)| &self.payments[index]));
        let message = format!(
            "a transfer of another device has just paid {} row(s), or their addresses in this run, so \
             this wallet has dropped them. It completes such a transfer if that device was interrupted. \
             Check `quorumpay wallet history`. Only if they are owed again, pass --allow-repeat{}",
            payments.len(),
            list_payments(&self.session.network, payments),
        );
        CommandError::new(ErrorKind::NotConfirmed, message)
    }

    /// Completes the unfinished payments, and returns the proven balance.
    async fn synchronize_balance(&self, wallet: &Wallet) -> CommandResult<Amount> {
        match self.session.wait_for(wallet, wallet.synchronize()).await {
            // Exit code 6 would say that the wallet holds the unpaid rows too.
            Err(error) if error.get_kind() == ErrorKind::Unfinished => {
                let message = format!(
                    "{} row(s) were not queued and will not be paid, because earlier payments \
                         are unfinished: {}. Run this command again",
                    self.compute_subtotal(RowStatus::Unpaid).row_count,
                    describe_delay(&wallet.get_progress()?.obstacle),
                );
                Err(match wallet.get_progress()?.copy_status {
                    CopyStatus::Verified => CommandError::new(ErrorKind::NotSent, message),
                    _ => CommandError::new(ErrorKind::Unavailable, message)
                        .with_note("Another copy of this wallet may have paid them"),
                })
            }
            result => Ok(result??.proven_balance),
        }
    }

    /// Adds the rows that this command has paid to `error`, which is about the other rows.
    fn explain_partial_payment(&self, error: CommandError) -> CommandError {
        let Summary { paid, unpaid, .. } = self.summarize();
        if paid.row_count == 0 {
            return error;
        }
        // The exit codes 5, 7 and 14 would say that nothing was signed.
        let error = match error.get_kind() {
            ErrorKind::InsufficientFunds => CommandError::new(
                ErrorKind::Other,
                format_args!(
                    "insufficient funds: {} row(s) of {} in total are unpaid",
                    unpaid.row_count, unpaid.amount
                ),
            ),
            ErrorKind::NotSent | ErrorKind::Unavailable => error.with_kind(ErrorKind::Other),
            _ => error,
        };
        error.with_note(format_args!(
            "This command has paid {} in {} other row(s)",
            paid.amount, paid.row_count
        ))
    }

    /// Passes the rows with one of `statuses` to `wallet` in one commit, and keeps their handles.
    async fn enqueue_rows(&mut self, wallet: &Wallet, statuses: &[RowStatus]) -> CommandResult {
        let (indexes, payments): (Vec<_>, Vec<_>) = (self.payments.iter())
            .filter(|(index, _)| statuses.contains(&self.results[**index].status))
            .map(|(index, payment)| (*index, payment.clone()))
            .unzip();
        let handles = wallet.enqueue(payments.clone()).await;
        let status = match &handles {
            Ok(_) => RowStatus::Unfinished,
            // The next opening can find a commit whose sync has failed.
            Err(error) if is_store_failure(error) => RowStatus::Indeterminate,
            Err(error) => {
                return Err(explain_repeats(&self.session.network, &payments, error.clone()));
            }
        };
        for &index in &indexes {
            self.errors.remove(&index);
            if self.results[index].status == RowStatus::Unpaid {
                self.results[index].status = status;
            }
        }
        let handles = handles.context("the wallet may hold the rows; run this command again")?;
        self.handles.extend(indexes.into_iter().zip(handles));
        Ok(())
    }

    /// Records the results that have arrived, and drops all handles.
    fn record_available_results(&mut self) {
        for (index, handle) in std::mem::take(&mut self.handles) {
            // Tokio's cooperative budget would hide a result that has arrived.
            if let Some(result) = unconstrained(handle.wait_for_receipt()).now_or_never() {
                self.record_result(index, result);
            }
        }
    }

    fn record_result(&mut self, index: usize, result: PaymentResult) {
        let row = &mut self.results[index];
        match result {
            Ok(receipt) => *row = RowResult { status: RowStatus::Paid, receipt: Some(receipt) },
            Err(error) => {
                row.status = match error {
                    WalletError::Indeterminate(_)
                    | WalletError::AccountLocked { indeterminate_key: Some(_), .. } => {
                        RowStatus::Indeterminate
                    }
                    WalletError::Blocked(_) => RowStatus::Unfinished,
                    _ if is_store_failure(&error) => RowStatus::Unfinished,
                    _ => RowStatus::Unpaid,
                };
                self.errors.insert(index, error);
            }
        }
    }

    fn write_files(&self) -> anyhow::Result<()> {
        let Self { arguments, session, payroll, results, .. } = self;
        if let Some(path) = &arguments.results {
            write_results(path, &session.network, payroll, results)?;
        }
        if let Some(directory) = &arguments.certificates {
            write_certificates(directory, &session.network, payroll, results)?;
        }
        Ok(())
    }

    fn compute_subtotal(&self, status: RowStatus) -> Subtotal {
        let rows = self.payroll.outputs.iter().zip(&self.results);
        let rows = rows.filter(|(_, result)| result.status == status);
        rows.fold(Subtotal::default(), |sum, (output, _)| Subtotal {
            row_count: sum.row_count + 1,
            amount: sum.amount.checked_add(output.amount).expect("the file's total fits"),
        })
    }

    fn summarize(&self) -> Summary<'_> {
        let amounts = self.payroll.outputs.iter().map(|output| output.amount);
        let paid = self.results.iter().filter(|result| result.status == RowStatus::Paid);
        let fees_by_transfer: BTreeMap<_, _> = (paid.flat_map(|result| &result.receipt))
            .map(|receipt| (receipt.transfer_id, receipt.get_opening_fee().0))
            .collect();
        Summary {
            run_id: &self.arguments.run_id,
            table: &self.payroll.table,
            row_count: self.results.len(),
            total: self.payroll.total,
            largest_amount: amounts.max().unwrap_or_default(),
            repeated_row_count: self.payroll.repeated_count,
            omitted_row_count: self.omitted_row_count,
            unpaid: self.compute_subtotal(RowStatus::Unpaid),
            unfinished: self.compute_subtotal(RowStatus::Unfinished),
            paid: self.compute_subtotal(RowStatus::Paid),
            already_paid: self.compute_subtotal(RowStatus::AlreadyPaid),
            indeterminate: self.compute_subtotal(RowStatus::Indeterminate),
            skipped: self.compute_subtotal(RowStatus::Skipped),
            unpaid_opening_fees: self.compute_unpaid_fees(),
            paid_opening_fees: Amount(fees_by_transfer.values().sum()),
        }
    }
}

fn collect_unpaid_recipients(payroll: &Payroll, results: &[RowResult]) -> BTreeSet<Address> {
    (payroll.outputs.iter().zip(results))
        .filter(|(_, result)| result.status == RowStatus::Unpaid)
        .map(|(output, _)| output.recipient)
        .collect()
}

fn check_balance(amount: Amount, opening_fee: Amount, balance: Amount) -> CommandResult {
    if Some(amount) > balance.checked_sub(opening_fee) {
        return Err(WalletError::InsufficientFunds { amount, opening_fee, balance }.into());
    }
    Ok(())
}

fn is_store_failure(error: &WalletError) -> bool {
    use WalletError::{Corrupt, Fenced, Io, Stopped};
    matches!(error, Corrupt(_) | Fenced | Io(_) | Stopped)
}

impl fmt::Display for Summary<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { run_id, table, row_count, total, largest_amount, .. } = self;
        write!(
            formatter,
            "run {run_id:?}: {row_count} row(s), total {total}, largest {largest_amount}{table}"
        )?;
        if self.repeated_row_count > 0 {
            write!(
                formatter,
                "\nidentical to an earlier row, and paid as well: {} row(s)",
                self.repeated_row_count
            )?;
        }
        if self.omitted_row_count > 0 {
            write!(
                formatter,
                "\nin the run, but not in the file: {} row(s)",
                self.omitted_row_count
            )?;
        }
        let subtotals = [
            ("to pay", self.unpaid),
            ("unfinished", self.unfinished),
            ("paid", self.paid),
            ("paid earlier", self.already_paid),
            ("indeterminate", self.indeterminate),
            ("skipped and not paid", self.skipped),
        ];
        for (name, Subtotal { row_count, amount }) in subtotals {
            if row_count > 0 {
                write!(formatter, "\n{name}: {row_count} row(s), {amount}")?;
            }
        }
        for (name, fees) in [("to pay", self.unpaid_opening_fees), ("paid", self.paid_opening_fees)]
        {
            if fees > Amount::ZERO {
                write!(formatter, "\nopening fees {name}, beyond the total: {fees}")?;
            }
        }
        Ok(())
    }
}
