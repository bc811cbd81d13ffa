//! The unfinished payments, in the order in which they will be made. Each change of one is a transition
//! of [`QueuedPayment::compute_transition`], which this module applies to the queue and the store.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    time::Duration,
};

use super::{CertificateCache, State, StoreKey, StoredStatus, provisional::ProvisionalQueue};
use crate::{
    FailedPayment, IdempotencyKey, MAX_QUEUED_PAYMENTS, Payment, Store, WalletError,
    machine::payment_state::{
        Lifetime, PaymentEvent, PaymentOutcome, PaymentState, QueuedPayment, Transition,
    },
    payment::FailureCause,
};

#[derive(Default)]
pub(crate) struct PaymentQueue {
    stored: VecDeque<QueuedPayment>,
    /// The position of each of `stored`. A payment that ends behind another leaves a gap in the numbers.
    positions: VecDeque<Position>,
    /// The staged [`StoreKey::GapCount`].
    gap_count: u64,
    /// It follows `stored`.
    provisional: ProvisionalQueue,
    /// An index of the payments in [`PaymentState::Cancelling`].
    cancelling_keys: BTreeSet<IdempotencyKey>,
    /// An index of those in [`PaymentState::Revoking`].
    revoking_keys: BTreeSet<IdempotencyKey>,
    /// An index of those with [`Lifetime::Until`].
    expiries: BTreeSet<(Duration, IdempotencyKey)>,
    /// How many payments have entered `stored`.
    arrival_count: u64,
    /// How many [`State::apply_to_leading`] has ended.
    leading_end_count: u64,
}

#[derive(Clone, Copy)]
struct Position {
    /// That of its [`StoreKey::Payment`].
    number: u64,
    arrival_index: u64,
}

/// Separates the payments that were queued at one time from later ones.
#[derive(Clone, Copy)]
pub(crate) struct QueueEnds {
    stored: u64,
    pub provisional: u64,
}

impl PaymentQueue {
    pub fn get_stored(&self) -> &VecDeque<QueuedPayment> {
        &self.stored
    }

    pub fn get_provisional(&self) -> &ProvisionalQueue {
        &self.provisional
    }

    pub fn get_cancelling_keys(&self) -> &BTreeSet<IdempotencyKey> {
        &self.cancelling_keys
    }

    pub fn get_revoking_keys(&self) -> &BTreeSet<IdempotencyKey> {
        &self.revoking_keys
    }

    pub fn get_next_expiry(&self) -> Option<Duration> {
        self.expiries.first().map(|(expires_at, _)| *expires_at)
    }

    /// Returns whether an unsigned payment has passed its expiry time, and awaits the check for a newer copy.
    pub fn has_overdue_payments(&self) -> bool {
        let cancelling = self.stored.iter().filter(|entry| entry.state.is_cancelling());
        cancelling
            .take(self.cancelling_keys.len())
            .any(|entry| matches!(entry.lifetime, Lifetime::Over { .. }))
    }

    pub fn count_due(&self, unix_time: Duration) -> usize {
        self.expiries.iter().take_while(|(expires_at, _)| *expires_at <= unix_time).count()
    }

    /// Adds the stored payment at `index` to the indexes, or with `is_added` false removes it.
    fn update_indexes(&mut self, index: usize, is_added: bool) {
        fn update_set<T: Ord>(set: &mut BTreeSet<T>, item: T, is_added: bool) {
            match is_added {
                true => set.insert(item),
                false => set.remove(&item),
            };
        }
        let QueuedPayment { payment: Payment { key, .. }, state, lifetime, .. } =
            &self.stored[index];
        if state.is_cancelling() {
            update_set(&mut self.cancelling_keys, key.clone(), is_added);
        } else if state.is_revoking() {
            update_set(&mut self.revoking_keys, key.clone(), is_added);
        } else if let Lifetime::Until(expires_at) = *lifetime {
            update_set(&mut self.expiries, (expires_at, key.clone()), is_added);
        }
    }

    /// Returns the index of the stored payment with `number`.
    pub fn find_index(&self, number: u64) -> Option<usize> {
        self.positions.binary_search_by_key(&number, |position| position.number).ok()
    }

