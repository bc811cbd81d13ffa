//! Fair queuing of query jobs by client.
//!
//! The size of a request says little about the bytes that it reads from the archives. So a client is
//! charged for those when its job ends, and the next job is that of the client with the lowest charge.
//! Its connections take turns. Only a few jobs are at the workers, and the others are dropped with
//! their connection.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::machine::{
    admission::AdmissionPermit,
    client::{ClientId, ConnectionId},
};

/// Keeps a worker busy with jobs of 100 µs while the state machine spends 3 ms on batches. The largest
/// job takes about 5 ms, so a new client waits for at most 160 ms.
const MAX_RUNNING_JOBS: usize = 32;

/// One client's jobs.
struct Flow<T> {
    /// The virtual time, in bytes, at which the next job starts.
    start_time: u64,
    /// No queue is empty.
    queues: BTreeMap<ConnectionId, VecDeque<(AdmissionPermit, T)>>,
    /// The keys of `queues`, in the order of their turns.
    turns: VecDeque<ConnectionId>,
    running_count: usize,
}

/// The query jobs of one class.
pub(super) struct QueryQueue<T> {
    /// The clients with a queued or running job.
    flows: BTreeMap<ClientId, Flow<T>>,
    /// The start time and the client of each flow that has queued jobs.
    backlogged: BTreeSet<(u64, ClientId)>,
    virtual_time: u64,
    running_count: usize,
}

impl<T> Default for QueryQueue<T> {
    fn default() -> Self {
        Self {
            flows: BTreeMap::new(),
            backlogged: BTreeSet::new(),
            virtual_time: 0,
            running_count: 0,
        }
    }
}

impl<T> QueryQueue<T> {
    pub fn push_job(&mut self, permit: AdmissionPermit, job: T) {
        self.update_flow(permit.client, |flow| {
            let queue = flow.queues.entry(permit.connection).or_default();
            if queue.is_empty() {
                flow.turns.push_back(permit.connection);
            }
            queue.push_back((permit, job));
        });
    }

    /// Returns the next job, unless the workers have enough. Each needs one [`Self::finish_job`].
    pub fn start_job(&mut self) -> Option<(AdmissionPermit, T)> {
        if self.running_count >= MAX_RUNNING_JOBS {
            return None;
        }
        let (start_time, client) = *self.backlogged.first()?;
        self.virtual_time = start_time;
        self.running_count += 1;
        self.update_flow(client, |flow| {
            let connection = flow.turns.pop_front()?;
            let queue = flow.queues.get_mut(&connection)?;
            let (permit, job) = queue.pop_front()?;
            if queue.is_empty() {
                flow.queues.remove(&connection);
            } else {
                flow.turns.push_back(connection);
            }
            flow.start_time += permit.cost as u64;
            flow.running_count += 1;
            Some((permit, job))
        })
    }

    pub fn finish_job(&mut self, client: ClientId, read_bytes: usize) {
        self.running_count -= 1;
        self.update_flow(client, |flow| {
            flow.start_time += read_bytes as u64;
            flow.running_count -= 1;
        });
    }

    /// Drops the jobs of `connection` that have not started, and returns their permits.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> Vec<AdmissionPermit> {
        // A connection changes its client with its delegation.
        let owners = self.flows.iter().filter(|(_, flow)| flow.queues.contains_key(&connection));
        let clients: Vec<ClientId> = owners.map(|(client, _)| *client).collect();
        let remove_queue = |client| {
            self.update_flow(client, |flow| {
                flow.turns.retain(|turn| *turn != connection);
                flow.queues.remove(&connection)
            })
        };
        clients.into_iter().filter_map(remove_queue).flatten().map(|(permit, _)| permit).collect()
    }

    /// Runs `update` on the flow of `client`, and then restores the invariants of `flows` and `backlogged`.
    fn update_flow<R>(&mut self, client: ClientId, update: impl FnOnce(&mut Flow<T>) -> R) -> R {
        let create_flow = || Flow {
            start_time: 0,
            queues: BTreeMap::new(),
            turns: VecDeque::new(),
            running_count: 0,
        };
        let flow = self.flows.entry(client).or_insert_with(create_flow);
        self.backlogged.remove(&(flow.start_time, client));
        flow.start_time = flow.start_time.max(self.virtual_time);
        let result = update(flow);
        if !flow.turns.is_empty() {
            self.backlogged.insert((flow.start_time, client));
        } else if flow.running_count == 0 {
            self.flows.remove(&client);
        }
        result
    }
}
