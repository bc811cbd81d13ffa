//! Self-reconnecting connections to a fixed list of peers, with one event stream.
//!
//! Each peer has its own budget of undelivered events. A peer that exhausts it is not read until
//! the consumer catches up, so it delays other peers by at most that budget.

use std::{
    mem::{discriminant, replace},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use quorumpay_crypto::SigningKey;
use quorumpay_sansio::Backoff;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    ConnectionOptions, FrameReceiver, FrameSender, PublicKey, SendError, TransportError,
    client::connect_with_config, tls,
};

/// Jitter multiplies each delay by 1 to 2, which spreads the handshakes of a restarted server's clients.
const RECONNECT_BACKOFF: Backoff =
    Backoff::new(Duration::from_millis(20), Duration::from_millis(250));
/// A connection that lasts as long as the longest delay resets the backoff.
const MIN_STABLE_DURATION: Duration = Duration::from_millis(500);

/// The payload bytes of one peer's undelivered events. A longer frame takes the whole budget.
const EVENT_BUDGET_BYTES: usize = 1 << 20;
/// One peer's undelivered events: 13 flooding peers put at most 416 ahead of an honest peer's.
const MAX_EVENTS_PER_PEER: usize = 32;

/// A server to stay connected to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Peer {
    /// `host:port`, resolved again at each connection attempt.
    pub endpoint: String,
    pub key: PublicKey,
}

/// An event of the peer at an index. For each peer, `Connected` and `Disconnected` alternate, and
/// frames occur only between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LinkEvent {
    Connected(usize),
    Frame(usize, Bytes),
    /// Frames sent since `Connected` may have been lost.
    Disconnected(usize),
}

impl LinkEvent {
    fn get_length(&self) -> usize {
        if let Self::Frame(_, frame) = self { frame.len() } else { 0 }
    }
}

/// Takes the `events` that a consumer handles between two polls of its state machine: up to `max_count`, and
/// none after the frames have reached one peer's budget. A peer can refill that budget during each frame.
pub fn limit_events(
    mut events: impl Iterator<Item = LinkEvent>,
    max_count: usize,
) -> impl Iterator<Item = LinkEvent> {
    let mut byte_count = 0;
    let take_event = move || {
        let event = (byte_count < EVENT_BUDGET_BYTES).then(|| events.next())??;
        byte_count += event.get_length();
        Some(event)
    };
    std::iter::from_fn(take_event).take(max_count)
}

/// Sends to peers by index. Dropping the last clone closes every connection.
///
/// A connection becomes usable when its [`LinkEvent::Connected`] is taken from [`LinkEvents`], so a
/// frame never reaches a connection that the consumer does not know about. Methods panic if `index`
/// is not the index of a peer.
#[derive(Clone)]
pub struct Links {
    states: Arc<[Mutex<LinkState>]>,
    peers: Arc<[watch::Sender<Peer>]>,
    _tasks: Arc<[AbortOnDropHandle<()>]>,
}

#[derive(Default)]
struct LinkState {
    sender: Option<FrameSender>,
    last_error: Option<TransportError>,
}

impl Links {
    /// Starts connecting to `peers`. Must be called within a Tokio runtime.
    pub fn start(
        peers: impl IntoIterator<Item = Peer>,
        identity: Option<&SigningKey>,
        options: ConnectionOptions,
    ) -> (Self, LinkEvents) {
        let peers: Arc<[_]> = peers.into_iter().map(watch::Sender::new).collect();
        let states: Arc<[_]> = peers.iter().map(|_| Mutex::default()).collect();
        // Bounded by the budgets: each queued event holds a permit.
        let (event_sender, events) = mpsc::unbounded_channel();
        let tasks = peers.iter().enumerate().map(|(index, peer)| {
            let link = Link {
                index,
                peer: peer.subscribe(),
                identity: identity.cloned(),
                options,
                states: states.clone(),
                budget: Arc::new(Semaphore::new(EVENT_BUDGET_BYTES)),
                events: event_sender.clone(),
            };
            AbortOnDropHandle::new(tokio::spawn(link.run()))
        });
        let _tasks = tasks.collect();
        (Self { _tasks, peers, states: states.clone() }, LinkEvents { events, states })
    }

    /// Closes the connection at `index` and connects to `peer`, unless that is its peer already.
    pub fn replace_peer(&self, index: usize, peer: Peer) {
        self.peers[index].send_if_modified(|current| replace(current, peer) != *current);
    }

    /// Queues `frame` without blocking. Fails with [`SendError::Closed`] while the peer is
    /// disconnected: nothing is kept for a later connection.
    pub fn try_send(&self, index: usize, frame: Bytes) -> Result<(), SendError> {
        self.states[index].lock().sender.as_ref().ok_or(SendError::Closed)?.try_send(frame)
    }

    /// Returns the sender of the peer's current connection. Closing it causes a reconnection.
    pub fn get_sender(&self, index: usize) -> Option<FrameSender> {
        self.states[index].lock().sender.clone()
    }

    /// Calls [`FrameSender::take_frame_progress`] on the peer's current connection.
    pub fn take_frame_progress(&self, index: usize) -> bool {
        self.states[index].lock().sender.as_ref().is_some_and(FrameSender::take_frame_progress)
    }

    /// Returns why the peer's latest connection or attempt failed, or `None` while it is connected
    /// or its first attempt is in progress.
    pub fn get_last_error(&self, index: usize) -> Option<TransportError> {
        self.states[index].lock().last_error.clone()
    }

