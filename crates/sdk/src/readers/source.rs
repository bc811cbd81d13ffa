//! A reader's requests to indexers, through the host.

use std::{fmt::Display, sync::Arc, time::Duration};

use quorumpay_indexer_client::{
    Credential, FeedSource, IndexerSource,
    filter::{DateRange, QueryParameters, SearchFilter},
    schema::{AccountCounts, FeedEvent, HistoryPage, MAX_PAGE_LENGTH, StreamRequest, TotalsPage},
};
use quorumpay_protocol::{Address, Network, Partition, access::QueryScope};
use quorumpay_wallet_core::{RequestError, sign_account_query};
use serde::de::DeserializeOwned;

use super::stream::EventStream;
use crate::{
    client::{Client, MAX_RESPONSE_BYTES, NOT_RETAINED},
    link::Link,
    transport::{Signer, Transport},
};

/// An indexer's own limit refills within a second.
const RATE_LIMIT_DELAY: Duration = Duration::from_millis(250);

pub struct HostIndexers {
    client: Arc<Client>,
    /// Selects the gateways.
    address: Address,
    links: Vec<(String, Link)>,
    signer: Option<Signer>,
    token: Option<String>,
}

impl HostIndexers {
    pub fn new(
        client: Arc<Client>,
        address: Address,
        urls: Vec<String>,
        signer: Option<Signer>,
        token: Option<String>,
    ) -> Self {
        let links = urls.into_iter().map(|url| (url, Link::new())).collect();
        Self { client, address, links, signer, token }
    }

    fn build_transport(&self, index: usize) -> Transport<'_> {
        let ((url, link), Client { host, network, timeout, .. }) =
            (&self.links[index], &*self.client);
        let (timeout, max_extra_bytes) = (*timeout, MAX_RESPONSE_BYTES);
        Transport { link, host, network, url, timeout, max_extra_bytes, protocol_version: None }
    }

    /// A query for the history is never signed for a server's clock, which could make it last.
    async fn build_credential(&self, index: usize) -> Result<Option<String>, RequestError> {
        let credential = match (&self.token, &self.signer) {
            (Some(token), _) => Credential::Token(token.clone()),
            (None, Some(signer)) => {
                let (network_id, time) =
                    (self.client.network.get_id(), self.client.host.get_unix_time());
                let sign = |digest| signer.sign_digest(digest);
                let audience = self.build_transport(index).parse_url()?.compute_audience();
                let scope = QueryScope::HistoryAt(audience);
                let query = sign_account_query(network_id, self.address, scope, time, sign);
                Credential::BoundQuery(query.await?, audience)
            }
            (None, None) => return Ok(None),
        };
        Ok(Some(credential.to_string()))
    }

    /// Repeats the request after a rate limit, within the client's timeout.
    async fn get_json<T: DeserializeOwned>(
        &self,
        index: usize,
        path: &str,
    ) -> Result<T, RequestError> {
        let (transport, credential) =
            (self.build_transport(index), self.build_credential(index).await?);
        let deadline = self.get_time() + transport.timeout;
        loop {
            match transport.get_json_with_credential(path, credential.clone()).await {
                Err(error) if error.code == "rate_limited" && self.get_time() < deadline => {}
                result => return result,
            }
            self.sleep_until(self.get_time() + RATE_LIMIT_DELAY).await;
        }
    }
}

impl FeedSource for HostIndexers {
    type Stream = (usize, EventStream);
    type Error = RequestError;

    fn count_indexers(&self) -> usize {
        self.links.len()
    }

    async fn open_stream(
        &self,
        index: usize,
        request: &StreamRequest,
    ) -> Result<Self::Stream, RequestError> {
        let credential = self.build_credential(index).await?;
        Ok((index, EventStream::open(self.build_transport(index), request, credential).await?))
    }

    async fn read_event(
        &self,
        (index, stream): &mut Self::Stream,
    ) -> Result<Option<FeedEvent>, RequestError> {
        stream.read_event(self.build_transport(*index)).await
    }

    fn is_not_retained(error: &RequestError) -> bool {
        error.code == NOT_RETAINED
    }

    fn get_time(&self) -> Duration {
        self.client.host.get_time()
    }

    fn get_unix_time(&self) -> Duration {
        self.client.host.get_unix_time()
    }

    async fn sleep_until(&self, time: Duration) {
        self.client.host.sleep_until(time).await;
    }
}

impl IndexerSource for HostIndexers {
    fn get_network(&self) -> &Network {
        &self.client.network
    }

    fn list_partitions(&self) -> Vec<Partition> {
        self.links.iter().map(|(url, _)| Partition::from_url(url)).collect()
    }

    fn select_indexers(&self, indexes: &[usize]) -> Self {
        let urls = indexes.iter().map(|index| self.links[*index].0.clone()).collect();
        Self::new(self.client.clone(), self.address, urls, self.signer.clone(), self.token.clone())
    }

    async fn fetch_key_changes(&self) {
        self.client.fetch_new_key_changes(self.address).await;
    }

    async fn read_counts(
        &self,
        index: usize,
        address: &str,
    ) -> Result<AccountCounts, RequestError> {
        self.get_json(index, &format!("accounts/{address}/counts")).await
    }

    async fn read_history(
        &self,
        index: usize,
        address: &str,
        cursor: Option<&str>,
    ) -> Result<HistoryPage, RequestError> {
        let mut path =
            format!("accounts/{address}/history?certificates=true&limit={MAX_PAGE_LENGTH}");
        if let Some(cursor) = cursor {
            path += "&cursor=";
            path.extend(form_urlencoded::byte_serialize(cursor.as_bytes()));
        }
        self.get_json(index, &path).await
    }

    async fn search_payments(
        &self,
        index: usize,
        address: &str,
        filter: &SearchFilter,
        cursor: Option<&str>,
    ) -> Result<HistoryPage, RequestError> {
        self.get_json(index, &format_path(address, "search", filter.list_parameters(cursor))).await
    }

    async fn read_totals(
        &self,
        index: usize,
        address: &str,
        dates: &DateRange,
        cursor: Option<&str>,
    ) -> Result<TotalsPage, RequestError> {
        self.get_json(index, &format_path(address, "totals", dates.list_parameters(cursor))).await
    }

    fn report_invalid(&self, index: usize, cause: impl Display) -> RequestError {
        self.build_transport(index).report_invalid(cause)
    }
}

fn format_path(address: &str, route: &str, parameters: QueryParameters) -> String {
    let query = form_urlencoded::Serializer::new(String::new()).extend_pairs(parameters).finish();
    format!("accounts/{address}/{route}?{query}")
}
