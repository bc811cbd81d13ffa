//! Signed entries that concern the whole network, and belong to no slot.
//!
//! An entry proves its own authority, so a validator may adopt it from anyone and in any phase. Each kind has
//! a rank, so validators with the same entries agree, in whichever order those have arrived.

use std::{
    collections::{BTreeMap, HashSet},
    io,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Address, EntryId, KeyChange, KeyChangeError, Network, NetworkId,
    codec::get_encoded_length,
    issuer::{
        BoundTable, IssuerError, OrderTable, SeizureBound, SeizureBounds, SeizureHistory,
        SignedConfig, SignedOrders,
    },
    limits::{MAX_LIST_LENGTH, TARGET_LIST_BYTES},
};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NetworkEntry {
    IssuerConfig(Arc<SignedConfig>),
    Orders(Arc<SignedOrders>),
    KeyChange(Arc<KeyChange>),
    SeizureBounds(Arc<SeizureBounds>),
}

/// The log, snapshots and reports share this encoding, so variants are only appended.
#[derive(BorshSerialize, BorshDeserialize)]
enum EncodedEntry {
    IssuerConfig(Arc<SignedConfig>),
    Orders(Arc<SignedOrders>),
    KeyChange(Arc<KeyChange>),
    /// A configuration, and its `keeps_seizures_from`.
    KeepingConfig(Arc<SignedConfig>, u64),
    SeizureBounds(Arc<SeizureBounds>),
    /// A configuration, and its `history`.
    DiscardingConfig(Arc<SignedConfig>, SeizureHistory),
}

impl BorshSerialize for NetworkEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let encoded = match self.clone() {
            Self::IssuerConfig(signed) => {
                match (signed.config.keeps_seizures_from, signed.config.history.clone()) {
                    (Some(number), _) => EncodedEntry::KeepingConfig(signed, number),
                    (None, Some(history)) => EncodedEntry::DiscardingConfig(signed, history),
                    (None, None) => EncodedEntry::IssuerConfig(signed),
                }
            }
            Self::Orders(signed) => EncodedEntry::Orders(signed),
            Self::KeyChange(change) => EncodedEntry::KeyChange(change),
            Self::SeizureBounds(bounds) => EncodedEntry::SeizureBounds(bounds),
        };
        encoded.serialize(writer)
    }
}

impl BorshDeserialize for NetworkEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match EncodedEntry::deserialize_reader(reader)? {
            EncodedEntry::IssuerConfig(signed) => Self::IssuerConfig(signed),
            EncodedEntry::Orders(signed) => Self::Orders(signed),
            EncodedEntry::KeyChange(change) => Self::KeyChange(change),
            EncodedEntry::SeizureBounds(bounds) => Self::SeizureBounds(bounds),
            EncodedEntry::KeepingConfig(mut signed, number) => {
                Arc::make_mut(&mut signed).config.keeps_seizures_from = Some(number);
                Self::IssuerConfig(signed)
            }
            EncodedEntry::DiscardingConfig(mut signed, history) => {
                Arc::make_mut(&mut signed).config.history = Some(history);
                Self::IssuerConfig(signed)
            }
        })
    }
}

impl NetworkEntry {
    /// The id does not cover the signatures, of which any sufficient set has the same effect.
    pub fn compute_id(&self, network_id: &NetworkId) -> EntryId {
        match self {
            Self::IssuerConfig(signed) => signed.config.compute_id(network_id),
            Self::Orders(signed) => signed.compute_id(),
            Self::KeyChange(change) => EntryId(change.proposal.hash_contents()),
            Self::SeizureBounds(bounds) => bounds.compute_id(),
        }
    }

