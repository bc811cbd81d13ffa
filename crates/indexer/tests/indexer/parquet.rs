//! Parquet locations with files of interrupted writes, or of another indexer.

use std::{fs, path::Path};

use parquet::{
    file::reader::SerializedFileReader,
    record::{Row, RowAccessor},
};
use quorumpay_protocol::recovery::ArchiveCursor;
use quorumpay_storage::{decode_envelope, encode_envelope};

use crate::support::{Fixture, wait_for_value};

/// Returns the rows in every file of every partition in `directory`, sorted by amount.
pub fn read_rows(directory: &Path) -> Vec<Row> {
    let list_paths = |path: &Path| fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let mut rows = Vec::new();
    for path in
        list_paths(directory).filter(|path| path.is_dir()).flat_map(|path| list_paths(&path))
    {
        // The indexer may just have removed a staged file.
        let Ok(file) = fs::File::open(path) else { continue };
        rows.extend(SerializedFileReader::new(file).unwrap().into_iter().map(Result::unwrap));
    }
    rows.sort_by_key(get_amount);
    rows
}

pub fn get_amount(row: &Row) -> u64 {
    u64::from_be_bytes(*row.get_decimal(3).unwrap().data().last_chunk().unwrap())
}

/// Returns a stopped indexer that writes to the directory `parquet`.
pub async fn configure_parquet() -> Fixture {
    let mut fixture = Fixture::start();
    fixture.stop_indexer().await;
    fixture.config.parquet = Some(fixture.build_store_config("parquet"));
    fixture.config.parquet_interval_s = 1.try_into().ok();
    fixture
}

/// Runs the indexer until the files have each of the payments before `sequences.end` once.
async fn write_payments(fixture: &mut Fixture, sequences: std::ops::Range<u64>) {
    fixture.append_payments(sequences.clone());
    fixture.restart_indexer();
    wait_for_value(Vec::from_iter(1..=sequences.end), async || {
        read_rows(&fixture.get_path("parquet")).iter().map(get_amount).collect()
    })
    .await;
    fixture.stop_indexer().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn staged_file_of_an_interrupted_write_is_removed() {
    let mut fixture = configure_parquet().await;
    write_payments(&mut fixture, 0..1).await;
    let path = fixture.get_path(&format!("parquet/date=1970-01-01/{:020}.parquet", 0));
    fs::copy(&path, path.with_extension("parquet#1")).unwrap();
    write_payments(&mut fixture, 1..2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_location_after_a_restart_gets_files_only_after_an_adoption() {
    let mut fixture = configure_parquet().await;
    write_payments(&mut fixture, 0..1).await;
    // The second run ends after the first has stored that the location has files.
    write_payments(&mut fixture, 1..2).await;
    fixture.swap_volume("parquet");
    fixture.config.retention_s = 1.try_into().ok();
    fixture.append_payments(2..3);
    fixture.restart_indexer();
    fixture.wait_for_credits(3, 0).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert!(!fixture.get_path("parquet/_progress").exists());
    fixture.stop_indexer().await;
    fixture.initialize_store(true).unwrap();
    write_payments(&mut fixture, 3..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_write_of_an_old_progress_repeats_no_row() {
    let mut fixture = configure_parquet().await;
    write_payments(&mut fixture, 0..1).await;
    let progress = fs::read(fixture.get_path("parquet/_progress")).unwrap();
    write_payments(&mut fixture, 1..2).await;
    write_payments(&mut fixture, 2..3).await;
    fs::write(fixture.get_path("parquet/_progress"), progress).unwrap();
    write_payments(&mut fixture, 3..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_progress_of_a_longer_range_repeats_no_row() {
    let mut fixture = configure_parquet().await;
    for sequence in 0..3 {
        write_payments(&mut fixture, sequence..sequence + 1).await;
    }
    let path = fixture.get_path("parquet/_progress");
    let (_, end): (u64, ArchiveCursor) =
        decode_envelope(*b"QPPQ", "_progress", &fs::read(&path).unwrap()).unwrap();
    fs::write(path, encode_envelope(*b"QPPQ", &(1_u64, end))).unwrap();
    write_payments(&mut fixture, 3..4).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_write_of_a_file_loses_no_row() {
    let mut fixture = configure_parquet().await;
    let [progress_path, file_path] = ["_progress", "date=1970-01-01/00000000000000000001.parquet"]
        .map(|name| fixture.get_path(&format!("parquet/{name}")));
    write_payments(&mut fixture, 0..1).await;
    let (_, end): (u64, ArchiveCursor) =
        decode_envelope(*b"QPPQ", "_progress", &fs::read(&progress_path).unwrap()).unwrap();
    write_payments(&mut fixture, 1..2).await;
    // The store shows no write of the second range until the indexer has written another.
    let delayed_file = fs::read(&file_path).unwrap();
    fs::remove_file(&file_path).unwrap();
    fs::write(progress_path, encode_envelope(*b"QPPQ", &(1_u64, end))).unwrap();
    fixture.config.parquet.take();
    fixture.append_payments(2..3);
    fixture.restart_indexer();
    fixture.wait_for_credits(3, 0).await;
    fixture.stop_indexer().await;
    fixture.config.parquet = Some(fixture.build_store_config("parquet"));
    write_payments(&mut fixture, 3..4).await;
    fs::write(file_path, delayed_file).unwrap();
    write_payments(&mut fixture, 4..5).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn delayed_progress_whose_records_have_expired_is_replaced_unless_a_file_is_missing() {
    let mut fixture = configure_parquet().await;
    let [progress_path, file_path] = ["_progress", "date=1970-01-01/00000000000000000001.parquet"]
        .map(|name| fixture.get_path(&format!("parquet/{name}")));
    write_payments(&mut fixture, 0..1).await;
    let progress = fs::read(&progress_path).unwrap();
    write_payments(&mut fixture, 1..2).await;
    fixture.restart_indexer();
    fixture.expire_payments().await;
    fixture.stop_indexer().await;
    fs::write(&progress_path, &progress).unwrap();
    let file = fs::read(&file_path).unwrap();
    fs::remove_file(&file_path).unwrap();
    fixture.append_payments(2..3);
    fixture.restart_indexer();
    fixture.wait_for_credits(3, 0).await;
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    fixture.stop_indexer().await;
    assert_eq!(fs::read(progress_path).unwrap(), progress);
    fs::write(file_path, file).unwrap();
    write_payments(&mut fixture, 3..4).await;
}
