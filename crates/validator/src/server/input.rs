//! The queues of the state machine's task.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, Thread},
    time::Instant,
};

use metrics::Histogram;
use quorumpay_transport::FramePermit;
use tokio::sync::mpsc;

use crate::{Event, IncomingRequest, TrafficClass};

/// Connections wait while this many inputs are in their queue. The state machine takes them between any
/// two steps, and refuses the requests that exceed its budgets.
const INBOX_CAPACITY: usize = 4096;
/// The requests that are taken between two steps, so that a flood cannot stop the work on them.
const MAX_LISTED_INPUTS_PER_STEP: usize = 256;
/// Refusing this many takes less time than one step for a gateway's batch.
const MAX_UNLISTED_INPUTS_PER_STEP: usize = 16;
/// This many events wake the state thread within a round: half of the query jobs that a class may have running.
const URGENT_WEIGHT: usize = 16;

pub enum Input {
    Request(IncomingRequest, Option<ReceiptTimer>, FramePermit),
    Event(Event),
    /// Asks for the next chunk of the snapshot in progress.
    ContinueSnapshot {
        base_row_count: u64,
    },
    Stop,
}

impl Input {
    /// A listed gateway's payment waits for an input of [`URGENT_WEIGHT`].
    fn get_weight(&self) -> usize {
        match self {
            Self::Event(Event::Completed(completion))
                if completion.get_class() == TrafficClass::Gateway =>
            {
                URGENT_WEIGHT
            }
            Self::Event(Event::Logged | Event::Committed) => URGENT_WEIGHT,
            _ => 1,
        }
    }
}

/// Ends [`Inputs::block_until`]. It has no lock, because threads of all priorities use it.
#[derive(Default)]
struct WakeUpSignal {
    thread: OnceLock<Thread>,
    /// The total weight of the further events that end the wait.
    remaining_weight: AtomicUsize,
}

impl WakeUpSignal {
    fn add_weight(&self, weight: usize) {
        let subtract_weight = |remaining: usize| Some(remaining.saturating_sub(weight));
        let previous = self.remaining_weight.fetch_update(SeqCst, SeqCst, subtract_weight);
        if previous.is_ok_and(|remaining| (1..=weight).contains(&remaining))
            && let Some(thread) = self.thread.get()
        {
            thread.unpark();
        }
    }
}

/// Measures the time from a request's complete frame until the state machine takes it.
pub struct ReceiptTimer {
    pub received_at: Instant,
    pub histogram: &'static Histogram,
}

pub type Inbox = mpsc::Sender<Input>;

/// The queue of the validator's own threads, which never blocks them. The running jobs bound its length.
#[derive(Clone)]
pub struct EventInbox(mpsc::UnboundedSender<Input>, Arc<WakeUpSignal>);

impl EventInbox {
    /// Returns false if the state machine has stopped.
    pub fn send_input(&self, input: Input) -> bool {
        let weight = input.get_weight();
        let is_sent = self.0.send(input).is_ok();
        self.1.add_weight(weight);
        is_sent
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
#[derive(Clone)]
pub struct Inboxes {
    pub events: EventInbox,
    pub listed: Inbox,
    pub unlisted: Inbox,
}

impl Inboxes {
    /// Ends [`Inputs::block_until`] if `listed` has an input.
    pub fn flush_listed_inputs(&self) {
        if self.listed.capacity() < INBOX_CAPACITY {
            self.events.1.add_weight(URGENT_WEIGHT);
        }
    }
}

pub struct Inputs {
    events: mpsc::UnboundedReceiver<Input>,
    signal: Arc<WakeUpSignal>,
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
    let inboxes = Inboxes {
        events: EventInbox(event_sender, signal.clone()),
        listed: listed_sender,
        unlisted: unlisted_sender,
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

    /// Blocks the thread, which is always the same, until `deadline`, an urgent event or a flush of the requests.
    pub fn block_until(&self, deadline: Instant, is_any_event_urgent: bool) {
        let WakeUpSignal { thread, remaining_weight } = &*self.signal;
        thread.get_or_init(thread::current);
        remaining_weight.swap(if is_any_event_urgent { 1 } else { URGENT_WEIGHT }, SeqCst);
        // A sender that has missed that weight has queued its input.
        if !self.is_empty() {
            return;
        }
        while remaining_weight.load(SeqCst) > 0
            && let Some(timeout) = deadline.checked_duration_since(Instant::now())
        {
            thread::park_timeout(timeout);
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
            while inbox.try_send(Input::Event(Event::Disconnected(0))).is_ok() {}
        }
        assert!(inboxes.events.send_event(Event::Committed));
        inputs.renew_quotas();
        assert!(matches!(inputs.take_queued(), Some(Input::Event(Event::Committed))));
    }

    #[test]
    fn only_an_urgent_event_or_many_others_end_a_wait() {
        let cases = [
            (false, vec![Event::Committed]),
            (true, vec![Event::SnapshotDue]),
            (false, Vec::from_iter((0..URGENT_WEIGHT).map(|_| Event::SnapshotDue))),
        ];
        for (is_any_event_urgent, events) in cases {
            let (inboxes, inputs) = create_queues();
            let (signal, event_count) = (inputs.signal.clone(), events.len());
            let deadline = Instant::now() + std::time::Duration::from_hours(1);
            // The wait also ends if it finds a queued event, so the events follow its start.
            let waiter = thread::spawn(move || {
                inputs.block_until(deadline, is_any_event_urgent);
                inputs
            });
            while signal.remaining_weight.load(SeqCst) == 0 {
                thread::yield_now();
            }
            for (index, event) in events.into_iter().enumerate() {
                inboxes.events.send_event(event);
                assert_eq!(signal.remaining_weight.load(SeqCst), event_count - index - 1);
            }
            assert!(!waiter.join().unwrap().is_empty());
        }
    }
}
