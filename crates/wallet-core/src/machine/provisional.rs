//! Unsigned payments with a deadline. They are stored only with the transfer that holds them, so
//! neither a timeout nor a crash leaves one behind for a later credit to fund.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{IdempotencyKey, Payment};

/// Payments are numbered in the order of arrival.
#[derive(Default)]
pub(super) struct ProvisionalQueue {
    payments: BTreeMap<u64, (Payment, Duration)>,
    numbers: BTreeMap<IdempotencyKey, u64>,
    deadlines: BTreeSet<(Duration, u64)>,
    next_number: u64,
}

impl ProvisionalQueue {
    pub fn iter_payments(&self) -> impl ExactSizeIterator<Item = &Payment> {
        self.payments.values().map(|(payment, _)| payment)
    }

    pub fn get_payment(&self, key: &IdempotencyKey) -> Option<&Payment> {
        Some(&self.payments[self.numbers.get(key)?].0)
    }

    pub fn get_first_number(&self) -> Option<u64> {
        self.payments.keys().next().copied()
    }

    pub fn get_next_number(&self) -> u64 {
        self.next_number
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// A payment that is queued already keeps its position, and gets the earlier deadline.
    pub fn push_payment(&mut self, payment: Payment, deadline: Duration) {
        let number = *self.numbers.entry(payment.key.clone()).or_insert(self.next_number);
        self.next_number += 1;
        let (_, earliest) = self.payments.entry(number).or_insert((payment, deadline));
        self.deadlines.remove(&(*earliest, number));
        *earliest = deadline.min(*earliest);
        self.deadlines.insert((*earliest, number));
    }

    /// Removes the first payment if `predicate` accepts its number and contents.
    pub fn pop_first_if(
        &mut self,
        predicate: impl FnOnce(u64, &Payment) -> bool,
    ) -> Option<Payment> {
        let (&number, (payment, _)) = self.payments.first_key_value()?;
        self.remove_number(predicate(number, payment).then_some(number)?)
    }

    /// Removes a payment whose deadline has passed, and returns it with its number.
    pub fn pop_expired(&mut self, now: Duration) -> Option<(u64, Payment)> {
        let number = self.deadlines.first().filter(|(deadline, _)| *deadline <= now)?.1;
        Some((number, self.remove_number(number)?))
    }

    pub fn remove_payment(&mut self, key: &IdempotencyKey) -> Option<Payment> {
        self.remove_number(*self.numbers.get(key)?)
    }

    fn remove_number(&mut self, number: u64) -> Option<Payment> {
        let (payment, deadline) = self.payments.remove(&number)?;
        self.numbers.remove(&payment.key);
        self.deadlines.remove(&(deadline, number));
        Some(payment)
    }
}
