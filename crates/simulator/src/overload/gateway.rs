//! A real gateway, with a queue for its CPU time and one for its outgoing link.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use quorumpay_client::{
    Operation, Reply,
    stream::{FrameBuilder, PROBE_FRAME, TaggedOperation, decode_frame},
};
use quorumpay_driver::{DriverConfig, TransferClass};
use quorumpay_gateway::{ClientId, GatewayMachine};
use quorumpay_protocol::Network;

use super::{
    Disturbance, Scenario, costs::GATEWAY_TRANSFER_COST, resource::Resource, scenario::START_TIME,
};

/// The bytes of a payment to one validator. The links together carry the capacity to all validators, and
/// as much again for certificates, reads and replies.
const LINK_BYTES_PER_PAYMENT: f64 = 2.0 * 150.0;
/// The source number of the first flood's client. Its operations and replies take no bandwidth.
const FIRST_FLOOD_SOURCE: usize = 1000;

#[derive(Clone, Copy)]
pub enum Destination {
    Validator(usize),
    Source(usize),
}

pub struct GatewayHost {
    /// The tag of an operation is its source, and its tag there.
    pub machine: GatewayMachine<(usize, u64)>,
    processor: Resource,
    link: Resource,
    link_bytes_per_s: f64,
    /// Each with the time at which it has left.
    frames: Vec<(Duration, Destination, Bytes)>,
    /// Each with the index of its client.
    pub flood_replies: Vec<(usize, Reply)>,
}

impl GatewayHost {
    pub fn new(scenario: &Scenario, network: Arc<Network>, seed: u64) -> Self {
        let config = DriverConfig {
            monitors_activity: true,
            cancels_deferred_requests: true,
            truncates_addresses: true,
            ..DriverConfig::default()
        };
        let mut link = Resource::default();
        if let (Disturbance::NarrowLinks(_), Some(outage)) =
            (scenario.disturbance, scenario.get_outage())
        {
            link.add_slowdown(outage, 4.0);
        }
        let total_bytes_per_s = scenario.get_capacity()
            * scenario.link_factor
            * LINK_BYTES_PER_PAYMENT
            * scenario.get_validator_count() as f64;
        Self {
            machine: GatewayMachine::new(network, config, 1 << 16, |(_, tag)| Some(*tag), seed),
            processor: Resource::default(),
            link,
            link_bytes_per_s: total_bytes_per_s / scenario.gateway_count as f64,
            frames: Vec::new(),
            flood_replies: Vec::new(),
        }
    }

    pub fn handle_client_frame(&mut self, now: Duration, source: usize, frame: Bytes) {
        if frame == PROBE_FRAME {
            return self.send_frame(now, Destination::Source(source), frame);
        }
        let operations: Vec<TaggedOperation> =
            decode_frame(&frame).expect("the router's frames decode");
        let operations = operations.into_iter().map(|(tag, operation)| ((source, tag), operation));
        self.machine.submit_operations(START_TIME + now, ClientId(source as u64), operations);
    }

    pub fn submit_flood(&mut self, now: Duration, client: usize, operations: Vec<Operation>) {
        let source = FIRST_FLOOD_SOURCE + client;
        let operations = operations.into_iter().map(|operation| ((source, 0), operation));
        self.machine.submit_operations(START_TIME + now, ClientId(source as u64), operations);
    }

    /// Polls the machine, and returns the frames with their departure times.
    pub fn poll_frames(&mut self, now: Duration) -> Vec<(Duration, Destination, Bytes)> {
        for job in self.machine.admit_operations(START_TIME + now) {
            self.machine.handle_verification(START_TIME + now, job.run());
        }
        let output = self.machine.poll(START_TIME + now);
        let end = self
            .processor
            .queue_work(now, GATEWAY_TRANSFER_COST * output.new_transfer_count as u32);
        for record in &output.records {
            let window = self.machine.get_window(START_TIME + now);
            let open_bytes = [TransferClass::Regular, TransferClass::Restricted]
                .map(|class| self.machine.get_driver().get_open_bytes(class));
            tracing::debug!("{now:.3?} window {window}, open {open_bytes:?}, {record:.1?}");
        }
        for frame in output.frames {
            for validator in frame.validators.iter() {
                self.send_frame(end, Destination::Validator(validator.into()), frame.bytes.clone());
            }
        }
        let mut replies = BTreeMap::<_, Vec<_>>::new();
        for completion in output.completions {
            let (source, tag) = completion.tag.tag;
            match source.checked_sub(FIRST_FLOOD_SOURCE) {
                Some(client) => self.flood_replies.push((client, completion.reply)),
                None => replies.entry(source).or_default().push((tag, completion.reply)),
            }
        }
        for (source, replies) in replies {
            let mut builder = FrameBuilder::default();
            builder.push_replies(replies);
            for frame in builder.take_frames() {
                self.send_frame(end, Destination::Source(source), frame);
            }
        }
        std::mem::take(&mut self.frames)
    }

    fn send_frame(&mut self, time: Duration, destination: Destination, frame: Bytes) {
        let duration = Duration::from_secs_f64(frame.len() as f64 / self.link_bytes_per_s);
        self.frames.push((self.link.queue_work(time, duration), destination, frame));
    }
}
