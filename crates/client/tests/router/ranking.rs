//! Rendezvous hashing.

use quorumpay_client::GatewayRanking;
use quorumpay_protocol::testing::TestNetwork;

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
