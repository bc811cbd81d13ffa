//! A verified transfer on its way to a certificate, and the accounting of such transfers.

use quorumpay_protocol::{CoordinateHint, SignedTransfer, TransferId};

/// The blocked transfers of one class: 80 of the longest.
const MAX_BLOCKED_BYTES: usize = 32 << 20;
/// Byzantine validators can block every transfer while a needed validator stalls, which then has this many more to vote on.
const MAX_BLOCKED_TRANSFERS: usize = 4096;

/// The share in which a caller admits a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransferClass {
    Regular,
    /// From a client whose transfers are often refused. It enters one batch only.
    Restricted,
}

pub struct Candidate {
    pub id: TransferId,
    pub transfer: SignedTransfer,
    pub coordinate_hint: CoordinateHint,
    pub charge: Charge,
}

/// A transfer's part of [`OpenBytes`].
#[derive(Clone, Copy)]
pub struct Charge {
    pub class: TransferClass,
    pub byte_count: u32,
}

impl Charge {
    /// Returns whether it takes the room of several blocked transfers.
    pub fn is_long(self) -> bool {
        self.byte_count as usize > MAX_BLOCKED_BYTES / MAX_BLOCKED_TRANSFERS
    }

    fn get_blocked_bytes(self) -> usize {
        (self.byte_count as usize).max(MAX_BLOCKED_BYTES / MAX_BLOCKED_TRANSFERS)
    }
}

/// The encoded size of the open transfers that are not suspended, by class.
#[derive(Default)]
pub struct OpenBytes {
    voting: [usize; 2],
    blocked: [usize; 2],
}

impl OpenBytes {
    /// Excludes the blocked transfers.
    pub fn get_total(&self, class: TransferClass) -> usize {
        self.voting[class as usize]
    }

    pub fn add_charge(&mut self, charge: Charge) {
        self.voting[charge.class as usize] += charge.byte_count as usize;
    }

    pub fn remove_charge(&mut self, charge: Charge) {
        self.voting[charge.class as usize] -= charge.byte_count as usize;
    }

    /// Moves `charge` to the blocked transfers, and returns false if those have no room.
    pub fn try_block_charge(&mut self, charge: Charge) -> bool {
        let has_room = self.blocked[charge.class as usize] < MAX_BLOCKED_BYTES;
        if has_room {
            self.remove_charge(charge);
            self.blocked[charge.class as usize] += charge.get_blocked_bytes();
        }
        has_room
    }

    pub fn remove_blocked_charge(&mut self, charge: Charge) {
        self.blocked[charge.class as usize] -= charge.get_blocked_bytes();
    }
}
