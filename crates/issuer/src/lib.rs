//! The issuer's side of [its controls](quorumpay_protocol::issuer).
//!
//! | module | job |
//! | --- | --- |
//! | `proposal` | drafts orders and configurations, and collects their offline signatures |
//! | `baseline` | the orders that are in force, with their references |
//! | `history` | what a configuration keeps about the seizures of those that it discards |
//! | `connections`, `client` | hand entries to the validators, and collect quorums of acknowledgments |
//! | `stored_orders` | the orders of the reachable validators, without a quorum |
//! | `circulation` | the supply outside treasuries and seized accounts |
//! | `reissue` | pays a stranded amount from the treasury, once |
//! | `file` | the files that pass between machines |

mod baseline;
mod circulation;
mod client;
mod connections;
mod file;
mod history;
mod proposal;
mod reissue;
mod stored_orders;

use std::time::Duration;

pub use baseline::{Discard, OrderIndex, list_order_lists};
pub use circulation::Circulation;
pub use client::IssuerClient;
pub use file::IssuerFile;
pub use proposal::{ConfigTerms, Proposal};
use quorumpay_protocol::{EntryError, NetworkId, issuer::IssuerError};
use quorumpay_wallet::WalletError;
pub use reissue::{RecoveryRequest, Reissue};
pub use stored_orders::{StoredOrders, fetch_stored_orders};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the network has no issuer; `quorumpay issuer configure` proposes one")]
    NoIssuer,
    #[error("no quorum of validators within {timeout:?}: {cause}")]
    NoQuorum { timeout: Duration, cause: String },
    #[error(transparent)]
    Entry(#[from] EntryError),
    #[error(transparent)]
    Issuer(#[from] IssuerError),
    #[error(transparent)]
    Wallet(#[from] WalletError),
    #[error("{path} is no {kind}: {cause}")]
    InvalidFile { path: String, kind: &'static str, cause: String },
    #[error("the file belongs to network {actual}, and the network file has the id {expected}")]
    WrongNetwork { expected: NetworkId, actual: NetworkId },
    #[error("the files are no copies of one proposal")]
    DifferentProposals,
    #[error("the proposal is neither one configuration nor only orders")]
    MixedProposal,
    #[error("the key is not one that signs this proposal")]
    UnknownKey,
    #[error("another configuration is in force; draft the proposal again")]
    OutdatedConfig,
    #[error(
        "the orders of {0} address(es) have changed since the configuration was drafted, and it \
         would undo that; draft it again"
    )]
    OutdatedBaseline(usize),
    #[error(
        "the configuration is installed, but it has undone the orders that {} address(es) got after its \
         draft; repeat those orders with the new keys:\n  {}",
        .0.len(),
        .0.join("\n  ")
    )]
    UndoneOrders(Vec<String>),
    #[error(
        "an order in force has the highest version; only a configuration that discards it can \
         change that address"
    )]
    VersionOverflow,
    #[error("the account is not seized")]
    NotSeized,
    #[error("the request does not have the signature of the account's key for this network")]
    InvalidRequest,
    #[error(
        "the treasury wallet lacks the certificate of its transfer {sequence}, so it cannot add up its \
         earlier reissues: {cause}"
    )]
    MissingTransfer { sequence: u64, cause: String },
}
