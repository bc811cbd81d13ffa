//! The gateway's logic, as a deterministic state machine without I/O.
//!
//! ```text
//! operation -> fair queue of its class -> admission -> verification -> quorum driver -> reply
//!                  |
//!                  +-> shed, when the queue is full or the operation has waited too long
//! ```
//!
//! Its host passes in operations and verification results, and passes validators' responses to
//! [`GatewayMachine::get_driver_mut`]. After any of them, and at [`GatewayMachine::get_next_timeout`], it starts
//! the jobs of [`GatewayMachine::admit_operations`] and calls [`GatewayMachine::poll`].

mod admission;
mod arrivals;
mod class_window;
mod client_queue;
mod clients;
mod deferred_frames;
mod fair_queue;
mod large_replies;
mod releases;
mod restriction;
mod round_robin;
mod verification;

use std::{cell::Cell, mem, num::NonZeroU32, sync::Arc, time::Duration};

pub(crate) use admission::PAYMENT_BYTES;
use admission::{Admission, Class};
use arrivals::ArrivalTable;
pub use clients::ClientId;
use clients::{Clients, Standing};
use deferred_frames::DeferredFrames;
use fair_queue::{FairQueue, Position};
use large_replies::{LARGE_REPLY_BYTES, LargeReplyBudget};
use quorumpay_client::{
    Completion, ExpiryOutcome, Failure, Operation, Outcome, Refusal, Reply,
    driver::{Driver, DriverConfig, DriverOutput, RequestFrame, TransferClass},
};
use quorumpay_protocol::{Network, codec::get_encoded_length};
use quorumpay_sansio::Timer;
use releases::Releases;
pub use verification::{VerificationJob, VerificationResult};

/// An operation that has waited this long is shed. A pause of a needed validator rarely lasts longer, and
/// the client can still finish at another gateway within a second.
const MAX_QUEUEING_TIME: Duration = Duration::from_millis(300);
/// The interval of that check.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(50);
/// The expired operations of one class that a poll sheds. The next poll follows at once. After a pause a whole queue
/// expires, and 150,000 reads would take tens of megabytes in each vector on the way to their replies.
const MAX_EXPIRED_PER_POLL: usize = 16_384;
/// The queue of each class but reads. Half of it holds that time of 170,000 payments/s.
const QUEUE_CAPACITY: usize = 16 << 20;
/// Half of it holds that time of the reads' budget. A queued read takes several times its cost in memory.
const READ_QUEUE_CAPACITY: usize = 6 << 20;
/// Finding a forgery in a batch costs about this many valid signatures.
const FORGERY_WEIGHT: usize = 4;

/// An operation from its arrival to its last reply.
#[derive(Clone, Debug)]
pub struct OpenOperation<T> {
    /// The host's tag.
    pub tag: T,
    pub arrival_time: Duration,
    client: ClientId,
    class: Class,
    standing: Standing,
    cost: u32,
    notify_spendable: bool,
    /// Both are set at its admission to a class's window. The serials of open operations differ.
    serial: Option<NonZeroU32>,
    queueing_us: u32,
}

impl<T> OpenOperation<T> {
    fn new(tag: T, arrival_time: Duration, client: ClientId, class: Class, cost: usize) -> Self {
        let cost = cost as u32;
        Self {
            tag,
            arrival_time,
            client,
            class,
            standing: Standing::Regular,
            cost,
            notify_spendable: false,
            serial: None,
            queueing_us: 0,
        }
    }
}

/// The stages of the payments of one admission.
#[derive(Clone, Copy, Debug)]
pub struct PaymentDelays {
    /// How long the oldest had waited.
    pub admission: Duration,
    pub verification: Duration,
}

type QueuedOperation<T> = (OpenOperation<T>, Operation);

