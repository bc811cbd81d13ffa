//! The conversion of stores of format versions 3 and 4, whole and with damage that their database would hide.

use std::{
    fs,
    path::{Path, PathBuf},
};

use flate2::read::GzDecoder;
use itertools::Itertools;
use quorumpay_protocol::recovery::ArchiveCursor;
use serde_json::json;

use crate::support::{Fixture, MERCHANT};

/// Of account 1's payments to the merchant, three are missing and two have expired. Then accounts 11, 12 and
/// 13 have paid it in one commit each.
const STORE_V4: &[u8] = include_bytes!("../fixtures/store-v4.tar.gz");
/// The merchant's cursors: of its feed before and after the payment of 11, and of its history after that of 13.
const CURSORS: [&str; 3] = [
    "01000000000000000000000000000000000200000000000000da95e61c8d5be50b",
    "01030000000000000001000002000000000300000000000000cafaa1c9f3979b70",
    "010500000000000000000200000000000000000000000300000000703625a1120f5371",
];

/// Of release 0.3.0. The payments of accounts 1 and 2 to the merchant have expired. Then account 3 has paid it,
/// and account 1 the amounts 101 to 140 in one transfer.
const STORE_V3: &[u8] = include_bytes!("../fixtures/store-v3.tar.gz");
/// The merchant's cursors: of its feed after 0, 2 and 3 payments, and of its history after 39 entries.
const CURSORS_V3: [&str; 4] = [
    "010000000000000000000000000000000000000000000000007458ad18e8937688",
    "010100000000000000011000000000000002000000000000008e41e2331918a8e2",
    "0102000000000000000110000100000000030000000000000047aceadcc5333efc",
    "01030000000000000000010000000200000000ac6ac9b3a0dd999b",
];

fn replace_store(fixture: &Fixture, archive: &[u8]) {
    fs::remove_dir_all(&fixture.config.data_directory).unwrap();
    tar::Archive::new(GzDecoder::new(archive)).unpack(&fixture.config.data_directory).unwrap();
}

/// Replaces the store of the stopped indexer. Returns the journal, its contents, and the offset after each of
/// the last three commits of records.
fn unpack_store(fixture: &Fixture) -> (PathBuf, Vec<u8>, Vec<usize>) {
    replace_store(fixture, STORE_V4);
    let path = fixture.get_path("data/log/0.jnl");
    let bytes = fs::read(&path).unwrap();
    let find_end = |start: usize, part: &[u8]| {
        start
            + bytes[start..].windows(part.len()).position(|bytes| bytes == part).unwrap()
            + part.len()
    };
    let find_commit_end =
        |sender| find_end(find_end(0, &fixture.certify_payments([sender]).0.0), b"FJL\x03");
    let ends = [11, 12, 13].map(find_commit_end).into();
    (path, bytes, ends)
}

fn find_commit_start(journal: &[u8], end: usize) -> usize {
    journal[..end - 1].windows(4).rposition(|bytes| bytes == b"FJL\x03").unwrap() + 4
}

async fn start_stopped() -> Fixture {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture
}

fn assert_is_refused(fixture: &Fixture, expected: &str) {
    let message =
        format!("{:#}", fixture.initialize_store(true).expect_err("the store is refused"));
    assert!(message.contains(expected), "{message}");
}

async fn read_converted_feed(fixture: &mut Fixture) -> Vec<u64> {
    fixture.initialize_store(true).unwrap();
    fixture.restart_indexer();
    let amounts = fixture.read_feed(None).await.0;
    fixture.stop_indexer().await;
    amounts
}

#[tokio::test(flavor = "multi_thread")]
async fn store_keeps_its_gaps_and_cursors_and_an_interrupted_conversion_is_repeated() {
    let mut fixture = start_stopped().await;
    unpack_store(&fixture);
    assert_eq!(read_converted_feed(&mut fixture).await, [11, 12, 13]);
    // Both formats are there before `version` is replaced.
    tar::Archive::new(GzDecoder::new(STORE_V4)).unpack(&fixture.config.data_directory).unwrap();
    crate::damage::assert_is_refused(&fixture, "init --adopt");
    fixture.initialize_store(true).unwrap();
    assert!(
        !fixture.get_path("data/log/0.jnl").exists()
            && !fixture.get_path("data/indexes/keyspaces").exists()
    );
    assert!(fjall::Database::builder(fixture.get_path("data/log")).open().is_err());
    fixture.restart_indexer();
    assert_eq!(fixture.read_feed(Some(CURSORS[0])).await.0, [11, 12, 13]);
    assert_eq!(fixture.read_feed(Some(CURSORS[1])).await.0, [12, 13]);
    let history = fixture.get_route(MERCHANT, &format!("history?cursor={}", CURSORS[2])).await.1;
    assert_eq!(history["entries"].as_array().unwrap().len(), 2);
    let gap = fixture.get_route(MERCHANT, "counts").await.1["gap"].take();
    assert_eq!(
        [&gap["expired_credit_count"], &gap["missing_credit_count"]],
        [&json!("2"), &json!("3")]
    );
    // The missing payments are indexed, and the expired ones are not.
    fixture.append_payments(0..5);
    fixture.wait_for_credits(8, 0).await;
    assert_eq!(fixture.read_feed(None).await.0, [11, 12, 13, 1, 2, 3]);
}

