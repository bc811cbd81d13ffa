//! A cancelled slot as the marker that stops the payments of the store's other copies.
//!
//! Its certificate names no author, and several stores can close one slot together. So the ballots of the decision
//! carry a random [`DecisionTag`], which Paxos treats as part of the value: a store keeps its tag only while it
//! proposes a decision that it has introduced. At most one store is thus the author, and only that one has a marker.
//!
//! | another store's cancellation | blocks | because |
//! | --- | --- | --- |
//! | any | the payments that the store had at its opening | Its original may have cancelled them |
//! | that completes [`COPY_MARKER_LENGTH`] consecutive ones, while no other device is known | all stored payments | A copy may have cancelled them |

use quorumpay_protocol::{
    Transfer,
    proposal::{AcceptorReport, Ballot, get_device_number},
};

use super::WalletMachine;
use crate::Store;

/// The bytes of a ballot's nonce that follow the device number. The remaining 7 keep each ballot unique.
pub(super) type DecisionTag = [u8; 8];

/// A copy cancels an inherited payment by this many consecutive slots. An original that has stayed open must not take
/// another device's fence or expiry for that marker. See `journal/bugs/open-copy-makes-a-cancelled-payment.md`.
const COPY_MARKER_LENGTH: u32 = 4;

/// The stored payments that another copy may have cancelled by one certified transfer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MarkerScope {
    Loaded,
    Stored,
}

/// The consecutive cancellations that the wallet has taken since its opening, while it has had a stored payment.
#[derive(Clone, Copy, Default)]
pub(super) struct CancellationRun {
    length: u32,
    is_own: bool,
}

fn get_tag(ballot: Ballot) -> DecisionTag {
    std::array::from_fn(|index| ballot.nonce[1 + index])
}

impl<S: Store> WalletMachine<S> {
    pub(super) fn draw_decision_ballot(&mut self, round: u64) -> Ballot {
        let mut ballot = self.draw_ballot(round);
        if let Some(tag) = self.state.get_decision_tag() {
            ballot.nonce[1..=tag.len()].copy_from_slice(&tag);
        }
        ballot
    }

    /// Takes the `report` of a quorum that has promised `ballot`. The next commit precedes the second phase.
    pub(super) fn record_decision_author(&mut self, ballot: Ballot, report: &AcceptorReport) {
        let accepted_tag = report.find_highest_accepted().map(|header| get_tag(header.ballot));
        match (accepted_tag, self.state.get_decision_tag()) {
            // A copy of the store can have the tag from now on, so later cancellations need another slot.
            (None, None) => {
                self.state.set_decision_tag(Some(get_tag(ballot)));
                self.unpaid_reports.record_new_decision(self.state.header.next_sequence);
            }
            (Some(_), own_tag) if accepted_tag != own_tag => self.state.set_decision_tag(None),
            _ => {}
        }
    }

    /// Returns whether a quorum has accepted a decision for the next slot that this store has introduced.
    fn is_decision_own(&self) -> bool {
        self.state.get_decision_tag().is_some() && self.state.get_decision().is_some()
    }

    /// Returns whether a cancellation of the next slot stops every copy that this store can stop. Another device's
    /// transfers could interrupt the longer marker for good.
    pub(super) fn can_complete_marker(&self) -> bool {
        self.is_decision_own()
            && (!self.state.backups.has_original
                || self.state.has_other_devices()
                || self.can_complete_copy_marker())
    }

    /// Returns whether a cancellation of the next slot would complete [`COPY_MARKER_LENGTH`] consecutive ones, of
    /// which this store is the author of all or of none.
    fn can_complete_copy_marker(&self) -> bool {
        self.cancellation_run.length >= COPY_MARKER_LENGTH - 1
            && self.cancellation_run.is_own == self.is_decision_own()
    }

    /// Takes the `certified` transfer of the next slot, before the state does.
    pub(super) fn find_marker_scope(&self, certified: &Transfer) -> Option<MarkerScope> {
        if !certified.is_cancellation() {
            let former_number = self.state.backups.former_number?;
            (get_device_number(certified) == Some(former_number)).then_some(MarkerScope::Loaded)
        } else if self.is_decision_own() {
            None
        } else if self.can_complete_copy_marker()
            && self.state.has_queue_identity()
            && !self.state.has_other_devices()
        {
            Some(MarkerScope::Stored)
        } else {
            Some(MarkerScope::Loaded)
        }
    }

    pub(super) fn record_marker_slot(&mut self, certified: &Transfer) {
        let (is_own, run) = (self.is_decision_own(), self.cancellation_run);
        let length = match certified.is_cancellation() && self.state.has_stored_payments() {
            true if run.is_own == is_own => run.length.saturating_add(1),
            is_counted => is_counted.into(),
        };
        self.cancellation_run = CancellationRun { length, is_own };
    }

    /// Follows the withdrawal of the signed payments.
    pub(super) fn block_marked_payments(&mut self, scope: MarkerScope) {
        self.block_stored_payments(|each| {
            (each.is_loaded || scope == MarkerScope::Stored) && !each.state.is_ending()
        });
    }
}
