//! Damage in the archives of validator 0.

use std::{ops::Range, time::Duration};

use quorumpay_protocol::{message::Request, recovery::Phase};
use quorumpay_storage::{BLOCK_SIZE, Disk, OpenMode};
use quorumpay_validator::{ScrubHost, Stopped};

use crate::cluster::Cluster;

const INDEX: &str = "archive.records.index";
const DATA: &str = "archive.records.data.000000000000";
const RECORD_COUNT: u64 = 100;
const INDEX_RECORD_BYTES: u64 = 96;
/// The relay asks its validator for damage every 5 s.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(6);

struct UnpacedHost;

impl ScrubHost for UnpacedHost {
    fn pace_read(&mut self, _: usize) -> Result<(), Stopped> {
        Ok(())
    }

    fn request_snapshot(&mut self) {
        panic!("the log and the snapshot are intact");
    }
}

/// The first record opens an account.
fn start_with_records() -> Cluster {
    let mut cluster = Cluster::start_with_accounts(4, 4);
    cluster.apply_records(0..4, &cluster.build_records_to(9, 1, 0..RECORD_COUNT, 1));
    cluster.run_for(Duration::from_secs(2));
    cluster
}

fn run_scrub(cluster: &mut Cluster) {
    assert!(cluster.nodes[0].get_components().scrubber.run_pass(&mut UnpacedHost).is_ok());
}

fn erase_index_records(cluster: &Cluster, name: &str, numbers: Range<u64>) {
    let file = cluster.nodes[0].archive.open_file(name, OpenMode::Write).unwrap();
    for number in numbers {
        file.write_all_at(&[0; INDEX_RECORD_BYTES as usize], (number + 1) * INDEX_RECORD_BYTES)
            .unwrap();
    }
}

fn corrupt_payload(cluster: &Cluster, number: u64) {
    let archive = &cluster.nodes[0].archive;
    let offset_field = ((number + 1) * INDEX_RECORD_BYTES + 68) as usize;
    let offset = *archive.save_image()[INDEX][offset_field..].first_chunk().unwrap();
    archive.corrupt_byte(DATA, u64::from_le_bytes(offset));
}

#[test]
fn unreadable_index_block_is_rebuilt() {
    for offset in [0, BLOCK_SIZE as u64] {
        let mut cluster = start_with_records();
        let expected = cluster.nodes[0].archive.save_image();
        cluster.nodes[0].archive.make_block_unreadable(INDEX, offset);
        run_scrub(&mut cluster);
        cluster.run_for(REPAIR_TIMEOUT);
        let actual = quorumpay_storage::read_file(&cluster.nodes[0].archive, INDEX).unwrap();
        assert!(actual.as_ref() == expected.get(INDEX));
    }
}

#[test]
fn query_reveals_all_adjacent_damage() {
    let mut cluster = start_with_records();
    let expected = cluster.nodes[0].archive.save_image();
    erase_index_records(&cluster, INDEX, 10..50);
    cluster.submit_request(0, Request::FetchRecords(vec![quorumpay_protocol::ArchivePosition(30)]));
    cluster.run_for(Duration::from_millis(100));
    let scrubber = &mut cluster.nodes[0].get_components().scrubber;
    assert!(scrubber.follow_failed_reads(&mut UnpacedHost).is_ok());
    cluster.run_for(REPAIR_TIMEOUT);
    assert!(cluster.nodes[0].archive.save_image() == expected);
}

#[test]
fn index_record_after_a_shorter_replacement_is_rebuilt() {
    let mut cluster = start_with_records();
    let original = cluster.nodes[0].archive.save_image();
    corrupt_payload(&cluster, 0);
    run_scrub(&mut cluster);
    cluster.run_for(REPAIR_TIMEOUT);
    let expected = cluster.nodes[0].archive.save_image();
    assert!(expected[INDEX] != original[INDEX], "the replacement has the original length");

    erase_index_records(&cluster, INDEX, 0..4);
    run_scrub(&mut cluster);
    cluster.run_for(REPAIR_TIMEOUT);
    assert!(cluster.nodes[0].archive.save_image() == expected);
}

#[test]
fn record_without_payload_and_index_record_is_refetched() {
    let mut cluster = start_with_records();
    let expected = cluster.nodes[0].archive.save_image();
    corrupt_payload(&cluster, 50);
    erase_index_records(&cluster, INDEX, 50..51);
    run_scrub(&mut cluster);
    cluster.run_for(REPAIR_TIMEOUT);
    assert!(cluster.nodes[0].archive.save_image() == expected);
}

