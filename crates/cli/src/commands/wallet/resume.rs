//! `quorumpay wallet resume`, and the results of payments.

use std::fmt;

use anyhow::anyhow;
use quorumpay_protocol::{Amount, Network, Sequence, TransferId};
use quorumpay_wallet::{
    Conflict, FailedPayment, FileStore, IdempotencyKey, Payment, PaymentStatus, Receipt,
    RestoreState, RetryReason, Wallet, WalletError, WalletMachine,
};
use serde::Serialize;
use serde_json::json;

use super::{
    session::{Session, SessionArguments},
    unreported::mark_reported,
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    text::OutputView,
};

/// An interrupted payroll leaves many payments; its own results file lists them all.
const MAX_LISTED_PAYMENTS: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    session: SessionArguments,
    /// Also make the unfinished payments that wait because they may repeat an earlier payment, or may be cancelled.
    #[arg(long)]
    allow_repeat: bool,
}

pub type PaymentResult = Result<Receipt, WalletError>;

/// A finished payment as commands print it.
#[derive(Serialize)]
pub struct PaymentView {
    idempotency_key: IdempotencyKey,
    #[serde(flatten)]
    output: OutputView,
    #[serde(flatten)]
    status: Status,
}

#[derive(Serialize)]
#[serde(tag = "status", rename_all = "snake_case")]
enum Status {
    /// `opening_fee` is that of the whole transfer.
    Final {
        transfer_id: TransferId,
        sequence: Sequence,
        output_index: usize,
        opening_fee: Amount,
    },
    Failed {
        reason: String,
    },
}

impl PaymentView {
    pub fn new(network: &Network, payment: &Payment, result: &PaymentResult) -> Self {
        let status = match result {
            Ok(receipt @ Receipt { transfer_id, output_index, certificate }) => Status::Final {
                transfer_id: *transfer_id,
                sequence: certificate.transfer.get_slot().sequence,
                output_index: *output_index,
                opening_fee: receipt.get_opening_fee(),
            },
            Err(error) => Status::Failed { reason: error.to_string() },
        };
        let output = OutputView::new(network, &payment.output);
        Self { idempotency_key: payment.key.clone(), output, status }
    }

    fn is_final(&self) -> bool {
        matches!(self.status, Status::Final { .. })
    }
}

impl fmt::Display for PaymentView {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.status {
            Status::Final { transfer_id, sequence, output_index, opening_fee } => {
                write!(
                    formatter,
                    "final: {}\n  transfer {transfer_id}, sequence {sequence}, output {output_index}",
                    self.output
                )?;
                if *opening_fee > Amount::ZERO {
                    write!(formatter, "\n  opening fee of the transfer: {opening_fee}")?;
                }
                Ok(())
            }
            Status::Failed { reason } => write!(formatter, "failed: {}\n  {reason}", self.output),
        }
    }
}

/// Runs the wallet until the earlier `payments` finish or time out, and then `operation`. That must print
/// the results that it gets, which begin with the failures that no command has printed.
pub fn run_after_payments(
    session: &Session,
    machine: WalletMachine<FileStore>,
    console: Console,
    payments: Vec<Payment>,
    operation: impl AsyncFnOnce(&Wallet, CommandResult<&[(Payment, PaymentResult)]>) -> CommandResult,
) -> CommandResult {
    let mut results = convert_failures(machine.list_failed(), machine.get_account_lock());
    session.run_wallet(machine, async |wallet| {
        for (pending, payment) in wallet.enqueue(payments.clone()).await?.into_iter().zip(payments)
        {
            let error = match session.wait_for(wallet, pending.wait_for_receipt()).await {
                // Later payments pass one that is possibly cancelled.
                Ok(Err(error @ WalletError::Blocked(_)))
                    if wallet.get_progress()?.possibly_cancelled_count == 0 =>
                {
                    error.into()
                }
                Err(timeout) => timeout,
                Ok(result) => {
                    results.push((payment, result));
                    continue;
                }
            };
            let result = operation(wallet, Err(error)).await;
            return report_failures(session, wallet, console, result).await;
        }
        let result = operation(wallet, Ok(&results)).await;
        forget_failures(wallet, results).await;
        result
    })
}

/// Returns the results of `failures`, which name the account's `lock` if there is one.
pub fn convert_failures(
    failures: Vec<FailedPayment>,
    lock: Option<&Conflict>,
) -> Vec<(Payment, PaymentResult)> {
    let convert = |failed: FailedPayment| {
        let error = failed.to_error().with_account_lock(lock);
        (failed.payment, Err(error))
    };
    failures.into_iter().map(convert).collect()
}

/// Takes the `results` that this command reports. After an error here, the next command prints their
/// failures again.
pub async fn forget_failures(wallet: &Wallet, results: Vec<(Payment, PaymentResult)>) {
    let keys =
        results.into_iter().filter_map(|(payment, result)| result.is_err().then_some(payment.key));
    let _ = wallet.forget_failed(keys.collect()).await;
}

/// Returns the views of payments that an earlier command left unfinished, and their summary as text.
pub fn describe_resumed_payments(
    network: &Network,
    results: &[(Payment, PaymentResult)],
) -> (Vec<PaymentView>, String) {
    let views: Vec<_> = results
        .iter()
        .map(|(payment, result)| PaymentView::new(network, payment, result))
        .collect();
    let mut text =
        format!("resumed {} payment(s) that an earlier command left unfinished", views.len());
    for view in iter_listed_views(&views) {
        text += &format!("\n{view}");
    }
    let omitted_count = views.len() - iter_listed_views(&views).count();
    if omitted_count > 0 {
        text += &format!("\nand {omitted_count} more");
    }
    (views, text)
}

