//! One router, six gateways with admission windows, and validators that serve them all in order.
//!
//! A step is a millisecond. A payment's result is a refusal, which needs no signature, unless the model
//! `is_certifying`.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use quorumpay_client::{
    CertifiedTransfer, ClientConfig, Failure, GatewayRouter, Operation, Outcome, PendingReason,
    Refusal, Reply, Route, RouterAction, RouterEvent, SlotReport,
    stream::{FrameBuilder, PROBE_FRAME, TaggedOperation, decode_frame},
};
use quorumpay_protocol::{
    AccountState, Address, Amount, GatewayEntry, Memo, Network, Output, Sequence, Signed,
    SignedTransfer, Slot, Transfer, ValidatorIndex,
    access::AccessError,
    message::{ReadReply, SlotState},
    preflight::{Preflight, PreflightAnswer, PreflightBatch, PreflightProof},
    testing::TestNetwork,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const GATEWAY_COUNT: usize = 6;
/// Payments per millisecond: a tenth of the peak load.
pub const PEAK_RATE: usize = 20;
/// The validators' operations per millisecond: 30% of headroom.
pub const CAPACITY: usize = 26;
const SERVICE_MILLIS: u64 = 30;
/// Each gateway's share of the capacity, for the service time and 100 ms of queueing.
const WINDOW: usize = CAPACITY * 130 / GATEWAY_COUNT;
const BATCH_MILLIS: u64 = 10;
const DEADLINE_MILLIS: u64 = 2000;
/// Gateways shed every transfer with this sequence, as they shed replays that need a lookup.
pub const REPLAY_SEQUENCE: u64 = 7;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// It reads and sends nothing until the fault ends.
    Paused,
    /// It answers probes only.
    IgnoresOperations,
    /// It answers everything but payments.
    IgnoresPayments,
    /// It reaches no validator.
    Partitioned,
    ShedsReads,
    /// It answers at once, and without asking a validator.
    RefusesPayments,
    /// It answers every slot query with `InvalidProof`.
    RefusesProofs,
    /// It answers every read with `Unsupported`.
    LacksReads,
}

#[derive(Default)]
pub struct Gateway {
    pub fault: Option<Fault>,
    pub window: usize,
    /// How long each frame waits before the gateway reads it.
    pub delay_millis: u64,
    pub payment_count: usize,
    /// The tag of each payment that it has received.
    pub payment_tags: Vec<u64>,
    pub probe_count: usize,
    pub unsupported_count: usize,
    pub is_open: bool,
    inbox: VecDeque<(u64, Bytes)>,
    /// The result of each admitted operation, and whether the client awaits a reply.
    attempts: HashMap<u64, (Reply, bool)>,
    deadlines: VecDeque<(u64, u64)>,
    replies: Vec<(u64, Reply)>,
    /// The payments that get a certificate instead of their refusal.
    transfers: HashMap<u64, SignedTransfer>,
}

impl Gateway {
    fn certify_replies(&mut self, test: &TestNetwork) {
        let (replies, transfers): (Vec<_>, Vec<_>) = (self.replies.iter_mut())
            .filter(|(_, reply)| matches!(reply, Reply::Outcome(Outcome::Refused(_))))
            .filter_map(|(tag, reply)| Some((reply, self.transfers.remove(tag)?)))
            .unzip();
        if transfers.is_empty() {
            return;
        }
        let record = test.certify_batch(&transfers).compute_hashes(test.network.get_id());
        for (certified, reply) in
            CertifiedTransfer::iter_record(&record.unwrap().into()).zip(replies)
        {
            *reply = Reply::Outcome(Outcome::Final(certified));
        }
    }
}

pub struct Model {
    pub now: u64,
    pub network: Arc<Network>,
    pub gateways: Vec<Gateway>,
    pub one_way_millis: u64,
    /// The bandwidth of the client's link in each direction, for all gateways together.
    pub bytes_per_milli: u64,
    pub capacity: usize,
    pub is_certifying: bool,
    /// Whether the validators lack each certificate until it is uploaded.
    pub lacks_certificates: bool,
    pub slot_report: SlotReport,
    pub signed_reads: Vec<Signed<ReadReply>>,
    /// By tag.
    pub submit_times: Vec<u64>,
    /// By tag, for the operations that got their result.
    pub result_times: Vec<Option<u64>>,
    /// The slot of each certificate that a gateway has received.
    pub uploaded_slots: Vec<Slot>,
    pub router: GatewayRouter,
    events: BTreeMap<u64, Vec<RouterEvent>>,
    validator_queue: VecDeque<(u64, usize, u64)>,
    upload_end: u64,
    download_end: u64,
    has_input: bool,
    rng: ChaCha8Rng,
    test: TestNetwork,
}

