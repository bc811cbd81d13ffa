//! The committed directories that each release's validator wrote, which every later release must open.
//!
//! They hold two [`Round`]s: the first in the snapshot and the archives, the second in the log.

use std::{fs, path::PathBuf, sync::Arc};

use quorumpay_protocol::{
    AccountState, Amount, Announcement, ArchivePosition, EquivocationProof, Incarnation, Record,
    Signed, SignedTransfer, ValidatorIndex,
    message::{ReadRequest, Rejection, Request, Response, SlotStatus, Status},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_storage::{Disk, MemoryDisk, OsDisk, read_file, replace_file};

use crate::support::{BALANCE, Cluster, build_vote_request};

const ACCOUNT_COUNT: usize = 8;
const AMOUNT: u64 = 10;

/// One item of each kind that a validator stores. Each has a sender of its own.
struct Round {
    /// Pays an account that the genesis lacks.
    applied: Record,
    /// Waits for `predecessor`.
    deferred: Record,
    predecessor: Record,
    locked: SignedTransfer,
    proof: EquivocationProof,
    announcement: Announcement,
}

impl Round {
    fn new(test: &TestNetwork, release: &str, index: usize) -> Self {
        let sign = |sender: usize, sequence, amount| {
            let (sender, outputs) = (4 * index + sender, [(ACCOUNT_COUNT + index, amount)]);
            match release {
                "0.1.0" | "0.2.0" => test.sign_kind_0_transfer(sender, sequence, &outputs),
                _ => test.sign_transfer(sender, sequence, &outputs),
            }
        };
        let certify = |signed| match release {
            "0.1.0" => test.certify_batch(&[signed]),
            _ => test.certify_beside_refusal(&signed).to_record().unwrap(),
        };
        let (signer, key) = (ValidatorIndex(2 + index as u8), &test.validator_keys[2 + index]);
        Self {
            applied: certify(sign(0, 0, AMOUNT)),
            deferred: certify(sign(1, 1, AMOUNT)),
            predecessor: certify(sign(1, 0, AMOUNT)),
            locked: sign(2, 0, AMOUNT),
            proof: EquivocationProof([sign(3, 0, 1), sign(3, 0, 2)]),
            announcement: Signed::sign(
                test.network.get_committee(),
                signer,
                key,
                &(),
                Incarnation(1),
            ),
        }
    }
}

/// Returns each disk of validator 0 with its directory in the fixture.
fn list_disks<'a>(cluster: &'a Cluster, release: &str) -> [(&'a MemoryDisk, PathBuf); 3] {
    let fixture = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures").join(release);
    let node = &cluster.nodes[0];
    [(&node.data, "data"), (&node.archive, "archive"), (&node.watermark, "keys")]
        .map(|(disk, name)| (disk, fixture.join(name)))
}

fn copy_files(source: &dyn Disk, destination: &dyn Disk) {
    for name in source.list_files().unwrap() {
        replace_file(destination, &name, &read_file(source, &name).unwrap().unwrap()).unwrap();
    }
}

fn read_accounts(cluster: &mut Cluster) -> Vec<(u64, u64, u64)> {
    let addresses = (0..ACCOUNT_COUNT + 2).map(TestNetwork::derive_address).collect();
    let request = Request::Read(ReadRequest { nonce: [0; 16], addresses });
    let Response::Read(reply) = cluster.send_request(0, request) else { panic!("no read reply") };
    let to_tuple = |AccountState { balance: Amount(units), next_sequence, credit_count }| {
        (units, next_sequence.0, credit_count)
    };
    reply.body.accounts.into_iter().map(to_tuple).collect()
}

#[test]
fn directories_of_every_release_open_with_their_whole_state() {
    ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"].into_iter().for_each(assert_whole_state);
}

#[test]
fn recovered_validator_withholds_the_locks_of_an_earlier_releases_snapshot() {
    for release in ["0.1.0", "0.2.0", "0.3.0"] {
        let mut cluster = load_fixture(release);
        // The snapshot has the lock of account 2, and the announcement of validator 2.
        cluster.load_images(2, &cluster.save_images(0));
        cluster.nodes[2].settings.snapshot_interval_bytes = 1;
        // The second start reads a snapshot of this release, which also has the lock of account 6.
        for round_index in 0..2 {
            cluster.restart_node(2);
            cluster.deliver_attestations(2, &[1, 3]);
            let is_withheld = [2, 6].map(|account| {
                let addresses = vec![TestNetwork::derive_address(account)];
                let request = Request::Read(ReadRequest { nonce: [0; 16], addresses });
                cluster.send_request(2, request) == Response::Rejected(Rejection::Unreadable)
            });
            assert_eq!(is_withheld, [true, false], "{release}");
            let record = Round::new(&cluster.test, release, round_index).predecessor.encode();
            cluster.send_request(2, Request::Apply(vec![record]));
        }
    }
}

/// Every release reads both files before it writes, and refuses a higher version than its own.
#[test]
fn first_start_raises_the_versions_that_earlier_releases_refuse() {
    for release in ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"] {
        for lost_disk in [None, Some(0), Some(1), Some(2)] {
            let mut cluster = load_fixture(release);
            lost_disk.inspect(|&index| list_disks(&cluster, release)[index].0.wipe());
            cluster.restart_node(0);
            assert_versions_are_raised(&cluster, &format!("{release}, {lost_disk:?}"));
        }
    }
}

