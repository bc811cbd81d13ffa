//! The entry point that the gateway's interfaces share.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use quorumpay_client::{Operation, Outcome, Reply, stream::TaggedOperation};
use quorumpay_protocol::Network;
use quorumpay_transport::FramePermit;
use tokio::sync::{mpsc, oneshot};

use crate::{
    engine::Submission,
    machine::ClientId,
    session::{Origin, Session, Sink},
};

/// Executes operations in the gateway's process, under the same admission control and in the same
/// batches as those of the binary interface.
#[derive(Clone)]
pub struct GatewayHandle {
    network: Arc<Network>,
    submissions: mpsc::Sender<Submission>,
    client: ClientId,
    client_count: Arc<AtomicU64>,
}

impl GatewayHandle {
    pub(crate) fn new(network: Arc<Network>, submissions: mpsc::Sender<Submission>) -> Self {
        Self { network, submissions, client: ClientId(0), client_count: Arc::new(1.into()) }
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns a handle with its own fair share. Clones of a handle have one share.
    #[must_use]
    pub fn create_client(&self) -> Self {
        self.create_source_client(rand::random())
    }

    /// Returns a handle that divides one share with the other clients of `source_hash`.
    pub(crate) fn create_source_client(&self, source_hash: u64) -> Self {
        let index = self.client_count.fetch_add(1, Ordering::Relaxed);
        Self { client: ClientId::new(source_hash, index), ..self.clone() }
    }

    /// Returns the first reply to `operation`. Dropping the future does not cancel the operation.
    pub async fn execute(&self, operation: Operation) -> Reply {
        let (caller, reply) = oneshot::channel();
        let session = self.open_session(Sink::Call(Mutex::new(Some(caller))), Origin::Client);
        let shed_reply = operation.to_overloaded_reply();
        self.submit_operations(session, vec![(0, operation)], FramePermit::default()).await;
        // The sender is dropped without a reply only when the gateway has stopped, which sheds like a draining one.
        reply.await.unwrap_or(shed_reply)
    }

    /// Like [`Self::execute`], but also returns the reply that `notify_spendable` adds to a certificate.
    pub(crate) async fn collect_replies(&self, operation: Operation) -> Vec<Reply> {
        if !operation.is_spendable_requested() {
            return vec![self.execute(operation).await];
        }
        let (caller, mut receiver) = mpsc::unbounded_channel();
        let (session, shed_reply) = (
            self.open_session(Sink::Channel(caller), Origin::Client),
            operation.to_overloaded_reply(),
        );
        self.submit_operations(session, vec![(0, operation)], FramePermit::default()).await;
        let mut replies = vec![receiver.recv().await.unwrap_or(shed_reply)];
        if let [Reply::Outcome(Outcome::Final(_))] = replies[..] {
            replies.extend(receiver.recv().await);
        }
        replies
    }

    pub(crate) fn open_session(&self, sink: Sink, origin: Origin) -> Arc<Session> {
        Session::new(sink, self.client, origin, self.network.clone())
    }

    /// Waits while the engine is behind, so that its clients are read more slowly.
    pub(crate) async fn submit_operations(
        &self,
        session: Arc<Session>,
        operations: Vec<TaggedOperation>,
        permit: FramePermit,
    ) {
        self.submissions.send(Submission::Operations(session, operations, permit)).await.ok();
    }

    /// Sheds all later operations, and waits until the earlier ones are answered.
    pub(crate) async fn drain_operations(&self) {
        let (sender, drained) = oneshot::channel();
        self.submissions.send(Submission::Drain(sender)).await.ok();
        drained.await.ok();
    }
}