    fn push_stored(&mut self, entry: QueuedPayment, number: u64) {
        self.positions.push_back(Position { number, arrival_index: self.arrival_count });
        self.arrival_count += 1;
        self.stored.push_back(entry);
        self.update_indexes(self.stored.len() - 1, true);
    }

    pub fn iter_entries(&self) -> impl Iterator<Item = &QueuedPayment> {
        self.stored.iter().chain(self.provisional.iter_entries())
    }

    pub fn iter_payments(&self) -> impl Iterator<Item = &Payment> {
        self.iter_entries().map(|entry| &entry.payment)
    }

    pub fn count_unfinished(&self) -> usize {
        self.stored.len() + self.provisional.iter_entries().len()
    }

    pub fn count_signed(&self) -> usize {
        self.stored.partition_point(|entry| entry.state.is_signed())
    }

    pub fn count_unresolved(&self) -> usize {
        self.stored.partition_point(|entry| entry.state == PaymentState::Unresolved)
    }

    pub fn count_blocked(&self) -> usize {
        self.stored.partition_point(|entry| entry.state.is_blocked())
    }

    pub fn count_loaded(&self) -> usize {
        self.stored.partition_point(|entry| entry.is_loaded)
    }
}

impl<S: Store> State<S> {
    /// Reads the stored payments. Those of the open transfer then need [`Self::load_signed_states`].
    pub(super) fn load_queue(&mut self) -> Result<(), WalletError> {
        self.queue.gap_count = self.staged.read(&self.store, StoreKey::GapCount)?.unwrap_or(0);
        let mut remaining_gap_count = self.queue.gap_count;
        for number in self.get_queue_numbers().take(2 * MAX_QUEUED_PAYMENTS) {
            self.prefetch_value(StoreKey::Payment(number.to_be_bytes()));
        }
        let cache = &mut CertificateCache::new();
        for number in self.get_queue_numbers() {
            let key = StoreKey::Payment(number.to_be_bytes());
            let (payment, status) = match self.staged.read(&self.store, key)? {
                Some(record) => record,
                None if remaining_gap_count > 0 => {
                    remaining_gap_count -= 1;
                    continue;
                }
                None => self.read_payment(number)?,
            };
            let is_blocked = self.queue.stored.len() < self.committed_restrictions.blocked_count;
            let entry = self.build_loaded_entry(payment, status, is_blocked, cache)?;
            self.queue.push_stored(entry, number);
        }
        Ok(())
    }

    pub(super) fn build_loaded_entry(
        &self,
        payment: Payment,
        status: StoredStatus,
        is_blocked: bool,
        cache: &mut CertificateCache,
    ) -> Result<QueuedPayment, WalletError> {
        let state = match status {
            StoredStatus::Cancelling | StoredStatus::Overdue { .. } => {
                PaymentState::Cancelling { is_blocked }
            }
            _ if is_blocked => PaymentState::Blocked,
            _ => PaymentState::Queued,
        };
        let lifetime = match status {
            StoredStatus::Expiring { expires_at_ms } => {
                Lifetime::Until(Duration::from_millis(expires_at_ms))
            }
            StoredStatus::Overdue { expires_at_ms, sequence } => Lifetime::Over {
                expires_at: Duration::from_millis(expires_at_ms),
                certificate: self.read_proof(sequence, cache)?,
            },
            _ => Lifetime::Unlimited,
        };
        Ok(QueuedPayment { payment, state, is_loaded: true, lifetime })
    }

    pub(super) fn load_signed_states(&mut self) -> Result<(), WalletError> {
        let signed_count = self.count_open_payments();
        if self.queue.stored.range(..signed_count).any(|each| each.state.is_blocked()) {
            return Err(WalletError::Corrupt("a signed payment is blocked".into()));
        }
        let unresolved_count = self.committed_restrictions.unresolved_count.min(signed_count);
        for index in 0..signed_count {
            self.update_entry(index, |entry| {
                entry.state = match entry.state {
                    _ if index < unresolved_count => PaymentState::Unresolved,
                    PaymentState::Cancelling { .. } => PaymentState::Revoking { is_signing: false },
                    _ => PaymentState::Signed,
                }
            });
        }
        Ok(())
    }

    /// Returns the range that has the numbers of the stored unfinished payments.
    fn get_queue_numbers(&self) -> Range<u64> {
        self.header.queue_start..self.header.queue_end
    }

