# A log that returns during a recovery

## Problem

Tests with real processes halted release 0.2.0 for ever in two ways, although the data existed.

- f + 1 validators started on older copies of their data directories. That skipped the standby, and `validator check` passed.
- One validator had a misspelled path while another lost its disk. Its standby added an attestation from before that loss to
  one from after it.

In both, the recovery's first commit replaced the watermark, so the intact log needed a recovery too, and too few validators
were active for one.

## Options

| option | result |
| --- | --- |
| Only extend the standby to old copies, and expire its challenge. | A disk lost during the recovery, which can take hours, still ends the network. Built, but not enough. |
| Keep the old watermark, record each announcement in it, and resume in the highest one. | **The model found a double spend in 16 steps.** |
| Also wait until others have recorded that incarnation. | q others are not there when it matters, and q - 1 need the compatibility rules of reports. A withheld announcement of the old host could still hide a replacement's. Not built. |
| Resume in the log's own incarnation. | Every validator that recorded the announcement fences its votes. Not built. |
| **The second option, and each watermark owns a range of incarnations.** | No new message, and no change of a quorum. Chosen. |

The double spend, with n = 4:

1. v0 votes for A. v1 misplaces its log and announces 1, which no honest validator receives.
2. The log returns. v1 resumes as 1, and votes for B.
3. v1 loses its disks, or moves to a replacement host. It announces 1 again, and recovers from v0 and v2.
4. v1 votes for A. v2 votes for B, and that vote is compatible with the one of step 2.

Earlier, a validator voted only in an incarnation that q others had recorded. Now that holds for the start of a range, and the
watermark alone remembers the position within it. An attempt without that watermark starts the next range. Its announcement is
not recorded, because it may be above that of a replacement host that has voted.

## Model

Ranges have length 3 there, so that they get exhausted. With all rules, no run found a violation. The times are from a
development build with 3 threads on a loaded machine; the last row had one thread.

| n | losses | misplacements | host switches | restarts | states | time |
| --- | --- | --- | --- | --- | ---: | ---: |
| 4 | 0 | 1 | 2 | 1 | 1,389,980 | 4 s |
| 4 | 1 | 2 | 0 | 0 | 789,996 | 3 s |
| 7 | 1 | 1 | 0 | 0 | 973,107 | 5 s |
| 4 | 0 | 3 | 0 | 0 | 1,715,524 | 5 s |
| 4 | 1 | 1 | 2 | 0 | 3,562,046 | 12 s |
| 4 | 0 | 2 | 2 | 0 | 10,631,554 | 34 s |
| 7 | 0 | 1 | 2 | 0 | 32,212,027 | 141 s |
| 4 | 2 | 0 | 3 | 0 | 1,965,034 | 9 s |

`cargo test` has the first three rows. With `--all-actions`, one misplacement has 21,534 states. Adding two switches did not
finish in 400 s, so the monotonicity reduction is not checked for a replacement host.

| `--without` | result at n = 4 |
| --- | --- |
| `watermark-names-log`, `replace-watermark` | Two certificates, with one misplacement. |
| `evidence-before-raise` | The same, if the watermark is rolled back too. Only that fault needs this rule. |
| `exclusive-ranges` | The trace above, with a loss or with a replacement host. |
| `record-only-own-range` | Two certificates, with one misplacement and a replacement host. |
| `only-recorded-announcements` | Two certificates in 28 steps, with two losses and three switches. |
| `record-announcements` | Safe, but no log resumes once another validator holds the announcement. |

**A wrong guess.** We expected a replacement host alone to need `only-recorded-announcements`. But its incarnation fences the old
host's votes like forgotten ones. The old host does harm only through its attestations, which make another validator reuse a number.

The model gives one validator a replacement host. Two replaced hosts that start together could attest to each other from their old
states, as they could before this change.

## Keeping the files

The log's directory and the archives' are configured separately, so a recovery on one wrong path destroyed the other: it
truncated the archives to the old copy's snapshot, or renamed them.

| option | result |
| --- | --- |
| Always recover from genesis, and rename everything. | A corrupt frame would cost a download of all history. Not built. |
| Wait for an operator whenever the two directories disagree. | A replaced data disk would need one. Chosen only for an archive directory that does not exist. |
| Save each truncated tail, and append it again. | Repeated attempts need a stack of tails, each with its own crash windows. Not built. |
| **Hard links to all files, and copies of the two that a truncation changes.** | One marker makes every step repeatable. It copies the index and at most 4 GiB at each start during a recovery. Chosen. |

The verdict must now precede the first write, so each start reads the log twice. The first pass replaced the prefetch, and runs
while the genesis loads. We did not measure the restart time again.

## Attestations

A challenge expires after 5 s. The announcement now needs q attestations to a challenge of its own, although q - 1 are safe.
With q - 1, two whole-machine copies at n = 4 would both announce, and force both originals into a recovery that cannot end.

## Stalled reports

One page that claimed 2^40 records kept a validator recovering after its signer had been repaired. A report whose catch-up has not
advanced for 9 s now starts again. It keeps its position in the reporter's archive, or a slow honest catch-up might never end.

## Simulator

Any number of validators restart on empty directories or old copies, beside up to f real losses. A returning log must have every
earlier lock and record, and start no recovery. Seeds 0 to 9,999 pass, with 779 returns after an announcement.
It found two faults in the first implementation:

- A retained log returned to archives that its own recovery had refilled, and had not synced. The start now syncs them.
- A crash between an announcement's log frame and its watermark made the next attempt take it for another host's, and start a
  new range. During a recovery, the watermark is now written first.

Four other failures were the simulator's. It never freed a full disk that was hidden, and its reference ledger
gave one history two identities. It also chose a validator whose key the adversary held: that voted in the announced
incarnation, and the returning log rightly started a recovery. And it took a log that had recovered in place, and now abstained
on a slot, for a returning one.

## Files that a killed process never synced

A later change of the message schedule made seed 234 fail: a validator restarted with 0 of 11 transfers. The first fix above
synced the refilled archives only after the start had discarded the recovery's log. A power loss in between left the retained log
without its archive entries, and discarded the only log that could rebuild them. The start now syncs the archives first.
Moving `Archive::detach` there was rejected: it truncates entries that the recovery's own snapshot may need.

A review of the start found two more faults of this kind, each of which kept a log from returning. A killed process could leave
the marker of retained archives unsynced, and the next start trusted it and discarded the archives. It could also leave the
watermark unsynced, whose position the markers then recorded. The start now syncs both directories before it modifies them,
and the watermark before it writes a marker. Each fault has a test with a power loss that does not depend on a seed.

## Limits

- A wrong `key` path hides the watermark. If q others are active, that attempt announces a new range, and must complete.
- A watermark of an earlier release has no incarnation until its first start with intact files. Before that, a validator that
  has ever recovered starts a new range.
- A recovery continues a damaged log in place, so segments that are put back into that directory later do not help.
- A returning log lacks the certificates that the abandoned recovery acknowledged, until its relay has fetched them again.
  The simulator showed that this needs no operator if the recovery has rebuilt lost archives. It now requires of such a log
  everything from before the loss instead. Refusing that return would also refuse archives that an operator moves back.
