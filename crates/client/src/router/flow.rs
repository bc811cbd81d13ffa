//! The operations of one class at one gateway: the pacing of their resends, and whether the gateway
//! completes any.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_sansio::{Backoff, BackoffTimer, Budget};

use crate::Operation;

/// Transfers, display reads, and the operations that are not batched.
pub const CLASS_COUNT: usize = 3;
pub const TRANSFER_CLASS: usize = 0;

/// A full window admits one resend per interval, so that it can reopen without a result.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(20);
/// The window's growth for the result of a resend, if none has been shed since it was sent: tenfold
/// in six round trips.
const FAST_GROWTH: f64 = 0.5;
/// The growth for any other result: the share of a saturated flow that are shed resends.
const SLOW_GROWTH: f64 = 0.125;

/// A gateway has spare capacity while it returns this many results for each operation that it sheds.
const RESULTS_PER_SHED: usize = 16;
/// In results. Without any, it allows one shed per second.
const SHED_BUDGET: Budget = Budget::new(RESULTS_PER_SHED as u64, RESULTS_PER_SHED);
/// A longer debt is charged no more, so an overload that has ended is soon forgotten.
const MAX_SHED_DEBT: Duration = Duration::from_secs(4);

/// Fewer operations without a result may all be slow for reasons of their own, such as a gap.
const MIN_STALL_OPERATIONS: usize = 8;
/// How long other gateways must complete operations while this one completes none. It is twice a
/// healthy host's longest pause, and leaves half of a second for the failover.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The most that one result advances a [`ServiceClock`], so a stall takes ten results elsewhere.
const MAX_SERVICE_STEP: Duration = Duration::from_millis(50);
/// At the maximum, a gateway that fails after each suspension delays 2% of its operations.
const SUSPENSION_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(30));

pub fn get_class(operation: &Operation) -> usize {
    match operation {
        Operation::Submit { .. } => TRANSFER_CLASS,
        Operation::Read { .. } | Operation::Preflight(_) => 1,
        _ => 2,
    }
}

/// A clock that advances only while some gateway completes operations of a class. It stops when the
/// validators stall, so their delay is not held against any gateway.
#[derive(Clone, Copy, Default)]
pub struct ServiceClock {
    elapsed: Duration,
    result_time: Duration,
}

impl ServiceClock {
    pub fn record_result(&mut self, now: Duration) {
        self.elapsed += now.saturating_sub(self.result_time).min(MAX_SERVICE_STEP);
        self.result_time = now;
    }
}

/// A priority, of which the lowest is first, and a tag, which grows with the submission time.
pub type BacklogKey = (u32, u64);

pub struct Flow {
    /// Shed operations whose backoff has ended.
    pub backlog: BTreeSet<BacklogKey>,
    /// Operations that await a reply or the connection.
    pub in_flight_count: usize,
    /// A shed operation is resent only while `in_flight_count` is below this. A new operation never
    /// waits, because the gateway may have shed the others for a reason that does not apply to it.
    window: f64,
    /// The part of `window` that new operations have added, and that no result has confirmed.
    unconfirmed_window: f64,
    min_rate_time: Duration,
    result_time: Option<Duration>,
    /// When a resend was last shed.
    shed_time: Option<Duration>,
    shed_budget: Budget,
    /// The operations that were assigned since the last result.
    assigned_count: usize,
    /// The [`ServiceClock`] when `assigned_count` reached [`MIN_STALL_OPERATIONS`].
    stall_start: Option<Duration>,
    suspension: BackoffTimer,
    is_suspended: bool,
}

impl Default for Flow {
    fn default() -> Self {
        Self {
            backlog: BTreeSet::new(),
            in_flight_count: 0,
            window: 0.0,
            unconfirmed_window: 0.0,
            min_rate_time: Duration::ZERO,
            result_time: None,
            shed_time: None,
            shed_budget: SHED_BUDGET,
            assigned_count: 0,
            stall_start: None,
            suspension: BackoffTimer::new(SUSPENSION_BACKOFF),
            is_suspended: false,
        }
    }
}

