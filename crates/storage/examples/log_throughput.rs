//! Measures sequential throughput in a temporary directory under the path in the first argument.
//! Reads start with a cold page cache.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use quorumpay_storage::*;

const CHUNK_SIZE: usize = 64 << 10;
const CHUNK_COUNT: usize = 8192;

fn measure_step(label: &str, step: impl FnOnce() -> Result<usize>) -> Result<()> {
    let start = Instant::now();
    let byte_count = step()?;
    println!("{label}: {:.0} MB/s", byte_count as f64 / 1e6 / start.elapsed().as_secs_f64());
    Ok(())
}

fn evict_page_cache(directory: &Path) -> std::io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let file = std::fs::File::open(entry?.path())?;
        rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)?;
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let directory = tempfile::tempdir_in(std::env::args().nth(1).ok_or("expected a directory")?)?;
    let disk: Arc<dyn Disk> = Arc::new(OsDisk::open(directory.path())?);
    let disks = LogDisks { data: disk.clone(), watermark: disk.clone() };
    let mut chunk = vec![0; CHUNK_SIZE];
    rand::fill(&mut chunk[..]);

    let mut log = Log::create(&disks, LogConfig::default(), rand::random())?;
    measure_step("snapshot write", || {
        let mut writer = SnapshotWriter::create(&log.get_allocator(), log.get_position())?;
        (0..CHUNK_COUNT).try_for_each(|_| writer.append(&chunk))?;
        writer.finish().map(|()| CHUNK_COUNT * CHUNK_SIZE)
    })?;
    for _ in 0..CHUNK_COUNT {
        log.commit(&chunk, Uncommitted::new(()))?;
    }
    measure_step("archive append, flush and write-back", || {
        let mut archive = Archive::open(disk, "records", 0)?;
        for _ in 0..CHUNK_COUNT {
            archive.append([0; 32], [0; 32], &chunk)?;
            archive.flush()?;
            archive.get_reader().write_back()?;
        }
        Ok(CHUNK_COUNT * CHUNK_SIZE)
    })?;

    evict_page_cache(directory.path())?;
    let (snapshot, mut replay) = Log::open(&disks, LogConfig::default(), rand::random())?;
    let mut snapshot = snapshot.ok_or("expected a snapshot")?;
    measure_step("snapshot read", || {
        std::iter::from_fn(|| snapshot.read_chunk().map(|c| c.map(<[u8]>::len)).transpose()).sum()
    })?;
    measure_step("log replay", || {
        std::iter::from_fn(|| replay.read_payload().map(|p| p.map(<[u8]>::len)).transpose()).sum()
    })?;
    Ok(())
}
