//! The calls of a running wallet.

use std::time::Duration;

use quorumpay_protocol::{
    Address, Amount, Certificate, CertificateFile, Sequence, Slot, preflight::VerifiedPreflight,
};
use tokio::sync::{mpsc, oneshot, watch};

use crate::{
    FailedPayment, IdempotencyKey, Payment, PaymentQuote, PaymentRequest, Progress, Receipt,
    Refund, RestorePolicy, RestoreState, StoredTransfer, UnfinishedPayment, WalletError,
    dispatcher::{Call, Command},
    pending_payment::{PendingPayment, ProgressReceiver, get_stop_reason},
};

/// Sends calls to a [`Dispatcher`](crate::Dispatcher). Dropping a future is safe and cancels nothing.
pub struct WalletHandle {
    pub(crate) calls: mpsc::Sender<Call>,
    pub(crate) progress: ProgressReceiver,
    pub(crate) validator_count: usize,
    /// Each running restore holds a receiver.
    pub(crate) restores: watch::Sender<()>,
}

impl WalletHandle {
    /// Makes `payment` unless its key is used, and returns the receipt once it is final. The wallet
    /// keeps the payment until then or until its expiry, even if the caller stops waiting.
    pub async fn pay(&self, payment: impl Into<PaymentRequest>) -> Result<Receipt, WalletError> {
        self.enqueue_requests(vec![payment.into()]).await?.remove(0).wait_for_receipt().await
    }

    /// Like [`Self::pay`], but returns after `timer`, which must end when the machine's time has
    /// reached `deadline`: with [`WalletError::NotSent`], [`WalletError::Unavailable`] or
    /// [`WalletError::Timeout`]. A payment with an expiry is stored at once, and so gets only the last.
    #[doc(hidden)]
    pub async fn pay_with_deadline(
        &self,
        request: PaymentRequest,
        deadline: Duration,
        timer: impl Future<Output = ()>,
    ) -> Result<Receipt, WalletError> {
        let command = match request.expires_at {
            Some(_) => Command::Enqueue(vec![request]),
            None => Command::EnqueueWithDeadline(request.payment, deadline),
        };
        let mut pending = self.send_command(command).await?.remove(0);
        tokio::select! {
            biased;
            result = &mut pending.result => return result.map_err(|_| get_stop_reason(&self.progress))?,
            () = timer => {}
        }
        // Any step after the deadline ends the payment if it is unsigned.
        self.enqueue(Vec::new()).await?;
        pending
            .result
            .try_recv()
            .unwrap_or_else(|_| Err(WalletError::Timeout(self.get_progress()?.obstacle)))
    }

    /// Like [`Self::pay`], but fails with [`WalletError::RefundExceeded`] if this store's refunds of the
    /// original payment would exceed it. Its key counts as unconfirmed during a restore, which may import further refunds.
    pub async fn refund(&self, refund: Refund) -> Result<Receipt, WalletError> {
        let is_restoring = self.restores.receiver_count() > 0;
        self.send_command(Command::Refund { refund: refund.into(), is_restoring })
            .await?
            .remove(0)
            .wait_for_receipt()
            .await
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
        self.enqueue_requests(payments.into_iter().map(Into::into).collect()).await
    }

    /// Like [`Self::enqueue`], for payments that may expire. A repeat keeps the earliest expiry.
    pub async fn enqueue_requests(
        &self,
        requests: Vec<PaymentRequest>,
    ) -> Result<Vec<PendingPayment>, WalletError> {
        self.send_command(Command::Enqueue(requests)).await
    }

    /// Returns the payments that the wallet holds, in the order in which it will make them. From then on, repeating
    /// a [`WalletError::Blocked`] one does not make it, so that the list is safe to pass to [`Self::enqueue`].
    pub async fn list_unfinished(&self) -> Result<Vec<UnfinishedPayment>, WalletError> {
        let (responder, payments) = oneshot::channel();
        self.send_command(Command::ListUnfinished(responder)).await?;
        payments.await.map_err(|_| get_stop_reason(&self.progress))
    }

