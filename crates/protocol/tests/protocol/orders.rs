//! The issuer's orders across configurations.

use quorumpay_protocol::{
    NetworkEntry, NetworkEntryTable, codec,
    issuer::OrderState::{self, Frozen, Seized, Unfrozen},
    testing::TestNetwork,
};

/// Returns the states of the accounts 0 to 4, which must also follow from the stored entries alone.
fn list_states(test: &TestNetwork, entries: &[&NetworkEntry]) -> [Option<OrderState>; 5] {
    let [mut table, mut reloaded] = [(); 2].map(|()| NetworkEntryTable::default());
    for entry in entries {
        table.adopt_entry(&test.network, entry).unwrap();
    }
    for (position, entry) in table.iter_entries(0) {
        let decoded = codec::decode(&codec::encode(&entry)).unwrap();
        reloaded.insert_entry(&test.network, position, decoded);
    }
    std::array::from_fn(|account| {
        let (address, orders) = (TestNetwork::derive_address(account), table.get_orders());
        assert_eq!(orders.get_order(&address), reloaded.get_orders().get_order(&address));
        let state = orders.get_order(&address).map(|order| order.state);
        assert_eq!(orders.refuses_vote(&address, None), state.is_some_and(|each| each != Unfrozen));
        state
    })
}

#[test]
fn seizures_outlast_routine_configurations_in_any_order_of_arrival() {
    let test = TestNetwork::new(4, &[1]);
    let build_list = |state, account| TestNetwork::build_order_list(1, state, [account]);
    let sign_order = |config, state, account| test.sign_orders(config, build_list(state, account));
    let first = test.sign_issuer_config(1, vec![build_list(Seized, 0), build_list(Frozen, 1)]);
    // Two officers draft a successor at the same time.
    let [second, rival] = [Vec::new(), vec![build_list(Unfrozen, 0)]]
        .map(|baseline| test.sign_keeping_config(2, Some(1), baseline));
    let groups = [
        [first.clone(), sign_order(&first, Seized, 2), sign_order(&first, Frozen, 1)],
        [second.clone(), sign_order(&second, Seized, 3), second.clone()],
        [rival.clone(), sign_order(&rival, Seized, 4), rival.clone()],
    ];
    let discarding = test.sign_issuer_config(3, vec![build_list(Seized, 2)]);
    let last = test.sign_keeping_config(4, Some(3), Vec::new());
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let interleaved = (0..3).flat_map(|step| order.map(|group| &groups[group][step]));
        let sequential = order.iter().flat_map(|group| &groups[*group]);
        for entries in [Vec::from_iter(interleaved), Vec::from_iter(sequential)] {
            // Every source lists the first configuration before its successors.
            let (entries, seized) = ([vec![&first], entries].concat(), Some(Seized));
            let expected = [seized, None, seized, seized, seized];
            assert_eq!(list_states(&test, &entries), expected);
            assert_eq!(list_states(&test, &[&entries[..], &[&last]].concat()), expected);
            for later in [[&discarding, &last], [&last, &discarding]] {
                let all = [&entries[..], &later, &entries].concat();
                assert_eq!(list_states(&test, &all), [None, None, seized, None, None]);
            }
        }
    }
}

#[test]
fn signatures_of_a_configuration_cover_the_kept_seizures() {
    let test = TestNetwork::new(4, &[1]);
    let NetworkEntry::IssuerConfig(signed) = test.sign_keeping_config(3, Some(1), Vec::new())
    else {
        unreachable!("it is a configuration")
    };
    let encoded = codec::encode(&NetworkEntry::IssuerConfig(signed.clone()));
    assert_eq!(encoded, codec::encode(&(3u8, &*signed, 1u64)));
    for kept_number in [None, Some(2)] {
        let mut altered = (*signed).clone();
        altered.config.keeps_seizures_from = kept_number;
        assert!(altered.verify(&test.network).is_err(), "{kept_number:?}");
    }
}
