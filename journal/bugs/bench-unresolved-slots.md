# `bench` failed an intact network

**Found by** a model that checked the promises under faults. `bench` exited with 4 and "89 attacked slots are unresolved", on two triggers.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| f + 1 recoveries, one after another, beside equivocations | Only a quorum read told whether a slot was applied, and recovered validators withhold locked accounts | After a failed read, the generator queries the slot at each validator, and accepts the status on which a quorum agrees | `attacked_slots_of_withheld_accounts_are_resolved` |
| Pruning beside `via_gateways` equivocations | A gateway's vote requests can lock validators of the other group, so the attacker's own votes did not identify the applied transfer | The certificate that a gateway returned during the run identifies it | `pruned_slot_is_resolved_by_the_certificate_that_a_gateway_returned` |

The audit is unchanged: it compares each validator's whole state with the generator's ledger, so a slot that is resolved wrongly fails the run.
Both original workloads now exit with 0.

**Cost.** Each 4,096 slots that include a withheld account wait once for the read's timeout, about 10 s.

**Limit.** A pruned slot whose transfer neither the collected votes nor a collected certificate identify was still a violation. [Its sender's balance now identifies it](../bench-deferred-slots.md).