#[test]
fn restore_raises_the_versions_that_earlier_releases_refuse() {
    let cluster = load_fixture("0.3.0");
    let (disks, backup) = (cluster.nodes[0].get_disks(), cluster.nodes[1].machine.create_disk());
    disks.create_backup(Arc::new(backup.clone())).unwrap();
    disks.restore_backup(Arc::new(backup), None).unwrap();
    assert_versions_are_raised(&cluster, "restore");
}

#[test]
fn restore_raises_the_versions_before_it_marks_the_archives() {
    let cluster = load_fixture("0.3.0");
    let (node, images) = (&cluster.nodes[0], cluster.save_images(0));
    let backup = Arc::new(cluster.nodes[1].machine.create_disk());
    node.get_disks().create_backup(backup.clone()).unwrap();
    assert!((0..1000).any(|operation_count| {
        cluster.load_images(0, &images);
        node.machine.lose_power_after(operation_count);
        node.get_disks().restore_backup(backup.clone(), None).unwrap_err();
        node.machine.cancel_power_loss();
        let files = node.archive.save_image();
        files.contains_key("archive.rebuilt@1")
    }));
    assert_versions_are_raised(&cluster, "interrupted restore");
}

fn assert_versions_are_raised(cluster: &Cluster, case_name: &str) {
    cluster.nodes[0].machine.power_cycle_deterministically();
    let [data, _, keys] = cluster.save_images(0);
    let copies = keys.get("watermark").into_iter().flat_map(|bytes| bytes.chunks(4096));
    let headers = data.iter().filter(|(name, _)| name.split('@').next() == Some("log.header"));
    let headers = Vec::from_iter(headers.map(|(_, header)| &header[..]));
    assert!(!headers.is_empty(), "{case_name}");
    for envelope in copies.chain(headers) {
        assert_eq!(envelope[4..8], 4u32.to_le_bytes(), "{case_name}");
    }
}

/// Starts on the files of 0.3.0 while disk `disk_index` is full. Returns the number of blocks of its file
/// `name` that the start leaves unchanged, so that a power loss cannot tear them.
fn count_unchanged_blocks(disk_index: usize, name: &str) -> usize {
    let mut cluster = load_fixture("0.3.0");
    let disk = list_disks(&cluster, "0.3.0")[disk_index].0.clone();
    let original = read_file(&disk, name).unwrap().unwrap();
    disk.set_capacity(Some(0));
    cluster.nodes[0].start();
    assert_eq!(cluster.nodes[0].get_status().phase, Phase::Checking);
    let actual = read_file(&disk, name).unwrap().unwrap();
    original.chunks(4096).zip(actual.chunks(4096)).filter(|(old, new)| old == new).count()
}

#[test]
fn first_start_on_a_full_key_disk_keeps_one_watermark_copy() {
    assert!(count_unchanged_blocks(2, "watermark") > 0);
}

