//! How much work of each class may start. Costs are in bytes.
//!
//! Payments have a [`RateWindow`] that only *certified* transfers enlarge. No reply count or latency rank
//! enters it, since Byzantine validators control f of each.
//!
//! Resubmissions are as many as the admitted payments. Every other class has a budget per second, so no
//! class can displace another, and a [`ClassWindow`] for links and validators that carry less than that.

use std::{ops::RangeInclusive, time::Duration};

use quorumpay_client::{
    Operation,
    driver::{Driver, QUEUEING_ALLOWANCE, RateWindow, RecordStatistics, TransferClass},
};
use quorumpay_protocol::{codec, cost::BASE_REQUEST_COST, preflight::Predicate};
use quorumpay_sansio::Budget;

use super::class_window::{ClassWindow, Release};

/// The encoded size of a payment with a short memo.
pub const PAYMENT_BYTES: usize = 160;
/// The minimum windows of 48 gateways are 60 ms of the peak rate.
const MIN_WINDOW: usize = 256 * PAYMENT_BYTES;
/// Batches that complete together are replaced by one. Without this limit they would merge until one
/// fills the window, and validators would idle for a round trip after each. A batch at the limit is full,
/// and does not wait for a long batching delay (journal/full-batches.md).
const MIN_BATCHES_PER_WINDOW: usize = 4;
/// The same while liars may be setting the rate. When they stop helping, the slow validator first serves about one
/// obsolete batch of each gateway (journal/alternating-liars.md).
const SLOW_BATCHES_PER_WINDOW: usize = 6;
/// A slow validator that has been left out has no backlog, and looks prompt until it is needed again.
const SLOW_GROWTH_DURATION: Duration = Duration::from_secs(5);
/// Restricted clients together may waste 4,000 payments per second, and one for this many certified.
const CERTIFIED_PER_RESTRICTED: usize = 8;
const RESTRICTED_BYTES_PER_S: usize = 4000 * PAYMENT_BYTES;
/// 250,000 reads per second, which cost as much traffic as 50,000 payments.
const READ_BYTES_PER_S: usize = 250_000 * 41;
/// 200,000 preflights per second with a signature and a recipient: one before and after each payment at a
/// gateway's highest rate.
const PREFLIGHT_BYTES_PER_S: usize = 200_000 * PAYMENT_BYTES;
/// A proposal costs every validator a signature check, a log entry and a table entry, like two payments.
const BASE_PROPOSAL_COST: usize = 2 * PAYMENT_BYTES;
/// 40,000 proposals of 250 bytes per second. An agreement has two.
const PROPOSAL_BYTES_PER_S: usize = 40_000 * (BASE_PROPOSAL_COST + 250);
/// 2,000 queries per second. Each costs every validator a signature: 5% of a core.
const QUERY_BYTES_PER_S: usize = 2000 * (BASE_REQUEST_COST + 128);
/// That of 27 votes. Shorter certificates would exceed the driver's budget, which has no fair queue.
const MIN_CERTIFICATE_COST: usize = BASE_REQUEST_COST + 2560;
/// 1,000 certificates of 27 votes per second, which cost every validator 10% of a core.
const CERTIFICATE_BYTES_PER_S: usize = 1000 * MIN_CERTIFICATE_COST;
/// A revocation costs every validator a signature check and a write of its own.
const MIN_EXPIRY_COST: usize = 512;
/// 2,000 revocations and their cancellations per second, whose proofs have 27 votes. Each pair also needs
/// two proposals.
const EXPIRY_BYTES_PER_S: usize = 2000 * (MIN_EXPIRY_COST + 2 * 2560);
/// The initial window of the other classes: 1,600 preflights, or 80 ms of a link with 25 Mbit/s.
const CLASS_BURST_SIZE: usize = 256 << 10;
/// A certificate or an expiry request enlarges its window by at most this much. Anyone can repeat a long one, so
/// those take turns in the initial window.
const MAX_EARNED_COST: usize = 8 << 10;
/// After a late payment, the classes that shed share one part in this many of the payment window. In a validator's
/// queue, each class gets the share of its window, and equal allowances would leave payments only their minimum.
const PAYMENT_WINDOW_PER_OVERLOADED: usize = 2;
/// That part then doubles in this time. A sudden end of the limit would delay payments again at once.
const OVERLOADED_DOUBLING_TIME: Duration = Duration::from_secs(2);
/// A budget with a longer debt is charged no more, so that one client cannot close a class for long.
const MAX_DEBT_DURATION: Duration = Duration::from_secs(1);
/// A budget holds the work of one of this many parts of a second, which is the longest batch interval.
const BURSTS_PER_S: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Handed over by a client.
    Certificate,
    /// A payment that was admitted earlier, and whose client was told to resend it.
    Resubmission,
    Payment,
    /// Any preflight but that of a displayed state.
    Preflight,
    Read,
    /// The preflight of a displayed state. It may need a quorum, and so slower validators than a read does.
    State,
    /// One that shares the validators' signatures with others.
    Proposal,
    /// A signed read or a slot query, which goes to every validator alone.
    Query,
    /// A revocation, a cancellation or a confirmation.
    Expiry,
    /// Any operation but a certificate, of a client whose work is mostly unproductive.
    Restricted,
}

