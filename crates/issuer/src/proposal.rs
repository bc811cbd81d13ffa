//! Orders or a configuration on their way through the offline signers.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{
    Address, Approvals, EntryError, EntryId, Network, NetworkEntry, NetworkEntryTable, NetworkId,
    SigningKey,
    issuer::{
        IssuerConfig, KeySignature, Order, OrderList, OrderState, SignedConfig, SignedOrders,
        Signers,
    },
    limits::MAX_LIST_LENGTH,
};

use crate::{
    Discard, Error, OrderIndex, baseline::list_valid_lists, history::draft_history,
    list_order_lists,
};

/// What the issuer chooses for a new configuration.
pub struct ConfigTerms {
    pub freezing: Signers,
    pub seizing: Signers,
    pub treasuries: Vec<Address>,
    pub discard: Discard,
    /// They join the baseline, whether or not validators still store them.
    pub kept_lists: Vec<OrderList>,
}

/// One configuration, or lists with one order and one reference. It holds the signatures so far.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    network_id: NetworkId,
    entries: Vec<NetworkEntry>,
    /// The keys that may sign, so that an offline signer learns of a wrong one. Validators do not rely on it.
    keys: Vec<[u8; 32]>,
    discard: Discard,
}

impl Proposal {
    /// Drafts orders that outrank those in `table`. Their version is at least `unix_time` in milliseconds, so of
    /// two proposals that are open at once, the later draft wins.
    pub fn draft_orders(
        network: &Network,
        table: &NetworkEntryTable,
        state: OrderState,
        reference: &str,
        addresses: &BTreeSet<Address>,
        unix_time: Duration,
    ) -> Result<Self, Error> {
        let (config_id, config) = table.get_orders().get_config().ok_or(Error::NoIssuer)?;
        // A seizure outranks every other state whatever its version.
        let orders = addresses.iter().filter_map(|address| table.get_orders().get_order(address));
        let highest = orders
            .filter(|order| state != OrderState::Seized && order.state != OrderState::Seized)
            .map(|order| order.version)
            .max();
        let version = highest.unwrap_or(0).checked_add(1).ok_or(Error::VersionOverflow)?;
        let order = Order { version: version.max(unix_time.as_millis() as u64), state };
        // The first seizure stays in force, because its configuration shows which treasuries may have reissued.
        let (repeated, new): (Vec<Address>, _) = addresses.iter().partition(|address| {
            state == OrderState::Seized && table.get_orders().is_seized(address)
        });
        let mut entries = Vec::new();
        for (order, addresses) in [(order, new), (Order { version: 0, state }, repeated)] {
            for chunk in addresses.chunks(MAX_LIST_LENGTH) {
                let list =
                    OrderList { order, reference: reference.into(), addresses: chunk.into() };
                list.check_reference()?;
                let signed = SignedOrders { config_id, list, signatures: Vec::new() };
                entries.push(NetworkEntry::Orders(signed.into()));
            }
        }
        let keys = config.get_signers(state).1.keys.clone();
        Ok(Self { network_id: *network.get_id(), entries, keys, discard: Discard::Nothing })
    }

    /// Drafts the successor of the configuration in `table`, or the first.
    pub fn draft_config(
        network: &Network,
        table: &NetworkEntryTable,
        terms: ConfigTerms,
    ) -> Result<Self, Error> {
        let ConfigTerms { freezing, seizing, treasuries, discard, kept_lists } = terms;
        let mut lists = list_kept_freezes(table, discard);
        lists.extend(kept_lists);
        let (number, keeps_seizures_from) = match (table.get_orders().get_config(), discard) {
            (None, _) => (1, None),
            // It outranks a routine successor, and no later configuration keeps the seizures of that.
            (Some((_, old)), Discard::All) => (old.number.saturating_add(2), None),
            (Some((_, old)), _) => {
                (old.number.saturating_add(1), old.keeps_seizures_from.or(Some(old.number)))
            }
        };
        let baseline = OrderIndex::new(lists).build_baseline();
        let keys = [&freezing.keys[..], &seizing.keys].concat();
        let history =
            (number > 1 && keeps_seizures_from.is_none()).then(|| draft_history(table, &baseline));
        let config = IssuerConfig {
            number,
            freezing,
            seizing,
            treasuries,
            baseline,
            keeps_seizures_from,
            history,
        };
        config.check_limits()?;
        let signed =
            SignedConfig { config, signatures: Vec::new(), approvals: Approvals::default() };
        let entries = vec![NetworkEntry::IssuerConfig(signed.into())];
        Ok(Self { network_id: *network.get_id(), entries, keys, discard })
    }

