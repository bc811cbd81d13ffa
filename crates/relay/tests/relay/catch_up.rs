//! Catch-up among honest validators.

use std::time::Duration;

use quorumpay_protocol::{
    ValidatorIndex,
    message::{ApplyResult, Rejection, Request, Response},
    recovery::Phase,
};
use quorumpay_relay::CatchUpCursors;
use quorumpay_storage::MemoryMachine;

use crate::cluster::{ACCOUNT_COUNT, Cluster};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn missed_certificate_arrives_within_300_ms() {
    let mut cluster = Cluster::start(10);
    for (count, record) in (1..).zip(cluster.build_records(1, 0..20, 1)) {
        cluster.run_for(Duration::from_millis(37 * count));
        cluster.apply_records(1..10, &[record]);
        cluster.wait_until_applied(Duration::from_millis(300), 0..1, count);
    }
    assert_eq!(cluster.sum_statistics(|statistics| statistics.fetched_record_count), 20);
}

fn is_initial_catch_up_complete(cluster: &mut Cluster) -> bool {
    let validator = &cluster.nodes[0].get_components().validator;
    validator.get_status().phase == Phase::Active && !validator.is_initial_catch_up_pending()
}

#[test]
fn initial_catch_up_ends_only_after_the_records_from_before_the_start() {
    for record_count in [0, 100] {
        let mut cluster = Cluster::start(4);
        cluster.stop_validator(0);
        cluster.apply_records(1..3, &cluster.build_records(1, 0..record_count, 1));
        cluster.start_validator(0);
        cluster.wait_until(SECOND, is_initial_catch_up_complete);
        assert_eq!(cluster.get_status(0).applied_count, record_count);
    }
}

#[test]
fn initial_catch_up_times_out_if_the_relay_reports_no_end() {
    let mut cluster = Cluster::start(4);
    cluster.stop_relay(0);
    cluster.run_for(9 * SECOND);
    assert!(!is_initial_catch_up_complete(&mut cluster));
    cluster.wait_until(2 * SECOND, is_initial_catch_up_complete);
}

#[test]
fn certificate_of_one_validator_reaches_all() {
    let mut cluster = Cluster::start(10);
    cluster.apply_records(3..4, &cluster.build_records(1, 0..1, 1));
    cluster.wait_until_applied(SECOND, 0..10, 1);
}

#[test]
fn prefix_collision_costs_a_second_fetch_only_if_the_peers_lack_the_colliding_account() {
    for is_known_to_peers in [true, false] {
        let mut cluster = Cluster::start(4);
        (1..4).for_each(|index| _ = cluster.stop_relay(index));
        let mut transfers =
            [0, 1, 2].map(|sender| cluster.test.sign_transfer(sender, 0, &[(ACCOUNT_COUNT, 1)]));
        transfers[0].transfer.iter_addresses_mut().last().unwrap().0[31] ^= 1;
        let records = transfers.map(|signed| cluster.test.certify_batch(&[signed]));
        cluster.apply_records(1..4, &records[1..]);
        cluster.apply_records(if is_known_to_peers { 0..4 } else { 0..1 }, &records[..1]);
        cluster.wait_until_applied(3 * SECOND, 0..1, 3);
        assert_eq!(cluster.get_statistics(0).fetched_record_count == 2, is_known_to_peers);
    }
}

#[test]
fn relay_does_not_race_a_gateway() {
    let mut cluster = Cluster::start(4);
    for record in cluster.build_records(1, 0..30, 1) {
        cluster.apply_records(1..4, std::slice::from_ref(&record));
        cluster.run_for(Duration::from_millis(80));
        cluster.apply_records(0..1, &[record]);
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.sum_statistics(|statistics| statistics.fetched_record_count), 0);
}

#[test]
fn certificates_that_senders_withhold_do_not_make_the_relay_race_a_gateway() {
    let mut cluster = Cluster::start(4);
    for round in 0..30 {
        let withheld = cluster.build_records(1, 8 * round..8 * (round + 1), 1);
        let transfers = [2, 3].map(|sender| cluster.test.sign_transfer(sender, round, &[(0, 1)]));
        let delayed = [cluster.test.certify_batch(&transfers)];
        cluster.apply_records(1..4, &withheld);
        cluster.apply_records(1..4, &delayed);
        cluster.run_for(Duration::from_millis(60));
        cluster.apply_records(0..1, &delayed);
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_statistics(0).fetched_record_count, 30 * 8);
}

