//! Inserts three random 24-byte keys per transfer, in commits of 50 ms of the peak rate, from one
//! thread. `journal/indexer.md` has the results. Run it with `cargo run --release`.

use std::{
    collections::BTreeMap,
    mem,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::Result;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode};

const TABLE_NAMES: [&str; 3] = ["ids", "debits", "credits"];
const COMMIT_LENGTH: usize = 10_000;
const BUFFER_LENGTH: usize = 1 << 20;
const MAX_TRANSFER_COUNT: usize = 4_200_000;
const MAX_DURATION: Duration = Duration::from_secs(20);

type Key = [u8; 24];

fn main() -> Result<()> {
    for measure in [measure_redb, measure_fjall_batches, measure_fjall_ingestion] {
        measure(tempfile::tempdir()?.path())?;
    }
    Ok(())
}

fn generate_keys() -> impl Iterator<Item = Key> {
    (0..COMMIT_LENGTH).map(|_| rand::random())
}

fn time_commits(name: &str, mut commit: impl FnMut() -> Result<()>) -> Result<()> {
    let (start, mut transfer_count) = (Instant::now(), 0);
    while transfer_count < MAX_TRANSFER_COUNT && start.elapsed() < MAX_DURATION {
        commit()?;
        transfer_count += COMMIT_LENGTH;
    }
    let rate = transfer_count as f64 / start.elapsed().as_secs_f64();
    println!("{name}: {rate:.0} transfers/s over {transfer_count} transfers");
    Ok(())
}

fn measure_redb(directory: &Path) -> Result<()> {
    let database = redb::Database::create(directory.join("store"))?;
    time_commits("redb", || {
        let transaction = database.begin_write()?;
        for name in TABLE_NAMES {
            let mut table = transaction.open_table(redb::TableDefinition::<Key, u64>::new(name))?;
            generate_keys().try_for_each(|key| table.insert(key, 0).map(drop))?;
        }
        Ok(transaction.commit()?)
    })
}

fn open_fjall(directory: &Path) -> Result<(Database, Vec<Keyspace>)> {
    let database = Database::builder(directory).open()?;
    let keyspaces = TABLE_NAMES.map(|name| database.keyspace(name, KeyspaceCreateOptions::default));
    Ok((database, keyspaces.into_iter().collect::<Result<_, _>>()?))
}

fn measure_fjall_batches(directory: &Path) -> Result<()> {
    let (database, keyspaces) = open_fjall(directory)?;
    time_commits("fjall, write batches", || {
        let mut batch = database.batch().durability(Some(PersistMode::SyncData));
        for keyspace in &keyspaces {
            generate_keys().for_each(|key| batch.insert(keyspace, key, [0; 8]));
        }
        Ok(batch.commit()?)
    })
}

/// Each commit syncs one small write, which stands for the record log. Unlike the product, it also
/// flushes on the committing thread.
fn measure_fjall_ingestion(directory: &Path) -> Result<()> {
    let (database, keyspaces) = open_fjall(directory)?;
    let log = database.keyspace("log", KeyspaceCreateOptions::default)?;
    let mut buffers = TABLE_NAMES.map(|_| BTreeMap::<Key, [u8; 8]>::new());
    time_commits("fjall, sorted runs", || {
        log.insert("end", [0; 8])?;
        database.persist(PersistMode::SyncData)?;
        for (buffer, keyspace) in buffers.iter_mut().zip(&keyspaces) {
            buffer.extend(generate_keys().map(|key| (key, [0; 8])));
            if buffer.len() >= BUFFER_LENGTH {
                let mut ingestion = keyspace.start_ingestion()?;
                mem::take(buffer)
                    .into_iter()
                    .try_for_each(|(key, value)| ingestion.write(key, value))?;
                ingestion.finish()?;
            }
        }
        Ok(())
    })
}
