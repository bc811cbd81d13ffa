//! Every store is one of its account's devices, each with its own idempotency keys.
//!
//! A device's number is the first byte of the nonce or the seed of its transfers. So it can tell another
//! device's transfer, which it follows, from one of a newer copy of its own store, which stops it.
//! The second byte is [`DEVICE_MARKER`], and a [`KeyTag`] and the [claim](super::ownership) flag follow. A seed
//! also has a checksum.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_crypto::sha256;
use quorumpay_protocol::{
    Output, Randomness, Seed, Sequence, Transfer, proposal::get_device_number,
};
use rand::{Rng, seq::IteratorRandom};

use super::{
    RestoreState, RetryReason, WalletMachine,
    key_tag::{CLAIM_FLAG, KeyTag},
    state_query::VerifiedAccountState,
};
use crate::{IdempotencyKey, Store, StoredTransfer, WalletError};

/// A store of release 0.4.0 without a device number never has this as the second byte of a nonce or seed.
/// It has each other value, so a second marker would hide one in 255 of its transfers from the repeat check.
const DEVICE_MARKER: u8 = 0xde;
/// The indexes of a seed's checksum. Release 0.4.0 and earlier have random bytes there, and no key tag.
const CHECKSUM_RANGE: Range<usize> = 5..8;
/// The number of a store until a restore or [`WalletMachine::set_device`] changes it. It is constant, so
/// that a backup from before the first state query recognizes its newer copy.
pub(super) const INITIAL_NUMBER: u8 = 0;
/// The numbers that a restore draws. The transfers of the lower ones above [`INITIAL_NUMBER`] never claim, so the
/// random bytes of a 0.4.0 device with such a number cause no fence, whose cancellation it could not decode.
const DRAWN_NUMBERS: RangeInclusive<u8> = 16..=u8::MAX;
/// The index of the byte that has [`CLAIM_FLAG`].
const CLAIM_INDEX: usize = 3;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Device {
    pub number: u8,
    /// This wallet's earlier transfers have another number, or none.
    pub first_sequence: Sequence,
}

/// Returns `seed` with its checksum, which covers all `outputs` so that a payee cannot compute it.
fn add_checksum(mut seed: Seed, outputs: &[Output]) -> Seed {
    let outputs = borsh::to_vec(outputs).expect("writing to a vector succeeds");
    let hash = sha256(&[&seed[CHECKSUM_RANGE.end..], &outputs]);
    seed[CHECKSUM_RANGE].copy_from_slice(&hash[..CHECKSUM_RANGE.len()]);
    seed
}

pub(super) fn find_key_tag(transfer: &Transfer) -> Option<KeyTag> {
    match &transfer.get_randomness() {
        Randomness::Nonce([_, DEVICE_MARKER, bytes @ ..]) => Some(KeyTag::parse(bytes)),
        Randomness::Seed(seed @ [_, DEVICE_MARKER, bytes @ ..]) => {
            (add_checksum(*seed, transfer.get_outputs()) == *seed).then(|| KeyTag::parse(bytes))
        }
        _ => None,
    }
}

/// Returns whether the certificate of `transfer` gives the next slot to its author.
pub(super) fn has_claim(transfer: &Transfer) -> bool {
    let (number, flags) = match transfer.get_randomness() {
        Randomness::Nonce(nonce) => (nonce[0], nonce[CLAIM_INDEX]),
        Randomness::Seed(seed) => (seed[0], seed[CLAIM_INDEX]),
        Randomness::None => return false,
    };
    flags & CLAIM_FLAG != 0
        && (number == INITIAL_NUMBER || DRAWN_NUMBERS.contains(&number))
        && find_key_tag(transfer).is_some()
}

impl StoredTransfer {
    /// Returns whether all of its payments have `key`, or its payroll run. Another key matches with a
    /// probability of 2^-15.
    pub fn has_tag_of_key(&self, key: &IdempotencyKey) -> bool {
        let transfer = &self.certificate.transfer;
        find_key_tag(transfer)
            .is_some_and(|tag| tag.matches_whole_key(&transfer.get_slot().sender, key))
    }
}

impl<S: Store> WalletMachine<S> {
    /// Replaces the automatic device number by `number` for good, once a state query shows that the wallet
    /// is current. From the next commit on, the store [agrees on every transfer](Self::require_agreement).
    pub fn set_device(&mut self, number: u8) -> Result<(), WalletError> {
        match self.state.get_device().filter(|_| !self.state.is_number_automatic()) {
            Some(Device { number: expected, .. }) if expected != number => {
                return Err(WalletError::WrongDevice { expected, actual: number });
            }
            Some(_) => {}
            None => {
                self.state.set_requested_device(Some(number));
                self.needs_state_query = true;
            }
        }
        Ok(())
    }

    /// A store of a generated key that was opened without a payment shares none with a copy, so it follows
    /// the other devices from the first sequence. This precedes the commit of its first payment.
    pub(super) fn activate_unused_store(&mut self) {
        if self.state.get_device().is_none()
            && !self.state.header.needs_restore
            && self.state.header.next_sequence == Sequence::ZERO
            && self.state.queue.count_loaded() == 0
        {
            self.activate_device(false);
        }
    }

