//! Reads an account's history from the first indexer that proves all that the validators count.

use std::{
    cmp::Reverse,
    collections::HashSet,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::anyhow;
use quorumpay_http::redact_url;
use quorumpay_indexer_client::{
    ClientError, HistoryVerifier, IndexerClient,
    schema::{Gap, HistoryPage, MAX_PAGE_LENGTH},
};
use quorumpay_protocol::{AccountState, SigningKey};
use quorumpay_service::read_unix_time;
use tokio::runtime::Runtime;

use super::row::Row;
use crate::{
    commands::wallet::{
        session::Session,
        sign_query::{authorize_client, read_key},
    },
    error::{CommandError, CommandResult, ErrorKind},
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// For an indexer that is only compared with the first.
const COMPARISON_TIMEOUT: Duration = Duration::from_secs(3);
/// Five times the target for an indexer's lag at the peak rate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which an indexer polls its sources.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Only a whole history can be compared with the validators' counts, so up to this many entries are
/// read for a smaller limit too. An indexer's default rate allows them in about a second.
pub const MAX_UNLISTED_LENGTH: usize = 20_000;

/// How often a history is read while new credits keep its count from being compared.
const MAX_LISTING_COUNT: usize = 3;

/// What the verification of a listing has left open.
pub struct Coverage {
    /// The indexer that has listed the rows.
    pub url: String,
    /// What the indexer states to lack.
    pub gap: Option<Gap>,
    /// Whether the indexer has listed every credit that the validators count afterwards.
    pub is_complete: bool,
}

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
    /// The validators' Unix time, and when it was read, if an indexer has refused the local clock's.
    validator_time: Option<(Duration, Instant)>,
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
            validator_time: None,
            runtime: tokio::runtime::Builder::new_current_thread().enable_all().build()?,
        })
    }

    /// Returns a sink that has received the rows, newest first. A cursor is valid at one indexer only,
    /// so each of `urls` starts with a new sink.
    pub fn collect_rows<S>(
        &mut self,
        urls: &[String],
        create_sink: impl Fn() -> CommandResult<S>,
        add_row: impl Fn(&mut S, Row) -> CommandResult,
    ) -> CommandResult<(S, Coverage)> {
        let mut failures = Vec::new();
        for url in urls {
            match self.collect_from_indexer(url, &create_sink, &add_row) {
                Ok(result) => return Ok(result),
                Err(ReadError::Indexer(error)) => {
                    let advice = self
                        .gap
                        .take()
                        .map(|_| "; --accept-missing-history accepts the gap that it states");
                    failures.push(format!(
                        "indexer {} failed: {error:#}{}",
                        redact_url(url),
                        advice.unwrap_or_default()
                    ))
                }
                Err(ReadError::Local(error)) => return Err(error),
            }
        }
        Err(CommandError::new(ErrorKind::Unavailable, failures.join("; ")))
    }

    /// Like [`Self::collect_rows`], in memory.
    pub fn list_rows(&mut self, urls: &[String]) -> CommandResult<(Vec<Row>, Coverage)> {
        let push_row = |rows: &mut Vec<Row>, row| {
            rows.push(row);
            Ok(())
        };
        self.collect_rows(urls, || Ok(Vec::new()), push_row)
    }

    /// Merges the newest rows of the indexers at `urls` into `rows`, so that only all of them together can omit one.
    /// With `may_sign`, they get a signed query if the first indexer has needed one.
    pub fn merge_other_indexers(mut self, rows: &mut Vec<Row>, urls: &[String], may_sign: bool) {
        self.key.take_if(|_| !may_sign);
        for url in urls {
            // Each row has a certificate, so a failure only ends this indexer's contribution.
            self.read_newest_rows(url, rows).ok();
        }
        let mut ids = HashSet::new();
        rows.retain(|row| ids.insert((row.direction, row.transfer_id, row.output_index)));
        rows.sort_by_key(|row| Reverse(row.date));
        rows.truncate(self.limit);
    }

    fn read_newest_rows(&self, url: &str, rows: &mut Vec<Row>) -> anyhow::Result<()> {
        let (network, account) = (&self.session.network, self.session.directory.get_address());
        let mut client = IndexerClient::for_network(network, url, COMPARISON_TIMEOUT)?;
        let (mut cursor, mut verifier) = (None::<String>, HistoryVerifier::default());
        for start in (0..self.limit).step_by(MAX_PAGE_LENGTH) {
            self.sign_query(&mut client);
            let length = MAX_PAGE_LENGTH.min(self.limit - start);
            let page = self.runtime.block_on(client.read_certified_history(
                &self.address,
                cursor.as_deref(),
                length,
            ))?;
            let payments = verifier.verify_page(network, account, &page, true)?;
            let is_last = payments.is_empty() || page.cursor.is_none();
            rows.extend(payments.into_iter().map(|payment| Row::new(network, payment)));
            if is_last {
                break;
            }
            cursor = page.cursor;
        }
        Ok(())
    }

    /// A credit that is newer than the validators' count can replace an omitted one. So it reads the count
    /// again, and repeats a short listing that is below it.
    fn collect_from_indexer<S>(
        &mut self,
        url: &str,
        create_sink: impl Fn() -> CommandResult<S>,
        add_row: impl Fn(&mut S, Row) -> CommandResult,
    ) -> Result<(S, Coverage), ReadError> {
        let mut listing_count = 0;
        loop {
            let mut sink = create_sink()?;
            let credit_count = self.read_rows(url, |row| add_row(&mut sink, row))?;
            let mut coverage = Coverage { url: url.into(), gap: self.gap, is_complete: false };
            let Some(credit_count) = credit_count else { return Ok((sink, coverage)) };
            self.expected = self.session.read_account()?;
            coverage.is_complete = credit_count >= self.expected.credit_count;
            listing_count += 1;
            let can_repeat = listing_count < MAX_LISTING_COUNT && self.can_read_all();
            if coverage.is_complete || !can_repeat {
                return Ok((sink, coverage));
            }
        }
    }

    fn can_read_all(&self) -> bool {
        self.expected.credit_count < MAX_UNLISTED_LENGTH as u64
    }

    /// Returns whether the validators' counts permit a history of under [`MAX_UNLISTED_LENGTH`] entries.
    pub fn may_be_short(&self) -> bool {
        self.count_min_entries() < MAX_UNLISTED_LENGTH as u64
    }

    fn count_min_entries(&self) -> u64 {
        self.expected.credit_count.saturating_add(self.expected.next_sequence.0)
    }

    fn get_read_limit(&self) -> usize {
        self.limit.max(if self.can_read_all() { MAX_UNLISTED_LENGTH } else { 0 })
    }

    /// Returns a lower bound of the entries that are read only for the comparison of the counts.
    pub fn count_unlisted_entries(&self) -> usize {
        self.get_read_limit().min(self.count_min_entries() as usize).saturating_sub(self.limit)
    }

    /// Returns the number of credits, unless the listing has ended at the limit or relies on a stated gap.
    fn read_rows(
        &mut self,
        url: &str,
        mut add_row: impl FnMut(Row) -> CommandResult,
    ) -> Result<Option<u64>, ReadError> {
        let session = self.session;
        let mut client = IndexerClient::for_network(&session.network, url, REQUEST_TIMEOUT)?;
        self.wait_for_counts(&mut client)?;
        let read_limit = self.get_read_limit();
        let (mut cursor, mut remaining_count, mut rows) = (None::<String>, read_limit, Vec::new());
        let mut verifier = HistoryVerifier::default();
        verifier.expected_count = self.expected.next_sequence.0;
        while remaining_count > 0 {
            let limit = remaining_count.min(MAX_PAGE_LENGTH);
            let can_expire = self.accepts_gap && cursor.is_some();
            let page = self.send_request(&mut client, async |client, address| {
                match client.read_certified_history(address, cursor.as_deref(), limit).await {
                    Err(error) if can_expire && error.is_not_retained() => {
                        Ok(HistoryPage::from_gap(client.read_counts(address).await?.gap))
                    }
                    result => result,
                }
            })?;
            let length = page.entries.len() + page.cancellations.len();
            if length > limit || (length == 0 && page.cursor.is_some()) {
                return Err(ReadError::Indexer(anyhow!(
                    "its page has {length} entries, expected 1 to {limit}"
                )));
            }
            remaining_count -= page.entries.len();
            self.gap = page.gap;
            let is_buffered = read_limit > self.limit;
            let payments = verifier.verify_page(
                &session.network,
                session.directory.get_address(),
                &page,
                self.get_accepted_gap().is_some(),
            );
            for payment in payments.map_err(ReadError::Indexer)? {
                let row = Row::new(&session.network, payment);
                if is_buffered { rows.push(row) } else { add_row(row)? }
            }
            cursor = page.cursor;
            if cursor.is_none() {
                self.check_whole_history(&verifier)?;
                break;
            }
        }
        if !self.accepts_gap && self.gap.is_some_and(has_missing_payments) {
            return Err(ReadError::Indexer(anyhow!(
                "it has never indexed some payments of the account"
            )));
        }
        if let Some(sequence) =
            verifier.highest_sequence.filter(|_| self.get_accepted_gap().is_none())
        {
            self.check_counts(sequence + 1, self.expected.credit_count)?;
        }
        // The indexer's order is not trusted.
        rows.sort_by_key(|row| Reverse(row.date));
        rows.into_iter().take(self.limit).try_for_each(add_row)?;
        let is_whole = cursor.is_none() && self.get_accepted_gap().is_none();
        Ok(is_whole.then(|| verifier.count_credits()))
    }

    fn get_accepted_gap(&self) -> Option<Gap> {
        self.gap.filter(|_| self.accepts_gap)
    }

    fn check_whole_history(&self, verifier: &HistoryVerifier) -> Result<(), ReadError> {
        let (transfer_count, credit_count) =
            self.get_accepted_gap().map(Gap::count_absent_payments).unwrap_or_default();
        self.check_counts(
            verifier.count_transfers().saturating_add(transfer_count),
            verifier.count_credits().saturating_add(credit_count),
        )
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
            let missing_count = self.get_accepted_gap().map_or(0, |gap| gap.missing_credit_count.0);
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
        HistoryVerifier::check_counts(&self.expected, transfer_count, credit_count)
            .map_err(ReadError::Indexer)
    }

    fn sign_query(&self, client: &mut IndexerClient) {
        if let Some(key) = &self.key {
            let now = self
                .validator_time
                .map_or_else(read_unix_time, |(time, start)| time + start.elapsed());
            authorize_client(client, &self.session.network, key, now);
        }
    }

    /// Signs each request anew, because an export can outlast a query.
    fn send_request<T>(
        &mut self,
        client: &mut IndexerClient,
        send: impl AsyncFn(&IndexerClient, &str) -> Result<T, ClientError>,
    ) -> Result<T, ReadError> {
        loop {
            self.sign_query(client);
            match self.runtime.block_on(send(client, &self.address)) {
                Err(ClientError::Problem { status: 401, .. }) if self.key.is_none() => {
                    self.key = Some(read_key(&self.session.directory)?);
                }
                Err(ClientError::Problem { status: 401, .. }) if self.validator_time.is_none() => {
                    let time = self.session.run_future(self.session.fetch_time())?;
                    self.validator_time = Some((time, Instant::now()));
                }
                result => return Ok(result?),
            }
        }
    }
}

fn has_missing_payments(gap: Gap) -> bool {
    gap.missing_transfer_count.0 > 0 || gap.missing_credit_count.0 > 0
}
