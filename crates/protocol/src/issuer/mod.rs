//! Issuer controls: orders that freeze or seize accounts, and what validators acknowledge about them.
//!
//! Orders are local state, like locks. They only make a validator refuse votes, so no certificate, archive or
//! checkpoint depends on them.

mod acknowledgment;
mod bounds;
mod config;
mod history;
mod order;
mod signers;
mod table;
#[cfg(feature = "testing")]
mod testing;
mod views;

pub use acknowledgment::{
    AccountAcknowledgment, AcknowledgmentQuorum, OrderAcknowledgment, PendingDebit, SeizureError,
    SeizureProof,
};
pub(crate) use bounds::BoundTable;
pub use bounds::{MAX_BOUNDED_ADDRESSES, SeizureBound, SeizureBounds};
pub use config::{IssuerConfig, MAX_BASELINE_BYTES, SignedConfig};
pub use history::SeizureHistory;
pub use order::{MAX_REFERENCE_BYTES, Order, OrderList, OrderState, SignedOrders};
pub use signers::{KeySignature, MAX_SIGNER_KEYS, Signers};
pub use table::OrderTable;

/// Why a configuration or a list of orders is not valid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IssuerError {
    #[error(
        "a signer set needs 1 to {MAX_SIGNER_KEYS} distinct valid keys, and a threshold from 1 to \
         their number"
    )]
    InvalidSigners,
    #[error("the {role} keys have given {actual} of {required} signatures")]
    TooFewSignatures { role: &'static str, actual: usize, required: usize },
    #[error(transparent)]
    Approval(#[from] crate::ApprovalError),
    #[error("a signature is invalid")]
    InvalidSignature,
    #[error("a reference has 1 to {MAX_REFERENCE_BYTES} bytes, and this one has {0}")]
    InvalidReference(usize),
    #[error("the baseline has {0} bytes, and the limit is {MAX_BASELINE_BYTES}")]
    BaselineTooLarge(usize),
    #[error(
        "the acknowledgments are not for one configuration and at most {MAX_BOUNDED_ADDRESSES} addresses"
    )]
    InvalidBounds,
    #[error("the acknowledgments are no valid quorum: {0}")]
    InvalidQuorum(#[from] crate::CertificateError),
}
