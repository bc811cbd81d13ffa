//! The provisional payments, by arrival, key and deadline.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{IdempotencyKey, Payment, machine::payment_state::QueuedPayment};

/// Payments are numbered in the order of arrival.
#[derive(Default)]
pub(crate) struct ProvisionalQueue {
    entries: BTreeMap<u64, (QueuedPayment, Duration)>,
    numbers: BTreeMap<IdempotencyKey, u64>,
    deadlines: BTreeSet<(Duration, u64)>,
    next_number: u64,
}

impl ProvisionalQueue {
    pub fn iter_entries(&self) -> impl ExactSizeIterator<Item = &QueuedPayment> {
        self.entries.values().map(|(entry, _)| entry)
    }

    /// Returns the payments whose number is below `end`.
    pub fn iter_before(&self, end: u64) -> impl Iterator<Item = &Payment> {
        self.entries.range(..end).map(|(_, (entry, _))| &entry.payment)
    }

    pub fn get_payment(&self, key: &IdempotencyKey) -> Option<&Payment> {
        Some(&self.entries[self.numbers.get(key)?].0.payment)
    }

    pub fn get_first_number(&self) -> Option<u64> {
        self.entries.keys().next().copied()
    }

    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// A payment that is queued already keeps its position, and gets the earlier deadline.
    pub(super) fn push_entry(&mut self, entry: QueuedPayment, deadline: Duration) {
        let number = *self.numbers.entry(entry.payment.key.clone()).or_insert(self.next_number);
        self.next_number += 1;
        let (_, earliest) = self.entries.entry(number).or_insert((entry, deadline));
        self.deadlines.remove(&(*earliest, number));
        *earliest = deadline.min(*earliest);
        self.deadlines.insert((*earliest, number));
    }

    /// Returns the number and the contents of a payment whose deadline has passed.
    pub fn find_expired(&self, now: Duration) -> Option<(u64, &Payment)> {
        let number = self.deadlines.first().filter(|(deadline, _)| *deadline <= now)?.1;
        Some((number, &self.entries[&number].0.payment))
    }

    pub(super) fn pop_first(&mut self) -> Option<QueuedPayment> {
        self.remove_number(self.get_first_number()?)
    }

    pub(super) fn remove_entry(&mut self, key: &IdempotencyKey) -> Option<QueuedPayment> {
        self.remove_number(*self.numbers.get(key)?)
    }

    fn remove_number(&mut self, number: u64) -> Option<QueuedPayment> {
        let (entry, deadline) = self.entries.remove(&number)?;
        self.numbers.remove(&entry.payment.key);
        self.deadlines.remove(&(deadline, number));
        Some(entry)
    }
}
