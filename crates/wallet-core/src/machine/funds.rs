//! Refuses the payments that the balance does not cover.
//!
//! A credit is final before the validators have applied it. So the wallet reads the balance again for
//! [`CREDIT_TIMEOUT`], and then refuses a payment only if a quorum proves that no late credit covers it, as one
//! does whose gateway has failed. Without that proof it keeps reading until relays have had their time, and then
//! ends the payment as not sent, which says nothing about the balance.

use std::{ops::ControlFlow, time::Duration};

use quorumpay_protocol::{
    Amount,
    preflight::{MIN_LATE_LOCK_AGE, Predicate, Preflight},
};
use rand::Rng;

use super::{Action, InFlight, QueueEnds, State, WalletMachine, payment_state::PaymentEvent};
use crate::{Store, WalletError, payment::FailureCause};

/// Covers the payer's gateway delivering a certificate, and a relay delivering one that it has missed.
pub const CREDIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Relays complete a locked transfer within this time, even if 13 of 40 validators are down.
pub const LATE_CREDIT_TIMEOUT: Duration = Duration::from_secs(25);
/// The part of a longer interval between two reads that counts toward [`LATE_CREDIT_TIMEOUT`]. Relays need a quorum too.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(5);
/// The delay before the second read. Each later one is twice the last.
const FIRST_READ_DELAY: Duration = Duration::from_millis(50);
/// The delay between the reads while a credit is late.
const LATE_READ_INTERVAL: Duration = Duration::from_millis(250);

const _: () = assert!(MIN_LATE_LOCK_AGE.as_millis() < CREDIT_TIMEOUT.as_millis());

#[derive(Default)]
pub(super) struct FundsCheck {
    wait: Option<CreditWait>,
}

/// One wait serves every payment that was queued at its start.
#[derive(Clone, Copy)]
struct CreditWait {
    start_time: Duration,
    last_read_time: Duration,
    /// The time since `start_time`, without outages.
    counted_time: Duration,
    queue_ends: QueueEnds,
    /// Present while the last read of the balance delays a refusal.
    shortfall: Option<Shortfall>,
    /// The proven bound of the balance, with every credit that was final at `start_time`.
    max_balance: Option<Amount>,
    /// The bound that the next preflight asks for.
    requested_bound: Option<Amount>,
    /// The bound of the last such preflight.
    last_bound: Amount,
    /// How many of those in a row were refused.
    refusal_count: u32,
}

#[derive(Clone, Copy)]
struct Shortfall {
    balance: Amount,
    /// The highest balance that does not cover the first payment.
    max_unfunded_balance: Amount,
}

impl FundsCheck {
    /// Returns the time of the next read of the balance, or else whether the shortfall is proven. The first
    /// payment has `shortfall` by a state query that began at `queue_ends`.
    fn delay_refusal(
        &mut self,
        now: Duration,
        state: &State<impl Store>,
        queue_ends: QueueEnds,
        shortfall: Shortfall,
    ) -> ControlFlow<bool, Duration> {
        let mut wait = (self.wait.filter(|wait| state.is_first_payment_before(wait.queue_ends)))
            .unwrap_or(CreditWait {
                start_time: now,
                last_read_time: now,
                counted_time: Duration::ZERO,
                queue_ends,
                shortfall: None,
                max_balance: None,
                requested_bound: None,
                last_bound: Amount::ZERO,
                refusal_count: 0,
            });
        let elapsed = now.saturating_sub(wait.start_time);
        wait.counted_time += now.saturating_sub(wait.last_read_time).min(MAX_COUNTED_INTERVAL);
        wait.last_read_time = now;
        let is_proven =
            wait.max_balance.is_some_and(|bound| bound <= shortfall.max_unfunded_balance);
        let is_refused =
            wait.refusal_count > 0 && wait.last_bound >= shortfall.max_unfunded_balance;
        if is_proven || (is_refused && wait.counted_time >= LATE_CREDIT_TIMEOUT) {
            return ControlFlow::Break(is_proven);
        }
        // A lower bound serves more payments. A higher one also holds while small credits arrive.
        let Shortfall { balance, max_unfunded_balance } = shortfall;
        let (bound, read_time) = match wait.refusal_count {
            0 => (balance, wait.start_time + CREDIT_TIMEOUT.min(2 * elapsed + FIRST_READ_DELAY)),
            1 => (Amount(balance.0.midpoint(max_unfunded_balance.0)), now + LATE_READ_INTERVAL),
            _ => (max_unfunded_balance, now + LATE_READ_INTERVAL),
        };
        (wait.shortfall, wait.requested_bound) = (Some(shortfall), Some(bound));
        self.wait = Some(wait);
        ControlFlow::Continue(read_time)
    }

