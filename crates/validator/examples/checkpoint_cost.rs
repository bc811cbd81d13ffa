//! Measures the CPU time and the memory of one checkpoint at one validator, which meanwhile applies
//! 200,000 transfers per second of virtual time. It runs on one thread, with real files.
//!
//! `cargo run --release -p quorumpay-validator --example checkpoint_cost -- DIRECTORY ACCOUNT_COUNT`

use std::{env, fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use quorumpay_protocol::{
    Address, Amount, Memo, Output, Sequence, SignedTransfer, Slot, Transfer,
    checkpoint::{CheckpointInput, CheckpointTask, CutAnswer},
    codec::get_encoded_length,
    message::{ApplyResult, Envelope, Request, Response},
    testing::TestNetwork,
};
use quorumpay_storage::OsDisk;
use quorumpay_testkit::Node;
use quorumpay_validator::{
    Action, Disks, Effect, Event, IncomingRequest, LedgerStore, LossPolicy, RequestSource, Role,
};
use rustix::time::{ClockId, clock_gettime};

const BATCH_LENGTH: u64 = 200;
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const TICK: Duration = Duration::from_micros(500);
const FUNDING_OUTPUT_COUNT: u64 = 4000;
/// A prime, so that senders are spread over the table and each sends once in a round.
const SENDER_STRIDE: u64 = 15_485_863;

struct Host {
    test: TestNetwork,
    node: Node,
    now: Duration,
    /// Advances with each poll, so that no commit waits for others to join it.
    commit_clock: Duration,
    worker_time: Duration,
    /// The CPU time of each step of the state machine that no request caused.
    step_times: Vec<Duration>,
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let [directory, account_count] = &arguments[..] else {
        bail!("expected DIRECTORY ACCOUNT_COUNT")
    };
    let account_count = account_count.parse::<u64>()?.next_multiple_of(FUNDING_OUTPUT_COUNT);
    let mut host = Host::start(directory.as_ref())?;
    for sequence in 0..account_count / FUNDING_OUTPUT_COUNT {
        let recipients =
            (0..FUNDING_OUTPUT_COUNT).map(|offset| sequence * FUNDING_OUTPUT_COUNT + offset);
        let outputs = recipients.map(|recipient| build_output(recipient, 1 << 30, &[]));
        host.apply_batch(&[build_transfer(
            TestNetwork::derive_address(0),
            sequence,
            outputs.collect(),
        )])?;
    }
    while let task = host.send_input(CheckpointInput::Poll)?
        && !task.is_due
    {
        host.now += Duration::from_millis(task.poll_delay_ms.into());
    }

    // Resets the peak resident size.
    fs::write("/proc/self/clear_refs", "5")?;
    let (start_time, start_bytes, mut transfer_count) = (host.now, read_peak_resident_bytes()?, 0);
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
        if host.now >= start_time + BATCH_INTERVAL * (transfer_count / BATCH_LENGTH) as u32 {
            let batch = (transfer_count..transfer_count + BATCH_LENGTH).map(|number| {
                let output = build_output(rand::random_range(0..account_count), 1000, &[7; 32]);
                build_transfer(
                    derive_address(number * SENDER_STRIDE % account_count),
                    number / account_count,
                    vec![output],
                )
            });
            host.apply_batch(&Vec::from_iter(batch))?;
            transfer_count += BATCH_LENGTH;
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
    fn start(directory: &Path) -> Result<Self> {
        let test = TestNetwork::new(4, &[u64::MAX]);
        let (mut node, data) =
            (Node::create(&test, 0), Arc::new(OsDisk::open(directory.join("data"))?));
        node.settings.snapshot_interval_bytes = 1 << 50;
        let disks =
            Disks { archive: data.clone(), data, watermark: Arc::new(OsDisk::open(directory)?) };
        LedgerStore::create(&disks, 0)?;
        let (network, settings) = (test.network.clone(), node.settings.clone());
        node.start();
        *node.get_components() = LedgerStore::open(
            network,
            || Ok(&test.genesis[..]),
            &disks,
            settings,
            LossPolicy::Refuse,
            [0; 32],
        )?;
        node.submit_attestations(&test);
        Ok(Self {
            test,
            now: node.get_time(),
            node,
            commit_clock: Duration::from_hours(24),
            worker_time: Duration::ZERO,
            step_times: Vec::new(),
        })
    }

    fn apply_batch(&mut self, transfers: &[SignedTransfer]) -> Result<()> {
        let request = Request::Apply(vec![self.test.certify_batch(transfers).encode()]);
        let response = self.send_request(Role::Gateway, request)?;
        ensure!(
            matches!(&response, Response::Applied(results) if matches!(results[..], [ApplyResult::Applied(_)])),
            "{response:?}"
        );
        Ok(())
    }

    fn send_input(&mut self, input: CheckpointInput) -> Result<CheckpointTask> {
        match self.send_request(Role::Relay, Request::AdvanceCheckpoint(input))? {
            Response::CheckpointTask(task) => Ok(*task),
            response => bail!("expected a task, got {response:?}"),
        }
    }

    fn send_request(&mut self, role: Role, body: Request) -> Result<Response> {
        let (client, frame_bytes) =
            (RequestSource::new(role as u64, role), get_encoded_length(&body));
        let request = IncomingRequest::new(client, Envelope { id: 0, body }, frame_bytes);
        self.node.get_components().validator.handle_event(self.now, Event::Request(request));
        self.run_effects(false)?.context("the request has no response")
    }

    /// Does the work that is due, commits without a delay, and returns the last response.
    fn run_effects(&mut self, times_first_step: bool) -> Result<Option<Response>> {
        let (components, now, mut response) = (self.node.get_components(), self.now, None);
        let validator = &mut components.validator;
        if times_first_step {
            self.step_times.push(measure_cpu_time(|| validator.run_step(now)).1);
        }
        loop {
            self.commit_clock += Duration::from_secs(1);
            let actions = match validator.poll_effect(self.commit_clock) {
                Some(Effect::Commit(commit)) => {
                    let actions = components.store.commit(commit)?.actions;
                    validator.handle_event(now, Event::Committed);
                    actions
                }
                Some(Effect::Action(action)) => vec![action],
                None if validator.run_step(now) => continue,
                None => return Ok(response),
            };
            for action in actions {
                match action {
                    Action::Reply(reply) => response = Some(reply.response.body),
                    Action::Job(job) => {
                        let (completion, time) = measure_cpu_time(|| job.run());
                        self.worker_time += time * completion.is_checkpoint_step().into();
                        validator.handle_event(now, Event::Completed(completion));
                    }
                }
            }
        }
    }
}

fn derive_address(account: u64) -> Address {
    Address(quorumpay_crypto::sha256(&[&account.to_le_bytes()]))
}

fn build_output(recipient: u64, units: u64, memo: &[u8]) -> Output {
    Output {
        recipient: derive_address(recipient),
        amount: Amount(units),
        memo: Memo::new(memo).expect("the memo is short"),
    }
}

/// A record omits the sender's signature, so no account needs a key.
fn build_transfer(sender: Address, sequence: u64, outputs: Vec<Output>) -> SignedTransfer {
    let transfer = Transfer::new(Slot { sender, sequence: Sequence(sequence) }, outputs);
    SignedTransfer { transfer: transfer.expect("the outputs are valid"), signature: [0; 64] }
}

fn measure_cpu_time<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = work();
    (
        result,
        (clock_gettime(ClockId::ThreadCPUTime) - start).try_into().expect("CPU time is monotonic"),
    )
}

fn read_peak_resident_bytes() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    Ok(value.context("/proc/self/status has no VmHWM")?.parse::<u64>()? << 10)
}