/// Destroys the payloads and the index records of `numbers`.
fn destroy_records(cluster: &Cluster, numbers: Range<u64>) {
    numbers.clone().for_each(|number| corrupt_payload(cluster, number));
    erase_index_records(cluster, INDEX, numbers);
}

#[test]
fn unrepairable_records_do_not_block_later_repairs() {
    let mut cluster = start_with_records();
    destroy_records(&cluster, 1..60);
    let expected = cluster.nodes[0].archive.save_image();
    erase_index_records(&cluster, INDEX, 70..73);
    run_scrub(&mut cluster);
    cluster.run_for(REPAIR_TIMEOUT);
    assert!(cluster.nodes[0].archive.save_image() == expected);
}

#[test]
fn unrepairable_records_do_not_block_catch_up() {
    for numbers in [50..52, RECORD_COUNT - 2..RECORD_COUNT] {
        let mut cluster = start_with_records();
        let cursors = cluster.stop_relay(0);
        cluster.apply_records(0..4, &cluster.build_records(2, 0..1, 1));
        destroy_records(&cluster, numbers);
        cluster.apply_records(1..4, &cluster.build_records(2, 1..5, 1));
        cluster.start_relay(0, &cursors);
        cluster.wait_until_applied(Duration::from_secs(5), 0..4, RECORD_COUNT + 5);
    }
}

#[test]
#[should_panic(expected = "known issue: adjacent destroyed records are not refetched")]
fn known_issue_adjacent_destroyed_records_are_not_refetched() {
    let mut cluster = start_with_records();
    let expected = cluster.nodes[0].archive.save_image();
    destroy_records(&cluster, 50..52);
    run_scrub(&mut cluster);
    cluster.run_for(5 * REPAIR_TIMEOUT);
    assert!(
        cluster.nodes[0].archive.save_image()[DATA] == expected[DATA],
        "known issue: adjacent destroyed records are not refetched"
    );
}

/// Gives each validator a permanent lock, applies `damage`, and returns whether validator 3 then
/// recovers from a lost disk, for which it needs the report of validator 0.
fn recover_after_lock_damage(damage: impl FnOnce(&Cluster)) -> bool {
    let mut cluster = Cluster::start(4);
    for (validators, amount) in [(0..2, 1), (2..4, 2)] {
        cluster.lock_transfers(validators, &[cluster.test.sign_transfer(1, 0, &[(2, amount)])]);
    }
    cluster.run_for(Duration::from_secs(20));
    damage(&cluster);
    run_scrub(&mut cluster);
    cluster.stop_validator(3);
    cluster.nodes[3].data.wipe();
    cluster.nodes[3].archive.wipe();
    cluster.start_validator(3);
    cluster.run_for(5 * REPAIR_TIMEOUT);
    cluster.get_status(3).phase == Phase::Active
}

#[test]
fn stale_lock_is_never_reported() {
    let mut other = Cluster::start(4);
    other.stop_relay(0);
    other.lock_transfers(0..1, &[other.test.sign_transfer(1, 0, &[(2, 3)])]);
    other.run_for(Duration::from_secs(20));
    let stale = other.nodes[0].archive.save_image();
    let names = ["archive.locks.data.000000000000", "archive.locks.index"];
    for names in [&names[..1], &names] {
        assert!(
            !recover_after_lock_damage(|cluster| {
                for name in names {
                    let file = cluster.nodes[0].archive.open_file(name, OpenMode::Write).unwrap();
                    file.write_all_at(&stale[*name], 0).unwrap();
                }
            }),
            "{names:?}"
        );
    }
}

#[test]
fn index_record_of_a_lock_is_rebuilt() {
    assert!(recover_after_lock_damage(|_| ()));
    assert!(recover_after_lock_damage(|cluster| {
        erase_index_records(cluster, "archive.locks.index", 0..1)
    }));
}

#[test]
#[should_panic(expected = "known issue: a destroyed lock blocks a recovery")]
fn known_issue_destroyed_lock_blocks_a_recovery() {
    let is_recovered = recover_after_lock_damage(|cluster| {
        cluster.nodes[0].archive.corrupt_byte("archive.locks.data.000000000000", 10)
    });
    assert!(is_recovered, "known issue: a destroyed lock blocks a recovery");
}