/// Returns every validator's refusal of the account's predicate.
fn build_refusal(test: &TestNetwork, preflight: &Preflight) -> PreflightProof {
    let tree = PreflightBatch(vec![preflight.clone()]).build_tree();
    let answers = (0..).map(ValidatorIndex).zip(&test.validator_keys).map(|(signer, key)| {
        let (refused, opening_fee) = ([0].into_iter().collect(), *test.network.get_opening_fee());
        let body =
            PreflightAnswer { refused, view: Default::default(), opening_fee, report_root: None };
        Signed::sign(test.network.get_committee(), signer, key, &tree.get_batch_id(), body)
    });
    PreflightProof { leaf: tree.build_leaf(0, 0, preflight), answers: answers.collect() }
}

pub fn build_network(gateway_count: usize) -> Arc<Network> {
    let mut file = TestNetwork::new(4, &[1]).network.get_file().clone();
    file.gateways.extend((0..gateway_count).map(|index| GatewayEntry {
        public_key: TestNetwork::derive_account_key(index).get_public_key(),
        endpoint: format!("gateway-{index}.example:7100"),
        http_url: None,
        validator: None,
    }));
    Arc::new(Network::new(file).unwrap())
}

impl Model {
    pub fn new() -> Self {
        Self::with_config(|_| {})
    }

    pub fn with_config(configure: impl FnOnce(&mut ClientConfig)) -> Self {
        let (network, mut config) =
            (build_network(GATEWAY_COUNT), ClientConfig::new(Route::Gateways));
        configure(&mut config);
        Self {
            now: 0,
            router: GatewayRouter::new(network.clone(), &config, 1),
            network,
            gateways: (0..GATEWAY_COUNT)
                .map(|_| Gateway { window: WINDOW, ..Gateway::default() })
                .collect(),
            one_way_millis: 1,
            bytes_per_milli: u64::MAX,
            capacity: CAPACITY,
            is_certifying: false,
            lacks_certificates: false,
            test: TestNetwork::new(4, &[1]),
            signed_reads: Vec::new(),
            slot_report: SlotReport::default(),
            submit_times: Vec::new(),
            result_times: Vec::new(),
            uploaded_slots: Vec::new(),
            events: BTreeMap::new(),
            validator_queue: VecDeque::new(),
            upload_end: 0,
            download_end: 0,
            has_input: true,
            rng: ChaCha8Rng::seed_from_u64(2),
        }
    }

    /// Adds each validator's statement that it has locked `slot`, for a nonce of zeros.
    pub fn sign_slot_report(&mut self, slot: Slot) {
        let (test, context) = (TestNetwork::new(4, &[1]), ([0; 16], slot));
        for (signer, key) in (0..).map(ValidatorIndex).zip(&test.validator_keys) {
            let committee = test.network.get_committee();
            let state = Signed::sign(committee, signer, key, &context, SlotState::Locked);
            self.slot_report.states.push(state);
        }
    }

    /// Returns the operation's tag.
    pub fn submit_operation(&mut self, operation: Operation) -> usize {
        let tag = self.submit_times.len();
        self.submit_times.push(self.now);
        self.result_times.push(None);
        self.router
            .submit_operations(Duration::from_millis(self.now), vec![(tag as u64, operation)]);
        self.has_input = true;
        tag
    }

    pub fn submit_wallet_operation(&mut self, operation: Operation) -> usize {
        let (tag, now) = (self.submit_times.len(), Duration::from_millis(self.now));
        self.submit_times.push(self.now);
        self.result_times.push(None);
        self.router.submit_wallet_operations(now, vec![(tag as u64, operation)]);
        self.has_input = true;
        tag
    }

    pub fn submit_transfer(&mut self, sequence: u64, output_count: usize) -> usize {
        let slot = Slot { sender: Address(self.rng.random()), sequence: Sequence(sequence) };
        let memo = Memo::new(&[0; 30]).unwrap();
        let output = Output { recipient: slot.sender, amount: Amount(1), memo };
        let transfer = Transfer::new(slot, vec![output; output_count]).unwrap();
        let transfer = SignedTransfer { transfer, signature: [0; 64] };
        self.submit_operation(Operation::Submit { transfer, notify_spendable: false })
    }

    pub fn submit_read(&mut self) -> usize {
        let address = Address(self.rng.random());
        self.submit_operation(Operation::Read { address, min_sequence: Sequence(0) })
    }

