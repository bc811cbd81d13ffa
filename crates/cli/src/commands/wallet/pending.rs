//! `quorumpay wallet pending` and `cancel`. Neither signs a payment.

use std::{collections::BTreeSet, fmt::Write, path::PathBuf, sync::Arc};

use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_protocol::Network;
use quorumpay_wallet::{
    CopyStatus, FileStore, IdempotencyKey, PaymentStatus, UnfinishedPayment, WalletDirectory,
    WalletError, WalletMachine, run_copy_check,
};
use serde::Serialize;
use serde_json::json;

use super::{
    resume::{PaymentView, convert_failures},
    session::{CLIENT_TIMEOUT, RouteArguments},
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    prompt::read_passphrase,
    text::OutputView,
};

#[derive(clap::Args)]
pub struct WalletArguments {
    /// The wallet directory.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    wallet: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    network: PathBuf,
}

#[derive(clap::Args)]
pub struct CancelArguments {
    #[command(flatten)]
    wallet: WalletArguments,
    #[command(flatten)]
    route: RouteArguments,
    /// The idempotency keys, as `wallet pending` prints them.
    #[arg(value_name = "KEY", required_unless_present = "all")]
    keys: Vec<IdempotencyKey>,
    /// Cancel every unfinished payment, and any transfer that another device has only proposed.
    #[arg(long, conflicts_with = "keys")]
    all: bool,
}

#[derive(Serialize)]
struct UnfinishedView {
    idempotency_key: IdempotencyKey,
    #[serde(flatten)]
    output: OutputView,
    is_signed: bool,
    is_cancelling: bool,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    is_blocked: bool,
}

impl WalletArguments {
    fn open_machine(&self, network: Network) -> CommandResult<WalletMachine<FileStore>> {
        let directory = WalletDirectory::open(&self.wallet)?;
        let passphrase = read_passphrase(&directory.read_key_file()?)?;
        Ok(directory.open_machine(Arc::new(network), passphrase.as_deref())?)
    }
}

pub fn list_payments(arguments: WalletArguments, console: Console) -> CommandResult {
    let machine = arguments.open_machine(Network::load(&arguments.network)?)?;
    for (payment, result) in convert_failures(machine.list_failed(), machine.get_account_lock()) {
        let view = PaymentView::new(machine.get_network(), &payment, &result);
        console.print_notice(format_args!("{:?}, {view}", payment.key));
    }
    print_payments(&machine, "unfinished", machine.list_unfinished(), console)
}

pub fn cancel_payments(arguments: CancelArguments, console: Console) -> CommandResult {
    let network = arguments.route.load_network(&arguments.wallet.network)?;
    let route = arguments.route.select_route(&network);
    let mut machine = arguments.wallet.open_machine(network)?;
    let (mut payments, mut keys) = (machine.list_unfinished(), arguments.keys);
    if arguments.all {
        keys.extend(payments.iter().map(|each| each.payment.key.clone()));
    }
    let mut other_keys = BTreeSet::from_iter(&keys);
    let unnamed = payments.extract_if(.., |each| !other_keys.remove(&each.payment.key));
    let signed = Vec::from_iter(unnamed.filter(|each| each.is_signed).map(|each| each.payment));
    let mut result = check_finished_keys(&machine, other_keys);
    let keys = Vec::from_iter(payments.iter().map(|each| each.payment.key.clone()));
    machine.prepare_cancellation(&keys)?;
    let is_only_for_proposal = arguments.all && keys.is_empty();
    if is_only_for_proposal {
        // The check closes a slot for which another device has left a proposal.
        machine.require_agreement();
        machine.start_copy_check();
    }
    let mut machine = check_other_copies(machine, route)?;
    if is_only_for_proposal {
        result = check_proposal_dropped(&machine);
    }
    match machine.cancel_payments(&keys) {
        Ok(()) => {}
        // Every other exit code would say that this wallet makes none of the named payments.
        Err(error)
            if result.as_ref().is_err_and(|first| first.get_kind() == ErrorKind::AlreadySigned) =>
        {
            result =
                result.map_err(|first| first.with_note(format_args!("The other keys: {error}")));
        }
        Err(WalletError::Indeterminate(_)) => {
            let message = format!(
                "this wallet will not make the {} payment(s), but a missing transfer of another copy may have made some of them; check the account's history",
                payments.len()
            );
            result = Err(CommandError::new(ErrorKind::NeedsRestore, message));
        }
        Err(error) => result = Err(error.into()),
    }
    let named = Vec::from_iter(payments.iter().map(|each| each.payment.clone()));
    let statuses = machine.read_statuses(&named)?;
    for status in &statuses {
        if let (Ok(()), PaymentStatus::Expired(expiry)) = (&result, status) {
            result = Err(WalletError::Expired(expiry.clone()).into());
        }
    }
    // Closing the slot can complete a signed payment, which stays the target of a retry until a command prints it.
    let completed = (machine.read_statuses(&signed)?.into_iter().zip(signed))
        .filter_map(|(status, each)| matches!(status, PaymentStatus::Final(_)).then_some(each.key));
    machine.mark_unreported(completed.collect());
    machine.forget_failed(&keys);
    machine.commit_changes()?;
    for (payment, status) in named.iter().zip(statuses).filter(|_| result.is_err()) {
        let output = OutputView::new(machine.get_network(), &payment.output);
        let state = match status {
            PaymentStatus::Final(_) => "final",
            PaymentStatus::Unfinished => "being cancelled",
            PaymentStatus::Expired(_) => "expired",
            _ => "dropped",
        };
        console.print_notice(format_args!("{:?}, {state}: {output}", payment.key));
    }
    result?;
    print_payments(&machine, "cancelled", payments, console)
}