pub struct GatewayMachine<T> {
    network: Arc<Network>,
    driver: Driver<OpenOperation<T>>,
    /// Indexed by [`Class`].
    queues: [FairQueue<QueuedOperation<T>>; Class::ALL.len()],
    arrivals: ArrivalTable,
    get_stream_tag: fn(&T) -> Option<u64>,
    admission: Admission,
    releases: Releases,
    next_serial: NonZeroU32,
    clients: Clients,
    /// Indexed by whether the client is restricted.
    large_reply_budgets: [LargeReplyBudget; 2],
    /// Indexed by [`Class`]: whether its [`VerificationJob`] is running.
    is_verifying: [bool; Class::ALL.len()],
    /// Indexed by [`Class`]: whether a job has ended since the last poll.
    has_verified: [bool; Class::ALL.len()],
    /// Replies that did not come from the driver.
    completions: Vec<Completion<OpenOperation<T>>>,
    deferred_frames: DeferredFrames,
    /// The time of the last admission of payments, and the arrival time of its oldest.
    payment_times: Option<(Duration, Duration)>,
    payment_delays: Option<PaymentDelays>,
    open_count: usize,
    is_draining: bool,
    unix_time: Option<Duration>,
    expiry_time: Duration,
    timer: Timer,
}

impl<T: Clone + Send> GatewayMachine<T> {
    /// `max_in_flight` bounds the payment window, in payments. `get_stream_tag` returns the tag that a stream's client
    /// has chosen: it orders that client's operations. Those without one are served by their first arrival.
    pub fn new(
        network: Arc<Network>,
        config: DriverConfig,
        max_in_flight: usize,
        get_stream_tag: fn(&T) -> Option<u64>,
        seed: u64,
    ) -> Self {
        Self {
            driver: Driver::new(network.clone(), config, seed),
            network,
            queues: Class::ALL.map(|class| {
                FairQueue::new(if class.is_read() { READ_QUEUE_CAPACITY } else { QUEUE_CAPACITY })
            }),
            arrivals: ArrivalTable::new(seed),
            get_stream_tag,
            admission: Admission::new(max_in_flight.saturating_mul(PAYMENT_BYTES)),
            releases: Releases::default(),
            next_serial: NonZeroU32::MIN,
            clients: Clients::default(),
            large_reply_budgets: Default::default(),
            is_verifying: Default::default(),
            has_verified: Default::default(),
            completions: Vec::new(),
            deferred_frames: DeferredFrames::default(),
            payment_times: None,
            payment_delays: None,
            open_count: 0,
            is_draining: false,
            unix_time: None,
            expiry_time: Duration::ZERO,
            timer: Timer::default(),
        }
    }

    pub fn submit_operations(
        &mut self,
        now: Duration,
        client: ClientId,
        operations: impl IntoIterator<Item = (T, Operation)>,
    ) {
        let is_restricted = self.clients.is_restricted(now, client);
        let is_unproven = self.clients.is_unproven(now, client);
        for (tag, operation) in operations {
            let (mut class, cost) = Class::classify_operation(&operation, is_restricted);
            if let Operation::Submit { transfer: signed, .. } = &operation
                && self.driver.take_overdue(&signed.transfer)
            {
                class = Class::Resubmission;
            }
            let notify_spendable = operation.is_spendable_requested();
            let open = OpenOperation {
                notify_spendable,
                standing: match class {
                    Class::Payment if is_unproven => Standing::Unproven,
                    _ => Standing::Regular,
                },
                ..OpenOperation::new(tag, now, client, class, cost)
            };
            self.open_count += 1;
            self.queue_operation(now, open, operation);
        }
    }

    /// Has the next poll return a batcher's `reply`. It counts toward the limits of `client` like any other.
    pub fn complete_forwarded(
        &mut self,
        now: Duration,
        client: ClientId,
        tag: T,
        arrival_time: Duration,
        cost: usize,
        reply: Reply,
    ) {
        self.clients.record_admitted(now, client, cost);
        self.open_count += 1;
        let tag = OpenOperation::new(tag, arrival_time, client, Class::Payment, cost);
        self.completions.push(Completion { tag, reply });
    }

    /// Returns a job for each class that admits operations now. The host passes every job's result to
    /// [`Self::handle_verification`], before the next poll or later.
    pub fn admit_operations(&mut self, now: Duration) -> Vec<VerificationJob<T>> {
        self.timer.now = now;
        let mut jobs = Vec::new();
        for class in Class::ALL {
            if self.get_admission_time(class).is_some_and(|time| time <= now) {
                jobs.push(self.admit_class(now, class));
            }
        }
        jobs
    }

