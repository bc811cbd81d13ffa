//! An account's history, from the first indexer that proves all that the validators count.

use std::{collections::HashSet, time::Duration};

use anyhow::ensure;
use quorumpay_protocol::{AccountState, Address, Partition, TransferId, limits::MAX_OUTPUTS};

use super::{
    HistoryVerifier, IndexerSource, VerifiedPayment, fetch_missing_keys,
    search::{check_gap, verify_search_page},
};
use crate::{
    filter::{DateRange, SearchFilter},
    schema::{DayTotals, Direction, Gap, HistoryPage, MAX_PAGE_LENGTH},
};

/// Five times the target for an indexer's lag at the peak rate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which an indexer polls its sources.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A page with a cursor and no result has summed or skipped at least this many payments.
const MIN_PAYMENTS_PER_EMPTY_PAGE: u64 = MAX_PAGE_LENGTH as u64;
/// Covers the payments that are newer than the validators' counts.
const EXTRA_PAGE_COUNT: u64 = 32;

/// The position in one indexer's pages.
struct Listing {
    cursor: Option<String>,
    page_count: u64,
    verifier: HistoryVerifier,
}

/// Returns each debit and credit once, newest first. Another indexer lists the history anew, and so
/// can add newer payments out of order. The memory grows with the entries that were read.
pub struct VerifiedHistory<S> {
    source: S,
    address: Address,
    expected: AccountState,
    /// Whether an indexer's claim that entries have expired or are missing is accepted. Nothing proves it.
    pub accepts_gap: bool,
    filter: Option<SearchFilter>,
    indexer_index: usize,
    /// The failed listings since the last error that was returned. Each may have returned payments first.
    failure_count: usize,
    listing: Option<Listing>,
    returned: HashSet<(Direction, TransferId, u16)>,
    is_finished: bool,
}

impl<S: IndexerSource> VerifiedHistory<S> {
    /// `expected` is the state of `address` that a quorum of validators has signed.
    pub fn new(source: S, address: Address, expected: AccountState) -> Self {
        let indexes = Partition::select_indexes(&source.list_partitions(), &address);
        Self {
            source: source.select_indexers(&indexes),
            address,
            expected,
            accepts_gap: false,
            filter: None,
            indexer_index: 0,
            failure_count: 0,
            listing: None,
            returned: HashSet::new(),
            is_finished: false,
        }
    }

    /// Like [`Self::new`], for only the payments that match `filter`. The indexer must claim the counts of
    /// `expected`, but an omitted match goes unnoticed.
    pub fn for_search(
        source: S,
        address: Address,
        expected: AccountState,
        filter: SearchFilter,
    ) -> Self {
        Self { filter: Some(filter), ..Self::new(source, address, expected) }
    }

    /// Returns the sums of all payments of each day in `dates` that has one, newest first. They are the claim
    /// of the first indexer that also claims the validators' counts, and nothing proves them.
    pub async fn read_daily_totals(
        &mut self,
        dates: &DateRange,
    ) -> Result<Vec<DayTotals>, S::Error> {
        for _ in 1..self.source.count_indexers() {
            if let Ok(days) = self.read_totals_from_current_indexer(dates).await {
                return Ok(days);
            }
            self.indexer_index = (self.indexer_index + 1) % self.source.count_indexers();
            self.listing = None;
        }
        self.read_totals_from_current_indexer(dates).await
    }

    async fn read_totals_from_current_indexer(
        &self,
        dates: &DateRange,
    ) -> Result<Vec<DayTotals>, S::Error> {
        let (source, index) = (&self.source, self.indexer_index);
        let address = source.get_network().format_address(&self.address);
        self.wait_for_counts(&address).await?;
        let (mut days, mut cursor) = (Vec::<DayTotals>::new(), None);
        let mut page_count = 0;
        loop {
            page_count += 1;
            self.check_page_count(page_count, 0)?;
            let page = source.read_totals(index, &address, dates, cursor.as_deref()).await?;
            check_gap(page.gap, self.accepts_gap)
                .map_err(|cause| source.report_invalid(index, cause))?;
            if !days.last().into_iter().chain(&page.days).is_sorted_by(|a, b| a.date > b.date) {
                return Err(source.report_invalid(index, "its days repeat or are out of order"));
            }
            days.extend(page.days);
            cursor = page.cursor;
            if cursor.is_none() {
                return Ok(days);
            }
        }
    }

