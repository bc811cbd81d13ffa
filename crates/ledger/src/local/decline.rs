//! Decides when a validator is so far behind that it declines live records, and leaves them to
//! catch-up. A transfer is **blocked** if the apply rule defers it and it is not deferred yet.

use quorumpay_protocol::Transfer;

use super::deferred::DeferredSet;
use crate::{
    prepared::PreparedTransfer,
    replicated::{ResolvedAccounts, ResolvedTransfer},
    rules::{ApplyDecision, decide_apply},
    table::{AccountTable, PREFETCH_GROUP_LENGTH},
};

/// A missed batch blocks less than one transfer of a later batch on average. More than this many in
/// a sample show a long gap, across which partial application would split every batch.
const MAX_BLOCKED_SAMPLES: usize = 8;
/// A record that is partly deferred is archived in parts, which all other relays fetch as duplicates.
/// A missed batch splits about three records until the relay supplies it, so more show a long gap.
const MAX_SPLIT_RECORDS: usize = 32;
/// The sample is the first transfers of a record: as many as one prefetch holds without allocating.
const SAMPLE_LENGTH: usize = 2 * PREFETCH_GROUP_LENGTH;
/// After a long gap most transfers are blocked, so the first step of a sample usually decides.
const SAMPLE_STEP_LENGTH: usize = 2 * MAX_BLOCKED_SAMPLES;

#[derive(Default)]
pub struct DeclinePolicy {
    /// Whether live records with blocked transfers are declined. It need not be durable.
    is_far_behind: bool,
}

impl DeclinePolicy {
    /// Updates the policy from a live record's `transfers`, and returns whether to decline it. Once
    /// far behind, the validator defers no live transfer until catch-up has emptied `deferred`.
    pub fn decide_to_decline<'a>(
        &mut self,
        table: &AccountTable,
        deferred: &DeferredSet,
        transfers: impl Iterator<Item = PreparedTransfer<'a>> + Clone,
    ) -> bool {
        let sample = transfers.take(SAMPLE_LENGTH);
        table.prefetch(sample.clone().filter_map(|prepared| prepared.get_accounts()[0]));
        let unconfirmed = sample.filter(|prepared| prepared.confirm_payment(table).is_none());
        let resolved = unconfirmed.map(|prepared| prepared.get_resolved());
        let blocked_count = count_blocked_transfers(table, deferred, resolved);
        self.is_far_behind = blocked_count > MAX_BLOCKED_SAMPLES
            || deferred.get_partial_count() >= MAX_SPLIT_RECORDS
            || deferred.is_full()
            || (self.is_far_behind && !deferred.is_empty());
        self.is_far_behind && blocked_count > 0
    }

    /// Returns whether the validator is far behind and would decline a live record with `transfers`.
    pub fn is_far_behind<'a>(
        &self,
        table: &AccountTable,
        deferred: &DeferredSet,
        transfers: impl Iterator<Item = &'a Transfer>,
    ) -> bool {
        if !self.is_far_behind {
            return false;
        }
        let sample: Vec<_> = transfers.take(SAMPLE_LENGTH).collect();
        let mut blocked_count = 0;
        for step in sample.chunks(SAMPLE_STEP_LENGTH) {
            let accounts = ResolvedAccounts::new(table.get_view(), step.iter().copied());
            let resolved = accounts.attach_transfers(step.iter().copied());
            blocked_count += count_blocked_transfers(table, deferred, resolved.into_iter());
            if blocked_count > MAX_BLOCKED_SAMPLES {
                return true;
            }
        }
        false
    }
}

fn count_blocked_transfers<'a>(
    table: &AccountTable,
    deferred: &DeferredSet,
    sample: impl Iterator<Item = ResolvedTransfer<'a>>,
) -> usize {
    let is_blocked = |resolved: &ResolvedTransfer| {
        let (_, sender) = resolved.read_sender(table);
        decide_apply(resolved.transfer, &sender) == ApplyDecision::Defer
            && !deferred.contains_slot(resolved.transfer.get_slot())
    };
    sample.filter(is_blocked).count()
}
