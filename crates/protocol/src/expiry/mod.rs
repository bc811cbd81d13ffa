//! The requests with which an owner closes a slot whose signed transfer has expired.
//!
//! The owner first sends a [`Revocation`]. If a quorum accepts it, the owner signs a [`Cancellation`], and
//! otherwise a [`Confirmation`]. `docs/reference/protocol.md` specifies the vote rule and the bytes.

mod batch;
mod request;
mod stored;

pub use self::{
    batch::{Certified, ExpiryBatch, MAX_EXPIRY_BATCH_REQUESTS},
    request::{Cancellation, Confirmation, ExpiryRequest, Revocation},
    stored::{ConfirmedId, SlotDetails, SlotExpiry},
};
