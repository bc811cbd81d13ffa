//! The requests with which an owner closes a slot whose signed transfer has expired.
//!
//! The owner first sends a [`Suspension`], and with its certificate a [`ProvenRevocation`]. If a quorum accepts that too,
//! the owner signs a [`Cancellation`], and otherwise a [`Confirmation`]. If the owner vanishes, relays undo a suspension
//! by a [`Reinstatement`]. `docs/reference/protocol.md` specifies the vote rule and the bytes.

mod batch;
mod request;
mod stored;
mod suspension;

pub use self::{
    batch::{Certified, ExpiryBatch, MAX_EXPIRY_BATCH_REQUESTS},
    request::{Cancellation, Confirmation, ExpiryRequest, Revocation},
    stored::{ConfirmedId, SlotDetails, SlotExpiry},
    suspension::{ProvenRevocation, ReinstatedTransfer, Reinstatement, Suspension},
};