impl Class {
    pub const ALL: [Self; 10] = [
        Self::Certificate,
        Self::Resubmission,
        Self::Payment,
        Self::Preflight,
        Self::Read,
        Self::State,
        Self::Proposal,
        Self::Query,
        Self::Expiry,
        Self::Restricted,
    ];

    /// Returns the class and the cost of `operation`.
    pub fn classify_operation(operation: &Operation, is_restricted: bool) -> (Self, usize) {
        let (class, fixed_cost) = match operation {
            Operation::Submit { .. } => (Self::Payment, 0),
            Operation::SubmitExpiry(_) => (Self::Expiry, 0),
            Operation::Read { .. } => (Self::Read, 0),
            Operation::Preflight(signed) => match signed.preflight.get_predicate() {
                Some(Predicate::State(_) | Predicate::Report(_)) => (Self::State, 0),
                _ => (Self::Preflight, 0),
            },
            Operation::ProposeInBatch(signed) if signed.proposal.is_batchable() => {
                (Self::Proposal, BASE_PROPOSAL_COST)
            }
            Operation::ProposeInBatch(_)
            | Operation::ReadSigned { .. }
            | Operation::ReadSignedBatch(_)
            | Operation::Propose { .. }
            | Operation::QuerySlot { .. } => (Self::Query, BASE_REQUEST_COST),
            Operation::SubmitCertificate(_)
            | Operation::SubmitPayment(_)
            | Operation::SubmitFile(_) => (Self::Certificate, BASE_REQUEST_COST),
        };
        let class = if is_restricted && class.is_restrictable() { Self::Restricted } else { class };
        let min_cost = match operation {
            Operation::SubmitExpiry(_) => MIN_EXPIRY_COST,
            _ if class == Self::Certificate => MIN_CERTIFICATE_COST,
            _ => 0,
        };
        (class, min_cost.max(fixed_cost + codec::get_encoded_length(operation)))
    }

    /// Returns whether its operations are short, and have no signature.
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::State)
    }

    /// Returns whether a shed operation keeps its time of arrival, as each step of a payment does.
    pub fn keeps_arrival_order(self) -> bool {
        matches!(self, Self::Payment | Self::Preflight | Self::Proposal)
    }

    pub fn is_restrictable(self) -> bool {
        matches!(
            self,
            Self::Payment
                | Self::Preflight
                | Self::Read
                | Self::State
                | Self::Proposal
                | Self::Query
                | Self::Expiry
        )
    }

    pub fn get_transfer_class(self) -> TransferClass {
        if self == Self::Restricted { TransferClass::Restricted } else { TransferClass::Regular }
    }

    /// Returns whether the class has a [`ClassWindow`], for its operations other than transfers.
    pub fn has_class_window(self) -> bool {
        !matches!(self, Self::Payment | Self::Resubmission)
    }

    /// Returns the part of a served operation's `cost` that enlarges the window.
    pub fn get_earned_cost(self, cost: usize) -> usize {
        if matches!(self, Self::Certificate | Self::Expiry) {
            cost.min(MAX_EARNED_COST)
        } else {
            cost
        }
    }

    /// Returns the latencies without queueing that follow from the lowest and the latest round trip.
    fn get_base_latencies<T: Clone>(self, driver: &Driver<T>) -> RangeInclusive<Duration> {
        // The guess of a displayed state precedes its batch.
        let round_count = if self == Self::State { 2 } else { 1 };
        let (lowest, latest) = driver.get_round_trip_range().into_inner();
        lowest * round_count..=latest * round_count
    }

    fn create_window(self) -> Option<ClassWindow> {
        // Most of a query's cost is fixed, and takes no bytes of a link.
        let burst_size = if self == Self::Query { 2 * CLASS_BURST_SIZE } else { CLASS_BURST_SIZE };
        self.has_class_window().then(|| ClassWindow::new(burst_size))
    }

    fn create_budget(self) -> Option<Budget> {
        let bytes_per_s = match self {
            Self::Payment | Self::Resubmission => return None,
            Self::Certificate => CERTIFICATE_BYTES_PER_S,
            Self::Preflight => PREFLIGHT_BYTES_PER_S,
            Self::Read | Self::State => READ_BYTES_PER_S,
            Self::Proposal => PROPOSAL_BYTES_PER_S,
            Self::Query => QUERY_BYTES_PER_S,
            Self::Expiry => EXPIRY_BYTES_PER_S,
            Self::Restricted => RESTRICTED_BYTES_PER_S,
        };
        Some(Budget::new(bytes_per_s as u64, bytes_per_s / BURSTS_PER_S))
    }
}

