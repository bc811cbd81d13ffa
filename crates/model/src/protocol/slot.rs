//! The specification of one validator's slot: which requests it accepts, reports and inherits.

use super::Protocol;
use crate::config::Rule;
use crate::index_set::IndexSet;
use crate::operation::{Operation, SlotStatus};
use crate::scenario::Request;
use crate::state::Slot;

impl Protocol {
    /// Whether an active validator with `slot` may vote for `request`.
    pub(super) fn accepts_request(&self, slot: Slot, request: Request) -> bool {
        slot.status == SlotStatus::Open
            && self.is_funded(slot, request.operation)
            && match request.operation.get_reserve() {
                Some(reserve) => self.accepts_release(slot, reserve),
                None => self.accepts_lock(slot, request),
            }
    }

    fn accepts_release(&self, slot: Slot, reserve: u8) -> bool {
        slot.locks.iter().all(|index| self.is_covered(self.requests[index].operation, reserve))
            || !self.has_rule(Rule::ReserveCoversLocks)
            || slot.lowest_reserve == Some(reserve) && !self.has_rule(Rule::RecheckKnownRelease)
    }

    fn accepts_lock(&self, slot: Slot, request: Request) -> bool {
        slot.locks.iter().all(|index| index == request.index)
            && (slot
                .lowest_reserve
                .is_none_or(|reserve| self.is_covered(request.operation, reserve))
                || !self.has_rule(Rule::ReserveLimitsTransfers)
                || slot.locks.contains(request.index)
                    && !self.has_rule(Rule::RecheckLockedTransfer))
    }

    fn is_covered(&self, operation: Operation, reserve: u8) -> bool {
        operation.is_covered_by(reserve)
            || operation == Operation::SignerChange
                && !self.has_rule(Rule::SignerChangeExceedsReserves)
    }

    /// Whether the balance covers `operation`, or the hold if `slot` is held.
    fn is_funded(&self, slot: Slot, operation: Operation) -> bool {
        let awaits_refund = self.scenario.is_funded_by_refund && !slot.has_refund;
        let balance = if awaits_refund { 0 } else { self.scenario.balance };
        match slot.status {
            SlotStatus::Open => operation.get_debit() <= balance,
            SlotStatus::Held(reserve) => operation.is_covered_by(reserve),
            SlotStatus::Closed => false,
        }
    }

    /// Stores the lock or the reserve of `request`.
    pub(super) fn store_request(&self, slot: &mut Slot, request: Request) {
        match request.operation.get_reserve() {
            Some(reserve) if self.has_rule(Rule::KeepLowestReserve) => slot.lower_reserve(reserve),
            Some(reserve) => slot.lowest_reserve = Some(reserve),
            None => slot.locks.insert(request.index),
        }
    }

    pub(super) fn apply_certificate(&self, slot: &mut Slot, request: Request) {
        slot.status = slot.status.apply_operation(request.operation);
        if !self.has_rule(Rule::HoldKeepsLocks) {
            slot.locks = IndexSet::default();
        }
        self.discard_unusable_state(slot);
    }

    /// Whether the certificate of `request` is neither settled nor deferred.
    pub(super) fn is_applicable(&self, slot: Slot, request: Request) -> bool {
        !slot.status.is_settled(request.operation)
            && (slot.status != SlotStatus::Open || self.is_funded(slot, request.operation))
    }

    /// What a recovering validator learns about the reporter's `slot` from one page. Every page has
    /// the archive position, but only the page that covers the slot has its locks and its release.
    pub(super) fn read_page(&self, slot: Slot, covers_slot: bool) -> Slot {
        let mut learned = Slot::default();
        if self.has_rule(Rule::CatchUp) {
            learned.status = slot.status;
            // The refund's certificate is for a slot that the sequence has already passed.
            learned.has_refund = slot.has_refund && self.has_rule(Rule::CatchUpUntilSettled);
        }
        if covers_slot && (!slot.has_conflict() || self.has_rule(Rule::ReportConflicts)) {
            learned.locks = slot.locks;
        }
        if covers_slot {
            learned.lock_votes = slot.lock_votes;
        }
        if covers_slot && self.has_rule(Rule::ReportReleases) {
            learned.lowest_reserve = slot.lowest_reserve;
        }
        learned
    }

    /// Adds the locks, the reserve and the applied certificates of `reported` to `slot`.
    pub(super) fn merge_report(&self, slot: &mut Slot, reported: Slot) {
        slot.status = slot.status.merge_status(reported.status);
        slot.has_refund |= reported.has_refund;
        slot.locks = slot.locks.union(reported.locks);
        self.merge_lock_votes(&mut slot.lock_votes, reported.lock_votes);
        if !self.has_rule(Rule::AdoptLowestReserve) {
            slot.lowest_reserve = slot.lowest_reserve.max(reported.lowest_reserve);
        } else if let Some(reserve) = reported.lowest_reserve {
            slot.lower_reserve(reserve);
        }
        if slot.status == SlotStatus::Closed {
            self.discard_unusable_state(slot);
        }
    }

    /// Ends a recovery: catches up, discards unfunded locks, and only then selects the pair.
    pub(super) fn adopt_reports(&self, slot: &mut Slot, mut reported: Slot) {
        let is_held = slot.status.merge_status(reported.status).get_hold() > 0;
        if slot.has_conflict() && !self.has_rule(Rule::ReportsRaisePair)
            || is_held && !self.has_rule(Rule::InheritHeldLocks)
        {
            reported.locks = IndexSet::default();
        }
        self.merge_report(slot, reported);
        if !self.has_rule(Rule::PairIsFunded) {
            slot.locks = self.select_pair(slot.locks);
        }
        self.discard_unusable_state(slot);
        slot.locks = self.select_pair(slot.locks);
    }

    /// The largest of `locks` and any other. The model takes the smallest, which constrains later
    /// votes least.
    fn select_pair(&self, locks: IndexSet) -> IndexSet {
        let mut ascending = locks.iter();
        let smallest = ascending.next();
        let other = if self.has_rule(Rule::PairHasLargest) {
            ascending.next_back()
        } else {
            ascending.next()
        };
        smallest.into_iter().chain(other).collect()
    }

    /// Discards the unfunded locks, and the reserve of a slot that gets no more votes.
    fn discard_unusable_state(&self, slot: &mut Slot) {
        let is_funded = |&index: &usize| self.is_funded(*slot, self.requests[index].operation);
        slot.locks = slot.locks.iter().filter(is_funded).collect();
        if slot.status != SlotStatus::Open {
            slot.lowest_reserve = None;
        }
        if slot.locks.len() == 0 {
            slot.lock_votes = Default::default();
        }
    }
}
