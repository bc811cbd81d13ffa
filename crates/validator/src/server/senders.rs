//! The send queues of all connections. The listener's pool bounds their sum.

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use quorumpay_transport::FrameSender;

use crate::{ConnectionId, RequestSource};

#[derive(Default)]
pub struct Senders {
    senders: RwLock<HashMap<ConnectionId, FrameSender>>,
}

impl Senders {
    pub fn insert_sender(&self, client: RequestSource, sender: FrameSender) {
        self.senders.write().insert(client.connection, sender);
        metrics::gauge!("quorumpay_validator_connections").increment(1);
    }

    /// Also discards the queued frames, which nobody will read.
    pub fn remove_sender(&self, connection: ConnectionId) {
        if let Some(sender) = self.senders.write().remove(&connection) {
            sender.abort();
            metrics::gauge!("quorumpay_validator_connections").decrement(1);
        }
    }

    /// Queues `frame` without blocking, or disconnects a client whose queue is full.
    pub fn send_frame(&self, connection: ConnectionId, frame: Bytes) {
        let Some(sender) = self.senders.read().get(&connection).cloned() else { return };
        if sender.try_send(frame).is_err() {
            sender.abort();
        }
    }
}
