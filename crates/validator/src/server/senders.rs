//! The send queues of all connections. The listener's pool bounds their sum.

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use quorumpay_transport::FrameSender;

use crate::{ConnectionId, RequestSource, Role};

#[derive(Default)]
pub struct Senders {
    senders: RwLock<HashMap<ConnectionId, (Role, FrameSender)>>,
}

impl Senders {
    pub fn insert_sender(&self, client: RequestSource, sender: FrameSender) {
        self.senders.write().insert(client.connection, (client.role, sender));
        metrics::gauge!("quorumpay_validator_connections").increment(1);
    }

    /// Also discards the queued frames, which nobody will read.
    pub fn remove_sender(&self, connection: ConnectionId) {
        if let Some((_, sender)) = self.senders.write().remove(&connection) {
            sender.abort();
            metrics::gauge!("quorumpay_validator_connections").decrement(1);
        }
    }

    /// Returns the bytes in the send queue of `connection`, if that is a listed gateway's.
    pub fn get_gateway_backlog(&self, connection: ConnectionId) -> Option<usize> {
        let senders = self.senders.read();
        let (role, sender) = senders.get(&connection)?;
        (*role == Role::Gateway).then(|| sender.get_queued_bytes())
    }

    /// Sends `frames` without blocking, or disconnects a client whose queue is full. A listed gateway's
    /// thread may be verifying a batch, so the caller writes to its socket.
    pub fn send_frames(&self, connection: ConnectionId, mut frames: impl Iterator<Item = Bytes>) {
        let Some((role, sender)) = self.senders.read().get(&connection).cloned() else { return };
        let result = match role {
            Role::Gateway => sender.try_send_inline(frames),
            _ => frames.try_for_each(|frame| sender.try_send(frame)),
        };
        if result.is_err() {
            sender.abort();
        }
    }
}
