//! Lets the thread that has a payment's next input run the state machine itself (journal/validator-rounds.md).
//!
//! On a busy virtual host, waking another thread takes milliseconds. So a socket thread, a gateways' worker or a store
//! thread queues its input, and runs the state machine if no other thread does. Otherwise that thread takes the input.
//! No thread waits for the lock. The state thread does the rest: timers, side traffic and backlogs.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst, fence},
    },
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};

use super::{
    input::{EventInbox, Input},
    state::StateTask,
    wake_up::WakeUpSignal,
};
use crate::{Commit, Event, Job};

/// After this time, a thread leaves the remaining steps to the state thread.
const MAX_HOLD_DURATION: Duration = Duration::from_millis(2);
/// While rounds follow each other within this time, side traffic and timers wait for the next one.
const MAX_ROUND_GAP: Duration = Duration::from_millis(10);

/// What the calling thread offers to do, once it has run the state machine.
#[derive(Clone, Copy, Default)]
pub struct Offer {
    pub takes_commit: bool,
    pub takes_short_jobs: bool,
    /// Whether it delays the next round, and will then call again.
    pub paces_rounds: bool,
}

/// The work that an [`Offer`] has covered.
#[derive(Default)]
pub struct OwnWork {
    pub commit: Option<Commit>,
    pub jobs: Vec<Job>,
}

struct Inner {
    task: StateTask,
    /// Until this time, a further round is expected.
    pacing_end_time: Duration,
}

pub struct SharedState {
    /// Empty once the validator has stopped, and on a validator without workers, whose task owns the state.
    inner: Mutex<Option<Inner>>,
    /// Whether a thread has queued an input since the holder of `inner` started its last turn.
    has_new_input: AtomicBool,
    pub inbox: EventInbox,
    signal: Arc<WakeUpSignal>,
}

impl SharedState {
    pub fn new(inbox: EventInbox) -> Self {
        Self { inner: None.into(), has_new_input: false.into(), signal: inbox.get_signal(), inbox }
    }

    /// The body of the state thread. It runs until [`Input::Stop`], and then until the admitted requests are answered.
    pub fn run_task(&self, task: StateTask) {
        *self.inner.lock() = Some(Inner { task, pacing_end_time: Duration::ZERO });
        loop {
            self.signal.wait_for_deadline();
            let Some(mut guard) = self.try_lock() else { continue };
            if guard.take_if(|inner| inner.task.is_finished()).is_some() {
                return;
            }
            self.run_turns(guard, Offer::default());
        }
    }

    /// Queues `event` without a wake-up. [`Self::run_inputs`] must follow.
    pub fn queue_event(&self, event: Event) {
        self.inbox.queue_input(Input::Event(event));
    }

    /// Makes sure that the state machine takes the queued inputs at once, if possible on the calling thread.
    pub fn run_inputs(&self, offer: Offer) -> OwnWork {
        self.try_lock().map(|guard| self.run_turns(guard, offer)).unwrap_or_default()
    }

    /// Leaves the queued inputs to the state thread.
    pub fn wake_state_thread(&self) {
        self.signal.wake_thread();
    }

    /// After `None`, the holder starts another turn, or wakes the state thread after it has unlocked.
    fn try_lock(&self) -> Option<MutexGuard<'_, Option<Inner>>> {
        self.has_new_input.swap(true, SeqCst);
        fence(SeqCst);
        self.inner.try_lock()
    }

    fn run_turns(&self, mut guard: MutexGuard<Option<Inner>>, offer: Offer) -> OwnWork {
        let mut own = OwnWork::default();
        let Some(Inner { task, pacing_end_time }) = &mut *guard else {
            drop(guard);
            self.signal.wake_thread();
            return own;
        };
        self.signal.ignore_inputs();
        let start_time = task.clock.now();
        if offer.paces_rounds {
            *pacing_end_time = start_time + MAX_ROUND_GAP;
        }
        let now = loop {
            self.has_new_input.swap(false, SeqCst);
            let (mut jobs, commit) = task.run_turn(None);
            match commit {
                Some(commit) if offer.takes_commit => own.commit = Some(commit),
                commit => task.start_commit(commit),
            }
            own.jobs.extend(jobs.extract_if(.., |job| offer.takes_short_jobs && job.is_short()));
            task.router.start_jobs(jobs);
            let now = task.clock.now();
            let has_own_work = own.commit.is_some() || !own.jobs.is_empty();
            if has_own_work || !task.has_work(now) || now >= start_time + MAX_HOLD_DURATION {
                break now;
            }
        };
        let is_within_round = now < *pacing_end_time && task.can_delay_inputs();
        self.signal.watch_inputs(is_within_round);
        // A sender that has missed that call has queued its input by now.
        let wake_time = match task.validator.get_next_timeout() {
            _ if task.has_work(now) || task.is_finished() => now,
            _ if is_within_round => *pacing_end_time,
            time => time,
        };
        let deadline = task.clock.to_instant(wake_time).into();
        drop(guard);
        fence(SeqCst);
        match self.has_new_input.load(SeqCst) {
            true => self.signal.wake_thread(),
            false => self.signal.limit_wait(deadline),
        }
        own
    }
}