    /// Iterates over the results of [`Self::get_last_error`] that are errors.
    pub fn iter_last_errors(&self) -> impl Iterator<Item = TransportError> {
        (0..self.states.len()).filter_map(|index| self.get_last_error(index))
    }
}

/// The events of all peers of one [`Links`].
pub struct LinkEvents {
    events: mpsc::UnboundedReceiver<QueuedEvent>,
    states: Arc<[Mutex<LinkState>]>,
}

struct QueuedEvent {
    event: LinkEvent,
    /// The new connection's sender, for `Connected`.
    sender: Option<FrameSender>,
    _permit: OwnedSemaphorePermit,
}

impl LinkEvents {
    /// Returns the next event, or `None` once every [`Links`] clone is dropped or if there are no
    /// peers. Cancel-safe.
    pub async fn receive(&mut self) -> Option<LinkEvent> {
        let queued = self.events.recv().await?;
        Some(self.deliver_event(queued))
    }

    /// Returns the next event if one is queued.
    pub fn try_receive(&mut self) -> Option<LinkEvent> {
        let queued = self.events.try_recv().ok()?;
        Some(self.deliver_event(queued))
    }

    fn deliver_event(&self, queued: QueuedEvent) -> LinkEvent {
        if let LinkEvent::Connected(index) | LinkEvent::Disconnected(index) = queued.event {
            self.states[index].lock().sender = queued.sender;
        }
        queued.event
    }
}

/// The task that maintains the connection to one peer.
struct Link {
    index: usize,
    peer: watch::Receiver<Peer>,
    identity: Option<SigningKey>,
    options: ConnectionOptions,
    states: Arc<[Mutex<LinkState>]>,
    budget: Arc<Semaphore>,
    events: mpsc::UnboundedSender<QueuedEvent>,
}

impl Link {
    async fn run(self) {
        let mut peers = self.peer.clone();
        while !self.events.is_closed() {
            let peer = peers.borrow_and_update().clone();
            self.maintain_connection(peer, &mut peers).await;
        }
    }

    /// Returns when `peers` has another peer, or the consumer is dropped.
    async fn maintain_connection(&self, peer: Peer, peers: &mut watch::Receiver<Peer>) {
        let config =
            tls::build_client_config(peer.key, self.identity.as_ref(), self.options.protocol);
        let mut replacement = pin!(peers.changed().fuse());
        let (mut retry_count, mut busy_delay) = (0, Duration::ZERO);
        while !self.events.is_closed() {
            let start_time = Instant::now();
            let result = tokio::select! {
                result = connect_with_config(&peer.endpoint, config.clone(), self.options) => result,
                Ok(()) = &mut replacement => return,
            };
            match result {
                Ok((receiver, sender)) => {
                    let connect_time = Instant::now();
                    let mut forwarding = pin!(self.forward_frames(receiver, sender.clone()));
                    tokio::select! {
                        biased;
                        () = &mut forwarding => {}
                        Ok(()) = &mut replacement => {
                            sender.abort();
                            return forwarding.await;
                        }
                    }
                    // A peer that closes each connection at once keeps its backoff.
                    if connect_time.elapsed() >= MIN_STABLE_DURATION {
                        (retry_count, busy_delay) = (0, Duration::ZERO);
                    }
                }
                Err(error) => {
                    // A server that is down or full refuses at once, and an attempt costs it little.
                    busy_delay = match error {
                        TransportError::Connect { .. } => Duration::ZERO,
                        _ => {
                            busy_delay.max(start_time.elapsed()).min(self.options.max_busy_backoff)
                        }
                    };
                    self.record_error(error);
                }
            }
            let delay = RECONNECT_BACKOFF.get_delay(retry_count).max(busy_delay);
            tokio::select! {
                () = sleep(rand::random_range(delay..=2 * delay)) => {}
                Ok(()) = &mut replacement => return,
            }
            retry_count = retry_count.saturating_add(1);
        }
    }

    async fn forward_frames(&self, mut receiver: FrameReceiver, sender: FrameSender) {
        self.states[self.index].lock().last_error = None;
        self.queue_event(LinkEvent::Connected(self.index), Some(sender)).await;
        let error = loop {
            match receiver.receive().await {
                Ok(frame) => self.queue_event(LinkEvent::Frame(self.index, frame), None).await,
                Err(error) => break error,
            }
        };
        drop(receiver);
        self.record_error(error);
        self.queue_event(LinkEvent::Disconnected(self.index), None).await;
    }

    async fn queue_event(&self, event: LinkEvent, sender: Option<FrameSender>) {
        let cost =
            event.get_length().clamp(EVENT_BUDGET_BYTES / MAX_EVENTS_PER_PEER, EVENT_BUDGET_BYTES);
        let permit = self.budget.clone().acquire_many_owned(cost as u32).await;
        let _permit = permit.expect("the budget semaphore is never closed");
        // A send fails only after the consumer is dropped, when no event matters.
        self.events.send(QueuedEvent { event, sender, _permit }).ok();
    }

    fn record_error(&self, error: TransportError) {
        let previous = self.states[self.index].lock().last_error.replace(error.clone());
        let is_repeated = previous.as_ref().map(discriminant) == Some(discriminant(&error));
        let endpoint = self.peer.borrow().endpoint.clone();
        match error {
            // No retry corrects these, so the operator must see them.
            TransportError::ProtocolMismatch { .. } | TransportError::ServerKeyMismatch { .. }
                if !is_repeated =>
            {
                tracing::warn!(index = self.index, endpoint, %error, "link is down");
            }
            _ => {
                tracing::debug!(index = self.index, endpoint, %error, "link is down")
            }
        }
    }
}
