//! Stateful targets: no sequence of messages panics a validator, a quorum driver or a relay.

mod node;

use std::{collections::BTreeSet, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use node::{CheckedNode, decode_frame};
use quorumpay_client::{
    Outcome, Reply,
    driver::{Driver, DriverConfig},
    stream::{self, FrameBuilder, GatewayMessage},
    verify_operations,
};
use quorumpay_protocol::{
    ValidatorIndex, codec,
    message::{Envelope, Request, Response},
    recovery::{RecoveryInput, RecoveryTask},
};
use quorumpay_relay::{CatchUpCursors, Options, Relay};
use quorumpay_testkit::Role;

use crate::{
    fixture::{RECORD, TEST, VALIDATOR_COUNT},
    generator::Generator,
};

/// The honest steps after the end of the input, which outlast the driver's timeout.
const FINAL_STEP_COUNT: usize = 24;
const FINAL_STEP_INTERVAL: Duration = Duration::from_millis(250);

/// Returns `message` if the receiver's decoder lets it through.
fn transmit_message<T: BorshSerialize + BorshDeserialize>(message: T) -> Option<T> {
    codec::decode(&codec::encode(&message)).ok()
}

/// Sends adversarial requests to one validator, between restarts and disk losses.
pub fn check_requests(input: &[u8]) {
    let (mut generator, mut node) = (Generator::new(input), CheckedNode::start(0));
    while !generator.is_exhausted() {
        node.inner.advance_clock_to(node.inner.get_time() + generator.generate_delay());
        disturb_node(&mut generator, &mut node);
    }
    node.restart();
    node.assert_supply();
}

fn disturb_node(generator: &mut Generator, node: &mut CheckedNode) {
    match generator.choose_index(32) {
        28 => node.restart(),
        29 => node.inner.wipe_disks(),
        30.. => node.inner.submit_attestations(&TEST),
        _ => {
            let requests = (0..=generator.choose_index(3)).filter_map(|_| {
                let role = [Role::Relay, Role::Gateway, Role::Relay, Role::Public];
                let role = role[generator.choose_index(role.len())];
                Some((role, transmit_message(generator.generate_request())?))
            });
            node.exchange_requests(requests.collect());
        }
    }
    match node.send_request(Role::Relay, Request::Recover(RecoveryInput::Poll)) {
        Response::Task(RecoveryTask::Attest { challenge, .. }) => generator.challenge = challenge,
        Response::Task(RecoveryTask::Report { challenge, announcements, .. }) => {
            (generator.challenge, generator.announcements) = (challenge, announcements);
        }
        _ => {}
    }
}

/// Real validators behind an adversary that reorders, drops and replaces their responses.
struct Cluster<'a> {
    generator: Generator<'a>,
    nodes: [CheckedNode; VALIDATOR_COUNT],
    responses: Vec<(ValidatorIndex, Envelope<Response>)>,
    now: Duration,
    remaining_step_count: usize,
}

impl<'a> Cluster<'a> {
    fn start(input: &'a [u8]) -> Self {
        Self {
            generator: Generator::new(input),
            nodes: std::array::from_fn(CheckedNode::start),
            responses: Vec::new(),
            now: Duration::ZERO,
            remaining_step_count: FINAL_STEP_COUNT,
        }
    }

    /// Advances the time, and returns false after the last step.
    fn start_step(&mut self) -> bool {
        if self.generator.is_exhausted() {
            self.now += FINAL_STEP_INTERVAL;
            self.remaining_step_count -= 1;
        } else {
            self.now += self.generator.generate_delay();
        }
        self.nodes.iter_mut().for_each(|node| node.inner.advance_clock_to(self.now));
        if self.generator.choose_rarely(4) {
            let node = &mut self.nodes[self.generator.choose_index(VALIDATOR_COUNT)];
            disturb_node(&mut self.generator, node);
        }
        self.remaining_step_count > 0
    }

    /// Sometimes returns a validator whose connection breaks and is established again.
    fn choose_reconnection(&mut self) -> Option<ValidatorIndex> {
        let is_broken = self.generator.choose_rarely(16);
        is_broken.then(|| self.nodes[self.generator.choose_index(VALIDATOR_COUNT)].inner.index)
    }

