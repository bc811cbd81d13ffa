//! The order in which the relays act on a slot.

use quorumpay_protocol::{Network, Slot, ValidatorIndex};

#[derive(Clone, Copy)]
pub(crate) struct Ranking {
    /// The own validator's position among the sorted keys. Validators with adjacent indexes tend to
    /// fail together, so ranks do not follow indexes.
    position: u64,
    pub(crate) validator_count: u64,
}

impl Ranking {
    pub(crate) fn new(network: &Network, own_validator: ValidatorIndex) -> Self {
        let validators = &network.get_file().validators;
        let own_key = validators[usize::from(own_validator)].public_key;
        Self {
            position: validators.iter().filter(|entry| entry.public_key < own_key).count() as u64,
            validator_count: validators.len() as u64,
        }
    }

    /// Returns this relay's rank among those that may upload to the validator with the ranking `peer`, from 0.
    pub(crate) fn compute_upload_rank(&self, peer: Self) -> u64 {
        (self.position + self.validator_count - peer.position - 1) % self.validator_count
    }

    /// Returns this relay's rank for `slot`, from 0. A sender is a public key, so its bytes serve as the
    /// slot's hash.
    pub(crate) fn compute_rank(&self, slot: &Slot) -> u64 {
        let [a, b, c, d, ..] = slot.sender.0;
        let hash =
            u64::from(u32::from_le_bytes([a, b, c, d])) + slot.sequence.0 % self.validator_count;
        (hash + self.position) % self.validator_count
    }
}
