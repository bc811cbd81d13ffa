//! The honest requests in flight.

use std::time::Duration;

use quorumpay_client::{CertifiedTransfer, Operation};
use quorumpay_protocol::{
    Address, Sequence, SignedTransfer, SigningKey, preflight::SignedPreflight,
};
use smallvec::SmallVec;

use super::{recorder::ArrivalResult, schedule::Arrival};
use crate::report::RequestKind;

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
    Preflight(Box<PreflightTask>),
}

/// The first attempt of a step of a `"wallet"` arrival.
pub struct PreflightTask {
    pub signed: SignedPreflight,
    pub purpose: PreflightPurpose,
}

pub enum PreflightPurpose {
    /// Its transfer is debited and unsigned.
    Payment(Box<Payment>),
    Read {
        address: Address,
        min_sequence: Sequence,
    },
    /// The arrival has its result already.
    Delivery(CertifiedTransfer),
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
            Self::Read { .. } | Self::Spendable | Self::Preflight(_) => None,
        }
    }

    /// Returns the account whose previous transfer a quorum must have applied for the task to complete.
    pub fn get_sender(&self) -> Option<&Address> {
        match self {
            Self::Payment(payment) => Some(&payment.signed.transfer.get_slot().sender),
            Self::Read { address, .. } => Some(address),
            Self::Spendable | Self::Preflight(_) => None,
        }
    }

    /// Returns whether the time until the payment is spendable is measured.
    pub fn is_spendable_sample(&self) -> bool {
        match self {
            Self::Payment(payment) => payment.notify_spendable,
            Self::Spendable => true,
            Self::Read { .. } => false,
            Self::Preflight(task) => {
                matches!(&task.purpose, PreflightPurpose::Payment(payment) if payment.notify_spendable)
            }
        }
    }

    /// Returns whether its arrival has a result before the task starts.
    pub fn follows_result(&self) -> bool {
        matches!(self, Self::Spendable) || self.get_request_kind() == RequestKind::Deliver
    }

    /// Returns what the task counts as for a wallet.
    pub fn get_request_kind(&self) -> RequestKind {
        let Self::Preflight(task) = self else { return RequestKind::Submit };
        match task.purpose {
            PreflightPurpose::Payment(_) => RequestKind::Preflight,
            PreflightPurpose::Read { .. } => RequestKind::ReadSigned,
            PreflightPurpose::Delivery(_) => RequestKind::Deliver,
        }
    }

    /// Returns the operation to send, which is the same at every attempt.
    pub fn to_operation(&self) -> Option<Operation> {
        if let &Self::Read { address, min_sequence } = self {
            return Some(Operation::Read { address, min_sequence });
        }
        if let Self::Preflight(task) = self {
            return Some(Operation::Preflight(task.signed.clone()));
        }
        let notify_spendable = self.is_spendable_sample();
        Some(Operation::Submit { transfer: self.get_transfer()?.clone(), notify_spendable })
    }
}