    /// Fails unless the proposal is for `network`, and has only what a draft can have. So no signer signs an
    /// entry that the commands print as something else.
    pub fn check_contents(&self, network: &Network) -> Result<(), Error> {
        let is_orders = |entry| matches!(entry, &NetworkEntry::Orders(_));
        if self.find_config_id().is_none() && !self.entries.iter().all(is_orders) {
            return Err(Error::MixedProposal);
        }
        let (expected, actual) = (*network.get_id(), self.network_id);
        (expected == actual).then_some(()).ok_or(Error::WrongNetwork { expected, actual })
    }

    pub fn get_entries(&self) -> &[NetworkEntry] {
        &self.entries
    }

    /// Returns the id that operators approve, if this proposes a configuration.
    pub fn find_config_id(&self) -> Option<EntryId> {
        match &self.entries[..] {
            [entry @ NetworkEntry::IssuerConfig(_)] => Some(entry.compute_id(&self.network_id)),
            _ => None,
        }
    }

    /// Returns whether this may overwrite the file of `earlier`, which is the record of its orders after a theft of keys.
    pub fn can_replace(&self, earlier: &Self) -> bool {
        let list_orders = |proposal: &Self| {
            let lists = list_order_lists(proposal.entries.clone());
            BTreeSet::from_iter(lists.into_iter().flat_map(
                |OrderList { order, reference, addresses }| {
                    addresses
                        .into_iter()
                        .map(move |address| (address, order.state, reference.clone()))
                },
            ))
        };
        self.network_id == earlier.network_id
            && match [self, earlier].map(|each| each.find_config_id().is_some()) {
                [true, true] => true,
                [false, false] => list_orders(self).is_superset(&list_orders(earlier)),
                _ => false,
            }
    }

    pub fn add_signature(&mut self, key: &SigningKey) -> Result<(), Error> {
        self.keys.contains(&key.get_public_key()).then_some(()).ok_or(Error::UnknownKey)?;
        for entry in &mut self.entries {
            let signature = KeySignature::sign(key, &entry.compute_id(&self.network_id));
            insert_signature(entry, signature);
        }
        Ok(())
    }

    /// Adds the signatures of `other`, a copy that other keys have signed.
    pub fn merge_signatures(&mut self, mut other: Self) -> Result<(), Error> {
        let list_ids = |proposal: &Self| {
            Vec::from_iter(
                proposal.entries.iter().map(|each| each.compute_id(&proposal.network_id)),
            )
        };
        (list_ids(self) == list_ids(&other)).then_some(()).ok_or(Error::DifferentProposals)?;
        for (entry, copy) in self.entries.iter_mut().zip(&mut other.entries) {
            for signature in get_signatures_mut(copy).into_iter().flatten() {
                insert_signature(entry, *signature);
            }
        }
        Ok(())
    }

    /// Fails unless the orders have enough signatures for `config`.
    pub fn verify_orders(&self, config: &IssuerConfig) -> Result<(), Error> {
        self.entries.iter().try_for_each(|entry| match entry {
            NetworkEntry::Orders(signed) => Ok(signed.verify(config).map_err(EntryError::from)?),
            _ => Ok(()),
        })
    }

    pub fn set_approvals(&mut self, approvals: Approvals) {
        if let [NetworkEntry::IssuerConfig(signed)] = &mut self.entries[..] {
            Arc::make_mut(signed).approvals = approvals;
        }
    }

    /// Verifies the proposal as a validator with `table` would, and adds it to that.
    pub(crate) fn add_to_table(
        &self,
        network: &Network,
        table: &mut NetworkEntryTable,
    ) -> Result<(), Error> {
        self.check_contents(network)?;
        for entry in &self.entries {
            let config_id = match entry {
                NetworkEntry::Orders(signed) => signed.config_id,
                _ => entry.compute_id(&self.network_id),
            };
            if let NetworkEntry::IssuerConfig(signed) = entry
                && table.check_entry(network, entry)?
            {
                self.check_baseline(table, &signed.config)?;
            }
            table.adopt_entry(network, entry)?;
            if table.get_orders().get_config().is_none_or(|(id, _)| id != config_id) {
                return Err(Error::OutdatedConfig);
            }
        }
        Ok(())
    }

