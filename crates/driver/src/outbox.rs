//! The driver's outputs, and the request ids that route each response back to its component.

use std::time::Duration;

use bytes::Bytes;
use quorumpay_protocol::{
    codec,
    message::{Envelope, Request},
};

use crate::{Completion, Reply, ValidatorSet};

/// One encoded request for a set of validators. Frames must be sent in order on each connection.
#[derive(Clone, Debug)]
pub struct RequestFrame {
    pub validators: ValidatorSet,
    /// The id inside `bytes`. If a send queue is full, pass the driver a
    /// [`Rejection::Overloaded`](quorumpay_protocol::message::Rejection) with this id.
    pub request_id: u64,
    /// An encoded `Envelope<Request>`.
    pub bytes: Bytes,
}

impl RequestFrame {
    /// Returns whether the frame holds a certificate. A validator that misses one falls behind.
    pub fn is_delivery(&self) -> bool {
        matches!(Component::from_request_id(self.request_id), Component::Delivery)
    }
}

/// One batch whose voting has ended.
#[derive(Clone, Copy, Debug)]
pub struct BatchStatistics {
    pub transfer_count: usize,
    pub certified_count: usize,
    /// Whether every connected validator was asked.
    pub is_broadcast: bool,
    pub duration: Duration,
}

/// Everything that the driver produced since the last poll.
#[derive(Debug)]
pub struct DriverOutput<T> {
    pub frames: Vec<RequestFrame>,
    pub completions: Vec<Completion<T>>,
    pub batches: Vec<BatchStatistics>,
}

impl<T> Default for DriverOutput<T> {
    fn default() -> Self {
        Self { frames: Vec::new(), completions: Vec::new(), batches: Vec::new() }
    }
}

/// The sender of a request, stored in the low bits of its id.
#[derive(Clone, Copy)]
pub enum Component {
    Voting,
    Delivery,
    Lookups,
    Reads,
    Queries,
    Activity,
    DoubleVotes,
}

impl Component {
    const ALL: [Self; 7] = [
        Self::Voting,
        Self::Delivery,
        Self::Lookups,
        Self::Reads,
        Self::Queries,
        Self::Activity,
        Self::DoubleVotes,
    ];

    pub fn from_request_id(request_id: u64) -> Self {
        Self::ALL[(request_id % Self::ALL.len() as u64) as usize]
    }
}

/// A request with its id, encoded once for all validators and all resends.
pub struct EncodedRequest {
    pub id: u64,
    bytes: Bytes,
}

impl EncodedRequest {
    pub fn new(id: u64, body: Request) -> Self {
        Self { id, bytes: codec::encode(&Envelope { id, body }).into() }
    }
}

pub struct Outbox<T> {
    pub output: DriverOutput<T>,
    request_count: u64,
}

impl<T> Outbox<T> {
    pub fn new() -> Self {
        Self { output: DriverOutput::default(), request_count: 0 }
    }

    /// Returns an id that is greater than all earlier ones.
    pub fn allocate_id(&mut self, component: Component) -> u64 {
        self.request_count += 1;
        self.request_count * Component::ALL.len() as u64 + component as u64
    }

    pub fn encode_request(&mut self, component: Component, body: Request) -> EncodedRequest {
        EncodedRequest::new(self.allocate_id(component), body)
    }

    pub fn send_request(&mut self, validators: ValidatorSet, request: &EncodedRequest) {
        if !validators.is_empty() {
            let (request_id, bytes) = (request.id, request.bytes.clone());
            self.output.frames.push(RequestFrame { validators, request_id, bytes });
        }
    }

    pub fn send_reply(&mut self, tag: T, reply: Reply) {
        self.output.completions.push(Completion { tag, reply });
    }
}
