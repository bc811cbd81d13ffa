//! One validator with real files, which runs on the calling thread and applies certified transfers.

use std::{fs, path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use quorumpay_protocol::{
    Address, Amount, Memo, Output, Sequence, SignedTransfer, Slot, Transfer,
    codec::get_encoded_length,
    message::{ApplyResult, Envelope, Request, Response},
    testing::TestNetwork,
};
use quorumpay_storage::OsDisk;
use quorumpay_testkit::{Node, write_snapshot};
use quorumpay_validator::{
    Action, Disks, Effect, Event, IncomingRequest, LedgerStore, LossPolicy, RequestSource, Role,
};
use rustix::time::{ClockId, clock_gettime};

pub const BATCH_LENGTH: u64 = 200;
const FUNDING_OUTPUT_COUNT: u64 = 4000;
/// A prime, so that senders are spread over the table and each sends once in a round.
const SENDER_STRIDE: u64 = 15_485_863;

pub struct Host {
    test: TestNetwork,
    node: Node,
    pub now: Duration,
    /// Advances with each poll, so that no commit waits for others to join it.
    commit_clock: Duration,
    pub worker_time: Duration,
    /// The CPU time of each step of the state machine that no request caused.
    pub step_times: Vec<Duration>,
    pub snapshot_count: u64,
    pub transfer_count: u64,
}

impl Host {
    /// Creates the files in `directory`, or loads them.
    pub fn start(directory: &Path, snapshot_interval_bytes: u64) -> Result<Self> {
        let is_new = !directory.join("data").exists();
        let test = TestNetwork::new(4, &[u64::MAX]);
        let (mut node, data) =
            (Node::create(&test, 0), Arc::new(OsDisk::open(directory.join("data"))?));
        node.settings.snapshot_interval_bytes = snapshot_interval_bytes;
        let disks =
            Disks { archive: data.clone(), data, watermark: Arc::new(OsDisk::open(directory)?) };
        if is_new {
            LedgerStore::create(&disks, node.get_key_id(), 0)?;
        }
        let (network, settings) = (test.network.clone(), node.settings.clone());
        node.start();
        *node.get_components() = LedgerStore::open(
            network,
            || Ok(&test.genesis[..]),
            &disks,
            settings,
            LossPolicy::Refuse,
            rand::random(),
        )?;
        node.submit_attestations(&test);
        Ok(Self {
            test,
            now: node.get_time(),
            node,
            commit_clock: Duration::from_hours(24),
            worker_time: Duration::ZERO,
            step_times: Vec::new(),
            snapshot_count: 0,
            transfer_count: 0,
        })
    }

    /// Returns `account_count`, rounded up to whole transfers.
    pub fn open_accounts(&mut self, account_count: u64) -> Result<u64> {
        let transfer_count = account_count.div_ceil(FUNDING_OUTPUT_COUNT);
        for sequence in 0..transfer_count {
            let recipients =
                (0..FUNDING_OUTPUT_COUNT).map(|offset| sequence * FUNDING_OUTPUT_COUNT + offset);
            let outputs = recipients.map(|recipient| build_output(recipient, 1 << 30, &[]));
            let sender = TestNetwork::derive_address(0);
            self.apply_batch(&[build_transfer(sender, sequence, outputs.collect())])?;
        }
        Ok(transfer_count * FUNDING_OUTPUT_COUNT)
    }

    /// Applies the next [`BATCH_LENGTH`] payments among the opened accounts.
    pub fn apply_payments(&mut self, account_count: u64, memo: &[u8]) -> Result<()> {
        let batch = (self.transfer_count..self.transfer_count + BATCH_LENGTH).map(|number| {
            let output = build_output(rand::random_range(0..account_count), 1000, memo);
            let sender = derive_address(number * SENDER_STRIDE % account_count);
            build_transfer(sender, number / account_count, vec![output])
        });
        self.transfer_count += BATCH_LENGTH;
        self.apply_batch(&Vec::from_iter(batch))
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

    pub fn send_request(&mut self, role: Role, body: Request) -> Result<Response> {
        let (client, frame_bytes) =
            (RequestSource::new(role as u64, role), get_encoded_length(&body));
        let request = IncomingRequest::new(client, Envelope { id: 0, body }, frame_bytes);
        self.node.get_components().validator.handle_event(self.now, Event::Request(request));
        self.run_effects(false)?.context("the request has no response")
    }

    /// Does the work that is due, commits without a delay, and returns the last response.
    pub fn run_effects(&mut self, times_first_step: bool) -> Result<Option<Response>> {
        let (components, now, mut response) = (self.node.get_components(), self.now, None);
        let validator = &mut components.validator;
        if times_first_step {
            self.step_times.push(measure_cpu_time(|| validator.run_step(now)).1);
        }
        loop {
            self.commit_clock += Duration::from_secs(1);
            let actions = match validator.poll_effect(self.commit_clock) {
                Some(Effect::Commit(commit)) => {
                    let committed = components.store.commit(commit)?;
                    validator.handle_event(now, Event::Committed);
                    if let Some(request) = committed.snapshot {
                        write_snapshot(validator, &mut components.maintenance, now, request)?;
                        self.snapshot_count += 1;
                    }
                    committed.actions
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

pub fn read_peak_resident_bytes() -> Result<u64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1);
    Ok(value.context("/proc/self/status has no VmHWM")?.parse::<u64>()? << 10)
}
