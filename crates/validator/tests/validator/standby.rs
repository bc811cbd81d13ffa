//! What a validator does before it replaces missing, outdated or unusable files.

use std::time::Duration;

use quorumpay_protocol::{
    ValidatorIndex,
    message::{Envelope, Request, Response},
    recovery::{Attestation, Challenge, Phase, RecoveryInput, RecoveryTask},
};
use quorumpay_storage::{BLOCK_SIZE, DiskImage};
use quorumpay_validator::{
    Directory, IncomingRequest, LedgerStore, LossPolicy, OpenError, RequestSource, Role, Standby,
    ValidatorComponents,
};

use crate::support::Cluster;

/// Opens the disks of validator 0 as a process does at its start.
pub fn open_store(cluster: &Cluster) -> Result<ValidatorComponents, OpenError> {
    let (node, network) = (&cluster.nodes[0], cluster.test.network.clone());
    let open_genesis = || Ok(&cluster.test.genesis[..]);
    LedgerStore::open(
        network,
        open_genesis,
        &node.get_disks(),
        node.settings.clone(),
        LossPolicy::Refuse,
        [0; 32],
    )
}

/// Gives validator 0 a snapshot, recycled segments, and an entry in each archive.
pub fn start_with_every_file() -> Cluster {
    let mut cluster = Cluster::start(4, 6);
    let settings = &mut cluster.nodes[0].settings;
    (settings.snapshot_interval_bytes, settings.log.segment_size) = (1, BLOCK_SIZE as u64);
    cluster.restart_node(0);
    cluster.pass_start_up_check(0);
    let transfers = [0, 1, 2].map(|account| cluster.sign_transfer(account, 1));
    transfers.iter().for_each(|transfer| cluster.collect_votes(&[0, 1], transfer));
    cluster.apply_certificate(0, &transfers[2]);
    while cluster.nodes[0].get_components().maintenance.prepare_files().unwrap() {}
    cluster
}

