use std::{collections::BTreeMap, fs, process::Command};

use quorumpay_storage::BLOCK_SIZE;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::*;
use crate::store::{AccountCommit, AccountRecord, CommitCounter, Database, EmbeddedDatabase};

const ROW_TAG: u8 = 1;
const INDEX_TAG: u8 = 2;
const KEY_COUNT: u8 = 200;

/// The expected rows, by the second byte of their keys. Each of them also has a key in the index.
type Model = BTreeMap<u8, Vec<u8>>;

/// Commits about 50 KB of random changes, and applies them to `model`.
fn commit_random_batch(engine: &Engine, model: &mut Model, rng: &mut StdRng) {
    let mut batch = Batch::default();
    for _ in 0..70 {
        let key = rng.random_range(0..KEY_COUNT);
        if rng.random_bool(0.3) {
            batch.remove_row(&[&[ROW_TAG, key]]);
            model.remove(&key);
        } else {
            let value = vec![rng.random::<u8>(); rng.random_range(0..2000)];
            batch.insert_row(&[&[ROW_TAG, key]], &value);
            model.insert(key, value);
        }
        batch.update_index(&[&[INDEX_TAG, key]], model.contains_key(&key));
    }
    engine.commit_batch(batch).unwrap();
}

#[track_caller]
fn check_contents(engine: &Engine, model: &Model) {
    for key in 0..KEY_COUNT {
        let actual: Option<Vec<u8>> = engine.read_row(&[ROW_TAG, key]).unwrap();
        assert!(actual.as_ref() == model.get(&key), "row {key} differs");
    }
    let keys = engine.iter_index(&[INDEX_TAG], &[INDEX_TAG]).map(|key| key[1]);
    assert_eq!(Vec::from_iter(keys), Vec::from_iter(model.keys().copied()));
}

/// Opens the store in `directory`, makes enough commits for a checkpoint, and closes it.
fn run_commits(directory: &Path, model: &mut Model, rng: &mut StdRng) {
    let engine = Engine::open(directory, true).unwrap();
    check_contents(&engine, model);
    for _ in 0..6 {
        commit_random_batch(&engine, model, rng);
        check_contents(&engine, model);
    }
}

fn replace_directory(source: &Path, target: &Path) {
    fs::remove_dir_all(target).ok();
    assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
}

#[track_caller]
fn expect_refusal(directory: &Path, expected: &str) {
    let message = format!("{:#}", Engine::open(directory, false).err().unwrap());
    assert!(message.contains(RECOVERY_ADVICE) && message.contains(expected), "{message}");
}

#[test]
fn contents_survive_checkpoints_compactions_and_restarts() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(1));
    let mut model = Model::new();
    (0..7).for_each(|_| run_commits(directory.path(), &mut model, &mut rng));
    check_contents(&Engine::open(directory.path(), false).unwrap(), &model);
    let table_count = fs::read_dir(directory.path().join("shard-0/tables")).unwrap().count();
    assert!((1..=4).contains(&table_count), "shard-0 has {table_count} tables");
}

#[test]
fn replay_completes_a_checkpoint_that_has_reached_only_one_shard() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(2));
    let [store, crashed] = ["store", "crashed"].map(|name| directory.path().join(name));
    let mut model = Model::new();
    run_commits(&store, &mut model, &mut rng);
    let engine = Engine::open(&store, false).unwrap();
    engine.writer.lock().checkpoint_bytes = usize::MAX;
    (0..3).for_each(|_| commit_random_batch(&engine, &mut model, &mut rng));
    drop(engine);
    replace_directory(&store, &crashed);
    // This starts the checkpoint that is due, and the drop waits for it.
    Engine::open(&store, false).unwrap().check_health().unwrap();
    replace_directory(&store.join("shard-1"), &crashed.join("shard-1"));
    (0..2).for_each(|_| run_commits(&crashed, &mut model, &mut rng));
}