#[test]
#[should_panic(expected = "known issue: an upgrade on a full data disk can tear the log header")]
fn known_issue_first_start_on_a_full_data_disk_overwrites_the_log_header() {
    assert!(
        count_unchanged_blocks(0, "log.header") > 0,
        "known issue: an upgrade on a full data disk can tear the log header"
    );
}

pub fn load_fixture(release: &str) -> Cluster {
    let cluster = Cluster::start(4, ACCOUNT_COUNT);
    for (disk, directory) in list_disks(&cluster, release) {
        disk.wipe();
        copy_files(&OsDisk::open(directory).unwrap(), disk);
    }
    cluster
}

fn assert_whole_state(release: &str) {
    let mut cluster = load_fixture(release);
    let rounds = [0, 1].map(|index| Round::new(&cluster.test, release, index));
    assert!(cluster.nodes[0].data.list_files().unwrap().iter().any(|n| n.starts_with("snapshot.")));
    cluster.restart_node(0);
    let expected_status = Status {
        phase: Phase::Checking,
        incarnation: Incarnation(0),
        is_disk_full: false,
        is_catching_up: false,
        account_count: ACCOUNT_COUNT as u64 + 2,
        record_count: 2,
        applied_count: 2,
        deferred_count: 2,
        lock_count: 2,
        proof_count: 2,
    };
    assert_eq!(cluster.get_status(0), expected_status);
    cluster.pass_start_up_check(0);

    let (payer, unused, payee) = ((BALANCE - AMOUNT, 1, 0), (BALANCE, 0, 0), (AMOUNT, 0, 1));
    let senders = [payer, unused, unused, unused];
    assert_eq!(read_accounts(&mut cluster), [&senders[..], &senders, &[payee; 2]].concat());
    let records = rounds.iter().map(|round| round.applied.encode()).collect();
    assert_eq!(
        cluster.send_request(0, Request::FetchRecords([0, 1].map(ArchivePosition).into())),
        Response::Records(records)
    );

    for Round { locked, proof, predecessor, .. } in &rounds {
        let slots = [locked, &proof.0[0]].map(|signed| *signed.transfer.get_slot());
        let expected = vec![
            SlotStatus::Open { lock: Some(locked.clone().into()), proof: None },
            SlotStatus::Open { lock: None, proof: Some(proof.clone().into()) },
        ];
        assert_eq!(
            cluster.send_request(0, Request::QuerySlots(slots.map(Into::into).into())),
            Response::Slots(expected)
        );
        cluster.send_request(0, Request::Apply(vec![predecessor.encode()]));
    }
    let (released, payee) = ((BALANCE - 2 * AMOUNT, 2, 0), (3 * AMOUNT, 0, 3));
    let senders = [payer, released, unused, unused];
    assert_eq!(read_accounts(&mut cluster), [&senders[..], &senders, &[payee; 2]].concat());

    let request = build_vote_request(vec![rounds[0].locked.clone()]);
    let Response::Vote(reply) = cluster.send_request(0, request) else { panic!("no vote") };
    assert_eq!(reply.announcements, rounds.map(|round| round.announcement));
}

#[test]
#[ignore = "replaces the committed fixture of this release"]
fn write_fixture() {
    let release = env!("CARGO_PKG_VERSION");
    let mut cluster = Cluster::start(4, ACCOUNT_COUNT);
    for (index, snapshot_interval_bytes) in [1, u64::MAX].into_iter().enumerate() {
        cluster.nodes[0].settings.snapshot_interval_bytes = snapshot_interval_bytes;
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
        let round = Round::new(&cluster.test, release, index);
        cluster.collect_votes(&[0], &round.locked);
        cluster.submit_proof(0, round.proof.0);
        cluster
            .send_request(0, Request::Apply(vec![round.applied.encode(), round.deferred.encode()]));
        cluster.send_request(0, Request::Announce(vec![round.announcement]));
    }
    for (disk, directory) in list_disks(&cluster, release) {
        fs::remove_dir_all(&directory).ok();
        copy_files(disk, &OsDisk::open(directory).unwrap());
    }
    assert_whole_state(release);
}
