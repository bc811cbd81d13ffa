# One client's replays shed another's `Spendable` (open)

**Found by** a model that reviewed the gateway. One client resubmitted a final transfer with `notify_spendable` 3,000 times per second.
Another got `Final` for each of its 488 resubmissions, but then `overloaded` for over half.

**Cause.** The driver spends `replay_budget`, 1,000 per second, in order of arrival. The gateway's fair queue admits 4,000 per second.

**No fix was tried.** The driver has no client identities. A higher admission cost for `notify_spendable` would also slow new transfers.

**Expected failure.** `known_issue_flood_of_replays_sheds_the_spendable_reply_of_another_client`.
