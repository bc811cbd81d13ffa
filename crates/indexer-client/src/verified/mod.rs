//! The feed and the history of untrusted indexers. A certificate proves each payment that they return.

mod certificates;
mod feed;
mod history;
mod listing;
mod range_feed;
mod search;

use std::fmt::Display;

use jiff::Timestamp;
use quorumpay_protocol::{CertificateFile, Network, Output, Partition, Slot, TransferId};

pub use self::{
    feed::{VerifiedEvent, VerifiedFeed},
    history::VerifiedHistory,
    listing::HistoryVerifier,
};
use crate::{
    FeedSource,
    filter::{DateRange, SearchFilter},
    schema::{AccountCounts, Direction, HistoryPage, TotalsPage},
};

/// One output of a final transfer. `transfer_id` and `output_index` identify it.
#[derive(Clone, Debug)]
pub struct VerifiedPayment {
    pub direction: Direction,
    pub transfer_id: TransferId,
    pub output_index: u16,
    pub slot: Slot,
    pub output: Output,
    /// The median timestamp of the votes that accept the transfer.
    pub date: Timestamp,
    /// For a credit, its certificate, which verifies offline and permits a refund.
    pub certificate: Option<CertificateFile>,
}

/// The remaining I/O of [`VerifiedFeed`] and [`VerifiedHistory`]. `index` selects an indexer.
pub trait IndexerSource: FeedSource + 'static {
    fn get_network(&self) -> &Network;

    /// Returns the partition of each indexer.
    fn list_partitions(&self) -> Vec<Partition>;

    /// Returns a source of only the indexers at `indexes`.
    #[must_use]
    fn select_indexers(&self, indexes: &[usize]) -> Self;

    /// Adds key changes that the network's committee lacks, from any server that has one.
    fn fetch_key_changes(&self) -> impl Future<Output = ()> + Send;

    fn read_counts(
        &self,
        index: usize,
        address: &str,
    ) -> impl Future<Output = Result<AccountCounts, Self::Error>> + Send;

    /// Returns a page with certificates.
    fn read_history(
        &self,
        index: usize,
        address: &str,
        cursor: Option<&str>,
    ) -> impl Future<Output = Result<HistoryPage, Self::Error>> + Send;

    fn search_payments(
        &self,
        index: usize,
        address: &str,
        filter: &SearchFilter,
        cursor: Option<&str>,
    ) -> impl Future<Output = Result<HistoryPage, Self::Error>> + Send;

    fn read_totals(
        &self,
        index: usize,
        address: &str,
        dates: &DateRange,
        cursor: Option<&str>,
    ) -> impl Future<Output = Result<TotalsPage, Self::Error>> + Send;

    /// Returns the error for a response that has failed its verification.
    fn report_invalid(&self, index: usize, cause: impl Display) -> Self::Error;
}

/// Takes a failed verification, and returns whether a repeat has more of the validators' keys.
async fn fetch_missing_keys(source: &impl IndexerSource) -> bool {
    let committee = source.get_network().get_committee();
    let change_count = committee.count_key_changes();
    source.fetch_key_changes().await;
    committee.count_key_changes() > change_count
}