    /// Returns a number that grows when the first payment ends, unless [`Self::apply_to_selected`] ends it.
    pub fn get_queue_position(&self) -> u64 {
        self.queue.leading_end_count
    }

    pub fn get_queue_ends(&self) -> QueueEnds {
        QueueEnds {
            stored: self.queue.arrival_count,
            provisional: self.queue.provisional.get_next_number(),
        }
    }

    pub fn is_first_payment_before(&self, ends: QueueEnds) -> bool {
        match self.queue.positions.front() {
            Some(position) => position.arrival_index < ends.stored,
            None => (self.queue.provisional.get_first_number())
                .is_some_and(|number| number < ends.provisional),
        }
    }

    /// Adds `payment` in [`PaymentState::Queued`].
    pub fn push_payment(&mut self, payment: Payment) {
        self.push_entry(QueuedPayment::new(payment, PaymentState::Queued));
    }

    /// Adds `payment` in [`PaymentState::Provisional`], or gives it the earlier deadline.
    pub fn push_provisional(&mut self, payment: Payment, deadline: Duration) {
        let entry = QueuedPayment::new(payment, PaymentState::Provisional);
        self.queue.provisional.push_entry(entry, deadline);
    }

    /// Applies `get_event(index)` to each of the first `count` payments. Those that end must be the first.
    pub fn apply_to_leading(&mut self, count: usize, get_event: impl Fn(usize) -> PaymentEvent) {
        let (stored_count, mut kept_count) = (count.min(self.queue.stored.len()), 0);
        for index in 0..stored_count {
            let Some(outcome) = self.advance_stored(kept_count, get_event(index)) else {
                kept_count += 1;
                continue;
            };
            assert_eq!(kept_count, 0, "payment {index} has ended behind an unfinished one");
            self.queue.leading_end_count += 1;
            let entry = self.pop_entry(outcome.to_stored_status());
            self.finish_payment(entry, outcome);
        }
        for index in stored_count..count {
            let Some(entry) = self.queue.provisional.pop_first() else { return };
            self.advance_provisional(entry, get_event(index));
        }
    }

    /// Applies `event` to those of the first `count` payments that `is_selected` accepts. None may end
    /// as final or abandoned.
    pub fn apply_to_selected(
        &mut self,
        count: usize,
        is_selected: impl Fn(&QueuedPayment) -> bool,
        event: &PaymentEvent,
    ) {
        let (stored_count, mut ended) = (count.min(self.queue.stored.len()), VecDeque::new());
        for index in 0..stored_count {
            if is_selected(&self.queue.stored[index]) {
                ended.extend(self.advance_stored(index, event.clone()).map(|end| (index, end)));
            }
        }
        let mut popped_count = 0;
        while let Some((_, outcome)) = ended.pop_front_if(|(index, _)| *index == popped_count) {
            let entry = self.pop_entry(outcome.to_stored_status());
            self.finish_payment(entry, outcome);
            popped_count += 1;
        }
        if let Some((start, _)) = ended.front() {
            let start = start - popped_count;
            ended
                .iter()
                .for_each(|(index, _)| self.queue.update_indexes(index - popped_count, false));
            let tail = self.queue.stored.split_off(start).into_iter();
            let tail = tail.zip(self.queue.positions.split_off(start));
            for (index, (entry, position)) in (start + popped_count..).zip(tail) {
                match ended.pop_front_if(|(ended_index, _)| *ended_index == index) {
                    Some((_, outcome)) => {
                        assert!(
                            outcome.to_stored_status().is_none(),
                            "{event:?} keeps the key used"
                        );
                        self.remove_record(position.number, &entry.payment.key);
                        self.finish_payment(entry, outcome);
                    }
                    None => {
                        self.queue.stored.push_back(entry);
                        self.queue.positions.push_back(position);
                    }
                }
            }
            self.update_number_range();
            // Each renumbered payment is charged to one gap, and an opening reads at most twice the largest queue.
            if self.queue.gap_count >= self.queue.stored.len() as u64 {
                self.close_gaps(self.queue.stored.len());
            }
        }
        let provisional = self.queue.provisional.iter_entries().take(count - stored_count);
        let keys =
            provisional.filter(|each| is_selected(each)).map(|each| each.payment.key.clone());
        for key in Vec::from_iter(keys) {
            self.apply_to_provisional(&key, event.clone());
        }
    }