    /// Submits `rate` payments per millisecond, and returns their tags.
    pub fn run_load(&mut self, rate: usize, millis: u64) -> Range<usize> {
        let start = self.submit_times.len();
        for _ in 0..millis {
            (0..rate).for_each(|_| _ = self.submit_transfer(0, 1));
            self.run_step();
        }
        start..self.submit_times.len()
    }

    pub fn run_until_idle(&mut self) {
        let deadline = self.now + 120_000;
        while self.router.get_open_count() > 0 {
            assert!(self.now < deadline, "operations are open after two minutes");
            self.run_step();
        }
    }

    /// An operation without a result has an infinite latency.
    pub fn get_latency(&self, tag: usize) -> u64 {
        self.result_times[tag].map_or(u64::MAX, |time| time - self.submit_times[tag])
    }

    pub fn compute_percentile(&self, tags: impl IntoIterator<Item = usize>, percent: usize) -> u64 {
        let mut latencies = Vec::from_iter(tags.into_iter().map(|tag| self.get_latency(tag)));
        latencies.sort_unstable();
        latencies[(latencies.len() - 1) * percent / 100]
    }

    /// Returns how many payments the gateways have received, with repetitions.
    pub fn count_sends(&self) -> usize {
        self.gateways.iter().map(|gateway| gateway.payment_count).sum()
    }

    pub fn queue_event(&mut self, time: u64, event: RouterEvent) {
        self.events.entry(time).or_default().push(event);
    }

    fn run_step(&mut self) {
        self.run_router();
        for _ in 0..self.capacity {
            let next = self.validator_queue.pop_front_if(|(time, ..)| *time <= self.now);
            let Some((_, index, tag)) = next else { break };
            if let Some((result, true)) = self.gateways[index].attempts.remove(&tag) {
                self.gateways[index].replies.push((tag, result));
            }
        }
        for index in 0..GATEWAY_COUNT {
            if self.gateways[index].fault != Some(Fault::Paused) {
                self.run_gateway(index);
            }
        }
        self.now += 1;
    }

    /// Polls only when the router's contract requires it.
    fn run_router(&mut self) {
        let now = Duration::from_millis(self.now);
        for event in self.events.remove(&self.now).unwrap_or_default() {
            self.router.handle_event(now, event);
            self.has_input = true;
        }
        let is_due = self.router.get_next_timeout().is_some_and(|time| time <= now);
        if !std::mem::take(&mut self.has_input) && !is_due {
            return;
        }
        let output = self.router.poll(now);
        assert!(self.router.get_next_timeout().is_none_or(|time| time > now));
        for completion in output.completions {
            if let Reply::Outcome(Outcome::Refused(_) | Outcome::Final(_))
            | Reply::Account(_)
            | Reply::Acknowledged
            | Reply::Slot(_)
            | Reply::SignedAccounts(_) = completion.reply
            {
                assert_eq!(self.result_times[completion.tag as usize].replace(self.now), None);
            }
        }
        for action in output.actions {
            match action {
                RouterAction::Connect(index) => {
                    self.gateways[index].is_open = true;
                    if self.gateways[index].fault != Some(Fault::Paused) {
                        self.queue_event(
                            self.now + 6 * self.one_way_millis,
                            RouterEvent::Connected(index),
                        );
                    }
                }
                RouterAction::Send(index, frame) => {
                    self.upload_end =
                        self.upload_end.max(self.now) + frame.len() as u64 / self.bytes_per_milli;
                    self.gateways[index]
                        .inbox
                        .push_back((self.upload_end + self.one_way_millis, frame));
                }
                RouterAction::Close(index) => self.gateways[index].is_open = false,
            }
        }
    }

    fn run_gateway(&mut self, index: usize) {
        let (now, delay_millis) = (self.now, self.gateways[index].delay_millis);
        while let Some((_, frame)) =
            self.gateways[index].inbox.pop_front_if(|(time, _)| *time + delay_millis <= now)
        {
            if frame == PROBE_FRAME {
                self.gateways[index].probe_count += 1;
                self.send_frame(index, frame);
                continue;
            }
            for (tag, operation) in decode_frame::<TaggedOperation>(&frame).unwrap() {
                self.admit_operation(index, tag, &operation);
            }
        }
        let gateway = &mut self.gateways[index];
        while let Some((_, tag)) = gateway.deadlines.pop_front_if(|(time, _)| *time <= now) {
            if let Some((result, is_awaited @ true)) = gateway.attempts.get_mut(&tag) {
                *is_awaited = false;
                let reply = match result {
                    Reply::Outcome(_) => Reply::Outcome(Outcome::Pending(PendingReason::NoQuorum)),
                    _ => Reply::Failed(Failure::NoQuorum),
                };
                gateway.replies.push((tag, reply));
            }
        }
        // Each batch costs signatures.
        if self.is_certifying && !now.is_multiple_of(BATCH_MILLIS) {
            return;
        }
        gateway.certify_replies(&self.test);
        let mut builder = FrameBuilder::default();
        builder.push_replies(gateway.replies.drain(..));
        builder.take_frames().into_iter().for_each(|frame| self.send_frame(index, frame));
    }

