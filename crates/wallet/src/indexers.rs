//! The connections of a [`VerifiedFeed`](crate::VerifiedFeed) or a [`VerifiedHistory`](crate::VerifiedHistory).

use std::{fmt::Display, sync::Arc, time::Duration};

use anyhow::{Context, Result, anyhow, ensure};
use quorumpay_http::redact_url;
use quorumpay_indexer_client::{
    ClientError, Credential, FeedSource, FeedStream, IndexerClient, IndexerSource,
    filter::{DateRange, SearchFilter},
    schema::{AccountCounts, FeedEvent, HistoryPage, MAX_PAGE_LENGTH, StreamRequest, TotalsPage},
};
use quorumpay_protocol::{Address, Network, Partition};
use quorumpay_service::read_unix_time;
use tokio::time::Instant;

use crate::{Signer, signer::AccountSigner};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
struct Indexer {
    client: IndexerClient,
    /// Without secrets.
    url: String,
    partition: Partition,
    has_token: bool,
}

/// Indexers in the order of preference, with their credentials.
#[derive(Clone)]
pub struct Indexers {
    network: Arc<Network>,
    indexers: Vec<Indexer>,
    signer: Option<AccountSigner>,
    start: Instant,
}

impl Indexers {
    /// Takes the indexers of the network file.
    pub fn new(network: Arc<Network>) -> Result<Self> {
        let entries =
            Vec::from_iter(network.get_file().indexers.iter().map(|url| (url.clone(), None)));
        Self::from_urls(network, entries)
    }

    /// Takes the URL of each indexer, with its operator's token if you have that.
    pub fn from_urls(
        network: Arc<Network>,
        entries: Vec<(String, Option<String>)>,
    ) -> Result<Self> {
        ensure!(!entries.is_empty(), "no indexer is named, and the network file lists none");
        let create_indexer = |(url, token): (String, Option<String>)| {
            let partition = Partition::from_url(&url);
            let (client, url) =
                (IndexerClient::for_network(&network, &url, REQUEST_TIMEOUT), redact_url(&url));
            let (mut client, has_token) =
                (client.with_context(|| format!("indexer {url}"))?, token.is_some());
            if let Some(token) = token {
                client.set_credential(Credential::Token(token));
            }
            Ok(Indexer { client, url, partition, has_token })
        };
        let indexers = entries.into_iter().map(create_indexer).collect::<Result<_>>()?;
        Ok(Self { network, indexers, signer: None, start: Instant::now() })
    }

    /// Signs a new query of the account `address` for each request to an indexer without a token.
    #[must_use]
    pub fn with_signer(self, address: Address, signer: Arc<dyn Signer>) -> Self {
        let signer = AccountSigner { network_id: *self.network.get_id(), address, signer };
        Self { signer: Some(signer), ..self }
    }

    async fn authorize_client(&self, index: usize) -> Result<IndexerClient> {
        let Indexer { mut client, has_token, .. } = self.indexers[index].clone();
        if let Some(signer) = self.signer.as_ref().filter(|_| !has_token) {
            let query = signer.sign_query(client.compute_history_scope(), read_unix_time()).await?;
            client.set_history_query(query);
        }
        Ok(client)
    }

    fn add_indexer_context<T>(&self, index: usize, result: Result<T, ClientError>) -> Result<T> {
        result.with_context(|| format!("indexer {} failed", self.indexers[index].url))
    }
}

impl FeedSource for Indexers {
    type Stream = (usize, FeedStream);
    type Error = anyhow::Error;

    fn count_indexers(&self) -> usize {
        self.indexers.len()
    }

    async fn open_stream(&self, index: usize, request: &StreamRequest) -> Result<Self::Stream> {
        let stream = self.authorize_client(index).await?.open_stream(request).await;
        Ok((index, self.add_indexer_context(index, stream)?))
    }

    async fn read_event(&self, (index, stream): &mut Self::Stream) -> Result<Option<FeedEvent>> {
        self.add_indexer_context(*index, stream.read_event().await.map(Some))
    }

    fn is_not_retained(error: &anyhow::Error) -> bool {
        error.downcast_ref().is_some_and(ClientError::is_not_retained)
    }

    fn get_time(&self) -> Duration {
        self.start.elapsed()
    }

    fn get_unix_time(&self) -> Duration {
        read_unix_time()
    }

    async fn sleep_until(&self, time: Duration) {
        tokio::time::sleep_until(self.start + time).await;
    }
}

impl IndexerSource for Indexers {
    fn get_network(&self) -> &Network {
        &self.network
    }

    fn list_partitions(&self) -> Vec<Partition> {
        self.indexers.iter().map(|indexer| indexer.partition).collect()
    }

    fn select_indexers(&self, indexes: &[usize]) -> Self {
        let indexers = indexes.iter().map(|index| self.indexers[*index].clone()).collect();
        Self { indexers, ..self.clone() }
    }

    async fn fetch_key_changes(&self) {
        quorumpay_client::fetch_key_changes(&self.network).await;
    }

    async fn read_counts(&self, index: usize, address: &str) -> Result<AccountCounts> {
        self.add_indexer_context(
            index,
            self.authorize_client(index).await?.read_counts(address).await,
        )
    }

    async fn read_history(
        &self,
        index: usize,
        address: &str,
        cursor: Option<&str>,
    ) -> Result<HistoryPage> {
        let client = self.authorize_client(index).await?;
        self.add_indexer_context(
            index,
            client.read_certified_history(address, cursor, MAX_PAGE_LENGTH).await,
        )
    }

    async fn search_payments(
        &self,
        index: usize,
        address: &str,
        filter: &SearchFilter,
        cursor: Option<&str>,
    ) -> Result<HistoryPage> {
        let client = self.authorize_client(index).await?;
        self.add_indexer_context(index, client.search_payments(address, filter, cursor).await)
    }

    async fn read_totals(
        &self,
        index: usize,
        address: &str,
        dates: &DateRange,
        cursor: Option<&str>,
    ) -> Result<TotalsPage> {
        let client = self.authorize_client(index).await?;
        self.add_indexer_context(index, client.read_totals(address, dates, cursor).await)
    }

    fn report_invalid(&self, index: usize, cause: impl Display) -> anyhow::Error {
        anyhow!("indexer {} failed: {cause}", self.indexers[index].url)
    }
}