#[test]
fn backlog_is_fetched_once_evenly_and_in_causal_order() {
    let mut cluster = Cluster::start(7);
    cluster.stop_validator(0);
    // The compact records fill about 20 chunks.
    cluster.apply_records(1..7, &cluster.build_records_to(ACCOUNT_COUNT, 1, 0..1200, 1000));
    cluster.start_validator(0);
    cluster.wait_until(5 * SECOND, |cluster| {
        let status = cluster.get_status(0);
        assert_eq!(status.deferred_count, 0);
        status.applied_count == 1200
    });
    assert_eq!(cluster.get_statistics(0).fetched_record_count, 1200);
    for peer in 1..7 {
        let count = cluster.served_counts[&(0, peer)];
        assert!((120..=280).contains(&count), "peer {peer} served {count} of 1200 records");
    }
    cluster.run_for(SECOND);
    assert_eq!(cluster.get_statistics(0).lag_record_count, 0);
}

#[test]
fn inactive_peer_serves_the_backlog_only_if_no_active_peer_has_it() {
    let records = Cluster::start(7).build_records_to(ACCOUNT_COUNT, 1, 0..1200, 400);
    let seeded_cases = (0..16).map(|start_count| (1..7, start_count, 0..=64));
    for (holders, start_count, expected_counts) in seeded_cases.chain([(1..2, 0, 1200..=1200)]) {
        let mut cluster = Cluster::start(7);
        // Each start changes the seed of the next relay, and so its order of the peers.
        (0..start_count).for_each(|_| cluster.start_relay(0, &Default::default()));
        (0..7).for_each(|index| drop(cluster.stop_relay(index)));
        cluster.apply_records(holders, &records);
        // Without its relay, validator 1 cannot pass its start-up check.
        cluster.stop_validator(1);
        cluster.start_validator(1);
        cluster.start_relay(0, &Default::default());
        cluster.wait_until_applied(5 * SECOND, 0..1, 1200);
        let served_count = cluster.served_counts.get(&(0, 1)).copied().unwrap_or(0);
        assert!(expected_counts.contains(&served_count), "peer 1 served {served_count} records");
    }
}

#[test]
fn validator_that_declines_live_records_converges_with_them() {
    let mut cluster = Cluster::start(4);
    let mut last_declined_round = 0;
    for round in 0..400 {
        // Every transfer depends on one that is eight rounds, or 48 ms, older.
        let senders = round % 8 * 32..(round % 8 + 1) * 32;
        let sign = |sender| cluster.test.sign_transfer(sender, round as u64 / 8, &[(0, 1)]);
        let record = cluster.test.certify_batch(&senders.map(sign).collect::<Vec<_>>());
        let is_cut_off = (50..100).contains(&round);
        for index in usize::from(is_cut_off)..4 {
            cluster.submit_request(index, Request::Apply(vec![record.encode()]));
        }
        cluster.run_for(Duration::from_millis(6));
        let declined = Response::Applied(vec![ApplyResult::Declined]);
        if cluster.test_responses.drain(..).any(|response| response == declined) {
            last_declined_round = round;
        }
    }
    assert!((100..200).contains(&last_declined_round), "round {last_declined_round}");
    cluster.run_for(SECOND);
    cluster.requests.clear();
    cluster.run_for(SECOND);
    assert!(cluster.requests.iter().filter(|sent| sent.relay == 0).count() < 30);
}

#[test]
fn peers_with_different_orders_and_positions_share_the_backlog() {
    let mut cluster = Cluster::start(4);
    cluster.stop_validator(0);
    let chains: Vec<_> = (1..4).map(|sender| cluster.build_records(sender, 0..100, 1)).collect();
    for peer in 1..4 {
        for offset in 0..3 {
            cluster.apply_records(peer..peer + 1, &chains[(peer + offset) % 3]);
        }
    }
    cluster.start_validator(0);
    cluster.wait_until_applied(SECOND, 0..1, 300);
    let statistics = cluster.get_statistics(0);
    assert_eq!((statistics.fetched_record_count, statistics.duplicate_record_count), (300, 0));
    assert_eq!(statistics.peer_failure_counts, [0; 4]);
}