pub struct Admission {
    max_window: usize,
    /// The window above its minimum.
    earned_window: RateWindow,
    /// The same for the batch limit.
    batch_window: RateWindow,
    /// Until this time the rate may depend on Byzantine validators, who can leave a slow validator with all open work. It then
    /// grows slowly: without a slow start, and with batches that no claimed round trip enlarges
    /// (journal/alternating-liars.md).
    slow_growth_end: Duration,
    /// When a payment was last late while payments used most of their window.
    congestion_time: Option<Duration>,
    /// Indexed by [`Class`].
    budgets: [Option<Budget>; Class::ALL.len()],
    windows: [Option<ClassWindow>; Class::ALL.len()],
}

impl Admission {
    pub fn new(max_window: usize) -> Self {
        let budgets = Class::ALL.map(Class::create_budget);
        Self {
            max_window,
            congestion_time: None,
            earned_window: RateWindow::default(),
            batch_window: RateWindow::default(),
            slow_growth_end: Duration::ZERO,
            budgets,
            windows: Class::ALL.map(Class::create_window),
        }
    }

    pub fn get_window(&self, now: Duration) -> usize {
        (MIN_WINDOW + self.earned_window.get_size(now)).min(self.max_window)
    }

    /// Returns when `class` can admit work, or `None` if that takes a decision on open work.
    pub fn get_admission_time<T: Clone>(
        &self,
        now: Duration,
        class: Class,
        queued_cost: usize,
        driver: &Driver<T>,
    ) -> Option<Duration> {
        let budget_time =
            self.budgets[class as usize].map_or(now, |budget| budget.get_available_time());
        let room = self.get_window_room(now, class, driver);
        // Signatures are verified just before their batch leaves, and so all together.
        let batch_time = match class {
            _ if room == 0 => return None,
            Class::Payment | Class::Restricted => {
                driver.get_next_batch_time(self.is_full_batch(now, class, room.min(queued_cost)))
            }
            Class::Preflight => driver.get_next_preflight_time(),
            Class::Proposal => driver.get_next_proposal_time(),
            _ => budget_time,
        };
        Some(budget_time.max(batch_time))
    }

    /// Returns the cost that `class` can admit at its admission time.
    pub fn get_room<T: Clone>(&self, now: Duration, class: Class, driver: &Driver<T>) -> usize {
        let budget = self.budgets[class as usize];
        let batch_limit = match class {
            Class::Payment | Class::Restricted => self.get_batch_limit(now),
            _ => self.get_class_window(now, class).div_ceil(MIN_BATCHES_PER_WINDOW),
        };
        let room = self.get_window_room(now, class, driver).min(batch_limit);
        budget.map_or(room, |budget| budget.get_balance(now).min(room))
    }

    /// Returns whether `cost` fills a batch of payments, which does not wait for a long batching delay.
    pub fn is_full_batch(&self, now: Duration, class: Class, cost: usize) -> bool {
        class == Class::Payment && cost >= self.get_batch_limit(now)
    }

    pub fn withdraw_cost(&mut self, now: Duration, class: Class, cost: usize) {
        if let Some(budget) = &mut self.budgets[class as usize]
            && budget.is_available(now + MAX_DEBT_DURATION)
        {
            budget.withdraw_cost(now, cost);
        }
    }

    /// Records admitted operations, which `has_remainder` if others are left in their queue.
    pub fn occupy_window<T: Clone>(
        &mut self,
        now: Duration,
        class: Class,
        cost: usize,
        has_remainder: bool,
        driver: &Driver<T>,
    ) {
        if let Some(window) = &mut self.windows[class as usize] {
            window.add_cost(now, cost, *class.get_base_latencies(driver).start());
            if has_remainder {
                window.record_limit(now);
            }
        }
    }

    pub fn record_shed(&mut self, now: Duration, class: Class) {
        self.windows[class as usize].iter_mut().for_each(|window| window.record_shed(now));
    }

