//! Operations that wait for admission, served by deficit round robin among their clients.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::clients::ClientId;

/// The bytes that a client may take in one turn: a dozen payments.
const QUANTUM: isize = 2 << 10;

struct ClientQueue<I> {
    /// Oldest first, each with its cost.
    items: VecDeque<(I, usize)>,
    total_cost: usize,
    /// What remains of its turn. An item that costs more leaves a debt.
    deficit: isize,
}

pub struct FairQueue<I> {
    /// Only clients with items. Never iterated, so its order cannot affect the output.
    clients: HashMap<ClientId, ClientQueue<I>>,
    turns: VecDeque<ClientId>,
    total_cost: usize,
    capacity: usize,
}

impl<I> FairQueue<I> {
    pub fn new(capacity: usize) -> Self {
        Self { clients: HashMap::default(), turns: VecDeque::new(), total_cost: 0, capacity }
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    /// Returns `item` if there is no room. Anyone may fill half of the capacity. The rest is for clients
    /// below an equal share of that half, so a flood cannot exclude a modest client.
    pub fn push_item(&mut self, client: ClientId, item: I, cost: usize) -> Option<I> {
        if self.total_cost >= self.capacity / 2 {
            let own_cost = self.clients.get(&client).map_or(0, |queue| queue.total_cost);
            if self.total_cost >= self.capacity || own_cost * self.turns.len() >= self.capacity / 2
            {
                return Some(item);
            }
        }
        let queue = self.clients.entry(client).or_insert_with(|| {
            self.turns.push_back(client);
            ClientQueue { items: VecDeque::new(), total_cost: 0, deficit: QUANTUM }
        });
        queue.items.push_back((item, cost));
        queue.total_cost += cost;
        self.total_cost += cost;
        None
    }

    /// Removes items in fair order until their cost reaches `limit`, and returns them with that cost.
    pub fn take_items(&mut self, limit: usize) -> (Vec<I>, usize) {
        let (mut items, mut taken_cost) = (Vec::new(), 0);
        // If everything fits, each client's items stay together, and so do their leaves in the batch.
        let is_contended = self.total_cost > limit;
        while taken_cost < limit
            && let Some(&client) = self.turns.front()
        {
            let queue = self.clients.get_mut(&client).expect("a client with a turn has a queue");
            while (queue.deficit > 0 || !is_contended)
                && taken_cost < limit
                && let Some((item, cost)) = queue.items.pop_front()
            {
                items.push(item);
                taken_cost += cost;
                queue.total_cost -= cost;
                queue.deficit -= cost as isize;
            }
            if queue.items.is_empty() {
                self.clients.remove(&client);
                self.turns.pop_front();
            } else if queue.deficit <= 0 {
                queue.deficit += QUANTUM;
                self.turns.rotate_left(1);
            }
        }
        self.total_cost -= taken_cost;
        (items, taken_cost)
    }

    /// Removes each client's oldest items, while `is_expired` holds.
    pub fn take_expired(&mut self, is_expired: impl Fn(&I) -> bool) -> Vec<I> {
        let mut items = Vec::new();
        self.turns.retain(|client| {
            let queue = self.clients.get_mut(client).expect("a client with a turn has a queue");
            while let Some((item, cost)) = queue.items.pop_front_if(|(item, _)| is_expired(item)) {
                items.push(item);
                queue.total_cost -= cost;
                self.total_cost -= cost;
            }
            let is_empty = queue.items.is_empty();
            if is_empty {
                self.clients.remove(client);
            }
            !is_empty
        });
        items
    }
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
