//! FIFO queues that take turns.

use std::collections::VecDeque;

/// Each operation is linear in the number of keys that have items, so it suits the listed gateways.
pub(crate) struct RoundRobin<K, T> {
    /// In the order of their turns. None is empty.
    queues: VecDeque<(K, VecDeque<T>)>,
}

impl<K, T> Default for RoundRobin<K, T> {
    fn default() -> Self {
        Self { queues: VecDeque::new() }
    }
}

impl<K: PartialEq, T> RoundRobin<K, T> {
    pub fn push_back(&mut self, key: K, item: T) {
        self.get_queue(key).push_back(item);
    }

    pub fn push_front(&mut self, key: K, item: T) {
        self.get_queue(key).push_front(item);
    }

    /// Returns whether the first item of any key is ready.
    pub fn has_ready(&self, is_ready: impl Fn(&T) -> bool) -> bool {
        self.queues.iter().any(|(_, queue)| is_ready(&queue[0]))
    }

    /// Takes the first item of the next key whose first item is ready.
    pub fn pop_ready(&mut self, is_ready: impl Fn(&T) -> bool) -> Option<T> {
        let index = self.queues.iter().position(|(_, queue)| is_ready(&queue[0]))?;
        let (key, mut queue) = self.queues.remove(index)?;
        let item = queue.pop_front();
        if !queue.is_empty() {
            self.queues.push_back((key, queue));
        }
        item
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.queues.iter_mut().flat_map(|(_, queue)| queue)
    }

    /// Removes all items, and returns those of each key in order.
    pub fn take_all(&mut self) -> impl Iterator<Item = T> + use<K, T> {
        std::mem::take(&mut self.queues).into_iter().flat_map(|(_, queue)| queue)
    }

    fn get_queue(&mut self, key: K) -> &mut VecDeque<T> {
        let index = self.queues.iter().position(|(other, _)| *other == key).unwrap_or_else(|| {
            self.queues.push_back((key, VecDeque::new()));
            self.queues.len() - 1
        });
        &mut self.queues[index].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_take_turns_and_an_unready_item_blocks_only_its_own_key() {
        let mut queues = RoundRobin::default();
        for item in [10, 11, 12, 20, 21, 30, 31] {
            queues.push_back(item / 10, item);
        }
        let items = Vec::from_iter(std::iter::from_fn(|| queues.pop_ready(|item| *item != 20)));
        assert_eq!(items, [10, 30, 11, 31, 12]);
        assert_eq!(Vec::from_iter(queues.take_all()), [20, 21]);
    }
}