    fn admit_operation(&mut self, index: usize, tag: u64, operation: &Operation) {
        let gateway = &mut self.gateways[index];
        let (result, is_shed) = match operation {
            Operation::Submit { transfer, .. } => {
                gateway.payment_count += 1;
                gateway.payment_tags.push(tag);
                let slot = *transfer.transfer.get_slot();
                let is_predecessor =
                    |each: &Slot| Slot { sequence: each.sequence + 1, ..*each } == slot;
                if self.lacks_certificates && !self.uploaded_slots.iter().any(is_predecessor) {
                    let outcome = Outcome::Pending(PendingReason::SequenceGap);
                    return gateway.replies.push((tag, Reply::Outcome(outcome)));
                }
                if self.is_certifying && gateway.fault != Some(Fault::RefusesPayments) {
                    gateway.transfers.insert(tag, transfer.clone());
                }
                let is_replay = transfer.transfer.get_slot().sequence.0 == REPLAY_SEQUENCE;
                (Reply::Outcome(Outcome::Refused(Refusal::InsufficientFunds)), is_replay)
            }
            Operation::QuerySlot { .. } if gateway.fault == Some(Fault::RefusesProofs) => {
                (Reply::Failed(Failure::InvalidProof(AccessError::InvalidSignature)), false)
            }
            Operation::QuerySlot { .. } => (Reply::Slot(self.slot_report.clone()), false),
            Operation::SubmitCertificate(certificate) => {
                self.uploaded_slots.push(*certificate.transfer.get_slot());
                (Reply::Acknowledged, false)
            }
            Operation::Preflight(signed) if self.lacks_certificates => {
                (Reply::Preflight(build_refusal(&self.test, &signed.preflight)), false)
            }
            Operation::Propose { .. } => (Reply::Failed(Failure::SequenceNotReached), false),
            Operation::Read { .. } if gateway.fault == Some(Fault::LacksReads) => {
                gateway.unsupported_count += 1;
                return gateway.replies.push((tag, Reply::Failed(Failure::Unsupported)));
            }
            Operation::ReadSignedBatch(_) => {
                (Reply::SignedAccounts(self.signed_reads.clone()), false)
            }
            _ => {
                (Reply::Account(AccountState::default()), gateway.fault == Some(Fault::ShedsReads))
            }
        };
        if let (Some(Fault::IgnoresOperations), _)
        | (Some(Fault::IgnoresPayments), Reply::Outcome(_)) = (gateway.fault, &result)
        {
            return;
        }
        if gateway.fault == Some(Fault::RefusesPayments) {
            return gateway.replies.push((tag, result));
        }
        if !gateway.attempts.contains_key(&tag) {
            if is_shed || gateway.attempts.len() >= gateway.window {
                return gateway.replies.push((tag, operation.to_overloaded_reply()));
            }
            if gateway.fault != Some(Fault::Partitioned) {
                self.validator_queue.push_back((self.now + SERVICE_MILLIS, index, tag));
            }
        }
        gateway.attempts.insert(tag, (result, true));
        gateway.deadlines.push_back((self.now + DEADLINE_MILLIS, tag));
    }

    /// Ends the gateway's fault, and the attempts that it could not start.
    pub fn repair_gateway(&mut self, index: usize) {
        if self.gateways[index].fault.take() == Some(Fault::Partitioned) {
            self.gateways[index].attempts.clear();
        }
    }

    fn send_frame(&mut self, index: usize, frame: Bytes) {
        let start = self.download_end.max(self.now + self.one_way_millis);
        self.download_end = start + frame.len() as u64 / self.bytes_per_milli;
        for time in (start..self.download_end).step_by(100) {
            self.queue_event(time, RouterEvent::Progress(index));
        }
        self.queue_event(self.download_end, RouterEvent::Frame(index, frame));
    }
}
