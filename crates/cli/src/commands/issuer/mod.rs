//! `quorumpay issuer`.

mod address_file;
mod configure;
mod orders;
mod proposals;
mod recover;
mod status;
mod view;

use std::{path::PathBuf, sync::Arc, time::Duration};

use quorumpay_issuer::IssuerClient;
use quorumpay_protocol::{Network, issuer::OrderState};
use quorumpay_service::load_or_generate_key_file;
use serde_json::json;
use tokio::runtime::Runtime;

use super::audit::AuditorArguments;
use crate::{console::Console, error::CommandResult};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Create a key for orders unless it exists, and print its public key.
    Keygen {
        /// The key file.
        #[arg(long, value_name = "FILE")]
        signing_key: PathBuf,
    },
    /// Draft the configuration that names the issuer's keys. A quorum of operators must approve it.
    Configure(configure::Arguments),
    /// Stop the payments of accounts. They still receive credits.
    Freeze(orders::FreezeArguments),
    /// End a freeze.
    Unfreeze(orders::Arguments),
    /// Freeze accounts for good, so that the treasury can reissue their balances.
    Seize(orders::Arguments),
    /// Seize a locked or lost account, and pay its balance once to a new address, from the treasury in --wallet.
    Recover(recover::Arguments),
    /// Show the configuration and the circulating supply, or the orders and locks of accounts.
    Status(status::Arguments),
    /// Print a proposal with all of its addresses, offline.
    Show(proposals::ShowArguments),
    /// Add an issuer key's signature to a proposal, offline.
    Sign(proposals::SignArguments),
    /// Approve a configuration with a validator's key, offline.
    Approve(proposals::ApproveArguments),
    /// Hand a signed proposal to the validators, and wait until a quorum has acknowledged it.
    Submit(proposals::SubmitArguments),
    /// Verify the proof of a seizure, offline.
    Verify(status::VerifyArguments),
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    match arguments {
        Arguments::Keygen { signing_key } => {
            let public_key = hex::encode(load_or_generate_key_file(&signing_key)?.get_public_key());
            Ok(console.print_result(&json!({ "public_key": public_key }), &public_key)?)
        }
        Arguments::Configure(arguments) => configure::run(arguments, console),
        Arguments::Freeze(orders::FreezeArguments { orders, permit }) => {
            orders::run(orders, permit.map_or(OrderState::Frozen, OrderState::Permitted), console)
        }
        Arguments::Unfreeze(arguments) => orders::run(arguments, OrderState::Unfrozen, console),
        Arguments::Seize(arguments) => orders::run(arguments, OrderState::Seized, console),
        Arguments::Recover(arguments) => recover::run(arguments, console),
        Arguments::Status(arguments) => status::run(arguments, console),
        Arguments::Show(arguments) => proposals::show_proposal(arguments, console),
        Arguments::Sign(arguments) => proposals::sign_proposal(arguments, console),
        Arguments::Approve(arguments) => proposals::approve_proposal(arguments, console),
        Arguments::Submit(arguments) => proposals::submit_files(arguments, console),
        Arguments::Verify(arguments) => status::verify_proof(arguments, console),
    }
}

/// The options of a command that reaches the validators.
#[derive(clap::Args)]
struct ClientArguments {
    #[command(flatten)]
    auditor: AuditorArguments,
    /// How long to wait for a quorum of validators.
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

impl ClientArguments {
    fn load_network(&self) -> CommandResult<Arc<Network>> {
        Ok(super::committee::load_current_network(&self.auditor.network)?.into())
    }

    /// Connects, and runs `operation` to its end.
    fn run_client<T>(
        &self,
        network: &Arc<Network>,
        operation: impl AsyncFnOnce(IssuerClient) -> CommandResult<T>,
    ) -> CommandResult<T> {
        Runtime::new()?.block_on(async { operation(self.connect_client(network).await?).await })
    }

    async fn connect_client(&self, network: &Arc<Network>) -> CommandResult<IssuerClient> {
        let credential = self.auditor.load_credential(network)?;
        let timeout = Duration::from_secs(self.timeout.into());
        Ok(IssuerClient::connect(network.clone(), credential, timeout).await?)
    }
}
