//! The lock archive keeps the transfers of open slots, and loses those of settled ones.

use std::sync::Arc;

use quorumpay_ledger::LockedId;
use quorumpay_protocol::{
    EquivocationProof, LockPosition, SignedTransfer,
    message::{Request, Response, SlotStatus},
};
use quorumpay_storage::MemoryDisk;
use quorumpay_validator::{Directory, MAX_RECENT_LOCK_AGE, OpenError};

use crate::{
    format::load_fixture,
    standby::open_store,
    support::{BALANCE, Cluster, build_vote_request},
    verification::ChangingDisk,
};

/// Accounts 0 to 2 have open slots.
const BUSY_SENDER: usize = 3;

/// Gives validator 0 small segments and frequent snapshots.
pub fn enable_compaction(cluster: &mut Cluster) {
    let settings = &mut cluster.nodes[0].settings;
    (settings.archive_limit_bytes, settings.snapshot_interval_bytes) = (Some(16 << 10), 1);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
}

/// Gives validator 0 compaction and three open slots: a lock with a proof, a lock, and a proof with a later lock.
fn start_with_open_slots() -> Cluster {
    let mut cluster = Cluster::start(4, BUSY_SENDER + 1);
    enable_compaction(&mut cluster);
    cluster.submit_proof(0, [2, 3].map(|amount| cluster.sign_transfer(2, amount)));
    cluster
        .sign_transfers(0..BUSY_SENDER)
        .iter()
        .for_each(|transfer| cluster.collect_votes(&[0], transfer));
    cluster.submit_proof(0, cluster.sign_equivocation());
    cluster
}

/// Applies `count` transfers, each after its lock was archived.
pub fn settle_late_transfers(cluster: &mut Cluster, count: u64) {
    for _ in 0..count {
        let sequence = cluster.get_status(0).applied_count;
        let transfer = cluster.test.sign_transfer(BUSY_SENDER, sequence, &[(BUSY_SENDER, 1)]);
        settle_late_transfer(cluster, transfer);
    }
}

fn settle_late_transfer(cluster: &mut Cluster, transfer: SignedTransfer) {
    cluster.collect_votes(&[0], &transfer);
    cluster.now += MAX_RECENT_LOCK_AGE;
    cluster.send_request(0, Request::GetStatus);
    let record = cluster.test.certify_batch(&[transfer]);
    cluster.apply_records(0..1, &[record]);
    while cluster.nodes[0].get_components().maintenance.get_retention().prune_segment().unwrap() {}
}

fn measure_lock_archive(cluster: &Cluster) -> usize {
    let mut files = cluster.nodes[0].archive.save_image();
    files.retain(|name, _| name.starts_with("archive.locks."));
    files.values().map(Vec::len).sum()
}

fn read_open_slots(cluster: &mut Cluster) -> Vec<SlotStatus> {
    let transfers = cluster.sign_transfers(0..BUSY_SENDER);
    transfers.iter().map(|signed| cluster.get_slot_status(0, signed.transfer.get_slot())).collect()
}

#[test]
fn settled_locks_are_deleted_and_open_slots_survive_power_losses() {
    let mut cluster = start_with_open_slots();
    let expected = read_open_slots(&mut cluster);
    for count in 1..=20 {
        settle_late_transfers(&mut cluster, count);
        assert_eq!(read_open_slots(&mut cluster), expected);
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        assert_eq!(read_open_slots(&mut cluster), expected);
    }
    let byte_count = measure_lock_archive(&cluster);
    assert!(byte_count < 10_000, "the lock archive has {byte_count} bytes after 210 settled locks");

    let (mut position, mut listed) = (LockPosition::ZERO, std::collections::BTreeSet::new());
    loop {
        let request = Request::ListLocks { cursor: position, includes_proven: true };
        let Response::Locks { slots, cursor, has_more } = cluster.send_request(0, request) else {
            panic!("expected the locks from {position:?}")
        };
        listed.extend(slots);
        position = cursor;
        if !has_more {
            break;
        }
    }
    assert_eq!((listed.len(), position.0 > 210), (BUSY_SENDER, true));
}

#[test]
fn few_large_settled_locks_are_deleted_beside_many_small_open_ones() {
    const OPEN_COUNT: usize = 30;
    let mut cluster = Cluster::start(4, OPEN_COUNT + 1);
    enable_compaction(&mut cluster);
    for transfer in cluster.sign_transfers(0..OPEN_COUNT) {
        cluster.collect_votes(&[0], &transfer);
    }
    for sequence in 0..OPEN_COUNT as u64 {
        let outputs = [(OPEN_COUNT, 1); BALANCE as usize];
        let transfer = cluster.test.sign_transfer(OPEN_COUNT, sequence, &outputs);
        settle_late_transfer(&mut cluster, transfer);
    }
    let byte_count = measure_lock_archive(&cluster);
    assert!(byte_count < 60_000, "the lock archive has {byte_count} bytes");
    assert_eq!(cluster.get_status(0).lock_count, OPEN_COUNT as u64);
}

