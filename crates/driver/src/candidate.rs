//! A verified transfer on its way to a certificate, and the accounting of such transfers.

use quorumpay_protocol::{CoordinateHint, SignedTransfer, TransferId};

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

/// The encoded size of the transfers that wait for votes and are not suspended, by class.
#[derive(Default)]
pub struct OpenBytes([usize; 2]);

impl OpenBytes {
    pub fn get_total(&self, class: TransferClass) -> usize {
        self.0[class as usize]
    }

    pub fn add_charge(&mut self, charge: Charge) {
        self.0[charge.class as usize] += charge.byte_count as usize;
    }

    pub fn remove_charge(&mut self, charge: Charge) {
        self.0[charge.class as usize] -= charge.byte_count as usize;
    }
}
