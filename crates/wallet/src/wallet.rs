//! The async interface of a wallet.

use std::{ops::Deref, sync::Arc, time::Duration};

use quorumpay_client::Client;
use quorumpay_http::redact_url;
use quorumpay_protocol::{Certificate, Network};
use tokio::{
    task::JoinHandle,
    time::{Instant, sleep_until},
};

use crate::{
    AccountKey, Dispatcher, PaymentRequest, Progress, Receipt, RestorePolicy, Signer, Store,
    WalletError, WalletHandle, WalletMachine,
    history_client::{HistoryClient, IMPORT_TIMEOUT, search_indexers},
    query_client::fetch_last_certificate,
    signer::AccountSigner,
    worker::run_worker,
};

/// A running wallet. Share it with an `Arc`: concurrent payments leave together as one transfer.
///
/// The wallet retries until the network answers, through other gateways and then directly. Only
/// [`Self::pay_with_timeout`] has a timeout of its own.
/// Dropping a future is safe and cancels nothing: a queued payment is made, after a restart too.
pub struct Wallet {
    handle: WalletHandle,
    worker: JoinHandle<()>,
    /// The origin of the machine's time.
    start: Instant,
    network: Arc<Network>,
    /// Signs the queries to indexers.
    signer: AccountSigner,
}

impl Deref for Wallet {
    type Target = WalletHandle;

    fn deref(&self) -> &WalletHandle {
        &self.handle
    }
}

impl Wallet {
    /// Runs `machine` on the current Tokio runtime, beginning with its unfinished payments.
    ///
    /// # Panics
    /// If the machine has an [`AccountKey::External`], which needs [`Self::start_with_signer`].
    pub fn start(machine: WalletMachine<impl Store>, client: Client) -> Self {
        let AccountKey::Local(key) = machine.get_key().clone() else {
            panic!("a machine with an external key needs `Wallet::start_with_signer`");
        };
        Self::start_with_signer(machine, client, Arc::new(key))
    }

    /// Like [`Self::start`], for a machine that was opened with an [`AccountKey::External`].
    pub fn start_with_signer(
        machine: WalletMachine<impl Store>,
        client: Client,
        signer: Arc<dyn Signer>,
    ) -> Self {
        let (network, address) = (machine.get_network().clone(), machine.get_address());
        let signer = AccountSigner { network_id: *network.get_id(), address, signer };
        let ((dispatcher, handle), start) = (Dispatcher::new(machine), Instant::now());
        let worker = tokio::spawn(run_worker(dispatcher, client, signer.clone(), start));
        Self { handle, worker, start, network, signer }
    }

    /// Like [`WalletHandle::pay`], but returns after `timeout`: with [`WalletError::NotSent`] if the payment
    /// will not be made, with [`WalletError::Unavailable`] if only this store is known not to make it, or with
    /// [`WalletError::Timeout`] if it is signed, has an expiry or was durably queued before.
    pub async fn pay_with_timeout(
        &self,
        payment: impl Into<PaymentRequest>,
        timeout: Duration,
    ) -> Result<Receipt, WalletError> {
        let Some(deadline) = Instant::now().checked_add(timeout) else {
            return self.pay(payment).await;
        };
        self.pay_with_deadline(payment.into(), deadline - self.start, sleep_until(deadline)).await
    }

    /// Makes an imported key or an outdated copy usable: [`WalletHandle::restore_sequence`], and then
    /// [`Self::import_history`] from the indexers of the network file. If those fail, the result has a
    /// [`Progress::missing_transfer_count`].
    pub async fn restore(&self, policy: RestorePolicy) -> Result<Progress, WalletError> {
        let _refund_guard = self.mark_restoring();
        self.restore_sequence(policy).await?;
        match self.import_history(&self.network.list_indexers(&self.signer.address)).await {
            Ok(()) | Err(WalletError::HistoryUnavailable(_)) => self.get_progress(),
            Err(error) => Err(error),
        }
    }

    /// Imports the missing transfers from the indexers at `urls`, and the account's last one also from
    /// the validators. It keeps a partial result, and fails if a transfer is still missing.
    pub async fn import_history(&self, urls: &[String]) -> Result<(), WalletError> {
        let mut failures = Vec::new();
        for url in urls {
            if let Err(error) = self.import_from_indexer(url).await {
                failures.push(format!("indexer {} failed: {error:#}", redact_url(url)));
            }
        }
        self.import_from_validators().await?;
        let cause =
            if urls.is_empty() { "no indexer is listed".into() } else { failures.join("; ") };
        let is_complete = self.get_progress()?.missing_transfer_count == 0;
        is_complete.then_some(()).ok_or(WalletError::HistoryUnavailable(cause))
    }

    /// Returns the verified certificates of a prefix of the account's `sequences`, from an indexer. The result is
    /// empty if no indexer retains the first.
    pub async fn fetch_certificates(
        &self,
        sequences: &[u64],
    ) -> Result<Vec<Certificate>, WalletError> {
        let mut certificates = search_indexers(&self.network, &self.signer, sequences)
            .await
            .map_err(|error| WalletError::HistoryUnavailable(error.to_string()))?;
        let is_valid = |each: &&Certificate| each.verify(&self.network).is_ok();
        certificates.truncate(certificates.iter().take_while(is_valid).count());
        Ok(certificates)
    }

    /// Stops the wallet and waits until its store is closed. Unfinished payments stay queued.
    pub async fn close(self) {
        drop(self.handle);
        // The task fails only by a panic, which the runtime has reported.
        let _ = self.worker.await;
    }

    /// A gateway's reply to a state query has no certificate, so the last transfer can be missing too.
    async fn import_from_validators(&self) -> Result<(), WalletError> {
        let Progress { next_sequence, missing_sequences, .. } = self.get_progress()?;
        if let Some(last) = next_sequence.get_previous()
            && missing_sequences.last().is_some_and(|range| range.contains(&last.0))
            && let Some(found) = fetch_last_certificate(&self.network, &self.signer, last).await
        {
            self.import_certificates(vec![found]).await?;
        }
        Ok(())
    }

    async fn import_from_indexer(&self, url: &str) -> anyhow::Result<()> {
        let mut client = HistoryClient::new(&self.network, &self.signer, url, IMPORT_TIMEOUT)?;
        for sequences in self.get_progress()?.into_missing_batches() {
            let results = client.fetch_certificates(&sequences).await?;
            let certificates = results.iter().flatten().flatten().cloned().collect();
            self.import_certificates(certificates).await?;
            results.into_iter().try_for_each(|result| result.map(drop))?;
        }
        let missing_count = self.get_progress()?.missing_transfer_count;
        anyhow::ensure!(missing_count == 0, "it does not retain {missing_count} of the transfers");
        Ok(())
    }
}
