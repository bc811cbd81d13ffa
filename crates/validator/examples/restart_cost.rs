//! Measures the time and the memory in which one validator loads its state.
//!
//! `cargo run --release -p quorumpay-validator --example restart_cost -- DIRECTORY [ACCOUNT_COUNT]`
//!
//! With `ACCOUNT_COUNT`, it creates the state instead. All accounts are opened after the genesis, at least a fifth have paid
//! before the last snapshot, and the log has as many transfers as a default snapshot interval at the peak.

mod support;

use std::{env, path::Path, time::Instant};

use anyhow::{Result, bail, ensure};
use support::{Host, read_peak_resident_bytes};

/// The default of `snapshot_interval_bytes`.
const LOG_BYTES_PER_ACCOUNT: u64 = 16;
/// Under real traffic, which also logs each transfer's lock.
const LOG_BYTES_PER_TRANSFER: u64 = 160;

fn main() -> Result<()> {
    match &Vec::from_iter(env::args().skip(1))[..] {
        [directory] => measure_restart(directory.as_ref()),
        [directory, account_count] => create_state(directory.as_ref(), account_count.parse()?),
        _ => bail!("expected DIRECTORY [ACCOUNT_COUNT]"),
    }
}

fn create_state(directory: &Path, account_count: u64) -> Result<()> {
    let interval_bytes = account_count * LOG_BYTES_PER_ACCOUNT;
    let mut host = Host::start(directory, interval_bytes)?;
    let account_count = host.open_accounts(account_count)?;
    while host.transfer_count < account_count / 5 {
        host.apply_payments(account_count, &[])?;
    }
    let snapshot_count = host.snapshot_count;
    while host.snapshot_count == snapshot_count {
        host.apply_payments(account_count, &[])?;
    }
    let (saved_count, logged_count) =
        (host.transfer_count, interval_bytes / LOG_BYTES_PER_TRANSFER);
    while host.transfer_count < saved_count + logged_count {
        host.apply_payments(account_count, &[])?;
    }
    ensure!(host.snapshot_count == snapshot_count + 1, "another snapshot has shortened the log");
    println!("{saved_count} payments are in the snapshot, and {logged_count} in the log");
    Ok(())
}

fn measure_restart(directory: &Path) -> Result<()> {
    ensure!(directory.join("data").exists(), "{} has no state", directory.display());
    let start = Instant::now();
    let _host = Host::start(directory, 1 << 50)?;
    let (duration_s, megabytes) =
        (start.elapsed().as_secs_f64(), read_peak_resident_bytes()? / 1_000_000);
    println!("loaded in {duration_s:.1} s, with at most {megabytes} MB");
    Ok(())
}
