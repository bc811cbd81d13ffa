//! A sender has honest validators archive the same transfers under different record ids.

use std::time::Duration;

use quorumpay_protocol::{ArchivePosition, message::Request};

use crate::cluster::Cluster;

const TIMEOUT: Duration = Duration::from_secs(3);

/// Gives each validator 6 MB of records that no other has, and then has validator 0 miss a payment.
fn check_catch_up_behind_duplicates(cluster: &mut Cluster) {
    for sequence in 0..20 {
        let mut transfers =
            [1, 2, 3].map(|sender| cluster.sign_large_transfer(sender, sequence, 1400));
        for index in 0..3 {
            transfers.rotate_left(1);
            cluster.apply_records(index..index + 1, &[cluster.test.certify_batch(&transfers)]);
        }
    }
    let applied_count = cluster.get_status(0).applied_count;
    cluster.apply_records(1..3, &cluster.build_records(4, 0..1, 1));
    cluster.wait_until_applied(TIMEOUT, 0..1, applied_count + 1);
}

/// Starts a quorum, of which only validator 0 has a relay.
fn start_quorum() -> Cluster {
    let mut cluster = Cluster::start(4);
    (1..4).for_each(|index| _ = cluster.stop_relay(index));
    cluster.stop_validator(3);
    cluster
}

#[test]
fn duplicates_at_every_honest_peer_are_not_rate_limited() {
    check_catch_up_behind_duplicates(&mut start_quorum());
}

#[test]
fn long_search_of_the_own_archive_does_not_stop_catch_up() {
    let mut cluster = start_quorum();
    cluster.id_window_length = Some(4);
    let cursors = cluster.stop_relay(0);
    cluster.start_relay(0, &cursors);
    cluster.apply_records(0..1, &cluster.build_records(5, 0..20, 1));
    cluster.run_for(TIMEOUT);
    cluster.requests.clear();
    let is_search = |request: &Request| {
        matches!(request, Request::ListRecords { start: ArchivePosition::ZERO, .. })
    };
    cluster.nodes[0].relay_interceptor =
        Some(Box::new(move |request, response| (!is_search(request)).then_some(response)));
    check_catch_up_behind_duplicates(&mut cluster);
    assert!(cluster.requests.iter().any(|sent| sent.validator == 0 && is_search(&sent.request)));
}
