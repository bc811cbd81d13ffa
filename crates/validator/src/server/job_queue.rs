//! The queue of one pool of workers. Each listed gateway's own jobs take turns with all others.

use std::{
    sync::Arc,
    thread::{self, Thread},
};

use parking_lot::{Mutex, MutexGuard};

use crate::{ClientId, Job, round_robin::RoundRobin};

#[derive(Default)]
struct Queue {
    jobs: RoundRobin<Option<ClientId>, Job>,
    /// The last of them gets the next job, because its buffers are the likeliest to be in a cache.
    idle_workers: Vec<Thread>,
    is_closed: bool,
}

#[derive(Clone)]
pub struct JobSender(Arc<CloseGuard>);

struct CloseGuard(Arc<Mutex<Queue>>);

/// An iterator that ends with the last [`JobSender`].
#[derive(Clone)]
pub struct JobReceiver(Arc<Mutex<Queue>>);

pub fn create_job_queue() -> (JobSender, JobReceiver) {
    let queue = Arc::<Mutex<Queue>>::default();
    (JobSender(CloseGuard(queue.clone()).into()), JobReceiver(queue))
}

impl JobSender {
    pub fn send_job(&self, job: Job) {
        let mut queue = self.0.0.lock();
        queue.jobs.push_back(job.get_gateway(), job);
        if let Some(worker) = queue.idle_workers.pop() {
            drop(queue);
            worker.unpark();
        }
    }
}

impl Drop for CloseGuard {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        queue.is_closed = true;
        queue.idle_workers.iter().for_each(Thread::unpark);
    }
}

impl JobReceiver {
    pub fn has_idle_worker(&self) -> bool {
        !self.0.lock().idle_workers.is_empty()
    }
}

impl Iterator for JobReceiver {
    type Item = Job;

    fn next(&mut self) -> Option<Job> {
        let mut queue = self.0.lock();
        loop {
            let job = queue.jobs.pop_ready(|_| true);
            if job.is_some() || queue.is_closed {
                return job;
            }
            let current = thread::current();
            queue.idle_workers.push(current.clone());
            MutexGuard::unlocked(&mut queue, thread::park);
            // The wake-up may be spurious.
            queue.idle_workers.retain(|worker| worker.id() != current.id());
        }
    }
}
