//! `quorumpay issuer configure`.

use std::path::PathBuf;

use hex::FromHex;
use quorumpay_issuer::{ConfigTerms, Discard, Proposal, list_order_lists};
use quorumpay_protocol::{issuer::Signers, limits::MAX_VALIDATORS};

use super::{
    ClientArguments,
    proposals::{load_proposal, write_draft},
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    client: ClientArguments,
    /// What `issuer keygen` has printed for a key that freezes and unfreezes. Repeat it for up to 8.
    #[arg(long, value_name = "HEX", required = true, value_parser = parse_key)]
    freezing_key: Vec<[u8; 32]>,
    /// How many of those keys must sign.
    #[arg(long, value_name = "COUNT")]
    freezing_threshold: u8,
    /// The same for a key that seizes.
    #[arg(long, value_name = "HEX", required = true, value_parser = parse_key)]
    seizing_key: Vec<[u8; 32]>,
    /// How many of those keys must sign.
    #[arg(long, value_name = "COUNT")]
    seizing_threshold: u8,
    /// An account whose balance is outside circulation. Repeat it for each. The first pays reissues.
    #[arg(long, value_name = "ADDRESS", required = true)]
    treasury: Vec<String>,
    /// End these orders, as after a theft of keys. By default all stay in force.
    #[arg(long, value_name = "ORDERS")]
    discard: Option<DiscardOption>,
    /// Keep the orders of this earlier proposal nevertheless. Repeat it for each file.
    #[arg(long, value_name = "FILE", requires = "discard")]
    keep: Vec<PathBuf>,
    /// The proposal file to write.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum DiscardOption {
    /// All but the seizures.
    Freezes,
    /// The seizures too. A reissued balance can then be spent again.
    All,
}

fn parse_key(text: &str) -> Result<[u8; 32], hex::FromHexError> {
    FromHex::from_hex(text)
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = arguments.client.load_network()?;
    if arguments.treasury.len() > MAX_VALIDATORS {
        let message = format!("a configuration has at most {MAX_VALIDATORS} treasuries");
        return Err(CommandError::new(ErrorKind::InvalidInput, message));
    }
    let treasuries = arguments.treasury.iter().map(|text| network.parse_address(text));
    let mut terms = ConfigTerms {
        freezing: Signers { threshold: arguments.freezing_threshold, keys: arguments.freezing_key },
        seizing: Signers { threshold: arguments.seizing_threshold, keys: arguments.seizing_key },
        treasuries: treasuries.collect::<Result<_, _>>()?,
        discard: match arguments.discard {
            None => Discard::Nothing,
            Some(DiscardOption::Freezes) => Discard::Freezes,
            Some(DiscardOption::All) => Discard::All,
        },
        kept_lists: Vec::new(),
    };
    for path in &arguments.keep {
        terms
            .kept_lists
            .extend(list_order_lists(load_proposal(&network, path)?.get_entries().to_vec()));
    }
    arguments.client.run_client(&network, async |client| {
        // The baseline omits a seized account's freeze, so a quorum must have the seizure first.
        client.fetch_quorums(&terms.treasuries[..1]).await?;
        let proposal = Proposal::draft_config(&network, client.get_table(), terms)?;
        write_draft(&network, &proposal, &arguments.output, console)
    })
}
