//! The async interface of a wallet.

use quorumpay_client::Client;
use quorumpay_protocol::Certificate;
use tokio::{
    sync::{mpsc, oneshot, watch},
    task::JoinHandle,
};

use crate::{
    Payment, Progress, Receipt, RestorePolicy, RestoreState, Store, WalletError, WalletMachine,
    pending_payment::{PendingPayment, ProgressReceiver, get_stop_reason},
    worker::{Call, Command, MAX_STEP_COMMANDS, Worker},
};

/// A running wallet. Share it with an `Arc`: concurrent payments leave together as one transfer.
///
/// The wallet retries until the network answers, so its methods have no timeout of their own.
/// Dropping a future is safe and cancels nothing: a queued payment is made, after a restart too.
pub struct Wallet {
    calls: mpsc::Sender<Call>,
    progress: ProgressReceiver,
    worker: JoinHandle<()>,
    validator_count: usize,
}

impl Wallet {
    /// Runs `machine` on the current Tokio runtime, beginning with its unfinished payments.
    pub fn start(machine: WalletMachine<impl Store>, client: Client) -> Self {
        let validator_count = machine.get_network().get_committee().get_size();
        let (progress_sender, progress) = watch::channel(Ok(machine.get_progress()));
        let (calls, call_receiver) = mpsc::channel(MAX_STEP_COMMANDS);
        let worker = tokio::spawn(Worker::new(machine, progress_sender).run(client, call_receiver));
        Self { calls, progress, worker, validator_count }
    }

    /// Makes `payment` unless its key is used, and returns the receipt once it is final.
    pub async fn pay(&self, payment: Payment) -> Result<Receipt, WalletError> {
        self.enqueue(vec![payment]).await?.remove(0).wait_for_receipt().await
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
            .wait_for_progress(|progress| progress.is_state_queryed || !is_usable(progress))
            .await?;
        Some(progress).filter(is_usable).ok_or(WalletError::NeedsRestore)
    }

    /// Makes an imported key or an outdated copy usable: it finds the account's sequence, and
    /// completes the pending transfer if a validator holds one.
    pub async fn restore(&self, policy: RestorePolicy) -> Result<Progress, WalletError> {
        loop {
            self.send_command(Command::Restore(policy)).await?;
            let progress = self.wait_for_progress(|progress| match progress.restore {
                RestoreState::NotNeeded => progress.is_state_queryed,
                RestoreState::Running(_) => false,
                RestoreState::Needed | RestoreState::Unconfirmed { .. } => true,
            });
            let progress = progress.await?;
            match progress.restore {
                RestoreState::NotNeeded => return Ok(progress),
                RestoreState::Unconfirmed { reply_count } => {
                    let validator_count = self.validator_count;
                    return Err(WalletError::RestoreUnconfirmed { reply_count, validator_count });
                }
                // The state query has only just shown that this copy is outdated.
                RestoreState::Needed | RestoreState::Running(_) => {}
            }
        }
    }

    /// Stores the certificate of a payment to this account, and waits until a quorum of validators
    /// has acknowledged it.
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
