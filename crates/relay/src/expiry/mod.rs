//! Ends the slots whose owner has begun to close them: [`decisions`] forwards a cancellation or a confirmation,
//! and [`revocations`] finds the transfers that are no longer worth an attempt.

pub(crate) mod decisions;
pub(crate) mod revocations;

use quorumpay_protocol::{ValidatorIndex, message::Request};

use crate::context::Context;

/// Sends `request` to those of `validators` that are connected, and returns their number.
fn send_to_connected<K, L: Into<K>>(
    context: &mut Context<K>,
    validators: impl Iterator<Item = ValidatorIndex>,
    request: &Request,
    build_kind: impl Fn() -> L,
) -> usize {
    let connected = Vec::from_iter(validators.filter(|validator| context.is_connected(*validator)));
    for validator in &connected {
        context.send_request(*validator, request, build_kind());
    }
    connected.len()
}
