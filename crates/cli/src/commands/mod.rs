//! One module for each command, with an `Arguments` type and a `run` function.

mod audit;
#[cfg(feature = "testnet")]
mod bench;
#[cfg(feature = "testnet")]
mod byzantine;
mod certificate;
mod checkpoint;
mod committee;
mod completions;
mod delegation;
#[cfg(feature = "testnet")]
mod demo;
#[cfg(feature = "testnet")]
mod devnet;
mod exporter;
mod gateway;
mod genesis;
mod indexer;
mod issuer;
mod relay;
mod status;
mod validator;
mod wallet;
mod wallet_service;
mod webhooks;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a local network, pay, kill a third of it, try a double-spend, and audit.
    #[cfg(feature = "testnet")]
    Demo(demo::Arguments),
    /// Run the relay that starts one validator and keeps it current.
    Relay(relay::Arguments),
    /// Initialize, run, back up or restore a validator.
    Validator(validator::Arguments),
    /// Run a gateway, which batches clients' transfers and collects their certificates.
    Gateway(gateway::Arguments),
    /// Run an indexer, which serves account history, certificates and feeds of incoming payments.
    Indexer(indexer::Arguments),
    /// Run an exporter, which keeps a validator's history beyond its pruning, or verify an export.
    #[command(subcommand)]
    Exporter(exporter::Arguments),
    /// Create a wallet, pay, and run a payroll.
    #[command(subcommand)]
    Wallet(wallet::Arguments),
    /// Run a backend that holds many accounts, and pays from them through an HTTP API.
    WalletService(wallet_service::Arguments),
    /// Follow the feed of incoming payments, and send each verified one to your endpoints.
    Webhooks(webhooks::Arguments),
    /// Freeze, seize and recover accounts as the issuer.
    #[command(subcommand)]
    Issuer(issuer::Arguments),
    /// Verify the certificate of a payment.
    #[command(subcommand)]
    Certificate(certificate::Arguments),
    /// Create a network from its operators' descriptors and the initial balances.
    #[command(subcommand)]
    Genesis(genesis::Arguments),
    /// Rotate a validator's key, or give its seat to another operator.
    #[command(subcommand)]
    Committee(committee::Arguments),
    /// Give an indexer or an auditor access to the validators' transfers and accounts.
    #[command(subcommand)]
    Delegation(delegation::Arguments),
    /// Run a local network with a funded treasury wallet, until Ctrl-C.
    #[cfg(feature = "testnet")]
    Devnet(devnet::Arguments),
    /// Show each validator's state and lag, and how many more failures the network can take.
    Status(status::Arguments),
    /// Compare the validators' accounts with each other and with the supply.
    Audit(audit::Arguments),
    /// List, export and verify the balances that a quorum of validators has certified.
    #[command(subcommand)]
    Checkpoint(checkpoint::Arguments),
    /// Run a validator that lies, in the place of `validator run`. For test networks only.
    #[cfg(feature = "testnet")]
    Byzantine(byzantine::Arguments),
    /// Run a workload on a local cluster or a running network, and audit the result.
    #[cfg(feature = "testnet")]
    Bench(Box<bench::Arguments>),
    /// Print a shell completion script.
    Completions(completions::Arguments),
}

impl Command {
    pub fn run(self, console: Console) -> CommandResult {
        #[cfg(feature = "testnet")]
        quorumpay_harness::cluster::bind_to_parent()?;
        match self {
            Self::Relay(arguments) => relay::run(arguments),
            Self::Validator(arguments) => validator::run(arguments, console),
            Self::Gateway(arguments) => gateway::run(arguments),
            Self::Indexer(arguments) => indexer::run(arguments, console),
            Self::Exporter(arguments) => exporter::run(arguments, console),
            Self::Wallet(arguments) => wallet::run(arguments, console),
            Self::WalletService(arguments) => wallet_service::run(arguments, console),
            Self::Webhooks(arguments) => webhooks::run(arguments, console),
            Self::Issuer(arguments) => issuer::run(arguments, console),
            Self::Certificate(arguments) => certificate::run(arguments, console),
            Self::Genesis(arguments) => genesis::run(arguments, console),
            Self::Committee(arguments) => committee::run(arguments, console),
            Self::Delegation(arguments) => delegation::run(arguments, console),
            #[cfg(feature = "testnet")]
            Self::Demo(arguments) => demo::run(arguments, console),
            #[cfg(feature = "testnet")]
            Self::Devnet(arguments) => devnet::run(arguments, console),
            Self::Status(arguments) => status::run(arguments, console),
            Self::Audit(arguments) => audit::run(arguments, console),
            Self::Checkpoint(arguments) => checkpoint::run(arguments, console),
            #[cfg(feature = "testnet")]
            Self::Byzantine(arguments) => byzantine::run(arguments),
            #[cfg(feature = "testnet")]
            Self::Bench(arguments) => bench::run(*arguments, console),
            Self::Completions(arguments) => completions::run(arguments, console),
        }
    }
}
