//! The queues of the state machine's task.

use std::time::Instant;

use metrics::Histogram;
use quorumpay_transport::FramePermit;
use tokio::sync::mpsc;

use crate::{Event, IncomingRequest};

/// Connections wait while this many inputs are in their queue. The state machine takes them between any
/// two steps, and refuses the requests that exceed its budgets.
pub const INBOX_CAPACITY: usize = 4096;
/// Inputs taken between two steps, so that a flood of requests cannot stop the work on them.
pub const MAX_INPUTS_PER_STEP: usize = 256;
/// Refusing this many takes less time than one step for a gateway's batch.
const MAX_UNLISTED_INPUTS_PER_STEP: usize = 16;

pub enum Input {
    Request(IncomingRequest, Option<ReceiptTimer>, FramePermit),
    Event(Event),
    /// Asks for the next chunk of the snapshot in progress.
    ContinueSnapshot {
        base_row_count: u64,
    },
    Stop,
}

/// Measures the time from a request's complete frame until the state machine takes it.
pub struct ReceiptTimer {
    pub received_at: Instant,
    pub histogram: &'static Histogram,
}

pub type Inbox = mpsc::Sender<Input>;

/// Unlisted connections have their own queue, so that no backlog of theirs, such as a stall leaves, is
/// ahead of a listed gateway, a job's result or a commit.
pub struct Inboxes {
    pub main: Inbox,
    pub unlisted: Inbox,
}

pub struct Inputs {
    main: mpsc::Receiver<Input>,
    unlisted: mpsc::Receiver<Input>,
}

pub fn create_queues() -> (Inboxes, Inputs) {
    let [(main_sender, main), (unlisted_sender, unlisted)] = [INBOX_CAPACITY; 2].map(mpsc::channel);
    (Inboxes { main: main_sender, unlisted: unlisted_sender }, Inputs { main, unlisted })
}

impl Inputs {
    pub fn is_empty(&self) -> bool {
        self.main.is_empty() && self.unlisted.is_empty()
    }

    /// Waits for one input. Cancel-safe.
    pub async fn receive_input(&mut self) -> Option<Input> {
        tokio::select! {
            biased;
            input = self.main.recv() => input,
            input = self.unlisted.recv() => input,
        }
    }

    /// Iterates over the inputs for one step, without waiting.
    pub fn take_queued(&mut self) -> impl Iterator<Item = Input> {
        let main = std::iter::from_fn(|| self.main.try_recv().ok());
        let unlisted = std::iter::from_fn(|| self.unlisted.try_recv().ok());
        main.take(MAX_INPUTS_PER_STEP).chain(unlisted.take(MAX_UNLISTED_INPUTS_PER_STEP))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_unlisted_queue_neither_blocks_nor_precedes_a_commit() {
        let (inboxes, mut inputs) = create_queues();
        while inboxes.unlisted.try_send(Input::Event(Event::Disconnected(0))).is_ok() {}
        assert!(inboxes.main.try_send(Input::Event(Event::Committed)).is_ok());
        assert!(matches!(inputs.take_queued().next(), Some(Input::Event(Event::Committed))));
    }
}