    pub fn handle_verification(&mut self, now: Duration, result: VerificationResult<T>) {
        let VerificationResult { class, cost, chunks } = result;
        self.is_verifying[class as usize] = false;
        self.has_verified[class as usize] = true;
        for (valid, mut invalid) in chunks {
            self.completions.append(&mut invalid);
            self.driver.preload_operations(valid.iter().map(|(_, operation)| operation));
            for (open, operation) in valid {
                let client = open.client;
                let transfer_class = match open.standing {
                    Standing::Regular => class.get_transfer_class(),
                    Standing::Unproven => TransferClass::Restricted,
                };
                self.driver.submit_in_class(now, open, operation, transfer_class, client);
            }
        }
        if self.admission.is_full_batch(now, class, cost) {
            self.driver.mark_batch_full();
        }
        if let Some((time, arrival_time)) = self.payment_times.take_if(|_| class == Class::Payment)
        {
            self.payment_delays = Some(PaymentDelays {
                admission: time.saturating_sub(arrival_time),
                verification: now.saturating_sub(time),
            });
        }
    }

    pub fn poll(&mut self, now: Duration) -> DriverOutput<OpenOperation<T>> {
        self.timer = Timer::new(now);
        self.shed_expired_operations(now);
        self.hold_due_batches(now);
        let mut output = self.driver.poll(now);
        self.has_verified = Default::default();
        if !self.completions.is_empty() {
            // Under an overload these are the majority, so they are not copied to another vector.
            let from_driver =
                mem::replace(&mut output.completions, mem::take(&mut self.completions));
            output.completions.splice(..0, from_driver);
        }
        self.account_for_output(now, &mut output);
        self.defer_frames(&mut output.frames);
        let admission_times = Class::ALL.map(|class| self.get_admission_time(class));
        let times = admission_times.into_iter().chain([self.driver.get_next_timeout()]).flatten();
        times.for_each(|time| self.timer.arm_timeout(time));
        output
    }

    /// Returns when to poll next if no input follows the last poll. That may be at once.
    pub fn get_next_timeout(&self) -> Option<Duration> {
        self.timer.get_next_timeout()
    }

    /// Sets the time at which signed queries are checked, if the system clock can be corrected.
    pub fn set_unix_time(&mut self, time: Duration) {
        self.unix_time = Some(time);
    }

