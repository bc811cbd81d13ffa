//! The handle through which a caller waits for a payment's result.

use tokio::sync::{oneshot, watch};

use crate::{Progress, Receipt, WalletError};

pub(crate) type ProgressReceiver = watch::Receiver<Result<Progress, WalletError>>;

/// A payment that is durably queued, or already finished.
#[derive(Debug)]
pub struct PendingPayment {
    pub(crate) result: oneshot::Receiver<Result<Receipt, WalletError>>,
    pub(crate) progress: ProgressReceiver,
}

impl PendingPayment {
    /// Waits until the payment is final or refused.
    pub async fn wait_for_receipt(self) -> Result<Receipt, WalletError> {
        self.result.await.map_err(|_| get_stop_reason(&self.progress))?
    }
}

pub(crate) fn get_stop_reason(progress: &ProgressReceiver) -> WalletError {
    progress.borrow().as_ref().err().cloned().unwrap_or(WalletError::Stopped)
}
