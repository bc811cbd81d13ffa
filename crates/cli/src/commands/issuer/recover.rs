//! `quorumpay issuer recover`.

use std::{collections::BTreeSet, path::PathBuf};

use quorumpay_crypto::is_valid_public_key;
use quorumpay_issuer::{Error, IssuerClient, IssuerFile, RecoveryRequest, Reissue};
use quorumpay_protocol::{Address, Amount, issuer::OrderState};
use quorumpay_wallet::WalletError;
use serde_json::json;

use super::{
    ClientArguments,
    orders::{draft_orders, load_signing_keys},
};
use crate::{
    commands::{
        audit::AuditorArguments,
        wallet::{Session, SessionArguments},
    },
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{check_output_path, write_output_file},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    session: SessionArguments,
    /// The issuer's key file for connections, with its delegation beside it [default: auditor.key beside the network file].
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_AUDITOR_KEY")]
    key: Option<PathBuf>,
    /// The account whose key is lost, or that a court has assigned to another.
    #[arg(value_name = "ADDRESS", required_unless_present = "request", requires = "to")]
    address: Option<String>,
    /// The address that gets the balance.
    #[arg(long, value_name = "ADDRESS")]
    to: Option<String>,
    /// In place of both, the file that the owner has written with `wallet request-recovery`.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["address", "to"])]
    request: Option<PathBuf>,
    /// Seize the account with this key file, unless it is seized. Repeat it for each key of the threshold.
    #[arg(long, value_name = "FILE", requires = "reference")]
    signing_key: Vec<PathBuf>,
    /// The reason for that seizure, in at most 128 bytes.
    #[arg(long, value_name = "TEXT", requires = "signing_key")]
    reference: Option<String>,
    /// The sum of this account's reissues that the wallet lacks: those of a former treasury, and those before a restore.
    #[arg(long, value_name = "AMOUNT")]
    earlier_reissues: Option<Amount>,
    /// Pay even if another store of the treasury has reserved this reissue. Use it only if that store is destroyed.
    #[arg(long)]
    allow_repeat: bool,
    /// Write the proof of the seizure to this file.
    #[arg(long, value_name = "OUT")]
    proof: Option<PathBuf>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let session = Session::open(&arguments.session)?;
    let auditor =
        AuditorArguments { network: arguments.session.network.clone(), key: arguments.key.clone() };
    let client = ClientArguments { auditor, timeout: session.timeout.as_secs() as u32 };
    let (network, treasury) = (&session.network, session.directory.get_address());
    let (address, recipient) = match (&arguments.request, &arguments.address, &arguments.to) {
        (Some(path), ..) => RecoveryRequest::load_file(path)?.verify(network)?,
        (None, Some(address), Some(to)) => {
            (network.parse_address(address)?, network.parse_address(to)?)
        }
        _ => unreachable!("the parser requires one of these forms"),
    };
    is_valid_public_key(&recipient.0).then_some(()).ok_or(WalletError::InvalidRecipient)?;
    arguments.proof.iter().try_for_each(|path| check_output_path(path))?;
    // A seizure is final, so everything that can fail locally precedes it.
    let (keys, machine) = (load_signing_keys(&arguments.signing_key)?, session.open_machine()?);
    let (proof, stranded) = client.run_client(network, async |mut client| {
        check_accounts(&client, treasury, address, recipient)?;
        if arguments.earlier_reissues.is_none() {
            check_baseline(&client, address)?;
        }
        let order = client.get_table().get_orders().get_order(&address);
        if order.is_none_or(|order| order.state != OrderState::Seized) {
            let reference = arguments.reference.as_ref().ok_or_else(|| {
                CommandError::from(Error::NotSeized)
                    .with_note("Run `quorumpay issuer seize` first, or pass --signing-key")
            })?;
            let addresses = BTreeSet::from([address]);
            let proposal = draft_orders(&client, OrderState::Seized, reference, &addresses, &keys)?;
            client.submit_proposal(&proposal).await?;
        }
        Ok(client.fetch_seizure_proof(address).await?)
    })?;
    if let Some(path) = &arguments.proof {
        write_output_file(path, proof.encode_file())?;
    }

    let reissue = Reissue::new(network, &address);
    session.run_wallet(machine, async |wallet| {
        session.wait_for(wallet, wallet.synchronize()).await??;
        let reissued = reissue.sum_payments(wallet, arguments.earlier_reissues).await.map_err(|error| {
            let advice = format!(
                "Add up the payments with the memo {:?} up to that sequence in `quorumpay wallet history`, and pass --earlier-reissues",
                reissue.get_memo()
            );
            match error {
                Error::MissingTransfer(_) => CommandError::from(error).with_note(advice),
                error => error.into(),
            }
        })?;
        let (mut paid, mut transfer_id) = (Amount::ZERO, None);
        if let Some(payment) = reissue.plan_payment(reissued, stranded, recipient) {
            let reservation = reissue.plan_reservation(reissued, treasury);
            if arguments.allow_repeat {
                wallet.confirm_repeats(vec![reservation.key.clone(), payment.key.clone()]).await?;
            }
            wallet.pay_with_timeout(reservation, session.timeout).await.map_err(explain_reservation)?;
            paid = payment.output.amount;
            transfer_id = Some(wallet.pay_with_timeout(payment, session.timeout).await?.transfer_id);
        }
        session.deliver_certificates(wallet, console).await;
        let (address, to) = (network.format_address(&address), network.format_address(&recipient));
        let result = match transfer_id {
            Some(id) => format!("reissued {paid} to {to} in transfer {id}"),
            None => "nothing remains to reissue".into(),
        };
        let text = format!("{address} is seized: stranded {stranded}, reissued earlier {reissued}\n{result}");
        let document = json!({
            "address": address, "to": to, "stranded": stranded, "reissued_earlier": reissued,
            "reissued": paid, "transfer_id": transfer_id, "memo": reissue.get_memo(),
        });
        Ok(console.print_result(&document, text)?)
    })
}

