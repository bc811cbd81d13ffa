//! Fetches the certificates of an account's earlier transfers from an indexer.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{StreamExt, TryFutureExt, stream::FuturesUnordered};
use quorumpay_http::redact_url;
use quorumpay_indexer_client::{ClientError, IndexerClient};
use quorumpay_protocol::{Certificate, Network, Sequence, Slot};
use quorumpay_service::Clock;
use tokio::time::{Instant, sleep};

use crate::{RequestError, fetch_network_time, join_with_slow_start, signer::AccountSigner};

/// For an import, without progress. It includes the waits for the indexer's rate limit.
pub(crate) const IMPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// Likewise for a lookup. A wallet's four attempts fit in the default `--timeout`.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(4);
/// Three times the target for an indexer's lag at the peak rate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval at which an indexer polls its sources.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the certificates of a prefix of `sequences`, from the fastest indexer that has the first. The
/// result is empty only if every indexer has answered that it does not retain it.
pub(crate) async fn search_indexers(
    network: &Network,
    signer: &AccountSigner,
    sequences: &[u64],
) -> Result<Vec<Certificate>, RequestError> {
    let urls = network.list_indexers(&signer.address);
    let mut searches = FuturesUnordered::from_iter(urls.iter().map(|url| {
        search_indexer(network, signer, url, sequences).map_err(move |error| {
            let url = redact_url(url);
            RequestError::new("unreachable", format_args!("indexer {url} failed: {error:#}"))
        })
    }));
    let mut result = Ok(Vec::new());
    while let Some(search) = searches.next().await {
        match search {
            Ok(certificates) if certificates.is_empty() => {}
            Ok(certificates) => return Ok(certificates),
            Err(error) => result = Err(error),
        }
    }
    result
}

async fn search_indexer(
    network: &Network,
    signer: &AccountSigner,
    url: &str,
    sequences: &[u64],
) -> anyhow::Result<Vec<Certificate>> {
    let mut client = HistoryClient::new(network, signer, url, LOOKUP_TIMEOUT)?;
    let mut results = client.fetch_certificates(sequences).await?.into_iter();
    let Some(first) = results.next().transpose()?.flatten() else { return Ok(Vec::new()) };
    // Otherwise a fast forgery would hide the other indexers' answers.
    first.verify(network)?;
    Ok([first].into_iter().chain(results.map_while(|result| result.ok()?)).collect())
}

pub(crate) struct HistoryClient<'a> {
    network: &'a Network,
    signer: &'a AccountSigner,
    client: IndexerClient,
    /// The validators' Unix time, and when it was read, if the indexer has refused the local clock's.
    validator_time: Option<(Duration, Instant)>,
}

impl<'a> HistoryClient<'a> {
    pub fn new(
        network: &'a Network,
        signer: &'a AccountSigner,
        url: &str,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            network,
            signer,
            client: IndexerClient::for_network(network, url, timeout)?,
            validator_time: None,
        })
    }

    /// Returns an unverified certificate for the account's slot at each of `sequences`, or `None` if
    /// the indexer does not retain that slot. After an error, the last results may be missing.
    pub async fn fetch_certificates(
        &mut self,
        sequences: &[u64],
    ) -> anyhow::Result<Vec<anyhow::Result<Option<Certificate>>>> {
        let results = self.fetch_with_new_credential(sequences).await?;
        let is_unauthorized =
            (results.iter().filter_map(|result| result.as_ref().err()?.downcast_ref()))
                .any(|error| matches!(error, &ClientError::Problem { status: 401, .. }));
        if is_unauthorized && let Some(time) = fetch_network_time(self.network).await {
            self.validator_time = Some((time, Instant::now()));
            return self.fetch_with_new_credential(sequences).await;
        }
        Ok(results)
    }

    async fn fetch_with_new_credential(
        &mut self,
        sequences: &[u64],
    ) -> anyhow::Result<Vec<anyhow::Result<Option<Certificate>>>> {
        let now = (self.validator_time)
            .map_or_else(|| Clock::new().now(), |(time, start)| time + start.elapsed());
        let query = self.signer.sign_query(self.client.compute_history_scope(), now).await?;
        self.client.set_history_query(query);
        let requests = Vec::from_iter(sequences.iter().map(|each| self.fetch_certificate(*each)));
        let start = Instant::now();
        Ok(join_with_slow_start(&mut requests.into_iter(), || start.elapsed(), Result::is_err)
            .await)
    }

    async fn fetch_certificate(&self, sequence: u64) -> anyhow::Result<Option<Certificate>> {
        let slot = Slot { sender: self.signer.address, sequence: Sequence(sequence) };
        let address = self.network.format_address(&slot.sender);
        let deadline = Instant::now() + CATCH_UP_TIMEOUT;
        let transfer = loop {
            match self.client.read_transfer(&address, sequence).await {
                Err(ClientError::Problem { status: 404, .. }) if Instant::now() < deadline => {
                    sleep(POLL_INTERVAL).await;
                }
                Err(ClientError::Problem { status: 410, .. }) => return Ok(None),
                result => break result?,
            }
        };
        let certificate = transfer.certificate.context("the response has no certificate")?;
        let certificate = certificate.parse(self.network)?;
        ensure!(
            *certificate.transfer.get_slot() == slot,
            "the certificate is not for sequence {sequence} of the account"
        );
        Ok(Some(certificate))
    }
}
