//! Admission control: a window on the work in flight, shared fairly among connections.
//!
//! Work is shed before its signatures are checked, so excess load costs only its decoding. The
//! window shrinks while admitted work queues, here or at the validators, and grows while it does
//! not. The queue thus stays long enough to keep every stage busy, and short enough for no timeout.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use parking_lot::Mutex;
use quorumpay_client::Operation;

/// How often [`Admission::adjust_window`] is called: several times in a round trip under overload.
pub const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(50);
/// Above the delays that a smaller window cannot remove, such as a slow disk or a longer route. A
/// lower target shrinks the window for those too, which then limits throughput.
const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(200);
/// One full batch.
const MIN_WINDOW: usize = 4096;
/// An output costs about an eighth of a signed transfer, in CPU time.
const OUTPUTS_PER_WEIGHT: usize = 8;
/// An unbatched operation costs each validator a message and about this many signature checks.
const UNBATCHED_WEIGHT: usize = 32;

/// Returns the cost of `operation`, in payments.
pub fn get_weight(operation: &Operation) -> usize {
    match operation {
        Operation::Submit { transfer, .. } => {
            1 + transfer.transfer.get_outputs().len() / OUTPUTS_PER_WEIGHT
        }
        Operation::Read { .. } => 1,
        Operation::ReadSigned { .. } | Operation::QuerySlot { .. } => UNBATCHED_WEIGHT,
        Operation::SubmitCertificate(certificate) => {
            UNBATCHED_WEIGHT + certificate.transfer.get_outputs().len() / OUTPUTS_PER_WEIGHT
        }
    }
}

/// The weight that one client has in flight. It changes only under the lock of [`Admission`].
#[derive(Default)]
pub struct Usage(AtomicUsize);

struct State {
    window: usize,
    in_flight: usize,
    /// The clients that have work in flight.
    client_count: usize,
    /// Whether work was shed since the last adjustment.
    has_shed: bool,
    is_closed: bool,
}

pub struct Admission {
    max_window: usize,
    state: Mutex<State>,
}

impl Admission {
    pub fn new(window: usize) -> Self {
        let state =
            State { window, in_flight: 0, client_count: 0, has_shed: false, is_closed: false };
        Self { max_window: window, state: Mutex::new(state) }
    }

    /// Admits a prefix of `weights`, and returns its length.
    ///
    /// Anyone may fill three quarters of the window. The rest is for clients below an equal share
    /// of those three quarters, so a flood cannot exclude a modest client.
    pub fn admit_prefix(&self, usage: &Usage, weights: impl Iterator<Item = usize>) -> usize {
        let mut state = self.state.lock();
        let mut used = usage.0.load(Ordering::Relaxed);
        let other_count = state.client_count - usize::from(used > 0);
        let shared_limit = state.window - state.window / 4;
        let share = shared_limit.div_ceil(other_count + 1);
        let mut admitted_count = 0;
        for weight in weights {
            let limit = if used < share { state.window } else { shared_limit };
            if state.in_flight >= limit || state.is_closed {
                state.has_shed = true;
                break;
            }
            state.in_flight += weight;
            used += weight;
            admitted_count += 1;
        }
        state.client_count = other_count + usize::from(used > 0);
        usage.0.store(used, Ordering::Relaxed);
        admitted_count
    }

    pub fn release_weight(&self, usage: &Usage, weight: usize) {
        let mut state = self.state.lock();
        state.in_flight -= weight;
        if weight > 0 && usage.0.fetch_sub(weight, Ordering::Relaxed) == weight {
            state.client_count -= 1;
        }
    }

    /// Adapts the window to the current queueing delay, and returns it.
    pub fn adjust_window(&self, queueing_delay: Duration) -> usize {
        let mut state = self.state.lock();
        let has_shed = std::mem::take(&mut state.has_shed);
        if queueing_delay > TARGET_QUEUEING_DELAY {
            // A saturated window is three quarters full, and an unused part limits nothing.
            state.window = state.window.min(state.in_flight * 3 / 2) * 9 / 10;
        } else if has_shed {
            state.window += state.window / 8;
        } else {
            // Without load the window returns to its maximum within seconds, ready for a burst.
            state.window += state.window / 16;
        }
        state.window = state.window.max(MIN_WINDOW).min(self.max_window);
        state.window
    }

    pub fn get_in_flight(&self) -> usize {
        self.state.lock().in_flight
    }

    /// Sheds all further work.
    pub fn close(&self) {
        self.state.lock().is_closed = true;
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::*;

    #[test]
    fn flooding_clients_cannot_exclude_a_modest_one() {
        let admission = Admission::new(4000);
        let [first, second, modest] = [(); 3].map(|()| Usage::default());
        assert_eq!(admission.admit_prefix(&first, repeat_n(1, 10_000)), 3000);
        assert_eq!(admission.admit_prefix(&second, repeat_n(1, 10_000)), 1000);
        // What the first client releases goes to the second, until their shares are equal.
        admission.release_weight(&first, 1500);
        assert_eq!(admission.admit_prefix(&second, repeat_n(1, 10_000)), 500);
        assert_eq!(admission.admit_prefix(&first, repeat_n(1, 10_000)), 0);
        assert_eq!(admission.admit_prefix(&modest, repeat_n(1, 10)), 10);
        assert_eq!(admission.get_in_flight(), 3010);
    }

    #[test]
    fn operation_heavier_than_the_window_is_admitted_alone() {
        let (admission, usage) = (Admission::new(100), Usage::default());
        assert_eq!(admission.admit_prefix(&usage, [513, 1].into_iter()), 1);
        admission.release_weight(&usage, 513);
        assert_eq!(admission.admit_prefix(&usage, repeat_n(1, 100)), 75);
    }

    /// Models a server of 100 payments per millisecond, whose queue is the work in flight.
    #[test]
    fn window_converges_on_the_target_delay_and_recovers() {
        let (admission, usage) = (Admission::new(65_536), Usage::default());
        for step in 0..200 {
            admission.admit_prefix(&usage, repeat_n(1, 100_000));
            let in_flight = admission.get_in_flight();
            let delay = Duration::from_millis(in_flight as u64 / 100);
            assert!(step < 30 || (150..260).contains(&delay.as_millis()), "step {step}: {delay:?}");
            admission.adjust_window(delay);
            admission.release_weight(&usage, in_flight.min(5000));
        }
        let window = (0..60).map(|_| admission.adjust_window(Duration::ZERO)).max();
        assert_eq!(window, Some(65_536));
    }
}
