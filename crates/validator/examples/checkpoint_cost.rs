//! Measures the CPU time and the memory of one checkpoint at one validator, which meanwhile applies
//! 200,000 transfers per second of virtual time. It runs on one thread, with real files.
//!
//! `cargo run --release -p quorumpay-validator --example checkpoint_cost -- DIRECTORY ACCOUNT_COUNT`

mod support;

use std::{env, fs, time::Duration};

use anyhow::{Result, bail};
use quorumpay_protocol::{
    checkpoint::{CheckpointInput, CheckpointTask, CutAnswer},
    message::{Request, Response},
};
use quorumpay_validator::Role;
use support::{BATCH_LENGTH, Host, read_peak_resident_bytes};

const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const TICK: Duration = Duration::from_micros(500);

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [directory, account_count] = &arguments[..] else {
        bail!("expected DIRECTORY ACCOUNT_COUNT")
    };
    let mut host = Host::start(directory.as_ref(), 1 << 50)?;
    let account_count = host.open_accounts(account_count.parse()?)?;
    while let task = host.send_input(CheckpointInput::Poll)?
        && !task.is_due
    {
        host.now += Duration::from_millis(task.poll_delay_ms.into());
    }

    // Resets the peak resident size.
    fs::write("/proc/self/clear_refs", "5")?;
    let (start_time, start_bytes) = (host.now, read_peak_resident_bytes()?);
    let checkpoint = loop {
        host.run_effects(true)?;
        let task = host.send_input(CheckpointInput::Poll)?;
        if let Some(checkpoint) = task.signed {
            break checkpoint;
        } else if let Some((publisher, query)) = task.query {
            let answer = CutAnswer::new(
                &query,
                Some(host.send_request(Role::Delegate, query.to_request())?),
            );
            host.send_input(CheckpointInput::Answer(publisher, answer))?;
        }
        if host.now >= start_time + BATCH_INTERVAL * (host.transfer_count / BATCH_LENGTH) as u32 {
            host.apply_payments(account_count, &[7; 32])?;
        }
        host.now += TICK;
    };

    let added_bytes = read_peak_resident_bytes()? - start_bytes;
    host.step_times.sort();
    let (steps, duration) = (&host.step_times, host.now - start_time);
    println!("signed {} rows {duration:.1?} after the start of the turn", checkpoint.row_count);
    println!("memory: {:.1} bytes per account", added_bytes as f64 / account_count as f64);
    println!("workers: {:.1?} of CPU time", host.worker_time);
    let (total, p99) = (steps.iter().sum::<Duration>(), steps[steps.len() * 99 / 100]);
    println!(
        "state thread: {total:.2?}, and per {TICK:?} {p99:.0?} at p99 and {:.0?} at most",
        steps[steps.len() - 1]
    );
    Ok(())
}

impl Host {
    fn send_input(&mut self, input: CheckpointInput) -> Result<CheckpointTask> {
        match self.send_request(Role::Relay, Request::AdvanceCheckpoint(input))? {
            Response::CheckpointTask(task) => Ok(*task),
            response => bail!("expected a task, got {response:?}"),
        }
    }
}
