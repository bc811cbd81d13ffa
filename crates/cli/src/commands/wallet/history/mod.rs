//! `quorumpay wallet history`. It does not need the wallet's lock.

mod reader;
mod row;
pub(super) mod search;

use std::{
    num::NonZeroUsize,
    path::{Path, PathBuf},
};

use anyhow::Context;
use quorumpay_indexer_client::schema::MAX_PAGE_LENGTH;
use serde_json::{Value, json};

use self::{
    reader::{Coverage, HistoryReader},
    row::Row,
};
use super::session::{Session, SessionArguments};
use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    output_file::{PRIVATE_MODE, check_output_path, create_output_file},
    text::escape_memo_cell,
};

const DEFAULT_LIMIT: usize = 50;
/// The fields of [`Row`], so that a file without rows has its header too.
const CSV_HEADER: &str =
    "indexed_at,direction,amount,counterparty,memo,memo_hex,transfer_id,output_index,sequence";

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    session: SessionArguments,
    /// The indexer to ask [default: the first in the network file that has every payment].
    #[arg(long, value_name = "URL")]
    indexer: Option<String>,
    /// The most entries to list [default: 50, and all with --csv].
    #[arg(long, value_name = "N")]
    limit: Option<NonZeroUsize>,
    /// Write the entries to this file, and print only their number.
    #[arg(long, value_name = "OUT")]
    csv: Option<PathBuf>,
    /// List what an indexer has, although it states that payments have expired or are missing.
    #[arg(long)]
    accept_missing_history: bool,
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let session = Session::open(&arguments.session)?;
    arguments.csv.as_deref().map(check_output_path).transpose()?;
    let urls = select_indexers(&session, arguments.indexer.as_deref())?;
    let default_limit = if arguments.csv.is_some() { usize::MAX } else { DEFAULT_LIMIT };
    let limit = arguments.limit.map_or(default_limit, NonZeroUsize::get);
    let mut reader = HistoryReader::new(&session, limit)?;
    reader.accepts_gap = arguments.accept_missing_history;
    if let count @ MAX_PAGE_LENGTH.. = reader.count_unlisted_entries() {
        console.print_notice(format_args!("reading {count} entries beyond the limit, about 1 kB each, to verify that none is omitted"));
    }
    let print_result = |mut document: Value, text: String, coverage: Coverage| {
        document["is_complete"] = coverage.is_complete.into();
        if let Some(gap) = coverage.gap {
            let (transfer_count, credit_count) = gap.count_absent_payments();
            console.print_notice(format_args!(
                "the indexer states that it lacks {transfer_count} transfers and {credit_count} credits of the account"
            ));
            document["gap"] = json!(gap);
        } else if !coverage.is_complete {
            console.print_notice(
                "each entry is verified, but the account is too large or too busy to verify that no credit is omitted",
            );
        }
        Ok(console.print_result(&document, text)?)
    };
    if let Some(path) = &arguments.csv {
        let (row_count, coverage) = write_csv(path, reader, &urls)?;
        let text = format!("wrote {row_count} entries to {}", path.display());
        return print_result(
            json!({ "entry_count": row_count, "csv": path.to_string_lossy() }),
            text,
            coverage,
        );
    }
    let (mut rows, coverage) = reader.list_rows(&urls)?;
    if !coverage.is_complete && coverage.gap.is_none() {
        let mut others = session.network.list_indexers(&session.directory.get_address());
        others.retain(|url| *url != coverage.url);
        reader.merge_other_indexers(&mut rows, &others, arguments.indexer.is_none());
    }
    let lines: Vec<_> = rows.iter().map(Row::to_string).collect();
    let text = if rows.is_empty() { "no payments".into() } else { lines.join("\n") };
    print_result(json!({ "entries": rows }), text, coverage)
}

fn select_indexers(session: &Session, option: Option<&str>) -> CommandResult<Vec<String>> {
    let urls = match option {
        Some(url) => vec![url.into()],
        None => session.network.list_indexers(&session.directory.get_address()),
    };
    if urls.is_empty() {
        let message = "the network file lists no indexer; name one with --indexer";
        return Err(CommandError::new(ErrorKind::Usage, message));
    }
    Ok(urls)
}

/// Writes the history, and returns its number of rows. The file appears only when it is complete.
fn write_csv(
    path: &Path,
    mut reader: HistoryReader,
    urls: &[String],
) -> CommandResult<(usize, Coverage)> {
    let describe_failure = || format!("cannot write {}", path.display());
    let create_writer = || {
        let file = create_output_file(path, PRIVATE_MODE)?;
        let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(file);
        writer.write_record(CSV_HEADER.split(',')).with_context(describe_failure)?;
        Ok((writer, 0))
    };
    let ((writer, row_count), coverage) =
        reader.collect_rows(urls, create_writer, |(writer, row_count), row| {
            *row_count += 1;
            let row = Row { memo: escape_memo_cell(&row.memo_bytes), ..row };
            Ok(writer.serialize(row).with_context(describe_failure)?)
        })?;
    let file = writer.into_inner().with_context(describe_failure)?;
    file.commit_contents().with_context(describe_failure)?;
    Ok((row_count, coverage))
}
