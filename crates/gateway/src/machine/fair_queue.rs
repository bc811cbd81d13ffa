//! Operations that wait for admission.
//!
//! Half of each admission goes to the resent operations that first arrived earliest, so that a backlog which clients
//! hold drains in the order of arrival. For the rest, source addresses take turns, and so do the connections of each,
//! so that a modest client waits for no other's backlog.

use std::{collections::BTreeMap, time::Duration};

use foldhash::HashMap;

use super::{
    arrivals::ARRIVAL_LIFETIME,
    client_queue::{ClientQueue, Entry},
    clients::ClientId,
    round_robin::RoundRobin,
};

/// A client has a backlog for this long after one of its resends is served.
const BACKLOG_DURATION: Duration = Duration::from_secs(1);

/// What determines when an item is served.
#[derive(Clone, Copy)]
pub struct Position {
    pub client: ClientId,
    /// Among the client's items, the lowest is first.
    pub rank: u64,
    /// When it first arrived, if the gateway has shed it or its preflight since.
    pub shed_arrival_time: Option<Duration>,
}

pub struct FairQueue<I> {
    sources: RoundRobin<RoundRobin<ClientQueue<I>>>,
    /// The resent items, by their first arrival and their serial, each with its client and its rank.
    resent: BTreeMap<(Duration, u64), (ClientId, u64)>,
    /// When a resent item of each source and client was last served. Their next first turn counts from then, or a
    /// few clients with many old operations could take all first turns. Its order never affects the output.
    service_times: HashMap<u64, Duration>,
    cleanup_time: Duration,
    next_serial: u64,
    total_cost: usize,
    capacity: usize,
}

