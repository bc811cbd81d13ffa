//! The orders that are in force, each with the list that has its reference.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Address, NetworkEntry,
    issuer::{OrderList, OrderState},
};

/// The orders in force that a new configuration leaves out of its baseline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Discard {
    #[default]
    Nothing,
    /// All but the seizures.
    Freezes,
    All,
}

impl Discard {
    pub(crate) fn keeps_list(self, list: &OrderList) -> bool {
        self == Self::Nothing || (self == Self::Freezes && list.order.state == OrderState::Seized)
    }
}

/// Returns the lists of `entries`, those of a baseline included.
pub fn list_order_lists(entries: impl IntoIterator<Item = NetworkEntry>) -> Vec<OrderList> {
    let mut lists = Vec::new();
    for entry in entries {
        match entry {
            NetworkEntry::IssuerConfig(signed) => lists.extend_from_slice(&signed.config.baseline),
            NetworkEntry::Orders(signed) => lists.push(signed.list.clone()),
            NetworkEntry::KeyChange(_) => {}
        }
    }
    lists
}

/// The highest order of each address among some lists.
pub struct OrderIndex {
    lists: Vec<OrderList>,
    list_indexes: BTreeMap<Address, usize>,
}

impl OrderIndex {
    pub fn new(mut lists: Vec<OrderList>) -> Self {
        lists.sort_by_key(|list| list.order.get_rank());
        let indexed = lists.iter().enumerate();
        let list_indexes = indexed
            .flat_map(|(index, list)| list.addresses.iter().map(move |address| (*address, index)))
            .collect();
        Self { lists, list_indexes }
    }

    pub fn find_list(&self, address: &Address) -> Option<&OrderList> {
        self.list_indexes.get(address).map(|index| &self.lists[*index])
    }

    /// Iterates over the addresses that are frozen or seized, in ascending order.
    pub fn iter_restricted(&self) -> impl Iterator<Item = (&Address, &OrderList)> {
        (self.list_indexes.iter().map(|(address, index)| (address, &self.lists[*index])))
            .filter(|(_, list)| list.order.state != OrderState::Unfrozen)
    }

    /// Returns lists with exactly the orders of [`Self::iter_restricted`]. An unfreeze needs none, because
    /// no earlier order is valid under a new configuration.
    pub fn build_baseline(&self) -> Vec<OrderList> {
        let mut addresses = BTreeMap::<usize, Vec<Address>>::new();
        for (address, _) in self.iter_restricted() {
            addresses.entry(self.list_indexes[address]).or_default().push(*address);
        }
        let build_list = |(index, addresses): (usize, _)| {
            let OrderList { order, reference, .. } = &self.lists[index];
            OrderList { order: *order, reference: reference.clone(), addresses }
        };
        addresses.into_iter().map(build_list).collect()
    }

    /// Counts the addresses whose order here would change their state in `baseline`.
    pub(crate) fn count_changes(&self, baseline: &Self) -> usize {
        let is_changed = |(address, index): &(&Address, &usize)| {
            let order = self.lists[**index].order;
            match baseline.find_list(address).map(|list| list.order) {
                Some(kept) => kept.state != order.state && kept.get_rank() < order.get_rank(),
                None => order.state != OrderState::Unfrozen,
            }
        };
        self.list_indexes.iter().filter(is_changed).count()
    }
}