#[test]
fn equivocated_slot_takes_less_than_half_of_the_474_bytes_of_release_0_4() {
    const GROUP_LENGTH: usize = 600;
    let mut cluster = Cluster::start(4, 2 * GROUP_LENGTH);
    let mut byte_counts = Vec::new();
    for accounts in [0..GROUP_LENGTH, GROUP_LENGTH..2 * GROUP_LENGTH] {
        for amount in [1, 2] {
            let transfers = accounts.clone().map(|account| cluster.sign_transfer(account, amount));
            let request = build_vote_request(transfers.collect());
            cluster.send_request(0, request);
        }
        byte_counts.push(measure_lock_archive(&cluster));
    }
    assert!(byte_counts[1] - byte_counts[0] < 237 * GROUP_LENGTH, "{byte_counts:?}");

    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    for account in [0, 2 * GROUP_LENGTH - 1] {
        let pair = [1, 2].map(|amount| cluster.sign_transfer(account, amount));
        let (slot, lock) = (*pair[0].transfer.get_slot(), Some(pair[0].clone().into()));
        let expected = SlotStatus::Open { lock, proof: Some(EquivocationProof(pair).into()) };
        assert_eq!(cluster.get_slot_status(0, &slot), expected);
    }
}

#[test]
fn snapshot_that_refers_to_pruned_locks_is_refused() {
    let mut cluster = start_with_open_slots();
    let mut earlier = cluster.save_images(0);
    while cluster.save_images(0)[1].contains_key("archive.locks.data.000000000000") {
        assert!(cluster.get_status(0).applied_count < 100, "no lock was pruned");
        earlier = cluster.save_images(0);
        settle_late_transfers(&mut cluster, 1);
    }
    earlier[1] = cluster.nodes[0].archive.save_image();
    cluster.load_images(0, &earlier);
    let error = open_store(&cluster).err();
    assert!(matches!(error, Some(OpenError::Incomplete { directory: Directory::Archive, .. })));
}

#[test]
fn backup_has_the_locks_that_are_pruned_while_it_runs() {
    let mut cluster = start_with_open_slots();
    settle_late_transfers(&mut cluster, 6);
    let (expected, earlier) = (read_open_slots(&mut cluster), cluster.save_images(0));
    settle_late_transfers(&mut cluster, 30);
    let (node, later) = (&cluster.nodes[0], cluster.nodes[0].archive.save_image());
    assert!(!later.contains_key("archive.locks.data.000000000000"));
    cluster.load_images(0, &earlier);
    let backup: MemoryDisk = node.machine.create_disk();
    let images = vec![(node.archive.clone(), later)].into();
    node.get_disks()
        .create_backup(Arc::new(ChangingDisk { disk: backup.clone(), images }))
        .unwrap();

    // The later records would show that the log is rolled back.
    let mut files = backup.save_image();
    files.retain(|name, bytes| {
        !name.starts_with("archive.records.index")
            || earlier[1].get(name).inspect(|index| bytes.truncate(index.len())).is_some()
    });
    node.archive.load_image(&files);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    assert_eq!(read_open_slots(&mut cluster), expected);
}

#[test]
#[should_panic(expected = "known issue: a recovery reads every earlier equivocation")]
fn known_issue_recovery_reads_every_earlier_equivocation() {
    let mut cluster = Cluster::start(4, 1);
    let transfers: [SignedTransfer; 3] = [1, 2, 3].map(|amount| cluster.sign_transfer(0, amount));
    (0..3).for_each(|voter| cluster.collect_votes(&[voter], &transfers[voter]));
    cluster.wipe_and_announce(0, &[1, 2]);
    let Response::Report(page) = cluster.request_page(0, 1, 0) else { panic!("expected a report") };
    assert_eq!(page.body.locks, [], "known issue: a recovery reads every earlier equivocation");
}

#[test]
fn start_completes_the_fingerprint_of_a_lock_of_release_0_3() {
    let mut cluster = load_fixture("0.3.0");
    cluster.restart_node(0);
    let transfer = cluster.test.sign_transfer(2, 0, &[(8, 10)]).transfer;
    let locks = cluster.nodes[0].get_components().validator.get_ledger().get_locks();
    let (identity, _) = locks.find_archived_lock(transfer.get_slot()).unwrap();
    let Some(LockedId::Archived(key, fingerprint)) = identity.locked_id else {
        panic!("expected an archived lock of account 2")
    };
    let id = transfer.compute_id(cluster.test.network.get_id());
    assert_eq!(fingerprint, key.compute_fingerprint(&id));
}
