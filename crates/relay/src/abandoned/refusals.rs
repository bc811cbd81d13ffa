//! Delays the rescans of long transfers that the validators refuse. A few hundred such locks would otherwise fill
//! every query, and have their bytes sent to every validator without end.

use std::{collections::HashMap, time::Duration};

use quorumpay_protocol::Slot;
use quorumpay_sansio::Backoff;

/// From two rescans. An allowance or a credit may still make the transfer valid.
const REFUSAL_BACKOFF: Backoff = Backoff::new(Duration::from_secs(20), Duration::from_secs(320));
/// A query's response holds hundreds of transfers up to this length, so those need no delay.
const MAX_SHORT_OUTPUTS: usize = 32;
/// About 6 MB. Beyond it, all slots start over.
const MAX_SLOTS: usize = 50_000;

#[derive(Default)]
pub(super) struct RefusedSlots {
    /// The number of refusals and the end of the delay. Never iterated.
    slots: HashMap<Slot, (u32, Duration)>,
}

impl RefusedSlots {
    pub(super) fn record_refusal(&mut self, now: Duration, slot: Slot, output_count: usize) {
        if output_count <= MAX_SHORT_OUTPUTS {
            return;
        }
        if self.slots.len() >= MAX_SLOTS {
            self.slots.clear();
        }
        let (count, end_time) = self.slots.entry(slot).or_default();
        *end_time = now + REFUSAL_BACKOFF.get_delay(*count);
        *count += 1;
    }

    pub(super) fn is_delayed(&self, now: Duration, slot: &Slot) -> bool {
        self.slots.get(slot).is_some_and(|(_, end_time)| now < *end_time)
    }
}
