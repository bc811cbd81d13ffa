//! Operations that wait for admission. Source addresses take turns, and so do the connections of each.

use std::collections::VecDeque;

use super::{clients::ClientId, round_robin::RoundRobin};

/// Oldest first, each with its cost.
type ClientQueue<I> = VecDeque<(I, usize)>;

pub struct FairQueue<I> {
    sources: RoundRobin<RoundRobin<ClientQueue<I>>>,
    total_cost: usize,
    capacity: usize,
}

impl<I> FairQueue<I> {
    pub fn new(capacity: usize) -> Self {
        Self { sources: RoundRobin::default(), total_cost: 0, capacity }
    }

    pub fn is_empty(&self) -> bool {
        self.total_cost == 0
    }

    pub fn get_total_cost(&self) -> usize {
        self.total_cost
    }

    /// Returns `item` if there is no room.
    pub fn push_item(&mut self, client: ClientId, item: I, cost: usize) -> Option<I> {
        if !self.has_room(client) {
            return Some(item);
        }
        let clients = self.sources.add_cost(client.get_source(), cost);
        clients.add_cost(client.0, cost).push_back((item, cost));
        self.total_cost += cost;
        None
    }

    /// Removes items in fair order until their cost reaches `limit`, and returns them with that cost.
    pub fn take_items(&mut self, limit: usize) -> (Vec<I>, usize) {
        let mut items = Vec::new();
        // If everything fits, each client's items stay together, and so do their leaves in the batch.
        let limit = if self.total_cost > limit { limit } else { usize::MAX };
        let cost = self.sources.serve_flows(limit, |clients, limit| {
            clients.serve_flows(limit, |queue, limit| {
                move_items(queue, &mut items, |_, moved_cost| moved_cost < limit)
            })
        });
        self.total_cost -= cost;
        (items, cost)
    }

    /// Removes each client's oldest items, while `is_expired` holds.
    pub fn take_expired(&mut self, is_expired: impl Fn(&I) -> bool) -> Vec<I> {
        let mut items = Vec::new();
        self.total_cost -= self.sources.remove_from_flows(|clients| {
            clients.remove_from_flows(|queue| {
                move_items(queue, &mut items, |item, _| is_expired(item))
            })
        });
        items
    }

    /// Anyone may fill half of the capacity. The rest is for clients below an equal share of that half, so
    /// a flood cannot exclude a modest client. New connections add at most three quarters to their source's share.
    fn has_room(&self, client: ClientId) -> bool {
        let is_within_share = || {
            self.sources.get_flow(client.get_source()).is_none_or(|source| {
                let source_share = self.capacity / 2 / self.sources.get_flow_count();
                let client_cost = source.queue.get_flow(client.0).map_or(0, |flow| flow.cost);
                source.cost < source_share * 7 / 4
                    && client_cost * source.queue.get_flow_count() < source_share
            })
        };
        self.total_cost < self.capacity / 2
            || (self.total_cost < self.capacity && is_within_share())
    }
}

/// Moves the oldest items while `is_moved` holds for the next one and the cost so far. Returns that cost.
fn move_items<I>(
    queue: &mut ClientQueue<I>,
    items: &mut Vec<I>,
    is_moved: impl Fn(&I, usize) -> bool,
) -> usize {
    let mut moved_cost = 0;
    while let Some((item, cost)) = queue.pop_front_if(|(item, _)| is_moved(item, moved_cost)) {
        items.push(item);
        moved_cost += cost;
    }
    moved_cost
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flooding_clients_neither_exclude_nor_delay_a_modest_one() {
        let mut queue = FairQueue::new(800_000);
        let mut count_accepted = |client, count, cost| {
            (0..count).filter(|_| queue.push_item(ClientId(client), client, cost).is_none()).count()
        };
        assert_eq!(count_accepted(1, 10_000, 100), 4000);
        assert_eq!(count_accepted(2, 100, 10_000), 20);
        assert_eq!(count_accepted(3, 10, 100), 10);
        let (items, cost) = queue.take_items(101_000);
        let counts = [1, 2, 3].map(|client| items.iter().filter(|item| **item == client).count());
        assert_eq!((counts, cost), ([500, 5, 10], 101_000));
        assert_eq!(queue.take_expired(|_| true).len(), 3515);
        assert!(queue.is_empty());
    }
}
