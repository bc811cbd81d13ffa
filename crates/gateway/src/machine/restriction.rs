//! Moves operations between their class and the restricted one, as the past of their client changes.

use std::time::Duration;

use quorumpay_client::{Completion, Outcome, Reply, driver::TransferClass};

use super::{
    GatewayMachine, OpenOperation, QueuedOperation, admission::Class, client_queue::Entry,
    clients::Standing,
};

/// An unproven transfer waits with the restricted ones while this much of both awaits votes: over two of the largest.
const MAX_UNPROVEN_BYTES: usize = 1 << 20;

impl<T: Clone + Send> GatewayMachine<T> {
    /// Removes operations for an admission, and returns them with their cost. Regular and unproven ones each have
    /// `room`, and those that move to another queue take none.
    pub(super) fn take_operations(
        &mut self,
        now: Duration,
        class: Class,
        room: usize,
    ) -> (Vec<Entry<QueuedOperation<T>>>, usize) {
        let (mut entries, mut regular_cost, mut unproven_cost) = (Vec::new(), 0, 0);
        loop {
            let limit = room - regular_cost.max(unproven_cost);
            let (mut taken, cost) = self.queues[class as usize].take_items(now, limit);
            let moved_cost = self.charge_clients(now, class, &mut taken);
            let unproven = taken.iter().filter(|entry| entry.item.0.standing == Standing::Unproven);
            let added_cost: usize = unproven.map(|entry| entry.cost).sum();
            unproven_cost += added_cost;
            regular_cost += cost - moved_cost - added_cost;
            if entries.is_empty() {
                entries = taken;
            } else {
                entries.append(&mut taken);
            }
            if moved_cost + added_cost == 0 || regular_cost.max(unproven_cost) >= room {
                return (entries, regular_cost + unproven_cost);
            }
        }
    }

    /// Charges `entries` to their clients. Moves those that belong in another queue, and returns their cost.
    fn charge_clients(
        &mut self,
        now: Duration,
        class: Class,
        entries: &mut Vec<Entry<QueuedOperation<T>>>,
    ) -> usize {
        let mut moved_indexes = Vec::new();
        let mut start_index = 0;
        for group in entries.chunk_by_mut(|left, right| left.item.0.client == right.item.0.client) {
            let (client, indexes) =
                (group[0].item.0.client, start_index..start_index + group.len());
            start_index = indexes.end;
            if class.is_restrictable() && self.clients.is_restricted(now, client) {
                group.iter_mut().for_each(|entry| entry.item.0.class = Class::Restricted);
                moved_indexes.extend(indexes);
            } else if class == Class::Payment && self.clients.is_on_probation(now, client) {
                for (entry, index) in group.iter_mut().zip(indexes) {
                    if !self.admit_on_probation(now, &mut entry.item.0) {
                        moved_indexes.push(index);
                    }
                }
            } else {
                group.iter_mut().for_each(|entry| entry.item.0.standing = Standing::Regular);
                let cost = group.iter().map(|entry| entry.cost).sum();
                self.clients.record_admitted(now, client, cost);
            }
        }
        let (mut moved_indexes, mut index) = (moved_indexes.into_iter().peekable(), 0);
        let is_moved = |_: &mut _| {
            index += 1;
            moved_indexes.next_if_eq(&(index - 1)).is_some()
        };
        let mut moved_cost = 0;
        for Entry { item: (open, operation), cost, .. } in entries.extract_if(.., is_moved) {
            moved_cost += cost;
            self.queue_operation(now, open, operation);
        }
        moved_cost
    }

    /// Charges a transfer of a client on probation, or sets the class and the standing with which it waits again.
    fn admit_on_probation(&mut self, now: Duration, open: &mut OpenOperation<T>) -> bool {
        let is_unproven = self.clients.is_unproven(now, open.client);
        let standing = if is_unproven { Standing::Unproven } else { Standing::Regular };
        if std::mem::replace(&mut open.standing, standing) != standing && is_unproven {
            return false;
        }
        let open_bytes = self.driver.get_open_bytes(TransferClass::Restricted);
        if self.clients.get_probation_room(now, open.client) == 0
            || (is_unproven && open_bytes >= MAX_UNPROVEN_BYTES)
        {
            open.class = Class::Restricted;
            return false;
        }
        self.clients.record_admitted(now, open.client, open.cost as usize);
        true
    }

    /// Records the replies of each client, and returns to their class the operations for which its probation now has room.
    pub(super) fn credit_clients(
        &mut self,
        now: Duration,
        completions: &[Completion<OpenOperation<T>>],
    ) {
        for group in completions.chunk_by(|left, right| left.tag.client == right.tag.client) {
            let (client, mut cost, mut certified_cost) = (group[0].tag.client, 0, 0);
            for Completion { tag: open, reply } in group {
                let is_final = matches!(reply, Reply::Outcome(Outcome::Final(_)));
                certified_cost += if is_final { open.cost as usize } else { 0 };
                cost += if is_final && open.notify_spendable { 0 } else { open.cost as usize };
            }
            self.clients.record_answered(now, client, cost, certified_cost);
            let queue = &mut self.queues[Class::Restricted as usize];
            if cost == 0 || queue.is_empty() || self.clients.is_restricted(now, client) {
                continue;
            }
            let room = self.clients.get_probation_room(now, client);
            for Entry { item: (open, operation), .. } in queue.take_client_items(client, room) {
                let (class, _) = Class::classify_operation(&operation, false);
                let open = OpenOperation { class, standing: Standing::Regular, ..open };
                self.queue_operation(now, open, operation);
            }
        }
    }
}