    /// Returns the freezes and unfreezes in `table`, if this proposes a successor that discards none.
    pub(crate) fn list_kept_freezes(&self, table: &NetworkEntryTable) -> Option<Vec<OrderList>> {
        let is_keeping =
            self.discard == Discard::Nothing && table.get_orders().get_config().is_some();
        (is_keeping && self.find_config_id().is_some())
            .then(|| list_kept_freezes(table, self.discard))
    }

    /// Fails if the proposed configuration would undo an order in `table` that its draft has not discarded.
    fn check_baseline(
        &self,
        table: &NetworkEntryTable,
        config: &IssuerConfig,
    ) -> Result<(), Error> {
        if let Some((_, old)) = table.get_orders().get_config() {
            let oldest_number = old.keeps_seizures_from.unwrap_or(old.number);
            let ends_seizures =
                self.discard != Discard::All && !config.keeps_seizures_of(oldest_number);
            // Another configuration has discarded the seizures since the draft, so the owners may have paid, and the
            // history's bounds and ended seizures are outdated.
            // One with the number in force would look to a later draft like the configuration that it has replaced.
            let has_outdated_history = config.history.as_ref().is_some_and(|history| {
                oldest_number > config.number.saturating_sub(2)
                    || config.number == old.number
                    || history
                        .bounds
                        .iter()
                        .any(|(address, _)| table.get_seizure_bound(address).is_none())
            });
            if config.number < old.number || ends_seizures || has_outdated_history {
                return Err(Error::OutdatedConfig);
            }
        }
        let current = OrderIndex::new(self.list_kept_freezes(table).unwrap_or_default());
        let baseline = OrderIndex::new(list_order_lists(self.entries.clone()));
        match current.list_changes(&baseline).len() {
            0 => Ok(()),
            count => Err(Error::OutdatedBaseline(count)),
        }
    }
}

/// Returns the orders that a successor's baseline must repeat. It keeps the seizures without that.
fn list_kept_freezes(table: &NetworkEntryTable, discard: Discard) -> Vec<OrderList> {
    let mut lists = if discard == Discard::Nothing { list_valid_lists(table) } else { Vec::new() };
    for list in &mut lists {
        list.addresses.retain(|address| !table.get_orders().is_seized(address));
    }
    lists
}

fn get_signatures_mut(entry: &mut NetworkEntry) -> Option<&mut Vec<KeySignature>> {
    match entry {
        NetworkEntry::IssuerConfig(signed) => Some(&mut Arc::make_mut(signed).signatures),
        NetworkEntry::Orders(signed) => Some(&mut Arc::make_mut(signed).signatures),
        NetworkEntry::KeyChange(_) | NetworkEntry::SeizureBounds(_) => None,
    }
}

