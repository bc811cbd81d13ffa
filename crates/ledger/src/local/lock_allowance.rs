//! Limits the locks with more outputs than their senders' balances cover. A lock may stay on disk for ever.

use std::{collections::VecDeque, time::Duration};

use quorumpay_protocol::{Sequence, compact::AccountIndex, limits::MAX_OUTPUTS};

use crate::table::AccountTable;

/// At most 28 MB.
const MAX_CHARGED_OUTPUTS: usize = 64 * MAX_OUTPUTS;
/// Locks that never settle therefore add at most 1.5 GB per year.
const CHARGE_LIFETIME: Duration = Duration::from_secs(7 * 24 * 3600);

struct Charge {
    account: AccountIndex,
    sequence: Sequence,
    output_count: usize,
    expiry_time: Duration,
}

/// The outputs of a lock are charged until its slot is applied or [`CHARGE_LIFETIME`] has passed. It is
/// not durable, so a restart refunds all charges.
#[derive(Default)]
pub struct LockAllowance {
    charges: VecDeque<Charge>,
    charged_output_count: usize,
}

impl LockAllowance {
    /// Returns whether `output_count` more outputs fit. Refunds happen here, so that applying a transfer
    /// costs nothing. A call examines at most `output_count` charges, round-robin.
    #[cold]
    pub(crate) fn has_capacity(
        &mut self,
        table: &AccountTable,
        output_count: usize,
        now: Duration,
    ) -> bool {
        for _ in 0..output_count.min(self.charges.len()) {
            let Some(charge) = self.charges.pop_front() else { break };
            let is_open = table[charge.account].get_next_sequence() == charge.sequence;
            if is_open && now < charge.expiry_time {
                self.charges.push_back(charge);
            } else {
                self.charged_output_count -= charge.output_count;
            }
        }
        self.charged_output_count + output_count <= MAX_CHARGED_OUTPUTS
    }

    /// Charges a lock of the next slot of `account`.
    pub(crate) fn charge_lock(
        &mut self,
        table: &AccountTable,
        account: AccountIndex,
        output_count: usize,
        now: Duration,
    ) {
        let (sequence, expiry_time) = (table[account].get_next_sequence(), now + CHARGE_LIFETIME);
        self.charges.push_back(Charge { account, sequence, output_count, expiry_time });
        self.charged_output_count += output_count;
    }
}
