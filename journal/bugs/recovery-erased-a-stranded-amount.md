# A validator's recovery erased a stranded amount

**Found by** a model that tested release 0.5.0.

**Symptom.** One of four validators was paused during a seizure of 100, and locked a transfer that the key's holder sent afterwards. Later another validator changed its key or lost its disk, and adopted that lock.
From then on, `issuer recover` printed `stranded 0`, and `audit` counted the 100 as circulating. A locked account lost its amount in the same way once over f validators abstained.

**Cause.** Each command used only a fresh quorum. The first one had proven that the transfer can never be certified, and nothing kept it.

## Fix

`seize`, `submit` and `recover` hand the quorum to the validators as a network-wide entry, so the log, relays and reports carry it. A validator then acknowledges no higher pending total. Proofs keep their format.
Equal acknowledgments share one body. At 16 small entries, the next seizure replaces them by one, so that single seizures do not each keep q signatures.

| rejected | why |
| --- | --- |
| Not adopting a seized account's lock that only one reporter has | That reporter, the recovering validator's forgotten vote and f liars are a quorum at n = 4. |
| A proof file for `recover` | `status` and `audit` would still be wrong, and a lost file would lose the amount. |
| A bound that the issuer's keys sign | Offline keys would have to sign twice. |
| Storing the quorum only if a validator is absent | One faulty reporter can supply a lock at any later time. |

## Tests

`OmitExcludedLocks` has a counterexample in `crates/model/tests/freeze.rs`. `stored_quorum_limits_the_locks_that_a_recovery_spreads`, `bound_needs_a_quorum_of_valid_signatures` and, on processes,
`stranded_amount_outlasts_a_recovery_that_abstains` show the fix. The simulator's issuer stores such entries, and its later quorums must still cover every certifiable transfer.

## Cost and limits

- A seizure takes one more round of acknowledgments, and each validator keeps about 55 bytes more for each address in its entries, by calculation.
- `issuer seize` took 0.04 to 0.07 s instead of 0.03 to 0.06 s for one address, and 0.50 to 0.76 s instead of 0.26 to 0.29 s for 10,000. Those are six runs each of a dev build against a release build, with 4 validators on 4 cores of a busy machine.
- Release 0.5.0 cannot decode the entry. A seizure of that release gets one at its next `seize` or `recover`.
- An abstention from before the seizure still stands for any amount. A report has only two of an owner's transfers, so it would have to carry the highest total too.