    /// Returns the next payments, or `None` once the history has reached the validators' counts.
    ///
    /// It fails once each indexer has failed, with the last error. The next call tries them again.
    pub async fn read_page(&mut self) -> Result<Option<Vec<VerifiedPayment>>, S::Error> {
        while !self.is_finished {
            match self.read_from_current_indexer().await {
                Ok(mut payments) => {
                    payments.retain(|each| {
                        self.returned.insert((each.direction, each.transfer_id, each.output_index))
                    });
                    if !payments.is_empty() {
                        return Ok(Some(payments));
                    }
                }
                Err(error) => {
                    self.indexer_index = (self.indexer_index + 1) % self.source.count_indexers();
                    self.failure_count = (self.failure_count + 1) % self.source.count_indexers();
                    if self.failure_count == 0 {
                        return Err(error);
                    }
                }
            }
        }
        Ok(None)
    }

    /// After a failure or a cancellation, the next call starts a new listing.
    async fn read_from_current_indexer(&mut self) -> Result<Vec<VerifiedPayment>, S::Error> {
        let (index, address) =
            (self.indexer_index, self.source.get_network().format_address(&self.address));
        let mut listing = match self.listing.take() {
            Some(listing) => listing,
            None => {
                self.wait_for_counts(&address).await?;
                let mut verifier = HistoryVerifier::default();
                verifier.expected_count = self.expected.next_sequence.0;
                Listing { cursor: None, page_count: 0, verifier }
            }
        };
        listing.page_count += 1;
        self.check_page_count(listing.page_count, self.returned.len() as u64)?;
        let cursor = listing.cursor.as_deref();
        let page = match &self.filter {
            Some(filter) => self.source.search_payments(index, &address, filter, cursor).await,
            None => self.source.read_history(index, &address, cursor).await,
        };
        let page = match page {
            Err(error) if self.accepts_gap && cursor.is_some() && S::is_not_retained(&error) => {
                HistoryPage::from_gap(self.source.read_counts(index, &address).await?.gap)
            }
            page => page?,
        };
        match self.verify_page(&mut listing.verifier, &page) {
            Ok(payments) => {
                self.is_finished = page.cursor.is_none();
                self.listing = Some(Listing { cursor: page.cursor, ..listing });
                Ok(payments)
            }
            Err(_) if fetch_missing_keys(&self.source).await => Ok(Vec::new()),
            Err(cause) => Err(self.source.report_invalid(index, format_args!("{cause:#}"))),
        }
    }

    /// Fails if `page_count` exceeds the pages that the account's payments can fill, of which `result_count`
    /// were returned. A lying indexer could otherwise send empty or repeated pages without end.
    fn check_page_count(&self, page_count: u64, result_count: u64) -> Result<(), S::Error> {
        let AccountState { next_sequence, credit_count, .. } = self.expected;
        let max_payment_count =
            next_sequence.0.saturating_mul(MAX_OUTPUTS as u64).saturating_add(credit_count);
        let limit =
            EXTRA_PAGE_COUNT + result_count + max_payment_count / MIN_PAYMENTS_PER_EMPTY_PAGE;
        if page_count <= limit {
            return Ok(());
        }
        let cause = format!("it sent {limit} pages without an end, too many for the account");
        Err(self.source.report_invalid(self.indexer_index, cause))
    }

    fn verify_page(
        &self,
        verifier: &mut HistoryVerifier,
        page: &HistoryPage,
    ) -> anyhow::Result<Vec<VerifiedPayment>> {
        if let Some(filter) = &self.filter {
            check_gap(page.gap, self.accepts_gap)?;
            return verify_search_page(self.source.get_network(), self.address, filter, page);
        }
        let is_empty = page.entries.is_empty() && page.cancellations.is_empty();
        ensure!(!is_empty || page.cursor.is_none(), "its page has a cursor and no entry");
        let gap = page.gap.filter(|_| self.accepts_gap);
        let payments =
            verifier.verify_page(self.source.get_network(), self.address, page, gap.is_some())?;
        if page.cursor.is_none() {
            let (transfer_count, credit_count) =
                gap.map(Gap::count_absent_payments).unwrap_or_default();
            HistoryVerifier::check_counts(
                &self.expected,
                verifier.count_transfers().saturating_add(transfer_count),
                verifier.count_credits().saturating_add(credit_count),
            )?;
        }
        Ok(payments)
    }

    /// Waits until the indexer claims the expected counts.
    async fn wait_for_counts(&self, address: &str) -> Result<(), S::Error> {
        let (source, index) = (&self.source, self.indexer_index);
        let deadline = source.get_time() + CATCH_UP_TIMEOUT;
        loop {
            let counts = source.read_counts(index, address).await?;
            let gap = counts.gap.filter(|_| self.accepts_gap);
            let credit_count = counts
                .credit_count
                .0
                .saturating_add(gap.map_or(0, |gap| gap.missing_credit_count.0));
            match HistoryVerifier::check_counts(
                &self.expected,
                counts.next_sequence.0,
                credit_count,
            ) {
                Err(_) if source.get_time() < deadline => {}
                result => return result.map_err(|cause| source.report_invalid(index, cause)),
            }
            source.sleep_until(source.get_time() + POLL_INTERVAL).await;
        }
    }
}
