//! Fair queuing of query jobs by connection.
//!
//! The size of a request says little about the bytes that it reads from the archives. So a connection
//! is charged for those when its job ends, and the next job is that of the connection with the lowest
//! charge. Only a few jobs are at the workers, and the others are dropped with their connection.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;

use crate::machine::{admission::AdmissionPermit, client::ConnectionId};

/// Keeps a worker busy with jobs of 100 µs while the state machine spends 3 ms on batches. The largest
/// job takes about 5 ms, so a new connection waits for at most 160 ms.
const MAX_RUNNING_JOBS: usize = 32;

struct Flow<T> {
    /// The virtual time, in bytes, at which the next job starts.
    start_time: u64,
    jobs: VecDeque<(AdmissionPermit, T)>,
}

/// The query jobs of one class.
pub(super) struct QueryQueue<T> {
    flows: HashMap<ConnectionId, Flow<T>>,
    /// The start time and the connection of each flow that has jobs.
    backlogged: BTreeSet<(u64, ConnectionId)>,
    virtual_time: u64,
    running_count: usize,
}

impl<T> Default for QueryQueue<T> {
    fn default() -> Self {
        Self {
            flows: HashMap::default(),
            backlogged: BTreeSet::new(),
            virtual_time: 0,
            running_count: 0,
        }
    }
}

impl<T> QueryQueue<T> {
    pub fn push_job(&mut self, permit: AdmissionPermit, job: T) {
        let new_flow = || Flow { start_time: 0, jobs: VecDeque::new() };
        let flow = self.flows.entry(permit.connection).or_insert_with(new_flow);
        if flow.jobs.is_empty() {
            flow.start_time = flow.start_time.max(self.virtual_time);
            self.backlogged.insert((flow.start_time, permit.connection));
        }
        flow.jobs.push_back((permit, job));
    }

    /// Returns the next job, unless the workers have enough. Each needs one [`Self::finish_job`].
    pub fn start_job(&mut self) -> Option<(AdmissionPermit, T)> {
        if self.running_count >= MAX_RUNNING_JOBS {
            return None;
        }
        let (start_time, connection) = self.backlogged.pop_first()?;
        let (permit, job) = self.flows.get_mut(&connection)?.jobs.pop_front()?;
        self.virtual_time = start_time;
        self.running_count += 1;
        self.charge_connection(connection, permit.cost);
        Some((permit, job))
    }

    pub fn finish_job(&mut self, connection: ConnectionId, read_bytes: usize) {
        self.running_count -= 1;
        self.charge_connection(connection, read_bytes);
    }

    /// Drops the jobs of `connection` that have not started, and returns their permits.
    pub fn remove_connection(&mut self, connection: ConnectionId) -> Vec<AdmissionPermit> {
        let Some(flow) = self.flows.remove(&connection) else { return Vec::new() };
        self.backlogged.remove(&(flow.start_time, connection));
        flow.jobs.into_iter().map(|(permit, _)| permit).collect()
    }

    fn charge_connection(&mut self, connection: ConnectionId, byte_count: usize) {
        let Some(flow) = self.flows.get_mut(&connection) else { return };
        self.backlogged.remove(&(flow.start_time, connection));
        flow.start_time += byte_count as u64;
        if !flow.jobs.is_empty() {
            self.backlogged.insert((flow.start_time, connection));
        }
    }
}
