//! The queue of one pool of workers. Each listed gateway's own jobs take turns with all others.

use std::sync::Arc;

use flume::{Receiver, Sender, unbounded};
use parking_lot::Mutex;

use crate::{ClientId, Job, round_robin::RoundRobin};

type Jobs = Arc<Mutex<RoundRobin<Option<ClientId>, Job>>>;

/// The channel has one message for each job.
#[derive(Clone)]
pub struct JobSender(Jobs, Sender<()>);

/// An iterator that ends with the last [`JobSender`].
#[derive(Clone)]
pub struct JobReceiver(Jobs, Receiver<()>);

pub fn create_job_queue() -> (JobSender, JobReceiver) {
    let (jobs, (sender, receiver)) = (Jobs::default(), unbounded());
    (JobSender(jobs.clone(), sender), JobReceiver(jobs, receiver))
}

impl JobSender {
    pub fn send_job(&self, job: Job) {
        self.0.lock().push_back(job.get_gateway(), job);
        self.1.send(()).ok();
    }
}

impl Iterator for JobReceiver {
    type Item = Job;

    fn next(&mut self) -> Option<Job> {
        self.1.recv().ok()?;
        self.0.lock().pop_ready(|_| true)
    }
}
