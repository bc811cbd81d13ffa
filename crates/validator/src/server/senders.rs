//! The send queues of all connections. The listener's pool bounds their sum.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use quorumpay_protocol::{
    codec,
    message::{Envelope, Response},
};
use quorumpay_transport::FrameSender;

use super::{monitoring, slot_requests::SlotRequests};
use crate::ConnectionId;

#[derive(Clone)]
struct ReplyRoute {
    sender: FrameSender,
    /// Set for a listed gateway.
    slot_requests: Option<Arc<SlotRequests>>,
}

#[derive(Default)]
pub struct Senders {
    senders: RwLock<HashMap<ConnectionId, ReplyRoute>>,
}

impl Senders {
    pub fn insert_sender(
        &self,
        connection: ConnectionId,
        sender: FrameSender,
        slot_requests: Option<Arc<SlotRequests>>,
    ) {
        self.senders.write().insert(connection, ReplyRoute { sender, slot_requests });
        metrics::gauge!("quorumpay_validator_connections").increment(1);
    }

    /// Also discards the queued frames, which nobody will read.
    pub fn remove_sender(&self, connection: ConnectionId) {
        if let Some(ReplyRoute { sender, .. }) = self.senders.write().remove(&connection) {
            sender.abort();
            metrics::gauge!("quorumpay_validator_connections").decrement(1);
        }
    }

    /// Sends `responses` without blocking, or disconnects a client whose queue is full. The caller
    /// writes to a listed gateway's socket, which saves a wake-up.
    pub fn send_responses<'a>(
        &self,
        connection: ConnectionId,
        responses: impl Iterator<Item = &'a Envelope<Response>>,
    ) {
        let Some(ReplyRoute { sender, slot_requests }) =
            self.senders.read().get(&connection).cloned()
        else {
            return;
        };
        let mut frames = responses.filter_map(|response| {
            let frame = Bytes::from(codec::encode(response));
            let is_admitted = slot_requests
                .as_ref()
                .is_none_or(|requests| requests.admit_reply(response.id, frame.len()));
            is_admitted
                .then_some(frame)
                .inspect(|frame| monitoring::record_reply(&response.body, frame.len()))
        });
        let result = match slot_requests {
            Some(_) => sender.try_send_inline(frames),
            None => frames.try_for_each(|frame| sender.try_send(frame)),
        };
        if result.is_err() {
            sender.abort();
        }
    }
}
