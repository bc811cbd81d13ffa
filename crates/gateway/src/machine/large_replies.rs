//! Bounds the replies that other transfers make long, before they are encoded.

use std::time::Duration;

use quorumpay_client::Reply;
use quorumpay_sansio::FairBudget;

use super::ClientId;

/// A reply is large if other transfers make it this much longer than its request.
pub const LARGE_REPLY_BYTES: usize = 4 << 10;
/// Ten of the largest transfers, at once and per second.
const BUDGET_BYTES: usize = 4 << 20;

pub struct LargeReplyBudget(FairBudget);

impl Default for LargeReplyBudget {
    fn default() -> Self {
        Self(FairBudget::new(BUDGET_BYTES as u64, BUDGET_BYTES))
    }
}

impl LargeReplyBudget {
    /// Returns whether `reply` may be sent. A source address counts as two clients: one for its transfers, and
    /// one for its queries.
    pub fn try_withdraw_bytes(
        &mut self,
        now: Duration,
        client: ClientId,
        reply: &Reply,
        byte_count: usize,
    ) -> bool {
        let source = client.get_source();
        let client = ClientId(if matches!(reply, Reply::Outcome(_)) { source } else { !source });
        self.0.try_withdraw_cost(now, client, byte_count)
    }
}
