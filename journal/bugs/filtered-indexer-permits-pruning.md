# An indexer with `accounts` let a validator delete everybody else's history

**Found by** a model that tested the operator's tools.

**Symptom.** With such an indexer as the only key in `history_keys`, and no `archive_limit_bytes`, validators pruned. Another payer's resubmission
got `outcome_unknown`, and its slot 410.

**Cause.** The indexer acknowledged records that its filter had discarded.

**Fix.** A filtered consumer's position bounds pruning like any other, but a validator without an explicit limit also needs one consumer that is known to store all accounts.
In every release, an indexer sends `Authorize` first, and an exporter never does. So an acknowledgment after an `Authorize` counts as filtered, unless
`DECLARE_UNFILTERED` has followed on that connection. An indexer without `accounts` sends it before each acknowledgment. It is an empty `FetchCompactRecords`:
a validator of 0.3.0 answers it in any phase, and no indexer of 0.3.0 sends it.

**Failed attempts.**

- Sending no acknowledgment: beside an exporter, that key would stop pruning for good.
- A new request for filtered indexers was the first fix. One of 0.3.0 still sent the old request, and permitted pruning. The new one also needed a probe, and an
  inactive validator of 0.3.0 closed the connection on it. It was removed before the release.
- A new request for unfiltered consumers was not built. It has the same probe, and would also stop pruning beside an exporter of 0.3.0.

**Tests.** `indexer_permits_pruning_only_on_a_connection_that_it_has_declared_unfiltered` replaces the expected failure. The others are
`filtered_consumer_keeps_its_unread_records_and_alone_permits_no_pruning`, `only_an_indexer_without_accounts_declares_itself_unfiltered` and
`exporter_presents_no_delegation_although_its_key_has_one`.

With real processes, one consumer and 16 MB of records on a volume of 16 MiB, in one run each:

| validator | consumer | pruned |
| --- | --- | --- |
| With the first fix only | Indexer of 0.3.0 with `accounts` | Yes, which is the bug |
| 0.4.0 | Indexer of either release with `accounts` | No, and its disk filled |
| 0.4.0 | Indexer of 0.3.0 without `accounts` | No, and its disk filled. After that indexer's upgrade it pruned, and was ready without a restart |
| 0.4.0 | Exporter of either release | Yes |
| 0.3.0 | Indexer of 0.4.0, with or without `accounts` | Yes, as that release does without any consumer. No connection failed |

**Model.** `quorumpay_model::pruning` has no consumers. It lets a validator prune any covered record, and consumers only restrict that, so its results hold for both rules.
The simulator has no consumers either. The first two tests cover the rule in virtual time.

**Where else.** An indexer refuses a wider filter on the same store, so it cannot declare a store that once had `accounts`. One with `retention_s` still permits pruning:
it has stored every record, and its operator has chosen when to delete them.

**Cost.** A validator whose only consumer is filtered fills its disk, like one without any. So the finder's script no longer finishes its load.
If its only consumer is an unfiltered indexer of 0.3.0, it prunes nothing until that is upgraded. The upgrade steps therefore put these indexers first, so a network that follows them never waits.
In the other order, the half of the volume that 0.3.0 kept free is the margin, and the log names the cause. An unfiltered indexer sends one more request every 2 s to each source.

[history-store-identity.md](../history-store-identity.md) replaces this mechanism.