    /// Returns the stored payments that have failed, oldest first, whether or not a call has returned that.
    /// Each stays until [`Self::forget_failed`], or until another payment with its key is stored.
    pub async fn list_failed(&self) -> Result<Vec<FailedPayment>, WalletError> {
        let (responder, payments) = oneshot::channel();
        self.send_command(Command::ListFailed(responder)).await?;
        payments.await.map_err(|_| get_stop_reason(&self.progress))
    }

    /// Like [`WalletMachine::read_transfer`](crate::WalletMachine::read_transfer).
    pub async fn read_transfer(
        &self,
        sequence: Sequence,
    ) -> Result<Option<StoredTransfer>, WalletError> {
        let (responder, transfer) = oneshot::channel();
        self.send_command(Command::ReadTransfer(sequence, responder)).await?;
        transfer.await.map_err(|_| get_stop_reason(&self.progress))
    }

    /// Durably removes the payments with `keys` from [`Self::list_failed`].
    pub async fn forget_failed(&self, keys: Vec<IdempotencyKey>) -> Result<(), WalletError> {
        self.send_command(Command::ForgetFailed(keys)).await.map(drop)
    }

    /// Durably drops the payments with `keys` and frees those keys. Whatever it returns, the wallet sends none
    /// of them again. It fails with [`WalletError::AlreadySigned`] if one is final, or becomes final despite its
    /// revocation. After dropping a payment that an unknown transfer may have made, it fails with
    /// [`WalletError::Indeterminate`]. For an unused key that another copy may have paid, it fails with
    /// [`WalletError::UnknownKey`].
    ///
    /// It first waits for a check for such transfers, unless one has succeeded since the opening, and until the
    /// slot of a signed payment is closed. The payments stay queued until then. If no quorum answers, it fails with
    /// [`WalletError::CancellationUnconfirmed`], and the wallet completes the cancellation later, after a
    /// restart too.
    pub async fn cancel_payments(&self, keys: Vec<IdempotencyKey>) -> Result<(), WalletError> {
        self.send_command(Command::Cancel(keys)).await.map(drop)
    }

    /// Waits until no payment is unfinished and the proven balance is fresh.
    pub async fn synchronize(&self) -> Result<Progress, WalletError> {
        self.wait_for_progress(|progress| {
            progress.unfinished_count == 0 || progress.restore.is_stopped()
        })
        .await?;
        self.send_command(Command::QueryState).await?;
        let progress = self.wait_for_state_query().await?;
        match progress.restore.is_stopped() {
            true => Err(progress.get_restore_error()),
            false => Ok(progress),
        }
    }

    /// Runs the preflight of a payment to `recipient` in advance, as while the user enters its amount. It signs no
    /// transfer, and binds the wallet to nothing.
    pub async fn prepare_payment(&self, recipient: Address) -> Result<PaymentQuote, WalletError> {
        let (responder, fee) = oneshot::channel();
        self.send_command(Command::Prepare(recipient, responder)).await?;
        let progress = self.wait_for_state_query().await?;
        if progress.restore.is_stopped() {
            return Err(progress.get_restore_error());
        }
        let opening_fee = fee.await.map_err(|_| get_stop_reason(&self.progress))?;
        Ok(PaymentQuote { opening_fee, proven_balance: progress.proven_balance })
    }

    /// Like [`WalletMachine::extend_fee_quote`](crate::WalletMachine::extend_fee_quote). Also returns the fee for one opening.
    pub async fn extend_fee_quote(
        &self,
        read: VerifiedPreflight,
    ) -> Result<(Vec<Address>, Amount), WalletError> {
        let (responder, quote) = oneshot::channel();
        self.send_command(Command::ExtendFeeQuote(read, responder)).await?;
        quote.await.map_err(|_| get_stop_reason(&self.progress))
    }

