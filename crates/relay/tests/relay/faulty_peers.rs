//! Catch-up from peers that stall, omit, flood or lie.

use std::time::Duration;

use quorumpay_protocol::{
    Record, RecordId, ValidatorIndex,
    limits::MAX_ARCHIVE_LENGTH,
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::byzantine::{
    IdListMutation, Interceptor, Mutation, RecordMutation, ResponseMutator, serve_archive,
};

use crate::{
    cluster::{ACCOUNT_COUNT, Cluster},
    slow_link::build_largest_record,
};

const SECOND: Duration = Duration::from_secs(1);
const RECORD_COUNT: u64 = 400;

/// Has validator 0 of 10 catch up while validators 1 to 3 behave as `create_behavior` says, and
/// then miss single certificates.
fn check_catch_up(create_behavior: impl Fn(&Cluster, &[Record]) -> Interceptor) -> Cluster {
    let mut cluster = Cluster::start(10);
    for index in 1..10 {
        cluster.stop_relay(index);
    }
    cluster.stop_validator(0);
    let records = cluster.build_records(1, 0..RECORD_COUNT, 1);
    cluster.apply_records(1..10, &records);
    for index in 1..4 {
        cluster.nodes[index].interceptor = Some(create_behavior(&cluster, &records));
    }
    cluster.start_validator(0);
    cluster.wait_until_applied(SECOND, 0..1, RECORD_COUNT);
    for (count, record) in (1..).zip(cluster.build_records(2, 0..10, 1)) {
        cluster.run_for(SECOND);
        cluster.apply_records(1..10, &[record]);
        cluster.wait_until_applied(SECOND, 0..1, RECORD_COUNT + count);
    }
    assert_eq!(cluster.get_statistics(0).peer_failure_counts[4..], [0; 6], "honest peers");
    cluster
}

fn compute_id(cluster: &Cluster, record: &Record) -> RecordId {
    record.clone().compute_hashes(cluster.test.network.get_id()).unwrap().compute_id()
}

fn serve_records(cluster: &Cluster, records: impl Iterator<Item = Record>) -> Interceptor {
    let entries: Vec<_> = records
        .map(|record| (compute_id(cluster, &record), record.encode_compact(&[]).0))
        .collect();
    serve_archive(entries.len() as u64, move |position| entries[position as usize].clone())
}

/// [`check_catch_up`] with peers that apply `mutation` to their unsigned archive responses.
fn check_mutation(mutation: impl Mutation + Clone + Send + 'static) -> Cluster {
    check_catch_up(|cluster, _| create_interceptor(cluster, mutation.clone()))
}

fn create_interceptor(cluster: &Cluster, mutation: impl Mutation + Send + 'static) -> Interceptor {
    ResponseMutator::for_validator(&cluster.test, 1).into_interceptor(mutation)
}

fn count_lists(cluster: &Cluster, validator: usize) -> usize {
    let requests = cluster.requests.iter().filter(|sent| sent.validator == validator);
    requests.filter(|sent| matches!(sent.request, Request::ListRecords { .. })).count()
}

#[track_caller]
fn assert_failures_are_counted(cluster: &Cluster) {
    let counts = cluster.get_statistics(0).peer_failure_counts;
    assert!(counts[1..4].iter().sum::<u64>() > 0, "{counts:?}");
}

#[test]
fn peers_that_never_answer() {
    assert_failures_are_counted(&check_catch_up(|_, _| Box::new(|_, _| None)));
}

#[test]
fn peers_that_list_and_then_stall() {
    assert_failures_are_counted(&check_catch_up(|_, _| {
        Box::new(|_, response| {
            (!matches!(response, Response::CompactRecords(_))).then_some(response)
        })
    }));
}

#[test]
fn peers_that_serve_one_record_at_a_time() {
    check_mutation(RecordMutation::Truncate(1));
}

#[test]
fn peers_that_serve_nothing() {
    assert_failures_are_counted(&check_mutation(RecordMutation::Truncate(0)));
}

#[test]
fn peers_that_serve_garbage() {
    assert_failures_are_counted(&check_mutation(RecordMutation::ReplaceBytes(vec![7; 100])));
}

#[test]
fn peers_that_serve_another_valid_record() {
    assert_failures_are_counted(&check_catch_up(|cluster, records| {
        let last = records.last().unwrap().encode_compact(&[]);
        create_interceptor(cluster, RecordMutation::ReplaceBytes(last.0))
    }));
}

#[test]
fn peers_that_serve_wrong_prefixes() {
    let address = TestNetwork::derive_address(2);
    assert_failures_are_counted(&check_mutation(RecordMutation::ReplaceRecipient(address)));
}

/// Another peer's order could have caused that, so it is not always counted as a failure.
#[test]
fn peers_that_serve_unknown_prefixes_are_not_asked_for_prefixes_again() {
    let address = TestNetwork::derive_address(ACCOUNT_COUNT);
    let cluster = check_mutation(RecordMutation::ReplaceRecipient(address));
    let fetch_counts = [1, 2, 3].map(|peer| {
        let requests = cluster.requests.iter().filter(|sent| sent.validator == peer);
        requests.filter(|sent| matches!(sent.request, Request::FetchCompactRecords(_))).count()
    });
    assert_eq!(fetch_counts, [1; 3]);
}

#[test]
fn peers_that_omit_records() {
    check_catch_up(|cluster, records| serve_records(cluster, records.iter().step_by(2).cloned()));
}

#[test]
fn peers_that_list_in_reverse_order() {
    assert_failures_are_counted(&check_catch_up(|cluster, records| {
        serve_records(cluster, records.iter().rev().cloned())
    }));
}

#[test]
fn endless_unknown_ids_take_bounded_memory() {
    let cluster = check_catch_up(|_, _| {
        serve_archive(MAX_ARCHIVE_LENGTH, |position| {
            let mut id = RecordId::default();
            id.0[..8].copy_from_slice(&position.to_le_bytes());
            (id, vec![0; 10])
        })
    });
    let statistics = cluster.get_statistics(0);
    assert!((4096..=16_392).contains(&statistics.missing_record_count), "{statistics:?}");
    assert!(statistics.lag_record_count <= 1, "{statistics:?}");
}

#[test]
fn endless_known_ids_earn_no_extra_requests() {
    let cluster = check_catch_up(|cluster, records| {
        let entry = (compute_id(cluster, &records[0]), records[0].encode_compact(&[]).0);
        serve_archive(MAX_ARCHIVE_LENGTH, move |_| entry.clone())
    });
    assert!(count_lists(&cluster, 1) <= count_lists(&cluster, 4) + 3);
}

#[test]
fn endless_resets_back_off() {
    let cluster = check_mutation(IdListMutation::CorruptChain);
    assert!(count_lists(&cluster, 1) <= 5);
}

#[test]
fn valid_duplicates_are_throttled_and_the_archive_is_still_covered() {
    let mut cluster = Cluster::start(4);
    for index in 1..4 {
        cluster.stop_relay(index);
    }
    // The same transfers in other batches: 6.7 MB of records with unknown ids.
    let records = cluster.build_records(1, 0..200, 400);
    cluster.apply_records(0..1, &records);
    let sign = |record: &Record| quorumpay_protocol::SignedTransfer {
        transfer: record.transfers[0].clone(),
        signature: [0; 64],
    };
    let duplicates = records.array_windows().map(|[first, second]| [sign(first), sign(second)]);
    let duplicates = duplicates.map(|transfers| cluster.test.certify_batch(&transfers));
    let archive = duplicates.chain(cluster.build_records(2, 0..1, 1));
    cluster.nodes[1].interceptor = Some(serve_records(&cluster, archive));
    cluster.run_for(5 * SECOND);
    let byte_count = cluster.get_statistics(0).fetched_byte_count;
    assert!((2 << 20..4 << 20).contains(&byte_count), "{byte_count} bytes in 5 s");
    cluster.wait_until_applied(60 * SECOND, 0..1, 201);
}

#[test]
fn rebuilt_archive_of_the_same_length_is_followed_from_the_start() {
    let mut cluster = Cluster::start(4);
    let [first, second] = [1, 2].map(|sender| cluster.build_records(sender, 0..5, 1));
    cluster.nodes[1].interceptor = Some(serve_records(&cluster, first.into_iter()));
    for index in 1..4 {
        cluster.stop_relay(index);
    }
    cluster.wait_until_applied(SECOND, 0..1, 5);
    cluster.nodes[1].interceptor = Some(serve_records(&cluster, second.into_iter()));
    cluster.wait_until_applied(2 * SECOND, 0..1, 10);
}

/// Has f peers of validator 0 list the records 3 s before the others. They keep sending bytes, and never
/// answer a fetch.
fn check_imitated_slow_link(
    validator_count: usize,
    bytes_per_second: Option<usize>,
    build_records: fn(&Cluster) -> Vec<Record>,
) {
    let mut cluster = Cluster::start(validator_count);
    (1..validator_count).for_each(|index| _ = cluster.stop_relay(index));
    cluster.bytes_per_second = bytes_per_second;
    let records = build_records(&cluster);
    let faulty = 1..1 + cluster.test.network.get_committee().get_max_faulty();
    for node in &mut cluster.nodes[faulty.clone()] {
        node.interceptor = Some(Box::new(|_, response| {
            (!matches!(response, Response::CompactRecords(_))).then_some(response)
        }));
    }
    // A publisher has 10 s to fetch what any signer had at the start of the turn.
    for (holders, duration_s) in [(faulty.clone(), 3), (faulty.end..validator_count, 10)] {
        cluster.apply_records(holders, &records);
        for _ in 0..10 * duration_s {
            let (now, host) = (cluster.now, cluster.relays[0].as_mut().unwrap());
            for peer in faulty.clone() {
                host.relay.handle_progress(now, ValidatorIndex(peer as u8));
            }
            cluster.run_for(SECOND / 10);
        }
    }
    let transfer_count: u64 = records.iter().map(|record| record.transfers.len() as u64).sum();
    assert_eq!(cluster.get_status(0).applied_count, transfer_count);
}

#[test]
fn peers_that_list_a_record_first_and_imitate_a_slow_link_do_not_delay_it_past_a_cut() {
    for validator_count in [10, 40] {
        check_imitated_slow_link(validator_count, None, |cluster| {
            cluster.build_records(1, 0..1, 1)
        });
    }
}

#[test]
fn peers_that_imitate_a_slow_link_do_not_delay_the_largest_record_past_a_cut_at_100_mbit() {
    check_imitated_slow_link(40, Some(12_500_000), build_largest_record);
}
