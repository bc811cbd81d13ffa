//! `quorumpay wallet balance`. It needs neither the passphrase nor the wallet's lock.

use super::session::{Session, SessionArguments};
use crate::{console::Console, error::CommandResult};

pub fn run(arguments: SessionArguments, console: Console) -> CommandResult {
    let account = Session::open(&arguments)?.read_account()?;
    Ok(console.print_result(&account, account.balance)?)
}
