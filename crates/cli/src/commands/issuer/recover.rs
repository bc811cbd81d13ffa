//! `quorumpay issuer recover`.

use std::{collections::BTreeSet, ops::RangeInclusive, path::PathBuf};

use quorumpay_crypto::is_valid_public_key;
use quorumpay_issuer::{Error, IssuerClient, IssuerFile, RecoveryRequest, Reissue};
use quorumpay_protocol::{Address, Amount, SigningKey, issuer::OrderState};
use quorumpay_wallet::WalletError;
use serde_json::json;

use super::{
    ClientArguments,
    orders::{draft_orders, load_signing_keys},
    view::AccountView,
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
    /// The sum of this account's reissues by former treasuries. The command adds up those of this treasury itself.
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
    // A seizure is final, so everything that can fail without it precedes it.
    let (keys, machine) = (load_signing_keys(&arguments.signing_key)?, session.open_machine()?);
    let mut client = session.run_future(client.connect_client(network))?;
    check_accounts(&client, treasury, address, recipient)?;
    let reissue = Reissue::new(network, &address);
    let former_sum = check_former_sum(&client, address, treasury, arguments.earlier_reissues)?;
    let is_seized = client.get_table().get_orders().is_seized(&address);
    if !is_seized && arguments.reference.is_none() {
        return Err(CommandError::from(Error::NotSeized).with_note(
            "Run `quorumpay issuer freeze` and then `seize` first, or pass --signing-key",
        ));
    }

    session.run_wallet(machine, async |wallet| {
        session.wait_for(wallet, wallet.synchronize()).await??;
        let own_sum = reissue.sum_payments(wallet).await.map_err(|error| match error {
            Error::MissingTransfer { .. } => CommandError::from(error).with_note(
                "Use a store of the treasury or an indexer that has it. If none has, configure another first treasury, \
                 and pass this one's reissues as --earlier-reissues",
            ),
            error => error.into(),
        })?;
        let reissued = Amount(own_sum.0.saturating_add(former_sum.0));
        if let Some(reference) = arguments.reference.as_ref().filter(|_| !is_seized) {
            let quote = session.wait_for(wallet, wallet.prepare_payment(recipient)).await??;
            let max_amount = quote.proven_balance.0.saturating_sub(quote.opening_fee.0).saturating_add(reissued.0);
            seize_account(&mut client, address, reference, &keys, reissued..=Amount(max_amount)).await?;
        }
        client.store_seizure_bounds(&[address]).await?;
        let (proof, quorum) = client.fetch_seizure_proof(address).await?;
        if let Some(path) = &arguments.proof {
            write_output_file(path, proof.encode_file())?;
        }
        let account = AccountView::new(network, &client.build_order_index(), &address, &quorum);
        let stranded = account.stranded.ok_or(Error::NotSeized)?;
        if reissued > stranded {
            let problem = format!(
                "{account}\nThe earlier reissues exceed the stranded amount: {own_sum} by this treasury, and {former_sum} of --earlier-reissues"
            );
            return Err(CommandError::new(ErrorKind::VerificationFailed, problem));
        }
        let (mut paid, mut transfer_id) = (Amount::ZERO, None);
        if let Some(payment) = reissue.plan_payment(own_sum, reissued, stranded, recipient) {
            let reservation = reissue.plan_reservation(own_sum, treasury);
            if arguments.allow_repeat {
                wallet.confirm_repeats(vec![reservation.key.clone(), payment.key.clone()]).await?;
            }
            let explain = |error: CommandError| error.with_note("The account is seized, and a repeat of this command pays once");
            wallet.pay_with_timeout(reservation, session.timeout).await.map_err(|error| explain(explain_reservation(error)))?;
            paid = payment.output.amount;
            let receipt = wallet.pay_with_timeout(payment, session.timeout).await.map_err(|error| explain(error.into()))?;
            transfer_id = Some(receipt.transfer_id);
        }
        session.deliver_certificates(wallet, console).await;
        let (address, to) = (network.format_address(&address), network.format_address(&recipient));
        let result = match transfer_id {
            Some(id) => format!("reissued {paid} to {to} in transfer {id}"),
            None => "nothing remains to reissue".into(),
        };
        let withheld = Amount(account.balance.0 - stranded.0);
        let text = format!("{account}\nwithheld for open transfers {withheld}, reissued earlier {reissued}\n{result}");
        let document = json!({
            "address": address, "to": to, "stranded": stranded, "reissued_earlier": reissued,
            "reissued": paid, "transfer_id": transfer_id, "memo": reissue.get_memo(),
            "balance": account.balance, "withheld": withheld, "locks": account.locks,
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

/// Freezes the account if `keys` can, and seizes it unless that would strand a transfer that can still settle,
/// or its stranded amount would be outside `stranded_range`: from the earlier reissues to what the treasury can replace.
async fn seize_account(
    client: &mut IssuerClient,
    address: Address,
    reference: &str,
    keys: &[SigningKey],
    stranded_range: RangeInclusive<Amount>,
) -> CommandResult {
    let (addresses, orders) = (BTreeSet::from([address]), client.get_table().get_orders());
    let seizure = draft_orders(client, OrderState::Seized, reference, &addresses, keys)?;
    let (_, config) = orders.get_config().ok_or(Error::NoIssuer)?;
    seizure.verify_orders(config)?;
    let freezing_keys = Vec::from_iter(
        keys.iter().filter(|key| config.freezing.keys.contains(&key.get_public_key())).cloned(),
    );
    let freeze = draft_orders(client, OrderState::Frozen, reference, &addresses, &freezing_keys)?;
    if !orders.refuses_vote(&address, None) && freeze.verify_orders(config).is_ok() {
        client.submit_proposal(&freeze).await?;
    }
    let quorum = client.fetch_quorums(&[address]).await?.remove(0);
    let account = AccountView::with_locks(
        client.get_network(),
        &client.build_order_index(),
        &address,
        &quorum,
    );
    // Neither transfer of a locked account can settle.
    if account.locks.len() == 1 || account.has_unknown_lock {
        let problem = format!(
            "the account is not seized, because a seizure would withhold the amount of its open transfer:\n{account}"
        );
        return Err(CommandError::new(ErrorKind::NotConfirmed, problem).with_note(
            "Let it settle, with `quorumpay issuer freeze ADDRESS --permit TRANSFER_ID` if the account is frozen, and repeat \
             this command. To reissue only the rest, run `quorumpay issuer seize` first",
        ));
    }
    let withheld = account.locks.iter().map(|lock| lock.total).max().unwrap_or_default();
    let stranded = account.balance.checked_sub(withheld).unwrap_or_default();
    let (reissued, max_amount) = stranded_range.into_inner();
    if stranded < reissued {
        let problem = format!(
            "the account is not seized, because its earlier reissues of {reissued} exceed the amount that it would strand:\n{account}"
        );
        return Err(CommandError::new(ErrorKind::VerificationFailed, problem));
    }
    if stranded > max_amount {
        let problem = format!(
            "the account is not seized, because the treasury can reissue only {max_amount}:\n{account}"
        );
        return Err(CommandError::new(ErrorKind::InsufficientFunds, problem));
    }
    client.submit_proposal(&seizure).await?;
    Ok(())
}

/// Returns the sum of the former treasuries' reissues, which only the user knows.
fn check_former_sum(
    client: &IssuerClient,
    address: Address,
    treasury: Address,
    stated: Option<Amount>,
) -> CommandResult<Amount> {
    match (client.may_have_former_treasury(&address, &treasury), stated) {
        (true, Some(sum)) => Ok(sum),
        (true, None) => {
            let memo = Reissue::new(client.get_network(), &address).get_memo().to_owned();
            let problem = "the account may have been seized under an earlier configuration, whose first treasury may have been another";
            Err(CommandError::new(ErrorKind::NotConfirmed, problem).with_note(format!(
                "Pass --earlier-reissues with the sum of the former treasuries' payments with the memo {memo:?}, or 0. Leave out this treasury's"
            )))
        }
        (false, None | Some(Amount::ZERO)) => Ok(Amount::ZERO),
        // A configuration does not list a seizure that was ordered after its draft.
        (false, Some(sum)) if client.has_dropped_config() => Ok(sum),
        (false, Some(_)) => Err(CommandError::new(
            ErrorKind::InvalidInput,
            "omit --earlier-reissues: this treasury has been the first since the seizure, and the command adds up its reissues",
        )),
    }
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
