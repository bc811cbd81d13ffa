//! The send queues of all connections, and the bound on their sum.
//!
//! A reply can be a thousand times larger than its request, so a bound for each connection would let
//! thousands of clients that never read exhaust the memory.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use foldhash::HashMap;
use parking_lot::RwLock;
use quorumpay_transport::FrameSender;

use crate::{Client, ConnectionId, Role};

/// The queues of all unlisted clients together: two full replies for each of 256 relays.
const MAX_PUBLIC_QUEUED_BYTES: usize = 512 << 20;
/// The sum is checked each time this fraction of its bound has been queued.
const CHECKS_PER_BOUND: usize = 16;

pub struct Senders {
    senders: RwLock<HashMap<ConnectionId, (Role, FrameSender)>>,
    max_public_bytes: usize,
    unchecked_bytes: AtomicUsize,
}

impl Default for Senders {
    fn default() -> Self {
        Self::new(MAX_PUBLIC_QUEUED_BYTES)
    }
}

impl Senders {
    fn new(max_public_bytes: usize) -> Self {
        Self { senders: RwLock::default(), max_public_bytes, unchecked_bytes: 0.into() }
    }

    pub fn insert_sender(&self, client: Client, sender: FrameSender) {
        self.senders.write().insert(client.connection, (client.role, sender));
        metrics::gauge!("quorumpay_validator_connections").increment(1);
    }

    /// Also discards the queued frames, which would otherwise outlast the bound.
    pub fn remove_sender(&self, connection: ConnectionId) {
        if let Some((_, sender)) = self.senders.write().remove(&connection) {
            sender.abort();
            metrics::gauge!("quorumpay_validator_connections").decrement(1);
        }
    }

    /// Queues `frame` without blocking, or disconnects a client whose queue is full.
    pub fn send_frame(&self, connection: ConnectionId, frame: Bytes) {
        let Some((role, sender)) = self.senders.read().get(&connection).cloned() else { return };
        let length = frame.len();
        if sender.try_send(frame).is_err() {
            sender.abort();
        } else if role == Role::Public
            && self.unchecked_bytes.fetch_add(length, Relaxed) + length
                >= self.max_public_bytes / CHECKS_PER_BOUND
        {
            self.unchecked_bytes.store(0, Relaxed);
            self.evict_slow_readers();
        }
    }

    /// Disconnects the unlisted clients with the longest queues, until the sum is within its bound.
    fn evict_slow_readers(&self) {
        let senders = self.senders.read();
        let mut queues: Vec<_> = (senders.values())
            .filter(|(role, sender)| *role == Role::Public && !sender.is_closed())
            .map(|(_, sender)| (sender.get_queued_bytes(), sender))
            .filter(|(queued_bytes, _)| *queued_bytes > 0)
            .collect();
        queues.sort_unstable_by_key(|(queued_bytes, _)| *queued_bytes);
        let mut total_bytes = 0;
        for (queued_bytes, sender) in queues {
            total_bytes += queued_bytes;
            if total_bytes > self.max_public_bytes {
                sender.abort();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use quorumpay_protocol::SigningKey;
    use quorumpay_transport::{ConnectionOptions, Listener, ListenerOptions, connect};

    use super::*;

    /// The test has one thread and does not yield while it sends, so nothing leaves the queues.
    #[tokio::test]
    async fn longest_public_queues_are_evicted_beyond_the_sum() {
        let (key, options) = (SigningKey::from_seed(&[1; 32]), ConnectionOptions::new("a/1", 64));
        let address = ([127, 0, 0, 1], 0).into();
        let mut listener = Listener::bind(address, &key, ListenerOptions::new(options)).unwrap();
        let (senders, endpoint) = (Senders::new(100_000), listener.local_address().to_string());
        let queues = [
            (Role::Gateway, 900_000),
            (Role::Public, 60_000),
            (Role::Public, 30_000),
            (Role::Public, 20_000),
        ];
        let mut connections = Vec::new();
        for (connection, (role, _)) in (0..).zip(queues) {
            let client = connect(&endpoint, key.public_key(), None, options).await.unwrap();
            let server = listener.accept().await;
            senders.insert_sender(Client { connection, role }, server.sender.clone());
            connections.push((client, server));
        }
        for (connection, (_, length)) in (0..).zip(queues) {
            senders.send_frame(connection, vec![0; length].into());
        }
        let closed =
            Vec::from_iter(connections.iter().map(|(_, server)| server.sender.is_closed()));
        assert_eq!(closed, [false, true, false, false]);
    }
}
