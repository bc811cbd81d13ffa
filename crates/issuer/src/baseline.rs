//! The orders that are in force, each with the list that has its reference.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Address, NetworkEntry, NetworkEntryTable,
    codec::get_encoded_length,
    issuer::{MAX_BASELINE_BYTES, Order, OrderList, OrderState},
};

/// The orders in force that a new configuration ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Discard {
    #[default]
    Nothing,
    /// All but the seizures.
    Freezes,
    All,
}

/// Returns the lists of `entries`, those of a baseline included.
pub fn list_order_lists(entries: impl IntoIterator<Item = NetworkEntry>) -> Vec<OrderList> {
    let mut lists = Vec::new();
    for entry in entries {
        match entry {
            NetworkEntry::IssuerConfig(signed) => lists.extend_from_slice(&signed.config.baseline),
            NetworkEntry::Orders(signed) => lists.push(signed.list.clone()),
            NetworkEntry::KeyChange(_) | NetworkEntry::SeizureBounds(_) => {}
        }
    }
    lists
}

/// Returns the lists of `table`, without the freezes in the baselines of earlier configurations.
pub(crate) fn list_valid_lists(table: &NetworkEntryTable) -> Vec<OrderList> {
    let config_id = table.get_orders().get_config().map(|(id, _)| id);
    let list_valid = |(id, entry): &(_, NetworkEntry)| {
        let is_earlier = matches!(entry, NetworkEntry::IssuerConfig(_)) && Some(*id) != config_id;
        let lists = list_order_lists([entry.clone()]).into_iter();
        lists.filter(move |list| !is_earlier || list.order.state == OrderState::Seized)
    };
    table.iter_identified_entries().flat_map(list_valid).collect()
}

/// Returns one list for each state, with its highest version. An address then takes 32 bytes, without a reference.
fn merge_lists(lists: Vec<OrderList>) -> Vec<OrderList> {
    let mut merged = BTreeMap::new();
    for OrderList { order, addresses, .. } in lists {
        let list = merged.entry(order.state).or_insert_with(|| OrderList {
            order,
            reference: "kept from an earlier configuration".into(),
            addresses: Vec::new(),
        });
        list.order = Order { version: order.version.max(list.order.version), ..order };
        list.addresses.extend(addresses);
    }
    merged.into_values().collect()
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
    /// no earlier order is valid under a new configuration. It drops the references if they do not fit.
    pub fn build_baseline(&self) -> Vec<OrderList> {
        let mut addresses = BTreeMap::<usize, Vec<Address>>::new();
        for (address, _) in self.iter_restricted() {
            addresses.entry(self.list_indexes[address]).or_default().push(*address);
        }
        let build_list = |(index, addresses): (usize, _)| {
            let OrderList { order, reference, .. } = &self.lists[index];
            OrderList { order: *order, reference: reference.clone(), addresses }
        };
        let lists = Vec::from_iter(addresses.into_iter().map(build_list));
        if get_encoded_length(&lists) <= MAX_BASELINE_BYTES { lists } else { merge_lists(lists) }
    }

    /// Lists the addresses whose order here would change their state in `baseline`.
    pub(crate) fn list_changes(&self, baseline: &Self) -> Vec<Address> {
        let is_changed = |(address, index): &(&Address, &usize)| {
            let order = self.lists[**index].order;
            match baseline.find_list(address).map(|list| list.order) {
                Some(kept) => kept.state != order.state && kept.get_rank() < order.get_rank(),
                None => order.state != OrderState::Unfrozen,
            }
        };
        self.list_indexes.iter().filter(is_changed).map(|(address, _)| *address).collect()
    }
}
