//! What work costs. Signatures are real, so each simulated transfer stands for about ten, and the fixed
//! cost of a request is that of a validator with an eighth of a core.

use std::time::Duration;

use quorumpay_protocol::message::{Request, Response};

/// A signature, or the verification of a certificate, and the wake-ups.
const REQUEST_COST: Duration = Duration::from_micros(500);
/// Decoding, hashing and the state check.
const RECEIVE_COST: Duration = Duration::from_micros(50);
/// The sender's signature, the lock, and applying the transfer.
const ACCEPT_COST: Duration = Duration::from_micros(200);
const APPLY_COST: Duration = Duration::from_micros(30);
pub const READ_COST: Duration = Duration::from_micros(20);
pub const TRANSFER_COST: Duration = RECEIVE_COST.saturating_add(ACCEPT_COST);
/// An honest validator that is not slow takes this many times less.
pub const NORMAL_SPEEDUP: f64 = 4.0;
/// Syncs are grouped, so they delay a response and occupy nothing.
pub const SYNC_DURATION: Duration = Duration::from_millis(2);
/// A gateway's verification of one transfer.
pub const GATEWAY_TRANSFER_COST: Duration = Duration::from_micros(30);

/// Returns the time that a slow validator takes for `request`.
pub fn compute_service_time(request: &Request, response: &Response) -> Duration {
    let per_item = |cost: Duration, count: usize| cost * count as u32;
    REQUEST_COST
        + match (request, request.get_batch(), response) {
            (_, Some(batch), Response::Vote(reply)) => {
                let count = batch.transfers.len();
                per_item(RECEIVE_COST, count) + per_item(ACCEPT_COST, count - reply.reasons.len())
            }
            (Request::Apply(records), ..) => {
                let records = records.iter().filter_map(|record| record.decode().ok());
                per_item(RECEIVE_COST + APPLY_COST, records.map(|each| each.transfers.len()).sum())
            }
            (Request::ReadAccounts(addresses), ..) => per_item(READ_COST, addresses.len()),
            (Request::Read(read) | Request::ReadPartial(read), ..) => {
                per_item(READ_COST, read.addresses.len())
            }
            _ => Duration::ZERO,
        }
}
