//! `quorumpay wallet pay`.

use std::{
    path::PathBuf,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Context;
use quorumpay_protocol::{Amount, CertificateFile, Memo, Output};
use quorumpay_wallet::{
    FileStore, IdempotencyKey, Payment, PaymentRequest, PaymentStatus, PaymentUri, Receipt,
    WalletError, WalletMachine,
};
use serde::Serialize;

use super::{
    repeats::{confirm_repeats, explain_repeats},
    resume::{
        PaymentView, describe_resumed_payments, forget_failures, list_printed_keys,
        run_after_payments,
    },
    session::{Session, SessionArguments},
    unreported::mark_reported,
};
use crate::{
    commands::certificate::write_certificate_file,
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::check_output_path,
};

const RESUME_ADVICE: &str = "`quorumpay wallet resume` makes each unfinished payment exactly once";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    session: SessionArguments,
    /// A payment request, in place of --to, --amount and --memo. The wallet pays it once, and sends nothing after its deadline.
    #[arg(value_name = "URI", conflicts_with_all = ["to", "amount", "memo", "idempotency_key"])]
    request: Option<String>,
    /// The recipient's address.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "request")]
    to: Option<String>,
    /// A decimal amount with up to 6 decimal places, such as 12.50.
    #[arg(long, allow_negative_numbers = true, required_unless_present = "request")]
    amount: Option<String>,
    /// Up to 64 bytes for the recipient. Validators and indexers can read them.
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    #[arg(allow_hyphen_values = true, value_parser = parse_memo)]
    memo: String,
    /// A name for this payment, such as an order number. Repeating the command with it prints the
    /// same result and pays nothing more.
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<IdempotencyKey>,
    #[command(flatten)]
    options: PaymentOptions,
}

/// The options that `pay` and `refund` share.
#[derive(clap::Args)]
pub struct PaymentOptions {
    /// Pay even if another copy of this restored wallet may have made the same payment.
    #[arg(long)]
    pub allow_repeat: bool,
    /// Write the payment's certificate to this file.
    #[arg(long, value_name = "OUT")]
    certificate: Option<PathBuf>,
    /// Cancel the payment unless it is final within this many seconds, and exit with code 16. One that
    /// too many validators have accepted is made even later. `--timeout` starts after this time.
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u32).range(1..))]
    expires_in: Option<u32>,
    /// If the payment expires after it was signed, write the certificate that proves that to this file.
    #[arg(long, value_name = "OUT")]
    expiry_proof: Option<PathBuf>,
}

impl PaymentOptions {
    pub fn check_paths(&self) -> CommandResult {
        for path in self.certificate.iter().chain(&self.expiry_proof) {
            check_output_path(path)?;
        }
        Ok(())
    }
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    payment: PaymentView,
    /// Whether an earlier command requested this payment.
    is_repeat: bool,
    /// Other payments that an earlier command left unfinished.
    resumed: Vec<PaymentView>,
}

/// An empty shell variable after `--memo` would otherwise turn the next option into the memo.
fn parse_memo(text: &str) -> Result<String, &'static str> {
    let name = text.strip_prefix("--").and_then(|option| option.split('=').next());
    let command = <Arguments as clap::Args>::augment_args(clap::Command::default());
    match name.is_some() && command.get_arguments().any(|option| option.get_long() == name) {
        true => Err("it is an option of this command; quote an empty memo"),
        false => Ok(text.into()),
    }
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let session = Session::open(&arguments.session)?;
    let options = &arguments.options;
    options.check_paths()?;
    if let Some(text) = &arguments.request {
        let request = PaymentUri::parse(&session.network, text)?.into();
        return make_payment(&session, session.open_machine()?, request, options, console);
    }
    let (to, amount) = arguments.to.zip(arguments.amount).expect("both are required without a URI");
    let output = Output {
        recipient: session.network.parse_address(&to)?,
        amount: amount.parse::<Amount>()?,
        memo: Memo::new(arguments.memo.as_bytes())?,
    };
    let mut machine = session.open_machine()?;
    let payment = match arguments.idempotency_key {
        Some(key) => Payment { key, output },
        None => select_payment(&mut machine, output, options.allow_repeat)?,
    };
    make_payment(&session, machine, payment.into(), options, console)
}

