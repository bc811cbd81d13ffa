//! Runs queries on workers, so that serving a peer's catch-up takes no time from votes.

use std::collections::VecDeque;

use quorumpay_protocol::{
    access::AccessError,
    message::{Rejection, Response},
};
use quorumpay_storage::StorageError;

use super::query_queue::QueryQueue;
use crate::machine::{
    admission::AdmissionPermit,
    client::{ClientId, ConnectionId, TrafficClass},
    context::{Context, Outbox},
    durable::{CommitBarrier, CommitToken, ImmediateResponse},
    group_commit::GroupCommit,
    job::{Job, JobResult},
    work::archives::{Archives, MeteredArchives, report_read_error},
};

type QueryJob = Box<dyn FnOnce(AdmissionPermit, &mut MeteredArchives) -> JobResult + Send>;
/// Queues a query whose commit has finished.
type QueryStarter = Box<dyn FnOnce(&mut ArchiveServer, AdmissionPermit, CommitToken) + Send>;

pub(crate) struct ArchiveServer {
    archives: Archives,
    /// Queries that wait for a commit, in the order of their barriers.
    uncommitted: VecDeque<(CommitBarrier, AdmissionPermit, QueryStarter)>,
    queues: [QueryQueue<QueryJob>; TrafficClass::COUNT],
}

impl ArchiveServer {
    pub fn new(archives: Archives) -> Self {
        Self { archives, uncommitted: VecDeque::new(), queues: Default::default() }
    }

    pub fn get_archives(&self) -> &Archives {
        &self.archives
    }

    /// Queues a job that runs `read` and continues the request with `resume`.
    pub fn queue_query<T>(
        &mut self,
        permit: AdmissionPermit,
        read: impl FnOnce(&mut MeteredArchives) -> anyhow::Result<T> + Send + 'static,
        resume: impl FnOnce(AdmissionPermit, T) -> JobResult + Send + 'static,
    ) {
        let job: QueryJob = Box::new(|permit, archives| match read(archives) {
            Ok(value) => resume(permit, value),
            Err(error) => {
                JobResult::Immediate(permit, ImmediateResponse::Rejected(report_error(error)))
            }
        });
        self.queues[permit.class as usize].push_job(permit, job);
    }

    /// Answers with the result of `read`, which runs once the present state of the ledger is durable.
    /// The archives then hold every entry that this state refers to.
    pub fn queue_query_after_commit(
        &mut self,
        context: &Context,
        permit: AdmissionPermit,
        read: impl FnOnce(&mut MeteredArchives) -> anyhow::Result<Response> + Send + 'static,
    ) {
        self.queue_step_after_commit(context, permit, read, JobResult::Committed);
    }

    /// Runs `read` like [`Self::queue_query_after_commit`], and continues the request with `resume`.
    pub fn queue_step_after_commit<T>(
        &mut self,
        context: &Context,
        permit: AdmissionPermit,
        read: impl FnOnce(&mut MeteredArchives) -> anyhow::Result<T> + Send + 'static,
        resume: impl FnOnce(AdmissionPermit, CommitToken, T) -> JobResult + Send + 'static,
    ) {
        let start_query: QueryStarter = Box::new(|server, permit, token| {
            server.queue_query(permit, read, |permit, value| resume(permit, token, value));
        });
        let group_commit = &context.outbox.group_commit;
        self.uncommitted.push_back((
            group_commit.create_barrier(&context.ledger),
            permit,
            start_query,
        ));
        self.release_committed_queries(group_commit);
    }

    pub fn release_committed_queries(&mut self, group_commit: &GroupCommit) {
        while let Some(token) =
            self.uncommitted.front().and_then(|(barrier, ..)| group_commit.pass_barrier(*barrier))
            && let Some((_, permit, start_query)) = self.uncommitted.pop_front()
        {
            start_query(self, permit, token);
        }
    }

    /// Hands jobs to the workers.
    pub fn dispatch_queries(&mut self, outbox: &mut Outbox) {
        while let Some((permit, job)) = self.queues.iter_mut().find_map(QueryQueue::start_job) {
            let mut archives = MeteredArchives::new(self.archives.clone());
            outbox.start_job(Job::new(permit.class, move || {
                let client = permit.client;
                let result = job(permit, &mut archives);
                JobResult::Query(result.into(), client, archives.get_read_bytes())
            }));
        }
    }

    pub fn finish_query(&mut self, class: TrafficClass, client: ClientId, read_bytes: usize) {
        self.queues[class as usize].finish_job(client, read_bytes);
    }

    /// Drops the queries of `connection` that no worker has, and returns their permits.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> Vec<AdmissionPermit> {
        let (dropped, kept): (VecDeque<_>, _) =
            self.uncommitted.drain(..).partition(|(_, permit, _)| permit.connection == connection);
        self.uncommitted = kept;
        let queued = self.queues.iter_mut().flat_map(|queue| queue.remove_connection(connection));
        dropped.into_iter().map(|(_, permit, _)| permit).chain(queued).collect()
    }
}

/// Returns the rejection for a failed query, and logs the error unless it is the client's.
fn report_error(error: anyhow::Error) -> Rejection {
    match error.downcast::<AccessError>() {
        Ok(error) => Rejection::InvalidProof(error),
        // Pruning has overtaken the query, which succeeds if it is repeated.
        Err(error) if matches!(error.downcast_ref(), Some(StorageError::Pruned { .. })) => {
            Rejection::Overloaded
        }
        Err(error) => {
            report_read_error(&error);
            Rejection::Unreadable
        }
    }
}
