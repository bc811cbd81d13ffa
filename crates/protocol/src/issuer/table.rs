//! The configuration and the orders that are in force, whatever their order of arrival.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, btree_map},
    sync::Arc,
};

use super::{IssuerConfig, Order, OrderList, OrderState, SignedConfig, SignedOrders};
use crate::{Address, EntryId, TransferId};

/// 128 KiB. With 10,000 orders, 1% of the senders need a lookup in the hash table.
const FILTER_WORD_COUNT: usize = 1 << 14;

struct InstalledConfig {
    position: u64,
    id: EntryId,
    signed: Arc<SignedConfig>,
}

/// An entry that has orders in force.
struct OrderSource {
    order_count: usize,
    config_number: u64,
    /// A configuration outlasts the orders of its baseline.
    is_config: bool,
}

#[derive(Default)]
pub struct OrderTable {
    config: Option<InstalledConfig>,
    /// The other configurations whose seizures are valid.
    earlier_configs: BTreeMap<EntryId, InstalledConfig>,
    /// Each order in force, with the position of its entry. Only a configuration removes any.
    orders: HashMap<Address, (Order, u64)>,
    /// By position.
    sources: BTreeMap<u64, OrderSource>,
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

    /// Returns the configuration with `id`, if it is in force or its seizures are.
    pub fn find_config(&self, id: &EntryId) -> Option<&IssuerConfig> {
        let current = self.config.as_ref().filter(|installed| installed.id == *id);
        current.or(self.earlier_configs.get(id)).map(|installed| &installed.signed.config)
    }

    /// Iterates over the configuration in force, and the others whose seizures are.
    pub fn iter_configs(&self) -> impl Iterator<Item = &IssuerConfig> {
        self.config.iter().chain(self.earlier_configs.values()).map(|each| &each.signed.config)
    }

    pub fn iter_seized(&self) -> impl Iterator<Item = &Address> {
        let seized = self.orders.iter().filter(|(_, (order, _))| order.state == OrderState::Seized);
        seized.map(|(address, _)| address)
    }

    pub fn get_order(&self, address: &Address) -> Option<&Order> {
        self.orders.get(address).map(|(order, _)| order)
    }

    pub fn is_seized(&self, address: &Address) -> bool {
        self.get_order(address).is_some_and(|order| order.state == OrderState::Seized)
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
        let is_kept =
            self.get_config().is_some_and(|(_, own)| own.keeps_seizures_of(config.number));
        match self.is_highest_config(id, config) {
            true => config
                .keeps_seizures_from
                .is_none_or(|number| self.has_complete_baseline_from(number)),
            false => is_kept && self.find_config(&id).is_none(),
        }
    }

    /// Returns whether a configuration with at least `number` has listed every seizure that it keeps. Without
    /// that one, its successor would end those seizures here.
    fn has_complete_baseline_from(&self, number: u64) -> bool {
        self.iter_configs()
            .any(|config| config.keeps_seizures_from.is_none() && config.number >= number)
    }

    fn is_highest_config(&self, id: EntryId, config: &IssuerConfig) -> bool {
        self.get_config().is_none_or(|(old_id, old)| (old.number, old_id) < (config.number, id))
    }

    /// Returns the configuration of `signed`, if one of the orders would be in force.
    pub(crate) fn find_config_of_new_orders(&self, signed: &SignedOrders) -> Option<&IssuerConfig> {
        let OrderList { order, addresses, .. } = &signed.list;
        let is_valid =
            order.state == OrderState::Seized || self.get_config()?.0 == signed.config_id;
        self.find_config(&signed.config_id)
            .filter(|_| is_valid && addresses.iter().any(|each| self.is_new_order(each, order)))
    }

    /// Adds a configuration with its baseline, of which an earlier one has only the seizures left. Returns the
    /// positions of the entries that this supersedes and, if it takes effect, those whose freezes or unfreezes it undoes.
    pub(crate) fn install_config(
        &mut self,
        position: u64,
        id: EntryId,
        signed: &Arc<SignedConfig>,
    ) -> (Vec<u64>, Option<BTreeSet<u64>>) {
        let (config, mut superseded, mut freezes) = (&signed.config, Vec::new(), Vec::new());
        let installed = InstalledConfig { position, id, signed: signed.clone() };
        let is_highest = self.is_highest_config(id, config);
        let earlier = if is_highest { self.config.replace(installed) } else { Some(installed) };
        self.earlier_configs.extend(earlier.map(|each| (each.id, each)));
        if is_highest {
            let orders = self
                .orders
                .iter()
                .map(|(address, (order, position))| (*address, order.state, *position));
            freezes.extend(orders.filter(|(_, state, _)| *state != OrderState::Seized));
            superseded = self.remove_ended_orders(config);
        }
        for list in &config.baseline {
            if is_highest || list.order.state == OrderState::Seized {
                superseded.extend(self.insert_list(position, config.number, true, list));
            }
        }
        freezes.retain(|(address, state, _)| {
            self.get_order(address).map_or(OrderState::Unfrozen, |order| order.state) != *state
        });
        (
            superseded,
            is_highest.then(|| freezes.into_iter().map(|(.., position)| position).collect()),
        )
    }

    /// Removes all but the seizures and configurations that `config` keeps. Returns the positions that lose their effect.
    fn remove_ended_orders(&mut self, config: &IssuerConfig) -> Vec<u64> {
        let Self { earlier_configs, orders, sources, filter, .. } = self;
        *filter = vec![0; FILTER_WORD_COUNT];
        orders.retain(|address, (order, position)| {
            let source = sources.get_mut(position).expect("each order has a source");
            let is_kept =
                order.state == OrderState::Seized && config.keeps_seizures_of(source.config_number);
            let (word, bit) = locate_filter_bit(address);
            match is_kept {
                true => filter[word] |= bit,
                false => source.order_count -= 1,
            }
            is_kept
        });
        let lists = sources.extract_if(.., |_, source| source.order_count == 0);
        let lists = lists.filter(|(_, source)| !source.is_config).map(|(position, _)| position);
        let configs = earlier_configs
            .extract_if(.., |_, each| !config.keeps_seizures_of(each.signed.config.number));
        lists.chain(configs.map(|(_, each)| each.position)).collect()
    }

    /// Returns the positions of the lists of which no order is in force any more.
    pub(crate) fn insert_orders(&mut self, position: u64, signed: &SignedOrders) -> Vec<u64> {
        match self.find_config(&signed.config_id).map(|config| config.number) {
            Some(config_number) => self.insert_list(position, config_number, false, &signed.list),
            None => Vec::new(),
        }
    }

    fn insert_list(
        &mut self,
        position: u64,
        config_number: u64,
        is_config: bool,
        list: &OrderList,
    ) -> Vec<u64> {
        let mut superseded = Vec::new();
        for address in &list.addresses {
            if !self.is_new_order(address, &list.order) {
                continue;
            }
            let (word, bit) = locate_filter_bit(address);
            self.filter[word] |= bit;
            let source = OrderSource { order_count: 0, config_number, is_config };
            self.sources.entry(position).or_insert(source).order_count += 1;
            if let Some((_, old)) = self.orders.insert(*address, (list.order, position))
                && let btree_map::Entry::Occupied(mut source) = self.sources.entry(old)
            {
                source.get_mut().order_count -= 1;
                if source.get().order_count == 0 && !source.remove().is_config {
                    superseded.push(old);
                }
            }
        }
        superseded
    }

    fn is_new_order(&self, address: &Address, order: &Order) -> bool {
        self.get_order(address).is_none_or(|old| old.get_rank() < order.get_rank())
    }
}
