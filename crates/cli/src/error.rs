//! Command errors and their exit codes, which `docs/reference/cli-conventions.md` lists.

use std::{fmt::Display, process::ExitCode};

use quorumpay_payroll::PayrollError;
use quorumpay_protocol::{
    AddressError, AmountError, CertificateError, NetworkError, TransferError,
};
use quorumpay_service::truncate_middle;
use quorumpay_table::InvalidFile;
use quorumpay_wallet::{PaymentUriError, WalletError};
use serde::Serialize;
use serde_json::json;

use crate::{
    console::Console,
    output_file::{OutputPathError, ProtectedFileError},
};

/// A message can quote an argument, a file or a server. Its own text fits in a line of this length.
const MAX_LINE_BYTES: usize = 1024;
/// Fits the 100 rows that an invalid table lists.
const MAX_MESSAGE_BYTES: usize = 64 << 10;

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
    /// The balance does not cover the payment. Nothing was signed.
    InsufficientFunds = 5,
    /// The wallet holds a payment that is not final yet, and makes it when it is resumed.
    Unfinished = 6,
    /// Too few validators answered, and the wallet will not make the command's payment; or no indexer answered.
    Unavailable = 7,
    /// Another process has the wallet open.
    WalletInUse = 8,
    /// The wallet is an outdated copy or an imported key.
    NeedsRestore = 9,
    /// An idempotency key or a payroll's run id was used for other contents.
    IdempotencyConflict = 10,
    /// The user declined, or `--yes` is missing.
    NotConfirmed = 11,
    /// The passphrase is missing or wrong.
    Passphrase = 12,
    /// The payment was not signed before the timeout, and will not be made.
    NotSent = 14,
    /// The key has signed two transfers for one sequence, and neither gets a quorum.
    AccountLocked = 15,
    /// The payment has expired, and is never made.
    Expired = 16,
    /// A payment that was to be cancelled is final, or may be.
    AlreadySigned = 17,
}

/// The result of a command. `?` converts any error, and infers its kind from its type.
pub type CommandResult<T = ()> = Result<T, CommandError>;

/// An error with the kind that decides the exit code.
#[derive(Debug)]
pub struct CommandError {
    kind: ErrorKind,
    /// `None` if the command's printed result already explains the failure.
    error: Option<anyhow::Error>,
}

impl CommandError {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, error: Some(anyhow::anyhow!("{message:#}")) }
    }

    /// Sets the exit code and prints nothing, so that `--json` still prints one document.
    pub fn from_printed_result(kind: ErrorKind) -> Self {
        Self { kind, error: None }
    }

    pub fn get_kind(&self) -> ErrorKind {
        self.kind
    }

    pub fn with_kind(self, kind: ErrorKind) -> Self {
        Self { kind, ..self }
    }

    /// Appends `note` to the message.
    pub fn with_note(self, note: impl Display) -> Self {
        Self { error: self.error.map(|error| anyhow::anyhow!("{error:#}. {note}")), ..self }
    }

    /// Prints the error and returns its exit code.
    pub fn report(&self, console: Console) -> ExitCode {
        let code = self.kind as u8;
        let Some(error) = &self.error else { return ExitCode::from(code) };
        let message = truncate_message(&format!("{error:#}"));
        let document = json!({"error": {"kind": self.kind, "exit_code": code, "message": message}});
        if !console.is_json || console.print_line(document).is_err() {
            console.print_notice(format_args!("error: {message}"));
        }
        ExitCode::from(code)
    }
}

fn truncate_message(message: &str) -> String {
    let lines: Vec<_> = message.lines().map(|line| truncate_middle(line, MAX_LINE_BYTES)).collect();
    truncate_middle(&lines.join("\n"), MAX_MESSAGE_BYTES).into()
}

impl<E: Into<anyhow::Error>> From<E> for CommandError {
    fn from(error: E) -> Self {
        let error = error.into();
        let kind = error.chain().find_map(infer_kind).unwrap_or(ErrorKind::Other);
        Self { kind, error: Some(error) }
    }
}

