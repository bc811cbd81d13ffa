# Deterministic simulation

## Problem

One double-spend makes the network worthless, and the dangerous schedules need a power loss between two writes, or two
overlapping disk losses. Process tests reach neither: SIGKILL keeps the page cache. The model covers the interleavings,
but is not the code. The validator had no tests when this work began.

## Choices

- **Drive `Validator`, `Store` and `Maintenance` directly.** `InlineValidator` finishes each commit before the next
  request, so it never has a reply waiting for a sync. With it, "vote before fdatasync" could not show.
- **Judge what could be certified, not what was.** The checker counts every vote that left a validator, across batches,
  and gives the adversary f more for each transfer. The adversary then only has to provoke the votes. It also hands
  vote sets to the real verifier, because an independent rule alone cannot notice that the real one is too weak.
- **Check intermediate promises**: locks after a restart, the contents of reports, and what a recovered validator knows.
  A second certificate needs several further coincidences after each of them fails.
- **Scripts for the adversary**, with random parameters. One in eight seeds with f > 1 runs only the schedule of the
  model's counterexample 5. We did not try to reach it with undirected faults.
- **Real signatures**, so the tested code is the shipped code. They are about a third of the CPU profile.

## Result

Seeds 0 to 19,999 pass at commit 6a11637: 221 s of wall time and 1,295 CPU seconds (0.065 s per seed), with 32 threads
on a 32-core machine whose load average was about 67. They also passed at f74cfe5. The 500 seeds of `cargo test` took
6.7 s on the same machine.

| counter | total | counter | total |
| --- | ---: | --- | ---: |
| events | 266,192,949 | recoveries completed | 29,678 |
| committees of 40 | 199 | disk losses during another recovery | 6,080 |
| certified transfers | 626,498 | abstentions | 26,608 |
| power losses | 188,246 | votes for a second transfer after a disk loss | 2,390 |
| crashes in a snapshot | 12,722 | vote sets rejected as incompatible | 9,616 |
| crashes in start-up | 28,444 | deferrals | 53,921 |
| snapshots loaded | 61,962 | abandoned transfers completed by relays | 9,699 |

With the convergence timeout cut from 60 s to 16 s, seeds 3,000 to 6,999 still passed. With 8 s, seed 451 failed: a
validator still considered its disk full. The simulator stalls the maintenance thread for up to 15 s, which would
explain that; we did not trace it.

## Bugs found

Both were found by reading the code, and then reproduced. The first 2,800 seeds passed with both present, and no seed has
yet found a bug that we had not predicted.

1. **A decoy proof hid an abstention (double-spend).** A slot kept its first equivocation proof, and an abstaining
   validator reported that proof in place of its lock. Anyone can submit a proof, also of two overdrafts, and a
   recovering validator ignores unfunded transfers. So: v0 and v1 vote for A and v2 for B; v0 is wiped, gets the decoy,
   and abstains; v1 is wiped, recovers from v0 and v2, sees only B, and votes for it. An abstention now replaces the
   proof with the two funded transfers. **Seed 5** shows it. The first attack script missed it because the wipe also
   erased the decoy, which has to arrive during the recovery. The model has no unfunded transfers. Test:
   `proof_of_two_overdrafts_does_not_replace_the_evidence_of_an_abstention`.
2. **An old copy of the lock archive passed the start-up check.** Only its length was compared with the snapshot. A
   restart renumbers the entries after the snapshot, so a restored archive directory could have the right length and
   other transfers, and reports would then omit locks. Both archives now have a chain hash and share one check. **No
   seed**: 500 seeds pass without the fix. Test: `old_copy_of_the_lock_archive_starts_a_recovery`.

## Mutations

Each was a temporary patch of commit f74cfe5. "Seeds" counts from seed 0 up to and including the first that fails.

