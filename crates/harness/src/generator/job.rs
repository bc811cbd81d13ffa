//! The honest requests in flight.

use std::time::Duration;

use quorumpay_client::Operation;
use quorumpay_protocol::{Address, Sequence, SignedTransfer, SigningKey};
use smallvec::SmallVec;

use super::{recorder::ArrivalResult, schedule::Arrival};

/// The current request of one arrival.
pub struct Job {
    pub arrival: Arrival,
    pub task: Task,
    /// The time of the first attempt, until that has a reply.
    pub start_time: Option<Duration>,
    pub attempt_count: u32,
    /// The arrival's result if the job is still open at the end of the drain.
    pub expiry_result: ArrivalResult,
}

pub enum Task {
    Payment(Box<Payment>),
    /// A final payment that waits until a quorum has applied it.
    Spendable,
    Read {
        address: Address,
        min_sequence: Sequence,
    },
}

/// An honest, funded transfer. It is resent until it is final, because it stays valid.
pub struct Payment {
    pub signed: SignedTransfer,
    /// The genesis account that signed, or `None` for a later hop of a chain.
    pub sender: Option<u32>,
    /// The genesis account that each output pays, or nothing if the recipients are new.
    pub recipients: SmallVec<[u32; 1]>,
    /// The outputs of a payroll, or the hops of a chain, that follow this transfer.
    pub remaining_count: u32,
    /// In a chain, the key of the recipient.
    pub recipient_key: Option<Box<SigningKey>>,
    pub notify_spendable: bool,
}

impl Job {
    /// Returns a job without an attempt.
    pub fn new(arrival: Arrival, task: Task, start_time: Option<Duration>) -> Self {
        Self {
            arrival,
            task,
            start_time,
            attempt_count: 0,
            expiry_result: ArrivalResult::Unfinished,
        }
    }
}

impl Task {
    pub fn get_transfer(&self) -> Option<&SignedTransfer> {
        match self {
            Self::Payment(payment) => Some(&payment.signed),
            Self::Read { .. } | Self::Spendable => None,
        }
    }

    /// Returns the account whose previous transfer a quorum must have applied for the task to complete.
    pub fn get_sender(&self) -> Option<&Address> {
        match self {
            Self::Payment(payment) => Some(&payment.signed.transfer.get_slot().sender),
            Self::Read { address, .. } => Some(address),
            Self::Spendable => None,
        }
    }

    /// Returns whether the time until the payment is spendable is measured.
    pub fn is_spendable_sample(&self) -> bool {
        match self {
            Self::Payment(payment) => payment.notify_spendable,
            Self::Spendable => true,
            Self::Read { .. } => false,
        }
    }

    /// Returns the operation to send, which is the same at every attempt.
    pub fn to_operation(&self) -> Option<Operation> {
        if let &Self::Read { address, min_sequence } = self {
            return Some(Operation::Read { address, min_sequence });
        }
        let notify_spendable = self.is_spendable_sample();
        Some(Operation::Submit { transfer: self.get_transfer()?.clone(), notify_spendable })
    }
}
