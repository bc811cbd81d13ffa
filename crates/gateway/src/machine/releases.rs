//! Finds the operations that leave their class's window in one poll.
//!
//! That is at their reply, or earlier, when a quorum has answered and the operation continues: a query that waits for
//! a silent validator, or a preflight that is corrected. Such a delay is no sign of a queue.

use std::{num::NonZeroU32, time::Duration};

use foldhash::HashSet;
use quorumpay_client::{Completion, Failure, Reply, driver::DriverOutput};

use super::{OpenOperation, admission::Class, class_window::Release};

#[derive(Default)]
pub struct Releases {
    /// The serials of the open operations that have left their window. Never iterated.
    answered: HashSet<NonZeroU32>,
}

impl Releases {
    /// Returns one release for each class that has any in `output`.
    pub fn collect_releases<T>(
        &mut self,
        now: Duration,
        output: &DriverOutput<OpenOperation<T>>,
    ) -> [Option<Release>; Class::ALL.len()] {
        let mut releases = [None; _];
        let mut add_release = |open: &OpenOperation<T>, is_served: bool| {
            let queueing_time = Duration::from_micros(open.queueing_us.into());
            let latency = now.saturating_sub(open.arrival_time + queueing_time);
            let release = releases[open.class as usize].get_or_insert(Release {
                cost: 0,
                earned_cost: 0,
                latency,
            });
            release.cost += open.cost as usize;
            if is_served {
                release.earned_cost += open.class.get_earned_cost(open.cost as usize);
                release.latency = release.latency.max(latency);
            }
        };
        for (operations, is_served) in [(&output.repeated, false), (&output.answered, true)] {
            for open in operations {
                if open.serial.is_some_and(|serial| self.answered.insert(serial)) {
                    add_release(open, is_served);
                }
            }
        }
        for Completion { tag: open, reply } in &output.completions {
            if open.serial.is_some_and(|serial| !self.answered.remove(&serial)) {
                // Otherwise the validators were late, or were never asked.
                let is_served = match reply {
                    Reply::Failed(failure) => *failure == Failure::SequenceNotReached,
                    _ => true,
                };
                add_release(open, is_served);
            }
        }
        releases
    }
}