#[tokio::test(flavor = "multi_thread")]
async fn store_of_version_3_keeps_its_gaps_cursors_and_payrolls() {
    let mut fixture = start_stopped().await;
    replace_store(&fixture, STORE_V3);
    let expected = [3].into_iter().chain(101..=140).collect_vec();
    assert_eq!(read_converted_feed(&mut fixture).await, expected);
    fixture.restart_indexer();
    assert_eq!(fixture.get_route(MERCHANT, &format!("feed?cursor={}", CURSORS_V3[0])).await.0, 410);
    assert_eq!(fixture.read_feed(Some(CURSORS_V3[1])).await.0, expected);
    assert_eq!(fixture.read_feed(Some(CURSORS_V3[2])).await.0, expected[1..]);
    let (client, address) = (fixture.create_client(), fixture.format_address(MERCHANT));
    let history = client.read_history(&address, Some(CURSORS_V3[3]), 100).await.unwrap();
    itertools::assert_equal(history.entries.iter().map(|entry| entry.payment.amount.0.0), [101, 3]);
    // Only the payment of account 4 is new.
    fixture.publish_entries(1, [fixture.certify_payments(1..=4)]).await;
    let (amounts, page) = fixture.read_feed(Some(CURSORS_V3[2])).await;
    assert_eq!((&amounts[40..], page.credit_count.0), (&[4][..], 44));
}

#[tokio::test(flavor = "multi_thread")]
async fn store_that_has_lost_the_outputs_of_a_payroll_is_refused() {
    let fixture = start_stopped().await;
    replace_store(&fixture, STORE_V3);
    // As after the loss of the oldest journal, if only the other keyspaces were in tables.
    let database = fjall::Database::builder(fixture.get_path("data/log")).open().unwrap();
    let outputs = database.keyspace("outputs", Default::default).unwrap();
    outputs.remove(outputs.last_key_value().unwrap().key().unwrap()).unwrap();
    drop((outputs, database));
    (0..2).for_each(|_| assert_is_refused(&fixture, "lost the synced record 2"));
}