    /// Stores the provisional payments with `keys` in front of the stored ones, of which none is signed or loaded.
    pub fn promote_provisional(&mut self, keys: &[IdempotencyKey]) {
        let stored_count = self.queue.stored.len();
        keys.iter().for_each(|key| self.apply_to_provisional(key, PaymentEvent::RemoveDeadline));
        for _ in 0..stored_count {
            let entry = self.pop_entry(None);
            self.push_entry(entry);
        }
    }

    /// Gives the first `count` stored payments consecutive numbers.
    pub(super) fn close_gaps(&mut self, count: usize) {
        for (number, index) in (self.header.queue_start..).zip(0..count) {
            let old_number = std::mem::replace(&mut self.queue.positions[index].number, number);
            if old_number != number {
                self.staged.remove(StoreKey::Payment(old_number.to_be_bytes()));
                self.write_record(index);
            }
        }
        self.update_number_range();
    }

    /// Makes the header's range start and end with a stored payment, and counts its gaps.
    fn update_number_range(&mut self) {
        let (header, positions) = (&mut self.header, &self.queue.positions);
        header.queue_start = positions.front().map_or(header.queue_end, |first| first.number);
        header.queue_end = positions.back().map_or(header.queue_end, |last| last.number + 1);
        let gap_count = header.queue_end - header.queue_start - positions.len() as u64;
        if std::mem::replace(&mut self.queue.gap_count, gap_count) != gap_count {
            self.staged.write(StoreKey::GapCount, &gap_count);
        }
    }

    fn write_record(&mut self, index: usize) {
        let (entry, number) = (&self.queue.stored[index], self.queue.positions[index].number);
        self.staged.write(StoreKey::Number(&entry.payment.key), &number);
        let record = (&entry.payment, entry.to_stored_status());
        self.staged.write(StoreKey::Payment(number.to_be_bytes()), &record);
    }

    /// Applies `event` to the provisional payment with `key`, if there is one.
    pub fn apply_to_provisional(&mut self, key: &IdempotencyKey, event: PaymentEvent) {
        if let Some(entry) = self.queue.provisional.remove_entry(key) {
            self.advance_provisional(entry, event);
        }
    }

    /// Applies `event` to each signed payment.
    pub fn apply_to_signed(&mut self, event: &PaymentEvent) {
        self.apply_to_leading(self.queue.count_signed(), |_| event.clone());
    }

    /// Takes an `entry` that has left the provisional queue, as it does with every transition.
    fn advance_provisional(&mut self, entry: QueuedPayment, event: PaymentEvent) {
        match entry.compute_transition(event) {
            Transition::Enter(state) => self.push_entry(QueuedPayment { state, ..entry }),
            Transition::End(outcome) => self.finish_payment(entry, outcome),
        }
    }

    /// Returns the outcome if the payment at `index` ends, in which case the caller removes it.
    pub(super) fn advance_stored(
        &mut self,
        index: usize,
        event: PaymentEvent,
    ) -> Option<PaymentOutcome> {
        match self.queue.stored[index].compute_transition(event) {
            Transition::Enter(state) => self.update_entry(index, |entry| entry.state = state),
            Transition::End(outcome) => return Some(outcome),
        }
        None
    }

    /// Changes the stored payment at `index`, with the indexes and its record.
    pub(super) fn update_entry(&mut self, index: usize, update: impl FnOnce(&mut QueuedPayment)) {
        self.queue.update_indexes(index, false);
        let entry = &mut self.queue.stored[index];
        let old_status = entry.to_stored_status();
        update(entry);
        // A payment that the user has cancelled does not expire.
        if entry.state.is_ending() && matches!(entry.lifetime, Lifetime::Until(_)) {
            entry.lifetime = Lifetime::Unlimited;
        }
        if entry.to_stored_status() != old_status {
            let key = StoreKey::Payment(self.queue.positions[index].number.to_be_bytes());
            self.staged.write(key, &(&entry.payment, entry.to_stored_status()));
        }
        self.queue.update_indexes(index, true);
    }