#[test]
fn shed_requests_are_resent_without_a_new_fetch() {
    let mut cluster = Cluster::start(4);
    let mut apply_count = 0;
    cluster.nodes[0].relay_interceptor = Some(Box::new(move |request, response| {
        apply_count += usize::from(matches!(request, Request::ApplyCompact(_)));
        let is_shed = matches!(request, Request::ApplyCompact(_)) && apply_count % 3 == 1;
        Some(if is_shed { Response::Rejected(Rejection::Overloaded) } else { response })
    }));
    cluster.apply_records(1..4, &cluster.build_records(1, 0..300, 1));
    cluster.wait_until_applied(2 * SECOND, 0..1, 300);
    let statistics = cluster.get_statistics(0);
    assert_eq!(statistics.fetched_record_count, 300);
    assert_eq!(statistics.peer_failure_counts, [0; 4]);
}

#[test]
fn restarted_relay_continues_from_its_cursors() {
    let mut cluster = Cluster::start(4);
    cluster.apply_records(0..4, &cluster.build_records(1, 0..50, 1));
    cluster.run_for(SECOND);
    let disk = MemoryMachine::new(0).create_disk();
    cluster.stop_relay(0).save(&disk).unwrap();
    cluster.apply_records(1..4, &cluster.build_records(1, 50..60, 1));
    cluster.requests.clear();
    cluster.start_relay(0, &CatchUpCursors::load(&disk));
    cluster.wait_until_applied(SECOND, 0..1, 60);
    let to_peers = cluster.requests.iter().filter(|sent| sent.relay == 0 && sent.validator != 0);
    let starts = to_peers.filter_map(|sent| match sent.request {
        Request::ListRecords { start, .. } => Some(start.0),
        _ => None,
    });
    assert_eq!(starts.min(), Some(50));

    disk.corrupt_byte("cursors", 20);
    assert_eq!(CatchUpCursors::load(&disk), CatchUpCursors::default());
}

#[test]
fn cursors_are_reset_when_the_own_archive_is_rolled_back() {
    let mut cluster = Cluster::start(4);
    let disks = [&cluster.nodes[0].data, &cluster.nodes[0].archive];
    let old_images = disks.map(|disk| (disk.clone(), disk.save_image()));
    cluster.apply_records(0..4, &cluster.build_records(1, 0..50, 1));
    cluster.run_for(SECOND);
    let cursors = cluster.get_relay(0).get_cursors();
    assert_eq!(cursors.get_peer_cursor(ValidatorIndex(1)).get_record_count(), 50);
    cluster.stop_validator(0);
    old_images.iter().for_each(|(disk, image)| disk.load_image(image));
    // Without attestations there is no recovery, so only catch-up can restore the records.
    for node in &mut cluster.nodes {
        node.interceptor = Some(Box::new(|request, response| {
            (!matches!(request, Request::Attest(_))).then_some(response)
        }));
    }
    cluster.start_validator(0);
    assert_eq!(cluster.get_status(0).applied_count, 0);
    cluster.wait_until_applied(SECOND, 0..1, 50);
}

#[test]
fn history_beyond_the_id_window_is_listed_but_not_fetched() {
    const RECORD_COUNT: u64 = 20_000;
    let mut cluster = Cluster::start(4);
    for index in 0..4 {
        cluster.stop_relay(index);
    }
    cluster.stop_validator(2);
    cluster.stop_validator(3);
    cluster.apply_records(0..2, &cluster.build_records(1, 0..RECORD_COUNT, 40));
    cluster.apply_records(1..2, &cluster.build_records(2, 0..1, 1));
    cluster.id_window_length = Some(500);
    cluster.start_relay(0, &CatchUpCursors::default());
    cluster.wait_until_applied(20 * SECOND, 0..1, RECORD_COUNT + 1);
    let duplicate_count = cluster.get_statistics(0).duplicate_record_count;
    assert!((1..RECORD_COUNT / 5).contains(&duplicate_count), "{duplicate_count} duplicates");
}

#[test]
fn idle_relay_sends_under_30_requests_per_second() {
    let mut cluster = Cluster::start(10);
    cluster.run_for(10 * SECOND);
    let count = cluster.requests.iter().filter(|sent| sent.relay == 0).count();
    assert!(count < 300, "{count} requests in 10 s");
}

#[test]
fn equal_inputs_give_equal_requests() {
    let run_scenario = || {
        let mut cluster = Cluster::start(4);
        cluster.apply_records(2..4, &cluster.build_records(1, 0..200, 1));
        cluster.lock_transfers(0..3, &[cluster.test.sign_transfer(2, 0, &[(0, 1)])]);
        cluster.wait_until_applied(10 * SECOND, 0..4, 201);
        let requests = cluster.requests.into_iter();
        requests.map(|sent| (sent.relay, sent.validator, sent.request)).collect::<Vec<_>>()
    };
    assert!(run_scenario() == run_scenario());
}
