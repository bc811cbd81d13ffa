//! Payments with an expiry time. At that time the wallet cancels such a payment as if the user had, but
//! reports it as expired and keeps its key.

use std::time::Duration;

use super::WalletMachine;
use crate::{PaymentRequest, PaymentStatus, Store, WalletError};

/// The Unix time at one time of the machine.
#[derive(Default)]
pub(super) struct WallClock {
    time: Duration,
    unix_time: Duration,
}

impl<S: Store> WalletMachine<S> {
    /// States the Unix time at the machine's time `now`. Until the first call, the two are equal. Call it
    /// before each poll, because a monotonic clock stops while the device sleeps.
    pub fn set_unix_time(&mut self, now: Duration, unix_time: Duration) {
        self.wall_clock = WallClock { time: now, unix_time };
    }

    /// Like [`Self::enqueue`], for payments that may expire. A repeat keeps the earliest expiry.
    pub fn enqueue_requests(
        &mut self,
        requests: &[PaymentRequest],
    ) -> Result<Vec<PaymentStatus>, WalletError> {
        let payments = Vec::from_iter(requests.iter().map(|request| request.payment.clone()));
        let statuses = self.enqueue(&payments)?;
        for PaymentRequest { payment, expires_at } in requests {
            if let Some(expires_at) = *expires_at {
                self.state.set_expiry(&payment.key, expires_at)?;
            }
        }
        Ok(statuses)
    }

    /// Returns the machine's time of the next expiry.
    pub(super) fn get_next_expiry_time(&self) -> Option<Duration> {
        let WallClock { time, unix_time } = self.wall_clock;
        Some(self.state.queue.get_next_expiry()?.saturating_add(time).saturating_sub(unix_time))
    }

    /// Starts to cancel the payments whose expiry time has passed.
    pub(super) fn expire_payments(&mut self, now: Duration) {
        let WallClock { time, unix_time } = self.wall_clock;
        if self.state.expire_payments((now + unix_time).saturating_sub(time)) {
            self.start_copy_check();
        }
    }
}
