//! Only `init` creates a store, and each acknowledgment identifies it.

use std::{fs, path::PathBuf, process::Command};

use quorumpay_protocol::StoreVersion;

use crate::{
    damage::assert_is_refused,
    support::{Fixture, wait_for_value},
};

/// Runs the indexer until it has acknowledged the payments `sequences`, and returns the store's version.
async fn index_payments(fixture: &mut Fixture, sequences: std::ops::Range<u64>) -> StoreVersion {
    fixture.append_payments(sequences.clone());
    fixture.restart_indexer();
    wait_for_value(sequences.end, async || fixture.archives[0].lock().acknowledged_count).await;
    fixture.stop_indexer().await;
    fixture.archives[0].lock().last_acknowledgment.unwrap().version
}

/// Indexes one payment, and binds each validator to the version that it has got for that.
async fn bind_store(fixture: &mut Fixture) {
    fixture.append_payments(0..1);
    fixture.restart_indexer();
    for archive in &fixture.archives {
        wait_for_value(1, async || archive.lock().acknowledged_count).await;
    }
    fixture.stop_indexer().await;
    for mut archive in fixture.archives.iter().map(|archive| archive.lock()) {
        archive.accepted_version = archive.last_acknowledgment.map(|last| last.version);
    }
}

fn copy_log(fixture: &Fixture) {
    let paths = ["data/log", "hidden"].map(|name| fixture.get_path(name));
    assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
}

fn find_watermark(fixture: &Fixture) -> Option<PathBuf> {
    let mut entries = fs::read_dir(fixture.get_path("")).unwrap().map(Result::unwrap);
    let is_watermark =
        |name: &str| name.starts_with("indexer.key.store-") && !name.contains(".tmp");
    entries.find(|entry| is_watermark(entry.file_name().to_str().unwrap())).map(|each| each.path())
}

#[tokio::test(flavor = "multi_thread")]
async fn start_or_adoption_without_a_volume_is_refused_and_writes_nothing() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    index_payments(&mut fixture, 0..1).await;
    fixture.archives.iter().for_each(|archive| archive.lock().is_rejecting = true);
    for name in ["data", "data/log"] {
        fixture.swap_volume(name);
        assert_is_refused(&fixture, "mount its volume");
        fixture.initialize_store(true).unwrap_err();
        // The indexes show that there has been a log.
        assert!(name == "data" || fixture.initialize_store(false).is_err());
        assert_eq!(fs::read_dir(fixture.get_path(name)).unwrap().count(), 0);
        fixture.swap_volume(name);
    }
    let error = fixture.initialize_store(false).unwrap_err();
    assert!(format!("{error:#}").contains("the store exists"), "{error:#}");
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn version_of_a_copied_or_second_log_follows_the_original_only_after_its_adoption() {
    for is_copy in [true, false] {
        let mut fixture = Fixture::start();
        fixture.stop_indexer().await;
        if is_copy {
            copy_log(&fixture);
        } else {
            fixture.swap_volume("data/log");
            fixture.reset_store();
        }
        let first = index_payments(&mut fixture, 0..1).await;
        let second = index_payments(&mut fixture, 1..2).await;
        assert!(second.can_follow(first) && !first.can_follow(second));
        fixture.swap_volume("data/log");
        // On another host, only the validator can tell the two apart.
        fs::remove_file(find_watermark(&fixture).unwrap()).unwrap();
        for is_adopted in [false, true] {
            if is_adopted {
                fixture.initialize_store(true).unwrap();
            }
            fixture.archives[0].lock().accepted_version = Some(second);
            fixture.archives[0].lock().last_acknowledgment = None;
            fixture.restart_indexer();
            // The history is served either way.
            fixture.wait_for_credits(2, 0).await;
            wait_for_value(Some(is_adopted), async || {
                Some(fixture.archives[0].lock().last_acknowledgment?.version.can_follow(second))
            })
            .await;
            fixture.stop_indexer().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_log_is_refused_while_the_indexes_cover_later_records() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    copy_log(&fixture);
    // This exceeds `buffered_payments`, so the indexes are flushed.
    index_payments(&mut fixture, 0..20).await;
    fixture.swap_volume("data/log");
    assert_is_refused(&fixture, "delete `indexes`");
    fs::remove_dir_all(fixture.get_path("data/indexes")).unwrap();
    fixture.restart_indexer();
    fixture.wait_for_credits(20, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn earlier_log_under_a_mount_point_is_presented_to_no_validator() {
    for is_copy in [true, false] {
        let mut fixture = Fixture::start();
        fixture.stop_indexer().await;
        if is_copy {
            copy_log(&fixture);
        } else {
            fixture.swap_volume("data/log");
            fixture.reset_store();
        }
        index_payments(&mut fixture, 0..1).await;
        fixture.swap_volume("data/log");
        fixture.archives[0].lock().last_acknowledgment = None;
        // It catches up, which must not make it the real store at its next start.
        for count in 2..4 {
            fixture.append_payments(count - 1..count);
            fixture.restart_indexer();
            fixture.wait_for_credits(count, 0).await;
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            fixture.stop_indexer().await;
            assert!(fixture.archives[0].lock().last_acknowledgment.is_none());
        }
        fixture.swap_volume("data/log");
        index_payments(&mut fixture, 3..4).await;
        fixture.swap_volume("data/log");
        fixture.initialize_store(true).unwrap();
        index_payments(&mut fixture, 4..5).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn first_start_without_a_watermark_names_only_a_store_that_a_validator_accepts() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    copy_log(&fixture);
    bind_store(&mut fixture).await;
    // Release 0.5.0 has written none.
    fs::remove_file(find_watermark(&fixture).unwrap()).unwrap();
    fixture.swap_volume("data/log");
    fixture.archives[0].lock().last_acknowledgment = None;
    fixture.restart_indexer();
    wait_for_value(true, async || fixture.archives[0].lock().last_acknowledgment.is_some()).await;
    fixture.stop_indexer().await;
    assert_eq!(find_watermark(&fixture), None);

    fixture.swap_volume("data/log");
    fixture.append_payments(1..2);
    fixture.restart_indexer();
    wait_for_value(2, async || fixture.archives[0].lock().acknowledged_count).await;
    wait_for_value(true, async || find_watermark(&fixture).is_some()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn validator_without_a_binding_does_not_name_a_store_that_others_refuse() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    copy_log(&fixture);
    bind_store(&mut fixture).await;
    fixture.archives[0].lock().accepted_version = None;
    fs::remove_file(find_watermark(&fixture).unwrap()).unwrap();
    fixture.swap_volume("data/log");
    // Validator 0 accepts the copy several times.
    fixture.restart_indexer();
    for count in 2..6 {
        fixture.append_payments(count - 1..count);
        wait_for_value(count, async || fixture.archives[0].lock().acknowledged_count).await;
    }
    fixture.stop_indexer().await;
    assert_eq!(find_watermark(&fixture), None);

    // Validator 0 now refuses the original, which the others accept.
    let copy = fixture.archives[0].lock().last_acknowledgment.unwrap().version;
    fixture.archives[0].lock().accepted_version = Some(copy);
    fixture.swap_volume("data/log");
    fixture.restart_indexer();
    wait_for_value(true, async || find_watermark(&fixture).is_some()).await;
}
