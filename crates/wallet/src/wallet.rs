//! The async interface of a wallet.

use std::{sync::Arc, time::Duration};

use quorumpay_client::Client;
use quorumpay_protocol::{Certificate, Network, SigningKey};
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinHandle,
    time::{Instant, timeout_at},
};

use crate::{
    IdempotencyKey, Payment, Progress, Receipt, RestorePolicy, RestoreState, Store, WalletError,
    WalletMachine,
    history_client::HistoryClient,
    pending_payment::{PendingPayment, ProgressReceiver, get_stop_reason},
    worker::{Call, Command, MAX_STEP_COMMANDS, Worker},
};

/// Concurrent lookups, and one commit: at a round trip of 80 ms, an indexer's default rate limit.
const IMPORT_BATCH_LENGTH: usize = 32;

/// A running wallet. Share it with an `Arc`: concurrent payments leave together as one transfer.
///
/// The wallet retries until the network answers, through other gateways and then directly. Only
/// [`Self::pay_with_timeout`] has a timeout of its own.
/// Dropping a future is safe and cancels nothing: a queued payment is made, after a restart too.
pub struct Wallet {
    calls: mpsc::Sender<Call>,
    progress: ProgressReceiver,
    worker: JoinHandle<()>,
    network: Arc<Network>,
    /// Signs the queries to indexers.
    key: SigningKey,
}

impl Wallet {
    /// Runs `machine` on the current Tokio runtime, beginning with its unfinished payments.
    pub fn start(machine: WalletMachine<impl Store>, client: Client) -> Self {
        let (network, key) = (machine.get_network().clone(), machine.get_key().clone());
        let (progress_sender, progress) = watch::channel(Ok(machine.get_progress()));
        let (calls, call_receiver) = mpsc::channel(MAX_STEP_COMMANDS);
        let worker = tokio::spawn(Worker::new(machine, progress_sender).run(client, call_receiver));
        Self { calls, progress, worker, network, key }
    }

    /// Makes `payment` unless its key is used, and returns the receipt once it is final. The payment
    /// never expires, even if the caller stops waiting.
    pub async fn pay(&self, payment: Payment) -> Result<Receipt, WalletError> {
        self.enqueue(vec![payment]).await?.remove(0).wait_for_receipt().await
    }

    /// Like [`Self::pay`], but returns after `timeout`: with [`WalletError::NotSent`] if the payment
    /// will not be made, or with [`WalletError::Timeout`] if it is signed or was durably queued before.
    pub async fn pay_with_timeout(
        &self,
        payment: Payment,
        timeout: Duration,
    ) -> Result<Receipt, WalletError> {
        let Some(deadline) = Instant::now().checked_add(timeout) else {
            return self.pay(payment).await;
        };
        let mut pending =
            self.send_command(Command::EnqueueWithDeadline(payment, deadline)).await?.remove(0);
        if let Ok(result) = timeout_at(deadline, &mut pending.result).await {
            return result.map_err(|_| get_stop_reason(&self.progress))?;
        }
        // Any step after the deadline ends the payment if it is unsigned.
        self.enqueue(Vec::new()).await?;
        pending
            .result
            .try_recv()
            .unwrap_or_else(|_| Err(WalletError::Timeout(self.get_progress()?.obstacle)))
    }

    /// Permits the payments with `keys`, which have failed with [`WalletError::PossibleRepeat`], until
    /// the wallet is closed. It needs the user's explicit confirmation.
    pub async fn confirm_repeats(&self, keys: Vec<IdempotencyKey>) -> Result<(), WalletError> {
        self.send_command(Command::ConfirmRepeats(keys)).await.map(drop)
    }

    /// Queues all of `payments` or none, in one commit, and returns a handle for each.
    pub async fn enqueue(
        &self,
        payments: Vec<Payment>,
    ) -> Result<Vec<PendingPayment>, WalletError> {
        self.send_command(Command::Enqueue(payments)).await
    }

    /// Waits until no payment is unfinished and the proven balance is fresh.
    pub async fn synchronize(&self) -> Result<Progress, WalletError> {
        self.wait_for_progress(|progress| progress.unfinished_count == 0).await?;
        self.send_command(Command::QueryState).await?;
        let is_usable = |progress: &Progress| progress.restore == RestoreState::NotNeeded;
        let progress = self
            .wait_for_progress(|progress| progress.is_state_queried || !is_usable(progress))
            .await?;
        Some(progress).filter(is_usable).ok_or(WalletError::NeedsRestore)
    }

