//! A relay for each validator of the testkit's cluster, on a network in which each message takes one tick.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    ops::{Deref, DerefMut, Range},
    time::Duration,
};

use quorumpay_protocol::{
    Memo, Output, Record, Sequence, SignedTransfer, Slot, Transfer, ValidatorIndex, codec,
    message::{Envelope, Request, Response},
    recovery::Phase,
    testing::TestNetwork,
};
use quorumpay_relay::{CatchUpCursors, Options, Relay, Statistics};
use quorumpay_testkit::{self as testkit, RequestSource, Role};

const TICK: Duration = Duration::from_millis(2);
pub const ACCOUNT_COUNT: usize = 256;
/// The connection of the test itself. A relay's connection is the number of its start, from 1.
const TEST_CONNECTION: u64 = 0;

pub struct RelayHost {
    pub relay: Relay,
    connection: u64,
    /// The responses that arrive at the next tick, each with its validator.
    responses: Vec<(usize, Envelope<Response>)>,
    /// By peer, the responses on a limited link, each with its remaining bytes.
    downloads: BTreeMap<usize, VecDeque<(usize, Envelope<Response>)>>,
    needs_poll: bool,
}

pub struct SentRequest {
    pub relay: usize,
    pub validator: usize,
    pub request: Request,
}

pub struct Cluster {
    validators: testkit::Cluster,
    /// The running relay of each validator.
    pub relays: Vec<Option<RelayHost>>,
    /// Every request of every relay.
    pub requests: Vec<SentRequest>,
    /// By relay and validator, the records that the validator has served.
    pub served_counts: BTreeMap<(usize, usize), usize>,
    /// The responses to [`Cluster::submit_request`].
    pub test_responses: Vec<Response>,
    pub id_window_length: Option<usize>,
    /// The bandwidth of each relay, which its sending peers share equally.
    pub bytes_per_second: Option<usize>,
    /// By validator, how far its system clock is ahead.
    pub clock_offsets: BTreeMap<usize, Duration>,
    /// By validator, the time between its steps if that is longer than a tick.
    pub step_intervals: BTreeMap<usize, Duration>,
    start_count: u64,
}

impl Deref for Cluster {
    type Target = testkit::Cluster;

    fn deref(&self) -> &Self::Target {
        &self.validators
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.validators
    }
}

impl Cluster {
    /// Starts validators and relays, and waits until all validators are active.
    pub fn start(validator_count: usize) -> Self {
        Self::start_with_accounts(validator_count, ACCOUNT_COUNT)
    }

    pub fn start_with_accounts(validator_count: usize, account_count: usize) -> Self {
        Self::start_network(TestNetwork::new(validator_count, &vec![1 << 40; account_count]))
    }

    pub fn start_network(test: TestNetwork) -> Self {
        let validator_count = test.network.get_committee().get_size();
        let mut validators = testkit::Cluster::create(test);
        validators.nodes.iter_mut().for_each(|node| node.poll_interval = TICK);
        let mut cluster = Self {
            validators,
            relays: (0..validator_count).map(|_| None).collect(),
            requests: Vec::new(),
            served_counts: BTreeMap::new(),
            test_responses: Vec::new(),
            id_window_length: None,
            bytes_per_second: None,
            clock_offsets: BTreeMap::new(),
            step_intervals: BTreeMap::new(),
            start_count: 0,
        };
        for index in 0..validator_count {
            cluster.start_validator(index);
            cluster.start_relay(index, &CatchUpCursors::default());
        }
        cluster.wait_until(Duration::from_millis(100), |cluster| {
            (0..validator_count).all(|index| cluster.get_status(index).phase == Phase::Active)
        });
        cluster.requests.clear();
        cluster
    }

    pub fn start_validator(&mut self, index: usize) {
        self.nodes[index].start();
        for host in self.relays.iter_mut().flatten() {
            host.relay.handle_connected(self.validators.now, ValidatorIndex(index as u8));
            host.needs_poll = true;
        }
    }

    pub fn stop_validator(&mut self, index: usize) {
        self.nodes[index].stop();
        for host in self.relays.iter_mut().flatten() {
            host.responses.retain(|(validator, _)| *validator != index);
            host.downloads.remove(&index);
            host.relay.handle_disconnected(self.validators.now, ValidatorIndex(index as u8));
            host.needs_poll = true;
        }
    }

    pub fn start_relay(&mut self, index: usize, cursors: &CatchUpCursors) {
        self.start_count += 1;
        let mut options = Options::new(ValidatorIndex(index as u8), self.start_count);
        options.id_window_length = self.id_window_length.unwrap_or(options.id_window_length);
        let mut relay = Relay::new(self.test.network.clone(), options, cursors);
        for (validator, node) in self.nodes.iter().enumerate() {
            if node.is_running() {
                relay.handle_connected(self.now, ValidatorIndex(validator as u8));
            }
        }
        let connection = self.start_count;
        self.relays[index] = Some(RelayHost {
            relay,
            connection,
            responses: Vec::new(),
            downloads: BTreeMap::new(),
            needs_poll: true,
        });
    }

