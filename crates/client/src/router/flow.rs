//! The operations of one class at one gateway: the pacing of their resends, and whether the gateway
//! completes any.
//!
//! A new operation never waits: the gateway learns its time of arrival, and may have shed the others for a reason
//! that does not apply to it. The gateway serves the lowest tag first. So while the window of resends is large
//! enough, they take all of its capacity, and operations complete in the order of their submission.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_protocol::preflight::Predicate;
use quorumpay_sansio::{Backoff, BackoffTimer, Budget};

use crate::Operation;

/// Transfers, the preflights around them, display reads, preflights of recipients alone, and the other operations.
pub const CLASS_COUNT: usize = 5;
pub const TRANSFER_CLASS: usize = 0;

/// A full window admits one resend per interval, so that it can reopen without a result.
const MIN_RATE_INTERVAL: Duration = Duration::from_millis(20);
/// The same while a resend is open, which usually waits in the gateway's queue.
const OPEN_RESEND_INTERVAL: Duration = Duration::from_millis(100);
/// A gateway's queue sheds an operation after this time, unless it is full.
const GATEWAY_QUEUEING_TIME: Duration = Duration::from_millis(300);
/// The window's growth for the result of a resend, if none has been shed since it was sent: tenfold
/// in six round trips.
const FAST_GROWTH: f64 = 0.5;
/// The same for the result of a new operation, whose capacity a resend could have used.
const NEW_OPERATION_GROWTH: f64 = 1.0;
/// The growth for any other result. As many resends are shed in a saturated flow.
const SLOW_GROWTH: f64 = 0.125;

/// A smaller window loses less than one for a resend that has queued. Such a client takes turns with many others, and
/// would otherwise close its window before each turn, and need seconds to open it again.
const SMALL_WINDOW: f64 = 64.0;
/// An operation moves to a backlog whose first is younger by this fraction of its age, counted in tags.
const MIN_LEAD_DIVISOR: u64 = 16;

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
/// A stall takes this many times as long if either gateway sheds. Under overload a client's results come in turns, and a
/// move would cost its operations their times of arrival.
const OVERLOAD_SLOWDOWN: u32 = 10;
/// At the maximum, a gateway that fails after each suspension delays 2% of its operations.
const SUSPENSION_BACKOFF: Backoff = Backoff::new(Duration::from_secs(2), Duration::from_secs(30));

