//! Where the replies to a connection or a call leave.

use std::{collections::BTreeSet, mem, sync::Arc};

use parking_lot::Mutex;
use quorumpay_client::{Reply, stream::FrameBuilder};
use quorumpay_protocol::{KeyId, Network};
use quorumpay_transport::{FrameSender, PublicKey, SendError};
use tokio::sync::{mpsc, oneshot};

use crate::machine::ClientId;

/// The destination of replies.
pub enum Sink {
    Stream(FrameSender),
    /// One in-process call, which takes the first reply.
    Call(Mutex<Option<oneshot::Sender<Reply>>>),
    /// One in-process call, which takes both replies of a submission with `notify_spendable`.
    Channel(mpsc::UnboundedSender<Reply>),
}

/// Who has opened a session. Only a client's operations are forwarded, so none is forwarded twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Client,
    /// A gateway of the network file, whose tags name its clients.
    Ingress,
    /// A peer with another TLS key. It may be a gateway of a later network file.
    UnlistedKey,
}

impl Origin {
    pub fn classify_peer(network: &Network, peer_key: Option<PublicKey>) -> Self {
        let gateways = &network.get_file().gateways;
        match peer_key {
            None => Self::Client,
            Some(key) if gateways.iter().any(|entry| entry.public_key == key) => Self::Ingress,
            Some(_) => Self::UnlistedKey,
        }
    }
}

/// One connection, or one in-process call.
pub struct Session {
    pub sink: Sink,
    pub client: ClientId,
    pub origin: Origin,
    pub network: Arc<Network>,
    /// The lock keeps the changes ahead of every later reply.
    key_changes: Mutex<SentKeyChanges>,
}

#[derive(Default)]
struct SentKeyChanges {
    /// How many of the committee's changes a stream has or has been sent.
    count: usize,
    /// Those that the client has named, until its first reply.
    known: BTreeSet<KeyId>,
}

/// The session of an operation, and the tag that it has there.
#[derive(Clone)]
pub struct ReplyAddress {
    pub session: Arc<Session>,
    pub tag: u64,
    /// Whether the client has its certificate from a batcher, and awaits only the second reply.
    pub has_certificate: bool,
}

impl ReplyAddress {
    pub fn new(session: Arc<Session>, tag: u64) -> Self {
        Self { session, tag, has_certificate: false }
    }

    /// The calls of one client are independent, as those of wallets behind one address are.
    pub fn get_stream_tag(&self) -> Option<u64> {
        matches!(self.session.sink, Sink::Stream(_)).then_some(self.tag)
    }
}

impl Session {
    pub fn new(sink: Sink, client: ClientId, origin: Origin, network: Arc<Network>) -> Arc<Self> {
        Arc::new(Self { sink, client, origin, network, key_changes: Mutex::default() })
    }

    /// Omits the changes of `keys` from those that precede the first reply.
    pub fn record_known_keys(&self, keys: Vec<KeyId>) {
        let changed = self.network.get_committee().list_changed_keys();
        self.key_changes.lock().known =
            keys.into_iter().filter(|id| changed.binary_search(id).is_ok()).collect();
    }

    /// Returns false if the connection was closed, because its send queue is full.
    pub fn send_replies(&self, replies: impl Iterator<Item = (u64, Reply)>) -> bool {
        match &self.sink {
            Sink::Stream(sender) => {
                let mut builder = FrameBuilder::default();
                let mut sent = self.key_changes.lock();
                let known = mem::take(&mut sent.known);
                sent.count =
                    builder.push_key_changes(self.network.get_committee(), sent.count, &known);
                builder.push_replies(replies);
                for frame in builder.take_frames() {
                    if sender.try_send(frame) == Err(SendError::Full) {
                        sender.close();
                        return false;
                    }
                }
            }
            Sink::Channel(caller) => replies.for_each(|(_, reply)| _ = caller.send(reply)),
            Sink::Call(caller) => replies.for_each(|(_, reply)| {
                if let Some(caller) = caller.lock().take() {
                    caller.send(reply).ok();
                }
            }),
        }
        true
    }
}
