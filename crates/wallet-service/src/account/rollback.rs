//! What a [`Rollback`] of the store does to an account.
//!
//! The lost commits may have ended a pending payment, or used a key. So the wallet completes only the payments that it
//! has signed, and the account takes no key that it lacks until the operator has restored it or the whole store.

use std::time::Instant;

use jiff::Timestamp;
use metrics::gauge;

use super::{Accounts, store_view::StoreView};
use crate::{
    ErrorCode, ServiceError,
    store::{AccountRecord, ReadStart, Rollback, convert_error},
};

impl Accounts {
    pub(super) fn get_rollback(&self) -> Rollback {
        *self.rollback.lock()
    }

    /// Precedes the reads of an answer.
    pub fn start_reads(&self) -> ReadStart {
        ReadStart { time: Instant::now(), rollback_id: self.get_rollback().id }
    }

    /// Takes what the store has. An answer that was read before an acceptance does not undo it.
    pub fn set_rollback(&self, mut new: Rollback) {
        let mut rollback = self.rollback.lock();
        new.is_accepted |= rollback.id == new.id && rollback.is_accepted;
        *rollback = new;
        gauge!("quorumpay_wallet_service_needs_restore").set(f64::from(!new.is_accepted));
    }

    /// Lets every account take new keys again.
    pub async fn accept_rollback(&self) -> Result<(), ServiceError> {
        self.store.confirm_reads(self.start_reads()).await?;
        let Rollback { id, is_accepted: false } = self.get_rollback() else { return Ok(()) };
        self.store.database.accept_rollback(id).await.map_err(convert_error)?;
        let mut rollback = self.rollback.lock();
        rollback.is_accepted |= rollback.id == id;
        Ok(())
    }

    /// Fails if `account`, which the store may lack, can have lost payments that no restore has accepted.
    pub fn check_restored(&self, account: Option<&AccountRecord>) -> Result<(), ServiceError> {
        let view = account.map(|account| StoreView::decode_state(account.get_wallet_state()));
        self.check_view_restored(&view.transpose()?.unwrap_or_default())
    }

    pub(super) fn check_view_restored(&self, view: &StoreView) -> Result<(), ServiceError> {
        let Rollback { id, is_accepted } = self.get_rollback();
        if is_accepted || view.get_rollback() == (Rollback { id, is_accepted: true }) {
            return Ok(());
        }
        let detail = format!(
            "at {} the store was found to lack confirmed commits, so this key may belong to a lost payment; \
             restore the account, or the whole store with `POST /v1/restore`",
            Timestamp::from_microsecond(id).unwrap_or(Timestamp::MAX)
        );
        Err(ServiceError::new(ErrorCode::NeedsRestore, detail))
    }
}