    fn send_frame(&mut self, validator: ValidatorIndex, role: Role, frame: &[u8]) {
        let (Envelope { id, body: request }, index) = (decode_frame(frame), validator.into());
        let body = match self.generator.choose_index(16) {
            10..14 => self.generator.generate_response(index, &request),
            14 => self.generator.generate_rejection(),
            15 => return,
            _ => self.nodes[index].send_request(role, request),
        };
        let response = transmit_message(Envelope { id, body });
        self.responses.extend(response.map(|response| (validator, response)));
    }

    /// Returns the responses that arrive now. A response may be held back, or arrive twice.
    fn take_responses(&mut self) -> Vec<(ValidatorIndex, Envelope<Response>)> {
        let mut arrivals = Vec::new();
        self.responses.retain(|response| {
            let choice = self.generator.choose_index(16);
            arrivals.extend((choice != 15).then(|| response.clone()));
            choice >= 14
        });
        arrivals
    }
}

/// The driver answers every operation, with valid certificates and frames that a client accepts.
pub fn check_driver(input: &[u8]) {
    let mut cluster = Cluster::start(input);
    let mut driver = Driver::new(TEST.network.clone(), DriverConfig::default(), 0);
    cluster.nodes.iter().for_each(|node| driver.handle_connected(cluster.now, node.inner.index));
    let (mut unanswered, mut tags) = (BTreeSet::new(), 0u64..);
    while cluster.start_step() {
        let now = cluster.now;
        let operations = (0..cluster.generator.choose_index(3)).filter_map(|_| {
            tags.next().zip(transmit_message(cluster.generator.generate_operation()))
        });
        for (tag, operation) in verify_operations(&TEST.network, now, operations.collect()).0 {
            unanswered.insert(tag);
            driver.submit_operation(now, tag, operation);
        }
        if let Some(validator) = cluster.choose_reconnection() {
            driver.handle_disconnected(now, validator);
            driver.handle_connected(now, validator);
        }
        for (validator, response) in cluster.take_responses() {
            driver.handle_response(now, validator, response);
        }
        let output = driver.poll(now);
        driver.get_next_timeout();
        for frame in output.frames {
            for validator in frame.validators.iter() {
                cluster.send_frame(validator, Role::Gateway, &frame.bytes);
            }
        }
        let mut builder = FrameBuilder::default();
        builder.push_replies(output.completions.into_iter().map(|completion| {
            unanswered.remove(&completion.tag);
            if let Reply::Outcome(Outcome::Final(certified) | Outcome::Superseded(certified)) =
                &completion.reply
            {
                assert_eq!(
                    certified.to_certificate().verify(&TEST.network),
                    Ok(certified.get_id())
                );
            }
            (completion.tag, completion.reply)
        }));
        for frame in builder.take_frames() {
            stream::decode_frame::<GatewayMessage>(&frame).expect("an honest frame decodes");
        }
    }
    assert!(unanswered.is_empty(), "the operations {unanswered:?} have no reply");
}

pub fn check_relay(input: &[u8]) {
    run_relay(input, &CatchUpCursors::default());
}

/// Runs the relay of validator 0, which lacks a record that the others have.
pub fn run_relay(input: &[u8], cursors: &CatchUpCursors) {
    let mut cluster = Cluster::start(input);
    for node in &mut cluster.nodes[1..] {
        node.send_request(Role::Gateway, Request::Apply(vec![RECORD.encode()]));
    }
    let id_window_length = 1 + cluster.generator.choose_index(4);
    let options = Options { id_window_length, ..Options::new(ValidatorIndex(0), 0) };
    let mut relay = Relay::new(TEST.network.clone(), options, cursors);
    cluster.nodes.iter().for_each(|node| relay.handle_connected(cluster.now, node.inner.index));
    while cluster.start_step() {
        let now = cluster.now;
        if let Some(validator) = cluster.choose_reconnection() {
            relay.handle_disconnected(now, validator);
            relay.handle_connected(now, validator);
        }
        for (validator, response) in cluster.take_responses() {
            relay.handle_response(now, validator, response);
        }
        for frame in relay.poll(now) {
            let is_own = frame.validator == options.own_validator;
            let role = if is_own { Role::Relay } else { Role::Delegate };
            cluster.send_frame(frame.validator, role, &frame.bytes);
        }
        relay.get_statistics();
        relay.get_cursors();
        relay.get_next_timeout();
    }
    cluster.nodes[0].assert_supply();
}
