//! `quorumpay wallet-service`.

use std::path::PathBuf;

use quorumpay_wallet_service::{Config, initialize_store};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::{console::Console, error::CommandResult};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The service's configuration file.
    #[arg(long, value_name = "FILE", required = true)]
    config: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the store, once, and the seed and the token unless their files exist.
    Init {
        /// The service's configuration file.
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let Some(Command::Init { config }) = arguments.command else {
        let path = arguments.config.expect("`--config` is required without a subcommand");
        return Ok(quorumpay_wallet_service::run(Config::load(&path)?)?);
    };
    let config = Config::load(&config)?;
    Runtime::new()?.block_on(initialize_store(&config, None))?;
    let text = format!(
        "created the store; back up {}, which holds every account's money. The API's token is in {}",
        config.seed_file.display(),
        config.token_file.display()
    );
    let result = json!({ "seed_file": config.seed_file, "token_file": config.token_file });
    Ok(console.print_result(&result, text)?)
}
