//! `quorumpay wallet restore`.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    sync::Arc,
};

use quorumpay_protocol::{Address, Network};
use quorumpay_wallet::{
    KeyFile, KeyOrigin, RestorePolicy, RetryReason, Wallet, WalletDirectory, WalletError,
};
use serde_json::json;

use super::{
    keys::EncryptionArguments,
    resume::run_with_earlier_payments,
    session::{Session, SessionArguments},
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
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
    /// The indexer that has the transfers of other copies [default: those of the network file].
    #[arg(long, value_name = "URL")]
    indexer: Option<String>,
    /// Forget the transfers that no indexer supplies. The wallet may then repeat their payments.
    #[arg(long)]
    accept_missing_history: bool,
    /// Give this wallet a permanent device number [default: a random one, if it needed the restore].
    #[arg(long, value_name = "0..255")]
    device: Option<u8>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    if let Some(key_file) = &arguments.key_file {
        import_key(key_file, &arguments)?;
    }
    let mut session = Session::open(&arguments.session)?;
    // A restore asks every validator, also one that has moved.
    session.run_future(async {
        quorumpay_client::fetch_key_changes(&session.network).await;
        Ok(())
    })?;
    if let Some(url) = &arguments.indexer {
        let mut file = session.network.build_current_file();
        file.indexers = vec![url.clone()];
        session.network = Arc::new(Network::new(file)?);
    }
    arguments.encryption.encrypt_wallet(&session.directory)?;
    let mut machine = session.open_machine()?;
    arguments.device.map(|number| machine.set_device(number)).transpose()?;
    // Otherwise a backup could sign its queued payments first.
    machine.request_restore(RestorePolicy::AllValidators);
    let progress = run_with_earlier_payments(&session, machine, console, async |wallet| {
        let import_history = async || match wallet
            .import_history(&session.network.list_indexers(&session.directory.get_address()))
            .await
        {
            Err(error @ WalletError::HistoryUnavailable(_)) if arguments.accept_missing_history => {
                accept_missing_history(wallet, error, console).await
            }
            Err(error @ WalletError::HistoryUnavailable(_)) => {
                console.print_notice(format_args!(
                    "warning: {error}. Until a restore imports them or has \
                         --accept-missing-history, every payment needs --allow-repeat"
                ));
                Ok(())
            }
            result => result,
        };
        let restore = async |policy| loop {
            let result = session.wait_for(wallet, wallet.restore_sequence(policy)).await;
            match wallet.get_progress()?.obstacle {
                Some(cause @ RetryReason::MissingCertificate { .. })
                    if result.is_err() && arguments.accept_missing_history =>
                {
                    import_history().await?;
                    accept_missing_history(wallet, cause, console).await?;
                }
                _ => return result,
            }
        };
        match restore(RestorePolicy::AllValidators).await? {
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
        import_history().await?;
        Ok(wallet.get_progress()?)
    })?;
    let address = session.network.format_address(&session.directory.get_address());
    let (next_sequence, balance) = (progress.next_sequence, progress.proven_balance);
    let document = json!({
        "address": address,
        "next_sequence": next_sequence,
        "balance": balance,
        "missing_transfer_count": progress.missing_transfer_count,
    });
    let text = format!("restored {address}: next sequence {next_sequence}, balance {balance}");
    Ok(console.print_result(&document, text)?)
}

async fn accept_missing_history(
    wallet: &Wallet,
    cause: impl Display,
    console: Console,
) -> Result<(), WalletError> {
    console
        .print_notice(format_args!("warning: {cause}. The wallet may repeat the missing payments"));
    wallet.accept_missing_history().await
}

/// Creates the wallet, unless an earlier attempt has created it from the same key.
fn import_key(path: &Path, arguments: &Arguments) -> CommandResult {
    let source =
        KeyFile::read(path).map_err(|error| CommandError::new(ErrorKind::InvalidInput, error))?;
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