impl<I> FairQueue<I> {
    pub fn new(capacity: usize) -> Self {
        Self {
            sources: RoundRobin::default(),
            resent: BTreeMap::new(),
            service_times: HashMap::default(),
            cleanup_time: Duration::ZERO,
            next_serial: 0,
            total_cost: 0,
            capacity,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.total_cost == 0
    }

    pub fn get_total_cost(&self) -> usize {
        self.total_cost
    }

    /// Returns the items that have no room: new ones of a higher rank, or else `item`.
    pub fn push_item(
        &mut self,
        now: Duration,
        position: Position,
        item: I,
        cost: usize,
    ) -> Vec<Entry<I>> {
        let Position { client, rank, shed_arrival_time } = position;
        self.next_serial += 1;
        let (key, mut rejected) = ((rank, self.next_serial), Vec::new());
        let entry = Entry { item, cost, key, shed_arrival_time };
        while !self.has_room(client) {
            match self.remove_entry(client, |queue| queue.pop_last_after(key)) {
                Some(entry) => rejected.push(entry),
                None => {
                    rejected.push(entry);
                    return rejected;
                }
            }
        }
        let get_turn_time = |flow_key| match shed_arrival_time {
            Some(time) => {
                self.service_times.get(&flow_key).map_or(time, |served| time.max(*served))
            }
            None => now,
        };
        let source = client.get_source();
        let clients = self.sources.add_cost(source, cost, || get_turn_time(source));
        clients.add_cost(client.0, cost, || get_turn_time(client.0)).push_entry(entry);
        if let Some(time) = shed_arrival_time {
            self.resent.insert((time, self.next_serial), (client, rank));
        }
        self.total_cost += cost;
        rejected
    }

    /// Removes items until their cost reaches `limit`, and returns them with that cost.
    pub fn take_items(&mut self, now: Duration, limit: usize) -> (Vec<Entry<I>>, usize) {
        let (mut items, initial_cost) = (Vec::new(), self.total_cost);
        // If everything fits, each client's items stay together, and so do their leaves in the batch.
        let mut turn_limit = usize::MAX;
        if self.total_cost > limit {
            items = self.take_oldest(now, limit / 2);
            turn_limit = limit.saturating_sub(initial_cost - self.total_cost);
        }
        let Self { sources, resent, service_times, .. } = self;
        self.total_cost -= sources.serve_flows(turn_limit, |_, clients, limit| {
            clients.serve_flows(limit, |key, queue, limit| {
                // New items would pass a client's backlog, so they get a turn of one item.
                let has_backlog = limit < usize::MAX
                    && (queue.has_resent()
                        || service_times
                            .get(&key)
                            .is_some_and(|time| now < *time + BACKLOG_DURATION));
                let mut cost = 0;
                while cost < limit
                    && (!has_backlog || cost == 0 || queue.has_resent())
                    && let Some(entry) = queue.pop_first()
                {
                    if let Some(client) = remove_from_index(resent, &entry) {
                        record_service(service_times, now, client);
                    }
                    cost += entry.cost;
                    items.push(entry);
                }
                cost
            })
        });
        if now >= self.cleanup_time {
            self.service_times.retain(|_, time| now < *time + ARRIVAL_LIFETIME);
            self.cleanup_time = now + ARRIVAL_LIFETIME;
        }
        (items, initial_cost - self.total_cost)
    }

    /// Removes the first items of `client`, until their cost reaches `limit`.
    pub fn take_client_items(&mut self, client: ClientId, limit: usize) -> Vec<Entry<I>> {
        let (mut entries, initial_cost) = (Vec::new(), self.total_cost);
        while initial_cost - self.total_cost < limit
            && let Some(entry) = self.remove_entry(client, ClientQueue::pop_first)
        {
            remove_from_index(&mut self.resent, &entry);
            entries.push(entry);
        }
        entries
    }

    /// Removes the items for which `is_expired` holds. It must hold for all that were pushed before those.
    pub fn take_expired(&mut self, is_expired: impl Fn(&I) -> bool + Copy) -> Vec<Entry<I>> {
        let mut items = Vec::new();
        self.total_cost -= self.sources.remove_from_flows(|clients| {
            clients.remove_from_flows(|queue| {
                let costs = queue.take_expired(is_expired).map(|entry| {
                    remove_from_index(&mut self.resent, &entry);
                    let cost = entry.cost;
                    items.push(entry);
                    cost
                });
                costs.sum()
            })
        });
        items
    }

    /// Removes items for the earliest times of arrival, until their cost reaches `limit`. A time pays for its client's
    /// lowest rank, which may have waited at another gateway, and the two items exchange their times.
    fn take_oldest(&mut self, now: Duration, limit: usize) -> Vec<Entry<I>> {
        let (mut entries, mut cost) = (Vec::new(), 0);
        while cost < limit
            && let Some(((_, serial), (client, rank))) = self.resent.pop_first()
        {
            let mut exchanged_time = None;
            let entry = self.remove_entry(client, |queue| {
                let first = queue.pop_first()?;
                if let Some(oldest) = queue.get_resent_mut((rank, serial)) {
                    oldest.shed_arrival_time = first.shed_arrival_time;
                    exchanged_time = first.shed_arrival_time;
                }
                Some(first)
            });
            let entry = entry.expect("`resent` lists queued items");
            if let Some(time) = exchanged_time {
                remove_from_index(&mut self.resent, &entry);
                self.resent.insert((time, serial), (client, rank));
            }
            record_service(&mut self.service_times, now, client);
            cost += entry.cost;
            entries.push((client.0, entry));
        }
        entries.sort_by_cached_key(|(client, _)| *client);
        entries.into_iter().map(|(_, entry)| entry).collect()
    }

    fn remove_entry(
        &mut self,
        client: ClientId,
        remove: impl FnOnce(&mut ClientQueue<I>) -> Option<Entry<I>>,
    ) -> Option<Entry<I>> {
        let source = self.sources.get_flow_mut(client.get_source())?;
        let flow = source.queue.get_flow_mut(client.0)?;
        let entry = remove(&mut flow.queue)?;
        flow.cost -= entry.cost;
        source.cost -= entry.cost;
        self.total_cost -= entry.cost;
        Some(entry)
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

/// Returns the client of `entry`, if that was resent.
fn remove_from_index<I>(
    resent: &mut BTreeMap<(Duration, u64), (ClientId, u64)>,
    entry: &Entry<I>,
) -> Option<ClientId> {
    resent.remove(&(entry.shed_arrival_time?, entry.key.1)).map(|(client, _)| client)
}

fn record_service(service_times: &mut HashMap<u64, Duration>, now: Duration, client: ClientId) {
    service_times.extend([(client.get_source(), now), (client.0, now)]);
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Duration = Duration::from_secs(100);

    /// An item with `age_s` above zero is resent.
    fn build_position(client: ClientId, rank: u64, age_s: u64) -> Position {
        let shed_arrival_time = (age_s > 0).then(|| NOW - Duration::from_secs(age_s));
        Position { client, rank, shed_arrival_time }
    }

    fn list_items<I>(entries: Vec<Entry<I>>) -> Vec<I> {
        entries.into_iter().map(|entry| entry.item).collect()
    }

    #[test]
    fn flooding_clients_neither_exclude_nor_delay_a_modest_one() {
        let mut queue = FairQueue::new(800_000);
        let mut count_accepted = |client, count, cost| {
            let position = build_position(ClientId(client), 0, 0);
            (0..count).filter(|_| queue.push_item(NOW, position, client, cost).is_empty()).count()
        };
        assert_eq!(count_accepted(1, 10_000, 100), 4000);
        assert_eq!(count_accepted(2, 100, 10_000), 20);
        assert_eq!(count_accepted(3, 10, 100), 10);
        let (items, cost) = queue.take_items(NOW, 101_000);
        let counts =
            [1, 2, 3].map(|client| items.iter().filter(|item| item.item == client).count());
        assert_eq!((counts, cost), ([500, 5, 10], 101_000));
        assert_eq!(queue.take_expired(|_| true).len(), 3515);
        assert!(queue.is_empty());
    }

    #[test]
    fn lower_rank_is_served_first_and_displaces_a_higher_one() {
        let mut queue = FairQueue::new(600);
        let rejected = [(10, 0), (11, 0), (12, 0), (13, 0), (2, 5), (1, 0)].map(|(rank, age_s)| {
            list_items(queue.push_item(NOW, build_position(ClientId(1), rank, age_s), rank, 100))
        });
        assert_eq!(rejected.concat(), [13, 12, 11]);
        assert_eq!(list_items(queue.take_items(NOW, 300).0), [1, 2, 10]);
    }

    #[test]
    fn time_of_arrival_pays_for_one_item() {
        let mut queue = FairQueue::new(800_000);
        for (client, rank, age_s) in [(1, 9, 50), (1, 1, 0), (1, 2, 0), (2, 3, 5), (2, 4, 5)] {
            queue.push_item(NOW, build_position(ClientId(client), rank, age_s), rank, 100);
        }
        assert_eq!(list_items(queue.take_oldest(NOW, 300)), [1, 3, 4]);
        assert!(queue.take_expired(|_| true).iter().all(|entry| entry.shed_arrival_time.is_none()));
    }

    #[test]
    fn clients_with_one_item_are_served_in_the_order_of_their_first_arrival() {
        for source_count in [1, 100] {
            let mut queue = FairQueue::new(800_000);
            for age_s in 0..100 {
                let client = ClientId::new(1 + age_s % source_count, 1 + age_s);
                queue.push_item(NOW, build_position(client, 0, age_s), age_s, 100);
            }
            let mut items = list_items(queue.take_items(NOW, 2000).0);
            items.sort_unstable();
            assert_eq!(items, Vec::from_iter(80..100));
            assert_eq!(queue.take_expired(|_| true).len(), 80);
            assert!(queue.resent.is_empty());
        }
    }

    #[test]
    fn clients_with_many_old_items_do_not_starve_a_new_one() {
        for source_count in [1, 20] {
            let mut queue = FairQueue::new(800_000);
            let modest = ClientId::new(source_count, 99);
            let service_round = (0..20).find(|round| {
                let now = NOW + Duration::from_millis(*round);
                for index in 1..=20 {
                    let client = ClientId::new(1 + index % source_count, index);
                    queue.push_item(now, build_position(client, *round, 50), client, 100);
                }
                if *round == 1 {
                    queue.push_item(now, build_position(modest, 0, 0), modest, 100);
                }
                list_items(queue.take_items(now, 2000).0).contains(&modest)
            });
            assert!(matches!(service_round, Some(..=3)), "{service_round:?}");
        }
    }
}
