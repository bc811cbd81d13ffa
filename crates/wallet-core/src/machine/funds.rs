//! Refuses the payments that the balance does not cover.
//!
//! A payee can hold the certificate of a credit before the validators have applied it. So the wallet reads
//! the balance again for [`CREDIT_TIMEOUT`] before it refuses a payment.

use std::time::Duration;

use quorumpay_protocol::Amount;

use super::{QueueEnds, State, WalletMachine, payment_state::PaymentEvent};
use crate::{FailedPayment, Payment, Store, WalletError, payment::FailureCause};

/// Covers the payer's gateway delivering a certificate, and a relay delivering one that it has missed.
pub const CREDIT_TIMEOUT: Duration = Duration::from_secs(1);
/// The delay before the second read. Each later one is twice the last.
const FIRST_READ_DELAY: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(super) struct FundsCheck {
    wait: Option<CreditWait>,
}

/// One wait serves every payment that was queued at its start.
#[derive(Clone, Copy)]
struct CreditWait {
    start_time: Duration,
    queue_ends: QueueEnds,
    /// Present while the last read of the balance delays a refusal.
    shortfall: Option<Shortfall>,
}

#[derive(Clone, Copy)]
struct Shortfall {
    balance: Amount,
    /// The fee of the first payment, and its number if it is provisional.
    opening_fee: Amount,
    first_number: Option<u64>,
    /// The number of the first provisional payment that arrived after the read began.
    provisional_end: u64,
}

impl FundsCheck {
    /// Returns the time of the next read of the balance, or `None` if the wait for a credit has ended. The first
    /// payment has `shortfall` by a state query that began at `queue_ends`.
    fn delay_refusal(
        &mut self,
        now: Duration,
        state: &State<impl Store>,
        queue_ends: QueueEnds,
        shortfall: Shortfall,
    ) -> Option<Duration> {
        let wait = (self.wait.filter(|wait| state.is_first_payment_before(wait.queue_ends)))
            .unwrap_or(CreditWait { start_time: now, queue_ends, shortfall: None });
        let elapsed = now.saturating_sub(wait.start_time);
        (elapsed < CREDIT_TIMEOUT).then(|| {
            self.wait = Some(CreditWait { shortfall: Some(shortfall), ..wait });
            wait.start_time + CREDIT_TIMEOUT.min(2 * elapsed + FIRST_READ_DELAY)
        })
    }

    /// Returns the refusal that the provisional `payment` with `number` was waiting for, if any.
    fn find_shortfall(&self, number: u64, payment: &Payment) -> Option<WalletError> {
        let Shortfall { balance, opening_fee, first_number, provisional_end } =
            self.wait?.shortfall?;
        let opening_fee = if first_number == Some(number) { opening_fee } else { Amount::ZERO };
        let is_unfunded = Some(payment.output.amount) > balance.checked_sub(opening_fee);
        let cause = FailureCause::InsufficientFunds { opening_fee, balance };
        (number < provisional_end && is_unfunded)
            .then(|| FailedPayment { payment: payment.clone(), cause, expires_at: None }.to_error())
    }
}

impl<S: Store> WalletMachine<S> {
    /// Refuses the leading payments that exceed `balance`, or schedules the next read. A payment that arrived
    /// during the state query may rely on a later credit, so it waits for the next one.
    pub(super) fn refuse_unfunded_payments(
        &mut self,
        now: Duration,
        balance: Amount,
        queue_ends: QueueEnds,
    ) {
        self.funds_check.wait.iter_mut().for_each(|wait| wait.shortfall = None);
        while !self.is_queue_blocked()
            && self.state.get_proposal().is_none()
            && self.state.is_first_payment_before(queue_ends)
        {
            let opening_fee = self.get_next_opening_fee();
            let Some(output) = self.iter_next_outputs().next() else { return };
            let is_stored = !self.state.queue.get_stored().is_empty();
            if Some(output.amount) <= balance.checked_sub(opening_fee) {
                return;
            }
            if is_stored && self.promote_waiting_payments(balance) {
                return;
            }
            let first_number =
                self.state.queue.get_provisional().get_first_number().filter(|_| !is_stored);
            let provisional_end = queue_ends.provisional;
            let shortfall = Shortfall { balance, opening_fee, first_number, provisional_end };
            if let Some(time) =
                self.funds_check.delay_refusal(now, &self.state, queue_ends, shortfall)
            {
                self.retry_time = time;
                return;
            }
            let cause = FailureCause::InsufficientFunds { opening_fee, balance };
            self.state.apply_to_leading(1, |_| PaymentEvent::Refuse(cause.clone()));
        }
    }

    /// Stored payments precede provisional ones. But those that `balance` covers wait for one credit only, and then pass
    /// the stored ones that have arrived later. Returns whether any has.
    fn promote_waiting_payments(&mut self, balance: Amount) -> bool {
        let state = &mut self.state;
        let ended_wait =
            self.funds_check.wait.filter(|wait| !state.is_first_payment_before(wait.queue_ends));
        let end = ended_wait.map_or(0, |wait| wait.queue_ends.provisional);
        let waiting = state.queue.get_provisional().iter_before(end);
        let funded = waiting.filter(|payment| payment.output.amount <= balance);
        let keys = Vec::from_iter(funded.map(|payment| payment.key.clone()));
        if !keys.is_empty() {
            state.promote_provisional(&keys);
        }
        !keys.is_empty()
    }

    /// Ends the provisional payments whose deadline has passed. That also ends their wait for a credit.
    pub(super) fn end_overdue_payments(&mut self, now: Duration) {
        while let Some((number, payment)) = self.state.queue.get_provisional().find_expired(now) {
            let error = self.funds_check.find_shortfall(number, payment).unwrap_or_else(|| {
                WalletError::new_expired(self.get_retry_reason(), self.get_copy_status())
            });
            self.state.apply_to_provisional(&payment.key.clone(), PaymentEvent::TimeOut(error));
        }
    }
}
