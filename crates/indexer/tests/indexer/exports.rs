//! An in-process exporter, and an indexer that reads its export.

use std::{fs, net::TcpListener, path::PathBuf};

use futures::FutureExt;
use quorumpay_export::{ExportSummary, StoreConfig, initialize_store, run_export, verify_export};
use quorumpay_protocol::CheckpointRank;
use quorumpay_service::Readiness;
use tokio::task::spawn_blocking;

use crate::support::{Fixture, wait_until};

/// Returns a stopped indexer, and an export of nine payments in three segments.
async fn export_payments() -> Fixture {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_payments(0..9);
    fixture.export_archive().await;
    fixture.config.exports = vec![fixture.build_store_config("export")];
    fixture
}

fn get_segment_path(fixture: &Fixture, number: u64) -> PathBuf {
    fixture.get_path(&format!("export/records/00000000/{number:012}"))
}

async fn read_summary(fixture: &Fixture) -> ExportSummary {
    let config = fixture.build_exporter_config();
    spawn_blocking(move || verify_export(&config)).await.unwrap().unwrap()
}

async fn wait_for_failure(readiness: &Readiness, expected: &str) {
    wait_until(|| readiness.get_not_ready_reason().is_some_and(|reason| reason.contains(expected)))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_or_absent_segment_is_skipped_and_read_after_its_repair() {
    let mut fixture = export_payments().await;
    (0..4).for_each(|source| fixture.prune_archive(source, 9));
    let paths = [0, 1].map(|number| get_segment_path(&fixture, number));
    paths.iter().for_each(|path| fs::rename(path, path.with_extension("saved")).unwrap());
    fs::write(&paths[0], []).unwrap();
    fixture.restart_indexer();
    fixture.wait_for_credits(3, 6).await;
    fixture.stop_indexer().await;
    paths.iter().for_each(|path| fs::rename(path.with_extension("saved"), path).unwrap());
    fixture.restart_indexer();
    fixture.wait_for_credits(9, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn export_that_is_created_anew_is_read_from_its_start() {
    let mut fixture = export_payments().await;
    (0..4).for_each(|source| fixture.prune_archive(source, 9));
    fixture.restart_indexer();
    fixture.publish_entries(1, []).await;
    fixture.stop_indexer().await;
    fs::remove_dir_all(fixture.get_path("export/records")).unwrap();
    fixture.append_payments(9..21);
    fixture.export_archive().await;
    (0..4).for_each(|source| fixture.prune_archive(source, 21));
    fixture.restart_indexer();
    fixture.wait_for_credits(21, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_export_blocks_neither_another_nor_the_sources() {
    let mut fixture = export_payments().await;
    fixture.append_payments(9..10);
    (0..4).for_each(|source| fixture.prune_archive(source, 9));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    fs::write(fixture.get_path("secret"), "dummy").unwrap();
    let silent = StoreConfig {
        location: "s3://history".into(),
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        access_key_id: Some("dummy".into()),
        secret_access_key_file: Some(fixture.get_path("secret")),
        ..StoreConfig::default()
    };
    fixture.config.exports.insert(0, silent);
    fixture.restart_indexer();
    fixture.wait_for_credits(10, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exporter_repeats_the_records_of_a_damaged_last_segment() {
    let mut fixture = export_payments().await;
    let path = get_segment_path(&fixture, 2);
    let mut bytes = fs::read(&path).unwrap();
    bytes[60] ^= 1;
    fs::write(&path, &bytes).unwrap();
    fixture.append_payments(9..10);
    fixture.export_archive().await;
    assert_eq!(fs::read(&path).unwrap(), bytes);
    (0..4).for_each(|source| fixture.prune_archive(source, 10));
    fixture.restart_indexer();
    fixture.wait_for_credits(10, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn refused_checkpoint_stops_no_record_and_is_completed_after_its_validator_drops_it() {
    let fixture = export_payments().await;
    fixture.append_payments(9..10);
    let path = fixture.get_path(&format!("export/checkpoints/{:020}", 10));
    fs::create_dir_all(path.join("000000/obstacle")).unwrap();
    fixture
        .run_exporter(async |readiness| {
            wait_for_failure(&readiness, "cannot write").await;
            fixture.append_payments(10..20);
            wait_until(|| fixture.archives[0].lock().acknowledged_count == 20).await;
            assert!(readiness.get_not_ready_reason().is_some());
            fs::remove_dir_all(path.join("000000")).unwrap();
            wait_until(|| readiness.get_not_ready_reason().is_none()).await;
            assert!(path.join("certificate").exists());
        })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exporter_is_not_ready_from_a_failed_upload_until_it_stores_a_segment() {
    let fixture = export_payments().await;
    fixture
        .run_exporter(async |readiness| {
            wait_until(|| readiness.get_not_ready_reason().is_none()).await;
            // A listing omits a dangling link, and its name cannot be created.
            std::os::unix::fs::symlink("absent", get_segment_path(&fixture, 3)).unwrap();
            let fetched_count = fixture.archives[0].lock().fetched_count;
            fixture.append_payments(9..10);
            wait_for_failure(&readiness, "cannot write").await;
            wait_until(|| {
                assert!(readiness.get_not_ready_reason().is_some());
                fixture.archives[0].lock().fetched_count >= fetched_count + 4
            })
            .await;
            fs::remove_file(get_segment_path(&fixture, 3)).unwrap();
            wait_until(|| readiness.get_not_ready_reason().is_none()).await;
        })
        .await;
    assert_eq!(read_summary(&fixture).await.transfer_count, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_lists_the_range_of_installations_and_one_at_the_end() {
    let fixture = export_payments().await;
    fixture.append_payments(9..16);
    // An earlier installation may lie anywhere from position 9 on.
    fixture.archives[0].lock().installation = (11, CheckpointRank(100));
    fixture.export_archive().await;
    let path = get_segment_path(&fixture, read_summary(&fixture).await.segment_count);
    fixture.archives[0].lock().installation = (16, CheckpointRank(200));
    fixture.run_exporter(async |_| wait_until(|| path.exists()).await).await;
    let discontinuities = read_summary(&fixture).await.discontinuities;
    let ranges = discontinuities.iter().map(|item| (item.previous_end, item.end));
    assert_eq!(Vec::from_iter(ranges), [(9, 11), (11, 12), (16, 16)]);
}

/// Exports 20 records, of which the validator cannot read one until the exporter's timeout.
async fn export_past_unreadable_record() -> Fixture {
    let fixture = export_payments().await;
    fixture.append_payments(9..20);
    fixture.archives[0].lock().unreadable_position = Some(13);
    fixture
        .run_exporter(async |readiness| {
            wait_until(|| fixture.archives[0].lock().acknowledged_count == 13).await;
            wait_for_failure(&readiness, "cannot read the requested data").await;
            // Each step ends one pause between two fetches, and is too short for any timeout.
            while readiness.get_not_ready_reason().is_some() {
                let fetched_count = fixture.archives[0].lock().fetched_count;
                tokio::time::pause();
                tokio::time::advance(std::time::Duration::from_secs(2)).await;
                tokio::time::resume();
                wait_until(|| {
                    fixture.archives[0].lock().fetched_count > fetched_count
                        || readiness.get_not_ready_reason().is_none()
                })
                .await;
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
            wait_until(|| fixture.archives[0].lock().acknowledged_count == 20).await;
        })
        .await;
    fixture
}

#[tokio::test]
async fn record_that_is_repaired_late_is_exported_once() {
    let fixture = export_past_unreadable_record().await;
    fixture.archives[0].lock().unreadable_position = None;
    for end in [21, 22] {
        fixture.append_payments(end - 1..end);
        fixture.export_archive().await;
        let ExportSummary { transfer_count, discontinuities, .. } = read_summary(&fixture).await;
        assert_eq!((transfer_count, discontinuities.len()), (end, 0));
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the validator may prune a skipped record")]
async fn known_issue_skipped_record_is_acknowledged_before_its_repair() {
    let fixture = export_past_unreadable_record().await;
    let acknowledged_count = fixture.archives[0].lock().acknowledged_count;
    assert!(acknowledged_count <= 13, "known issue: the validator may prune a skipped record");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: the first adoption replaces no store")]
async fn known_issue_first_adoption_of_a_backup_without_an_identity_replaces_no_store() {
    let fixture = export_payments().await;
    let get_version = || fixture.archives[0].lock().last_acknowledgment.unwrap().version;
    let bound = get_version();
    fs::remove_file(fixture.get_path("export/records/_store")).unwrap();
    quorumpay_export::initialize_store(&fixture.build_exporter_config(), true).await.unwrap();
    fixture.append_payments(9..10);
    fixture.export_archive().await;
    assert!(get_version().can_follow(bound), "known issue: the first adoption replaces no store");
}

#[tokio::test]
async fn record_beyond_repair_becomes_a_discontinuity() {
    let fixture = export_past_unreadable_record().await;
    let ExportSummary { transfer_count, discontinuities, .. } = read_summary(&fixture).await;
    assert_eq!(
        (transfer_count, discontinuities[0].previous_end, discontinuities[0].start),
        (19, 13, 14)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_last_segment_stops_neither_the_exporter_nor_the_indexer() {
    let mut fixture = export_payments().await;
    fixture.restart_indexer();
    fixture.publish_entries(1, []).await;
    fixture.stop_indexer().await;
    // Nobody can open a socket as a file.
    std::os::unix::net::UnixListener::bind(fixture.get_path("socket")).unwrap();
    fs::rename(fixture.get_path("socket"), get_segment_path(&fixture, 2)).unwrap();
    fixture.append_payments(9..12);
    fixture.export_archive().await;
    (0..4).for_each(|source| fixture.prune_archive(source, 12));
    fixture.restart_indexer();
    fixture.wait_for_credits(12, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn exporter_whose_directory_disappears_acknowledges_nothing_more() {
    let fixture = export_payments().await;
    fixture
        .run_exporter(async |readiness| {
            let certificate =
                fixture.get_path(&format!("export/checkpoints/{:020}/certificate", 9));
            wait_until(|| readiness.get_not_ready_reason().is_none() && certificate.exists()).await;
            fs::rename(fixture.get_path("export"), fixture.get_path("unmounted")).unwrap();
            fixture.append_payments(9..10);
            wait_for_failure(&readiness, "no longer exists").await;
            assert!(fixture.archives[0].lock().acknowledged_count <= 9);
        })
        .await;
}

#[tokio::test]
async fn refused_checkpoint_repeats_no_chunk_and_is_replaced_by_the_next_one() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_payments(0..9);
    let get_path = |transfer_count: u64, name: &str| {
        fixture.get_path(&format!("export/checkpoints/{transfer_count:020}/{name}"))
    };
    fixture.create_export().await;
    fs::create_dir_all(get_path(9, "certificate")).unwrap();
    fixture
        .run_exporter(async |readiness| {
            wait_for_failure(&readiness, "cannot write").await;
            fs::remove_file(get_path(9, "000000")).unwrap();
            let request_count = fixture.archives[0].lock().checkpoint_request_count;
            fixture.append_payments(9..10);
            while !get_path(10, "certificate").exists() && !get_path(9, "000000").exists() {
                // The exporter lists the checkpoints only once the upload counts as stalled.
                if fixture.archives[0].lock().checkpoint_request_count == request_count {
                    tokio::time::pause();
                    tokio::time::advance(std::time::Duration::from_secs(2)).await;
                    tokio::time::resume();
                }
                tokio::time::sleep(std::time::Duration::from_millis(5)).await;
            }
            assert!(!get_path(9, "000000").exists());
        })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn export_whose_directory_is_absent_at_the_start_is_read_later() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_payments(0..3);
    fixture.export_archive().await;
    (0..4).for_each(|source| fixture.prune_archive(source, 2));
    fixture.config.exports = vec![fixture.build_store_config("mounted")];
    fixture.restart_indexer();
    fixture.wait_for_credits(1, 2).await;
    std::fs::rename(fixture.get_path("export"), fixture.get_path("mounted")).unwrap();
    fixture.wait_for_credits(3, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn unmount_is_noticed_after_an_earlier_start_on_the_mount_point() {
    // The payments that are exported to the mount point, and then to the volume.
    for (early_count, count) in [(0, 0), (0, 4), (3, 3), (3, 4)] {
        let mut fixture = Fixture::start();
        fixture.stop_indexer().await;
        let wait_for_export = async |readiness: &Readiness, count| {
            wait_until(|| {
                readiness.get_not_ready_reason().is_none()
                    && fixture.archives[0].lock().acknowledged_count == count
            })
            .await
        };
        // These have no checkpoint, whose upload could overlap a swap.
        let append_payments = |sequences: std::ops::Range<u64>| {
            let sign = |sequence| fixture.keys.sign_transfer(1, sequence, &[(2, 1)]);
            let entries = sequences.map(|sequence| fixture.certify_batch(&[sign(sequence)]));
            fixture.archives[0].lock().entries.extend(entries);
        };
        append_payments(0..early_count);
        fixture.create_export().await;
        fixture
            .run_exporter(async |readiness| wait_for_export(&readiness, early_count).await)
            .await;
        fixture.swap_volume("export");
        append_payments(early_count..count);
        fixture.create_export().await;
        fixture
            .run_exporter(async |readiness| {
                wait_for_export(&readiness, count).await;
                fixture.swap_volume("export");
                append_payments(count..count + 1);
                wait_until(|| {
                    assert_eq!(fixture.archives[0].lock().acknowledged_count, count);
                    readiness.get_not_ready_reason().is_some_and(|text| text.contains("_volume-"))
                })
                .await;
                fixture.swap_volume("export");
                wait_for_export(&readiness, count + 1).await;
            })
            .await;
        assert_eq!(read_summary(&fixture).await.transfer_count, count + 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_continues_on_a_volume_that_is_mounted_before_the_first_segment() {
    let fixture = export_payments().await;
    fixture.archives[0].lock().checkpoint = None;
    fixture.swap_volume("export");
    fixture.create_export().await;
    // The last `init` names the real store, and the mount point keeps the other one.
    fixture.swap_volume("export");
    initialize_store(&fixture.build_exporter_config(), true).await.unwrap();
    fixture.swap_volume("export");
    fixture
        .run_exporter(async |readiness| {
            wait_for_failure(&readiness, "names another store").await;
            fixture.swap_volume("export");
            fixture.append_payments(9..10);
            wait_until(|| fixture.archives[0].lock().acknowledged_count == 10).await;
        })
        .await;
    assert_eq!(read_summary(&fixture).await.transfer_count, 10);
}

#[tokio::test(flavor = "multi_thread")]
async fn exporter_without_its_volume_neither_starts_nor_adopts() {
    let fixture = export_payments().await;
    let config = fixture.build_exporter_config();
    for name in ["export", "export/records"] {
        fixture.swap_volume(name);
        let Err(error) = run_export(&config, Readiness::new()).now_or_never().unwrap();
        assert!(error.to_string().contains("mount its volume"), "{error:#}");
        initialize_store(&config, true).await.unwrap_err();
        assert_eq!(fs::read_dir(fixture.get_path(name)).unwrap().count(), 0);
        fixture.swap_volume(name);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn export_of_release_0_4_needs_an_adoption_that_replaces_no_other_store() {
    let fixture = export_payments().await;
    let config = fixture.build_exporter_config();
    let other = fixture.archives[0].lock().last_acknowledgment.unwrap().version;
    fs::remove_file(fixture.get_path("export/records/_store")).unwrap();
    let error = initialize_store(&config, false).await.unwrap_err();
    assert!(error.to_string().contains("add `--adopt`"), "{error:#}");
    initialize_store(&config, true).await.unwrap();
    fixture.append_payments(9..10);
    fixture.export_archive().await;
    assert_eq!(read_summary(&fixture).await.transfer_count, 10);
    assert!(!fixture.archives[0].lock().last_acknowledgment.unwrap().version.can_follow(other));
}
