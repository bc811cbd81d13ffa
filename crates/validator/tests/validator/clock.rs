//! Corrections of the system clock.

use std::time::Duration;

use quorumpay_protocol::{
    Sequence,
    access::SlotQuery,
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, Role, build_vote_request};

#[test]
fn delegations_and_slot_proofs_follow_the_clock_in_both_directions() {
    let mut cluster = Cluster::start(TestNetwork::new(4, &[1]));
    let (network, node) = (cluster.test.network.clone(), &mut cluster.nodes[0]);
    let [early, late] = [1000, 1048].map(Duration::from_hours);
    let query = SlotQuery::sign(
        network.get_id(),
        &TestNetwork::derive_account_key(0),
        Sequence::ZERO,
        early,
    );
    for time in [early, late, early] {
        node.get_components().validator.set_unix_time(time);
        let response = node.send_request(Role::Public, Request::QuerySlots(vec![query]));
        assert_eq!(matches!(response, Response::Rejected(_)), time == late, "{response:?}");

        let public_key = [1; 32];
        let response = node.send_request(Role::Relay, Request::GetDelegation { public_key });
        let Response::Delegation(delegation) = response else { panic!("{response:?}") };
        assert_eq!(
            delegation.check_access(network.get_committee(), &public_key, late).is_ok(),
            time == late
        );
    }
}

#[test]
fn vote_timestamps_follow_the_clock_in_both_directions() {
    let mut cluster = Cluster::start(TestNetwork::new(4, &[1; 3]));
    for (sender, time) in [1000, 1020, 980].map(Duration::from_hours).into_iter().enumerate() {
        let request = build_vote_request(vec![cluster.test.sign_transfer(sender, 0, &[(0, 1)])]);
        cluster.nodes[0].get_components().validator.set_unix_time(time);
        let response = cluster.send_request(0, Role::Gateway, request);
        let Response::Vote(reply) = response else { panic!("{response:?}") };
        assert_eq!(Duration::from_millis(reply.vote.body.timestamp_ms), time);
    }
}
