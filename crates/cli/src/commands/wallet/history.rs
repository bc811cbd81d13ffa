//! `quorumpay wallet history`. It needs neither the passphrase nor the wallet's lock.

use std::{
    fmt,
    num::NonZeroUsize,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use quorumpay_indexer::{
    IndexerClient,
    http::schema::{Direction, HistoryEntry, MAX_PAGE_LENGTH},
};
use quorumpay_protocol::{Address, Amount, Memo, Network, TransferId};
use quorumpay_service::load_network;
use quorumpay_wallet::WalletDirectory;
use serde::Serialize;
use serde_json::json;
use tempfile::NamedTempFile;

use crate::{
    console::Console,
    error::{CommandError, CommandResult, ErrorKind},
    text::{escape_memo, escape_memo_cell},
};

const DEFAULT_LIMIT: usize = 50;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// The fields of [`Row`], so that a file without rows has its header too.
const CSV_HEADER: &str =
    "indexed_at,direction,amount,counterparty,memo,memo_hex,transfer_id,output_index,sequence";

#[derive(clap::Args)]
pub struct Arguments {
    /// The wallet directory.
    #[arg(long, env = "QUORUMPAY_WALLET", value_name = "DIRECTORY")]
    wallet: PathBuf,
    /// The network file.
    #[arg(long, env = "QUORUMPAY_NETWORK", value_name = "FILE")]
    network: PathBuf,
    /// The indexer to ask [default: the first in the network file that answers].
    #[arg(long, value_name = "URL")]
    indexer: Option<String>,
    /// The most entries to list [default: 50, and all with --csv].
    #[arg(long, value_name = "N")]
    limit: Option<NonZeroUsize>,
    /// Write the entries to this file, and print only their number.
    #[arg(long, value_name = "OUT")]
    csv: Option<PathBuf>,
}

/// A history entry whose text has been validated, because the indexer is not trusted.
#[derive(Serialize)]
struct Row {
    indexed_at: String,
    direction: Direction,
    amount: Amount,
    counterparty: String,
    /// Invalid UTF-8 becomes U+FFFD; `memo_hex` has the exact bytes.
    memo: String,
    memo_hex: String,
    transfer_id: TransferId,
    output_index: u16,
    sequence: u64,
    #[serde(skip)]
    memo_bytes: Memo,
}

impl Row {
    fn new(network: &Network, account: &Address, entry: HistoryEntry) -> Result<Self> {
        let HistoryEntry { direction, payment } = entry;
        let (own, other) = match direction {
            Direction::Debit => (&payment.sender, &payment.recipient),
            Direction::Credit => (&payment.recipient, &payment.sender),
        };
        ensure!(network.parse_address(own)? == *account, "it lists a payment of {own}");
        Ok(Self {
            indexed_at: format!("{:.3}", payment.indexed_at),
            direction,
            amount: payment.amount.0,
            counterparty: network.format_address(&network.parse_address(other)?),
            memo: String::from_utf8_lossy(&payment.memo_hex).into(),
            memo_hex: hex::encode(&payment.memo_hex),
            transfer_id: TransferId(payment.transfer_id.0),
            output_index: payment.output_index,
            sequence: payment.sequence.0,
            memo_bytes: Memo::new(&payment.memo_hex)?,
        })
    }
}

impl fmt::Display for Row {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, preposition) = match self.direction {
            Direction::Debit => ('-', "to"),
            Direction::Credit => ('+', "from"),
        };
        let Self { indexed_at, amount, counterparty, .. } = self;
        write!(formatter, "{indexed_at} {sign}{amount} {preposition} {counterparty}")?;
        match escape_memo(&self.memo_bytes).as_str() {
            "" => Ok(()),
            memo => write!(formatter, ", memo: {memo}"),
        }
    }
}

/// Reads one account's history from one indexer, a page at a time.
struct Pager<'a> {
    network: &'a Network,
    account: Address,
    client: IndexerClient,
    runtime: tokio::runtime::Runtime,
    cursor: Option<String>,
    remaining_count: usize,
}