    /// Sheds all further operations.
    pub fn start_draining(&mut self) {
        self.is_draining = true;
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn get_driver(&self) -> &Driver<OpenOperation<T>> {
        &self.driver
    }

    pub fn get_driver_mut(&mut self) -> &mut Driver<OpenOperation<T>> {
        &mut self.driver
    }

    /// Returns the number of operations without their last reply.
    pub fn get_open_count(&self) -> usize {
        self.open_count
    }

    /// Returns whether any payments wait for their batch, or for the window.
    pub fn has_queued_payments(&self) -> bool {
        !self.queues[Class::Payment as usize].is_empty()
    }

    /// Returns the payment window, in bytes.
    pub fn get_window(&self, now: Duration) -> usize {
        self.admission.get_window(now)
    }

    /// Returns the delays of the last verified payments, if any were verified since the last call.
    pub fn take_payment_delays(&mut self) -> Option<PaymentDelays> {
        self.payment_delays.take()
    }

    fn get_admission_time(&self, class: Class) -> Option<Duration> {
        let queued_cost = self.queues[class as usize].get_total_cost();
        (queued_cost > 0 && !self.is_verifying[class as usize]).then(|| {
            self.admission.get_admission_time(self.timer.now, class, queued_cost, &self.driver)
        })?
    }

    fn defer_frames(&mut self, frames: &mut Vec<RequestFrame>) {
        let verification_time = self.payment_times.map(|(time, _)| time);
        let batch_time = verification_time.or_else(|| self.get_admission_time(Class::Payment));
        self.deferred_frames.defer_frames(&mut self.timer, batch_time, frames);
    }

    fn admit_class(&mut self, now: Duration, class: Class) -> VerificationJob<T> {
        let room = self.admission.get_room(now, class, &self.driver);
        let (queued, cost) = self.take_operations(now, class, room);
        let mut operations = Vec::from_iter(queued.into_iter().map(|each| {
            if let Some(time) = each.shed_arrival_time {
                self.arrivals.insert_admitted(now, each.item.0.client, &each.item.1, time);
            }
            each.item
        }));
        self.admission.withdraw_cost(now, class, cost);
        if class.has_class_window() {
            self.occupy_window(now, class, &mut operations);
        }
        if class == Class::Payment {
            let oldest_time = operations.iter().map(|(open, _)| open.arrival_time).min();
            self.payment_times = oldest_time.map(|time| (now, time));
            if self.driver.may_need_slow_validator(now) {
                self.admission.record_slow_validator(now);
            }
            if !self.queues[class as usize].is_empty() {
                self.admission.record_limit(now);
            }
        }
        self.is_verifying[class as usize] = true;
        let (network, unix_time) = (self.network.clone(), self.unix_time.unwrap_or(now));
        VerificationJob { network, unix_time, class, cost, operations }
    }

    fn occupy_window(
        &mut self,
        now: Duration,
        class: Class,
        operations: &mut [(OpenOperation<T>, Operation)],
    ) {
        let mut cost = 0;
        for (open, operation) in operations {
            // The driver counts the open transfers.
            if matches!(operation, Operation::Submit { .. }) {
                continue;
            }
            self.next_serial = self.next_serial.checked_add(1).unwrap_or(NonZeroU32::MIN);
            open.serial = Some(self.next_serial);
            open.queueing_us = now.saturating_sub(open.arrival_time).as_micros() as u32;
            cost += open.cost as usize;
        }
        let has_remainder = !self.queues[class as usize].is_empty();
        self.admission.occupy_window(now, class, cost, has_remainder, &self.driver);
    }

    /// The batch that is due waits for its payments, also if it has become due since the last admission. Otherwise a retry
    /// or a restricted transfer would use up their interval. Verified operations wait for no further job, because under an
    /// overload one job follows another.
    fn hold_due_batches(&mut self, now: Duration) {
        let [holds_payments, holds_preflights] = [Class::Payment, Class::Preflight].map(|class| {
            let is_due = self.get_admission_time(class).is_some_and(|time| time <= now);
            (is_due || self.is_verifying[class as usize]) && !self.has_verified[class as usize]
        });
        self.driver.set_batch_held(holds_payments);
        self.driver.set_preflights_held(holds_preflights);
    }

    fn queue_operation(&mut self, now: Duration, open: OpenOperation<T>, operation: Operation) {
        if self.is_draining {
            return self.shed_operation(now, (open, operation), None);
        }
        let OpenOperation { client, class, cost, arrival_time, .. } = open;
        let stream_tag = (self.get_stream_tag)(&open.tag);
        let shed_arrival_time = (class.keeps_arrival_order())
            .then(|| self.arrivals.take_arrival_time(now, client, stream_tag, &operation))
            .flatten();
        let rank = match (stream_tag, &operation) {
            // It names no sender, so a stream's client could not pass its wait on to the transfer.
            (Some(_), Operation::Preflight(signed)) if signed.preflight.account.is_none() => 0,
            (Some(tag), _) => tag,
            (None, _) => shed_arrival_time.unwrap_or(arrival_time).as_micros() as u64,
        };
        // Unproven connections count as another source address, or the others would wait for a turn of each.
        let is_unproven = class == Class::Payment && open.standing == Standing::Unproven;
        let client = if is_unproven { ClientId(!client.0) } else { client };
        let position = Position { client, rank, shed_arrival_time };
        for entry in
            self.queues[class as usize].push_item(now, position, (open, operation), cost as usize)
        {
            self.shed_operation(now, entry.item, entry.shed_arrival_time);
        }
    }

    /// An operation that is shed before its admission has cost nothing.
    fn shed_operation(
        &mut self,
        now: Duration,
        (open, operation): QueuedOperation<T>,
        shed_arrival_time: Option<Duration>,
    ) {
        self.admission.record_shed(now, open.class);
        if open.class.keeps_arrival_order() {
            let time = shed_arrival_time.unwrap_or(open.arrival_time);
            let stream_tag = (self.get_stream_tag)(&open.tag);
            self.arrivals.insert_shed(now, open.client, stream_tag, &operation, time);
        }
        let reply = operation.to_overloaded_reply();
        self.completions.push(Completion { tag: OpenOperation { cost: 0, ..open }, reply });
    }

    fn shed_expired_operations(&mut self, now: Duration) {
        if self.queues.iter().all(FairQueue::is_empty)
            || !self.timer.poll_deadline(self.expiry_time)
        {
            return;
        }
        self.expiry_time = now + EXPIRY_INTERVAL;
        for class in Class::ALL {
            let expired_count = Cell::new(0);
            let should_shed = |(open, _): &QueuedOperation<T>| {
                let is_expired = now >= open.arrival_time + MAX_QUEUEING_TIME;
                expired_count.set(expired_count.get() + usize::from(is_expired));
                is_expired && expired_count.get() <= MAX_EXPIRED_PER_POLL
            };
            for expired in self.queues[class as usize].take_expired(should_shed) {
                self.shed_operation(now, expired.item, expired.shed_arrival_time);
            }
            if expired_count.get() > MAX_EXPIRED_PER_POLL {
                self.expiry_time = now;
            }
        }
        self.timer.arm_timeout(self.expiry_time);
    }

    fn account_for_output(&mut self, now: Duration, output: &mut DriverOutput<OpenOperation<T>>) {
        output
            .records
            .iter()
            .for_each(|record| self.admission.record_certified(now, record, &self.driver));
        for (class, release) in
            Class::ALL.into_iter().zip(self.releases.collect_releases(now, output))
        {
            if let Some(release) = release {
                self.admission.release_window(now, class, release, &self.driver);
            }
        }
        for open in output.unproductive.iter().filter(|open| open.class != Class::Resubmission) {
            self.charge_unproductive(now, open, open.cost as usize);
        }
        for (open, byte_count) in &output.discarded_bytes {
            self.charge_unproductive(now, open, byte_count.saturating_sub(open.cost as usize));
        }
        for Completion { tag: open, reply } in &mut output.completions {
            self.shed_large_reply(now, open, reply);
            if let cost @ 1.. = measure_unproductive_cost(&self.network, open, reply) {
                self.charge_unproductive(now, open, cost);
            }
            if !(open.notify_spendable && matches!(reply, Reply::Outcome(Outcome::Final(_)))) {
                self.open_count -= 1;
                // Its admission was a deposit, so that only unproductive work uses up the budget.
                if open.class == Class::Restricted {
                    self.admission.deposit_restricted(open.cost as usize);
                }
            }
        }
        self.credit_clients(now, &output.completions);
    }

    /// Bounds the memory of replies before they are encoded. A client's first large replies restrict it.
    fn shed_large_reply(&mut self, now: Duration, open: &OpenOperation<T>, reply: &mut Reply) {
        let byte_count = count_fetched_bytes(open, reply);
        if byte_count >= LARGE_REPLY_BYTES
            && !self.large_reply_budgets[usize::from(self.clients.is_restricted(now, open.client))]
                .try_withdraw_bytes(now, open.client, reply, byte_count)
        {
            *reply = match reply {
                Reply::Outcome(_) => Reply::Outcome(Outcome::Overloaded),
                _ => Reply::Failed(Failure::Overloaded),
            };
        }
    }

    fn charge_unproductive(&mut self, now: Duration, open: &OpenOperation<T>, cost: usize) {
        self.clients.record_unproductive(now, open.client, cost);
        if open.class == Class::Restricted {
            self.admission.withdraw_cost(now, Class::Restricted, cost);
        }
    }
}

/// Returns the unproductive cost that only a reply shows: a failure that the client caused, or transfers
/// and reports that it had validators send.
fn measure_unproductive_cost<T>(
    network: &Network,
    open: &OpenOperation<T>,
    reply: &Reply,
) -> usize {
    let cost = open.cost as usize;
    match reply {
        Reply::Outcome(Outcome::Invalid) => FORGERY_WEIGHT * cost,
        Reply::Failed(Failure::SequenceNotReached | Failure::InvalidProof(_)) => cost,
        Reply::Preflight(proof)
            if proof.leaf.reports.is_some() || proof.is_refused(network.get_committee()) =>
        {
            cost
        }
        _ => count_fetched_bytes(open, reply),
    }
}

/// Returns by how much the transfers in `reply` exceed its request.
fn count_fetched_bytes<T>(open: &OpenOperation<T>, reply: &Reply) -> usize {
    let fetched_bytes = match reply {
        Reply::Outcome(Outcome::Superseded(other)) => get_encoded_length(other.get_transfer()),
        Reply::Outcome(Outcome::Refused(Refusal::Equivocation(other))) => get_encoded_length(other),
        Reply::Slot(report) => get_encoded_length(&report.transfers),
        Reply::RevokedSlot(parts) => get_encoded_length(&parts.0.transfers),
        Reply::Expiry(ExpiryOutcome::Closed(other)) => get_encoded_length(other.get_transfer()),
        Reply::Acceptors(report) => get_encoded_length(&report.transfer),
        _ => 0,
    };
    fetched_bytes.saturating_sub(open.cost as usize)
}
