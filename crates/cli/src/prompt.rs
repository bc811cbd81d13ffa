//! Questions to the user. Without a terminal there is no prompt, and so no script hangs on one.

use std::io::{self, IsTerminal};

use dialoguer::{Confirm, Password};
use quorumpay_wallet::KeyFile;
use zeroize::Zeroizing;

use crate::error::{CommandError, CommandResult, ErrorKind};

const PASSPHRASE_VARIABLE: &str = "QUORUMPAY_PASSPHRASE";

/// `None` for a key that is not encrypted.
pub type Passphrase = Zeroizing<Option<String>>;

fn is_interactive() -> bool {
    io::stdin().is_terminal() && io::stderr().is_terminal()
}

/// Succeeds if the user answers yes to `question`.
pub fn require_confirmation(question: &str) -> CommandResult {
    require_confirmation_with_advice(question, "pass --yes to confirm")
}

/// Like [`require_confirmation`]. Without a terminal, the error ends with `advice`.
pub fn require_confirmation_with_advice(question: &str, advice: &str) -> CommandResult {
    let reason = match is_interactive() {
        true if Confirm::new().with_prompt(question).default(false).interact()? => return Ok(()),
        true => "not confirmed".into(),
        false => format!("confirmation is required and there is no terminal; {advice}"),
    };
    Err(CommandError::new(ErrorKind::NotConfirmed, reason))
}

/// Returns the passphrase of `key_file` if it is encrypted.
pub fn read_passphrase(key_file: &KeyFile) -> CommandResult<Passphrase> {
    let prompt = Password::new().with_prompt("Passphrase");
    if key_file.is_encrypted() { read_secret(prompt) } else { Ok(None.into()) }
}

/// Returns a passphrase to encrypt a key with.
pub fn read_new_passphrase() -> CommandResult<Passphrase> {
    let prompt = Password::new().with_prompt("New passphrase");
    read_secret(prompt.with_confirmation("Repeat it", "The passphrases differ"))
}

/// Returns the passphrase of the environment, without a prompt.
pub fn read_passphrase_variable() -> Passphrase {
    std::env::var(PASSPHRASE_VARIABLE).ok().filter(|passphrase| !passphrase.is_empty()).into()
}

fn read_secret(prompt: Password) -> CommandResult<Passphrase> {
    match read_passphrase_variable() {
        passphrase if passphrase.is_some() => Ok(passphrase),
        _ if is_interactive() => Ok(Some(prompt.interact()?).into()),
        _ => Err(CommandError::new(
            ErrorKind::Passphrase,
            format_args!("a passphrase is required: set {PASSPHRASE_VARIABLE}, or use a terminal"),
        )),
    }
}
