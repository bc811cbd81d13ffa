# One withheld account failed the reads of all others

**Found by** the models that tested the core, stress and the operator's tools, on real processes.

**How it showed.** With one validator down, polling one account made a gateway answer most other reads with 504. A payroll with that
account among its recipients paid nobody.

| cause | fix |
| --- | --- |
| After one recovery, every start withheld every locked account. | Only the end of a recovery does. Replay repeats that at the same log entry, and snapshots store the flag. |
| One withheld address rejected the whole request. | A partial read gets a marker for that address. The driver counts its quorum by address. |
| The rejection was `NotActive`, on which a gateway pauses the validator. | It is `Unreadable`, which pauses nothing. |
| A wallet needed q states to learn that a recipient exists. | Its read is partial, and the marker proves existence. |

**Rejected.** New variants of requests or responses: a peer of 0.3.0 cannot decode them. A marker in every response: a client of 0.3.0 would
take it for a sequence of 0. So a request opts in with values of its existing fields.

**Also looked at.** Slot queries and audits withhold nothing. A damaged lock entry, which kept relays from ending the withholding, is
[fixed separately](quorum-lock-never-applied.md).

**Tests.** `withheld_account_neither_fails_nor_delays_the_reads_of_others`, `crates/validator/tests/validator/withheld_accounts.rs`, and
`snapshot_taken_during_changes_equals_the_log_up_to_its_start`. The simulator's seed 107 failed until the wallet's read was partial.

**Cost.** Snapshots have a new item. Each batch of reads has one more address. Gateways and wallets of 0.3.0 still get a rejection. A snapshot of 0.3.0
has no flags, which [was fixed later](upgrade-ends-the-withholding.md).