impl Pager<'_> {
    /// Returns no rows at the end.
    fn fetch_rows(&mut self) -> Result<Vec<Row>> {
        let limit = self.remaining_count.min(MAX_PAGE_LENGTH);
        if limit == 0 {
            return Ok(Vec::new());
        }
        let address = self.network.format_address(&self.account);
        let request = self.client.read_history(&address, self.cursor.as_deref(), limit);
        let page = self.runtime.block_on(request)?;
        ensure!(page.entries.len() <= limit, "its page has more than {limit} entries");
        self.remaining_count -= page.entries.len();
        self.cursor = page.cursor;
        if self.cursor.is_none() {
            self.remaining_count = 0;
        }
        page.entries.into_iter().map(|entry| Row::new(self.network, &self.account, entry)).collect()
    }
}

pub fn run(arguments: Arguments, console: Console) -> CommandResult {
    let network = load_network(&arguments.network)?;
    let account = WalletDirectory::open(&arguments.wallet)?.get_address();
    let default_limit = if arguments.csv.is_some() { usize::MAX } else { DEFAULT_LIMIT };
    let limit = arguments.limit.map_or(default_limit, NonZeroUsize::get);
    let urls =
        arguments.indexer.map_or_else(|| network.get_file().indexers.clone(), |url| vec![url]);
    let (mut pager, mut rows) = connect_pager(&network, account, &urls, limit)?;
    let mut fetch_rows = || {
        let rows = pager.fetch_rows().context("the indexer failed");
        rows.map_err(|error| CommandError::new(ErrorKind::Unavailable, error))
    };
    if let Some(path) = &arguments.csv {
        let row_count = write_csv(path, rows, fetch_rows)?;
        let text = format!("wrote {row_count} entries to {}", path.display());
        return Ok(console.print_result(&json!({ "entry_count": row_count, "csv": path }), text)?);
    }
    while let Some(page) = Some(fetch_rows()?).filter(|page| !page.is_empty()) {
        rows.extend(page);
    }
    let lines: Vec<_> = rows.iter().map(Row::to_string).collect();
    let text = if rows.is_empty() { "no payments".into() } else { lines.join("\n") };
    Ok(console.print_result(&json!({ "entries": rows }), text)?)
}

/// Returns a pager on the first of `urls` that serves a page, and that page. A cursor is valid at
/// one indexer only, so there is no failover after that.
fn connect_pager<'a>(
    network: &'a Network,
    account: Address,
    urls: &[String],
    limit: usize,
) -> CommandResult<(Pager<'a>, Vec<Row>)> {
    if urls.is_empty() {
        let message = "the network file lists no indexer; name one with --indexer";
        return Err(CommandError::new(ErrorKind::Usage, message));
    }
    let mut failures = Vec::new();
    for url in urls {
        let client = IndexerClient::new(url, REQUEST_TIMEOUT)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let mut pager =
            Pager { network, account, client, runtime, cursor: None, remaining_count: limit };
        match pager.fetch_rows() {
            Ok(rows) => return Ok((pager, rows)),
            Err(error) => failures.push(format!("indexer {url} failed: {error:#}")),
        }
    }
    Err(CommandError::new(ErrorKind::Unavailable, failures.join("; ")))
}

/// Writes `rows` and the pages after them, and returns their number. The file appears only when it
/// is complete.
fn write_csv(
    path: &Path,
    mut rows: Vec<Row>,
    mut fetch_rows: impl FnMut() -> CommandResult<Vec<Row>>,
) -> CommandResult<usize> {
    let describe_failure = || format!("cannot write {}", path.display());
    let directory = path.parent().unwrap_or(Path::new(""));
    let file = NamedTempFile::new_in(directory).with_context(describe_failure)?;
    let mut writer = csv::WriterBuilder::new().has_headers(false).from_writer(file);
    writer.write_record(CSV_HEADER.split(',')).with_context(describe_failure)?;
    let mut row_count = 0;
    while !rows.is_empty() {
        row_count += rows.len();
        for row in rows {
            let row = Row { memo: escape_memo_cell(&row.memo_bytes), ..row };
            writer.serialize(row).with_context(describe_failure)?;
        }
        rows = fetch_rows()?;
    }
    let file = writer.into_inner().with_context(describe_failure)?;
    file.persist(path).with_context(describe_failure)?;
    Ok(row_count)
}
