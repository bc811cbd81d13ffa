//! Damage in the log's journals, and the permissions of the store.

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::{Path, PathBuf},
};

use itertools::Itertools;
use quorumpay_protocol::recovery::ArchiveCursor;

use crate::support::{Fixture, MERCHANT, wait_until};

/// Commits three records, and stops the indexer. Returns the journal, its contents, and the offset
/// after each of those commits.
async fn write_journal(fixture: &mut Fixture) -> (PathBuf, Vec<u8>, Vec<usize>) {
    let entries = [1, 2, 3].map(|sender| fixture.certify_payments([sender]));
    for entry in entries.clone() {
        fixture.publish_entries(0, [entry]).await;
    }
    fixture.stop_indexer().await;
    fixture.archives[0].lock().is_rejecting = true;
    let path = fixture.config.data_directory.join("log/0.jnl");
    let bytes = fs::read(&path).unwrap();
    let find_end = |start: usize, part: &[u8]| {
        start
            + bytes[start..].windows(part.len()).position(|bytes| bytes == part).unwrap()
            + part.len()
    };
    let ends = entries.iter().map(|(id, _)| find_end(find_end(0, &id.0), b"FJL\x03")).collect_vec();
    (path, bytes, ends)
}

pub fn assert_is_refused(fixture: &Fixture, expected: &str) {
    let message = format!("{:#}", fixture.open_indexer().err().expect("the store is refused"));
    assert!(message.contains(expected), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_framing_of_a_synced_commit_is_refused_and_nothing_is_cut() {
    let mut fixture = Fixture::start();
    let (path, intact, ends) = write_journal(&mut fixture).await;
    // Trailers, an end tag, a start tag, an item's tag, the high byte of a key's length, and a value.
    for offset in
        [ends[0] - 1, ends[2] - 1, ends[2] - 13, ends[1], ends[1] + 13, ends[1] + 25, ends[2] - 20]
    {
        let mut damaged = intact.clone();
        damaged[offset] ^= 0x40;
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, "0.jnl is damaged");
        assert!(fs::read(&path).unwrap() == damaged, "offset {offset}");
    }
    fs::write(&path, &intact[..ends[1]]).unwrap();
    assert_is_refused(&fixture, "lost the synced record 2");

    // A write that a power loss has torn follows the last synced commit.
    fs::write(&path, [&intact[..ends[2]], &intact[..40], &[0; 512]].concat()).unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_sealed_journal_is_refused_without_a_synced_end() {
    let mut fixture = Fixture::start();
    let (path, mut bytes, ends) = write_journal(&mut fixture).await;
    bytes[ends[0] - 1] ^= 1;
    fs::write(&path, &bytes).unwrap();
    for name in ["1.jnl", "synced_end"] {
        fs::write(path.with_file_name(name), []).unwrap();
    }
    assert_is_refused(&fixture, "0.jnl is damaged");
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
async fn unsynced_commit_with_intact_framing_and_torn_contents_is_dropped() {
    let mut fixture = Fixture::start();
    let (path, _, ends) = write_journal(&mut fixture).await;
    // A source's cursor can have the same chain hash as the log.
    let mut cursor = ArchiveCursor::default();
    fixture.archives[0].lock().entries.iter().for_each(|(id, _)| cursor.advance(id));
    for (path, length) in [(path, Some(ends[2])), (fixture.get_path("data/indexes/0.jnl"), None)] {
        let bytes = fs::read(&path).unwrap();
        let first = &bytes[..bytes.windows(4).position(|bytes| bytes == b"FJL\x03").unwrap() + 4];
        let mut torn = first.to_vec();
        torn[first.len() - 23..first.len() - 13].fill(0);
        fs::write(
            &path,
            [&bytes[..length.unwrap_or(first.len())], &torn, &cursor.chain.0, first].concat(),
        )
        .unwrap();
    }
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_whose_files_are_removed_fails_and_acknowledges_nothing() {
    for name in ["data/log", "data/log/0.jnl", "data/log/keyspaces"] {
        let mut fixture = Fixture::start();
        fixture.stop_indexer().await;
        let indexer = fixture.open_indexer().unwrap();
        fs::rename(fixture.get_path(name), fixture.get_path("removed")).unwrap();
        fixture.append_payments(0..1);
        let acknowledgment = wait_until(|| fixture.archives[0].lock().acknowledged_count > 0);
        let message = format!("{:#}", indexer.run_until(acknowledgment).await.unwrap_err());
        assert!(message.contains("deleted or replaced"), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_before_an_intact_commit_is_refused_without_a_synced_end() {
    let mut fixture = Fixture::start();
    let (path, intact, ends) = write_journal(&mut fixture).await;
    fs::remove_file(path.with_file_name("synced_end")).unwrap();
    for offset in [ends[0] - 1, ends[0], ends[1] - 1] {
        let mut damaged = intact.clone();
        damaged[offset] ^= 0x40;
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, "0.jnl is damaged");
        assert!(fs::read(&path).unwrap() == damaged, "offset {offset}");
    }
    fs::write(&path, &intact).unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2, 3]);
}

/// The ways to damage the directory of a keyspace.
const KEYSPACE_FAULTS: [fn(&Path); 3] = [
    |keyspace| {
        let current = fs::read(keyspace.join("current")).unwrap();
        let number = u64::from_le_bytes(*current.first_chunk().unwrap());
        let path = keyspace.join(format!("v{number}"));
        let mut manifest = fs::read(&path).unwrap();
        // The number of levels.
        manifest[10] ^= 1;
        fs::write(path, manifest).unwrap();
    },
    |keyspace| fs::remove_file(keyspace.join("current")).unwrap(),
    |keyspace| fs::remove_dir_all(keyspace).unwrap(),
];

#[tokio::test(flavor = "multi_thread")]
async fn indexes_with_a_damaged_keyspace_are_rebuilt() {
    let mut fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments(1..=20)]).await;
    for (damage_keyspace, number) in KEYSPACE_FAULTS.into_iter().cartesian_product(0..6) {
        fixture.stop_indexer().await;
        damage_keyspace(&fixture.get_path(&format!("data/indexes/keyspaces/{number}")));
        fixture.restart_indexer();
        assert_eq!(fixture.read_feed(None).await.0.len(), 20, "keyspace {number}");
        assert_eq!(fixture.get_route(1, "transfers/0").await.0, 200, "keyspace {number}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn log_with_a_damaged_keyspace_is_refused_at_every_start() {
    for (damage_keyspace, number) in KEYSPACE_FAULTS.into_iter().cartesian_product([0, 1, 6]) {
        let mut fixture = Fixture::start();
        fixture.stop_indexer().await;
        damage_keyspace(&fixture.get_path(&format!("data/log/keyspaces/{number}")));
        assert_is_refused(&fixture, "the store is corrupt");
        // As in a store of an earlier release.
        fs::remove_file(fixture.get_path("data/log/synced_end")).unwrap();
        (0..2).for_each(|_| assert_is_refused(&fixture, "the store is corrupt"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn sealed_journal_that_is_short_empty_or_missing_is_refused() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    // The indexes then cover every record, so a start replays none.
    fixture.config.buffered_payments = 1.try_into().ok();
    fixture.restart_indexer();
    let (path, intact, ends) = write_journal(&mut fixture).await;
    fs::write(path.with_file_name("1.jnl"), &intact[ends[1]..]).unwrap();
    for (length, expected) in [(ends[0], "lost the synced record 1"), (0, "0.jnl is damaged")] {
        fs::write(&path, &intact[..length]).unwrap();
        assert_is_refused(&fixture, expected);
    }
    fs::remove_file(&path).unwrap();
    assert_is_refused(&fixture, "the store is corrupt");
}

#[tokio::test(flavor = "multi_thread")]
async fn emptied_journal_is_refused_after_every_record_has_expired() {
    let mut fixture = Fixture::start();
    fixture.publish_entries(0, [fixture.certify_payments([1])]).await;
    fixture.expire_payments().await;
    fixture.stop_indexer().await;
    fs::write(fixture.get_path("data/log/0.jnl"), []).unwrap();
    assert_is_refused(&fixture, "the store is corrupt");
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_sequence_number_of_a_commit_is_refused() {
    let mut fixture = Fixture::start();
    let (path, intact, ends) = write_journal(&mut fixture).await;
    let last_start =
        intact[..ends[2] - 1].windows(4).rposition(|bytes| bytes == b"FJL\x03").unwrap() + 4;
    // The first would override later commits, and the second has the bit that the database reserves.
    for (start, mask) in [(ends[0], 0x40), (last_start, 0x80)] {
        let mut damaged = intact[..ends[2]].to_vec();
        damaged[start + 12] ^= mask;
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, "0.jnl is damaged");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn databases_are_created_and_rebuilt_on_their_own_volumes() {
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
    fixture.publish_entries(0, [fixture.certify_payments([1])]).await;
    fixture.stop_indexer().await;
    fs::remove_dir_all(fixture.get_path("indexes/keyspaces/1")).unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1]);
    assert!(fixture.get_path("data/indexes").is_symlink());
    assert!(fixture.get_path("indexes/lost+found").exists());
}

/// Writes the log's keyspaces `names` to tables, as the database does once they or its journals are large.
fn flush_keyspaces(fixture: &Fixture, names: &[&str]) {
    let database = fjall::Database::builder(fixture.get_path("data/log")).open().unwrap();
    for name in names {
        database.keyspace(name, Default::default).unwrap().rotate_memtable_and_wait().unwrap();
    }
}

/// Leaves only the commits after the last one with `key`, as a rotation and the loss of the sealed journal do.
fn remove_journal_prefix(fixture: &Fixture, key: &[u8]) {
    let path = fixture.get_path("data/log/0.jnl");
    let bytes = fs::read(&path).unwrap();
    let rest = &bytes[bytes.windows(key.len()).rposition(|bytes| bytes == key).unwrap()..];
    let offset = rest.windows(4).position(|bytes| bytes == b"FJL\x03").unwrap() + 4;
    fs::write(path.with_file_name("1.jnl"), &rest[offset..]).unwrap();
    fs::remove_file(path).unwrap();
}

/// Returns an indexer whose sources have pruned three payments.
async fn start_after_pruning(is_withholding_chunks: bool) -> Fixture {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    flush_keyspaces(&fixture, &["metadata"]);
    fixture.append_payments(0..3);
    for (source, archive) in fixture.archives.iter().enumerate() {
        fixture.prune_archive(source, 3);
        archive.lock().is_withholding_chunks = is_withholding_chunks;
    }
    fixture.restart_indexer();
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn gap_survives_the_loss_of_the_oldest_journal() {
    let mut fixture = start_after_pruning(false).await;
    fixture.wait_for_credits(0, 3).await;
    fixture.stop_indexer().await;
    fixture.archives.iter().for_each(|archive| archive.lock().is_rejecting = true);
    remove_journal_prefix(&fixture, b"comparison");
    fixture.restart_indexer();
    assert_eq!(fixture.get_route(MERCHANT, "counts").await.1["gap"]["missing_credit_count"], "3");
}

#[tokio::test(flavor = "multi_thread")]
async fn uncompared_omission_survives_the_loss_of_the_oldest_journal() {
    let mut fixture = start_after_pruning(true).await;
    wait_until(|| {
        let journal = fs::read(fixture.get_path("data/log/0.jnl")).unwrap();
        let text = String::from_utf8_lossy(&journal);
        (0..4).all(|source| text.contains(&format!("source/{source}")))
    })
    .await;
    fixture.stop_indexer().await;
    // The sources claim no omission to a cursor that has passed it.
    for (source, archive) in fixture.archives.iter().enumerate() {
        fixture.prune_archive(source, 0);
        archive.lock().entries.clear();
        archive.lock().is_withholding_chunks = false;
    }
    remove_journal_prefix(&fixture, b"omissions");
    fixture.restart_indexer();
    fixture.wait_for_credits(0, 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn filter_survives_the_loss_of_the_oldest_journal() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    flush_keyspaces(&fixture, &["metadata"]);
    fixture.config.accounts = Some(vec![fixture.format_address(MERCHANT)]);
    fixture.restart_indexer();
    fixture.stop_indexer().await;
    remove_journal_prefix(&fixture, b"accounts");
    fixture.config.accounts = None;
    assert_is_refused(&fixture, "that `accounts` now includes");
}

#[tokio::test(flavor = "multi_thread")]
async fn log_without_any_journal_is_refused_at_every_start() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fs::remove_file(fixture.get_path("data/log/0.jnl")).unwrap();
    (0..2).for_each(|_| assert_is_refused(&fixture, "the store is corrupt"));
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_journal_with_the_only_copy_of_an_earlier_payroll_is_refused() {
    let mut fixture = Fixture::start();
    let payroll = fixture.certify_batch(&[fixture.keys.sign_transfer(2, 0, &[(MERCHANT, 1); 100])]);
    fixture.publish_entries(0, [payroll, fixture.certify_payments([1])]).await;
    fixture.stop_indexer().await;
    flush_keyspaces(&fixture, &["metadata", "headers", "transfers"]);
    remove_journal_prefix(&fixture, b"commit_tag");
    assert_is_refused(&fixture, "lost the synced record");
}

#[tokio::test(flavor = "multi_thread")]
async fn last_commit_without_a_synced_end_is_dropped_only_by_the_operator() {
    let mut fixture = Fixture::start();
    let (path, intact, ends) = write_journal(&mut fixture).await;
    fs::remove_file(path.with_file_name("synced_end")).unwrap();
    let mut damaged = intact[..ends[2]].to_vec();
    damaged[ends[2] - 1] ^= 0x40;
    for bytes in [&damaged, &intact[..ends[2] - 20]] {
        fs::write(&path, bytes).unwrap();
        assert_is_refused(&fixture, &format!("truncate --size {} {}", ends[1], path.display()));
        assert!(fs::read(&path).unwrap() == bytes);
    }
    fs::write(&path, &intact[..ends[1]]).unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2]);
    fixture.archives[0].lock().is_rejecting = false;
    fixture.wait_for_credits(3, 0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn indexes_with_a_damaged_version_file_are_rebuilt() {
    let mut fixture = Fixture::start();
    write_journal(&mut fixture).await;
    fs::write(fixture.get_path("data/indexes/version"), "invalid").unwrap();
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2, 3]);
    fixture.stop_indexer().await;
    fs::write(fixture.get_path("data/log/version"), "invalid").unwrap();
    assert_is_refused(&fixture, "log/version is missing, incomplete or damaged");
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_lock_files_are_created() {
    let mut fixture = Fixture::start();
    write_journal(&mut fixture).await;
    for name in ["data/indexes/lock", "data/log/lock"] {
        fs::remove_file(fixture.get_path(name)).unwrap();
    }
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(None).await.0, [1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn dangling_link_to_the_indexes_is_named_in_the_error() {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fs::remove_dir_all(fixture.get_path("data/indexes")).unwrap();
    symlink(fixture.get_path("absent"), fixture.get_path("data/indexes")).unwrap();
    assert_is_refused(&fixture, "indexes is neither a directory nor a link to one");
}
