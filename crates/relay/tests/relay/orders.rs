//! Relays spread the issuer's orders, and a checkpoint's installation keeps them.

use std::time::Duration;

use quorumpay_protocol::{
    NetworkEntry,
    issuer::OrderState,
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::Role;

use crate::{
    cluster::{ACCOUNT_COUNT, Cluster},
    pruning::{add_checkpoints, get_ranks, start_cluster, wait_until_active, wipe_validator},
};

const SECOND: Duration = Duration::from_secs(1);
/// No other test helper sends from this account.
const FROZEN_ACCOUNT: usize = 1_000_000;

fn submit_order(cluster: &mut Cluster, index: usize, version: u64, state: OrderState) {
    let config = cluster.test.sign_issuer_config(1, Vec::new());
    let list = TestNetwork::build_order_list(version, state, [FROZEN_ACCOUNT]);
    let entries: Vec<NetworkEntry> = vec![config.clone(), cluster.test.sign_orders(&config, list)];
    let response =
        cluster.send_request(index, Role::Gateway, Request::SubmitNetworkEntries(entries));
    assert_eq!(response, Response::Done);
}

fn is_frozen(cluster: &mut Cluster, index: usize) -> bool {
    let table = cluster.nodes[index].get_components().validator.get_ledger().get_network_entries();
    table.get_orders().refuses_vote(&TestNetwork::derive_address(FROZEN_ACCOUNT), None)
}

fn count_entry_requests(cluster: &Cluster) -> usize {
    use Request::{FindMissingEntries, ListNetworkEntries, SubmitNetworkEntries};
    let requests = cluster.requests.iter().map(|sent| &sent.request);
    requests
        .filter(|each| {
            matches!(
                each,
                FindMissingEntries(_) | ListNetworkEntries { .. } | SubmitNetworkEntries(_)
            )
        })
        .count()
}

#[test]
fn order_at_one_validator_reaches_all_and_then_causes_no_request() {
    let mut cluster = Cluster::start(7);
    cluster.run_for(3 * SECOND);
    assert_eq!(count_entry_requests(&cluster), 0);
    cluster.stop_validator(6);
    submit_order(&mut cluster, 2, 1, OrderState::Frozen);
    cluster.wait_until(2 * SECOND, |cluster| (0..6).all(|index| is_frozen(cluster, index)));
    cluster.start_validator(6);
    cluster.wait_until(2 * SECOND, |cluster| is_frozen(cluster, 6));

    submit_order(&mut cluster, 6, 2, OrderState::Unfrozen);
    cluster.wait_until(2 * SECOND, |cluster| (0..7).all(|index| !is_frozen(cluster, index)));
    cluster.run_for(3 * SECOND);
    let request_count = count_entry_requests(&cluster);
    cluster.run_for(60 * SECOND);
    assert_eq!(count_entry_requests(&cluster), request_count);
}

#[test]
fn returning_validator_gets_one_copy_of_a_large_entry_and_no_superseded_one() {
    for is_first_rank_down in [false, true] {
        let mut cluster = Cluster::start(7);
        let config = cluster.test.sign_issuer_config(1, Vec::new());
        let accounts = FROZEN_ACCOUNT..FROZEN_ACCOUNT + 4096;
        let [superseded, freeze] = [1, 2].map(|version| {
            let list = TestNetwork::build_order_list(version, OrderState::Frozen, accounts.clone());
            cluster.test.sign_orders(&config, list)
        });
        cluster.stop_validator(6);
        for entry in [config, superseded.clone(), freeze.clone()] {
            for index in 0..6 {
                cluster.send_request(
                    index,
                    Role::Gateway,
                    Request::SubmitNetworkEntries(vec![entry.clone()]),
                );
            }
            cluster.run_for(3 * SECOND);
        }
        if is_first_rank_down {
            let keys = Vec::from_iter(
                cluster.test.network.get_file().validators.iter().map(|each| each.public_key),
            );
            cluster.stop_relay(
                (0..6).min_by_key(|index| (keys[*index] < keys[6], keys[*index])).unwrap(),
            );
        }
        cluster.requests.clear();
        cluster.start_validator(6);
        cluster.run_for(20 * SECOND);
        assert!(is_frozen(&mut cluster, 6));
        let count_uploads = |entry| {
            let requests = cluster.requests.iter().map(|sent| &sent.request);
            requests.filter(|each| matches!(each, Request::SubmitNetworkEntries(page) if page.contains(entry))).count()
        };
        assert_eq!([&superseded, &freeze].map(count_uploads), [0, 1]);
    }
}

#[test]
fn installation_and_recovery_keep_an_order() {
    let mut cluster = start_cluster(4, ACCOUNT_COUNT);
    submit_order(&mut cluster, 3, 1, OrderState::Frozen);
    cluster.run_for(2 * SECOND);
    let cursors = cluster.stop_relay(3);
    add_checkpoints(&mut cluster, 0..3, 4);
    cluster.start_relay(3, &cursors);
    cluster.wait_until(30 * SECOND, |cluster| get_ranks(cluster, 3) == (12, 12));
    assert!(is_frozen(&mut cluster, 3));
    cluster.stop_validator(3);
    cluster.start_validator(3);
    assert!(is_frozen(&mut cluster, 3));

    wipe_validator(&mut cluster, 1);
    wait_until_active(&mut cluster, 1);
    assert!(is_frozen(&mut cluster, 1));
}
