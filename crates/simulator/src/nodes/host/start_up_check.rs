//! The log position, which must show a rollback until the start-up check has ended.

use quorumpay_protocol::{LogPosition, recovery::Phase};
use quorumpay_validator::Validator;

use crate::{
    Counter, Coverage,
    checker::{Checked, require},
};

#[derive(Default)]
pub(super) struct PositionMonitor {
    /// The highest position that a vote or a recovery has reached on any log of this validator.
    highest_position: LogPosition,
    /// The position and the end of the network-wide entries at the last step of this process.
    previous: Option<(LogPosition, u64)>,
}

impl PositionMonitor {
    pub fn record_start(&mut self) {
        self.previous = None;
    }

    /// Fails if the position has advanced in the phase `checking`, or in the start before it.
    pub fn check_step(&mut self, validator: &Validator, coverage: &mut Coverage) -> Checked {
        let ledger = validator.get_ledger();
        let (position, entry_end) =
            (ledger.get_log().get_position(), ledger.get_network_entries().get_end());
        let (limit, previous_end) = self
            .previous
            .replace((position, entry_end))
            .unwrap_or((self.highest_position, entry_end));
        if validator.get_status().phase != Phase::Checking {
            self.highest_position = self.highest_position.max(position);
            return Ok(());
        }
        coverage.add(Counter::EntriesBeforeStartUpCheck, entry_end - previous_end);
        require!(
            position <= limit,
            OneVotePerSlot,
            "the log position has passed {limit:?} before the start-up check, which would hide a rollback"
        );
        Ok(())
    }
}
