//! What an owner can sign for a slot, and how its certificate changes that slot. Both models use
//! these rules.

use std::fmt;

/// The content of a signed request for one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Operation {
    /// Pays this amount.
    Transfer(u8),
    /// Replaces the account's signers. It locks the slot like a transfer.
    SignerChange,
    /// Closes the slot and holds this reserve for a late transfer. Reserve 0 is a cancellation.
    Release(u8),
}

impl Operation {
    /// The amount that the balance must cover.
    pub(crate) fn get_debit(self) -> u8 {
        match self {
            Self::Transfer(amount) | Self::Release(amount) => amount,
            Self::SignerChange => 0,
        }
    }

    pub(crate) fn get_reserve(self) -> Option<u8> {
        match self {
            Self::Release(reserve) => Some(reserve),
            Self::Transfer(_) | Self::SignerChange => None,
        }
    }

    /// Whether a vote for this operation locks the slot.
    pub(crate) fn takes_lock(self) -> bool {
        self.get_reserve().is_none()
    }

    /// Whether this is a transfer that a hold of `reserve` can pay.
    pub(crate) fn is_covered_by(self, reserve: u8) -> bool {
        matches!(self, Self::Transfer(amount) if amount <= reserve)
    }

    /// Whether two distinct requests with these operations must never both be certified.
    pub(crate) fn excludes_operation(self, other: Self) -> bool {
        match (self.get_reserve(), other.get_reserve()) {
            (None, None) => true,
            (None, Some(reserve)) => !self.is_covered_by(reserve),
            (Some(reserve), None) => !other.is_covered_by(reserve),
            (Some(_), Some(_)) => false,
        }
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Transfer(amount) => write!(f, "transfer of {amount}"),
            Self::SignerChange => write!(f, "signer change"),
            Self::Release(reserve) => write!(f, "release with reserve {reserve}"),
        }
    }
}

/// The combined effect of the certificates that were applied to one slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SlotStatus {
    /// The account's sequence has not passed the slot.
    #[default]
    Open,
    /// Only releases were applied. This is their lowest reserve, which is positive.
    Held(u8),
    /// A transfer, signer change or cancellation was applied. A ledger does not store which.
    Closed,
}

impl SlotStatus {
    /// The status after a certificate for `operation` is applied.
    pub fn apply_operation(self, operation: Operation) -> Self {
        self.merge_status(match operation {
            Operation::Release(reserve @ 1..) => Self::Held(reserve),
            _ => Self::Closed,
        })
    }

    /// The status after the certificates of both `self` and `other` are applied.
    pub fn merge_status(self, other: Self) -> Self {
        match (self, other) {
            (Self::Held(left), Self::Held(right)) => Self::Held(left.min(right)),
            _ => self.max(other),
        }
    }

    /// Whether applying a certificate for `operation` can no longer change the slot.
    pub fn is_settled(self, operation: Operation) -> bool {
        self.apply_operation(operation) == self
    }

    pub fn get_hold(self) -> u8 {
        match self {
            Self::Held(reserve) => reserve,
            Self::Open | Self::Closed => 0,
        }
    }
}
