//! Encoded requests, and the ids that route each response back.

use bytes::Bytes;
use quorumpay_protocol::{
    codec,
    cost::{RequestClass, compute_request_cost},
    message::{Envelope, Request},
};

use crate::FrameKind;

/// The sender of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Component {
    Voting,
    Delivery,
    Lookups,
    Reads,
    Preflights,
    Proposals,
    Queries,
    Expiries,
    Status,
    /// Announcements, cancellations and evidence.
    Notifications,
}

impl Component {
    const ALL: [Self; 10] = [
        Self::Voting,
        Self::Delivery,
        Self::Lookups,
        Self::Reads,
        Self::Preflights,
        Self::Proposals,
        Self::Queries,
        Self::Expiries,
        Self::Status,
        Self::Notifications,
    ];

    /// Returns an id that grows with `serial`.
    pub fn build_request_id(self, serial: u64) -> u64 {
        serial * Self::ALL.len() as u64 + self as u64
    }

    pub fn from_request_id(request_id: u64) -> Self {
        Self::ALL[(request_id % Self::ALL.len() as u64) as usize]
    }
}

/// A request with its id, encoded once for all validators and all resends.
pub struct EncodedRequest {
    pub id: u64,
    pub class: RequestClass,
    pub kind: FrameKind,
    /// Its share of a validator's window.
    pub cost: usize,
    /// Whether it is of a class that payments use, and must leave them their window.
    pub is_secondary: bool,
    pub bytes: Bytes,
}

impl EncodedRequest {
    pub fn new(id: u64, body: Request) -> Self {
        let envelope = Envelope { id, body };
        let bytes = Bytes::from(codec::encode(&envelope));
        let cost = compute_request_cost(&envelope.body, bytes.len());
        let kind = FrameKind::classify_request(&envelope.body);
        Self { id, class: envelope.body.get_class(), kind, cost, is_secondary: false, bytes }
    }
}
