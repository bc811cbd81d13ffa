//! Bounds the replies that other transfers make long, before they are encoded.

use std::time::Duration;

use foldhash::HashMap;
use quorumpay_client::Reply;
use quorumpay_sansio::{Budget, DecayingSum};

use super::ClientId;

/// A reply is large if other transfers make it this much longer than its request.
pub const LARGE_REPLY_BYTES: usize = 4 << 10;
/// Ten of the largest transfers, at once and per second.
const BUDGET_BYTES: usize = 4 << 20;
const USAGE_HORIZON: Duration = Duration::from_secs(4);

pub struct LargeReplyBudget {
    budget: Budget,
    /// The recent bytes by source address, and by whether they answered a transfer or a query. Its order never
    /// affects the output.
    usages: HashMap<(u64, bool), DecayingSum>,
    cleanup_time: Duration,
}

impl Default for LargeReplyBudget {
    fn default() -> Self {
        let budget = Budget::new(BUDGET_BYTES as u64, BUDGET_BYTES);
        Self { budget, usages: HashMap::default(), cleanup_time: Duration::ZERO }
    }
}

impl LargeReplyBudget {
    /// Returns whether `reply` may be sent. A source leaves as much of the budget as it has recently used,
    /// up to half, to sources that have used less.
    pub fn try_withdraw_bytes(
        &mut self,
        now: Duration,
        client: ClientId,
        reply: &Reply,
        byte_count: usize,
    ) -> bool {
        if now >= self.cleanup_time {
            self.usages.retain(|_, usage| usage.get_value(now) >= LARGE_REPLY_BYTES as f64);
            self.cleanup_time = now + USAGE_HORIZON;
        }
        let key = (client.get_source(), matches!(reply, Reply::Outcome(_)));
        let used_bytes = self.usages.get(&key).map_or(0, |usage| usage.get_value(now) as usize);
        let is_available = self.budget.get_balance(now) > used_bytes.min(BUDGET_BYTES / 2);
        if is_available {
            self.budget.withdraw_cost(now, byte_count);
            let usage = self.usages.entry(key).or_insert(DecayingSum::new(USAGE_HORIZON));
            usage.add_value(now, byte_count as f64);
        }
        is_available
    }
}
