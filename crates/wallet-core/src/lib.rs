//! The rules of every QuorumPay wallet: that of the command line, and those of the Rust, Python and
//! TypeScript SDKs. The crate has no network I/O, files, clock or runtime.
//!
//! A [`WalletMachine`] holds the rules, over a [`Store`]. A [`Dispatcher`] runs it for the
//! concurrent callers of a [`WalletHandle`], and leaves each [`Action`] to its own caller.

mod dispatcher;
mod error;
mod handle;
mod limits;
mod machine;
mod payment;
mod payment_uri;
mod pending_payment;
mod prefetch;
mod refund;
mod request_window;
mod signing;
mod store;

pub use dispatcher::{Dispatcher, Step, StepInput};
pub use error::{RequestError, WalletError, describe_delay};
pub use handle::WalletHandle;
pub use limits::{MAX_FETCHED_CERTIFICATES, MAX_QUEUED_PAYMENTS};
#[cfg(feature = "benchmark")]
pub use machine::benchmark;
pub use machine::{
    Action, ActionResult, CREDIT_TIMEOUT, Conflict, CopyStatus, Effects, ExpiryStep, KeyOrigin,
    LATE_CREDIT_TIMEOUT, LockStatus, Progress, RestorePolicy, RestoreState, RetryReason,
    SlotAccess, StateQuery, StateReply, StoreContents, StoreUpgrade, StoredStatus,
    UnconfirmedPayment, WalletMachine, import_store, initialize_store, run_until_expiry,
    verify_slot_report,
};
pub use payment::{
    Expiry, FailedPayment, IdempotencyKey, Payment, PaymentQuote, PaymentRequest, PaymentStatus,
    Receipt, StoredTransfer, UnfinishedPayment,
};
pub use payment_uri::{PaymentUri, PaymentUriError};
pub use pending_payment::PendingPayment;
pub use refund::Refund;
#[doc(hidden)]
pub use request_window::join_with_slow_start;
pub use signing::{
    AccountKey, SIGNER_TIMEOUT, check_signature, sign_account_query, sign_expiry_step,
    sign_preflight, sign_proposal,
};
pub use store::{Fence, MemoryStore, Store, WriteBatch};
