//! `quorumpay delegation`: the key of an indexer or an auditor, and a validator's delegation to it.

use std::{path::PathBuf, time::Duration};

use quorumpay_client::{
    format_delegation_file, get_delegation_path, list_delegation_changes, sign_delegation,
};
use quorumpay_protocol::Network;
use quorumpay_service::load_or_generate_key_file;
use serde_json::json;

use crate::{
    approval_files::load_validator_key,
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{check_output_path, write_output_file},
};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create the key of an indexer or an auditor unless it exists, and print its public key.
    Keygen(KeygenArguments),
    /// Let a public key read every validator's transfers and accounts. It ends at its expiry, or with a change of the validator's key.
    Sign(SignArguments),
}

#[derive(clap::Args)]
pub struct KeygenArguments {
    /// The key file.
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
}

#[derive(clap::Args)]
pub struct SignArguments {
    /// The network file.
    #[arg(long, value_name = "FILE", env = "QUORUMPAY_NETWORK")]
    network: PathBuf,
    /// The key file of a validator.
    #[arg(long, value_name = "FILE")]
    validator_key: PathBuf,
    /// What `delegation keygen` has printed.
    #[arg(long, value_name = "HEX", value_parser = |text: &str| <[u8; 32] as hex::FromHex>::from_hex(text))]
    public_key: [u8; 32],
    /// The days until the delegation expires.
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u64).range(1..=quorumpay_protocol::access::Delegation::MAX_LIFETIME_DAYS))]
    days: u64,
    /// The delegation file to write. It holds no secret.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments {
        Arguments::Keygen(arguments) => generate_key(&arguments, console),
        Arguments::Sign(arguments) => write_delegation(&arguments, console),
    }
}

fn generate_key(KeygenArguments { key }: &KeygenArguments, console: Console) -> CommandResult {
    let public_key = hex::encode(load_or_generate_key_file(key)?.get_public_key());
    console.print_notice(format_args!(
        "have a validator's operator run `quorumpay delegation sign` for this public key, and save the result as {}",
        get_delegation_path(key).display()
    ));
    Ok(console.print_result(&json!({ "public_key": public_key }), &public_key)?)
}

fn write_delegation(arguments: &SignArguments, console: Console) -> CommandResult {
    let SignArguments { network, validator_key, public_key, days, output } = arguments;
    let build_error =
        |message: String| CommandError::new(ErrorKind::InvalidInput, anyhow::anyhow!(message));
    // A mistyped path must not replace a key file.
    if *output != get_delegation_path(output) {
        return Err(build_error(format!("--output {} must end in .delegation", output.display())));
    }
    let network = Network::load(network)?;
    let key = load_validator_key(&network, validator_key)?;
    let lifetime = Duration::from_hours(24 * days);
    let delegation = sign_delegation(network.get_committee(), &key, *public_key, lifetime)
        .expect("the key is current");
    check_output_path(output)?;
    let path = output.display();
    let key_changes = list_delegation_changes(network.get_committee(), &delegation);
    write_output_file(output, format_delegation_file(&delegation, &key_changes)?)?;
    let document = json!({ "expires_at": delegation.body.expires_at });
    Ok(console.print_result(&document, format_args!("wrote {path}, valid for {days} days"))?)
}
