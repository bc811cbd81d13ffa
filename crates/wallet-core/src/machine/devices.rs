//! Wallets that are one of several devices of an account, each with its own idempotency keys.
//!
//! A device's number is the first byte of the nonce or the seed of its transfers. So it can tell another
//! device's transfer, which it follows, from one of a newer copy of its own store, which stops it.

use borsh::{BorshDeserialize, BorshSerialize};
use quorumpay_protocol::{Randomness, Seed, Sequence, Transfer};
use rand::Rng;

use super::WalletMachine;
use crate::{Store, WalletError};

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

    pub(super) fn is_following_devices(&self) -> bool {
        self.state.get_device().is_some() && !self.state.header.needs_restore
    }

    /// Another device may lock the slot at any time, so a device signs only right after a state query.
    pub(super) fn is_state_current(&self) -> bool {
        let is_device = self.state.get_device().is_some() || self.requested_device.is_some();
        !self.needs_state_query && (self.is_slot_unlocked || !is_device)
    }

    pub(super) fn is_from_other_device(&self, transfer: &Transfer) -> bool {
        let number = match transfer.get_randomness() {
            Randomness::None => None,
            Randomness::Nonce([number, ..]) | Randomness::Seed([number, ..]) => Some(number),
        };
        self.state.get_device().is_some_and(|device| {
            transfer.get_slot().sequence >= device.first_sequence && number != Some(device.number)
        })
    }

    pub(super) fn draw_random_bytes(&mut self) -> Seed {
        let mut bytes: Seed = self.nonce_generator.random();
        bytes[0] = self.state.get_device().map_or(bytes[0], |device| device.number);
        bytes
    }
}