    /// Durably records that the application has reported the results of the payments with `keys`.
    pub async fn mark_reported(&self, keys: Vec<IdempotencyKey>) -> Result<(), WalletError> {
        self.send_command(Command::MarkReported(keys)).await.map(drop)
    }

    /// Records the outputs of those certificates that are among [`Progress::missing_sequences`].
    pub async fn import_certificates(
        &self,
        certificates: Vec<Certificate>,
    ) -> Result<(), WalletError> {
        self.send_command(Command::Import(certificates)).await.map(drop)
    }

    /// Forgets the missing transfers, so that a payment that repeats one of theirs is made. It needs
    /// the user's explicit confirmation.
    pub async fn accept_missing_history(&self) -> Result<(), WalletError> {
        self.send_command(Command::AcceptMissingHistory).await.map(drop)
    }

    /// Voids the confirmation of each new [`Self::refund`] until the result is dropped. Hold it during a restore and its import of the history.
    #[must_use]
    pub fn mark_restoring(&self) -> impl Send + use<> {
        self.restores.subscribe()
    }

    /// Finds the account's sequence, and completes the pending transfer if a validator holds one.
    pub async fn restore_sequence(&self, policy: RestorePolicy) -> Result<Progress, WalletError> {
        loop {
            self.send_command(Command::Restore(policy)).await?;
            let progress = self.wait_for_state_query().await?;
            match progress.restore {
                RestoreState::NotNeeded => return Ok(progress),
                RestoreState::Unconfirmed { reply_count } => {
                    let validator_count = self.validator_count;
                    return Err(WalletError::RestoreUnconfirmed { reply_count, validator_count });
                }
                RestoreState::Needed if progress.account_lock.is_some() => {
                    return Err(progress.get_restore_error());
                }
                // The state query has only just shown that this copy is outdated.
                RestoreState::Needed | RestoreState::Running(_) => {}
            }
        }
    }

    /// Stores the certificate of a payment to this account, and waits until a quorum of validators
    /// has provably applied it.
    pub async fn receive_certificate(
        &self,
        certificate: impl Into<CertificateFile>,
    ) -> Result<(), WalletError> {
        let certificate = Box::new(certificate.into());
        let slot = *certificate.get_slot();
        self.send_command(Command::Receive(certificate)).await?;
        self.wait_for_delivery(&[slot]).await
    }

    /// Waits until a quorum of validators has acknowledged every certificate that the wallet holds now.
    /// A running wallet does that by itself; call this before a process exits.
    pub async fn deliver_certificates(&self) -> Result<(), WalletError> {
        self.send_command(Command::Deliver).await?;
        self.wait_for_delivery(&self.get_progress()?.undelivered_slots).await
    }

    async fn wait_for_delivery(&self, slots: &[Slot]) -> Result<(), WalletError> {
        let is_delivered = |progress: &Progress| {
            !progress.undelivered_slots.iter().any(|slot| slots.contains(slot))
        };
        self.wait_for_progress(is_delivered).await.map(drop)
    }

    /// Returns the durable state, with the reason for any delay.
    pub fn get_progress(&self) -> Result<Progress, WalletError> {
        self.progress.borrow().clone()
    }

    /// Waits until the wallet has stopped, as it does when its store fails.
    pub async fn wait_until_stopped(&self) {
        self.calls.closed().await;
    }

    async fn send_command(&self, command: Command) -> Result<Vec<PendingPayment>, WalletError> {
        let (responder, answer) = oneshot::channel();
        self.calls.send((command, responder)).await.map_err(|_| get_stop_reason(&self.progress))?;
        answer.await.map_err(|_| get_stop_reason(&self.progress))?
    }

    /// Also waits for a running restore, and returns at once if the wallet needs one.
    async fn wait_for_state_query(&self) -> Result<Progress, WalletError> {
        let request_count = self.get_progress()?.query_request_count;
        self.wait_for_progress(|progress| match progress.restore {
            RestoreState::NotNeeded => progress.answered_query_count >= request_count,
            restore => restore.is_stopped(),
        })
        .await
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
