//! `quorumpay checkpoint export`.

use std::{io::Write, path::PathBuf, sync::Arc};

use futures::{StreamExt, stream};
use quorumpay_checkpoint::CheckpointFile;
use quorumpay_monitor::checkpoints::{ChunkClient, list_checkpoints};
use quorumpay_protocol::{
    Address, Network,
    checkpoint::{CheckpointCertificate, Chunk, Row, RowProof},
};
use serde_json::json;
use tokio::runtime::Runtime;

use super::{
    files::{encode_proof, open_checkpoint, report_invalid},
    list::NO_CHECKPOINT_MESSAGE,
    orders::ExportedOrders,
    view::{CheckpointView, RowView},
};
use crate::{
    commands::audit::AuditorArguments,
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{DEFAULT_MODE, check_output_path, create_output_file, write_output_file},
};

/// Chunks in flight: 6 MB, which at a round trip of 100 ms arrive as fast as their rows are formatted.
const PIPELINE_DEPTH: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// The file to write.
    #[arg(value_name = "OUT")]
    output: PathBuf,
    #[command(flatten)]
    auditor: AuditorArguments,
    /// Write the proof of this account, for `checkpoint verify`, instead of all balances.
    #[arg(long, value_name = "ADDRESS")]
    account: Option<String>,
    /// Read this `checkpoint.*` file of a validator, and ask the network only for the issuer's orders.
    #[arg(long, value_name = "FILE")]
    from: Option<PathBuf>,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    check_output_path(&arguments.output)?;
    let (network, runtime) =
        (Arc::new(Network::load(&arguments.auditor.network)?), Runtime::new()?);
    if arguments.from.is_none() {
        runtime.block_on(quorumpay_client::fetch_key_changes(&network));
    }
    let address = arguments.account.as_ref().map(|text| network.parse_address(text)).transpose()?;
    let (certificate, source) = runtime.block_on(Source::open(&network, &arguments))?;
    let (checkpoint, chunk_count) =
        (CheckpointView::from(certificate.checkpoint), certificate.checkpoint.get_chunk_count());
    let mut account = None;
    if let Some(address) = address {
        let proof =
            runtime.block_on(source.find_proof(chunk_count, &address))?.ok_or_else(|| {
                let message = format!(
                    "{} has no row in the checkpoint of {checkpoint}",
                    network.format_address(&address)
                );
                CommandError::new(ErrorKind::InvalidInput, message)
            })?;
        write_output_file(&arguments.output, encode_proof(&certificate, &proof))?;
        account = Some(RowView::new(&network, &proof.row));
    } else {
        let mut file = create_output_file(&arguments.output, DEFAULT_MODE)?;
        let mut orders = runtime.block_on(ExportedOrders::fetch(&network, &arguments.auditor));
        runtime.block_on(source.write_rows(&network, chunk_count, &mut orders, &mut file))?;
        file.commit_contents()?;
        orders.print_notices(&network, console);
    }
    let text = format!("wrote {} from the checkpoint of {checkpoint}", arguments.output.display());
    Ok(console.print_result(&json!({"checkpoint": checkpoint, "account": account}), text)?)
}

enum Source {
    File(PathBuf, Box<CheckpointFile>),
    Validators(ChunkClient),
}

impl Source {
    async fn open(
        network: &Network,
        arguments: &Arguments,
    ) -> CommandResult<(CheckpointCertificate, Self)> {
        if let Some(path) = &arguments.from {
            let file = open_checkpoint(network, path)?;
            if arguments.output.canonicalize().ok() == Some(path.canonicalize()?) {
                return Err(CommandError::new(
                    ErrorKind::InvalidInput,
                    "the output would overwrite the file of --from",
                ));
            }
            return Ok((file.get_certificate().clone(), Self::File(path.clone(), file.into())));
        }
        let credential = arguments.auditor.load_credential(network)?;
        let listed = list_checkpoints(network).await.map_err(report_unavailable)?;
        // Up to f holders may all be Byzantine validators.
        let reliable = listed
            .iter()
            .find(|entry| entry.holders.len() > network.get_committee().get_max_faulty());
        let newest =
            reliable.or(listed.first()).ok_or_else(|| report_unavailable(NO_CHECKPOINT_MESSAGE))?;
        Ok((
            newest.certificate.clone(),
            Self::Validators(ChunkClient::connect(network, &credential, newest).await),
        ))
    }

    async fn read_chunk(&self, index: u32) -> CommandResult<(Chunk, Vec<Row>)> {
        match self {
            Self::File(path, file) => {
                let verified =
                    file.read_rows(index).and_then(|rows| Ok((file.read_chunk(index)?, rows)));
                verified.map_err(|error| report_invalid(path, error))
            }
            Self::Validators(client) => client.fetch_chunk(index).await.map_err(report_unavailable),
        }
    }

    async fn write_rows(
        &self,
        network: &Network,
        chunk_count: u32,
        orders: &mut ExportedOrders,
        file: impl Write,
    ) -> CommandResult {
        let mut writer = csv::Writer::from_writer(file);
        let mut chunks = stream::iter(0..chunk_count)
            .map(|index| self.read_chunk(index))
            .buffered(PIPELINE_DEPTH);
        while let Some((_, rows)) = chunks.next().await.transpose()? {
            rows.iter().try_for_each(|row| {
                writer.serialize((RowView::new(network, row), orders.add_row(row)))
            })?;
        }
        Ok(writer.flush()?)
    }

    /// Bisects the chunks.
    async fn find_proof(
        &self,
        chunk_count: u32,
        address: &Address,
    ) -> CommandResult<Option<RowProof>> {
        let mut candidates = 0..chunk_count;
        while !candidates.is_empty() {
            let (chunk, rows) = self.read_chunk(candidates.start.midpoint(candidates.end)).await?;
            match rows.binary_search_by_key(address, |row| row.address) {
                Err(0) => candidates.end = chunk.index,
                Err(offset) if offset == rows.len() => candidates.start = chunk.index + 1,
                _ => return Ok(chunk.prove_row(address)),
            }
        }
        Ok(None)
    }
}

fn report_unavailable(error: impl std::fmt::Display) -> CommandError {
    CommandError::new(ErrorKind::Unavailable, error)
}