#[test]
fn outdated_misplaced_or_missing_shard_is_refused() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(3));
    let [store, old_shard] = ["store", "old-shard"].map(|name| directory.path().join(name));
    let mut model = Model::new();
    run_commits(&store, &mut model, &mut rng);
    replace_directory(&store.join("shard-2"), &old_shard);
    run_commits(&store, &mut model, &mut rng);
    replace_directory(&old_shard, &store.join("shard-2"));
    expect_refusal(&store, "shard-2 is at commit");
    replace_directory(&store.join("shard-3"), &store.join("shard-2"));
    expect_refusal(&store, "shard-2 has the data of shard-3");
    fs::remove_dir_all(store.join("shard-2")).unwrap();
    expect_refusal(&store, "shard-2 is at commit 0");
}

#[test]
fn damaged_or_missing_manifest_without_parity_is_refused_and_removes_no_table() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(6));
    let mut model = Model::new();
    (0..2).for_each(|_| run_commits(directory.path(), &mut model, &mut rng));
    fs::remove_dir_all(directory.path().join("shard-0/parity")).unwrap();
    let pointer_path = directory.path().join("shard-0/current");
    let version = u64::deserialize(&mut &fs::read(&pointer_path).unwrap()[..]).unwrap();
    let manifest_path = directory.path().join(format!("shard-0/v{version}"));
    let manifest_length = fs::read(&manifest_path).unwrap().len();
    for (path, length) in [(manifest_path, manifest_length), (pointer_path, size_of::<u64>())] {
        let intact = fs::read(&path).unwrap();
        for offset in 0..length {
            let mut damaged = intact.clone();
            damaged[offset] ^= 1;
            fs::write(&path, damaged).unwrap();
            expect_refusal(directory.path(), "the manifest of shard-0");
        }
        fs::remove_file(&path).unwrap();
        expect_refusal(directory.path(), "the manifest of shard-0");
        fs::write(&path, intact).unwrap();
    }
    run_commits(directory.path(), &mut model, &mut rng);
}

#[test]
fn damaged_last_commit_is_refused() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(4));
    let engine = Engine::open(directory.path(), true).unwrap();
    commit_random_batch(&engine, &mut Model::new(), &mut rng);
    let segment_name = engine.writer.lock().log.get_allocator().list_required_files().pop();
    drop(engine);
    let path = directory.path().join(segment_name.unwrap());
    let mut bytes = fs::read(&path).unwrap();
    bytes[10_000..30_000].fill(0xa5);
    fs::write(path, bytes).unwrap();
    expect_refusal(directory.path(), "is corrupt");
}

#[test]
fn failed_checkpoint_stops_commits_and_loses_none() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(5));
    let (engine, mut model) = (Engine::open(directory.path(), true).unwrap(), Model::new());
    let [tables, moved] = ["shard-3/tables", "moved"].map(|name| directory.path().join(name));
    fs::rename(&tables, &moved).unwrap();
    while engine.contents.memory.read().memtable.byte_count < MIN_CHECKPOINT_BYTES {
        commit_random_batch(&engine, &mut model, &mut rng);
    }
    while engine.check_health().is_ok() {
        assert!(engine.writer.lock().checkpoint.is_some(), "the checkpoint has succeeded");
        thread::yield_now();
    }
    let message = engine.commit_batch(Batch::default()).unwrap_err().to_string();
    assert!(message.contains("a checkpoint has failed"), "{message}");
    check_contents(&engine, &model);
    drop(engine);
    fs::rename(moved, tables).unwrap();
    run_commits(directory.path(), &mut model, &mut rng);
}

/// Flips one bit in each table of a shard.
fn damage_tables(directory: &Path) {
    for entry in fs::read_dir(directory.join("shard-1/tables")).unwrap() {
        let path = entry.unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        let index = bytes.len() / 2;
        bytes[index] ^= 1;
        fs::write(path, bytes).unwrap();
    }
}

#[test]
fn missing_watermark_and_damaged_table_without_parity_call_for_a_backup() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(7));
    run_commits(directory.path(), &mut Model::new(), &mut rng);
    damage_tables(directory.path());
    fs::remove_dir_all(directory.path().join("shard-1/parity")).unwrap();
    let engine = Engine::open(directory.path(), false).unwrap();
    let mut errors =
        (0..KEY_COUNT).flat_map(|key| engine.contents.tables.read_row(&[ROW_TAG, key]).err());
    assert_eq!(errors.next().unwrap().to_string(), RECOVERY_ADVICE);
    drop(engine);
    fs::remove_file(directory.path().join(WATERMARK_NAME)).unwrap();
    expect_refusal(directory.path(), "watermark is missing");
}