fn infer_kind(error: &(dyn std::error::Error + 'static)) -> Option<ErrorKind> {
    if let Some(error) = error.downcast_ref() {
        Some(classify_wallet_error(error))
    } else if let Some(error) = error.downcast_ref() {
        Some(match error {
            PayrollError::Conflict(_) => ErrorKind::IdempotencyConflict,
            PayrollError::PossibleRepeat(_) => ErrorKind::NotConfirmed,
        })
    } else if let Some(error) = error.downcast_ref() {
        Some(classify_issuer_error(error))
    } else if error.is::<TransferError>()
        || error.is::<InvalidFile>()
        || error.is::<AddressError>()
        || error.is::<AmountError>()
        || error.is::<NetworkError>()
        || error.is::<PaymentUriError>()
        || error.is::<OutputPathError>()
        || error.is::<ProtectedFileError>()
    {
        Some(ErrorKind::InvalidInput)
    } else {
        error.is::<CertificateError>().then_some(ErrorKind::VerificationFailed)
    }
}

fn classify_wallet_error(error: &WalletError) -> ErrorKind {
    use WalletError::*;
    match error {
        InvalidKeyLength(_)
        | ZeroAmount
        | InvalidRecipient
        | ReservedMemo
        | RefundExceeded { .. }
        | UntrustedFee
        | WrongNetwork { .. }
        | WrongDevice { .. }
        | NotFound(_)
        | AlreadyExists(_)
        | InsecureMode { .. }
        | MalformedKey(_) => ErrorKind::InvalidInput,
        InvalidCertificate(_) | NotRecipient => ErrorKind::VerificationFailed,
        InsufficientFunds { .. } => ErrorKind::InsufficientFunds,
        NotSent(_) | Cancelled(_) | SignerFailed(_) => ErrorKind::NotSent,
        Expired(_) => ErrorKind::Expired,
        AlreadySigned(_) => ErrorKind::AlreadySigned,
        Timeout(_) => ErrorKind::Unfinished,
        PossibleRepeat { .. } | Unconfirmed(_) => ErrorKind::NotConfirmed,
        CancellationUnconfirmed(_) | HistoryUnavailable(_) | Unavailable(_) => {
            ErrorKind::Unavailable
        }
        AccountLocked { .. } => ErrorKind::AccountLocked,
        InUse(_) | Fenced => ErrorKind::WalletInUse,
        Blocked(_)
        | Indeterminate(_)
        | UnknownKey(_)
        | NeedsRestore
        | RestoreUnconfirmed { .. } => ErrorKind::NeedsRestore,
        KeyConflict(_) => ErrorKind::IdempotencyConflict,
        PassphraseRequired(_) | WrongPassphrase(_) => ErrorKind::Passphrase,
        QueueFull(_)
        | TooManyCertificates
        | UnsupportedVersion { .. }
        | WrongKey
        | Corrupt(_)
        | Io(_)
        | Stopped => ErrorKind::Other,
    }
}

fn classify_issuer_error(error: &quorumpay_issuer::Error) -> ErrorKind {
    use quorumpay_issuer::Error::*;
    match error {
        NoQuorum { .. } => ErrorKind::Unavailable,
        Wallet(error) => classify_wallet_error(error),
        MissingTransfer { .. } => ErrorKind::NotConfirmed,
        Entry(_) | NotSeized | InvalidRequest | OutdatedConfig | OutdatedBaseline(_)
        | UndoneOrders(_) => ErrorKind::VerificationFailed,
        NoIssuer
        | Issuer(_)
        | quorumpay_issuer::Error::InvalidFile { .. }
        | WrongNetwork { .. }
        | DifferentProposals
        | MixedProposal
        | UnknownKey
        | VersionOverflow => ErrorKind::InvalidInput,
    }
}
