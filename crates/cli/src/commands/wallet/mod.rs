//! `quorumpay wallet`.

mod balance;
mod history;
mod keys;
mod pay;
mod payroll;
mod pending;
mod receive;
mod refund;
mod repeats;
mod request;
mod request_recovery;
mod restore;
mod resume;
mod session;
mod sign_query;
mod unreported;

pub(super) use self::{
    session::{Session, SessionArguments},
    sign_query::read_key,
};
use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create a wallet with a new key.
    New(keys::NewArguments),
    /// Print the wallet's address.
    Address(keys::AddressArguments),
    /// Print the balance that f + 1 validators have signed, or else the median of a quorum.
    Balance(session::SessionArguments),
    /// List the payments that the wallet made and received, newest first, from an indexer.
    History(history::Arguments),
    /// Find the wallet's payments by reference and by date, at an indexer.
    Search(history::search::SearchArguments),
    /// Print the number and the sum of each day's payments.
    Totals(history::search::QueryArguments),
    /// Print an `Authorization` header value that opens the history at indexers for 30 minutes.
    SignQuery(sign_query::Arguments),
    /// Print a payment request as a `quorumpay:` URI and a QR code.
    Request(request::Arguments),
    /// Make one payment, or pay a request, and wait until it is final.
    Pay(pay::Arguments),
    /// Return all or part of a received payment, and never more in total.
    Refund(refund::Arguments),
    /// Pay every row of a CSV file exactly once.
    Payroll(payroll::Arguments),
    /// List the unfinished payments, without making them.
    Pending(pending::WalletArguments),
    /// Cancel unfinished payments. A signed one that too many validators have accepted is made instead.
    Cancel(pending::CancelArguments),
    /// Complete the payments that a crash or a timeout left unfinished.
    Resume(resume::Arguments),
    /// Hand the certificate of an incoming transfer to the validators.
    Receive(receive::Arguments),
    /// Copy the private key to a file.
    Export(keys::ExportArguments),
    /// Rebuild a wallet from its key, or bring an outdated copy up to date.
    Restore(restore::Arguments),
    /// Sign a request that the issuer close this account and pay its balance to a new address.
    RequestRecovery(request_recovery::Arguments),
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments {
        Arguments::New(arguments) => keys::create_wallet(arguments, console),
        Arguments::Address(arguments) => keys::print_address(arguments, console),
        Arguments::Balance(arguments) => balance::run(arguments, console),
        Arguments::History(arguments) => history::run(arguments, console),
        Arguments::Search(arguments) => history::search::print_payments(arguments, console),
        Arguments::Totals(arguments) => history::search::print_totals(arguments, console),
        Arguments::SignQuery(arguments) => sign_query::run(arguments, console),
        Arguments::Pay(arguments) => pay::run(arguments, console),
        Arguments::Request(arguments) => request::run(arguments, console),
        Arguments::Refund(arguments) => refund::run(arguments, console),
        Arguments::Payroll(arguments) => payroll::run(arguments, console),
        Arguments::Pending(arguments) => pending::list_payments(arguments, console),
        Arguments::Cancel(arguments) => pending::cancel_payments(arguments, console),
        Arguments::Resume(arguments) => resume::run(arguments, console),
        Arguments::Receive(arguments) => receive::run(arguments, console),
        Arguments::Export(arguments) => keys::export_key(arguments, console),
        Arguments::Restore(arguments) => restore::run(arguments, console),
        Arguments::RequestRecovery(arguments) => request_recovery::run(arguments, console),
    }
}