#[test]
fn hung_writer_fails_the_renewal_and_the_creation_of_accounts() {
    let directory = TempDir::new().unwrap();
    let database = EmbeddedDatabase::open(directory.path(), true).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let records = database.directory.records.read();
    let _writer = records.as_ref().unwrap().engine.writer.lock();
    let calls = async {
        tokio::join!(database.verify_counters(Vec::new()), database.create_accounts(Vec::new()))
    };
    let (renewal, creation) = runtime.block_on(calls);
    assert!(renewal.is_err() && creation.is_err());
}

#[tokio::test]
async fn store_is_reopened_after_a_failed_write_and_refuses_an_outdated_version() {
    let directory = TempDir::new().unwrap();
    let database = EmbeddedDatabase::open(directory.path(), true).unwrap();
    let build_record = |version| {
        let (name, address, state) = ("alice".into(), String::new(), Vec::new());
        AccountRecord { name, address, version, next_sequence: 0, is_active: false, state }
    };
    let commit_version = async |version| {
        let (account, entries, payments, votes) =
            (build_record(version), Vec::new(), Vec::new(), Vec::new());
        let commit =
            AccountCommit { account, was_active: false, rollback_id: 0, entries, payments, votes };
        let result =
            database.commit_accounts(vec![commit], CommitCounter { id: 0, value: 0 }).await;
        result.ok().map(|result| result.are_applied[0])
    };
    database.create_accounts(vec![build_record(0)]).await.unwrap();
    assert_eq!(commit_version(1).await, Some(true));
    let fail_write =
        |store: &crate::store::embedded::Records| store.engine.run_write(|_| bail!("no space"));
    database.directory.access_records(fail_write).unwrap_err();
    assert_eq!(commit_version(2).await, None);
    database.verify_counters(Vec::new()).await.unwrap();
    assert_eq!((commit_version(1).await, commit_version(2).await), (Some(false), Some(true)));
}

#[test]
fn damaged_table_is_repaired_by_a_read_and_by_a_compaction() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(7));
    let mut model = Model::new();
    run_commits(directory.path(), &mut model, &mut rng);
    damage_tables(directory.path());
    let engine = Engine::open(directory.path(), false).unwrap();
    assert!((0..KEY_COUNT).all(|key| engine.contents.tables.read_row(&[ROW_TAG, key]).is_ok()));
    check_contents(&engine, &model);
    drop(engine);
    damage_tables(directory.path());
    // Nothing reads a row before the tables are compacted.
    for _ in 0..7 {
        let engine = Engine::open(directory.path(), false).unwrap();
        (0..6).for_each(|_| commit_random_batch(&engine, &mut model, &mut rng));
        engine
            .writer
            .lock()
            .checkpoint
            .take()
            .into_iter()
            .for_each(|each| each.join().unwrap().unwrap());
    }
    check_contents(&Engine::open(directory.path(), false).unwrap(), &model);
}

#[test]
fn any_one_block_of_a_shard_is_repaired() {
    let (directory, mut rng) = (TempDir::new().unwrap(), StdRng::seed_from_u64(8));
    let [store, copy] = ["store", "copy"].map(|name| directory.path().join(name));
    let mut model = Model::new();
    (0..2).for_each(|_| run_commits(&store, &mut model, &mut rng));
    // An opening deletes the earlier manifests.
    drop(Engine::open(&store, false).unwrap());
    let shard = store.join("shard-2");
    replace_directory(&shard, &copy);
    let entries =
        ["", "tables"].into_iter().flat_map(|name| fs::read_dir(shard.join(name)).unwrap());
    for path in
        Vec::from_iter(entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file()))
    {
        let intact = fs::read(&path).unwrap();
        for index in 0..intact.len().div_ceil(BLOCK_SIZE) {
            let mut damaged = intact.clone();
            rng.fill(damaged.chunks_mut(BLOCK_SIZE).nth(index).unwrap());
            fs::write(&path, damaged).unwrap();
            check_contents(&Engine::open(&store, false).unwrap(), &model);
            replace_directory(&copy, &shard);
        }
    }
}