    /// Removes the prefix of `items` that fits one message from that iterator, and returns it.
    pub fn take_page<T: BorshSerialize>(items: &mut impl Iterator<Item = T>) -> Vec<T> {
        let (mut page, mut byte_count) = (Vec::new(), 0);
        while byte_count < TARGET_LIST_BYTES
            && page.len() < MAX_LIST_LENGTH
            && let Some(item) = items.next()
        {
            byte_count += get_encoded_length(&item);
            page.push(item);
        }
        page
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EntryError {
    #[error(transparent)]
    Issuer(#[from] IssuerError),
    #[error(transparent)]
    KeyChange(#[from] KeyChangeError),
}

/// The entries that still have an effect, and that effect.
///
/// Each entry has a local **position**, in the order of adoption. So it follows the entries that its
/// verification needs, and a reader that advances by position also meets each entry that supersedes one.
#[derive(Default)]
pub struct NetworkEntryTable {
    entries: BTreeMap<u64, (EntryId, NetworkEntry)>,
    ids: HashSet<EntryId>,
    orders: OrderTable,
    bounds: BoundTable,
    /// The newest page of the lists whose freezes or unfreezes the configuration in force has undone here, with
    /// their former positions. They have no effect, and no snapshot has them.
    undone_orders: Vec<(u64, NetworkEntry)>,
}

impl NetworkEntryTable {
    #[inline]
    pub fn get_orders(&self) -> &OrderTable {
        &self.orders
    }

    pub fn get_seizure_bound(&self, address: &Address) -> Option<SeizureBound> {
        self.orders.is_seized(address).then_some(())?;
        let kept = self
            .orders
            .iter_configs()
            .filter_map(|config| config.history.as_ref()?.find_bound(address));
        kept.chain(self.bounds.get_bound(address)).min_by_key(SeizureBound::get_pending_total)
    }

    /// Shows the submitter of a configuration the orders that have arrived since its last check.
    pub fn get_undone_orders(&self) -> &[(u64, NetworkEntry)] {
        &self.undone_orders
    }

    /// Returns the position of the next entry, which is 0 while the table is empty. It never decreases,
    /// because only a later entry supersedes one.
    pub fn get_end(&self) -> u64 {
        self.entries.last_key_value().map_or(0, |(position, _)| position.saturating_add(1))
    }

    pub fn has_entry(&self, id: &EntryId) -> bool {
        self.ids.contains(id)
    }

    pub fn iter_entries(&self, start: u64) -> impl Iterator<Item = (u64, NetworkEntry)> {
        self.entries.range(start..).map(|(position, (_, entry))| (*position, entry.clone()))
    }

    pub fn get_entry(&self, position: u64) -> Option<&NetworkEntry> {
        self.entries.get(&position).map(|(_, entry)| entry)
    }

    pub fn iter_ids(&self, start: u64) -> impl Iterator<Item = (u64, EntryId)> {
        self.entries.range(start..).map(|(position, (id, _))| (*position, *id))
    }

    pub fn iter_identified_entries(&self) -> impl Iterator<Item = &(EntryId, NetworkEntry)> {
        self.entries.values()
    }

    /// Returns one page of entries from the position `start`, and the start of the next page.
    pub fn list_entries(&self, start: u64) -> (Vec<(u64, NetworkEntry)>, Option<u64>) {
        let mut entries = self.iter_entries(start);
        (NetworkEntry::take_page(&mut entries), entries.next().map(|(position, _)| position))
    }

    /// Returns whether `entry` would have an effect. Only then does it verify the signatures. A valid key
    /// change enters the committee of `network`.
    pub fn check_entry(&self, network: &Network, entry: &NetworkEntry) -> Result<bool, EntryError> {
        let verification = match entry {
            NetworkEntry::KeyChange(change) => {
                network.get_committee().add_key_change(change)?;
                return Ok(!self.has_entry(&entry.compute_id(network.get_id())));
            }
            NetworkEntry::IssuerConfig(signed) => {
                let id = entry.compute_id(network.get_id());
                self.orders.is_new_config(id, &signed.config).then(|| signed.verify(network))
            }
            NetworkEntry::Orders(signed) => {
                self.orders.find_config_of_new_orders(signed).map(|config| signed.verify(config))
            }
            NetworkEntry::SeizureBounds(bounds) => {
                let committee = network.get_committee();
                bounds.check_shape(committee)?;
                let is_kept =
                    bounds.get_config_id().is_some_and(|id| self.orders.find_config(&id).is_some());
                let is_unknown = !self.has_entry(&bounds.compute_id());
                (is_kept
                    && is_unknown
                    && !self.bounds.list_new_bounds(committee, bounds).is_empty())
                .then(|| bounds.verify(committee))
            }
        };
        Ok(verification.transpose()?.is_some())
    }

    /// Adds an `entry` that [`Self::check_entry`] has accepted, now or before it was stored. `position` is
    /// at least [`Self::get_end`].
    pub fn insert_entry(&mut self, network: &Network, position: u64, entry: NetworkEntry) {
        let id = entry.compute_id(network.get_id());
        let superseded = match &entry {
            NetworkEntry::KeyChange(_) => Default::default(),
            NetworkEntry::IssuerConfig(signed) => {
                let (orders, undone) = self.orders.install_config(position, id, signed);
                if let Some(positions) = undone {
                    let entries = positions
                        .into_iter()
                        .rev()
                        .filter_map(|position| Some((position, self.get_entry(position)?.clone())));
                    let mut lists =
                        entries.filter(|(_, entry)| matches!(entry, NetworkEntry::Orders(_)));
                    self.undone_orders = NetworkEntry::take_page(&mut lists);
                }
                [orders, self.bounds.retain_configs(|id| self.orders.find_config(id).is_some())]
                    .concat()
            }
            NetworkEntry::SeizureBounds(bounds) => {
                self.bounds.insert_bounds(network.get_committee(), position, bounds)
            }
            NetworkEntry::Orders(signed) => self.orders.insert_orders(position, signed),
        };
        for (id, _) in superseded.iter().filter_map(|position| self.entries.remove(position)) {
            self.ids.remove(&id);
        }
        self.ids.insert(id);
        self.entries.insert(position, (id, entry));
    }

    /// Adds `entry` if it has an effect, and returns whether it has.
    pub fn adopt_entry(
        &mut self,
        network: &Network,
        entry: &NetworkEntry,
    ) -> Result<bool, EntryError> {
        let is_new = self.check_entry(network, entry)?;
        if is_new {
            self.insert_entry(network, self.get_end(), entry.clone());
        }
        Ok(is_new)
    }
}
