//! A wallet that pays exactly once and never signs two transfers for one slot.
//!
//! [`Wallet`] is the async SDK. It runs a [`WalletMachine`], which holds every rule and has no
//! network I/O, over a durable [`Store`]. A [`WalletDirectory`] keeps the key and the store in files.
//!
//! ```no_run
//! use std::{sync::Arc, time::Duration};
//!
//! use quorumpay_client::{Client, ClientConfig, Route};
//! use quorumpay_protocol::{Memo, Network, Output};
//! use quorumpay_wallet::{Payment, Wallet, WalletDirectory};
//!
//! # async fn pay_order(merchant: &str) -> Result<(), Box<dyn std::error::Error>> {
//! let network = Arc::new(Network::load("network.toml".as_ref())?);
//! let client = Client::connect(network.clone(), ClientConfig::new(Route::Gateways));
//! let machine = WalletDirectory::open("alice")?.open_machine(network.clone(), None)?;
//! let wallet = Wallet::start(machine, client);
//!
//! let recipient = network.parse_address(merchant)?;
//! let output = Output { recipient, amount: "12.50".parse()?, memo: Memo::new(b"order 1047")? };
//! // After a crash or a timeout, the same call returns the same receipt and pays nothing more.
//! let payment = Payment { key: "order-1047".parse()?, output };
//! let receipt = wallet.pay_with_timeout(payment, Duration::from_secs(60)).await?;
//! println!("final in transfer {}", receipt.transfer_id);
//!
//! wallet.deliver_certificates().await?;
//! wallet.close().await;
//! # Ok(())
//! # }
//! ```

mod checked_file;
mod directory;
mod file_store;
mod history_client;
mod indexers;
mod key_file;
mod lock_status;
mod other_copies;
mod query_client;
mod routes;
mod shared_download;
mod signer;
mod wallet;
mod worker;

pub use directory::WalletDirectory;
pub use file_store::FileStore;
pub use indexers::Indexers;
pub use key_file::{KeyFile, generate_key};
pub use lock_status::fetch_lock_status;
pub use other_copies::{complete_copy_check, run_copy_check};
pub use quorumpay_client::{fetch_gateway_time, fetch_network_time};
pub use quorumpay_indexer_client::{
    VerifiedEvent, VerifiedFeed, VerifiedHistory, VerifiedPayment,
    filter::{DateRange, SearchFilter},
    schema::DayTotals,
    schema::{Direction, StreamStart},
};
pub use quorumpay_wallet_core::*;
pub use routes::RouteRotation;
pub use signer::{Signer, SignerError};
pub use wallet::Wallet;
#[doc(hidden)]
pub use {
    query_client::{fetch_last_certificate, query_state_through_client},
    signer::AccountSigner,
    worker::{perform_action, perform_action_with_key},
};
