//! Catch-up and recovery over 2 Mbit/s for all peers together, and a relay that cannot catch up.

use std::time::Duration;

use quorumpay_protocol::{
    Memo, Output, Record, SignedTransfer, Transfer, ValidatorIndex,
    limits::MAX_OUTPUTS,
    message::{Rejection, Request, Response},
    recovery::Phase,
};

use crate::{
    cluster::{ACCOUNT_COUNT, Cluster},
    pruning::wipe_validator,
};

const SECOND: Duration = Duration::from_secs(1);
const BYTES_PER_SECOND: usize = 250_000;

/// Has validator 0 fetch the records in `time_factor` times what one copy of them takes.
fn check_catch_up(
    validator_count: usize,
    time_factor: f64,
    build_records: fn(&Cluster) -> Vec<Record>,
) {
    let mut cluster = Cluster::start(validator_count);
    (1..validator_count).for_each(|index| _ = cluster.stop_relay(index));
    cluster.stop_validator(0);
    let records = build_records(&cluster);
    cluster.apply_records(1..validator_count, &records);
    cluster.bytes_per_second = Some(BYTES_PER_SECOND);
    cluster.start_validator(0);
    let byte_count: usize = records.iter().map(|record| record.encode_compact(&[]).0.len()).sum();
    let timeout = SECOND.mul_f64(time_factor * byte_count as f64 / BYTES_PER_SECOND as f64);
    let transfer_count = records.iter().map(|record| record.transfers.len() as u64).sum();
    cluster.wait_until_applied(timeout, 0..1, transfer_count);
}

pub fn build_largest_record(cluster: &Cluster) -> Vec<Record> {
    let transfers = [0, 1, 2, 3].map(|sender| {
        let signed = cluster.test.sign_transfer(sender, 0, &[(ACCOUNT_COUNT, 1)]);
        let memo = Memo::new(&[7; 64]).unwrap();
        let output = Output { memo, ..signed.transfer.expect_payment().get_outputs()[0].clone() };
        let transfer = Transfer::new(*signed.transfer.get_slot(), vec![output; MAX_OUTPUTS]);
        SignedTransfer { transfer: transfer.unwrap(), ..signed }
    });
    vec![cluster.test.certify_batch(&transfers)]
}

#[test]
fn largest_record_arrives_at_any_committee_size() {
    for validator_count in [4, 40] {
        check_catch_up(validator_count, 4.0, build_largest_record);
    }
}

#[test]
fn peers_that_close_the_connection_on_a_probe_get_a_backoff_and_still_serve_records() {
    let mut cluster = Cluster::start(10);
    (1..10).for_each(|index| _ = cluster.stop_relay(index));
    for node in &mut cluster.nodes[1..] {
        node.interceptor = Some(Box::new(|_, response| {
            (!matches!(response, Response::Padding(_))).then_some(response)
        }));
    }
    cluster.bytes_per_second = Some(BYTES_PER_SECOND);
    cluster.apply_records(1..10, &cluster.build_records_to(ACCOUNT_COUNT, 1, 0..3200, 400));
    let mut probe_times = std::collections::BTreeMap::new();
    cluster.wait_until(120 * SECOND, |cluster| {
        for sent in std::mem::take(&mut cluster.requests) {
            if matches!(sent.request, Request::GetPadding { .. }) {
                if let Some(previous_time) = probe_times.insert(sent.validator, cluster.now) {
                    assert!(cluster.now >= previous_time + 30 * SECOND, "{}", sent.validator);
                }
                let (now, peer) = (cluster.now, ValidatorIndex(sent.validator as u8));
                let relay = &mut cluster.relays[0].as_mut().unwrap().relay;
                relay.handle_disconnected(now, peer);
                relay.handle_connected(now, peer);
            }
        }
        cluster.get_status(0).applied_count == 3200
    });
    assert!(!probe_times.is_empty());
}

#[test]
fn backlog_uses_most_of_the_bandwidth() {
    check_catch_up(13, 1.5, |cluster| cluster.build_records_to(ACCOUNT_COUNT, 1, 0..800, 400));
}

#[test]
fn peers_that_refuse_lists_or_records_are_not_followed() {
    for are_lists_refused in [false, true] {
        let mut cluster = Cluster::start(4);
        cluster.run_for(35 * SECOND);
        assert_eq!(cluster.get_relay(0).count_followed_peers(), 3);
        for node in &mut cluster.nodes[1..] {
            node.interceptor = Some(Box::new(move |_, response| {
                let is_refused = matches!(response, Response::CompactRecords(_))
                    || (are_lists_refused && matches!(response, Response::RecordIds(_)));
                Some(if is_refused {
                    Response::Rejected(Rejection::Unauthorized)
                } else {
                    response
                })
            }));
        }
        cluster.apply_records(1..4, &cluster.build_records(1, 0..1, 1));
        cluster.run_for(35 * SECOND);
        assert_eq!(cluster.get_relay(0).count_followed_peers(), 0);
        cluster.nodes.iter_mut().for_each(|node| node.interceptor = None);
        cluster.wait_until(SECOND, |cluster| cluster.get_relay(0).count_followed_peers() == 3);
    }
}

#[track_caller]
fn check_recovery(cluster: &mut Cluster, bytes_per_second: usize, timeout: Duration) {
    (1..cluster.nodes.len()).for_each(|index| _ = cluster.stop_relay(index));
    cluster.bytes_per_second = Some(bytes_per_second);
    wipe_validator(cluster, 0);
    cluster.wait_until(timeout, |cluster| cluster.get_status(0).phase == Phase::Active);
}

#[test]
fn recovery_completes_although_the_report_pages_together_take_over_a_minute() {
    let mut cluster = Cluster::start(19);
    cluster.apply_records(0..19, &cluster.build_records(4, 0..10, 1));
    let transfers = [1, 2, 3].map(|sender| cluster.sign_large_transfer(sender, 0, 3300));
    cluster.lock_transfers(1..19, &transfers);
    // The 18 pages take 75 s in each of the two rounds.
    check_recovery(&mut cluster, BYTES_PER_SECOND, 170 * SECOND);
}

#[test]
fn recovery_completes_although_the_id_lists_together_outlast_the_timeout_of_a_report() {
    let mut cluster = Cluster::start(10);
    cluster.apply_records(1..10, &cluster.build_records(1, 0..2000, 1));
    // The lists take 14 s, as they would with 40 validators at 2 Mbit/s, and the records 30 s.
    check_recovery(&mut cluster, 40_000, 90 * SECOND);
}
