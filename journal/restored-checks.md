# Checks that had become less strict than their promises

**Problem.** A model that read the history of release 0.5.0 listed invariants and tests that were narrowed or deleted after a failing run. The later changes of both checkers had no second reader.
A model that had made none of these changes compared each with [the guarantees](../docs/guarantees.md).

## Narrowed or deleted checks

| check | what it hid | now |
| --- | --- | --- |
| A revoked slot may stay open (seed 19714) | Every revoked slot without a record | A wallet must close each slot that it has begun to close, and may revoke only after a quorum's suspension. A final transfer must be applied if q honest validators store no revocation |
| Displayed states are medians, and unsigned reads no snapshot | Fields of different validators | Unchanged: an expected failure and a known issue. Each signed read must be one state |
| The promise checker discarded a read that withheld an honest account | Any withholding after any disk loss | Every read is recorded and checked. The withheld slot must be signed before the end of the recovery, and stay the same until it is shown. Its state comes from the certificates, and its sequence may lag by one |
| Direct clients wait 20 times as long with 40 validators | A smaller sample | Unchanged. One Python process cannot make more TLS handshakes |
| Ten expected failures were deleted | Open behavior without a test | All are back, and all still fail |
| Tests of split numbers and concealed amounts were deleted | A wrong amount at the prompt | Split numbers [are errors again](bugs/payroll-pays-a-split-amount.md). A concealed amount is still paid, and has an expected failure |
| The generator resends shed equivocations | How many attacks were shed | The report counts them, and the test of resending requires some |
| The simulated operator wiped a validator at its first damaged read (seed 11594) | Whether anything is repaired | Each validator runs the scrub every 3 s, and the operator waits 10 s for a repair. A run ends only without damage, and intact disks may report none |
| A failed installation of a checkpoint failed no seed | Overlapping commits | It fails the seed, unless the archive is corrupt or the power is off |
| Tests of single seeds asserted no coverage | Any change of the schedule emptied them | Two scripts replace seeds 11594 and 19714, and their counters must be above 0. Seed 15229 keeps its three directed tests |
| The checker permitted a fee for any recipient that the sender had not paid | Needless fees | Not once every honest validator had shown that account before the sender's first call |

Asserting a counter on one seed was rejected: every change to a message or a timeout would fail that test.

## The later changes

| exemption | verdict |
| --- | --- |
| Answers to `MaxBalance` were not checked | An accepted bound must cover the balance and each late lock, in a state since the request's arrival. Scripts probe bounds around each balance |
| A reinstated transfer's vote need not be stored or recovered | It must, as a lock. All votes that lock a transfer now form one more round, so a validator cannot accept one transfer and reinstate another. A script attempts that |
| A suspended slot must end only if its transfer is final | Any locked one must, unless so many validators have shown the suspension without a lock that relays may stop. Final now means a quorum of votes, whoever holds them |
| Slots with no or with several transfers were exempt | A stored decision must be completed, and so must an equivocator's transfer that q honest validators have locked |
| A returned log dropped the lower bound of checkpoint signatures | It also had none after a key change. Now only a recovery lowers that bound |
| A routine baseline could replace a seizure by a freeze | The signers of a seizure must keep a seizure. A bounded pending total must cover the payable transfer |
| `rotate_key` counted as a disk loss, and each key change was forced | It excuses no withholding and no lag, its incarnation must have the number 0, and only the round with liars uses `--force` |
| Two devices could sign twice after more than f lies and disk losses | Deleted, since recoveries restore proposals |
| Only `expired` and `cancelled` were compared with the ledger | So is `not_sent`, and all three with every quorum of votes |

A model that reviewed these changes found that the new rule accepted a slot that is withheld again after it was shown, which is fixed. It also objected that a seized account's slot is now exempt even with a record.
That stands: a durable record fails the comparison of the accounts until all have applied it, and without one, the seizure forbids every vote.

The changes to the guarantees narrow one promise: a copy that runs at the same time can make a cancelled payment, which the page lists as a known issue.

## What the stricter checks showed

| check | result |
| --- | --- |
| Cancelling callers in the wallet's open-loop test | [A hang](bugs/cancelling-callers-stop-a-wallet.md) |
| No damage on intact disks | A lock that a full archive disk keeps in memory counts as damaged until the relay has fetched a copy (seed 1659). Nothing is lost, and `/ready` already fails for the full disk, so filled disks are exempt |
| An equivocator's transfer that q honest validators have locked | It stays open if they also store its suspension (seed 3736), so such slots are exempt, with an expected failure. The relay collects plain votes from the holders. Its driver could reinstate the transfer, but asks every validator, so false reports would add locks. A fix needs two rounds among the holders alone, and was not built |
| A slot with a stored record must be applied everywhere | Three false alarms in 1,000 seeds: the record was applied in memory, and lost with the power. The comparison of all accounts already covers a durable record, so the rule and its state are deleted |

The wallet service had no open-loop test either. The new one passes.

## Evidence

| run | result |
| --- | --- |
| Validators that ignore late credits | 77 of 200 seeds fail |
| Commits that overlap an installation, beside that change | None of the other 123 seeds fails, so the relay's directed test remains the guard of that case |
| The promise checker: 4 validators four times and three more with pruning, 7 and 19 once | Every check passed |
| The same with 40 validators | Stopped in its fourth round for lack of disk quota, before any check |

**Cost.** The probes and the repairs lengthen a run, which now averages 14 simulated seconds.