    /// Takes the proof that the wallet knows every transfer of the account. If it `was_outdated`, another
    /// store may have its automatic number, so it draws a new one.
    pub(super) fn activate_device(&mut self, was_outdated: bool) {
        // The number identifies the open transfer as this store's.
        if self.state.get_open_transfer().is_some() {
            return;
        }
        let (stored, requested) = (self.state.get_device(), self.state.get_requested_device());
        self.state.set_requested_device(None);
        let number = match (requested, stored) {
            (Some(number), _) => number,
            _ if was_outdated && self.state.is_number_automatic() => self.draw_device_number(),
            (None, None) => INITIAL_NUMBER,
            (None, Some(_)) => return,
        };
        let renumbered = Device { number, first_sequence: self.state.header.next_sequence };
        let device = stored.filter(|device| device.number == number).unwrap_or(renumbered);
        self.state.set_device(device, requested.is_none());
        if let Some(old) = stored.filter(|old| old.number != number) {
            (self.state.backups.former_number, self.state.backups.needs_closed_slot) =
                (Some(old.number), true);
        }
    }

    fn draw_device_number(&mut self) -> u8 {
        let last = self.state.get_last_certificate();
        let last_number = last.and_then(|last| get_device_number(&last.transfer));
        let used = [Some(self.get_own_number()), last_number];
        let unused = DRAWN_NUMBERS.filter(|number| !used.contains(&Some(*number)));
        unused.choose(&mut self.nonce_generator).expect("at most two numbers are excluded")
    }

    /// Returns whether the wallet has a device number, so that a later sequence need not outdate it.
    pub fn is_following_devices(&self) -> bool {
        self.state.get_device().is_some() && !self.state.header.needs_restore
    }

    /// Returns whether the wallet agrees on the next transfer before it signs. An owner does so only
    /// to complete a proposal.
    pub(super) fn needs_agreement(&self) -> bool {
        !self.can_skip_agreement()
            || self.state.get_proposal().is_some()
            || self.agreement.has_step()
            || matches!(self.restore, RestoreState::Running(_))
    }

    pub(super) fn get_own_number(&self) -> u8 {
        let stored = self.state.get_device().map(|device| device.number);
        stored.or(self.state.get_requested_device()).unwrap_or(INITIAL_NUMBER)
    }

    /// Another device may lock the slot at any time, so a device proposes only right after a state query.
    pub(super) fn is_state_current(&self) -> bool {
        !self.needs_state_query && (self.is_slot_unlocked || !self.needs_agreement())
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
    ) -> Result<(), RetryReason> {
        let Some(pending) = self.state.get_pending().filter(|_| self.needs_query_to_submit())
        else {
            return Ok(());
        };
        let (locked, quorum) = (&verified.transfers, self.network.get_committee().get_quorum());
        let reply_count =
            if locked.is_empty() { verified.disclosed_count } else { verified.read_count };
        if reply_count < quorum {
            self.is_submission_due = false;
            return Err(RetryReason::TooFewReplies { reply_count, quorum });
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

    /// Returns whether `transfer` has the number of another device than this wallet, or is a cancellation,
    /// which has no author.
    pub fn is_from_other_device(&self, transfer: &Transfer) -> bool {
        self.state.is_from_other_device(transfer)
    }

    /// Returns the transfer with `sequence`, unless it is missing, or a restore has imported it as another copy's.
    pub fn read_transfer(&self, sequence: Sequence) -> Result<Option<StoredTransfer>, WalletError> {
        let Some(certificate) = self.state.find_certificate(sequence)? else { return Ok(None) };
        let transfer = &certificate.transfer;
        // The number does not tell for a transfer from before the store got its present one.
        let is_from_other_device = self.is_from_other_device(transfer)
            || match find_key_tag(transfer) {
                Some(tag) => self.state.has_tagged_output(tag, &transfer.get_outputs()[0])?,
                None => false,
            };
        Ok(Some(StoredTransfer { certificate, is_from_other_device }))
    }

    /// Returns the nonce or seed for a transfer of the first `payment_count` payments. `outputs` includes
    /// the opening fee.
    pub(super) fn draw_random_bytes(&mut self, payment_count: usize, outputs: &[Output]) -> Seed {
        let mut bytes: Seed = self.nonce_generator.random();
        let keys = self.state.queue.iter_payments().take(payment_count).map(|payment| &payment.key);
        let [low, high, prefix_length] = KeyTag::from_keys(&self.get_address(), keys).to_bytes();
        let header = [self.get_own_number(), DEVICE_MARKER, low, high, prefix_length];
        bytes[..header.len()].copy_from_slice(&header);
        if self.choose_claim() {
            bytes[CLAIM_INDEX] |= CLAIM_FLAG;
        }
        add_checksum(bytes, outputs)
    }
}
