//! Routes replies to connections, and jobs to workers.

use std::sync::Arc;

use flume::Sender;

use super::connections::Connections;
use crate::{Action, Job, TrafficClass};

/// Delivers actions. The admission budgets bound the job queues.
#[derive(Clone)]
pub struct Router {
    pub connections: Arc<Connections>,
    /// By class. The jobs of a class without workers run on the state machine's thread.
    pub pools: Vec<Option<Sender<Job>>>,
}

impl Router {
    pub fn has_workers(&self, class: TrafficClass) -> bool {
        self.pools[class as usize].is_some()
    }

    pub fn route_action(&self, action: Action) {
        match action {
            Action::Reply(reply) => self.connections.send_reply(&reply),
            Action::Job(job) => {
                let pool = self.pools[job.get_class() as usize].as_ref();
                pool.expect("no commit holds a job of a class without workers").send(job).ok();
            }
        }
    }
}
