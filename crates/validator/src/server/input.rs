//! The queues of the state machine's task.

use std::{sync::Arc, time::Instant};

use metrics::Histogram;
use quorumpay_transport::FramePermit;
use tokio::sync::mpsc::{self, error::SendError};

use super::wake_up::{EVENT_WEIGHT, REQUEST_WEIGHT, WakeUpSignal};
use crate::{Event, IncomingRequest};

/// Connections wait while this many inputs are in their queue. The state machine takes them between any
/// two steps, and refuses the requests that exceed its budgets.
const INBOX_CAPACITY: usize = 4096;
/// The requests that are taken between two steps, so that a flood cannot stop the work on them.
const MAX_LISTED_INPUTS_PER_STEP: usize = 256;
/// Refusing this many takes less time than one step for a gateway's batch.
const MAX_UNLISTED_INPUTS_PER_STEP: usize = 16;
/// From this length of the listed queue, the state thread does not wait until a gateways' socket thread is idle.
/// It is twice a round's requests at 230,000 transfers/s.
const MAX_ROUND_INPUTS: usize = 32;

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

/// A queue for connections, which wait while it is full.
#[derive(Clone)]
pub struct Inbox {
    sender: mpsc::Sender<Input>,
    signal: Arc<WakeUpSignal>,
    /// Whether the sending thread runs the state machine once it has read its sockets.
    runs_state: bool,
}

impl Inbox {
    pub async fn send(&self, input: Input) -> Result<(), SendError<Input>> {
        self.sender.send(input).await?;
        if !self.runs_state {
            self.signal.add_weight(REQUEST_WEIGHT);
        } else if self.get_length() >= MAX_ROUND_INPUTS {
            self.signal.wake_thread();
        }
        Ok(())
    }

    pub fn get_length(&self) -> usize {
        INBOX_CAPACITY - self.sender.capacity()
    }
}

/// The queue of the validator's own threads, which never blocks them. The running jobs bound its length.
#[derive(Clone)]
pub struct EventInbox(mpsc::UnboundedSender<Input>, Arc<WakeUpSignal>);

impl EventInbox {
    /// Returns false if the state machine has stopped.
    pub fn send_input(&self, input: Input) -> bool {
        let is_sent = self.queue_input(input);
        self.1.add_weight(EVENT_WEIGHT);
        is_sent
    }

    /// Like [`Self::send_input`], without a wake-up of the state thread.
    pub fn queue_input(&self, input: Input) -> bool {
        self.0.send(input).is_ok()
    }

    pub fn get_signal(&self) -> Arc<WakeUpSignal> {
        self.1.clone()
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
    /// Shares its queue with `listed`.
    pub gateways: Inbox,
    pub listed: Inbox,
    pub unlisted: Inbox,
}

pub struct Inputs {
    events: mpsc::UnboundedReceiver<Input>,
    pub signal: Arc<WakeUpSignal>,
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
    let signal = Arc::<WakeUpSignal>::default();
    let create_inbox = |sender, runs_state| Inbox { sender, signal: signal.clone(), runs_state };
    let inboxes = Inboxes {
        events: EventInbox(event_sender, signal.clone()),
        gateways: create_inbox(listed_sender.clone(), true),
        listed: create_inbox(listed_sender, false),
        unlisted: create_inbox(unlisted_sender, false),
    };
    (inboxes, Inputs { events, signal, listed, unlisted })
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
    pub fn renew_quotas(&mut self) {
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
            while inbox.sender.try_send(Input::Event(Event::Disconnected(0))).is_ok() {}
        }
        assert!(inboxes.events.send_event(Event::Committed));
        inputs.renew_quotas();
        assert!(matches!(inputs.take_queued(), Some(Input::Event(Event::Committed))));
    }
}
