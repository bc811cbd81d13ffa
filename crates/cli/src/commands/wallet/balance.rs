//! `quorumpay wallet balance`. It needs neither the passphrase nor the wallet's lock.

use quorumpay_protocol::{AccountState, Sequence};
use quorumpay_wallet::{LockStatus, WalletError, fetch_lock_status};
use serde::Serialize;

use super::session::{Session, SessionArguments};
use crate::{console::Console, error::CommandResult, prompt::read_passphrase_variable};

#[derive(Serialize)]
struct BalanceView {
    #[serde(flatten)]
    account: AccountState,
    /// `None` if it is unknown.
    is_locked: Option<bool>,
}

pub fn run(arguments: SessionArguments, console: Console) -> CommandResult {
    let session = Session::open(&arguments)?;
    let account = session.read_account()?;
    let is_locked = match check_account_lock(&session, account.next_sequence) {
        Ok(LockStatus::Unlocked) => Some(false),
        Ok(LockStatus::Locked(conflict)) => {
            let error = WalletError::NeedsRestore.with_account_lock(Some(&conflict));
            console.print_notice(format_args!("warning: {error}"));
            Some(true)
        }
        Ok(LockStatus::Contested(conflict)) => {
            console.print_notice(format_args!(
                "warning: the account may be locked: {conflict}. Nothing can be spent until one of \
                 them is final; `quorumpay wallet restore` submits them"
            ));
            None
        }
        Ok(LockStatus::Unknown) => None,
        Err(error) => {
            console
                .print_notice(format_args!("note: the account is not checked for a lock: {error}"));
            None
        }
    };
    let suffix = if is_locked == Some(true) { " (locked, not spendable)" } else { "" };
    let text = format!("{}{suffix}", account.balance);
    Ok(console.print_result(&BalanceView { account, is_locked }, text)?)
}

/// Fails if the key is not readable without a prompt.
fn check_account_lock(
    session: &Session,
    next_sequence: Sequence,
) -> Result<LockStatus, WalletError> {
    let key =
        session.directory.read_key_file()?.decode_key(read_passphrase_variable().as_deref())?;
    let status = session.retry_on_routes(async |client| {
        let status = fetch_lock_status(&client, key.clone(), next_sequence);
        Ok(tokio::time::timeout(session.timeout, status).await)
    });
    Ok(status.ok().and_then(Result::ok).unwrap_or(LockStatus::Unknown))
}
