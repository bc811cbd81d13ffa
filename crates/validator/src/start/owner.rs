//! The owner of a log: the key that has created it, or has last been active on it.
//!
//! The watermark stores it, because a log counts as intact only beside its own watermark.

use quorumpay_protocol::{KeyId, KeyVersion, ValidatorIndex};
use quorumpay_storage::Log;

use crate::{Directory, Disks, OpenError};

pub(crate) fn encode_owner(KeyId { seat, version }: KeyId) -> u64 {
    u64::from(seat.0) << u32::BITS | u64::from(version.0)
}

pub(crate) fn decode_owner(owner: u64) -> KeyId {
    KeyId { seat: ValidatorIndex((owner >> u32::BITS) as u8), version: KeyVersion(owner as u32) }
}

impl Disks {
    /// Fails if the log has the votes of another seat than `seat`.
    pub(super) fn check_owner(&self, seat: ValidatorIndex) -> Result<(), OpenError> {
        match Log::read_owner(&*self.watermark)?.map(|owner| decode_owner(owner).seat) {
            Some(owner) if owner != seat => Err(OpenError::Incomplete {
                directory: Directory::Watermark,
                reason: format!(
                    "the watermark and its log belong to seat {owner}, and the key to seat {seat}"
                ),
            }),
            _ => Ok(()),
        }
    }
}
