//! Limits the accounts that transfers open without paying the network's fee.

use std::{collections::BTreeSet, time::Duration};

use quorumpay_protocol::{OpeningFee, limits::MAX_OUTPUTS};

use crate::{replicated::ResolvedTransfer, table::AccountTable};

/// A token bucket of unpaid openings. It is not durable, so it is full after a restart.
#[derive(Clone, Copy, Debug)]
pub struct OpeningAllowance {
    burst_count: u32,
    /// The time in which one opening is added.
    refill_interval: Duration,
    /// When the bucket is full again.
    full_time: Duration,
}

impl Default for OpeningAllowance {
    /// The burst admits any single transfer. The refill is 3.2 million accounts, or 330 MB, per year.
    fn default() -> Self {
        Self::new(MAX_OUTPUTS as u32, Duration::from_secs(10))
    }
}

impl OpeningAllowance {
    /// `refill_interval` is positive.
    pub const fn new(burst_count: u32, refill_interval: Duration) -> Self {
        Self { burst_count, refill_interval, full_time: Duration::ZERO }
    }

    /// Withdraws the openings that the transfer does not pay for, or returns false if too few are left.
    #[inline]
    pub(crate) fn admit_transfer(
        &mut self,
        now: Duration,
        fee: &OpeningFee,
        table: &AccountTable,
        resolved: &ResolvedTransfer,
    ) -> bool {
        !resolved.recipients.contains(&None) || self.withdraw_openings(now, fee, table, resolved)
    }

    #[cold]
    fn withdraw_openings(
        &mut self,
        now: Duration,
        fee: &OpeningFee,
        table: &AccountTable,
        ResolvedTransfer { transfer, recipients, .. }: &ResolvedTransfer,
    ) -> bool {
        let paid_count = fee.count_paid_openings(transfer).min(MAX_OUTPUTS as u64) as usize;
        let unresolved = (transfer.iter_recipients().zip(*recipients))
            .filter(|(address, account)| account.is_none() && Some(**address) != fee.account)
            .map(|(address, _)| address);
        if unresolved.clone().count() <= paid_count {
            return true;
        }
        let max_full_time = now + self.refill_interval * self.burst_count;
        let (mut opened, mut full_time) = (BTreeSet::new(), self.full_time.max(now));
        // An account may have been opened since the precheck.
        for recipient in unresolved.filter(|recipient| table.find(recipient).is_none()) {
            if opened.insert(recipient) && opened.len() > paid_count {
                full_time += self.refill_interval;
                if full_time > max_full_time {
                    return false;
                }
            }
        }
        self.full_time = full_time;
        true
    }
}
