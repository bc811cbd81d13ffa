//! Rendezvous hashing.

use std::array;

use quorumpay_client::GatewayRanking;
use quorumpay_protocol::{Address, Network, testing::TestNetwork};

use crate::model::build_network;

#[test]
fn accounts_spread_evenly_and_only_those_of_a_removed_gateway_move() {
    let [five, six] = [5, 6].map(|count| GatewayRanking::new(&build_network(count)));
    // By the first and the second choice.
    let mut counts = [[0; 6]; 6];
    for address in (0..6000).map(TestNetwork::derive_address) {
        let mut order = six.list_gateways(&address);
        assert_eq!(six.get_first(&address), Some(order[0]));
        counts[order[0]][order[1]] += 1;
        order.retain(|index| *index != 5);
        assert_eq!(five.list_gateways(&address), order);
    }
    let even_count =
        counts.as_flattened().iter().filter(|count| (140..260).contains(*count)).count();
    assert_eq!(even_count, 30, "{counts:?}");
}

/// The tests of both SDKs have the same values.
#[test]
fn order_is_that_of_the_sdks() {
    let mut file = build_network(4).get_file().clone();
    file.gateways.iter_mut().zip(1..).for_each(|(entry, byte)| entry.public_key = [byte; 32]);
    let ranking = GatewayRanking::new(&Network::new(file).unwrap());
    let addresses = [0, 1, 2, 3].map(|first| Address(array::from_fn(|index| first + index as u8)));
    assert_eq!(
        addresses.map(|address| ranking.list_gateways(&address)),
        [[1, 0, 3, 2], [3, 0, 2, 1], [3, 0, 1, 2], [3, 1, 0, 2]]
    );
}
