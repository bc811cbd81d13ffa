//! The requests in flight, and the budget under which they are resent.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

use quorumpay_client::{Failure, Operation, Outcome, Reply};
use quorumpay_protocol::{Address, Sequence, SignedTransfer, SigningKey};
use smallvec::SmallVec;

use super::{recorder::ArrivalResult, schedule::Arrival};

/// The delay before the first resend. It doubles with each attempt.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// The unused budget that may be spent at once.
const MAX_RETRY_BURST: Duration = Duration::from_millis(50);

/// The current request of one arrival.
pub struct Job {
    pub arrival: Arrival,
    pub task: Task,
    /// The time of the first attempt.
    pub start_time: Duration,
    pub attempt_count: u32,
    /// The arrival's result if the job is still open at the end of the drain.
    pub expiry_result: ArrivalResult,
}

pub enum Task {
    Payment(Payment),
    /// A final payment that waits until a quorum has applied it.
    Spendable,
    Read {
        address: Address,
        min_sequence: Sequence,
    },
    /// A transfer that must not be certified: an overdraft or a forgery.
    Invalid(SignedTransfer),
    /// A transfer that is already in the ledger.
    Replay(SignedTransfer),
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

impl Task {
    pub fn get_transfer(&self) -> Option<&SignedTransfer> {
        match self {
            Self::Payment(Payment { signed, .. })
            | Self::Invalid(signed)
            | Self::Replay(signed) => Some(signed),
            Self::Read { .. } | Self::Spendable => None,
        }
    }

    /// Returns the arrival's result if the non-terminal `reply` is its last before the drain ends.
    /// An honest request is resent after any such reply, so it is never refused.
    pub fn get_expiry_result(&self, reply: &Reply) -> ArrivalResult {
        let is_overloaded = matches!(
            reply,
            Reply::Outcome(Outcome::Overloaded) | Reply::Failed(Failure::Overloaded)
        );
        let is_refused = is_overloaded || matches!(reply, Reply::Outcome(Outcome::Refused(_)));
        match self {
            Self::Invalid(_) | Self::Replay(_) if is_refused => ArrivalResult::Refused,
            _ if is_overloaded => ArrivalResult::Shed,
            _ => ArrivalResult::Unfinished,
        }
    }

    /// Returns the operation to send, which is the same at every attempt.
    pub fn to_operation(&self) -> Option<Operation> {
        if let &Self::Read { address, min_sequence } = self {
            return Some(Operation::Read { address, min_sequence });
        }
        let notify_spendable = matches!(self, Self::Payment(payment) if payment.notify_spendable);
        Some(Operation::Submit { transfer: self.get_transfer()?.clone(), notify_spendable })
    }
}

/// The tags of jobs that wait to be resent. Without a budget, the resends of an overloaded run
/// would grow without bound and displace the offered load that the workload specifies.
#[derive(Default)]
pub struct RetryQueue {
    queue: BinaryHeap<Reverse<(Duration, u64)>>,
    /// The earliest time at which the budget allows a resend.
    next_allowed_time: Duration,
}

impl RetryQueue {
    pub fn push_at(&mut self, tag: u64, time: Duration) {
        self.queue.push(Reverse((time, tag)));
    }

    pub fn push_with_backoff(&mut self, tag: u64, attempt_count: u32, now: Duration) {
        let factor = 2u32.saturating_pow(attempt_count.saturating_sub(1));
        self.push_at(tag, now + MIN_RETRY_DELAY.saturating_mul(factor).min(MAX_RETRY_DELAY));
    }

    pub fn get_next_time(&self) -> Option<Duration> {
        self.queue.peek().map(|Reverse((time, _))| self.next_allowed_time.max(*time))
    }

    /// Removes a tag that is due, at no more than `rate` per second.
    pub fn pop_due(&mut self, now: Duration, rate: f64) -> Option<u64> {
        self.get_next_time().filter(|time| *time <= now)?;
        let start = self.next_allowed_time.max(now.saturating_sub(MAX_RETRY_BURST));
        self.next_allowed_time = start + Duration::from_secs_f64(1.0 / rate);
        self.queue.pop().map(|Reverse((_, tag))| tag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resends_wait_for_the_backoff_and_the_budget() {
        let mut retries = RetryQueue::default();
        retries.push_with_backoff(1000, u32::MAX, Duration::ZERO);
        (0..1000).for_each(|tag| retries.push_with_backoff(tag, 2, Duration::ZERO));
        let mut count_due =
            |ms| std::iter::from_fn(|| retries.pop_due(Duration::from_millis(ms), 1000.0)).count();
        assert_eq!([19, 20, 30, 900].map(&mut count_due), [0, 21, 10, 51]);
    }
}