    pub fn stop_relay(&mut self, index: usize) -> CatchUpCursors {
        self.relays[index].take().unwrap().relay.get_cursors()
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
        let (now, Some(host)) = (self.now, &mut self.relays[index]) else { return };
        host.downloads.retain(|_, queue| !queue.is_empty());
        let byte_count = self.bytes_per_second.unwrap_or(0) * TICK.as_millis() as usize / 1000;
        let share = byte_count / host.downloads.len().max(1);
        for (peer, queue) in &mut host.downloads {
            queue[0].0 = queue[0].0.saturating_sub(share);
            match queue.pop_front_if(|(remaining_bytes, _)| *remaining_bytes == 0) {
                Some((_, response)) => host.responses.push((*peer, response)),
                None => host.relay.handle_progress(now, ValidatorIndex(*peer as u8)),
            }
        }
        let is_due = host.relay.get_next_timeout().is_some_and(|timeout| timeout <= now);
        let needs_poll = mem::take(&mut host.needs_poll);
        if !needs_poll && !is_due && host.responses.is_empty() {
            return;
        }
        for (validator, response) in host.responses.drain(..) {
            host.relay.handle_response(now, ValidatorIndex(validator as u8), response);
        }
        for frame in host.relay.poll(now) {
            let target = usize::from(frame.validator);
            let node = self.validators.get_node(target);
            if !node.is_running() {
                continue;
            }
            let envelope: Envelope<Request> = codec::decode(&frame.bytes).unwrap();
            let request = envelope.body.clone();
            self.requests.push(SentRequest { relay: index, validator: target, request });
            let role = if target == index { Role::Relay } else { Role::Delegate };
            node.submit_request(
                RequestSource {
                    connection: host.connection,
                    ..RequestSource::new(index as u64, role)
                },
                envelope,
            );
        }
    }

    fn run_validator(&mut self, index: usize) {
        let interval = self.step_intervals.get(&index).unwrap_or(&TICK);
        let is_due = self.now.as_millis() % interval.as_millis() < TICK.as_millis();
        if !self.nodes[index].is_running() || !is_due {
            return;
        }
        if let Some(time) = self.clock_offsets.get(&index).map(|offset| self.now + *offset) {
            self.nodes[index].get_components().validator.set_unix_time(time);
        }
        for reply in self.get_node(index).poll_replies() {
            if reply.connection == TEST_CONNECTION {
                self.test_responses.push(reply.response.body);
                continue;
            }
            let mut hosts = (0..)
                .zip(&mut self.relays)
                .filter_map(|(relay, host)| Some((relay, host.as_mut()?)));
            let Some((relay, host)) = hosts.find(|(_, host)| host.connection == reply.connection)
            else {
                continue;
            };
            if let Response::CompactRecords(records) = &reply.response.body {
                *self.served_counts.entry((relay, index)).or_default() += records.len();
            }
            if self.bytes_per_second.is_some() && relay != index {
                let length = codec::get_encoded_length(&reply.response);
                host.downloads.entry(index).or_default().push_back((length, reply.response));
            } else {
                host.responses.push((index, reply.response));
            }
        }
    }

    /// Sends a request as a gateway. Its response goes to [`Self::test_responses`].
    pub fn submit_request(&mut self, index: usize, body: Request) {
        let client = RequestSource::new(TEST_CONNECTION, Role::Gateway);
        self.get_node(index).submit_request(client, Envelope { id: 0, body });
    }

    /// Like [`Self::submit_request`], as an unlisted client.
    pub fn submit_public_request(&mut self, index: usize, body: Request) {
        let client = RequestSource::new(TEST_CONNECTION, Role::Public);
        self.get_node(index).submit_request(client, Envelope { id: 0, body });
    }

    // These two forward to the testkit's methods, so that their arguments may borrow `self`.
    pub fn apply_records(&mut self, validators: Range<usize>, records: &[Record]) {
        self.validators.apply_records(validators, records);
    }

    pub fn lock_transfers(&mut self, validators: Range<usize>, transfers: &[SignedTransfer]) {
        self.validators.lock_transfers(validators, transfers);
    }

    pub fn get_relay(&self, index: usize) -> &Relay {
        &self.relays[index].as_ref().unwrap().relay
    }

    pub fn get_statistics(&self, index: usize) -> Statistics {
        self.get_relay(index).get_statistics()
    }

    pub fn sum_statistics(&self, get_count: impl Fn(Statistics) -> u64) -> u64 {
        self.relays.iter().flatten().map(|host| get_count(host.relay.get_statistics())).sum()
    }

    /// Returns a transfer with `output_count` outputs of about 100 bytes each.
    pub fn sign_large_transfer(
        &self,
        sender: usize,
        sequence: u64,
        output_count: usize,
    ) -> SignedTransfer {
        let small = self.test.sign_transfer(sender, sequence, &[(0, 1)]).transfer;
        let output = Output {
            memo: Memo::new(&[7; 64]).unwrap(),
            ..small.expect_payment().get_outputs()[0].clone()
        };
        let transfer = Transfer::new(*small.get_slot(), vec![output; output_count]).unwrap();
        transfer.sign(self.test.network.get_id(), &TestNetwork::derive_account_key(sender))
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
        let first = self.test.sign_transfer(sender, 0, &[(recipient, 1)]).transfer;
        let outputs = vec![first.expect_payment().get_outputs()[0].clone(); output_count];
        let build_record = |sequence| {
            let slot = Slot { sequence, ..*first.get_slot() };
            let transfer = Transfer::new(slot, outputs.clone()).unwrap();
            // A record omits the sender's signature.
            self.test.certify_batch(&[SignedTransfer { transfer, signature: [0; 64] }])
        };
        sequences.map(Sequence).map(build_record).collect()
    }
}
