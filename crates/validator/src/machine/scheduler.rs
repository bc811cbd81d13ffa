//! One queue of tasks for each class, served by weighted fair queuing: a busy class gets at least
//! its weight's share of the state machine's time, and an idle class leaves its share to the others.

use std::collections::VecDeque;

use quorumpay_protocol::{SignedTransfer, Slot, message::Request};

use super::{
    Class, ConnectionId,
    admission::Ticket,
    applying::{ApplyTask, PendingCertificate, VerifiedRecord},
    reports::VerifiedPage,
};

/// The cost of one step of a task that handles one record per step, in the unit of a ticket's cost.
const RECORD_STEP_COST: usize = 64 << 10;

/// A new request, or the continuation of one after a job.
pub(super) enum Task {
    Request(Ticket, Request),
    Certify(Ticket, PendingCertificate),
    Apply(ApplyTask),
    /// The slots of consecutive entries of the lock archive, and the number of the first.
    FilterLocks(Ticket, u64, Vec<Slot>),
    /// For each proof, its verified transfers other than the slot's lock.
    StoreProofs(Ticket, Vec<Vec<SignedTransfer>>),
    AdoptPage(Ticket, Option<VerifiedPage>),
}

impl Task {
    fn get_step_cost(&self) -> usize {
        match self {
            Self::Apply(ApplyTask { ticket, .. }) => ticket.cost.min(RECORD_STEP_COST),
            Self::Request(ticket, _)
            | Self::Certify(ticket, _)
            | Self::FilterLocks(ticket, ..)
            | Self::StoreProofs(ticket, _)
            | Self::AdoptPage(ticket, _) => ticket.cost,
        }
    }

    /// Records wait in the queue while a job verifies them, so that they apply in order, and
    /// before any later batch of their class is screened.
    fn is_ready(&self) -> bool {
        !matches!(self, Self::Apply(ApplyTask { records: None, .. }))
    }
}

/// Returns the virtual time that one unit of cost takes: the inverse of the class's weight.
fn get_stride(class: Class) -> u64 {
    match class {
        Class::Gateway => 1,
        Class::Public | Class::Relay => 8,
        Class::Query | Class::PublicQuery => 16,
    }
}

#[derive(Default)]
pub(super) struct Scheduler {
    queues: [VecDeque<Task>; Class::COUNT],
    /// For each class, the virtual time at which its next step starts.
    start_times: [u64; Class::COUNT],
    virtual_time: u64,
    next_serial: u64,
}

impl Scheduler {
    pub fn push_back(&mut self, class: Class, task: Task) {
        self.queues[class as usize].push_back(task);
    }

    pub fn push_front(&mut self, class: Class, task: Task) {
        self.queues[class as usize].push_front(task);
    }

    /// Drops the requests of `connection` that have not started, and returns their tickets.
    pub fn remove_requests(&mut self, class: Class, connection: ConnectionId) -> Vec<Ticket> {
        let (queue, mut tickets) = (&mut self.queues[class as usize], Vec::new());
        for task in std::mem::take(queue) {
            match task {
                Task::Request(ticket, _) if ticket.connection == connection => tickets.push(ticket),
                task => queue.push_back(task),
            }
        }
        tickets
    }

    pub fn has_ready_task(&self, class: Class) -> bool {
        self.queues[class as usize].front().is_some_and(Task::is_ready)
    }

    pub fn pop_ready(&mut self) -> Option<Task> {
        let get_start = |class: Class| self.start_times[class as usize].max(self.virtual_time);
        let ready = Class::ALL.into_iter().filter(|class| self.has_ready_task(*class));
        let class = ready.min_by_key(|class| get_start(*class))?;
        self.virtual_time = get_start(class);
        let task = self.queues[class as usize].pop_front()?;
        let duration = task.get_step_cost() as u64 * get_stride(class);
        self.start_times[class as usize] = self.virtual_time + duration;
        Some(task)
    }

    /// Returns a number that identifies one job.
    pub fn take_serial(&mut self) -> u64 {
        self.next_serial += 1;
        self.next_serial
    }

    /// Makes the waiting [`Task::Apply`] with `serial` ready.
    pub fn fill_records(
        &mut self,
        class: Class,
        serial: u64,
        records: Vec<Option<VerifiedRecord>>,
    ) {
        let task = self.queues[class as usize].iter_mut().find_map(|task| match task {
            Task::Apply(task) if task.serial == serial => Some(task),
            _ => None,
        });
        task.expect("the task waits for its job").records = Some(records.into_iter());
    }
}
