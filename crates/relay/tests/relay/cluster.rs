//! A deterministic network of validators and relays, in which each message takes one tick.

use std::{collections::BTreeMap, mem, ops::Range, sync::Arc, time::Duration};

use quorumpay_protocol::{
    Batch, Record, SignedTransfer, Slot, ValidatorIndex, codec,
    message::{Envelope, Request, Response, SlotStatus, Status},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_relay::{Checkpoint, Options, Relay, Statistics};
use quorumpay_storage::{MemoryDisk, MemoryMachine};
use quorumpay_validator::{Client, Disks, InlineValidator, Role, Settings, Store};

const TICK: Duration = Duration::from_millis(2);
pub const ACCOUNT_COUNT: usize = 256;
/// The connection of the test itself. A relay's connection is its index.
const TEST_CONNECTION: u64 = 1000;

/// Replaces the response to a request, or drops it.
pub type Behavior = Box<dyn FnMut(&Request, Response) -> Option<Response>>;

pub struct Node {
    pub data_disk: MemoryDisk,
    disks: Disks,
    validator: Option<InlineValidator>,
    pub relay: Option<Relay>,
    /// Applies to the requests of other validators' relays.
    pub behavior: Option<Behavior>,
    /// Applies to the requests of the validator's own relay.
    pub own_behavior: Option<Behavior>,
    /// The unanswered requests, by relay and request id.
    requests: BTreeMap<(usize, u64), Request>,
    /// For the relay, by validator.
    responses: Vec<(usize, Envelope<Response>)>,
    needs_poll: bool,
}

pub struct SentRequest {
    pub relay: usize,
    pub validator: usize,
    pub request: Request,
}

pub struct Cluster {
    pub network: TestNetwork,
    pub nodes: Vec<Node>,
    pub now: Duration,
    /// Every request of every relay.
    pub requests: Vec<SentRequest>,
    /// By relay and validator, the records that the validator has served.
    pub served_counts: BTreeMap<(usize, usize), usize>,
    /// The responses to [`Cluster::submit_request`].
    pub test_responses: Vec<Response>,
    pub id_window_length: Option<usize>,
    start_count: u64,
}

impl Cluster {
    /// Starts validators and relays, and waits until all validators are active.
    pub fn start(validator_count: usize) -> Self {
        let nodes = (0..validator_count).map(|index| {
            let machine = MemoryMachine::new(index as u64);
            let data_disk = machine.create_disk();
            let data = Arc::new(data_disk.clone());
            let disks =
                Disks { archive: data.clone(), data, watermark: Arc::new(machine.create_disk()) };
            Store::create(&disks, index as u64).unwrap();
            Node {
                data_disk,
                disks,
                validator: None,
                relay: None,
                behavior: None,
                own_behavior: None,
                requests: BTreeMap::new(),
                responses: Vec::new(),
                needs_poll: false,
            }
        });
        let mut cluster = Self {
            network: TestNetwork::new(validator_count, &[1 << 40; ACCOUNT_COUNT]),
            nodes: nodes.collect(),
            now: Duration::from_secs(1_800_000_000),
            requests: Vec::new(),
            served_counts: BTreeMap::new(),
            test_responses: Vec::new(),
            id_window_length: None,
            start_count: 0,
        };
        for index in 0..validator_count {
            cluster.start_validator(index);
            cluster.start_relay(index, &Checkpoint::default());
        }
        cluster.wait_until(Duration::from_millis(100), |cluster| {
            (0..validator_count).all(|index| cluster.get_status(index).phase == Phase::Active)
        });
        cluster.requests.clear();
        cluster
    }

    pub fn start_validator(&mut self, index: usize) {
        self.start_count += 1;
        let TestNetwork { network, validator_keys, genesis } = &self.network;
        let settings = Settings::new(network, validator_keys[index].clone());
        let (disks, seed) = (&self.nodes[index].disks, [self.start_count as u8; 32]);
        let validator = InlineValidator::open(network.clone(), genesis, disks, settings, seed);
        self.nodes[index].validator = Some(validator.unwrap());
        for node in &mut self.nodes {
            if let Some(relay) = &mut node.relay {
                relay.handle_connected(self.now, ValidatorIndex(index as u8));
                node.needs_poll = true;
            }
        }
    }

    pub fn stop_validator(&mut self, index: usize) {
        self.nodes[index].validator = None;
        self.nodes[index].requests.clear();
        for node in &mut self.nodes {
            node.responses.retain(|(validator, _)| *validator != index);
            if let Some(relay) = &mut node.relay {
                relay.handle_disconnected(self.now, ValidatorIndex(index as u8));
                node.needs_poll = true;
            }
        }
    }

    pub fn start_relay(&mut self, index: usize, checkpoint: &Checkpoint) {
        self.start_count += 1;
        let mut options = Options::new(ValidatorIndex(index as u8), self.start_count);
        options.id_window_length = self.id_window_length.unwrap_or(options.id_window_length);
        let mut relay = Relay::new(self.network.network.clone(), options, checkpoint);
        for (validator, node) in self.nodes.iter().enumerate() {
            if node.validator.is_some() {
                relay.handle_connected(self.now, ValidatorIndex(validator as u8));
            }
        }
        (self.nodes[index].relay, self.nodes[index].needs_poll) = (Some(relay), true);
    }

    pub fn stop_relay(&mut self, index: usize) -> Checkpoint {
        self.nodes[index].responses.clear();
        for node in &mut self.nodes {
            node.requests.retain(|(relay, _), _| *relay != index);
        }
        self.nodes[index].relay.take().unwrap().get_checkpoint()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.run_tick();
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, timeout: Duration, mut is_done: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + timeout;
        while !is_done(self) {
            assert!(self.now < deadline, "the condition is false after {timeout:?}");
            self.run_tick();
        }
    }

    #[track_caller]
    pub fn wait_until_applied(&mut self, timeout: Duration, validators: Range<usize>, count: u64) {
        self.wait_until(timeout, |cluster| {
            validators.clone().all(|index| cluster.get_status(index).applied_count == count)
        });
    }

    fn run_tick(&mut self) {
        self.now += TICK;
        for index in 0..self.nodes.len() {
            self.run_relay(index);
        }
        for index in 0..self.nodes.len() {
            self.run_validator(index);
        }
    }

    /// Polls the relay only after an input or at its timeout, so that a missing timer shows.
    fn run_relay(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some(relay) = &mut node.relay else { return };
        let is_due = relay.get_next_timeout().is_some_and(|timeout| timeout <= self.now);
        if !(mem::take(&mut node.needs_poll) || is_due || !node.responses.is_empty()) {
            return;
        }
        for (validator, response) in node.responses.drain(..) {
            relay.handle_response(self.now, ValidatorIndex(validator as u8), response);
        }
        for frame in relay.poll(self.now) {
            let target = usize::from(frame.validator);
            let node = &mut self.nodes[target];
            let Some(validator) = &mut node.validator else { continue };
            let envelope: Envelope<Request> = codec::decode(&frame.bytes).unwrap();
            node.requests.insert((index, envelope.id), envelope.body.clone());
            let request = envelope.body.clone();
            self.requests.push(SentRequest { relay: index, validator: target, request });
            let role = if target == index { Role::Relay } else { Role::Delegate };
            let client = Client { connection: index as u64, role };
            validator.submit_request(self.now, client, envelope);
        }
    }

    fn run_validator(&mut self, index: usize) {
        let Some(validator) = &mut self.nodes[index].validator else { return };
        for reply in validator.run_until_idle(self.now).unwrap() {
            let (relay, Envelope { id, body }) = (reply.connection as usize, reply.response);
            if reply.connection == TEST_CONNECTION {
                self.test_responses.push(body);
                continue;
            }
            let node = &mut self.nodes[index];
            let Some(request) = node.requests.remove(&(relay, id)) else { continue };
            if let Response::CompactRecords(records) = &body {
                *self.served_counts.entry((relay, index)).or_default() += records.len();
            }
            let behavior = if relay == index { &mut node.own_behavior } else { &mut node.behavior };
            let body = match behavior {
                Some(behavior) => behavior(&request, body),
                None => Some(body),
            };
            self.nodes[relay].responses.extend(body.map(|body| (index, Envelope { id, body })));
        }
    }

    /// Sends a request as a gateway.
    pub fn submit_request(&mut self, index: usize, body: Request) {
        let client = Client { connection: TEST_CONNECTION, role: Role::Gateway };
        let validator = self.nodes[index].validator.as_mut().unwrap();
        validator.submit_request(self.now, client, Envelope { id: 0, body });
    }

    /// Sends a request as a gateway, and returns the response. No relay runs meanwhile.
    fn send_request(&mut self, index: usize, body: Request) -> Response {
        self.submit_request(index, body);
        loop {
            self.run_validator(index);
            match self.test_responses.pop() {
                Some(response) => return response,
                None => self.now += TICK,
            }
        }
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.nodes[index].validator.as_ref().unwrap().0.validator.get_status()
    }

    pub fn get_slot_status(&mut self, index: usize, slot: &Slot) -> SlotStatus {
        match self.send_request(index, Request::QuerySlots(vec![(*slot).into()])) {
            Response::Slots(mut statuses) => statuses.remove(0),
            response => panic!("unexpected {response:?}"),
        }
    }

    pub fn get_statistics(&self, index: usize) -> Statistics {
        self.nodes[index].relay.as_ref().unwrap().get_statistics()
    }

    pub fn sum_statistics(&self, get_count: impl Fn(Statistics) -> u64) -> u64 {
        let relays = self.nodes.iter().filter_map(|node| node.relay.as_ref());
        relays.map(|relay| get_count(relay.get_statistics())).sum()
    }

    /// Returns one record for each sequence, with a transfer of `output_count` outputs from
    /// `sender`. Each record depends on the previous one.
    pub fn build_records(
        &self,
        sender: usize,
        sequences: Range<u64>,
        output_count: usize,
    ) -> Vec<Record> {
        self.build_records_to(0, sender, sequences, output_count)
    }

    /// [`Self::build_records`] with another recipient than account 0.
    pub fn build_records_to(
        &self,
        recipient: usize,
        sender: usize,
        sequences: Range<u64>,
        output_count: usize,
    ) -> Vec<Record> {
        let first = self.network.sign_transfer(sender, 0, &[(recipient, 1)]).transfer;
        let outputs = vec![first.get_outputs()[0].clone(); output_count];
        let build_record = |sequence| {
            let slot = Slot { sequence, ..*first.get_slot() };
            let transfer = quorumpay_protocol::Transfer::new(slot, outputs.clone()).unwrap();
            // A record omits the sender's signature.
            self.network.certify_batch(&[SignedTransfer { transfer, signature: [0; 64] }])
        };
        sequences.map(build_record).collect()
    }

    pub fn apply_records(&mut self, validators: Range<usize>, records: &[Record]) {
        for chunk in records.chunks(256) {
            let request = Request::Apply(chunk.iter().map(Record::encode).collect());
            for index in validators.clone() {
                let response = self.send_request(index, request.clone());
                assert!(matches!(response, Response::Applied(_)), "{response:?}");
            }
        }
    }

    pub fn lock_transfers(&mut self, validators: Range<usize>, transfers: &[SignedTransfer]) {
        let request = Request::Vote(Arc::new(Batch { transfers: transfers.to_vec() }));
        for index in validators {
            let response = self.send_request(index, request.clone());
            assert!(matches!(&response, Response::Vote(reply) if reply.reasons.is_empty()));
        }
    }
}
