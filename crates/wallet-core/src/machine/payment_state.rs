//! The state of each unfinished payment, and the table of its transitions.
//!
//! The other modules decide which [`PaymentEvent`] happens to which payments. Only
//! [`QueuedPayment::compute_transition`] decides what that does to a payment.

use std::{sync::Arc, time::Duration};

use quorumpay_protocol::Certificate;

use crate::{Payment, Receipt, WalletError, payment::FailureCause};

/// In the queue, signed payments come first, or else blocked ones. Provisional ones come last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum PaymentState {
    /// It has a deadline and is not stored, so neither a timeout nor a crash leaves it behind for a later
    /// credit to fund.
    Provisional,
    /// It is stored.
    Queued,
    /// A missing transfer may have made it, and all later payments wait too. Or it is detached, because a newer copy
    /// may have cancelled it.
    Blocked,
    /// It is never signed: its cancellation awaits the check for a newer copy.
    Cancelling { is_blocked: bool },
    /// It is in a transfer that only the signer has seen. If `has_deadline`, it is stored only for that.
    Signing { has_deadline: bool },
    /// It is in the proposed or the pending transfer, which others may complete.
    Signed,
    /// It is `Signing` or `Signed`, and is cancelled unless that transfer gets a certificate.
    Revoking { is_signing: bool },
    /// It is signed, and was reported as indeterminate. No other transfer may have it.
    Unresolved,
}

impl PaymentState {
    pub fn is_signed(self) -> bool {
        matches!(
            self,
            Self::Signing { .. } | Self::Signed | Self::Revoking { .. } | Self::Unresolved
        )
    }

    pub fn is_blocked(self) -> bool {
        matches!(self, Self::Blocked | Self::Cancelling { is_blocked: true })
    }

    pub fn is_cancelling(self) -> bool {
        matches!(self, Self::Cancelling { .. })
    }

    /// Returns whether its cancellation is requested.
    pub fn is_ending(self) -> bool {
        self.is_cancelling() || self.is_revoking()
    }

    pub fn is_revoking(self) -> bool {
        matches!(self, Self::Revoking { .. })
    }
}

#[derive(Clone, Debug)]
pub(crate) enum PaymentEvent {
    /// A call without a deadline has repeated it.
    RemoveDeadline,
    /// Its deadline has passed, which the call reports with this error.
    TimeOut(WalletError),
    /// The wallet has built a transfer with it.
    Select,
    /// That transfer is stored as the proposed or the pending one.
    Sign,
    /// That transfer provably gets no certificate.
    Withdraw,
    Certify(Receipt),
    /// The slot of that transfer is used, and no server has its certificate.
    ReportUnknownOutcome,
    /// The wallet stops waiting for the outcome of that transfer.
    Abandon,
    /// Another copy of the store has signed a transfer.
    Outdate,
    /// The account has a missing transfer.
    Block,
    /// No missing transfer can have made it, or the user has accepted that risk.
    Unblock,
    /// Another copy or device may have made it, and the user has not confirmed a repeat.
    DetectRepeat {
        missing_transfer_count: u64,
    },
    /// A newer copy may have cancelled it.
    DetectCancellation,
    /// The user has cancelled it, or its expiry time has passed.
    RequestCancellation,
    /// No newer copy has made it, but its report needs more evidence.
    AwaitEvidence,
    /// If `is_verified`, no newer copy has made it.
    Cancel {
        is_verified: bool,
    },
    Refuse(FailureCause),
}

/// How a payment leaves the queue. Its key becomes free, unless it is final, abandoned or expired.
pub(crate) enum PaymentOutcome {
    Final(Receipt),
    /// It is indeterminate, and a repeat of the call reports that again.
    Abandoned,
    /// The list of failures gets it, unless it is provisional.
    Failed(FailureCause),
    Cancelled,
    Expired(Option<Arc<Certificate>>),
    /// Only the waiting calls get this error.
    Dropped(WalletError),
    /// It stays unfinished, outside the queue.
    Detached,
}

pub(crate) enum Transition {
    Enter(PaymentState),
    End(PaymentOutcome),
}

#[derive(Clone, Default)]
pub(crate) enum Lifetime {
    #[default]
    Unlimited,
    /// It expires at this Unix time.
    Until(Duration),
    /// That time has passed. If the payment was signed, `certificate` has closed its slot.
    Over { expires_at: Duration, certificate: Option<Arc<Certificate>> },
}

impl Lifetime {
    pub fn get_expiry(&self) -> Option<Duration> {
        match *self {
            Self::Unlimited => None,
            Self::Until(expires_at) | Self::Over { expires_at, .. } => Some(expires_at),
        }
    }
}

pub(crate) struct QueuedPayment {
    pub payment: Payment,
    pub state: PaymentState,
    /// Whether the store had it at its opening, as a copy of the store may.
    pub is_loaded: bool,
    pub lifetime: Lifetime,
}

impl QueuedPayment {
    pub fn new(payment: Payment, state: PaymentState) -> Self {
        Self { payment, state, is_loaded: false, lifetime: Lifetime::Unlimited }
    }

