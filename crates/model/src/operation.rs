//! What an owner can sign for a slot.

use std::fmt;

/// The content of a signed request for one slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Pays this amount.
    Transfer(u8),
    /// Certifies the transfer with this request index, also at validators that store a revocation.
    Confirmation(usize),
    /// Its certificate proves that no transfer gets a certificate without a confirmation.
    Revocation,
    /// Closes the slot without a payment.
    Cancellation,
    /// Refuses transfers as a revocation does, until a reinstatement is certified.
    Suspension,
    /// Locks the transfer with this request index, and refuses the revocation. It needs no decision of the owner.
    Reinstatement(usize),
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Transfer(amount) => write!(f, "transfer of {amount}"),
            Self::Confirmation(index) => write!(f, "confirmation of {}", format_index(index)),
            Self::Revocation => write!(f, "revocation"),
            Self::Cancellation => write!(f, "cancellation"),
            Self::Suspension => write!(f, "suspension"),
            Self::Reinstatement(index) => write!(f, "reinstatement of {}", format_index(index)),
        }
    }
}

/// One signed request of a [`Scenario`](crate::Scenario). Traces name the requests A, B, C and so on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub index: usize,
    pub operation: Operation,
}

impl Request {
    /// The index of the transfer that a certificate of this request pays.
    pub(crate) fn get_transfer_index(self) -> Option<usize> {
        match self.operation {
            Operation::Transfer(_) => Some(self.index),
            Operation::Confirmation(index) => Some(index),
            _ => None,
        }
    }

    pub(crate) fn is_confirmation(self) -> bool {
        matches!(self.operation, Operation::Confirmation(_))
    }

    /// Whether an honest owner signs this request only after a decision.
    pub(crate) fn is_decision(self) -> bool {
        self.is_confirmation() || self.operation == Operation::Cancellation
    }
}

impl fmt::Display for Request {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} ({})", format_index(self.index), self.operation)
    }
}

fn format_index(request_index: usize) -> char {
    char::from(b'A' + request_index as u8)
}
