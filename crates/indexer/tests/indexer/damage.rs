//! Damage in the log and the indexes, and the permissions of the store.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::PathBuf,
};

use itertools::Itertools;
use serde_json::json;

use crate::support::{Fixture, MERCHANT, wait_for_value, wait_until};

/// Returns the files in the directory `name` that have `extension`, in the order of their names.
fn list_files(fixture: &Fixture, name: &str, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(fixture.get_path(name)).unwrap().map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension().is_some_and(|actual| actual == extension))
        .sorted()
        .collect()
}

/// Commits three records, and stops the indexer. Returns the only segment, its contents, and the offset of
/// each commit.
async fn write_segment(fixture: &mut Fixture) -> (PathBuf, Vec<u8>, Vec<usize>) {
    fixture.stop_indexer().await;
    fixture.config.buffered_payments = None;
    fixture.restart_indexer();
    for sender in [1, 2, 3] {
        fixture.publish_entries(0, [fixture.certify_payments([sender])]).await;
    }
    fixture.stop_indexer().await;
    fixture.archives[0].lock().is_rejecting = true;
    let path = list_files(fixture, "data/log", "records").into_iter().exactly_one().unwrap();
    let bytes = fs::read(&path).unwrap();
    let find_next = |offset: &usize| {
        let next = offset + 8 + u64::from_le_bytes(*bytes[*offset..].first_chunk()?) as usize;
        (next < bytes.len()).then_some(next)
    };
    let starts = std::iter::successors(Some(0), find_next).collect_vec();
    assert!(starts.len() >= 3);
    (path, bytes, starts)
}

/// Indexes 600 payments in a sealed segment and in index files, and stops the indexer.
async fn write_sealed_segment(fixture: &mut Fixture) {
    // The segment must outgrow the snapshot.
    for first in [1, 201, 401] {
        fixture.publish_entries(0, [fixture.certify_payments(first..first + 200)]).await;
    }
    wait_until(|| !list_files(fixture, "data/log", "locations").is_empty()).await;
    fixture.stop_indexer().await;
    fixture.archives[0].lock().is_rejecting = true;
}

pub fn assert_is_refused(fixture: &Fixture, expected: &str) {
    let message = format!("{:#}", fixture.open_indexer().err().expect("the store is refused"));
    assert!(message.contains(expected), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_synced_commit_is_refused_and_nothing_is_cut() {
    let mut fixture = Fixture::start();
    let (path, intact, starts) = write_segment(&mut fixture).await;
    // Of each commit: both ends of its length, its contents, and the previous checksum.
    let offsets =
        starts.iter().flat_map(|start| [*start, start + 7, start + 20, start.saturating_sub(1)]);
    for offset in offsets.chain([intact.len() - 1]) {
        let mut damaged = intact.clone();
        damaged[offset] ^= 0x40;
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, ".records is damaged");
        assert!(fs::read(&path).unwrap() == damaged, "offset {offset}");
    }
    for start in starts {
        fs::write(&path, &intact[..start]).unwrap();
        assert_is_refused(&fixture, "lost the synced record");
    }
    fs::remove_file(&path).unwrap();
    assert_is_refused(&fixture, ".records is missing");

    // A write that a power loss has torn follows the last synced commit.
    for torn in [&intact[..40], &intact, &[0; 512]] {
        fs::write(&path, [&intact, torn].concat()).unwrap();
        let watermark = fs::read(path.with_file_name("watermark")).unwrap();
        fixture.restart_indexer();
        assert_eq!(fixture.read_feed(None).await.0, [1, 2, 3]);
        fixture.stop_indexer().await;
        fs::write(path.with_file_name("watermark"), watermark).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_commit_without_a_watermark_is_dropped_only_by_the_operator() {
    let mut fixture = Fixture::start();
    let (path, intact, starts) = write_segment(&mut fixture).await;
    fs::remove_file(path.with_file_name("watermark")).unwrap();
    let id = fixture.certify_payments([3]).0;
    let offset = intact.windows(32).position(|bytes| bytes == id.0).unwrap();
    let start = *starts.iter().rfind(|start| **start < offset).unwrap();
    let end = starts.into_iter().find(|start| *start > offset).unwrap_or(intact.len());
    let mut damaged = intact.clone();
    damaged[offset] ^= 0x40;
    for bytes in [&damaged[..end], &intact[..offset]] {
        fs::write(&path, bytes).unwrap();
        assert_is_refused(&fixture, &format!("truncate --size {start} {}", path.display()));
        assert!(fs::read(&path).unwrap() == bytes);
    }
    fs::write(&path, &intact[..start]).unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2]);
    fixture.archives[0].lock().is_rejecting = false;
    fixture.wait_for_credits(3, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_before_a_later_commit_or_segment_is_refused_without_a_watermark() {
    let mut fixture = Fixture::start();
    let (path, intact, starts) = write_segment(&mut fixture).await;
    fs::remove_file(path.with_file_name("watermark")).unwrap();
    let assert_damage_is_refused = |offset: usize| {
        let mut damaged = intact.clone();
        damaged[offset] ^= 0x40;
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, ".records is damaged");
        assert!(fs::read(&path).unwrap() == damaged, "offset {offset}");
    };
    for (start, end) in starts.into_iter().tuple_windows() {
        [start, start + 7, start + 20, end - 1].into_iter().for_each(assert_damage_is_refused);
        // A lost sector that also covers the start of the next commit.
        let mut damaged = intact.clone();
        damaged[end - 20..end + 20].fill(0);
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, ".records is damaged");
    }
    fs::write(path.with_file_name("0000000002.records"), []).unwrap();
    assert_damage_is_refused(intact.len() - 1);
    fs::write(&path, &intact).unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_segment_is_refused_after_every_record_has_expired() {
    let mut fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments([1])]).await;
    fixture.expire_payments().await;
    fixture.stop_indexer().await;
    for path in list_files(&fixture, "data/log", "records") {
        fs::write(path, []).unwrap();
    }
    assert_is_refused(&fixture, "the store is corrupt");
}

