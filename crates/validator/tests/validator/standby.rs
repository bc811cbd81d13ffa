//! What a validator does before it replaces missing or unusable files.

use quorumpay_protocol::{
    ValidatorIndex,
    message::{Envelope, Request},
    recovery::{Attestation, Challenge, Phase, RecoveryInput},
};
use quorumpay_storage::{BLOCK_SIZE, DiskImage, MemoryDisk};
use quorumpay_validator::{
    Directory, IncomingRequest, LedgerStore, MissingFiles, OpenError, RequestSource, Role, Standby,
    ValidatorComponents,
};

use crate::support::Cluster;

/// Opens the disks of validator 0 as a process does at its start.
fn open_store(cluster: &Cluster) -> Result<ValidatorComponents, OpenError> {
    let (node, network) = (&cluster.nodes[0], cluster.test.network.clone());
    let open_genesis = || Ok(&cluster.test.genesis[..]);
    LedgerStore::open(
        network,
        open_genesis,
        &node.get_disks(),
        node.settings.clone(),
        MissingFiles::Refuse,
        [0; 32],
    )
}

/// Gives validator 0 a snapshot, recycled segments, and an entry in each archive.
fn start_with_every_file() -> Cluster {
    let mut cluster = Cluster::start(4, 3);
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
    let save_images = || [&node.data, &node.archive, &node.watermark].map(MemoryDisk::save_image);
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
            let expected_images = save_images();
            let error = open_store(&cluster).err();
            assert!(
                matches!(error, Some(OpenError::Incomplete { directory, .. }) if directory == expected),
                "{name}: {error:?}"
            );
            assert!(save_images() == expected_images, "{name}: a file was modified");
        }
        disk.load_image(&original);
    }
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

#[test]
fn missing_last_segment_or_another_validators_log_is_not_a_rollback() {
    let mut cluster = Cluster::start(4, 1);
    cluster.collect_votes(&[0, 1], &cluster.sign_transfer(0, 1));
    let node = &cluster.nodes[0];
    let save_images = || [&node.data, &node.archive, &node.watermark].map(MemoryDisk::save_image);
    let original = node.data.save_image();
    let mut without_segments = original.clone();
    without_segments.retain(|name, _| !name.starts_with("log.segment."));

    for image in [without_segments, cluster.nodes[1].data.save_image()] {
        node.data.load_image(&image);
        let (expected_images, error) = (save_images(), open_store(&cluster).err());
        assert!(
            matches!(error, Some(OpenError::Incomplete { directory: Directory::Data, .. })),
            "{error:?}"
        );
        assert!(save_images() == expected_images, "a file was modified");
    }
    node.data.load_image(&original);
    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Checking);
}

#[test]
fn log_behind_the_watermark_starts_a_recovery_without_a_standby() {
    let mut cluster = Cluster::start(4, 1);
    let image = cluster.nodes[0].data.save_image();
    cluster.collect_votes(&[0], &cluster.sign_transfer(0, 1));
    cluster.nodes[0].data.load_image(&image);

    assert_eq!(open_store(&cluster).unwrap().validator.get_status().phase, Phase::Recovering);
}

#[test]
fn standby_ends_only_with_fresh_attestations_of_a_quorum_of_active_others() {
    let cluster = Cluster::start(4, 1);
    let challenge = Challenge { subject: ValidatorIndex(0), nonce: [1; 16] };
    let stale = Challenge { nonce: [2; 16], ..challenge };
    let mut standby = Standby::new(
        cluster.test.network.clone(),
        cluster.test.validator_keys[0].clone(),
        challenge,
    );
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
        let attestation = Attestation { phase, latest_vote: None, latest_announcement: None };
        let signed = cluster.forge_statement(attester, &challenge, attestation);
        let body = Request::Recover(RecoveryInput::Attestation(Box::new(signed)));
        let (client, request) = (RequestSource::new(0, role), Envelope { id: 0, body });
        standby.handle_request(
            cluster.now,
            IncomingRequest::new(&cluster.test.network, client, request, 0),
        );
    }
    assert!(standby.has_quorum());
}