    /// Makes an imported key or an outdated copy usable: [`Self::restore_sequence`], and then
    /// [`Self::import_history`] from the indexers of the network file. If those fail, the result has a
    /// [`Progress::missing_transfer_count`].
    pub async fn restore(&self, policy: RestorePolicy) -> Result<Progress, WalletError> {
        self.restore_sequence(policy).await?;
        match self.import_history(&self.network.get_file().indexers).await {
            Ok(()) | Err(WalletError::HistoryUnavailable(_)) => self.get_progress(),
            Err(error) => Err(error),
        }
    }

    /// Imports the missing transfers from the indexers at `urls`, and keeps a partial result. It
    /// fails if each indexer has failed or timed out.
    pub async fn import_history(&self, urls: &[String]) -> Result<(), WalletError> {
        let mut failures = Vec::new();
        for url in urls {
            if let Err(error) = self.import_from_indexer(url).await {
                failures.push(format!("indexer {url} failed: {error:#}"));
            }
        }
        let cause =
            if urls.is_empty() { "no indexer is listed".into() } else { failures.join("; ") };
        let is_complete = self.get_progress()?.missing_transfer_count == 0;
        is_complete.then_some(()).ok_or(WalletError::HistoryUnavailable(cause))
    }

    /// Forgets the missing transfers, so that a payment that repeats one of theirs is made. It needs
    /// the user's explicit confirmation.
    pub async fn accept_missing_history(&self) -> Result<(), WalletError> {
        self.send_command(Command::AcceptMissingHistory).await.map(drop)
    }

    /// Finds the account's sequence, and completes the pending transfer if a validator holds one.
    pub async fn restore_sequence(&self, policy: RestorePolicy) -> Result<Progress, WalletError> {
        loop {
            self.send_command(Command::Restore(policy)).await?;
            let progress = self.wait_for_progress(|progress| match progress.restore {
                RestoreState::NotNeeded => progress.is_state_queried,
                RestoreState::Running(_) => false,
                RestoreState::Needed | RestoreState::Unconfirmed { .. } => true,
            });
            let progress = progress.await?;
            match progress.restore {
                RestoreState::NotNeeded => return Ok(progress),
                RestoreState::Unconfirmed { reply_count } => {
                    let validator_count = self.network.get_committee().get_size();
                    return Err(WalletError::RestoreUnconfirmed { reply_count, validator_count });
                }
                // The state query has only just shown that this copy is outdated.
                RestoreState::Needed | RestoreState::Running(_) => {}
            }
        }
    }

    /// Stores the certificate of a payment to this account, and waits until a quorum of validators
    /// has provably applied it.
    pub async fn receive_certificate(&self, certificate: Certificate) -> Result<(), WalletError> {
        self.send_command(Command::Receive(certificate.into())).await?;
        self.deliver_certificates().await
    }

    /// Waits until a quorum of validators has acknowledged every certificate that the wallet holds.
    /// A running wallet does that by itself; call this before a process exits.
    pub async fn deliver_certificates(&self) -> Result<(), WalletError> {
        self.send_command(Command::Deliver).await?;
        self.wait_for_progress(|progress| progress.undelivered_count == 0).await.map(drop)
    }

    /// Returns the durable state, with the reason for any delay.
    pub fn get_progress(&self) -> Result<Progress, WalletError> {
        self.progress.borrow().clone()
    }

    /// Stops the wallet and waits until its store is closed. Unfinished payments stay queued.
    pub async fn close(self) {
        drop(self.calls);
        // The task fails only by a panic, which the runtime has reported.
        let _ = self.worker.await;
    }

    async fn import_from_indexer(&self, url: &str) -> anyhow::Result<()> {
        let mut client = HistoryClient::new(&self.network, &self.key, url)?;
        loop {
            let missing = self.get_progress()?.missing_sequences;
            let sequences = Vec::from_iter(missing.into_iter().flatten().take(IMPORT_BATCH_LENGTH));
            if sequences.is_empty() {
                return Ok(());
            }
            self.send_command(Command::Import(client.fetch_certificates(&sequences).await?))
                .await?;
        }
    }

    async fn send_command(&self, command: Command) -> Result<Vec<PendingPayment>, WalletError> {
        let (responder, answer) = oneshot::channel();
        self.calls.send((command, responder)).await.map_err(|_| get_stop_reason(&self.progress))?;
        answer.await.map_err(|_| get_stop_reason(&self.progress))?
    }

    async fn wait_for_progress(
        &self,
        is_done: impl Fn(&Progress) -> bool,
    ) -> Result<Progress, WalletError> {
        let mut receiver = self.progress.clone();
        let progress = receiver.wait_for(|progress| progress.as_ref().map_or(true, &is_done)).await;
        progress.map_err(|_| WalletError::Stopped)?.clone()
    }
}
