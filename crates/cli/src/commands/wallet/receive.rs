//! `quorumpay wallet receive`.

use std::path::PathBuf;

use quorumpay_protocol::CertificateFile;
use serde_json::json;

use super::session::{Session, SessionArguments};
use crate::{
    commands::certificate::read_certificate_file,
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// The certificate of a transfer with an output for this wallet.
    file: PathBuf,
    #[command(flatten)]
    session: SessionArguments,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let CertificateFile::Transfer(certificate) = read_certificate_file(&arguments.file)? else {
        return Err(CommandError::new(
            ErrorKind::InvalidInput,
            "the file certifies one output of a transfer, and validators apply only whole \
             transfers; check it with `quorumpay certificate verify`",
        ));
    };
    let session = Session::open(&arguments.session)?;
    let transfer_id = certificate.transfer.compute_id(session.network.get_id());
    session.run_wallet(session.open_machine()?, async |wallet| {
        Ok(session.wait_for(wallet, wallet.receive_certificate(certificate)).await??)
    })?;
    let text = format!("a quorum of validators has acknowledged transfer {transfer_id}");
    Ok(console.print_result(&json!({ "transfer_id": transfer_id }), text)?)
}
