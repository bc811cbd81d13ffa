//! The client side of QuorumPay.
//!
//! | layer | use |
//! | --- | --- |
//! | [`Client`] | one async call for each payment or read |
//! | [`Pipeline`] | tagged [`Operation`]s in bulk, verified [`Completion`]s out |
//! | [`GatewayRouter`] | failover and resends among gateways, without I/O |
//! | [`stream`] | the binary protocol between a client and a gateway |
//! | [`driver`], [`ValidatorLinks`] | the quorum logic, and its connections |
//! | [`ValidatorConnection`] | requests to one validator |
//!
//! Both [`Route`]s give the same results, and every certificate is verified before it is returned.
//!
//! ```no_run
//! # use std::sync::Arc;
//! # use quorumpay_client::{Client, ClientConfig, Outcome, Route};
//! # use quorumpay_protocol::{Network, SignedTransfer};
//! # async fn pay(network: Arc<Network>, transfer: SignedTransfer) {
//! let client = Client::connect(network, ClientConfig::new(Route::Gateways));
//! match client.submit(transfer).await {
//!     Outcome::Final(certificate) => println!("paid {}", certificate.transfer.get_total()),
//!     outcome => println!("not final: {outcome:?}"),
//! }
//! # }
//! ```

mod abort_times;
mod client;
mod config;
mod credential;
mod key_changes;
mod network_time;
mod pipeline;
mod providers;
mod route;
mod router;
pub mod stream;
mod validator_connection;
mod validator_links;
mod version;

pub use client::{Client, IntoSequence};
pub use config::{ClientConfig, Route};
pub use credential::{
    CredentialError, DelegateCredential, format_delegation_file, get_delegation_path,
    list_delegation_changes, sign_delegation, write_delegation_file,
};
pub use key_changes::{
    FollowerOptions, KeyFollower, MissingKeyChange, attach_key_changes, fetch_key_changes,
    list_validator_peers,
};
pub use network_time::{fetch_gateway_time, fetch_network_time};
pub use pipeline::Pipeline;
pub use providers::{find_access_failure, replace_gateways};
pub use quorumpay_driver::{
    self as driver, CertifiedTransfer, Completion, ExpiryOutcome, Failure, Operation, Outcome,
    PendingReason, Refusal, Reply, SlotReport, VerifiedOperation, Verifier, verify_operations,
};
pub use route::estimate_direct_upload_time;
pub use router::{GatewayRanking, GatewayRouter, RouterAction, RouterEvent, RouterOutput};
pub use validator_connection::{ConnectionError, VALIDATOR_OPTIONS, ValidatorConnection};
pub use validator_links::ValidatorLinks;
pub use version::{VersionMismatch, find_version_mismatch};
