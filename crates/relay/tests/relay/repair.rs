//! Damage in the archives of validator 0.

use std::{ops::Range, sync::Arc, time::Duration};

use quorumpay_protocol::{
    EquivocationProof, SignedTransfer,
    message::{Request, Response, SlotStatus},
    recovery::{Phase, RecoveryInput, RecoveryTask},
};
use quorumpay_storage::{BLOCK_SIZE, Disk, DiskImage, OpenMode};
use quorumpay_testkit::Role;
use quorumpay_validator::{ScrubHost, Stopped};

use crate::{
    cluster::Cluster,
    pruning::{prune_archive, query_slot, restart_validator, wipe_validator},
};

const INDEX: &str = "archive.records.index";
const DATA: &str = "archive.records.data.000000000000";
const LOCK_FILES: [&str; 2] = ["archive.locks.data.000000000000", "archive.locks.index"];
const RECORD_COUNT: u64 = 100;
const INDEX_RECORD_BYTES: u64 = 96;
const UNFUNDED_AMOUNTS: [u64; 2] = [1 << 50, 1 << 51];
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

/// Returns `name` with the suffix that it has after a recovery.
fn resolve_name(cluster: &Cluster, name: &str) -> String {
    let names = cluster.nodes[0].archive.list_files().unwrap();
    names.into_iter().find(|actual| actual.split('@').next() == Some(name)).unwrap()
}

