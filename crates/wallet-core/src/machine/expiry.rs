//! Payments with an expiry time. At that time the wallet cancels such a payment as if the user had, but
//! reports it as expired and keeps its key.

use std::{future::poll_fn, pin::pin, task::Poll, time::Duration};

use super::{ActionResult, InFlight, WalletMachine};
use crate::{PaymentRequest, PaymentStatus, Store, WalletError};

/// A transfer needs up to three round trips and their commits after its payments are selected.
const MARGIN_FACTOR: u32 = 4;
const MIN_MARGIN: Duration = Duration::from_millis(100);

/// The lifetime that a payment needs to join a transfer. One that expires before the transfer is final cancels the slot
/// for all others, and the oldest payment of a backlog always would. So the margin starts with the first such slot.
#[derive(Default)]
pub(super) struct ExpiryMargin {
    /// Rises with each slot that an expiry has cancelled, and falls with each final transfer.
    level: u32,
    /// That of the last successful action.
    pub action_duration: Duration,
}

impl ExpiryMargin {
    pub fn record_final_transfer(&mut self) {
        self.level = self.level.saturating_sub(1);
    }

    pub fn record_empty_queue(&mut self) {
        self.level = 0;
    }

    fn get_duration(&self) -> Option<Duration> {
        let factor = 2u32.saturating_pow(self.level.checked_sub(1)?);
        Some((self.action_duration * MARGIN_FACTOR).max(MIN_MARGIN).saturating_mul(factor))
    }
}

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
        let times = signed.filter_map(|each| each.lifetime.get_expiry());
        let earliest = times.chain(self.get_delayed_expiry_time()).min();
        earliest.filter(|_| !self.is_next_slot_used())
    }

    /// Returns the machine's time of the next expiry.
    pub(super) fn get_next_expiry_time(&self) -> Option<Duration> {
        let WallClock { time, unix_time } = self.wall_clock;
        let delayed = self.get_delayed_expiry_time();
        let next_expiry = self
            .state
            .queue
            .get_next_expiry()
            .into_iter()
            .chain(self.state.detached.get_next_expiry())
            .chain(delayed)
            .min()?;
        Some(next_expiry.saturating_add(time).saturating_sub(unix_time))
    }

    pub(super) fn get_unix_time(&self, now: Duration) -> Duration {
        (now + self.wall_clock.unix_time).saturating_sub(self.wall_clock.time)
    }

    /// Starts to cancel the payments whose expiry time has passed.
    pub(super) fn expire_payments(&mut self, now: Duration) {
        if std::mem::take(&mut self.is_submission_outdated) {
            self.in_flight.take_if(|action| matches!(action, InFlight::Submit));
        }
        let unix_now = self.get_unix_time(now);
        let mut keys = self.state.expire_payments(unix_now);
        let revoking_keys = self.state.queue.get_revoking_keys();
        if !self.state.is_revoked() && keys.iter().any(|key| revoking_keys.contains(key)) {
            self.expiry_margin.level += 1;
            self.revocation_delay.record_expiry_time(unix_now);
        }
        if let Some(cutoff) = self.find_early_expiry_time(unix_now) {
            for key in self.state.expire_payments(cutoff) {
                self.unpaid_reports.record_earlier_expiry(key.clone());
                keys.push(key);
            }
        }
        if !keys.is_empty() {
            keys.into_iter().for_each(|key| self.unpaid_reports.record_expiry(key));
            self.start_copy_check();
        }
    }

    /// Returns the latest expiry time that is too early for the transfer that the wallet is about to build. The margin is
    /// at most half of the longest remaining lifetime, so it never ends all payments.
    fn find_early_expiry_time(&self, unix_now: Duration) -> Option<Duration> {
        let is_selecting = self.in_flight.is_none()
            && self.failure_count == 0
            && self.state.get_open_transfer().is_none()
            && !self.state.is_revoked()
            && !self.is_queue_blocked();
        let margin = self.expiry_margin.get_duration().filter(|_| is_selecting)?;
        let entries = self.state.queue.iter_entries().filter(|each| !each.state.is_ending());
        let latest =
            entries.map(|each| each.lifetime.get_expiry().unwrap_or(Duration::MAX)).max()?;
        Some(unix_now + margin.min(latest.saturating_sub(unix_now) / 2))
    }
}
