# Typed entries and lock votes in recovery reports

**Problem.** [Recoveries could drop a certified transfer](bugs/abstention-drops-a-certified-transfer.md), and the modelled fix needs signed votes in reports, in the log and in snapshots.
Cancellations, issuer orders and key changes will need entries in all three, so the formats should change once.

## Formats

| format | before | change |
| --- | --- | --- |
| Log payload, snapshot chunk | Tagged enums | One appended variant each. An unknown tag is now named in the error. |
| Entry of the lock archive | A signed transfer, which has a kind | None |
| Archived slot | 48 bytes without a free bit | None. A side table holds `SlotEntry` values, and only a slot with the archived flag looks there. |
| Report | Untyped locks, and a cursor that is an account index | Entry pages follow the locks, with `ReportEntry` and `EntryCursor` enums. |

## Reports in a rolling upgrade

Release 0.4.0 closes the connection on an unknown request, and cannot decode an extended page.

| option | result |
| --- | --- |
| Try a new request, and fall back to the old one | Any closed connection would silently drop the votes of an upgraded reporter. |
| A marker in the challenge's nonce selects a new page | It needs two encodings of one page. An account index also cannot end a page inside a slot, and n transfers of 430 KB exceed a frame. |
| **The last page of locks names a reserved `next`** | Chosen. The offer is signed. An old subject requests that page, which is empty, and an old reporter never names it. |

It costs a recovery at least two more round trips and a second catch-up for each reporter that has an archived slot or a lock with several outputs. A relay of 0.4.0 cannot decode the new step, so it is upgraded with its validator.
A future entry on which safety depends needs every validator upgraded first, because a report without entry pages is complete.

With four real processes, 20 slots of three transfers each and a payment after each step, recoveries took 0.2 to 1.5 s in these combinations: 0.4.0 from upgraded peers, an upgraded validator beside a 0.4.0 reporter, and 0.4.0
with an upgraded relay. In one of two runs, the 0.4.0 validator then declined all 20 payment certificates, and the upgraded ones applied them.

## What is signed and stored

- **Only transfers with several outputs get votes.** The certificate of an only output contains its transfer, and `ApplyPayment` now rebuilds it. An ordinary payment costs no signature, even in a recovery.
- **A vote is signed when it is reported.** A validator with a single lock signs it in its present incarnation, also an inherited one. Voting stores nothing more.
- **Failed: every entry with its transfer.** That sent each large lock twice, and the recovery over 2 Mbit/s missed its limit of 170 s. A page now has ids, and the subject asks again with transfers only if it lacks one. The entries of the
  slot's first lock share its copy in the lock archive.
- **Rejected: votes only for slots with a conflict.** The conflict may arrive in a later report, and asking again would let a liar restart the recovery for ever.
- **Signatures are in memory,** 72 bytes each. On disk they would need their own repair, and a read for each comparison. One million open slots with 27 votes each would take about 2 GB at a recovered validator (calculated).
- **A damaged copy is dropped.** Slot queries, which repair uses, return only a lock and a pair. Waiting for a copy that no peer serves would block reports and compaction.

## Model

`--check-availability` now ignores an abstention's pair, because faulty reporters choose it, and any vote that a replayed one can displace. n is 4 unless stated.

| transfers | faults | removed rule | states | result |
| --- | --- | --- | ---: | --- |
| 3 | 2 losses | | 621,521 | No violation |
| 2 | 3 losses | | 1,447,882 | No violation |
| 2 | 2 losses, `--restarts 1` | | 704,438 | No violation |
| 2 | 2 losses, `--old-watermarks` | | 1,124,137 | No violation |
| 2 | 1 loss, `--misplacements 1` | | 2,902,049 | No violation |
| 2 | 2 losses, n = 7 | | | Stopped after 150 s, without a result |
| 3 | 2 losses | `report-lock-vote` | 16,533 | The transfer is lost |
| 2 | 3 losses | `forward-lock-votes` | 103,542 | The transfer is lost |
| 2 | 3 losses | `keep-latest-lock-vote` | 726,049 | The transfer is lost |

The last rule first seemed unnecessary, because the invariant still assumed that a replayed older vote loses.

## Simulator

A script collects a certificate's votes, and wipes the voters while the Byzantine validators report two conflicting transfers first. The checker requires that each recovery ends with a copy of every certifiable transfer with several outputs.
In seeds 500 to 2,999, 1,409 of those copies existed only through lock votes.
