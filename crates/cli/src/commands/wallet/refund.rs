//! `quorumpay wallet refund`.

use std::{path::PathBuf, time::Duration};

use anyhow::ensure;
use quorumpay_client::attach_key_changes;
use quorumpay_http::redact_url;
use quorumpay_indexer_client::{ClientError, IndexerClient};
use quorumpay_protocol::{CertificateFile, SigningKey, TransferId};
use quorumpay_service::read_unix_time;
use quorumpay_wallet::{AccountKey, IdempotencyKey, Refund};

use super::{
    pay::{PaymentOptions, make_payment},
    session::{Session, SessionArguments},
    sign_query::authorize_client,
};
use crate::{
    commands::certificate::read_certificate_file,
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    session: SessionArguments,
    /// The transfer of the received payment, whose certificate an indexer supplies.
    #[arg(long, value_name = "ID", value_parser = parse_transfer_id)]
    #[arg(required_unless_present = "payment", conflicts_with = "payment")]
    transfer_id: Option<TransferId>,
    /// The certificate of the received payment, in place of --transfer-id.
    #[arg(long, value_name = "FILE")]
    payment: Option<PathBuf>,
    /// The index of the received payment in its transfer [default: 0, or the first in --payment].
    #[arg(long, value_name = "N")]
    output_index: Option<u16>,
    /// Refund only this part. It needs --idempotency-key.
    #[arg(long, allow_negative_numbers = true, requires = "idempotency_key")]
    amount: Option<String>,
    /// A name for this refund. Repeating the command with it pays nothing more [default: that of the received payment].
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<IdempotencyKey>,
    /// The recipient's address [default: the sender of the received payment].
    #[arg(long, value_name = "ADDRESS")]
    to: Option<String>,
    #[command(flatten)]
    options: PaymentOptions,
}

fn parse_transfer_id(text: &str) -> Result<TransferId, &'static str> {
    hex::FromHex::from_hex(text).map(TransferId).or(Err("expected 64 hexadecimal digits"))
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let session = Session::open(&arguments.session)?;
    let network = &session.network;
    let amount = arguments.amount.map(|text| text.parse()).transpose()?;
    let recipient = arguments.to.map(|text| network.parse_address(&text)).transpose()?;
    arguments.options.check_paths()?;
    let mut machine = session.open_machine()?;
    let mut output_index = arguments.output_index;
    let certificate = match (arguments.payment, arguments.transfer_id, machine.get_key()) {
        (Some(path), ..) => read_certificate_file(&path)?,
        (None, Some(id), AccountKey::Local(key)) => {
            let output_index = *output_index.get_or_insert(0);
            session.run_future(fetch_certificate(&session, key, id, output_index))?
        }
        _ => unreachable!("a payment is required, and a wallet directory has a local key"),
    };
    let mut refund = Refund::new(network, &certificate, output_index)?;
    if let Some(key) = arguments.idempotency_key {
        let amount = amount.unwrap_or(refund.get_payment().output.amount);
        refund = refund.with_amount(key, amount);
    }
    if let Some(recipient) = recipient {
        refund = refund.with_recipient(recipient);
    }
    let payment = refund.get_payment().clone();
    machine.confirm_repeats(arguments.options.allow_repeat.then(|| payment.key.clone()));
    machine.register_refund(&refund)?;
    make_payment(&session, machine, payment.into(), &arguments.options, console)
}

/// Returns the certificate of a payment to `key`, from the first indexer that proves it.
async fn fetch_certificate(
    session: &Session,
    key: &SigningKey,
    id: TransferId,
    output_index: u16,
) -> CommandResult<CertificateFile> {
    let network = &session.network;
    let address = network.format_address(&key.into());
    let mut message =
        format!("no indexer has a payment to {address} at output {output_index} of transfer {id}");
    let mut kind = ErrorKind::InvalidInput;
    for url in &network.list_indexers(&key.into()) {
        let fetch = async {
            let mut client = IndexerClient::for_network(network, url, REQUEST_TIMEOUT)?;
            authorize_client(&mut client, network, key, read_unix_time());
            let mut file = client.read_payment_certificate(&address, id, output_index).await?;
            attach_key_changes(network, file.get_proof_mut()).await?;
            ensure!(file.verify(network)? == id, "its certificate is for another transfer");
            let has_output = file.iter_outputs().any(|(index, _)| index == output_index);
            ensure!(has_output, "its certificate is for another output");
            Ok(file)
        };
        let error = match fetch.await {
            Ok(file) => return Ok(file),
            Err(error) => error,
        };
        if !matches!(error.downcast_ref(), Some(ClientError::Problem { status: 400 | 404, .. })) {
            kind = ErrorKind::Unavailable;
        }
        message += &format!("; indexer {} failed: {error:#}", redact_url(url));
    }
    Err(CommandError::new(kind, message + "; --payment takes its certificate from a file"))
}
