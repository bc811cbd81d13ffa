//! The entry point that the gateway's interfaces share.

use std::sync::Arc;

use flume::Sender;
use parking_lot::Mutex;
use quorumpay_client::{Failure, Operation, Reply, stream::TaggedOperation};
use quorumpay_protocol::Network;
use tokio::sync::oneshot;

use crate::{
    admission::Usage,
    session::{GatewayState, Session, Sink, VerificationJob},
};

/// Executes operations in the gateway's process, under the same admission control and in the same
/// batches as those of the binary interface.
#[derive(Clone)]
pub struct GatewayHandle {
    network: Arc<Network>,
    pub(crate) state: Arc<GatewayState>,
    jobs: Sender<VerificationJob>,
    usage: Arc<Usage>,
}

impl GatewayHandle {
    pub(crate) fn new(
        network: Arc<Network>,
        state: Arc<GatewayState>,
        jobs: Sender<VerificationJob>,
    ) -> Self {
        Self { network, state, jobs, usage: Arc::default() }
    }

    pub fn get_network(&self) -> &Arc<Network> {
        &self.network
    }

    /// Returns a handle with its own fair share of the window. Clones of a handle have one share.
    #[must_use]
    pub fn create_client(&self) -> Self {
        Self { usage: Arc::default(), ..self.clone() }
    }

    /// Returns the first reply to `operation`. Dropping the future does not cancel the operation.
    pub async fn execute(&self, operation: Operation) -> Reply {
        let (caller, reply) = oneshot::channel();
        let session = self.open_session(Sink::Call(Mutex::new(Some(caller))));
        self.submit_operations(&session, vec![(0, operation)]);
        drop(session);
        // The sender is dropped without a reply only when the gateway has stopped.
        reply.await.unwrap_or(Reply::Failed(Failure::Unreachable))
    }

    pub(crate) fn open_session(&self, sink: Sink) -> Arc<Session> {
        Session::new(sink, self.usage.clone())
    }

    pub(crate) fn submit_operations(
        &self,
        session: &Arc<Session>,
        operations: Vec<TaggedOperation>,
    ) {
        if let Some(job) = self.state.admit_operations(session, operations) {
            self.jobs.send(job).expect("the verifier threads outlive every handle");
        }
    }
}