impl Flow {
    /// Returns the earliest time of the next resend.
    pub fn get_resend_time(&self) -> Duration {
        let has_capacity = (self.in_flight_count + 1) as f64 <= self.window;
        if has_capacity { Duration::ZERO } else { self.min_rate_time }
    }

    /// Returns whether the gateway has room for the operations of another. The backlog alone does not tell,
    /// because resends keep it empty while many operations are shed once.
    pub fn has_spare_capacity(&self, now: Duration) -> bool {
        self.backlog.is_empty() && self.shed_budget.is_available(now)
    }

    pub fn record_assignment(&mut self, clock: ServiceClock) {
        self.assigned_count += 1;
        if self.assigned_count == MIN_STALL_OPERATIONS {
            self.stall_start = Some(clock.elapsed);
        }
    }

    pub fn record_send(&mut self, now: Duration, is_paced: bool) {
        self.in_flight_count += 1;
        if is_paced {
            self.min_rate_time = now + MIN_RATE_INTERVAL;
        } else if self.backlog.is_empty() {
            let excess = (self.in_flight_count as f64 - self.window).max(0.0);
            self.window += excess;
            self.unconfirmed_window += excess;
        }
    }

    /// Each shed resend takes one from the window, so results pay for all of them. A new operation
    /// takes back only what it has added, or a stream of shed replays would close the window.
    pub fn record_shed(&mut self, now: Duration, is_paced: bool) {
        self.shed_time = self.shed_time.max(is_paced.then_some(now));
        if self.shed_budget.is_available(now + MAX_SHED_DEBT) {
            self.shed_budget.withdraw_cost(now, RESULTS_PER_SHED);
        }
        let decrease = if is_paced { 1.0 } else { self.take_unconfirmed_unit() };
        self.window = (self.window - decrease).max(0.0);
    }

    fn take_unconfirmed_unit(&mut self) -> f64 {
        let unit = self.unconfirmed_window.min(1.0);
        self.unconfirmed_window -= unit;
        unit
    }

    /// `resend_time` is when the operation left the backlog, if it did.
    pub fn record_result(&mut self, now: Duration, resend_time: Option<Duration>) {
        self.result_time = Some(now);
        self.shed_budget.deposit_cost(1);
        self.take_unconfirmed_unit();
        self.reset_stall();
        // An unused window says nothing about the gateway's capacity.
        if resend_time.is_some() || self.window < 2.0 * self.in_flight_count as f64 {
            self.window += if resend_time > self.shed_time { FAST_GROWTH } else { SLOW_GROWTH };
        }
    }

    pub fn has_result_since(&self, time: Duration) -> bool {
        self.result_time > Some(time)
    }

    /// Returns whether enough operations lack a result for [`Self::is_stalled`] to judge the gateway.
    pub fn is_stall_detectable(&self) -> bool {
        self.stall_start.is_some()
    }

    pub fn is_stalled(&self, clock: ServiceClock, round_trip: Duration) -> bool {
        self.stall_start.is_some_and(|start| clock.elapsed >= start + STALL_TIMEOUT + round_trip)
    }

    /// Discards the evidence of a stall, when a failure of the connection explains it.
    pub fn reset_stall(&mut self) {
        (self.assigned_count, self.stall_start) = (0, None);
    }

    /// Returns false if the flow was already suspended.
    pub fn start_suspension(&mut self, now: Duration) -> bool {
        let is_new = !std::mem::replace(&mut self.is_suspended, true);
        if is_new {
            self.suspension.record_failure(now);
        }
        is_new
    }

    /// Returns the earliest end of the suspension, if there is one.
    pub fn get_suspension_end(&self) -> Option<Duration> {
        self.is_suspended.then(|| self.suspension.get_end_time())
    }

    pub fn end_suspension(&mut self) {
        self.is_suspended = false;
        self.reset_stall();
    }
}
