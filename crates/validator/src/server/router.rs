//! Routes replies to connections, and jobs to workers.

use std::sync::Arc;

use super::{connections::Connections, job_queue::JobSender};
use crate::{Action, Job};

/// Delivers actions. The admission budgets bound the job queues.
#[derive(Clone)]
pub struct Router {
    pub connections: Arc<Connections>,
    /// By class.
    pub pools: Vec<JobSender>,
}

impl Router {
    /// Sends the replies among `actions`, and returns the jobs.
    pub fn send_replies(&self, actions: Vec<Action>) -> Vec<Job> {
        let (mut replies, mut jobs) = (Vec::new(), Vec::new());
        for action in actions {
            match action {
                Action::Reply(reply) => replies.push(reply),
                Action::Job(job) => jobs.push(job),
            }
        }
        self.connections.send_replies(replies);
        jobs
    }

    pub fn start_jobs(&self, jobs: Vec<Job>) {
        for job in jobs {
            self.pools[job.get_class() as usize].send_job(job);
        }
    }
}
