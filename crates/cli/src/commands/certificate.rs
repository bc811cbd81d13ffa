//! `quorumpay certificate`, and certificate files.

use std::path::{Path, PathBuf};

use anyhow::Context;
use quorumpay_protocol::{Amount, CertificateFile, Network, Output, limits::MAX_FRAME_BYTES};
use quorumpay_service::read_file;
use serde::Serialize;
use serde_json::json;

use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::write_output_file,
    text::OutputView,
};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Verify a certificate offline, and print its payments.
    Verify(VerifyArguments),
}

#[derive(clap::Args)]
pub struct VerifyArguments {
    /// The certificate of a transfer or of one payment.
    file: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// Require a payment to this address.
    #[arg(long, value_name = "ADDRESS")]
    to: Option<String>,
    /// Require exactly this amount in the same payment.
    #[arg(long)]
    amount: Option<Amount>,
    /// Require exactly this memo in the same payment.
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    memo: Option<String>,
}

#[derive(Serialize)]
struct CertifiedPayment {
    output_index: usize,
    #[serde(flatten)]
    output: OutputView,
}

pub fn run(Arguments::Verify(arguments): Arguments, console: Console) -> CommandResult {
    let network = Network::load(&arguments.network)?;
    let recipient = arguments.to.map(|text| network.parse_address(&text)).transpose()?;
    let file = read_certificate_file(&arguments.file)?;
    let transfer_id = file.verify(&network)?;

    let (slot, outputs): (_, Vec<(usize, &Output)>) = match &file {
        CertificateFile::Transfer(certificate) => {
            let transfer = &certificate.transfer;
            (transfer.get_slot(), transfer.get_outputs().iter().enumerate().collect())
        }
        CertificateFile::Payment(payment) => {
            (&payment.header.slot, vec![(payment.output_index.into(), &payment.output)])
        }
    };
    if outputs.is_empty() {
        let (sender, sequence) = (network.format_address(&slot.sender), slot.sequence);
        let message = format!(
            "the certificate is that of a cancellation: nothing is ever paid from {sender} with \
             sequence {sequence}"
        );
        return Err(CommandError::new(ErrorKind::VerificationFailed, message));
    }
    let is_expected = |output: &Output| {
        recipient.is_none_or(|recipient| recipient == output.recipient)
            && arguments.amount.is_none_or(|amount| amount == output.amount)
            && arguments.memo.as_ref().is_none_or(|memo| memo.as_bytes() == output.memo.as_bytes())
    };
    let payments: Vec<_> = (outputs.iter().filter(|(_, output)| is_expected(output)))
        .map(|&(output_index, output)| CertifiedPayment {
            output_index,
            output: OutputView::new(&network, output),
        })
        .collect();
    if payments.is_empty() {
        let message = format!(
            "the certificate is valid, but none of its {} payment(s) has the expected recipient, \
             amount and memo; the first is {}",
            outputs.len(),
            OutputView::new(&network, outputs[0].1),
        );
        return Err(CommandError::new(ErrorKind::VerificationFailed, message));
    }

    let (sender, sequence) = (network.format_address(&slot.sender), slot.sequence);
    let mut text =
        format!("valid: transfer {transfer_id} is final\nfrom {sender}, sequence {sequence}");
    for payment in &payments {
        text += &format!("\noutput {}: {}", payment.output_index, payment.output);
    }
    let document = json!({
        "valid": true,
        "transfer_id": transfer_id,
        "from": sender,
        "sequence": sequence,
        "payments": payments,
    });
    Ok(console.print_result(&document, text)?)
}

/// Reads and decodes a certificate file. It does not verify it.
pub fn read_certificate_file(path: &Path) -> CommandResult<CertificateFile> {
    // Any certificate fits in a frame.
    let bytes = read_file(path, MAX_FRAME_BYTES)
        .with_context(|| format!("cannot read {}", path.display()))
        .map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))?;
    CertificateFile::decode(&bytes).map_err(|error| {
        CommandError::new(
            ErrorKind::VerificationFailed,
            format_args!("{}: {error}", path.display()),
        )
    })
}

/// Creates or replaces a certificate file.
pub async fn write_certificate_file(
    network: &Network,
    path: &Path,
    mut file: CertificateFile,
) -> anyhow::Result<()> {
    quorumpay_client::attach_key_changes(network, file.get_proof_mut()).await?;
    write_output_file(path, file.encode())
}
