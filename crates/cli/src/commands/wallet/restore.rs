//! `quorumpay wallet restore`.

use std::path::{Path, PathBuf};

use quorumpay_protocol::Address;
use quorumpay_wallet::{KeyFile, KeyOrigin, RestorePolicy, WalletDirectory, WalletError};
use serde_json::json;

use super::{
    keys::EncryptionArguments,
    session::{Session, SessionArguments},
};
use crate::{
    console::Console,
    error::CommandResult,
    prompt::{read_passphrase, require_confirmation},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    session: SessionArguments,
    /// Create the wallet from this key, which `wallet export` wrote.
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    #[command(flatten)]
    encryption: EncryptionArguments,
    /// Proceed if only a quorum of validators answers. If one of the others holds a pending transfer
    /// of this account, the next payment conflicts with it and can lock the account for good.
    #[arg(long)]
    yes: bool,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    if let Some(key_file) = &arguments.key_file {
        import_key(key_file, &arguments)?;
    }
    let session = Session::open(&arguments.session)?;
    let progress = session.run_wallet(session.open_machine()?, async |wallet| {
        let restore = async |policy| session.wait_for(wallet, wallet.restore(policy)).await;
        let progress = match restore(RestorePolicy::AllValidators).await? {
            Err(risk @ WalletError::RestoreUnconfirmed { .. }) => {
                console.print_notice(format_args!("warning: {risk}"));
                if !arguments.yes {
                    require_confirmation("Use the wallet anyway?")?;
                }
                restore(RestorePolicy::Quorum).await??
            }
            result => result?,
        };
        session.deliver_certificates(wallet, console).await;
        Ok(progress)
    })?;
    let address = session.network.format_address(&session.directory.get_address());
    let (next_sequence, balance) = (progress.next_sequence, progress.proven_balance);
    let document =
        json!({ "address": address, "next_sequence": next_sequence, "balance": balance });
    let text = format!("restored {address}: next sequence {next_sequence}, balance {balance}");
    console.print_notice(
        "warning: this wallet does not know the idempotency keys and payrolls that another copy \
         has paid; check the account's history before repeating one",
    );
    Ok(console.print_result(&document, text)?)
}

/// Creates the wallet, unless an earlier attempt has created it from the same key.
fn import_key(path: &Path, arguments: &Arguments) -> CommandResult {
    let source = KeyFile::read(path)?;
    let passphrase = read_passphrase(&source)?;
    let key = source.decode_key(passphrase.as_deref())?;
    let wallet = &arguments.session.wallet;
    if !WalletDirectory::open(wallet).is_ok_and(|found| found.get_address() == Address::from(&key))
    {
        let passphrase = arguments.encryption.choose_passphrase(passphrase)?;
        WalletDirectory::create(wallet, &key, KeyOrigin::Imported, passphrase.as_deref())?;
    }
    Ok(())
}
