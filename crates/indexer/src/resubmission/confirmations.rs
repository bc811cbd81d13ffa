//! Which validators have shown that they hold which records of the log.
//!
//! A confirmation belongs to one connection, since a validator cannot lose its disk and keep that. A
//! record is settled once a quorum has confirmed it, and each of those connections has then answered
//! another request. So a quorum held it at one moment, and f faults leave it an honest holder.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use itertools::Itertools;
use quorumpay_protocol::ValidatorIndex;
use tokio::time::Instant;

use crate::number_set::NumberSet;

/// How long the second answers are awaited, before both passes start again.
const PASS_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct ConnectionId(ValidatorIndex, u64);

pub struct Confirmations {
    quorum: usize,
    /// The records that need no further confirmation.
    settled: NumberSet,
    /// The other records that each open connection has confirmed.
    confirmed: BTreeMap<ConnectionId, NumberSet>,
    /// When each open connection's last answered request was sent.
    request_times: BTreeMap<ConnectionId, Instant>,
    /// An earlier value of `confirmed`, with its time.
    first_pass: Option<(Instant, BTreeMap<ConnectionId, NumberSet>)>,
    connection_count: u64,
}

impl Confirmations {
    pub fn new(quorum: usize, settled: NumberSet) -> Self {
        let (confirmed, request_times) = Default::default();
        Self { quorum, settled, confirmed, request_times, first_pass: None, connection_count: 0 }
    }

    pub fn open_connection(&mut self, validator: ValidatorIndex) -> ConnectionId {
        self.connection_count += 1;
        let id = ConnectionId(validator, self.connection_count);
        self.confirmed.insert(id, NumberSet::new());
        id
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        self.confirmed.remove(&id);
        self.request_times.remove(&id);
    }

    /// Records that the validator has listed or applied the records `numbers`.
    pub fn confirm_records(&mut self, id: ConnectionId, numbers: impl IntoIterator<Item = u64>) {
        let Some(confirmed) = self.confirmed.get_mut(&id) else { return };
        let unsettled = numbers.into_iter().filter(|number| !self.settled.contains(number));
        confirmed.extend(unsettled.map(|number| number..number + 1));
    }

    pub fn record_response(&mut self, id: ConnectionId, request_time: Instant) {
        self.request_times.extend(self.confirmed.contains_key(&id).then_some((id, request_time)));
    }

    pub fn has_confirmed(&self, validator: ValidatorIndex, number: u64) -> bool {
        let ids = ConnectionId(validator, 0)..=ConnectionId(validator, u64::MAX);
        self.confirmed.range(ids).any(|(_, numbers)| numbers.contains(&number))
    }

    /// Returns whether closing the connection would drop a confirmation.
    pub fn is_needed(&self, id: ConnectionId) -> bool {
        self.confirmed.get(&id).is_some_and(|numbers| !numbers.is_empty())
    }

    /// Returns the records that are settled, or that await only the second answers.
    pub fn find_confirmed_records(&self) -> NumberSet {
        &self.settled | &find_quorum_numbers(self.confirmed.iter(), self.quorum)
    }

    pub fn find_unsettled_records(&self, numbers: &Range<u64>) -> NumberSet {
        self.settled.gaps(numbers).collect()
    }

    /// Settles the records `numbers`, whose transfers a certified checkpoint includes.
    pub fn add_settled_records(&mut self, numbers: NumberSet) {
        self.settled.extend(numbers);
    }

    /// Returns the settled records. Those before `start` have expired, and so count as settled.
    pub fn settle_records(&mut self, now: Instant, start: u64) -> &NumberSet {
        self.settled.extend((start > 0).then_some(0..start));
        let is_finished = self.first_pass.as_ref().is_none_or(|(time, confirmed)| {
            let has_answered = |id| self.request_times.get(id).is_some_and(|sent| sent > time);
            let answered = confirmed.iter().filter(|(id, _)| has_answered(*id));
            let numbers = find_quorum_numbers(answered, self.quorum);
            let is_complete = numbers == find_quorum_numbers(confirmed.iter(), self.quorum);
            self.settled.extend(numbers);
            is_complete || now >= *time + PASS_TIMEOUT
        });
        for confirmed in self.confirmed.values_mut() {
            self.settled.iter().for_each(|range| confirmed.remove(range.clone()));
        }
        if is_finished {
            self.first_pass = Some((now, self.confirmed.clone()));
        }
        &self.settled
    }
}

/// Returns the numbers that at least `quorum` validators have in `sets`, which are sorted by id.
fn find_quorum_numbers<'a>(
    sets: impl Iterator<Item = (&'a ConnectionId, &'a NumberSet)>,
    quorum: usize,
) -> NumberSet {
    let mut changes = BTreeMap::<u64, isize>::new();
    for (_, own_sets) in &sets.chunk_by(|(id, _)| id.0) {
        for range in NumberSet::from_iter(own_sets.flat_map(|(_, set)| set.iter().cloned())) {
            *changes.entry(range.start).or_default() += 1;
            *changes.entry(range.end).or_default() -= 1;
        }
    }
    let (mut numbers, mut validator_count) = (NumberSet::new(), 0);
    for ((start, change), (end, _)) in changes.into_iter().tuple_windows() {
        validator_count += change;
        numbers.extend((validator_count >= quorum as isize).then_some(start..end));
    }
    numbers
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_is_settled_only_if_a_quorum_has_held_it_at_one_moment() {
        let (mut confirmations, mut now) =
            (Confirmations::new(3, NumberSet::new()), Instant::now());
        let confirm_at = |confirmations: &mut Confirmations, validator| {
            let id = confirmations.open_connection(ValidatorIndex(validator));
            confirmations.confirm_records(id, [5]);
            id
        };
        let mut answer_passes = |confirmations: &mut Confirmations, ids: &[ConnectionId]| {
            (0..3).any(|_| {
                now += PASS_TIMEOUT;
                ids.iter().for_each(|id| confirmations.record_response(*id, now));
                confirmations.settle_records(now, 0).contains(&5)
            })
        };
        let [first, second, repeated] =
            [0, 1, 1].map(|index| confirm_at(&mut confirmations, index));
        assert!(!answer_passes(&mut confirmations, &[first, second, repeated]));
        // Validator 0 has lost its disk, and the end of its connection has not been noticed.
        let third = confirm_at(&mut confirmations, 2);
        assert!(!answer_passes(&mut confirmations, &[second, repeated, third]));
        confirmations.close_connection(first);
        assert!(confirmations.find_confirmed_records().is_empty());
        let reopened = confirm_at(&mut confirmations, 0);
        assert!(answer_passes(&mut confirmations, &[reopened, second, third]));
    }
}
