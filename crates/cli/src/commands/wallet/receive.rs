//! `quorumpay wallet receive`.

use std::path::PathBuf;

use quorumpay_wallet::WalletError;
use serde_json::json;

use super::{
    resume::run_with_earlier_payments,
    session::{Session, SessionArguments},
};
use crate::{commands::certificate::read_certificate_file, console::Console, error::CommandResult};

#[derive(clap::Args)]
pub struct Arguments {
    /// The certificate of an output for this wallet, or of a transfer that has one.
    file: PathBuf,
    #[command(flatten)]
    session: SessionArguments,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let file = read_certificate_file(&arguments.file)?;
    let session = Session::open(&arguments.session)?;
    let transfer_id = file.verify(&session.network).map_err(WalletError::from)?;
    run_with_earlier_payments(&session, session.open_machine()?, console, async |wallet| {
        let receive_file =
            async || session.wait_for(wallet, wallet.receive_certificate(file.clone())).await;
        match receive_file().await? {
            Err(error @ WalletError::TooManyCertificates) => {
                // After a timeout, only this error says that the new certificate is not stored.
                session.wait_for(wallet, wallet.deliver_certificates()).await.or(Err(error))??;
                Ok(receive_file().await??)
            }
            result => Ok(result?),
        }
    })?;
    let text = format!("a quorum of validators has acknowledged transfer {transfer_id}");
    Ok(console.print_result(&json!({ "transfer_id": transfer_id }), text)?)
}
