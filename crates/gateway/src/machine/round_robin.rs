//! Deficit round robin among flows, in which new flows get every other turn, oldest first.
//!
//! Under overload a round outlasts the time after which an operation is shed, so a flow that joined its
//! end would never be served.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    time::Duration,
};

use foldhash::HashMap;

/// The bytes that a flow may take in one turn: a dozen payments.
const QUANTUM: isize = 2 << 10;

pub struct Flow<Q> {
    pub queue: Q,
    /// The cost of the items in `queue`. A flow that the caller has emptied remains until its turn.
    pub cost: usize,
    /// What remains of its turn. An item that costs more leaves a debt.
    deficit: isize,
}

#[derive(Default)]
pub struct RoundRobin<Q> {
    /// Never iterated, so its order cannot affect the output.
    flows: HashMap<u64, Flow<Q>>,
    /// The keys of the flows that have had a turn.
    turns: VecDeque<u64>,
    /// The time of each other flow, the number of earlier flows, and its key.
    first_turns: BinaryHeap<Reverse<(Duration, u64, u64)>>,
    added_count: u64,
    is_first_turn: bool,
}

impl<Q: Default> RoundRobin<Q> {
    pub fn get_flow(&self, key: u64) -> Option<&Flow<Q>> {
        self.flows.get(&key)
    }

    pub fn get_flow_mut(&mut self, key: u64) -> Option<&mut Flow<Q>> {
        self.flows.get_mut(&key)
    }

    pub fn get_flow_count(&self) -> usize {
        self.flows.len()
    }

    /// Returns the queue of `key`, to which the caller adds an item of a positive `cost`. `get_time` orders
    /// the first turn of a new flow.
    pub fn add_cost(
        &mut self,
        key: u64,
        cost: usize,
        get_time: impl FnOnce() -> Duration,
    ) -> &mut Q {
        let flow = self.flows.entry(key).or_insert_with(|| {
            self.first_turns.push(Reverse((get_time(), self.added_count, key)));
            self.added_count += 1;
            Flow { queue: Q::default(), cost: 0, deficit: QUANTUM }
        });
        flow.cost += cost;
        &mut flow.queue
    }

    /// Serves flows until their cost reaches `limit`, and returns that cost. `serve_queue` does the same for
    /// one queue, and ends its turn by serving less. If everything fits, pass `usize::MAX`, which keeps each flow's items together.
    pub fn serve_flows(
        &mut self,
        limit: usize,
        mut serve_queue: impl FnMut(u64, &mut Q, usize) -> usize,
    ) -> usize {
        let mut served_cost = 0;
        while served_cost < limit && !self.flows.is_empty() {
            self.is_first_turn =
                self.turns.is_empty() || (self.is_first_turn && !self.first_turns.is_empty());
            let key = match self.first_turns.peek() {
                Some(Reverse((.., key))) if self.is_first_turn => *key,
                _ => self.turns[0],
            };
            let flow = self.flows.get_mut(&key).expect("a key with a turn has a flow");
            let turn_limit = match limit {
                usize::MAX => limit,
                _ => (limit - served_cost).min(flow.deficit.max(0) as usize),
            };
            let cost = serve_queue(key, &mut flow.queue, turn_limit);
            served_cost += cost;
            flow.cost -= cost;
            flow.deficit = if cost < turn_limit { 0 } else { flow.deficit - cost as isize };
            if flow.cost == 0 || flow.deficit <= 0 {
                if self.is_first_turn {
                    self.first_turns.pop();
                } else {
                    self.turns.pop_front();
                }
                self.is_first_turn = !self.is_first_turn;
                if flow.cost == 0 {
                    self.flows.remove(&key);
                } else {
                    flow.deficit += QUANTUM;
                    self.turns.push_back(key);
                }
            }
        }
        served_cost
    }

    /// Calls `remove_items` on each queue, and returns the sum of the costs that it has removed.
    pub fn remove_from_flows(&mut self, mut remove_items: impl FnMut(&mut Q) -> usize) -> usize {
        let mut removed_cost = 0;
        let mut update_flow = |key: &u64| {
            let flow = self.flows.get_mut(key).expect("a key with a turn has a flow");
            let cost = remove_items(&mut flow.queue);
            removed_cost += cost;
            flow.cost -= cost;
            let is_empty = flow.cost == 0;
            if is_empty {
                self.flows.remove(key);
            }
            !is_empty
        };
        self.turns.retain(&mut update_flow);
        self.first_turns.retain(|Reverse((.., key))| update_flow(key));
        removed_cost
    }
}
