//! Reads an account's history from the first indexer that proves all that the validators count.

use std::{
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use quorumpay_indexer::{
    ClientError, Credential, IndexerClient,
    http::schema::{Gap, MAX_PAGE_LENGTH},
};
use quorumpay_protocol::{AccountState, SigningKey};
use tokio::runtime::Runtime;

use super::{row::Row, verifier::HistoryVerifier};
use crate::{
    commands::wallet::{
        session::Session,
        sign_query::{read_key, sign_history_query},
    },
    error::{CommandError, CommandResult, ErrorKind},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Five times the target for an indexer's lag at the peak rate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which an indexer polls its sources.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

enum ReadError {
    /// Another indexer may succeed.
    Indexer(anyhow::Error),
    Local(CommandError),
}

impl From<ClientError> for ReadError {
    fn from(error: ClientError) -> Self {
        Self::Indexer(error.into())
    }
}

impl From<CommandError> for ReadError {
    fn from(error: CommandError) -> Self {
        Self::Local(error)
    }
}

pub struct HistoryReader<'a> {
    session: &'a Session,
    address: String,
    /// What the validators reported before any indexer was asked.
    expected: AccountState,
    limit: usize,
    /// Whether a gap that an indexer states is accepted. Nothing proves it.
    pub accepts_gap: bool,
    /// What the current indexer states.
    gap: Option<Gap>,
    /// Read when an indexer first demands a signed query, so a public one needs no passphrase.
    key: Option<SigningKey>,
    runtime: Runtime,
}

impl<'a> HistoryReader<'a> {
    /// Reads the account's counts from the validators. `limit` is the most rows to read.
    pub fn new(session: &'a Session, limit: usize) -> CommandResult<Self> {
        Ok(Self {
            session,
            address: session.network.format_address(&session.directory.get_address()),
            expected: session.read_account()?,
            limit,
            accepts_gap: false,
            gap: None,
            key: None,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    /// Returns a sink that has received the rows, newest first. A cursor is valid at one indexer only,
    /// so each of `urls` starts with a new sink.
    pub fn collect_rows<S>(
        mut self,
        urls: &[String],
        create_sink: impl Fn() -> CommandResult<S>,
        add_row: impl Fn(&mut S, Row) -> CommandResult,
    ) -> CommandResult<(S, Option<Gap>)> {
        let mut failures = Vec::new();
        for url in urls {
            let mut sink = create_sink()?;
            match self.read_rows(url, |row| add_row(&mut sink, row)) {
                Ok(()) => return Ok((sink, self.gap)),
                Err(ReadError::Indexer(error)) => {
                    let advice = self
                        .gap
                        .take()
                        .map(|_| "; --accept-missing-history accepts the gap that it states");
                    failures.push(format!(
                        "indexer {url} failed: {error:#}{}",
                        advice.unwrap_or_default()
                    ))
                }
                Err(ReadError::Local(error)) => return Err(error),
            }
        }
        Err(CommandError::new(ErrorKind::Unavailable, failures.join("; ")))
    }

    fn read_rows(
        &mut self,
        url: &str,
        mut add_row: impl FnMut(Row) -> CommandResult,
    ) -> Result<(), ReadError> {
        let (session, mut client) = (self.session, IndexerClient::new(url, REQUEST_TIMEOUT)?);
        self.wait_for_counts(&mut client)?;
        let (mut cursor, mut remaining_count) = (None::<String>, self.limit);
        let mut verifier = HistoryVerifier::default();
        verifier.allows_gaps = self.accepts_gap && self.gap.is_some();
        while remaining_count > 0 {
            let limit = remaining_count.min(MAX_PAGE_LENGTH);
            let page = self.send_request(&mut client, async |client, address| {
                client.read_certified_history(address, cursor.as_deref(), limit).await
            })?;
            let length = page.entries.len();
            if length > limit || (length == 0 && page.cursor.is_some()) {
                return Err(ReadError::Indexer(anyhow!(
                    "its page has {length} entries, expected 1 to {limit}"
                )));
            }
            remaining_count -= length;
            for entry in &page.entries {
                verifier.verify_entry(&session.network, entry).map_err(ReadError::Indexer)?;
                let row = Row::new(&session.network, &session.directory.get_address(), entry);
                add_row(row.map_err(ReadError::Indexer)?)?;
            }
            cursor = page.cursor;
            if cursor.is_none() && verifier.allows_gaps {
                break;
            } else if cursor.is_none() {
                return self.check_counts(verifier.count_transfers(), verifier.count_credits());
            }
        }
        Ok(())
    }

    /// Waits until the indexer claims the expected counts.
    fn wait_for_counts(&mut self, client: &mut IndexerClient) -> Result<(), ReadError> {
        let mut deadline = None;
        loop {
            let counts = self
                .send_request(client, async |client, address| client.read_counts(address).await)?;
            // The first request may have waited for a passphrase.
            let deadline = *deadline.get_or_insert(Instant::now() + CATCH_UP_TIMEOUT);
            self.gap = counts.gap;
            let accepted_gap = counts.gap.filter(|_| self.accepts_gap);
            let missing_count = accepted_gap.map_or(0, |gap| gap.missing_credit_count.0);
            match self.check_counts(
                counts.next_sequence.0,
                counts.credit_count.0.saturating_add(missing_count),
            ) {
                Err(_) if Instant::now() < deadline => sleep(POLL_INTERVAL),
                result => return result,
            }
        }
    }

    fn check_counts(&self, transfer_count: u64, credit_count: u64) -> Result<(), ReadError> {
        let expected = &self.expected;
        if transfer_count >= expected.next_sequence.0 && credit_count >= expected.credit_count {
            return Ok(());
        }
        Err(ReadError::Indexer(anyhow!(
            "its history is incomplete: it has {transfer_count} of the {} transfers and \
             {credit_count} of the {} credits that the validators count for the account",
            expected.next_sequence,
            expected.credit_count
        )))
    }

    /// Signs each request anew, because an export can outlast a query.
    fn send_request<T>(
        &mut self,
        client: &mut IndexerClient,
        send: impl AsyncFn(&IndexerClient, &str) -> Result<T, ClientError>,
    ) -> Result<T, ReadError> {
        loop {
            if let Some(key) = &self.key {
                let query = sign_history_query(&self.session.network, key)?;
                client.set_credential(Credential::Query(query));
            }
            match self.runtime.block_on(send(client, &self.address)) {
                Err(ClientError::Problem { status: 401, .. }) if self.key.is_none() => {
                    self.key = Some(read_key(&self.session.directory)?);
                }
                result => return Ok(result?),
            }
        }
    }
}