pub fn get_class(operation: &Operation) -> usize {
    match operation {
        Operation::Submit { .. } => TRANSFER_CLASS,
        Operation::Preflight(signed) => match signed.preflight.get_predicate() {
            Some(Predicate::State(_) | Predicate::Report(_)) => 2,
            Some(_) => 1,
            None => 3,
        },
        Operation::Read { .. } => 2,
        _ => 4,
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
    /// `flow` has returned the result.
    pub fn record_result(&mut self, now: Duration, flow: &Flow) {
        let step = now.saturating_sub(self.result_time).min(MAX_SERVICE_STEP);
        self.elapsed += if flow.has_spare_capacity(now) { step } else { step / OVERLOAD_SLOWDOWN };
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
    /// Those of them that came from the backlog.
    resend_count: usize,
    /// A shed operation is resent only while `resend_count` is below this.
    window: f64,
    last_resend_time: Duration,
    result_time: Option<Duration>,
    /// The tag of the last result, and when its attempt was sent.
    last_result: (u64, Option<Duration>),
    /// When a shed resend last reduced the window.
    shed_time: Option<Duration>,
    shed_budget: Budget,
    /// The operations that were assigned since the last result.
    assigned_count: usize,
    /// On the [`ServiceClock`]. It is set when `assigned_count` reaches [`MIN_STALL_OPERATIONS`].
    stall_deadline: Option<Duration>,
    suspension: BackoffTimer,
    is_suspended: bool,
}

impl Default for Flow {
    fn default() -> Self {
        Self {
            backlog: BTreeSet::new(),
            in_flight_count: 0,
            resend_count: 0,
            window: 0.0,
            last_resend_time: Duration::ZERO,
            result_time: None,
            last_result: (0, None),
            shed_time: None,
            shed_budget: SHED_BUDGET,
            assigned_count: 0,
            stall_deadline: None,
            suspension: BackoffTimer::new(SUSPENSION_BACKOFF),
            is_suspended: false,
        }
    }
}

impl Flow {
    /// Returns the earliest time of the next resend.
    pub fn get_resend_time(&self) -> Duration {
        match self.resend_count {
            count if (count + 1) as f64 <= self.window => Duration::ZERO,
            0 => self.last_resend_time + MIN_RATE_INTERVAL,
            _ => self.last_resend_time + OPEN_RESEND_INTERVAL,
        }
    }

    /// Returns whether the gateway has room for the operations of another. The backlog alone does not tell,
    /// because resends keep it empty while many operations are shed once.
    pub fn has_spare_capacity(&self, now: Duration) -> bool {
        self.backlog.is_empty() && self.shed_budget.is_available(now)
    }

    /// Returns whether the operation with `key` would be served sooner here than at a gateway whose oldest it is.
    /// Gateways get unequal shares of slow validators, so their backlogs drain at different rates.
    pub fn can_serve_sooner(
        &self,
        now: Duration,
        (priority, tag): BacklogKey,
        next_tag: u64,
    ) -> bool {
        let later_key = (priority, tag + next_tag.saturating_sub(tag) / MIN_LEAD_DIVISOR);
        self.get_resend_time() <= now
            && match self.backlog.first() {
                None => self.has_spare_capacity(now),
                Some(first) => self.window >= 1.0 && *first > later_key,
            }
    }

    pub fn record_assignment(&mut self, clock: ServiceClock) {
        self.assigned_count += 1;
        if self.assigned_count == MIN_STALL_OPERATIONS {
            let is_overloaded = !self.has_spare_capacity(clock.result_time);
            let factor = if is_overloaded { OVERLOAD_SLOWDOWN } else { 1 };
            self.stall_deadline = Some(clock.elapsed + STALL_TIMEOUT * factor);
        }
    }

    pub fn record_send(&mut self, now: Duration, is_paced: bool) {
        self.in_flight_count += 1;
        if is_paced {
            self.resend_count += 1;
            self.last_resend_time = now;
        }
    }

    /// Reverses the counts of [`Self::record_send`].
    pub fn end_attempt(&mut self, is_paced: bool) {
        self.in_flight_count -= 1;
        self.resend_count -= usize::from(is_paced);
    }

    /// Each shed resend reduces the window, so results pay for all of them.
    pub fn record_shed(&mut self, now: Duration, send_time: Duration, is_paced: bool) {
        if self.shed_budget.is_available(now + MAX_SHED_DEBT) {
            self.shed_budget.withdraw_cost(now, RESULTS_PER_SHED);
        }
        if is_paced && self.window >= 1.0 {
            self.shed_time = Some(now);
            let has_queued = now >= send_time + GATEWAY_QUEUEING_TIME;
            self.window -= if has_queued { (self.window / SMALL_WINDOW).min(1.0) } else { 1.0 };
        }
    }

    /// `send_time` is that of the operation's attempt, if one is open.
    pub fn record_result(
        &mut self,
        now: Duration,
        tag: u64,
        send_time: Option<Duration>,
        is_paced: bool,
    ) {
        (self.result_time, self.last_result) = (Some(now), (tag, send_time));
        self.shed_budget.deposit_cost(1);
        self.reset_stall();
        // An unused window says nothing about the gateway's capacity.
        if self.backlog.is_empty() && self.window >= 2.0 * self.resend_count as f64 {
            self.window = (self.window - SLOW_GROWTH).max(0.0);
        } else if is_paced || !self.backlog.is_empty() {
            self.window += match (send_time > self.shed_time, is_paced) {
                (true, true) => FAST_GROWTH,
                (true, false) => NEW_OPERATION_GROWTH,
                (false, _) => SLOW_GROWTH,
            };
        }
    }

    pub fn has_result_since(&self, time: Duration) -> bool {
        self.result_time > Some(time)
    }

    /// Returns whether the gateway has passed over the attempt with `tag` that it sheds now. Its queue never does:
    /// it sheds late, and serves no higher tag meanwhile.
    pub fn is_shed_selective(&self, now: Duration, tag: u64, send_time: Duration) -> bool {
        let (result_tag, result_send_time) = self.last_result;
        result_tag > tag
            && (now < send_time + GATEWAY_QUEUEING_TIME || result_send_time >= Some(send_time))
    }

    /// Returns whether enough operations lack a result for [`Self::is_stalled`] to judge the gateway.
    pub fn is_stall_detectable(&self) -> bool {
        self.stall_deadline.is_some()
    }

    pub fn is_stalled(&self, clock: ServiceClock, round_trip: Duration) -> bool {
        self.stall_deadline.is_some_and(|time| clock.elapsed >= time + round_trip)
    }

    /// Discards the evidence of a stall, when a failure of the connection explains it.
    pub fn reset_stall(&mut self) {
        (self.assigned_count, self.stall_deadline) = (0, None);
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
