//! Payments with an expiry time. At that time the wallet cancels such a payment as if the user had, but
//! reports it as expired and keeps its key.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use super::{ActionResult, InFlight, WalletMachine};
use crate::{PaymentRequest, PaymentStatus, Store, WalletError};

/// The Unix time at one time of the machine.
#[derive(Default)]
pub(super) struct WallClock {
    time: Duration,
    unix_time: Duration,
}

/// Runs `action`, and reads the wall clock before each of its polls, so that it starts no request from the Unix time
/// `expires_at` on. The machine's timer cannot ensure that: a commit or a suspension of the process may precede any poll.
pub async fn run_until_expiry(
    expires_at: Option<Duration>,
    get_unix_time: impl Fn() -> Duration,
    action: impl Future<Output = ActionResult>,
) -> ActionResult {
    let mut action = pin!(action);
    poll_fn(|context| match expires_at.is_some_and(|time| time <= get_unix_time()) {
        true => Poll::Ready(ActionResult::Expired),
        false => action.as_mut().poll(context),
    })
    .await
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
        let is_repeat_in_flight = matches!(self.in_flight, Some(InFlight::Submit))
            && statuses.contains(&PaymentStatus::Unfinished);
        let old_expiry = is_repeat_in_flight.then(|| self.find_transfer_expiry());
        for (PaymentRequest { payment, expires_at }, status) in requests.iter().zip(&statuses) {
            if let Some(expires_at) = *expires_at
                && self.state.set_expiry(&payment.key, expires_at)?
                && *status != PaymentStatus::Absent
            {
                self.unpaid_reports.record_earlier_expiry(payment.key.clone());
            }
        }
        // The next poll then replaces the submission by one with the earlier time.
        self.is_submission_outdated |=
            old_expiry.is_some_and(|old| old != self.find_transfer_expiry());
        Ok(statuses)
    }

    /// Returns the earliest expiry time of the signed payments. A submission for a used slot only fetches the
    /// certificate, and has none.
    pub(super) fn find_transfer_expiry(&self) -> Option<Duration> {
        let signed = self.state.queue.get_stored().range(..self.count_signed_payments());
        let earliest = signed.filter_map(|each| each.lifetime.get_expiry()).min();
        earliest.filter(|_| !self.is_next_slot_used())
    }

    /// Returns the machine's time of the next expiry.
    pub(super) fn get_next_expiry_time(&self) -> Option<Duration> {
        let WallClock { time, unix_time } = self.wall_clock;
        Some(self.state.queue.get_next_expiry()?.saturating_add(time).saturating_sub(unix_time))
    }

    /// Starts to cancel the payments whose expiry time has passed.
    pub(super) fn expire_payments(&mut self, now: Duration) {
        let WallClock { time, unix_time } = self.wall_clock;
        if std::mem::take(&mut self.is_submission_outdated) {
            self.in_flight.take_if(|action| matches!(action, InFlight::Submit));
        }
        let keys = self.state.expire_payments((now + unix_time).saturating_sub(time));
        if !keys.is_empty() {
            keys.into_iter().for_each(|key| self.unpaid_reports.record_expiry(key));
            self.start_copy_check();
        }
    }
}