/// Returns the views that text lists. Every failure comes first, because the wallet then forgets it.
fn iter_listed_views(views: &[PaymentView]) -> impl Iterator<Item = &PaymentView> {
    let failures = views.iter().filter(|view| !view.is_final());
    let final_count = MAX_LISTED_PAYMENTS.saturating_sub(failures.clone().count());
    failures.chain(views.iter().filter(|view| view.is_final()).take(final_count))
}

/// Like [`Session::run_wallet`], for a repeatable command whose result does not list earlier payments. A
/// running wallet makes those too, so the command fails if it refuses one.
pub fn run_with_earlier_payments<T>(
    session: &Session,
    machine: WalletMachine<FileStore>,
    console: Console,
    operation: impl AsyncFnOnce(&Wallet) -> CommandResult<T>,
) -> CommandResult<T> {
    session.run_wallet(machine, async |wallet| {
        let result = operation(wallet).await;
        report_failures(session, wallet, console, result).await
    })
}

/// Prints the failures that no command has reported, and adds them to the command's `result`.
async fn report_failures<T>(
    session: &Session,
    wallet: &Wallet,
    console: Console,
    result: CommandResult<T>,
) -> CommandResult<T> {
    // A wallet that has stopped keeps them for the next command.
    let lock = wallet.get_progress().ok().and_then(|progress| progress.account_lock);
    let failures = convert_failures(wallet.list_failed().await.unwrap_or_default(), lock.as_ref());
    if failures.is_empty() {
        return result;
    }
    console.print_notice(describe_resumed_payments(&session.network, &failures).1);
    let refused_count = (failures.iter())
        .filter(|(_, error)| {
            !matches!(
                error,
                Err(WalletError::Indeterminate(_)
                    | WalletError::AccountLocked { .. }
                    | WalletError::PossibleRepeat { .. })
            )
        })
        .count();
    forget_failures(wallet, failures).await;
    let message = format!(
        "the wallet has refused {refused_count} payment(s) of an earlier command, and will not make them"
    );
    match result {
        result if refused_count == 0 => result,
        Ok(_) => {
            Err(anyhow!("{message}. This command's own work is done; repeat it for its result")
                .into())
        }
        Err(error) => Err(error.with_note(message)),
    }
}

/// Returns the keys of the payments that the output of `views` shows as final.
pub fn list_printed_keys(views: &[PaymentView], console: Console) -> Vec<IdempotencyKey> {
    let printed =
        if console.is_json { Vec::from_iter(views) } else { iter_listed_views(views).collect() };
    let finals = printed.into_iter().filter(|view| view.is_final());
    finals.map(|view| view.idempotency_key.clone()).collect()
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let session = Session::open(&arguments.session)?;
    let mut machine = session.open_machine()?;
    if arguments.allow_repeat {
        machine.confirm_repeats(Vec::from_iter(
            machine.list_unfinished().into_iter().map(|each| each.payment.key),
        ));
        // A restore waits for a signed repeat too.
        machine.commit_changes()?;
    }
    if machine.get_progress().restore != RestoreState::NotNeeded {
        return Err(machine.explain_error(WalletError::NeedsRestore).into());
    }
    let unreported = machine.read_unreported()?;
    let finals = (unreported.iter().zip(machine.read_statuses(&unreported)?)).filter_map(
        |(payment, status)| matches!(status, PaymentStatus::Final(_)).then_some(payment),
    );
    let payments: Vec<Payment> = finals.chain(machine.iter_unfinished()).cloned().collect();
    let last_certificate = machine.read_last_certificate()?;
    run_after_payments(&session, machine, console, payments, async |wallet, results| {
        let results = results?;
        session.deliver_certificates(wallet, console).await;
        let (views, mut text) = describe_resumed_payments(&session.network, results);
        let mut errors = results.iter().filter_map(|(_, result)| result.as_ref().err());
        if let Some(error) = errors.find(|error| !matches!(error, WalletError::Cancelled(_))) {
            console.print_notice(text);
            return Err(error.clone().into());
        }
        // Without a payment, only a state query shows that this copy is outdated.
        let progress = match results.is_empty() {
            true => session.wait_for(wallet, wallet.synchronize()).await??,
            false => wallet.get_progress()?,
        };
        if progress.possibly_cancelled_count > 0 {
            console.print_notice(text);
            let cause = RetryReason::PossiblyCancelled(progress.possibly_cancelled_count);
            let message = format!(
                "{cause}. `quorumpay wallet pending` lists them, and --allow-repeat makes them"
            );
            return Err(CommandError::new(ErrorKind::NeedsRestore, message));
        }
        if results.is_empty() {
            text = "no payment is unfinished".into();
            if let Some(last) = last_certificate
                .as_ref()
                .and_then(|last| last.transfer.split_opening_fee().0.last())
            {
                text +=
                    &format!("; the last final one is {}", OutputView::new(&session.network, last));
            }
        }
        let document = json!({ "resumed": views, "next_sequence": progress.next_sequence });
        console.print_result(&document, text)?;
        mark_reported(wallet, list_printed_keys(&views, console), console).await;
        Ok(())
    })
}
