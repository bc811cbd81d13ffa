//! Wallets that are one of several devices of an account, each with its own idempotency keys.
//!
//! A device's number is the first byte of the nonce or the seed of its transfers. So it can tell another
//! device's transfer, which it follows, from one of a newer copy of its own store, which stops it.
//! The second byte is [`DEVICE_MARKER`]. A transfer without it may be that of a replacement for this
//! store, so the device repeats none of its outputs without a confirmation.

use std::collections::HashSet;

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Randomness, Seed, Sequence, Transfer, proposal::get_device_number};
use rand::Rng;

use super::{Obstacle, WalletMachine, state_query::VerifiedAccountState};
use crate::{Payment, Store, WalletError, payment::FailureCause};

/// A wallet without a device number never has this as the second byte of a nonce or seed.
const DEVICE_MARKER: u8 = 0xde;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Device {
    pub number: u8,
    /// This wallet's earlier transfers have no number.
    pub first_sequence: Sequence,
}

impl<S: Store> WalletMachine<S> {
    /// Makes the wallet the device `number` for good, once a state query shows that it is current.
    pub fn set_device(&mut self, number: u8) -> Result<(), WalletError> {
        match self.state.get_device() {
            Some(Device { number: expected, .. }) if expected != number => {
                return Err(WalletError::WrongDevice { expected, actual: number });
            }
            Some(_) => {}
            None => (self.requested_device, self.needs_state_query) = (Some(number), true),
        }
        Ok(())
    }

    /// Takes the proof that the wallet knows every transfer of the account.
    pub(super) fn activate_device(&mut self) {
        if let Some(number) = self.requested_device.take() {
            self.state
                .set_device(Device { number, first_sequence: self.state.header.next_sequence });
        }
    }

    /// Returns whether the wallet has a device number, so that a later sequence need not outdate it.
    pub fn is_following_devices(&self) -> bool {
        self.state.get_device().is_some() && !self.state.header.needs_restore
    }

    pub(super) fn is_device(&self) -> bool {
        self.state.get_device().is_some() || self.requested_device.is_some()
    }

    /// Returns the number of a wallet that is a device.
    pub(super) fn get_own_number(&self) -> u8 {
        let stored = self.state.get_device().map(|device| device.number);
        stored.or(self.requested_device).unwrap_or_default()
    }

    /// Another device may lock the slot at any time, so a device proposes only right after a state query.
    pub(super) fn is_state_current(&self) -> bool {
        !self.needs_state_query && (self.is_slot_unlocked || !self.is_device())
    }

    /// So may another copy, so every wallet resubmits only right after one, unless the slot is used.
    pub(super) fn needs_query_to_submit(&self) -> bool {
        !self.is_next_slot_used()
    }

    /// Chooses the next submission. Copies, and devices of 0.3.0, sign without an agreement, and sending a
    /// pending transfer after another has a lock would split the validators.
    pub(super) fn select_submission(
        &mut self,
        verified: &VerifiedAccountState,
    ) -> Result<(), Obstacle> {
        let Some(pending) = self.state.get_pending().filter(|_| self.needs_query_to_submit())
        else {
            return Ok(());
        };
        let (locked, quorum) = (&verified.transfers, self.network.get_committee().get_quorum());
        let reply_count =
            if locked.is_empty() { verified.disclosed_count } else { verified.read_count };
        if reply_count < quorum {
            self.is_submission_due = false;
            return Err(Obstacle::TooFewReplies { reply_count, quorum });
        }
        if locked.iter().all(|signed| signed.transfer != pending.transfer) {
            self.competing_transfer = locked.first().cloned();
        }
        Ok(())
    }

    /// Returns whether `transfer` is neither known to this store nor another device's.
    pub(super) fn is_from_other_copy(&self, transfer: &Transfer) -> bool {
        self.state.get_pending().is_none_or(|pending| pending.transfer != *transfer)
            && self.state.get_proposal() != Some(transfer)
            && !self.is_from_other_device(transfer)
    }

    /// Returns whether `transfer` has the number of another device than this wallet.
    pub fn is_from_other_device(&self, transfer: &Transfer) -> bool {
        let number = get_device_number(transfer);
        self.state.get_device().is_some_and(|device| {
            transfer.get_slot().sequence >= device.first_sequence && number != Some(device.number)
        })
    }

    /// Takes a locked or certified `transfer` for which [`Self::is_from_other_device`] holds. If it lacks
    /// [`DEVICE_MARKER`], records its outputs and ends the unsigned, unconfirmed payments that equal one.
    pub(super) fn record_unnumbered_outputs(&mut self, transfer: &Transfer) {
        if let Randomness::Nonce([_, DEVICE_MARKER, ..])
        | Randomness::Seed([_, DEVICE_MARKER, ..]) = transfer.get_randomness()
        {
            return;
        }
        self.state.record_foreign_outputs(transfer);
        let outputs: HashSet<_> = transfer.get_outputs().iter().collect();
        let is_repeat = |payment: &Payment| outputs.contains(&payment.output);
        let keys = (self.iter_unfinished().skip(self.count_signed_payments()))
            .filter(|payment| is_repeat(payment) && !self.confirmed_keys.contains(&payment.key))
            .map(|payment| payment.key.clone());
        self.refuse_payments(keys.collect(), &FailureCause::Indeterminate);
        self.refuse_provisional_repeats(is_repeat);
        self.unblock_payments();
    }

    pub(super) fn draw_random_bytes(&mut self) -> Seed {
        let mut bytes: Seed = self.nonce_generator.random();
        match self.state.get_device() {
            Some(device) => (bytes[0], bytes[1]) = (device.number, DEVICE_MARKER),
            None if bytes[1] == DEVICE_MARKER => return self.draw_random_bytes(),
            None => {}
        }
        bytes
    }
}
