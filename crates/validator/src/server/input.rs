//! The queues of the state machine's task.

use std::time::Instant;

use metrics::Histogram;
use quorumpay_transport::FramePermit;
use tokio::sync::mpsc;

use crate::{Event, IncomingRequest};

/// Connections wait while this many inputs are in their queue. The state machine takes them between any
/// two steps, and refuses the requests that exceed its budgets.
const INBOX_CAPACITY: usize = 4096;
/// The requests that are taken between two steps, so that a flood cannot stop the work on them.
const MAX_LISTED_INPUTS_PER_STEP: usize = 256;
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

/// The queue of the validator's own threads, which never blocks them. The running jobs bound its length.
#[derive(Clone)]
pub struct EventInbox(mpsc::UnboundedSender<Input>);

impl EventInbox {
    /// Returns false if the state machine has stopped.
    pub fn send_input(&self, input: Input) -> bool {
        self.0.send(input).is_ok()
    }

    pub fn send_event(&self, event: Event) -> bool {
        self.send_input(Input::Event(event))
    }

    pub fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

/// No backlog of requests is ahead of a job's result or a commit, and none of unlisted connections is ahead
/// of a listed gateway or the relay.
pub struct Inboxes {
    pub events: EventInbox,
    pub listed: Inbox,
    pub unlisted: Inbox,
}

pub struct Inputs {
    events: mpsc::UnboundedReceiver<Input>,
    listed: RequestQueue,
    unlisted: RequestQueue,
}

struct RequestQueue {
    receiver: mpsc::Receiver<Input>,
    /// How many more inputs may be taken before the next step.
    quota: usize,
}

impl RequestQueue {
    fn take_input(&mut self) -> Option<Input> {
        self.quota = self.quota.checked_sub(1)?;
        self.receiver.try_recv().ok()
    }
}

pub fn create_queues() -> (Inboxes, Inputs) {
    let (event_sender, events) = mpsc::unbounded_channel();
    let [(listed_sender, listed), (unlisted_sender, unlisted)] = [INBOX_CAPACITY; 2]
        .map(mpsc::channel)
        .map(|(sender, receiver)| (sender, RequestQueue { receiver, quota: 0 }));
    let inboxes = Inboxes {
        events: EventInbox(event_sender),
        listed: listed_sender,
        unlisted: unlisted_sender,
    };
    (inboxes, Inputs { events, listed, unlisted })
}

impl Inputs {
    pub fn is_empty(&self) -> bool {
        self.events.is_empty()
            && self.listed.receiver.is_empty()
            && self.unlisted.receiver.is_empty()
    }

    /// Waits for one input. Cancel-safe.
    pub async fn receive_input(&mut self) -> Option<Input> {
        tokio::select! {
            biased;
            input = self.events.recv() => input,
            input = self.listed.receiver.recv() => input,
            input = self.unlisted.receiver.recv() => input,
        }
    }

    /// Renews the quotas of [`Self::take_queued`]. Call it before each step.
    pub fn start_round(&mut self) {
        self.listed.quota = MAX_LISTED_INPUTS_PER_STEP;
        self.unlisted.quota = MAX_UNLISTED_INPUTS_PER_STEP;
    }

    /// Returns the most urgent input within the quotas, without waiting.
    pub fn take_queued(&mut self) -> Option<Input> {
        let event = self.events.try_recv().ok();
        event.or_else(|| self.listed.take_input()).or_else(|| self.unlisted.take_input())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_request_queues_neither_block_nor_precede_a_commit() {
        let (inboxes, mut inputs) = create_queues();
        for inbox in [&inboxes.listed, &inboxes.unlisted] {
            while inbox.try_send(Input::Event(Event::Disconnected(0))).is_ok() {}
        }
        assert!(inboxes.events.send_event(Event::Committed));
        inputs.start_round();
        assert!(matches!(inputs.take_queued(), Some(Input::Event(Event::Committed))));
    }
}
