//! Measures durable appends by concurrent writers, each with its own log, on one file system.
//!
//! Usage: `log-libraries DIRECTORY WRITER_COUNT COMMITS_PER_SECOND [CANDIDATE...]`
//!
//! Each writer commits 64 KiB of random bytes at the given rate, and declares all earlier commits
//! obsolete after every 8 MiB, as a snapshot does. The first 16 MiB are warm-up. CPU time is that
//! of the whole process. Written bytes are those of the whole device, so it must be otherwise idle.

mod libraries;
mod product;

use std::ops::Range;
use std::path::Path;
use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::fs::{major, minor};
use rustix::time::{ClockId, clock_gettime};

const PAYLOAD_SIZE: usize = 64 << 10;
const COMMITS_PER_TRUNCATION: u64 = 128;
const WARM_UP_COMMIT_COUNT: u64 = 2 * COMMITS_PER_TRUNCATION;
const MEASURED_COMMIT_COUNT: u64 = 3 * COMMITS_PER_TRUNCATION;

const CANDIDATES: [&str; 10] = [
    "product",
    "buffered",
    "dsync",
    "zero-fill",
    "growing",
    "no-watermark",
    "okaywal",
    "raft-engine",
    "fjall",
    "redb",
];

trait Candidate: Send {
    /// Makes `payload` durable as commit `number`.
    fn commit(&mut self, number: u64, payload: &[u8]) -> Result<()>;
    /// Releases the commits in `numbers`. This is not part of the commit latency.
    fn truncate(&mut self, numbers: Range<u64>) -> Result<()>;
}

fn open_candidate(name: &str, directory: &Path) -> Result<Box<dyn Candidate>> {
    Ok(match name {
        "okaywal" => Box::new(libraries::open_okaywal(directory)?),
        "raft-engine" => Box::new(libraries::open_raft_engine(directory)?),
        "fjall" => Box::new(libraries::open_fjall(directory)?),
        "redb" => Box::new(redb::Database::create(directory.join("log"))?),
        _ if CANDIDATES.contains(&name) => Box::new(product::open_variant(name, directory)?),
        _ => bail!("unknown candidate {name}, expected one of {CANDIDATES:?}"),
    })
}

/// Returns the latency of each commit.
fn run_commits(
    log: &mut dyn Candidate,
    numbers: Range<u64>,
    interval: Duration,
) -> Result<Vec<Duration>> {
    let mut payload = vec![0; PAYLOAD_SIZE];
    rand::fill(&mut payload[..]);
    let mut deadline = Instant::now() + interval.mul_f64(rand::random());
    let mut latencies = Vec::new();
    for number in numbers {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
        deadline += interval;
        let start = Instant::now();
        log.commit(number, &payload)?;
        latencies.push(start.elapsed());
        if (number + 1) % COMMITS_PER_TRUNCATION == 0 {
            log.truncate(number + 1 - COMMITS_PER_TRUNCATION..number + 1)?;
        }
    }
    Ok(latencies)
}

fn run_writers(
    logs: &mut [Box<dyn Candidate>],
    numbers: Range<u64>,
    interval: Duration,
) -> Result<Vec<Duration>> {
    let barrier = Barrier::new(logs.len());
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for log in logs {
            threads.push(scope.spawn(|| {
                barrier.wait();
                run_commits(&mut **log, numbers.clone(), interval)
            }));
        }
        let results = threads.into_iter().map(|thread| thread.join().expect("a writer panicked"));
        Ok(results.collect::<Result<Vec<_>>>()?.concat())
    })
}

/// Returns the process's CPU time and the bytes written to the device that holds `directory`.
fn read_usage(directory: &Path) -> Result<(Duration, u64)> {
    let device = rustix::fs::stat(directory)?.st_dev;
    let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    let counters = std::fs::read_to_string(path)?;
    let sector_count: u64 =
        counters.split_whitespace().nth(6).context("no sector count")?.parse()?;
    Ok((clock_gettime(ClockId::ProcessCPUTime).try_into()?, sector_count * 512))
}

fn measure_candidate(
    name: &str,
    parent: &Path,
    writer_count: usize,
    interval: Duration,
) -> Result<()> {
    let directories = (0..writer_count).map(|_| tempfile::tempdir_in(parent));
    let directories = directories.collect::<Result<Vec<_>, _>>()?;
    let logs = directories.iter().map(|directory| open_candidate(name, directory.path()));
    let mut logs = logs.collect::<Result<Vec<_>>>()?;
    run_writers(&mut logs, 0..WARM_UP_COMMIT_COUNT, interval)?;

    let (start, (start_cpu_time, start_bytes)) = (Instant::now(), read_usage(parent)?);
    let numbers = WARM_UP_COMMIT_COUNT..WARM_UP_COMMIT_COUNT + MEASURED_COMMIT_COUNT;
    let mut latencies = run_writers(&mut logs, numbers, interval)?;
    let (elapsed, (cpu_time, bytes)) = (start.elapsed(), read_usage(parent)?);

    latencies.sort_unstable();
    let count = latencies.len();
    let get_quantile_ms = |q: f64| latencies[(count as f64 * q) as usize].as_secs_f64() * 1e3;
    println!(
        "{name:13}{:7.0}{:7.2}{:7.2}{:8.2}{:7}{:6.2}",
        count as f64 / elapsed.as_secs_f64(),
        get_quantile_ms(0.5),
        get_quantile_ms(0.99),
        get_quantile_ms(0.999),
        (cpu_time - start_cpu_time).as_micros() / count as u128,
        (bytes - start_bytes) as f64 / (count * PAYLOAD_SIZE) as f64,
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [directory, writer_count, rate, names @ ..] = &arguments[..] else {
        bail!("usage: log-libraries DIRECTORY WRITER_COUNT COMMITS_PER_SECOND [CANDIDATE...]");
    };
    let interval = Duration::from_secs(1) / rate.parse::<std::num::NonZeroU32>()?.get();
    println!("candidate  commits/s p50 ms p99 ms p999 ms CPU us bytes/byte");
    for name in
        CANDIDATES.iter().filter(|&name| names.is_empty() || names.iter().any(|n| n == name))
    {
        measure_candidate(name, directory.as_ref(), writer_count.parse()?, interval)?;
    }
    Ok(())
}