#[tokio::test(flavor = "multi_thread")]
async fn short_or_missing_file_of_a_snapshot_is_refused_at_every_start() {
    let mut fixture = Fixture::start();
    write_sealed_segment(&mut fixture).await;
    let locations = list_files(&fixture, "data/log", "locations").remove(0);
    for path in
        [locations.with_file_name("snapshot"), locations.with_extension("records"), locations]
    {
        let intact = fs::read(&path).unwrap();
        for length in [intact.len() - 1, intact.len() / 2, 0] {
            fs::write(&path, &intact[..length]).unwrap();
            assert_is_refused(&fixture, "the store is corrupt");
        }
        fs::remove_file(&path).unwrap();
        (0..2).for_each(|_| assert_is_refused(&fixture, "the store is corrupt"));
        fixture.initialize_store(false).unwrap_err();
        fs::write(&path, intact).unwrap();
    }
    fixture.restart_indexer();
    fixture.wait_for_credits(600, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_record_or_index_page_is_an_error_and_no_answer() {
    let mut fixture = Fixture::start();
    write_sealed_segment(&mut fixture).await;
    for (name, extension) in
        [("data/log", "records"), ("data/log", "locations"), ("data/indexes", "index")]
    {
        let path = list_files(&fixture, name, extension).remove(0);
        let intact = fs::read(&path).unwrap();
        let mut damaged = intact.clone();
        // Each page of an index and each chunk, but no footer.
        let length =
            if extension == "index" { intact.len() / 4096 * 4096 } else { intact.len().min(8192) };
        damaged[..length].iter_mut().step_by(1000).for_each(|byte| *byte ^= 1);
        fixture.restart_indexer();
        fs::write(&path, damaged).unwrap();
        assert_eq!(
            fixture.get_route(MERCHANT, "feed").await.1["code"],
            "storage_failure",
            "{path:?}"
        );
        fs::write(&path, intact).unwrap();
        fixture.stop_indexer().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn index_file_that_is_short_missing_or_has_a_damaged_footer_is_rebuilt() {
    let mut fixture = Fixture::start();
    write_sealed_segment(&mut fixture).await;
    for (index, fault) in (0..3).cartesian_product(0..3) {
        let paths = list_files(&fixture, "data/indexes", "index");
        let path = &paths[index % paths.len()];
        let mut bytes = fs::read(path).unwrap();
        let offset = bytes.len() - 20;
        bytes[offset] ^= 1;
        match fault {
            0 => fs::write(path, bytes).unwrap(),
            1 => fs::write(path, &bytes[..4096]).unwrap(),
            _ => fs::remove_file(path).unwrap(),
        }
        fixture.restart_indexer();
        assert_eq!(fixture.get_route(MERCHANT, "counts").await.1["credit_count"], "600");
        assert_eq!(fixture.get_route(1, "transfers/0").await.0, 200);
        fixture.stop_indexer().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn gap_and_filter_survive_a_restart_without_sources() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.config.accounts = Some(vec![fixture.format_address(MERCHANT)]);
    fixture.append_payments(0..3);
    (0..4).for_each(|source| fixture.prune_archive(source, 3));
    fixture.restart_indexer();
    fixture.wait_for_credits(0, 3).await;
    fixture.stop_indexer().await;
    fixture.archives.iter().for_each(|archive| archive.lock().is_rejecting = true);
    fixture.restart_indexer();
    assert_eq!(
        fixture.get_route(MERCHANT, "counts").await.1["gap"]["missing_credit_count"],
        json!("3")
    );
    fixture.stop_indexer().await;
    fixture.config.accounts = None;
    assert_is_refused(&fixture, "that `accounts` now includes");
}

#[tokio::test(flavor = "multi_thread")]
async fn uncompared_omission_survives_a_restart() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.append_payments(0..3);
    for (source, archive) in fixture.archives.iter().enumerate() {
        fixture.prune_archive(source, 3);
        archive.lock().is_withholding_chunks = true;
    }
    fixture.restart_indexer();
    wait_for_value(true, async || {
        fixture.archives.iter().all(|archive| archive.lock().acknowledged_count == 3)
    })
    .await;
    fixture.stop_indexer().await;
    // The sources claim no omission to a cursor that has passed it.
    for (source, archive) in fixture.archives.iter().enumerate() {
        fixture.prune_archive(source, 0);
        archive.lock().entries.clear();
        archive.lock().is_withholding_chunks = false;
    }
    fixture.restart_indexer();
    fixture.wait_for_credits(0, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn new_and_existing_stores_are_private() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fs::set_permissions(fixture.get_path("data/log"), fs::Permissions::from_mode(0o755)).unwrap();
    fixture.restart_indexer();
    for name in ["data", "data/log", "data/indexes"] {
        assert_eq!(
            fixture.get_path(name).metadata().unwrap().permissions().mode() & 0o777,
            0o700,
            "{name}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_whose_files_are_removed_fails_and_acknowledges_nothing() {
    for name in ["", "/0000000001.records", "/watermark", "/snapshot"] {
        let (mut fixture, name) = (Fixture::start(), format!("data/log{name}"));
        fixture.stop_indexer().await;
        let indexer = fixture.open_indexer().unwrap();
        fs::rename(fixture.get_path(&name), fixture.get_path("removed")).unwrap();
        fixture.append_payments(0..1);
        let acknowledgment = wait_until(|| fixture.archives[0].lock().acknowledged_count > 0);
        let message = format!("{:#}", indexer.run_until(acknowledgment).await.unwrap_err());
        assert!(message.contains("deleted or replaced"), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn directories_are_created_and_rebuilt_on_their_own_volumes() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fs::remove_dir_all(&fixture.config.data_directory).unwrap();
    fs::create_dir(&fixture.config.data_directory).unwrap();
    for name in ["log", "indexes"] {
        let (link, volume) = (fixture.config.data_directory.join(name), fixture.get_path(name));
        fs::create_dir_all(volume.join("lost+found")).unwrap();
        symlink(volume, link).unwrap();
    }
    fixture.initialize_store(false).unwrap();
    fixture.restart_indexer();
    fixture.publish_entries(0, [fixture.certify_payments(1..=20)]).await;
    fixture.stop_indexer().await;
    fs::remove_file(list_files(&fixture, "indexes", "index").remove(0)).unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0.len(), 20);
    assert!(fixture.get_path("data/indexes").is_symlink());
    assert!(fixture.get_path("indexes/lost+found").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn dangling_link_to_the_indexes_is_named_in_the_error() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fs::remove_dir_all(fixture.get_path("data/indexes")).unwrap();
    symlink(fixture.get_path("absent"), fixture.get_path("data/indexes")).unwrap();
    assert_is_refused(&fixture, "indexes is neither a directory nor a link to one");
}