fn erase_index_records(cluster: &Cluster, name: &str, numbers: Range<u64>) {
    let name = &resolve_name(cluster, name);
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
    withhold_copies(&mut cluster, None);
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
fn adjacent_destroyed_records_are_refetched() {
    for numbers in [50..52, 1..60] {
        let mut cluster = start_with_records();
        let expected = cluster.nodes[0].archive.save_image();
        destroy_records(&cluster, numbers);
        run_scrub(&mut cluster);
        cluster.run_for(5 * REPAIR_TIMEOUT);
        assert!(cluster.nodes[0].archive.save_image() == expected);
    }
}

#[test]
#[should_panic(expected = "known issue: no peer has the order of the destroyed records")]
fn known_issue_adjacent_destroyed_records_need_a_peer_with_their_order() {
    let mut cluster = start_with_records();
    let [first, second] = [2, 3].map(|sender| cluster.build_records(sender, 0..1, 1).remove(0));
    cluster.apply_records(0..1, &[first.clone(), second.clone()]);
    cluster.apply_records(1..4, &[second, first]);
    cluster.apply_records(0..4, &cluster.build_records(2, 1..3, 1));
    destroy_records(&cluster, RECORD_COUNT..RECORD_COUNT + 2);
    run_scrub(&mut cluster);
    cluster.run_for(5 * REPAIR_TIMEOUT);
    assert!(
        !has_damage(&mut cluster),
        "known issue: no peer has the order of the destroyed records"
    );
}

fn has_damage(cluster: &mut Cluster) -> bool {
    let response = cluster.send_request(0, Role::Relay, Request::Recover(RecoveryInput::Poll));
    response == Response::Task(RecoveryTask::Repair)
}

fn has_damaged_lock(cluster: &mut Cluster) -> bool {
    cluster.nodes[0].get_components().validator.has_damaged_lock()
}

/// Makes the peers serve no record, and `lock` for every slot.
fn withhold_copies(cluster: &mut Cluster, lock: Option<SignedTransfer>) {
    for node in &mut cluster.nodes[1..] {
        let status = SlotStatus::Open { lock: lock.clone().map(Box::new), proof: None };
        node.interceptor = Some(Box::new(move |_, response| match response {
            Response::Records(_) => Some(Response::Records(Vec::new())),
            Response::Slots(_) => Some(Response::Slots(vec![status.clone()])),
            response => Some(response),
        }));
    }
}

/// Gives each validator a permanent lock and a proof. Validator 0 locks the amount 1.
fn start_with_locks() -> Cluster {
    let mut cluster = Cluster::start(4);
    for (validators, amount) in [(0..2, 1), (2..4, 2)] {
        cluster.lock_transfers(validators, &[cluster.test.sign_transfer(1, 0, &[(2, amount)])]);
    }
    cluster.run_for(Duration::from_secs(20));
    cluster
}

/// Returns whether validator `index` recovers from a lost disk, for which it needs every other's report.
fn recover_validator(cluster: &mut Cluster, index: usize) -> bool {
    wipe_validator(cluster, index);
    cluster.run_for(5 * REPAIR_TIMEOUT);
    cluster.get_status(index).phase == Phase::Active
}

fn write_files(cluster: &Cluster, image: &DiskImage, names: &[&str]) {
    for name in names {
        let actual_name = &resolve_name(cluster, name);
        let file = cluster.nodes[0].archive.open_file(actual_name, OpenMode::Write).unwrap();
        file.write_all_at(image.get(actual_name).unwrap_or_else(|| &image[*name]), 0).unwrap();
    }
}

#[test]
fn stale_lock_is_never_reported() {
    let mut other = Cluster::start(4);
    let [lock, stale_lock] = [1, 3].map(|amount| other.test.sign_transfer(1, 0, &[(2, amount)]));
    other.stop_relay(0);
    other.lock_transfers(0..1, std::slice::from_ref(&stale_lock));
    other.run_for(Duration::from_secs(20));
    let stale = other.nodes[0].archive.save_image();
    let forged_lock = SignedTransfer { signature: stale_lock.signature, ..lock.clone() };
    for names in [&LOCK_FILES[..1], &LOCK_FILES] {
        for copy in [&stale_lock, &forged_lock, &lock] {
            let mut cluster = start_with_locks();
            let expected = cluster.nodes[0].archive.save_image();
            withhold_copies(&mut cluster, Some(copy.clone()));
            write_files(&cluster, &stale, names);
            run_scrub(&mut cluster);
            let is_recovered = recover_validator(&mut cluster, 3);
            let is_repaired = cluster.nodes[0].archive.save_image() == expected;
            let actual = [is_recovered, is_repaired, !has_damaged_lock(&mut cluster)];
            assert_eq!(actual, [*copy == lock; 3], "{names:?}");
        }
    }
}

#[test]
fn index_record_of_a_lock_is_rebuilt() {
    for numbers in [0..0, 0..1] {
        let mut cluster = start_with_locks();
        withhold_copies(&mut cluster, None);
        erase_index_records(&cluster, LOCK_FILES[1], numbers);
        run_scrub(&mut cluster);
        assert!(recover_validator(&mut cluster, 3));
    }
}

#[test]
fn destroyed_lock_or_abstention_is_refetched_and_blocks_no_recovery() {
    for (is_abstaining, index_numbers) in [(false, 0..0), (false, 0..1), (true, 0..0)] {
        let mut cluster = start_with_locks();
        assert!(!is_abstaining || recover_validator(&mut cluster, 0));
        let expected = cluster.nodes[0].archive.save_image();
        let name = &resolve_name(&cluster, LOCK_FILES[0]);
        for offset in [10, expected[name].len() as u64 - 10] {
            cluster.nodes[0].archive.corrupt_byte(name, offset);
        }
        erase_index_records(&cluster, LOCK_FILES[1], index_numbers);
        run_scrub(&mut cluster);
        assert!(recover_validator(&mut cluster, 3));
        assert!(cluster.nodes[0].archive.save_image() == expected && !has_damage(&mut cluster));
    }
}

#[test]
fn damage_without_a_copy_is_reported_until_the_original_bytes_return() {
    for name in [LOCK_FILES[0], DATA] {
        let mut cluster = start_with_locks();
        cluster.apply_records(0..4, &cluster.build_records(2, 0..1, 1));
        let original = cluster.nodes[0].archive.save_image();
        withhold_copies(&mut cluster, None);
        cluster.nodes[0].archive.corrupt_byte(name, 10);
        run_scrub(&mut cluster);
        cluster.run_for(REPAIR_TIMEOUT);
        assert!(has_damage(&mut cluster));
        assert_eq!(has_damaged_lock(&mut cluster), name != DATA);

        write_files(&cluster, &original, &[name]);
        cluster.run_for(2 * REPAIR_TIMEOUT);
        assert!(!has_damage(&mut cluster) && !has_damaged_lock(&mut cluster));
    }
}

#[test]
fn damaged_lock_counts_only_while_its_slot_is_open() {
    let mut cluster = start_with_locks();
    withhold_copies(&mut cluster, None);
    cluster.nodes[0].archive.corrupt_byte(LOCK_FILES[0], 10);
    run_scrub(&mut cluster);
    cluster.wait_until(REPAIR_TIMEOUT, has_damaged_lock);
    cluster.apply_records(0..4, &cluster.build_records(1, 0..1, 1));
    cluster.run_for(REPAIR_TIMEOUT);
    assert!(!has_damaged_lock(&mut cluster));
}

/// [`start_with_locks`] for the senders 1 to 5. Also returns the transfers that validator 0 has locked.
fn start_with_adjacent_locks() -> (Cluster, Vec<SignedTransfer>) {
    let mut cluster = Cluster::start(4);
    let [locks, others] = [1, 2].map(|amount| {
        Vec::from_iter((1..=5).map(|sender| cluster.test.sign_transfer(sender, 0, &[(0, amount)])))
    });
    cluster.lock_transfers(0..2, &locks);
    cluster.lock_transfers(2..4, &others);
    cluster.run_for(Duration::from_secs(20));
    (cluster, locks)
}

/// Destroys every payload and index record of the lock archive.
fn destroy_lock_entries(cluster: &Cluster) {
    let mut image = cluster.nodes[0].archive.save_image();
    for (name, start) in LOCK_FILES.into_iter().zip([0, INDEX_RECORD_BYTES as usize]) {
        image.get_mut(&resolve_name(cluster, name)).unwrap()[start..].fill(0);
    }
    write_files(cluster, &image, &LOCK_FILES);
}

/// Requires that validator 0 has no damage, and `locks` with their proofs, also after a power loss.
fn assert_repair_is_durable(cluster: &mut Cluster, locks: &[SignedTransfer]) {
    prune_archive(cluster, 0);
    for _ in 0..2 {
        run_scrub(cluster);
        assert!(!has_damage(cluster));
        let node = &cluster.nodes[0];
        node.get_disks().create_backup(Arc::new(node.machine.create_disk())).unwrap();
        for expected in locks {
            let status = query_slot(cluster, 0, expected);
            let SlotStatus::Open { lock: Some(lock), proof: Some(proof) } = status else {
                panic!("expected a lock and a proof, got {status:?}");
            };
            assert!(*lock == *expected && proof.0[0] != proof.0[1]);
        }
        cluster.nodes[0].machine.power_cycle();
        restart_validator(cluster, 0);
    }
}

#[test]
fn destroyed_entries_of_settled_slots_are_deleted() {
    let (mut cluster, locks) = start_with_adjacent_locks();
    cluster.apply_records(0..4, &[cluster.test.certify_batch(&locks)]);
    destroy_lock_entries(&cluster);
    run_scrub(&mut cluster);
    cluster.run_for(REPAIR_TIMEOUT);
    assert_repair_is_durable(&mut cluster, &[]);
}

#[test]
fn adjacent_destroyed_locks_are_refetched() {
    for settled_count in [0, 2] {
        let (mut cluster, mut locks) = start_with_adjacent_locks();
        for settled in locks.drain(1..1 + settled_count) {
            cluster.apply_records(0..4, &[cluster.test.certify_batch(&[settled])]);
        }
        destroy_lock_entries(&cluster);
        run_scrub(&mut cluster);
        assert!(recover_validator(&mut cluster, 3));
        assert_repair_is_durable(&mut cluster, &locks);
    }
}

#[test]
fn destroyed_lock_is_replaced_by_no_other_transfer() {
    for is_forged in [false, true] {
        let mut cluster = start_with_locks();
        let [lock, second, third] =
            [1, 2, 3].map(|amount| cluster.test.sign_transfer(1, 0, &[(2, amount)]));
        let forged =
            is_forged.then(|| SignedTransfer { signature: second.signature, ..lock }.into());
        let proof = Some(EquivocationProof([second, third]).into());
        serve_slot_status(&mut cluster, SlotStatus::Open { lock: forged, proof });
        assert_destroyed_entries_stay(&mut cluster);
    }
}

/// Makes the peers answer each slot query with `status`.
fn serve_slot_status(cluster: &mut Cluster, status: SlotStatus) {
    for node in &mut cluster.nodes[1..] {
        let status = status.clone();
        node.interceptor = Some(Box::new(move |_, response| match response {
            Response::Slots(_) => Some(Response::Slots(vec![status.clone()])),
            response => Some(response),
        }));
    }
}

/// Destroys the lock archive's entries, and requires that validator 0 neither replaces nor omits them.
fn assert_destroyed_entries_stay(cluster: &mut Cluster) {
    destroy_lock_entries(cluster);
    let expected = cluster.nodes[0].archive.save_image();
    run_scrub(cluster);
    assert!(!recover_validator(cluster, 3) && has_damaged_lock(cluster));
    assert!(cluster.nodes[0].archive.save_image() == expected);
}

/// Requires that validator `index` has no lock, and a proof of the two transfers of [`start_with_locks`].
fn assert_abstention(cluster: &mut Cluster, index: usize) {
    let expected = [1, 2].map(|amount| cluster.test.sign_transfer(1, 0, &[(2, amount)]));
    let status = query_slot(cluster, index, &expected[0]);
    let SlotStatus::Open { lock: None, proof: Some(proof) } = status else {
        panic!("expected an abstention, got {status:?}");
    };
    assert!(expected.iter().all(|transfer| proof.0.contains(transfer)));
}

#[test]
fn abstention_without_payloads_and_index_records_is_refetched() {
    let mut cluster = start_with_locks();
    assert!(recover_validator(&mut cluster, 0));
    destroy_lock_entries(&cluster);
    run_scrub(&mut cluster);
    assert!(recover_validator(&mut cluster, 3));
    assert_repair_is_durable(&mut cluster, &[]);
    assert_abstention(&mut cluster, 0);
}

/// Returns the archives of a validator whose lock archive has only a proof of `sender` with `amounts`.
fn build_stale_archives(sender: usize, amounts: [u64; 2]) -> DiskImage {
    let mut cluster = Cluster::start(4);
    let proof = amounts.map(|amount| cluster.test.sign_transfer(sender, 0, &[(2, amount)]));
    cluster.send_request(0, Role::Gateway, Request::SubmitProofs(vec![EquivocationProof(proof)]));
    cluster.nodes[0].archive.save_image()
}

#[test]
fn stale_abstention_is_refetched() {
    for (sender, amounts) in [(3, [1, 2]), (1, UNFUNDED_AMOUNTS), (1, [2, UNFUNDED_AMOUNTS[0]])] {
        let stale = build_stale_archives(sender, amounts);
        for names in [&LOCK_FILES, &LOCK_FILES[..1], &LOCK_FILES[1..]] {
            let mut cluster = start_with_locks();
            assert!(recover_validator(&mut cluster, 0));
            write_files(&cluster, &stale, names);
            assert!(recover_validator(&mut cluster, 3), "{sender}, {amounts:?}, {names:?}");
            assert!(!has_damaged_lock(&mut cluster));
            assert_abstention(&mut cluster, 0);
        }
    }
}

#[test]
fn destroyed_abstention_is_replaced_only_by_two_distinct_funded_and_signed_transfers() {
    for (sender, amount, is_forged) in
        [(1, 1, false), (1, UNFUNDED_AMOUNTS[0], false), (3, 2, false), (1, 2, true)]
    {
        let mut cluster = start_with_locks();
        assert!(recover_validator(&mut cluster, 0));
        let valid = cluster.test.sign_transfer(1, 0, &[(2, 1)]);
        let mut invalid = cluster.test.sign_transfer(sender, 0, &[(2, amount)]);
        invalid.signature[0] ^= u8::from(is_forged);
        let proof = Some(EquivocationProof([invalid, valid]).into());
        serve_slot_status(&mut cluster, SlotStatus::Open { lock: None, proof });
        assert_destroyed_entries_stay(&mut cluster);
    }
}

#[test]
fn stale_lock_is_refetched_although_the_original_is_longer_or_a_compaction_has_copied_it() {
    for is_compacted in [false, true] {
        let mut cluster = Cluster::start(4);
        let [lock, other] =
            [1, 2].map(|amount| cluster.test.sign_transfer(1, 0, &[(2, amount); 3]));
        cluster.lock_transfers(0..2, std::slice::from_ref(&lock));
        cluster.lock_transfers(2..4, &[other]);
        cluster.run_for(Duration::from_secs(20));
        write_files(&cluster, &build_stale_archives(3, [1, 2]), &LOCK_FILES);
        if is_compacted {
            // A relay settles this lock, and the damage of its entry then starts a compaction.
            cluster.lock_transfers(0..1, &[cluster.test.sign_transfer(4, 0, &[(2, 1)])]);
            cluster.wait_until_applied(5 * REPAIR_TIMEOUT, 0..4, 1);
            let archive = cluster.nodes[0].archive.clone();
            archive
                .corrupt_byte(LOCK_FILES[0], archive.save_image()[LOCK_FILES[0]].len() as u64 - 1);
            run_scrub(&mut cluster);
            cluster.run_for(REPAIR_TIMEOUT);
            prune_archive(&mut cluster, 0);
            assert!(!archive.save_image().contains_key(LOCK_FILES[0]));
        }
        assert!(recover_validator(&mut cluster, 3), "is_compacted={is_compacted}");
        let status = query_slot(&mut cluster, 0, &lock);
        assert_eq!(status, query_slot(&mut cluster, 1, &lock));
    }
}

#[test]
#[should_panic(expected = "known issue: only the hash of the destroyed lock remains")]
fn known_issue_destroyed_lock_that_no_peer_has_blocks_a_recovery() {
    let mut cluster = Cluster::start(4);
    let cursors = cluster.stop_relay(0);
    cluster.lock_transfers(0..1, &[cluster.test.sign_transfer(1, 0, &[(2, 1)])]);
    cluster.run_for(Duration::from_secs(20));
    destroy_lock_entries(&cluster);
    cluster.start_relay(0, &cursors);
    run_scrub(&mut cluster);
    assert!(
        recover_validator(&mut cluster, 3),
        "known issue: only the hash of the destroyed lock remains"
    );
}