#[tokio::test(flavor = "multi_thread")]
async fn unsynced_commit_with_intact_framing_and_torn_contents_is_dropped() {
    let mut fixture = start_stopped().await;
    let (path, intact, ends) = unpack_store(&fixture);
    // A source's cursor can have the same chain hash as the log.
    let bytes = fs::read(path.with_file_name("synced_end")).unwrap();
    let end: ArchiveCursor =
        quorumpay_storage::decode_envelope(*b"QPIE", "synced_end", &bytes).unwrap();
    let first = &intact[..intact.windows(4).position(|bytes| bytes == b"FJL\x03").unwrap() + 4];
    let mut torn = first.to_vec();
    torn[first.len() - 23..first.len() - 13].fill(0);
    fs::write(&path, [&intact[..ends[2]], &torn, &end.chain.0, first].concat()).unwrap();
    assert_eq!(read_converted_feed(&mut fixture).await, [11, 12, 13]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_version_file_is_refused_in_the_log_and_ignored_in_the_indexes() {
    let mut fixture = start_stopped().await;
    unpack_store(&fixture);
    fs::write(fixture.get_path("data/log/version"), "invalid").unwrap();
    assert_is_refused(&fixture, "log/version is missing, incomplete or damaged");
    unpack_store(&fixture);
    fs::write(fixture.get_path("data/indexes/version"), "invalid").unwrap();
    assert_eq!(read_converted_feed(&mut fixture).await, [11, 12, 13]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_synced_commit_is_refused_and_nothing_is_cut() {
    let mut fixture = start_stopped().await;
    let (path, intact, ends) = unpack_store(&fixture);
    // Trailers, an end tag, a start tag, an item's tag, the high byte of a key's length, a value, and a
    // sequence number.
    let offsets = [
        ends[0] - 1,
        ends[2] - 1,
        ends[2] - 13,
        ends[1],
        ends[1] + 13,
        ends[1] + 25,
        ends[2] - 20,
        ends[0] + 12,
    ];
    for offset in offsets {
        let mut damaged = intact.clone();
        damaged[offset] ^= 0x40;
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, "0.jnl is damaged");
        assert!(fs::read(&path).unwrap() == damaged, "offset {offset}");
    }
    // The database reserves this bit of the last commit's sequence number.
    let mut damaged = intact[..ends[2]].to_vec();
    let start = find_commit_start(&intact, ends[2]);
    damaged[start + 12] ^= 0x80;
    fs::write(&path, &damaged).unwrap();
    assert_is_refused(&fixture, "0.jnl is damaged");
    fs::write(&path, &intact[..ends[1]]).unwrap();
    assert_is_refused(&fixture, "lost the synced record 4");

    // A write that a power loss has torn follows the last synced commit.
    fs::write(&path, [&intact[..ends[2]], &intact[..40], &[0; 512]].concat()).unwrap();
    assert_eq!(read_converted_feed(&mut fixture).await, [11, 12, 13]);
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_without_a_synced_end_is_refused_and_only_the_operator_drops_the_last_commit() {
    let mut fixture = start_stopped().await;
    let (path, intact, ends) = unpack_store(&fixture);
    fs::remove_file(path.with_file_name("synced_end")).unwrap();
    let start = find_commit_start(&intact, ends[2]);
    let command = format!("truncate --size {start} {}", path.display());
    for (offset, expected) in [
        (ends[0] - 1, "0.jnl is damaged"),
        (ends[0], "0.jnl is damaged"),
        (ends[1] - 1, "0.jnl is damaged"),
        (ends[2] - 1, &command),
    ] {
        let mut damaged = intact[..ends[2]].to_vec();
        damaged[offset] ^= 0x40;
        fs::write(&path, &damaged).unwrap();
        assert_is_refused(&fixture, expected);
        assert!(fs::read(&path).unwrap() == damaged, "offset {offset}");
    }
    fs::write(&path, &intact[..ends[2] - 20]).unwrap();
    assert_is_refused(&fixture, &command);
    // The last commit of a sealed journal was synced.
    fs::write(path.with_file_name("1.jnl"), []).unwrap();
    assert_is_refused(&fixture, "0.jnl is damaged");
    fs::remove_file(path.with_file_name("1.jnl")).unwrap();
    fs::write(&path, &intact[..start]).unwrap();
    assert_eq!(read_converted_feed(&mut fixture).await, [11, 12]);
}

#[tokio::test(flavor = "multi_thread")]
async fn sealed_journal_that_is_short_empty_or_missing_is_refused() {
    let fixture = start_stopped().await;
    let (path, intact, ends) = unpack_store(&fixture);
    fs::write(path.with_file_name("1.jnl"), &intact[ends[1]..]).unwrap();
    for (length, expected) in [(ends[0], "lost the synced record 3"), (0, "0.jnl is damaged")] {
        fs::write(&path, &intact[..length]).unwrap();
        assert_is_refused(&fixture, expected);
    }
    for name in ["0.jnl", "1.jnl"] {
        fs::remove_file(path.with_file_name(name)).unwrap();
        (0..2).for_each(|_| assert_is_refused(&fixture, "the store is corrupt"));
    }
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
async fn damaged_keyspace_is_refused_in_the_log_and_ignored_in_the_indexes() {
    let mut fixture = start_stopped().await;
    for (damage_keyspace, number) in KEYSPACE_FAULTS.into_iter().cartesian_product([0, 1, 6]) {
        unpack_store(&fixture);
        damage_keyspace(&fixture.get_path(&format!("data/log/keyspaces/{number}")));
        assert_is_refused(&fixture, "the store is corrupt");
        // As in a store of an earlier release.
        fs::remove_file(fixture.get_path("data/log/synced_end")).unwrap();
        (0..2).for_each(|_| assert_is_refused(&fixture, "the store is corrupt"));
    }
    unpack_store(&fixture);
    KEYSPACE_FAULTS[0](&fixture.get_path("data/indexes/keyspaces/1"));
    fs::remove_file(fixture.get_path("data/log/lock")).unwrap();
    assert_eq!(read_converted_feed(&mut fixture).await, [11, 12, 13]);
}
