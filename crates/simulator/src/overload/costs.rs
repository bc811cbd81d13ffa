//! What work costs. Signatures are real, so each simulated transfer stands for about ten, and the fixed
//! cost of a request is that of a validator with an eighth of a core.

use std::time::Duration;

use quorumpay_protocol::{
    Transfer,
    message::{Request, Response},
};

/// A signature, or the verification of a certificate, and the wake-ups.
pub const REQUEST_COST: Duration = Duration::from_micros(500);
/// Decoding, hashing and the state check.
const RECEIVE_COST: Duration = Duration::from_micros(50);
/// The sender's signature, the lock, and applying the transfer.
const ACCEPT_COST: Duration = Duration::from_micros(200);
const APPLY_COST: Duration = Duration::from_micros(30);
pub const READ_COST: Duration = Duration::from_micros(20);
pub const PREDICATE_COST: Duration = Duration::from_micros(100);
pub const PROPOSAL_COST: Duration = Duration::from_micros(400);
pub const EXPIRY_COST: Duration = Duration::from_millis(1);
/// Each output of a record's transfer beyond the first.
pub const OUTPUT_COST: Duration = Duration::from_micros(10);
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
                let transfers = records.flat_map(|record| record.transfers);
                let get_cost = |transfer: Transfer| {
                    let output_count = transfer.count_outputs().saturating_sub(1);
                    RECEIVE_COST + APPLY_COST + per_item(OUTPUT_COST, output_count)
                };
                transfers.map(get_cost).sum()
            }
            (Request::Preflight(batch), ..) => per_item(PREDICATE_COST, batch.count_predicates()),
            (Request::PrefixedPreflight(prefixed), ..) => {
                per_item(PREDICATE_COST, prefixed.decode_batch().0.count_predicates())
            }
            (Request::ProposeBatch(batch), ..) => per_item(PROPOSAL_COST, batch.0.len()),
            (Request::ExpiryVote(batch), ..) => per_item(EXPIRY_COST, batch.get_requests().len()),
            (Request::ReadAccounts(addresses), ..) => per_item(READ_COST, addresses.len()),
            (Request::Read(read) | Request::ReadPartial(read), ..) => {
                per_item(READ_COST, read.addresses.len())
            }
            _ => Duration::ZERO,
        }
}
