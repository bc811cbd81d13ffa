//! Simulated time, the event queue, and the only source of randomness.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use foldhash::HashMap;
use quorumpay_driver::{Operation, Reply};
use quorumpay_protocol::Certificate;
use rand::{Rng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use crate::{
    Coverage,
    checker::Checker,
    faults::Fault,
    network::{ClientId, LinkEvent, Links},
    nodes::{HostEvent, Tag},
    scenario::Scenario,
};

/// Writes one line of the trace. The arguments are evaluated only while tracing.
macro_rules! trace {
    ($scheduler:expr, $($argument:tt)+) => {
        tracing::debug!("{:.6} {}", $scheduler.now.as_secs_f64(), format_args!($($argument)+))
    };
}
pub(crate) use trace;

/// A timer fires at least this long after it is set, so that time always advances.
const TIMER_RESOLUTION: Duration = Duration::from_micros(50);
/// The Unix time at which the true clock starts.
const START_TIME: Duration = Duration::from_secs(1_800_000_000);
const MAX_CLOCK_SKEW_MS: u64 = 3_600_000;

pub enum Event {
    Link(LinkEvent),
    /// For the process of `validator` with this start count. A later process ignores it.
    Host {
        validator: usize,
        start_count: u64,
        event: HostEvent,
    },
    Operation {
        gateway: usize,
        tag: Tag,
        operation: Operation,
    },
    Reply {
        tag: Tag,
        reply: Reply<Certificate>,
    },
    Fault(Fault),
    Timer(Timer),
}

/// The owner of a timer. Each has at most one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Timer {
    Host(usize),
    Client(ClientId),
    Sender(usize),
    Convergence,
}

/// Orders events by time, and then by the order in which they were scheduled.
pub struct Scheduler {
    /// The true time since the start of the run.
    pub now: Duration,
    pub random: Random,
    pub coverage: Coverage,
    events: BTreeMap<(Duration, u64), Box<Event>>,
    scheduled_count: u64,
    timers: HashMap<Timer, (Duration, u64)>,
}

impl Scheduler {
    pub fn new(random: Random) -> Self {
        Self {
            now: Duration::ZERO,
            random,
            coverage: Coverage::default(),
            events: BTreeMap::new(),
            scheduled_count: 0,
            timers: HashMap::default(),
        }
    }

    pub fn schedule_at(&mut self, time: Duration, event: Event) {
        self.scheduled_count += 1;
        self.events.insert((time.max(self.now), self.scheduled_count), Box::new(event));
    }

    pub fn schedule_after(&mut self, delay: Duration, event: Event) {
        self.schedule_at(self.now + delay, event);
    }

    /// Sets `timer` to `time`, unless it is already set to an earlier time.
    pub fn set_timer(&mut self, timer: Timer, time: Duration) {
        let time = time.max(self.now + TIMER_RESOLUTION);
        if self.timers.get(&timer).is_none_or(|(current, _)| time < *current) {
            self.schedule_at(time, Event::Timer(timer));
            if let Some(key) = self.timers.insert(timer, (time, self.scheduled_count)) {
                self.events.remove(&key);
            }
        }
    }

    /// Advances the time to the next event, and returns it.
    pub fn pop_event(&mut self) -> Option<Event> {
        let ((time, _), event) = self.events.pop_first()?;
        self.now = time;
        if let Event::Timer(timer) = &*event {
            self.timers.remove(timer);
        }
        Some(*event)
    }
}

/// What every node has access to.
pub struct Environment {
    pub scheduler: Scheduler,
    pub scenario: Scenario,
    pub links: Links,
    pub checker: Checker,
}

impl Environment {
    pub fn is_fault_period(&self) -> bool {
        self.scheduler.now < self.scenario.fault_period
    }
}

/// The clock of one process. A restart draws a new one, so time may jump back across it.
#[derive(Clone, Copy)]
pub struct Clock {
    offset: Duration,
}

impl Clock {
    pub fn draw(random: &mut Random) -> Self {
        Self { offset: START_TIME + random.draw_ms(0..MAX_CLOCK_SKEW_MS) }
    }

    /// Draws a clock that NTP keeps within 50 ms of the others.
    pub fn draw_synchronized(random: &mut Random) -> Self {
        Self { offset: START_TIME + random.draw_ms(0..50) }
    }

    pub fn get_time(&self, scheduler: &Scheduler) -> Duration {
        scheduler.now + self.offset
    }

    pub fn to_true_time(self, time: Duration) -> Duration {
        time.saturating_sub(self.offset)
    }
}

pub type Random = ChaCha8Rng;

/// The distributions that the simulation draws from.
pub trait Draw: Rng + Sized {
    /// Draws uniformly, with microsecond resolution, from a range of milliseconds.
    fn draw_ms(&mut self, range: Range<u64>) -> Duration {
        Duration::from_micros(self.random_range(range.start * 1000..range.end * 1000))
    }

    /// Draws a delay around `typical`. One in 16 is 10 times as long, and one in 256 100 times.
    fn draw_delay(&mut self, typical: Duration) -> Duration {
        let factor = match self.random::<u8>() {
            0 => 100.0,
            1..=16 => 10.0,
            _ => 1.0,
        };
        typical.mul_f64(factor * self.random_range(0.5..1.5))
    }

    fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items.choose(self).expect("the list is not empty").clone()
    }

    /// Draws `count` distinct items in random order, or all if there are fewer.
    fn draw_items<T: Clone>(&mut self, items: &[T], count: usize) -> Vec<T> {
        items.choose_multiple(self, count).cloned().collect()
    }

    /// Draws between one and all of `items`.
    fn draw_subset<T: Clone>(&mut self, items: &[T]) -> Vec<T> {
        let count = self.random_range(1..=items.len());
        self.draw_items(items, count)
    }
}

impl Draw for Random {}