/// Makes `request` after the wallet's unfinished payments, and prints its result.
pub fn make_payment(
    session: &Session,
    mut machine: WalletMachine<FileStore>,
    request: PaymentRequest,
    arguments: &PaymentOptions,
    console: Console,
) -> CommandResult {
    let (payment, unix_time) = (request.payment, UNIX_EPOCH.elapsed()?);
    let lifetime = arguments.expires_in.map(|seconds| Duration::from_secs(seconds.into()));
    let own_expiry = lifetime.map(|lifetime| unix_time + lifetime);
    let expires_at = request.expires_at.into_iter().chain(own_expiry).min();
    let payments = std::slice::from_ref(&payment);
    let statuses = machine.read_statuses(payments)?;
    let is_repeat = statuses != [PaymentStatus::Absent];
    if !is_repeat {
        payment.check_output()?;
    }
    confirm_repeats(&mut machine, payments, &statuses, arguments.allow_repeat)?;
    let others = machine.iter_unfinished().filter(|other| other.key != payment.key);
    let others: Vec<Payment> = others.cloned().collect();
    let request = PaymentRequest { payment: payment.clone(), expires_at };
    if statuses == [PaymentStatus::Unfinished] {
        machine.enqueue_requests(std::slice::from_ref(&request))?;
    }
    // This command has a new result for the key.
    machine.forget_failed(std::slice::from_ref(&payment.key));
    run_after_payments(session, machine, console, others, async |wallet, results| {
        let print_warning = || {
            console.print_notice(format_args!(
                "warning: earlier payments are unfinished; {RESUME_ADVICE}"
            ))
        };
        let results = match results {
            // Exit code 6 would say that the wallet holds this payment too.
            Err(error) if error.get_kind() == ErrorKind::Unfinished && !is_repeat => {
                print_warning();
                let progress = wallet.get_progress()?;
                Err(WalletError::new_expired(progress.obstacle, progress.copy_status))?
            }
            // The payment may be finished although another is not.
            Err(error) if is_repeat => {
                let result = wallet.pay_with_timeout(payment.clone(), Duration::ZERO).await;
                result.map_err(|own_error| match own_error {
                    WalletError::Timeout(_) => error,
                    own_error => own_error.into(),
                })?;
                print_warning();
                &[]
            }
            results => results?,
        };
        let (resumed, notice) = describe_resumed_payments(&session.network, results);
        if !resumed.is_empty() {
            console.print_notice(notice);
        }
        let timeout = lifetime.unwrap_or_default() + session.timeout;
        let result = loop {
            let start = wallet.get_progress()?;
            let result = wallet.pay_with_timeout(request.clone(), timeout).await;
            let is_timeout = matches!(
                result,
                Err(WalletError::Timeout(_)
                    | WalletError::NotSent(_)
                    | WalletError::Unavailable(_))
            );
            if !is_timeout
                || !super::session::has_followed_transfers(&start, &wallet.get_progress()?)
            {
                break result;
            }
        };
        let result = match result {
            Err(error @ WalletError::Timeout(_)) => {
                return Err(CommandError::new(
                    ErrorKind::Unfinished,
                    format!("{error}; {RESUME_ADVICE}"),
                ));
            }
            Err(error @ (WalletError::NotSent(_) | WalletError::Unavailable(_))) => {
                return Err(error.into());
            }
            result => result,
        };
        session.deliver_certificates(wallet, console).await;
        forget_failures(wallet, vec![(payment.clone(), result.clone())]).await;
        if let (Err(WalletError::Expired(expiry)), Some(path)) = (&result, &arguments.expiry_proof)
            && let Some(certificate) = expiry.certificate.as_deref()
        {
            write_certificate_file(&session.network, path, certificate.clone().into()).await?;
        }
        let receipt = result.map_err(|error| explain_repeats(&session.network, payments, error))?;

        if is_repeat {
            console
                .print_notice("an earlier command requested this payment; it was made only once");
        }
        if let Some(path) = &arguments.certificate {
            write_certificate_file(&session.network, path, build_certificate_file(&receipt)).await.with_context(|| {
            format!("the payment is final; repeat it with --idempotency-key {:?} to get its certificate", payment.key)
        })?;
        }
        let payment = PaymentView::new(&session.network, &payment, &Ok(receipt));
        let report = Report { payment, is_repeat, resumed };
        console.print_result(&report, &report.payment)?;
        let mut keys = list_printed_keys(&report.resumed, console);
        keys.extend(list_printed_keys(&[report.payment], console));
        mark_reported(wallet, keys, console).await;
        Ok(())
    })
}

/// Returns the payment that a command without a key retries, or a new one.
fn select_payment(
    machine: &mut WalletMachine<FileStore>,
    output: Output,
    is_repeat_allowed: bool,
) -> CommandResult<Payment> {
    let earlier = (machine.read_unreported()?.iter().chain(machine.iter_unfinished()))
        .find(|payment| payment.output == output)
        .cloned();
    if let Some(earlier) = earlier {
        let statuses = machine.read_statuses(std::slice::from_ref(&earlier))?;
        if !is_repeat_allowed || statuses != [PaymentStatus::Indeterminate] {
            return Ok(earlier);
        }
        machine.mark_reported(&[earlier.key]);
    }
    let payment = Payment { key: IdempotencyKey::generate(), output };
    machine.mark_unreported(vec![payment.key.clone()]);
    Ok(payment)
}

/// Returns the whole certificate, which the payee can hand to validators, unless it would disclose
/// other payments.
fn build_certificate_file(receipt: &Receipt) -> CertificateFile {
    let certificate = &*receipt.certificate;
    match certificate.iter_payments().nth(receipt.output_index) {
        Some(payment) if payment.header.output_count > 1 => CertificateFile::Payment(payment),
        _ => CertificateFile::Transfer(certificate.clone()),
    }
}
