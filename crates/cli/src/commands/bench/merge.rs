//! `quorumpay bench merge`.

use std::{fs::File, io, path::PathBuf, time::Duration};

use anyhow::Context;
use quorumpay_harness::bench::{AUDIT_TIMEOUT, ShardResult};
use quorumpay_protocol::{Network, ValidatorIndex};
use quorumpay_service::read_to_limit;

use super::{
    input::{MAX_INPUT_BYTES, reject_input},
    output::OutputArguments,
};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
};

#[derive(clap::Args)]
pub struct Arguments {
    /// Files that contain the shards' output, in any order [default: standard input].
    #[arg(value_name = "RESULT")]
    results: Vec<PathBuf>,
    /// The network file.
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Validators that were dishonest, which the audit leaves out.
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
    byzantine: Vec<u8>,
    /// Validators that are still down, which the audit leaves out.
    #[arg(long, value_name = "INDEX,...", value_delimiter = ',')]
    down: Vec<u8>,
    /// Seconds to wait for the validators to reach the expected state.
    #[arg(long, value_name = "SECONDS", default_value_t = AUDIT_TIMEOUT.as_secs() as u32)]
    timeout: u32,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = Network::load(&arguments.network)?;
    let honest = list_audited(&network, &[arguments.byzantine, arguments.down].concat())?;
    let mut results = Vec::new();
    if arguments.results.is_empty() {
        results = read_results(io::stdin()).context("standard input").map_err(reject_input)?;
    }
    for path in &arguments.results {
        let read = || read_results(File::open(path)?);
        results.extend(read().with_context(|| path.display().to_string()).map_err(reject_input)?);
    }
    let result = ShardResult::merge(results).map_err(reject_input)?;
    let audit = result.audit(&network, &honest, Duration::from_secs(arguments.timeout.into()));
    let report = tokio::runtime::Runtime::new()?.block_on(audit)?;
    arguments.output.publish_report(report, console)
}

fn read_results(reader: impl io::Read) -> anyhow::Result<Vec<ShardResult>> {
    let mut bytes = Vec::new();
    read_to_limit(reader, MAX_INPUT_BYTES, &mut bytes)?;
    ShardResult::decode_lines(str::from_utf8(&bytes)?)
}

/// Returns the committee without `excluded`, which must leave a quorum.
pub fn list_audited(network: &Network, excluded: &[u8]) -> CommandResult<Vec<ValidatorIndex>> {
    let committee = network.get_committee();
    let audited =
        Vec::from_iter(committee.iter_indexes().filter(|index| !excluded.contains(&index.0)));
    let (size, max_faulty) = (committee.get_size(), committee.get_max_faulty());
    if audited.len() < committee.get_quorum()
        || excluded.iter().any(|index| usize::from(*index) >= size)
    {
        let message = format!(
            "the audit may leave out at most {max_faulty} validators below index {size}, not {excluded:?}"
        );
        return Err(CommandError::new(ErrorKind::Usage, message));
    }
    Ok(audited)
}