/// Fails unless the check for other copies has shown that no proposal remains.
fn check_proposal_dropped(machine: &WalletMachine<FileStore>) -> CommandResult {
    let (kind, advice) = match machine.get_copy_status() {
        CopyStatus::Verified if !machine.is_revoking() => return Ok(()),
        CopyStatus::UnknownTransfer => (
            ErrorKind::NeedsRestore,
            "the account has a transfer that this wallet does not know. Run `quorumpay wallet restore`",
        ),
        _ => (ErrorKind::Unavailable, "no quorum has answered. Repeat the command"),
    };
    let message = format!(
        "this wallet has no unfinished payment, but another device's proposed transfer may still be made: {advice}"
    );
    Err(CommandError::new(kind, message))
}

/// Fails unless `keys`, which no unfinished payment has, is empty. After a typing error, the user would
/// otherwise take a payment for cancelled that is not.
fn check_finished_keys(
    machine: &WalletMachine<FileStore>,
    keys: BTreeSet<&IdempotencyKey>,
) -> CommandResult {
    keys.iter().try_for_each(|key| machine.check_finished_key(key))?;
    keys.first().map_or(Ok(()), |key| {
        let message = format!("no unfinished payment has the key {key:?}");
        Err(CommandError::new(ErrorKind::InvalidInput, message))
    })
}

fn check_other_copies(
    machine: WalletMachine<FileStore>,
    route: Route,
) -> CommandResult<WalletMachine<FileStore>> {
    let network = machine.get_network().clone();
    let config = ClientConfig { timeout: CLIENT_TIMEOUT, ..ClientConfig::new(route) };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime
        .block_on(async { run_copy_check(machine, Client::connect(network, config)).await })?)
}

fn print_payments(
    machine: &WalletMachine<FileStore>,
    status: &str,
    payments: Vec<UnfinishedPayment>,
    console: Console,
) -> CommandResult {
    let (mut text, mut views) = (format!("{} payment(s) {status}", payments.len()), Vec::new());
    for UnfinishedPayment { payment, is_signed, .. } in payments {
        let output = OutputView::new(machine.get_network(), &payment.output);
        let (is_cancelling, idempotency_key) = (machine.is_cancelling(&payment.key), payment.key);
        let is_blocked = machine.is_possibly_cancelled(&idempotency_key);
        let state = match (is_signed, is_cancelling) {
            _ if is_blocked => "blocked, because another store may have cancelled it",
            (true, false) => "signed",
            (_, true) => "being cancelled",
            (false, false) => "not signed",
        };
        write!(text, "\n{idempotency_key:?}, {state}: {output}")?;
        views.push(UnfinishedView {
            idempotency_key,
            output,
            is_signed,
            is_cancelling,
            is_blocked,
        });
    }
    let mut document = json!({ status: views });
    if machine.get_account_lock().is_some() {
        let error = machine.explain_error(WalletError::NeedsRestore);
        console.print_notice(format_args!("warning: {error}"));
        document["is_locked"] = true.into();
    }
    Ok(console.print_result(&document, text)?)
}