    /// Returns whether a payment waits for a credit that validators have locked.
    pub fn is_awaiting_late_credit(&self) -> bool {
        self.wait.is_some_and(|wait| wait.refusal_count > 0 && wait.shortfall.is_some())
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
            let max_unfunded_balance = Amount(output.amount.0.saturating_add(opening_fee.0) - 1);
            let is_stored = !self.state.queue.get_stored().is_empty();
            if Some(output.amount) <= balance.checked_sub(opening_fee) {
                return;
            }
            if is_stored && self.promote_waiting_payments(balance) {
                return;
            }
            let shortfall = Shortfall { balance, max_unfunded_balance };
            let cause =
                match self.funds_check.delay_refusal(now, &self.state, queue_ends, shortfall) {
                    ControlFlow::Continue(time) => return self.retry_time = time,
                    ControlFlow::Break(true) => {
                        FailureCause::InsufficientFunds { opening_fee, balance }
                    }
                    ControlFlow::Break(false) => FailureCause::LateCredit,
                };
            self.state.apply_to_leading(1, |_| PaymentEvent::Refuse(cause.clone()));
        }
    }

    /// Returns the preflight that bounds the balance with the late credits, if that is due before the next read.
    pub(super) fn start_credit_check(&mut self, now: Duration) -> Option<Action> {
        let wait = self.funds_check.wait.as_mut()?;
        let is_due = now >= wait.start_time + CREDIT_TIMEOUT
            && wait.shortfall.is_some()
            && self.state.get_open_transfer().is_none()
            && self.state.is_first_payment_before(wait.queue_ends);
        wait.last_bound = wait.requested_bound.take_if(|_| is_due)?;
        let predicate = Predicate::MaxBalance(wait.last_bound);
        let preflight =
            Preflight::for_account(self.nonce_generator.random(), self.get_address(), predicate);
        let queue_ends = self.state.get_queue_ends();
        self.in_flight = Some(InFlight::Preflight { preflight: preflight.clone(), queue_ends });
        Some(Action::Preflight(preflight))
    }

    /// Takes the result of [`Self::start_credit_check`]. A proven bound replaces the last read of the wait.
    pub(super) fn handle_credit_check(&mut self, now: Duration, proven: Option<Predicate>) {
        let Some(wait) = &mut self.funds_check.wait else { return };
        wait.refusal_count = proven.map_or(wait.refusal_count.saturating_add(1), |_| 0);
        let Some(Predicate::MaxBalance(bound)) = proven else { return };
        wait.max_balance = Some(bound);
        if let CreditWait { shortfall: Some(Shortfall { balance, .. }), queue_ends, .. } = *wait
            && balance == self.state.header.proven_balance
            && self.state.get_open_transfer().is_none()
            && !(self.is_checking_copies() || self.state.is_revoked() || self.is_next_slot_used())
        {
            self.refuse_unfunded_payments(now, balance, queue_ends);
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

    /// Ends the provisional payments whose deadline has passed. That is no refusal, because a final credit may cover them.
    pub(super) fn end_overdue_payments(&mut self, now: Duration) {
        while let Some((_, payment)) = self.state.queue.get_provisional().find_expired(now) {
            let error = WalletError::new_expired(self.get_retry_reason(), self.get_copy_status());
            self.state.apply_to_provisional(&payment.key.clone(), PaymentEvent::TimeOut(error));
        }
    }
}