    pub fn release_window<T: Clone>(
        &mut self,
        now: Duration,
        class: Class,
        release: Release,
        driver: &Driver<T>,
    ) {
        let Some(window) = &mut self.windows[class as usize] else { return };
        window.release_cost(now, release, class.get_base_latencies(driver));
    }

    /// Adds `cost` to the budget of restricted clients.
    pub fn deposit_restricted(&mut self, cost: usize) {
        if let Some(budget) = &mut self.budgets[Class::Restricted as usize] {
            budget.deposit_cost(cost);
        }
    }

    /// Records that a quorum is possible without a slow validator, but has few spares.
    pub fn record_slow_validator(&mut self, now: Duration) {
        self.slow_growth_end = now + SLOW_GROWTH_DURATION;
    }

    /// Records that an admission has left payments in their queue.
    pub fn record_limit(&mut self, now: Duration) {
        if now >= self.slow_growth_end {
            self.earned_window.record_limit(now);
            self.batch_window.record_limit(now);
        }
    }

    pub fn record_certified<T: Clone>(
        &mut self,
        now: Duration,
        record: &RecordStatistics,
        driver: &Driver<T>,
    ) {
        let RecordStatistics { byte_count, latency, base_latency, .. } = *record;
        let used_bytes = driver.get_open_bytes(TransferClass::Regular) + byte_count;
        if latency > base_latency + QUEUEING_ALLOWANCE && 2 * used_bytes > self.get_window(now) {
            self.congestion_time = Some(now);
        }
        self.earned_window.record_completion(now, byte_count, latency, base_latency);
        let base_latency = if now < self.slow_growth_end { Duration::ZERO } else { base_latency };
        self.batch_window.record_completion(now, byte_count, latency, base_latency);
        self.deposit_restricted(record.byte_count / CERTIFIED_PER_RESTRICTED);
    }

    fn get_batch_limit(&self, now: Duration) -> usize {
        let window = (MIN_WINDOW + self.batch_window.get_size(now)).min(self.max_window);
        let is_growth_slow = now < self.slow_growth_end;
        window.div_ceil(if is_growth_slow {
            SLOW_BATCHES_PER_WINDOW
        } else {
            MIN_BATCHES_PER_WINDOW
        })
    }

    /// Each payment of a wallet follows a preflight or two proposals. So those have at least the window that
    /// payments have earned, and a step in load need not open two windows in series.
    fn get_class_window(&self, now: Duration, class: Class) -> usize {
        let Some(window) = &self.windows[class as usize] else { return usize::MAX };
        let used_size: usize =
            self.windows.iter().flatten().map(|each| each.get_used_burst_size(now)).sum();
        let mut size = window.get_size(now, used_size - window.get_used_burst_size(now));
        if window.is_overloaded(now) {
            size = size.min(self.get_overloaded_share(now));
        }
        match class {
            Class::Preflight | Class::Proposal => size.max(self.get_window(now)),
            _ => size,
        }
    }

    /// Returns the limit on the window of each overloaded class, of which there must be one.
    fn get_overloaded_share(&self, now: Duration) -> usize {
        let Some(congestion_time) = self.congestion_time else { return usize::MAX };
        let class_count =
            self.windows.iter().flatten().filter(|each| each.is_overloaded(now)).count();
        let share = self.get_window(now) / (PAYMENT_WINDOW_PER_OVERLOADED * class_count);
        let age = now.saturating_sub(congestion_time);
        (share as f64 * age.div_duration_f64(OVERLOADED_DOUBLING_TIME).exp2()) as usize
    }

    /// Restricted clients have a window of their own, so they never take the room of others.
    fn get_window_room<T: Clone>(&self, now: Duration, class: Class, driver: &Driver<T>) -> usize {
        let get_open_bytes = || driver.get_open_bytes(class.get_transfer_class());
        let (window, open_cost) = match (class, &self.windows[class as usize]) {
            (Class::Payment, _) => (self.get_window(now), get_open_bytes()),
            (Class::Restricted, Some(window)) => {
                let transfer_window = self.get_window(now).div_ceil(CERTIFIED_PER_RESTRICTED);
                let room = self.get_class_window(now, class).saturating_sub(window.get_open_cost());
                return room.min(transfer_window.saturating_sub(get_open_bytes()));
            }
            (_, Some(window)) => (self.get_class_window(now, class), window.get_open_cost()),
            (_, None) => return usize::MAX,
        };
        let room = window.saturating_sub(open_cost);
        // A batch for the last of the window would cost as much as a full one.
        if room < window / (2 * MIN_BATCHES_PER_WINDOW) { 0 } else { room }
    }
}