| mutation | patch | seeds | violated check |
| --- | --- | ---: | --- |
| vote before fdatasync | the vote bypasses the commit | 2 | a lock is missing after a restart |
| | the log skips its sync | 2 | a committed transfer is missing after a restart |
| quorum of q - 1 | `get_quorum` | 1 | a certificate lacks a quorum by the checker's count |
| no funds check at apply | `execute_transfer` wraps | 1 | the reference ledger refuses the debit |
| locks missing from a snapshot | recent locks | 2 | a lock is missing after a restart |
| | archived locks | 2 | the same |
| no compatibility check on votes | `verify_votes` | 2 | a certificate lacks a quorum by the checker's count |
| no compatibility check on reports | `review_reports` | 1 | two transfers have a quorum |
| reads of unsynced state | the read bypasses the commit | 1 | the read is no committed state |
| a relay that compares batch ids | the record id omits the indexes | 2 | a recovery misses a slot; before that check existed, the same seed failed to converge |
| a wallet that signs again after a timeout | it signs its current queue after `pending` | 5 | two signatures for one slot |
| snapshot without the view | | 2 | a vote's view is below an earlier report's |
| snapshot without deferred transfers | | 419 | a committed transfer is missing after a restart |
| no copy of a recipient ahead of the snapshot's scan | | 2 | an account differs from the reference ledger |

### Rules of recovery

Each rule was also removed from the real code in turn. The numbers are the counterexamples of
[recovery-model.md](recovery-model.md). The named test of `crates/validator/tests` failed each time.

| removed rule | directed test | seeds |
| --- | --- | ---: |
| 1. compatible votes | `forgotten_vote_is_incompatible_with_later_votes` | 2 |
| 2. the watermark covers reports | `watermark_covers_a_recorded_announcement` | 9 |
| 3. catch-up | `recovery_applies_the_archive_of_each_reporter` | 1 |
| 3. its chain hash | `relay_cannot_substitute_the_record_ids_of_a_report` | not in 500 |
| 3b. pages in order | `pages_signed_out_of_order_do_not_hide_an_applied_slot` | not in 500 |
| 4. adopt views | `recovered_validator_adopts_the_views_of_its_reporters` | 1 |
| 5. compatible reports | `superseded_report_is_requested_again` | 1 |
| 6. active status sources | `attestation_of_a_recovering_validator_does_not_count` | not in 500 |
| 7. active reporters | `recovering_validator_signs_no_report` | 143 |
| 8. report conflicts | `abstaining_validator_reports_both_transfers` | 6 |
| 9. one incarnation per report | `pages_of_one_report_have_one_incarnation` | not in 500 |
| 10. a higher own incarnation | `higher_own_incarnation_in_a_report_starts_a_new_attempt` | not in 500 |
| a new nonce per attempt | `attestation_of_an_earlier_attempt_does_not_count` | not in 500 |
| a durable recovering flag | `restart_does_not_end_a_recovery` | 9 |

The directed tests are thus the only guard of six rules. Rules 3b and 9 need multi-page reports, which no seed has.

Rule 3 at first survived 500 seeds too: the relay's ordinary catch-up finished before the adversary's next request. We
then checked the validator's state at the moment when it completes a recovery, and let dishonest relays withhold
records. We did not measure the two changes separately.

## Speed

About 30% of the CPU time was in the kernel. We guessed the allocator, and mimalloc changed nothing (0.14 s per seed
before and 0.15 s after, on a loaded machine). The cause was the ledger's hash index: a lookup mapped the kernel's zero
page, and the first insertion into each page copied it and flushed the TLB of every thread. Each shard is now one huge
page that is written first. CPU seconds for 200 seeds on 8 threads, alternating, on a loaded machine:

| | run 1 | run 2 | run 3 |
| --- | ---: | ---: | ---: |
| before | 21.8 | 17.2 | 16.5 |
| after | 11.9 | 8.5 | 8.2 |

## Limits of the design that the simulator works around

- If more than f validators are recovering at once, none can finish, because each needs q reports from active ones. A
  replayed abandoned announcement can start a recovery at any later time, so a validator counts against that limit until
  it is active in the highest incarnation that it ever announced.
- A corrupt archive entry below the snapshot is noticed only when it is read, and is never repaired. The validator keeps
  voting, but may be unable to report or to serve its history until its operator replaces the disks.