fn insert_signature(entry: &mut NetworkEntry, signature: KeySignature) {
    if let Some(signatures) = get_signatures_mut(entry) {
        signatures.retain(|each| each.public_key != signature.public_key);
        signatures.push(signature);
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    fn draft_freeze(test: &TestNetwork, entries: &[NetworkEntry]) -> Result<Proposal, Error> {
        let (network, mut table) = (&test.network, NetworkEntryTable::default());
        entries.iter().for_each(|entry| assert!(table.adopt_entry(network, entry).unwrap()));
        let (addresses, time) = ([TestNetwork::derive_address(0)].into(), Duration::from_secs(1));
        Proposal::draft_orders(network, &table, OrderState::Frozen, "case", &addresses, time)
    }

    #[test]
    fn draft_outranks_an_order_from_a_later_clock() {
        let test = TestNetwork::new(4, &[1]);
        let config = test.sign_issuer_config(1, Vec::new());
        let draft_after = |version| {
            let list = TestNetwork::build_order_list(version, OrderState::Unfrozen, [0]);
            let proposal = draft_freeze(&test, &[config.clone(), test.sign_orders(&config, list)])?;
            Ok(list_order_lists(proposal.entries)[0].order.version)
        };
        let results = [5, 5000, u64::MAX].map(draft_after);
        assert!(
            matches!(results, [Ok(1000), Ok(5001), Err(Error::VersionOverflow)]),
            "{results:?}"
        );
    }

    fn draft_successor(
        test: &TestNetwork,
        table: &NetworkEntryTable,
        discard: Discard,
        kept_lists: Vec<OrderList>,
    ) -> IssuerConfig {
        let IssuerConfig { freezing, seizing, .. } =
            table.get_orders().get_config().unwrap().1.clone();
        let terms = ConfigTerms { freezing, seizing, treasuries: Vec::new(), discard, kept_lists };
        match &Proposal::draft_config(&test.network, table, terms).unwrap().entries[..] {
            [NetworkEntry::IssuerConfig(signed)] => signed.config.clone(),
            entries => panic!("expected a configuration, got {entries:?}"),
        }
    }

    #[test]
    fn keys_change_after_60_000_single_seizures() {
        let (test, mut table) = (TestNetwork::new(4, &[1]), NetworkEntryTable::default());
        let config = test.sign_issuer_config(1, Vec::new());
        let config_id = config.compute_id(test.network.get_id());
        table.adopt_entry(&test.network, &config).unwrap();
        let lists = Vec::from_iter((1..=60_000u64).map(|version| OrderList {
            order: Order { version, state: OrderState::Seized },
            reference: format!("court order 26-{version:06}"),
            addresses: vec![Address(quorumpay_crypto::sha256(&[&version.to_le_bytes()]))],
        }));
        for list in lists.clone() {
            let signed = SignedOrders { config_id, list, signatures: Vec::new() };
            table.insert_entry(&test.network, table.get_end(), NetworkEntry::Orders(signed.into()));
        }
        for (discard, kept_lists) in [(Discard::Freezes, Vec::new()), (Discard::All, lists)] {
            let IssuerConfig { number, keeps_seizures_from, baseline, .. } =
                draft_successor(&test, &table, discard, kept_lists);
            let next = test.sign_keeping_config(number, keeps_seizures_from, baseline);
            assert!(table.adopt_entry(&test.network, &next).unwrap());
            assert_eq!(table.get_orders().count_orders(), 60_000, "{discard:?}");
        }
        assert_eq!(table.iter_entries(0).count(), 1);
    }

    #[test]
    fn draft_that_discards_all_is_outdated_by_another_such_configuration_or_an_equal_number() {
        let test = TestNetwork::new(4, &[1]);
        let seizure = TestNetwork::build_order_list(1, OrderState::Seized, [0]);
        for (other, is_outdated) in [
            (test.sign_keeping_config(2, Some(1), Vec::new()), false),
            (test.sign_issuer_config(3, Vec::new()), true),
            (test.sign_keeping_config(3, Some(1), Vec::new()), true),
        ] {
            let mut table = NetworkEntryTable::default();
            table.adopt_entry(&test.network, &test.sign_issuer_config(1, Vec::new())).unwrap();
            let IssuerConfig { freezing, seizing, .. } =
                table.get_orders().get_config().unwrap().1.clone();
            let (discard, kept_lists) = (Discard::All, vec![seizure.clone()]);
            let terms =
                ConfigTerms { freezing, seizing, treasuries: Vec::new(), discard, kept_lists };
            let draft = Proposal::draft_config(&test.network, &table, terms).unwrap();
            let [NetworkEntry::IssuerConfig(signed)] = &draft.entries[..] else {
                panic!("{draft:?}")
            };
            table.adopt_entry(&test.network, &other).unwrap();
            assert_eq!(draft.check_baseline(&table, &signed.config).is_err(), is_outdated);
        }
    }

    #[test]
    fn freeze_in_an_earlier_baseline_does_not_return() {
        let (test, mut table) = (TestNetwork::new(4, &[1]), NetworkEntryTable::default());
        let freeze = TestNetwork::build_order_list(1, OrderState::Frozen, [0]);
        for entry in [
            test.sign_issuer_config(1, vec![freeze]),
            test.sign_keeping_config(2, Some(1), Vec::new()),
        ] {
            table.adopt_entry(&test.network, &entry).unwrap();
        }
        assert_eq!(draft_successor(&test, &table, Discard::Nothing, Vec::new()).baseline, []);
    }

    #[test]
    fn proposal_with_a_configuration_and_orders_is_refused() {
        let test = TestNetwork::new(4, &[1]);
        let config = test.sign_issuer_config(1, Vec::new());
        let mut proposal = draft_freeze(&test, std::slice::from_ref(&config)).unwrap();
        proposal.check_contents(&test.network).unwrap();
        proposal.entries.push(config);
        assert!(matches!(proposal.check_contents(&test.network), Err(Error::MixedProposal)));
    }
}
