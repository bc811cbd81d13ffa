//! Command errors and their exit codes, which `docs/cli.md` lists.

use std::{fmt::Display, process::ExitCode};

use quorumpay_protocol::{AddressError, AmountError, CertificateError, NetworkError};
use serde::Serialize;
use serde_json::json;

use crate::console::Console;

/// What a script needs to know about a failure. The discriminant is the exit code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// Any failure without a code of its own, such as an I/O error.
    Other = 1,
    /// The command line is invalid.
    Usage = 2,
    /// An address, an amount or an input file is invalid.
    InvalidInput = 3,
    /// A certificate, an audit or another check failed.
    VerificationFailed = 4,
}

/// The result of a command. `?` converts any error, and infers its kind from its type.
pub type CommandResult<T = ()> = Result<T, CommandError>;

/// An error with the kind that decides the exit code.
#[derive(Debug)]
pub struct CommandError {
    kind: ErrorKind,
    error: anyhow::Error,
}

impl CommandError {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, error: anyhow::anyhow!("{message:#}") }
    }

    /// Prints the error and returns its exit code.
    pub fn report(&self, console: Console) -> ExitCode {
        let (code, message) = (self.kind as u8, format!("{:#}", self.error));
        let document = json!({"error": {"kind": self.kind, "exit_code": code, "message": message}});
        if !console.is_json || console.print_line(document).is_err() {
            console.print_notice(format_args!("error: {message}"));
        }
        ExitCode::from(code)
    }
}

impl<E: Into<anyhow::Error>> From<E> for CommandError {
    fn from(error: E) -> Self {
        let error = error.into();
        let kind = error.chain().find_map(infer_kind).unwrap_or(ErrorKind::Other);
        Self { kind, error }
    }
}

fn infer_kind(error: &(dyn std::error::Error + 'static)) -> Option<ErrorKind> {
    if error.is::<AddressError>() || error.is::<AmountError>() || error.is::<NetworkError>() {
        Some(ErrorKind::InvalidInput)
    } else {
        error.is::<CertificateError>().then_some(ErrorKind::VerificationFailed)
    }
}
