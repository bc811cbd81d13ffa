//! Fetches the certificates of an account's earlier transfers from an indexer.

use std::time::Duration;

use anyhow::{Context, ensure};
use futures::future::join_all;
use quorumpay_indexer::{ClientError, Credential, IndexerClient};
use quorumpay_protocol::{Certificate, Network, Sequence, Slot, access::QueryScope};
use quorumpay_service::Clock;
use tokio::time::{Instant, sleep};

use crate::signer::AccountSigner;

/// It includes the waits for the indexer's rate limit.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(15);
/// Three times the target for an indexer's lag at the peak rate.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(3);
/// The interval at which an indexer polls its sources.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns the unverified certificates at `sequences` from the first indexer that has them all, or none.
pub(crate) async fn search_indexers(
    network: &Network,
    signer: &AccountSigner,
    sequences: &[u64],
) -> Vec<Certificate> {
    for url in &network.get_file().indexers {
        if let Ok(mut client) = HistoryClient::new(network, signer, url)
            && let Ok(results) = client.fetch_certificates(sequences).await
            && let Ok(Some(certificates)) = results.into_iter().collect()
        {
            return certificates;
        }
    }
    Vec::new()
}

pub(crate) struct HistoryClient<'a> {
    network: &'a Network,
    signer: &'a AccountSigner,
    client: IndexerClient,
}

impl<'a> HistoryClient<'a> {
    pub fn new(network: &'a Network, signer: &'a AccountSigner, url: &str) -> anyhow::Result<Self> {
        Ok(Self { network, signer, client: IndexerClient::new(url, REQUEST_TIMEOUT)? })
    }

    /// Returns an unverified certificate for the account's slot at each of `sequences`, or `None` if
    /// the indexer does not retain that slot.
    pub async fn fetch_certificates(
        &mut self,
        sequences: &[u64],
    ) -> anyhow::Result<Vec<anyhow::Result<Option<Certificate>>>> {
        let query = self.signer.sign_query(QueryScope::History, Clock::new().now()).await?;
        self.client.set_credential(Credential::Query(query));
        Ok(join_all(sequences.iter().map(|sequence| self.fetch_certificate(*sequence))).await)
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