fn explain_reservation(error: WalletError) -> CommandError {
    match error {
        WalletError::PossibleRepeat { missing_transfer_count: 0, .. }
        | WalletError::Indeterminate(_) => CommandError::new(
            ErrorKind::NotConfirmed,
            "another store of the treasury has reserved this reissue",
        )
        .with_note(
            "Repeat the command there. Only if that store is destroyed, pass --allow-repeat",
        ),
        error => error.into(),
    }
}

/// Fails if the seizure of `address` precedes the configuration, which does not name the former treasuries.
fn check_baseline(client: &IssuerClient, address: Address) -> CommandResult {
    let (_, config) = client.get_table().get_orders().get_config().ok_or(Error::NoIssuer)?;
    let mut seizures = config.baseline.iter().filter(|list| list.order.state == OrderState::Seized);
    if seizures.any(|list| list.addresses.contains(&address)) {
        let memo = Reissue::new(client.get_network(), &address).get_memo().to_owned();
        let problem = "the account was seized under an earlier configuration, whose first treasury may have been another";
        return Err(CommandError::new(ErrorKind::NotConfirmed, problem).with_note(format!(
            "Pass --earlier-reissues with the sum of the former treasuries' payments with the memo {memo:?}, or 0"
        )));
    }
    Ok(())
}

fn check_accounts(
    client: &IssuerClient,
    payer: Address,
    address: Address,
    recipient: Address,
) -> CommandResult {
    let orders = client.get_table().get_orders();
    let (_, config) = orders.get_config().ok_or(Error::NoIssuer)?;
    let problem = if config.treasuries.first() != Some(&payer) {
        "--wallet is not the first treasury of the configuration, which alone has the record of reissues"
    } else if address == payer || address == recipient {
        "the account is the recipient, or the treasury that pays"
    } else if orders.refuses_vote(&recipient, None) || orders.refuses_vote(&payer, None) {
        "the recipient or the treasury is frozen or seized"
    } else {
        return Ok(());
    };
    Err(CommandError::new(ErrorKind::InvalidInput, problem))
}
