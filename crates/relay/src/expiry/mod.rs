//! Ends the slots whose owner has begun to close them: [`decisions`] forwards a cancellation or a confirmation,
//! and [`revocations`] finds the transfers that are no longer worth an attempt.

pub(crate) mod decisions;
pub(crate) mod revocations;

use std::{collections::BTreeMap, time::Duration};

use quorumpay_protocol::{ValidatorIndex, message::Request};

use crate::context::{Context, RequestResult};

/// Release 0.4.0 closes the connection on these requests, which also carries the catch-up.
const DISCONNECTION_BACKOFF: Duration = Duration::from_secs(30);

/// The peers that have closed their connection during a request of this module, and when they get the next.
#[derive(Default)]
struct PeerBackoff(BTreeMap<ValidatorIndex, Duration>);

impl PeerBackoff {
    /// Sends `request` to the connected `validators` without a backoff, and returns their number.
    fn send_request<K, L: Into<K>>(
        &self,
        context: &mut Context<K>,
        validators: impl Iterator<Item = ValidatorIndex>,
        request: &Request,
        build_kind: impl Fn() -> L,
    ) -> usize {
        let mut request_count = 0;
        for validator in validators {
            let is_ready = self.0.get(&validator).is_none_or(|time| *time <= context.timer.now);
            if is_ready && context.is_connected(validator) {
                context.send_request(validator, request, build_kind());
                request_count += 1;
            }
        }
        request_count
    }

    fn record_result<K>(&mut self, context: &Context<K>, result: &RequestResult) {
        if !context.is_connected(result.validator) {
            self.0.insert(result.validator, context.timer.now + DISCONNECTION_BACKOFF);
        }
    }
}