    pub(super) fn push_entry(&mut self, entry: QueuedPayment) {
        self.remove_failure(&entry.payment.key);
        self.queue.push_stored(entry, self.header.queue_end);
        self.header.queue_end += 1;
        self.write_record(self.queue.stored.len() - 1);
    }

    /// Removes the first stored payment. Without a `status`, its key becomes free.
    pub(super) fn pop_entry(&mut self, status: Option<StoredStatus>) -> QueuedPayment {
        self.queue.update_indexes(0, false);
        let entry = self.queue.stored.pop_front().expect("the caller has checked the length");
        let (payment, number) = (&entry.payment, self.header.queue_start);
        self.queue.positions.pop_front();
        self.update_number_range();
        match status {
            Some(status) => {
                self.staged.write(StoreKey::Payment(number.to_be_bytes()), &(payment, status));
            }
            None => self.remove_record(number, &payment.key),
        }
        entry
    }

    pub fn remove_record(&mut self, number: u64, key: &IdempotencyKey) {
        self.staged.remove(StoreKey::Payment(number.to_be_bytes()));
        self.staged.remove(StoreKey::Number(key));
    }

    /// Reports an `entry` that has left the queue.
    pub(super) fn finish_payment(&mut self, entry: QueuedPayment, outcome: PaymentOutcome) {
        let QueuedPayment { payment, state, .. } = entry;
        let is_unpaid = match &outcome {
            PaymentOutcome::Dropped(error) => {
                matches!(error, WalletError::NotSent(_) | WalletError::InsufficientFunds { .. })
            }
            PaymentOutcome::Failed(cause) => {
                !matches!(cause, FailureCause::Indeterminate | FailureCause::PossibleRepeat)
            }
            _ => false,
        };
        if is_unpaid && self.has_other_devices() {
            self.record_cancellation(&payment.key);
        }
        let cause = match outcome {
            PaymentOutcome::Detached => {
                return self.detach_entry(QueuedPayment { payment, ..entry });
            }
            PaymentOutcome::Final(receipt) => return self.results.push((payment.key, Ok(receipt))),
            PaymentOutcome::Dropped(error) => return self.results.push((payment.key, Err(error))),
            PaymentOutcome::Cancelled => {
                self.record_cancellation(&payment.key);
                let error = WalletError::Cancelled(payment.key.clone());
                return self.results.push((payment.key, Err(error)));
            }
            PaymentOutcome::Expired(certificate) => {
                self.record_expiry(&payment, certificate.as_deref());
                FailureCause::Expired(certificate)
            }
            PaymentOutcome::Abandoned => FailureCause::Indeterminate,
            PaymentOutcome::Failed(cause) => cause,
        };
        let failed = FailedPayment { payment, cause, expires_at: entry.lifetime.get_expiry() };
        self.results.push((failed.payment.key.clone(), Err(failed.to_error())));
        if state != PaymentState::Provisional {
            self.record_failure(failed);
        }
    }
}

impl QueuedPayment {
    pub(super) fn to_stored_status(&self) -> StoredStatus {
        let to_milliseconds = |time: &Duration| time.as_millis() as u64;
        match &self.lifetime {
            Lifetime::Over { expires_at, certificate } => StoredStatus::Overdue {
                expires_at_ms: to_milliseconds(expires_at),
                sequence: certificate.as_ref().map(|each| each.transfer.get_slot().sequence),
            },
            _ if self.state.is_ending() => StoredStatus::Cancelling,
            Lifetime::Until(time) => {
                StoredStatus::Expiring { expires_at_ms: to_milliseconds(time) }
            }
            Lifetime::Unlimited => StoredStatus::Unfinished,
        }
    }
}

impl PaymentOutcome {
    /// Returns `None` if the payment gives up its number.
    fn to_stored_status(&self) -> Option<StoredStatus> {
        match self {
            Self::Final(receipt) => Some(StoredStatus::Final {
                sequence: receipt.certificate.transfer.get_slot().sequence,
                output_index: receipt.output_index as u16,
            }),
            Self::Abandoned => Some(StoredStatus::Indeterminate),
            Self::Failed(_)
            | Self::Cancelled
            | Self::Expired(_)
            | Self::Dropped(_)
            | Self::Detached => None,
        }
    }
}
