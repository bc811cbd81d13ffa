//! Slots that are provably used, and whose certificates the wallet lacks.
//!
//! Validators serve only a sender's last certificate, and only until they prune it. So the wallet asks
//! the indexers too. If nobody has it, the slot closes with an unknown outcome, and no payment that it
//! may hold is made again.

use std::time::Duration;

use quorumpay_driver::PendingReason;
use quorumpay_protocol::{Amount, Certificate};

use super::{Action, InFlight, Obstacle, WalletMachine};
use crate::{MAX_FETCHED_CERTIFICATES, Store, WalletError};

/// A gateway can falsely claim an unknown outcome, so each of a wallet's four routes gets an attempt.
const MAX_FAILED_LOOKUPS: u32 = 4;

impl<S: Store> WalletMachine<S> {
    pub(super) fn is_next_slot_used(&self) -> bool {
        self.proven_sequence > self.state.header.next_sequence
    }

    /// Otherwise a used slot proves that this is an outdated copy.
    pub(super) fn needs_each_certificate(&self) -> bool {
        self.state.get_pending().is_some() || self.is_following_devices()
    }

    pub(super) fn start_lookup(&mut self) -> Action {
        let start = self.state.header.next_sequence.0;
        let max_count = if self.is_following_devices() { MAX_FETCHED_CERTIFICATES } else { 1 };
        self.in_flight = Some(InFlight::FetchCertificates);
        Action::FetchCertificates(start..self.proven_sequence.0.min(start + max_count as u64))
    }

    pub(super) fn handle_lookup(
        &mut self,
        now: Duration,
        certificates: Vec<Certificate>,
    ) -> Result<(), Obstacle> {
        let start = self.state.header.next_sequence;
        // An invalid certificate counts as a missing one.
        let _ = certificates.into_iter().try_for_each(|each| self.handle_certificate(now, each));
        if self.state.header.next_sequence > start {
            return Ok(());
        }
        // With a pending transfer, its submissions count: an outage must not end the search.
        self.failed_lookup_count += u32::from(self.state.get_pending().is_none());
        if self.failed_lookup_count < MAX_FAILED_LOOKUPS {
            return Err(Obstacle::Pending(PendingReason::OutcomeUnknown));
        }
        self.skip_used_slots();
        Ok(())
    }

    /// Makes the slots before the proven sequence missing transfers, which a restore can import later.
    pub(super) fn skip_used_slots(&mut self) {
        let signed_count = self.count_signed_payments();
        self.state.record_unresolved(self.network.get_id(), signed_count);
        self.finish_as_indeterminate(signed_count);
        self.state.skip_to_sequence(self.proven_sequence);
        self.state.header.proven_balance = Amount::ZERO;
        // This copy has not signed the others, so they are like new payments.
        let missing_transfer_count = self.state.count_missing_transfers();
        self.extend_durable_queue(usize::MAX);
        while let Some(payment) = self.state.pop_payment(None) {
            let keys = vec![payment.key.clone()];
            self.results.push((
                payment.key,
                Err(WalletError::PossibleRepeat { keys, missing_transfer_count }),
            ));
        }
        if !self.is_following_devices() {
            self.mark_outdated();
        }
        (self.failed_lookup_count, self.failure_count, self.obstacle) = (0, 0, None);
    }
}