    /// # Panics
    /// If `event` cannot happen in the payment's state.
    pub fn compute_transition(&self, event: PaymentEvent) -> Transition {
        use PaymentEvent::*;
        use PaymentOutcome::*;
        use PaymentState::*;
        use Transition::*;

        let (state, key) = (self.state, &self.payment.key);
        let indeterminate = Failed(FailureCause::Indeterminate);
        match (state, event) {
            (Provisional, RemoveDeadline) => Enter(Queued),
            (Signing { .. }, RemoveDeadline) => Enter(Signing { has_deadline: false }),
            (Signed | Revoking { .. } | Unresolved, RemoveDeadline) => Enter(state),
            (Provisional, TimeOut(error)) => End(Dropped(error)),

            (Provisional | Queued, Select) => Enter(Signing { has_deadline: state == Provisional }),
            (Signing { .. } | Signed, Sign) => Enter(Signed),
            (Signing { .. } | Signed, Withdraw) => Enter(Queued),
            (Revoking { .. }, Sign) => Enter(Revoking { is_signing: false }),
            (Revoking { .. }, Withdraw) => Enter(Cancelling { is_blocked: false }),
            (Signed | Revoking { is_signing: false } | Unresolved, Certify(receipt)) => {
                End(Final(receipt))
            }
            (Signed | Revoking { is_signing: false }, ReportUnknownOutcome)
            | (Unresolved, ReportUnknownOutcome | Sign | RequestCancellation) => Enter(Unresolved),
            // The user may have replaced it meanwhile.
            (Unresolved, Withdraw) => End(indeterminate),
            (Signing { .. } | Signed | Revoking { .. } | Unresolved, Abandon) => End(Abandoned),

            (Provisional, Outdate) => End(Dropped(WalletError::NeedsRestore)),
            // The newer copy may have made or cancelled the payments that it found in its store. Only a
            // snapshot of the open store can have the others, and the check for repeats covers their retry.
            (_, Outdate) if self.is_loaded => End(Abandoned),
            (_, Outdate) => End(indeterminate),

            (Queued | Blocked, Block) => Enter(Blocked),
            (Blocked, Unblock) => Enter(Queued),
            (Cancelling { .. }, Block) => Enter(Cancelling { is_blocked: true }),
            (Cancelling { .. }, Unblock) => Enter(Cancelling { is_blocked: false }),
            (Provisional, DetectRepeat { missing_transfer_count }) => {
                let keys = vec![key.clone()];
                End(Dropped(WalletError::PossibleRepeat { keys, missing_transfer_count }))
            }
            (Queued | Blocked | Cancelling { .. }, DetectRepeat { .. }) => {
                End(Failed(FailureCause::PossibleRepeat))
            }
            (Queued | Blocked, DetectCancellation)
            | (Cancelling { is_blocked: false }, AwaitEvidence) => End(Detached),

            (Provisional | Queued | Blocked | Cancelling { .. }, RequestCancellation) => {
                Enter(Cancelling { is_blocked: state.is_blocked() })
            }
            (Signing { .. }, RequestCancellation) => Enter(Revoking { is_signing: true }),
            (Signed, RequestCancellation) => Enter(Revoking { is_signing: false }),
            (Revoking { .. }, RequestCancellation) => Enter(state),
            (Provisional | Queued | Blocked | Cancelling { .. }, Cancel { is_verified }) => {
                End(match &self.lifetime {
                    _ if !is_verified || state.is_blocked() => indeterminate,
                    Lifetime::Over { certificate, .. } => Expired(certificate.clone()),
                    Lifetime::Unlimited | Lifetime::Until(_) => Cancelled,
                })
            }
            (
                Provisional
                | Queued
                | Blocked
                | Cancelling { .. }
                | Signing { .. }
                | Revoking { is_signing: true },
                Refuse(cause),
            ) => End(Failed(cause)),

            (_, event) => panic!("payment {key:?} in state {state:?} got the event {event:?}"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use quorumpay_protocol::{Address, Amount, Memo, Output};

    use super::{PaymentEvent::*, PaymentState::*, *};

    #[test]
    fn no_payment_is_both_signed_and_reported_as_unpaid() {
        let freeing_events = [
            TimeOut(WalletError::NotSent(None)),
            Cancel { is_verified: true },
            Refuse(FailureCause::InvalidRecipient),
        ];
        let revoking = Revoking { is_signing: false };
        let unsignable_states = [Blocked, Cancelling { is_blocked: false }, revoking, Unresolved];
        let cases = (freeing_events.into_iter())
            .flat_map(|event| [Signed, revoking, Unresolved].map(|state| (state, event.clone())))
            .chain(unsignable_states.map(|state| (state, Select)));
        for (state, event) in cases {
            let output =
                Output { recipient: Address([1; 32]), amount: Amount(1), memo: Memo::default() };
            let payment = Payment { key: "a".parse().unwrap(), output };
            let entry = QueuedPayment::new(payment, state);
            let result = catch_unwind(AssertUnwindSafe(|| entry.compute_transition(event.clone())));
            assert!(result.is_err(), "{state:?} accepts {event:?}");
        }
    }
}
