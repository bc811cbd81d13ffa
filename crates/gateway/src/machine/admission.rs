//! How much work of each class may start. Costs are in bytes.
//!
//! Payments have a [`RateWindow`] that only *certified* transfers enlarge. No reply count or latency rank
//! enters it, since Byzantine validators control f of each.
//!
//! Resubmissions are as many as the admitted payments. Every other class has a budget per second, so no
//! class can displace another.

use std::time::Duration;

use quorumpay_client::{
    Operation,
    driver::{Driver, RateWindow, RecordStatistics, TransferClass},
};
use quorumpay_protocol::{codec, cost::BASE_REQUEST_COST, preflight::Predicate};
use quorumpay_sansio::Budget;

/// The encoded size of a payment with a short memo.
pub const PAYMENT_BYTES: usize = 160;
/// The minimum windows of 48 gateways are 60 ms of the peak rate.
const MIN_WINDOW: usize = 256 * PAYMENT_BYTES;
/// Batches that complete together are replaced by one. Without this limit they would merge until one
/// fills the window, and validators would idle for a round trip after each. A batch at the limit is full,
/// and does not wait for a long batching delay (journal/full-batches.md).
const MIN_BATCHES_PER_WINDOW: usize = 4;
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
const EXPIRY_BYTES_PER_S: usize = 2000 * (MIN_EXPIRY_COST + 2560);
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
    /// Any preflight but that of a displayed state, which is a read.
    Preflight,
    Read,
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
    pub const ALL: [Self; 9] = [
        Self::Certificate,
        Self::Resubmission,
        Self::Payment,
        Self::Preflight,
        Self::Read,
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
                Some(Predicate::State(_) | Predicate::Report(_)) => (Self::Read, 0),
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
            Operation::SubmitCertificate(_) | Operation::SubmitPayment(_) => {
                (Self::Certificate, BASE_REQUEST_COST)
            }
        };
        let class = if is_restricted && class.is_restrictable() { Self::Restricted } else { class };
        let min_cost = match operation {
            Operation::SubmitExpiry(_) => MIN_EXPIRY_COST,
            _ if class == Self::Certificate => MIN_CERTIFICATE_COST,
            _ => 0,
        };
        (class, min_cost.max(fixed_cost + codec::get_encoded_length(operation)))
    }

    pub fn is_restrictable(self) -> bool {
        matches!(
            self,
            Self::Payment
                | Self::Preflight
                | Self::Read
                | Self::Proposal
                | Self::Query
                | Self::Expiry
        )
    }

    pub fn get_transfer_class(self) -> TransferClass {
        if self == Self::Restricted { TransferClass::Restricted } else { TransferClass::Regular }
    }

    fn create_budget(self) -> Option<Budget> {
        let bytes_per_s = match self {
            Self::Payment | Self::Resubmission => return None,
            Self::Certificate => CERTIFICATE_BYTES_PER_S,
            Self::Preflight => PREFLIGHT_BYTES_PER_S,
            Self::Read => READ_BYTES_PER_S,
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
    /// Indexed by [`Class`].
    budgets: [Option<Budget>; Class::ALL.len()],
}

impl Admission {
    pub fn new(max_window: usize) -> Self {
        let budgets = Class::ALL.map(Class::create_budget);
        Self {
            max_window,
            earned_window: RateWindow::default(),
            batch_window: RateWindow::default(),
            slow_growth_end: Duration::ZERO,
            budgets,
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
        match self.get_window_room(now, class, driver) {
            // Their signatures too are verified together, just before their batch leaves.
            None if class == Class::Preflight => {
                Some(budget_time.max(driver.get_next_preflight_time()))
            }
            None if class == Class::Proposal => {
                Some(budget_time.max(driver.get_next_proposal_time()))
            }
            None => Some(budget_time),
            Some(0) => None,
            // Signatures are verified just before their batch leaves, and so all together.
            Some(room) => {
                let is_full = self.is_full_batch(now, class, room.min(queued_cost));
                Some(budget_time.max(driver.get_next_batch_time(is_full)))
            }
        }
    }

    /// Returns the cost that `class` can admit at its admission time.
    pub fn get_room<T: Clone>(&self, now: Duration, class: Class, driver: &Driver<T>) -> usize {
        let balance = self.budgets[class as usize].map(|budget| budget.get_balance(now));
        let batch_limit = self.get_batch_limit(now);
        let window_room =
            self.get_window_room(now, class, driver).map(|room| room.min(batch_limit));
        balance.into_iter().chain(window_room).min().unwrap_or(usize::MAX)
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

    pub fn record_certified(&mut self, now: Duration, record: &RecordStatistics) {
        let RecordStatistics { byte_count, latency, base_latency, .. } = *record;
        self.earned_window.record_completion(now, byte_count, latency, base_latency);
        let base_latency = if now < self.slow_growth_end { Duration::ZERO } else { base_latency };
        self.batch_window.record_completion(now, byte_count, latency, base_latency);
        self.deposit_restricted(record.byte_count / CERTIFIED_PER_RESTRICTED);
    }

    fn get_batch_limit(&self, now: Duration) -> usize {
        let window = (MIN_WINDOW + self.batch_window.get_size(now)).min(self.max_window);
        window.div_ceil(MIN_BATCHES_PER_WINDOW)
    }

    /// Restricted clients have a window of their own, so they never take the room of others.
    fn get_window_room<T: Clone>(
        &self,
        now: Duration,
        class: Class,
        driver: &Driver<T>,
    ) -> Option<usize> {
        let window = match class {
            Class::Payment => self.get_window(now),
            Class::Restricted => self.get_window(now).div_ceil(CERTIFIED_PER_RESTRICTED),
            Class::Certificate
            | Class::Resubmission
            | Class::Preflight
            | Class::Read
            | Class::Proposal
            | Class::Query
            | Class::Expiry => return None,
        };
        let room = window.saturating_sub(driver.get_open_bytes(class.get_transfer_class()));
        // A batch for the last of the window would cost as much as a full one.
        let is_too_small = class == Class::Payment && room < window / (2 * MIN_BATCHES_PER_WINDOW);
        Some(if is_too_small { 0 } else { room })
    }
}
