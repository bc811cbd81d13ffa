# A configuration undid a seizure, or did not fit

**Found by** a model that tested release 0.5.0.

**Symptom.** `issuer submit` of a routine key change passed its check, and its upload was slow. Meanwhile `issuer recover` seized an account and reissued 100. Both exited with 0, and the old key
spent the 100. Separately, after 60,000 single seizures no configuration fitted its 4 MiB, so stolen keys could not be replaced.

**Cause.** A configuration replaced all orders by a copy from the time of its draft. No check in a client closes that race, and the copy grows with every recovery.

## Fix

A configuration has `keeps_seizures_from`. Validators store every approved configuration from that number on, and its seizures, in any order of arrival. Reports and relays carry them like any entry.
Only `--discard all` starts anew, and lists the seizures to keep. A baseline that is too large with its references is merged into one list for each state.

| rejected | why |
| --- | --- |
| The ids of the earlier configurations | Two drafts of one number do not name each other, so the second would undo the seizures of the first. |
| Keeping only the seizures that a validator already has | Validators would differ for good, and a recovering one must accept them from any reporter anyway. |
| Keeping freezes in the same way | The former freezing keys could lift every later freeze. |

`--discard all` skips a number, so that a routine draft of the same time neither wins nor is kept later.

The first version let a routine configuration take effect alone. In simulator seed 441, a validator missed a `--discard all` that had kept a seizure in its baseline, and got its successor first. That ended the
earlier seizure there. A successor now waits for such a baseline, which every source lists before it.

In seed 2781, a routine baseline omitted an account's freeze because a seizure had replaced it, and a validator that had shed the seizure was left with neither. `issuer configure` drafted such a baseline even if only
one validator had the seizure. It now first has a quorum store its entries (`draft_of_a_configuration_spreads_the_seizures_that_it_omits`). `submit` and relays send a seizure before the configuration, so only a delegate
that bypasses them leaves one of the other validators briefly without an order. The simulator's issuer sends entries in any order, so its routine baselines are now drafts from before the seizure, and keep the freeze.

## Tests

`KeepEarlierSeizures`, `AdoptEarlierSeizures` and `RequireLastBaseline` each have a counterexample in `crates/model/tests/freeze.rs`. The simulator's issuer built each baseline from its own perfect knowledge, and now lists no seizure in three of four.
`seizures_outlast_routine_configurations_in_any_order_of_arrival`, `routine_configuration_keeps_seizures_across_a_restart_and_a_recovery`, `keys_change_after_60_000_single_seizures` and, on processes,
`new_configuration_keeps_or_discards_the_orders` show the fix.

## Cost

- Former seizing keys can still seize, until a configuration has `--discard all`. They cannot move money or lift an order.
- Release 0.5.0 cannot decode such a configuration.
- A freeze that races with a configuration still ends, which [`submit` reports](configuration-undoes-a-freeze-silently.md).
