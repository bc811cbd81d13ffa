# A history covered only the first of several addresses

**Found by** a model that tested release 0.5.0. `read_history`, `search_payments` and `read_daily_totals` accepted a list, as `follow_feed` does, and returned the first address's payments without an error.

**Cause.** All readers share their options. **Fix.** Only a feed accepts several addresses. Test: `test_only_a_feed_takes_several_addresses`. It has no cost.