#[test]
fn missing_or_corrupt_file_is_reported_without_any_modification() {
    let cluster = start_with_every_file();
    let node = &cluster.nodes[0];
    let damages: [fn(&mut DiskImage, &str); 2] = [
        |image, name| drop(image.remove(name)),
        |image, name| image.get_mut(name).unwrap().fill(0),
    ];
    for (disk, prefix, expected) in [
        (&node.data, "log.header", Directory::Data),
        (&node.data, "snapshot.", Directory::Data),
        (&node.archive, "archive.records.index", Directory::Archive),
        (&node.archive, "archive.records.data.", Directory::Archive),
        (&node.archive, "archive.locks.index", Directory::Archive),
        (&node.archive, "archive.locks.data.", Directory::Archive),
        (&node.watermark, "watermark", Directory::Watermark),
    ] {
        let original = disk.save_image();
        let name = original.keys().find(|name| name.starts_with(prefix)).unwrap();
        for damage in damages {
            let mut image = original.clone();
            damage(&mut image, name);
            disk.load_image(&image);
            let expected_images = cluster.save_images(0);
            let error = open_store(&cluster).err();
            assert!(
                matches!(error, Some(OpenError::Incomplete { directory, .. }) if directory == expected),
                "{name}: {error:?}"
            );
            assert!(cluster.save_images(0) == expected_images, "{name}: a file was modified");
        }
        disk.load_image(&original);
    }
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

#[test]
fn flipped_snapshot_bit_is_repaired_without_a_recovery() {
    let cluster = start_with_every_file();
    let (data, mut image) = (&cluster.nodes[0].data, cluster.nodes[0].data.save_image());
    let name = image.keys().rfind(|name| name.starts_with("snapshot.")).unwrap().clone();
    let expected = image[&name].clone();
    image.get_mut(&name).unwrap()[80] ^= 4;
    data.load_image(&image);
    let status = open_store(&cluster).unwrap().validator.get_status();
    assert_eq!((status.phase, status.record_count), (Phase::Checking, 1));
    assert_eq!(data.save_image()[&name], expected);
}

#[test]
fn old_truncated_or_foreign_log_is_reported_without_any_modification() {
    let mut cluster = Cluster::start(4, 1);
    let old_copy = cluster.nodes[0].data.save_image();
    cluster.collect_votes(&[0, 1], &cluster.sign_transfer(0, 1));
    let node = &cluster.nodes[0];
    let original = node.data.save_image();
    let mut without_segments = original.clone();
    without_segments.retain(|name, _| !name.starts_with("log.segment."));

    for image in [old_copy, without_segments, cluster.nodes[1].data.save_image()] {
        node.data.load_image(&image);
        let (expected_images, error) = (cluster.save_images(0), open_store(&cluster).err());
        assert!(
            matches!(error, Some(OpenError::Incomplete { directory: Directory::Data, .. })),
            "{error:?}"
        );
        assert!(cluster.save_images(0) == expected_images, "a file was modified");
    }
    node.data.load_image(&original);
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

fn start_standby(cluster: &Cluster) -> Standby {
    let (network, key) = (cluster.test.network.clone(), cluster.test.validator_keys[0].clone());
    Standby::new(network, ValidatorIndex(0), key, [0; 32])
}

impl Cluster {
    fn send_to_standby(&self, standby: &mut Standby, role: Role, input: RecoveryInput) -> Response {
        let (client, request) =
            (RequestSource::new(0, role), Envelope { id: 0, body: Request::Recover(input) });
        let request = IncomingRequest::new(client, request, 0);
        standby.handle_request(self.now, request).response.body
    }

    fn get_standby_challenge(&self, standby: &mut Standby) -> Challenge {
        match self.send_to_standby(standby, Role::Relay, RecoveryInput::Poll) {
            Response::Task(RecoveryTask::Attest { challenge, .. }) => challenge,
            response => panic!("expected a challenge, got {response:?}"),
        }
    }

    fn attest_phase(&self, attester: usize, challenge: Challenge, phase: Phase) -> RecoveryInput {
        let attestation = Attestation { phase, latest_vote: None, latest_announcement: None };
        RecoveryInput::Attestation(self.forge_statement(attester, &challenge, attestation).into())
    }
}

#[test]
fn standby_ends_only_with_fresh_attestations_of_a_quorum_of_active_others() {
    let cluster = Cluster::start(4, 1);
    let mut standby = start_standby(&cluster);
    let challenge = cluster.get_standby_challenge(&mut standby);
    let stale = Challenge { nonce: [2; 16], ..challenge };
    for (role, attester, challenge, phase) in [
        (Role::Relay, 1, challenge, Phase::Active),
        (Role::Relay, 2, challenge, Phase::Active),
        (Role::Relay, 2, challenge, Phase::Active),
        (Role::Relay, 0, challenge, Phase::Active),
        (Role::Relay, 3, stale, Phase::Active),
        (Role::Relay, 3, challenge, Phase::Checking),
        (Role::Relay, 3, challenge, Phase::Recovering),
        (Role::Public, 3, challenge, Phase::Active),
        (Role::Relay, 3, challenge, Phase::Active),
    ] {
        assert!(!standby.has_quorum());
        cluster.send_to_standby(
            &mut standby,
            role,
            cluster.attest_phase(attester, challenge, phase),
        );
    }
    assert!(standby.has_quorum());
}

#[test]
fn neither_a_standby_nor_a_recovery_counts_attestations_of_an_expired_challenge() {
    let mut cluster = Cluster::start(4, 1);
    cluster.shorten_request_interval();
    cluster.wipe_node(0);
    let mut standby = start_standby(&cluster);
    for (attester, delay_seconds) in [(1, 0), (2, 0), (3, 5), (2, 0), (1, 0)] {
        assert!(!standby.has_quorum());
        assert!(matches!(cluster.get_task(0), RecoveryTask::Attest { .. }));
        cluster.now += Duration::from_secs(delay_seconds);
        let challenges = [cluster.get_standby_challenge(&mut standby), cluster.get_challenge(0).0];
        let [for_standby, for_recovery] =
            challenges.map(|challenge| cluster.attest_phase(attester, challenge, Phase::Active));
        cluster.send_to_standby(&mut standby, Role::Relay, for_standby);
        cluster.submit_input(0, for_recovery);
    }
    assert!(standby.has_quorum());
    assert!(matches!(cluster.get_task(0), RecoveryTask::Report { .. }));
}
