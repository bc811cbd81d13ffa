//! The configuration and the orders that are in force, whatever their order of arrival.

use std::{
    collections::{BTreeMap, HashMap, btree_map},
    sync::Arc,
};

use super::{IssuerConfig, Order, OrderList, SignedConfig, SignedOrders};
use crate::{Address, EntryId, TransferId};

/// 128 KiB. With 10,000 orders, 1% of the senders need a lookup in the hash table.
const FILTER_WORD_COUNT: usize = 1 << 14;

struct InstalledConfig {
    position: u64,
    id: EntryId,
    signed: Arc<SignedConfig>,
}

#[derive(Default)]
pub struct OrderTable {
    config: Option<InstalledConfig>,
    /// Each order in force, with the position of its entry. Only a configuration removes any.
    orders: HashMap<Address, (Order, u64)>,
    /// The number of those orders at each position.
    order_counts: BTreeMap<u64, usize>,
    /// A bit for the first 20 bits of each address in `orders`. It is empty without a configuration.
    filter: Vec<u64>,
}

#[inline]
fn locate_filter_bit(Address([a, b, c, ..]): &Address) -> (usize, u64) {
    (usize::from(u16::from_le_bytes([*a, *b])) % FILTER_WORD_COUNT, 1 << (c % 64))
}

impl OrderTable {
    pub fn get_config(&self) -> Option<(EntryId, &IssuerConfig)> {
        self.config.as_ref().map(|installed| (installed.id, &installed.signed.config))
    }

    pub fn get_order(&self, address: &Address) -> Option<&Order> {
        self.orders.get(address).map(|(order, _)| order)
    }

    pub fn count_orders(&self) -> usize {
        self.orders.len()
    }

    /// Returns whether an order forbids a vote on a request of `sender`. See [`Order::permits_vote`].
    #[inline]
    pub fn refuses_vote(&self, sender: &Address, transfer_id: Option<&TransferId>) -> bool {
        if self.filter.is_empty() {
            return false;
        }
        let (word, bit) = locate_filter_bit(sender);
        self.filter[word] & bit != 0
            && self.get_order(sender).is_some_and(|order| !order.permits_vote(transfer_id))
    }

    pub(crate) fn is_new_config(&self, id: EntryId, config: &IssuerConfig) -> bool {
        self.get_config().is_none_or(|(old_id, old)| (old.number, old_id) < (config.number, id))
    }

    /// Returns the configuration of `signed`, if that is in force and one of the orders would be.
    pub(crate) fn find_config_of_new_orders(&self, signed: &SignedOrders) -> Option<&IssuerConfig> {
        let (id, config) = self.get_config()?;
        let OrderList { order, addresses, .. } = &signed.list;
        (id == signed.config_id && addresses.iter().any(|each| self.is_new_order(each, order)))
            .then_some(config)
    }

    /// Replaces all orders by the baseline, and returns the positions of the entries that this supersedes.
    pub(crate) fn install_config(
        &mut self,
        position: u64,
        id: EntryId,
        signed: &Arc<SignedConfig>,
    ) -> Vec<u64> {
        let config = Some(InstalledConfig { position, id, signed: signed.clone() });
        let filter = vec![0; FILTER_WORD_COUNT];
        let old = std::mem::replace(self, Self { config, filter, ..Self::default() });
        for list in &signed.config.baseline {
            self.insert_orders(position, list);
        }
        old.order_counts.into_keys().chain(old.config.map(|config| config.position)).collect()
    }

    /// Returns the positions of the lists of which no order is in force any more.
    pub(crate) fn insert_orders(&mut self, position: u64, list: &OrderList) -> Vec<u64> {
        let Some(config_position) = self.config.as_ref().map(|config| config.position) else {
            return Vec::new();
        };
        let mut superseded = Vec::new();
        for address in &list.addresses {
            if !self.is_new_order(address, &list.order) {
                continue;
            }
            let (word, bit) = locate_filter_bit(address);
            self.filter[word] |= bit;
            *self.order_counts.entry(position).or_default() += 1;
            if let Some((_, old)) = self.orders.insert(*address, (list.order, position))
                && let btree_map::Entry::Occupied(mut count) = self.order_counts.entry(old)
            {
                *count.get_mut() -= 1;
                if *count.get() == 0 {
                    count.remove();
                    superseded.extend((old != config_position).then_some(old));
                }
            }
        }
        superseded
    }

    fn is_new_order(&self, address: &Address, order: &Order) -> bool {
        self.get_order(address).is_none_or(|old| old.get_rank() < order.get_rank())
    }
}
