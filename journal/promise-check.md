# An independent check of the promises

The other tests share code, and so mistakes, with the product. `checker/` was written by a model that read the requirements, the
docs and `--help`, and no source of the crates or the SDKs.

## Promises and their checks

| promise | source | checks |
| --- | --- | --- |
| A certificate has q valid, compatible votes | brief, protocol | `certificates_verify`, `forged_certificates_are_refused` |
| No slot has two certificates | brief, guarantee 1 | `one_certificate_per_slot` |
| An honest validator signs one transfer per slot, across restarts | brief, guarantee 1 | `one_vote_per_slot`, `incarnation_follows_disk_loss` |
| Only the owner's signature moves money | guarantee 2 | `only_authorized_transfers_settle`, `honest_votes_are_valid` |
| A certificate is final, and every validator applies it, even if abandoned | brief, guarantee 3 | `certificates_are_applied_everywhere` |
| A debit needs the next sequence's certificate, and the balance | brief, guarantee 4 | `debits_have_certificates`, `no_overdraft_settles` |
| Equal certificates give equal balances; the supply is constant | brief, guarantee 4 | `validators_converge`, `money_is_conserved` |
| A read shows only applied certificates | brief, guarantee 5 | `reads_reflect_certificates`, `read_signatures_verify` |
| A sequence never goes backwards | brief, guarantee 5 | `sequences_never_decrease` |
| A quorum read is honest, and `min_sequence` gives read-your-writes | guarantee 5, HTTP API | `quorum_reads_are_bounded` |
| Honest senders complete with f faults, and can spend a new credit | brief, guarantee 6 | `honest_transfers_complete`, `progress_with_f_faults` |
| A refusal has a true reason; a replay gets the same transfer | brief, HTTP API | `results_are_true` |
| A process returns after any fault, and exits with 0 on SIGTERM | operations, runbook | `processes_recover` |
| A wallet or payroll pays once; a repeat returns the same receipt | guarantee 7, CLI, SDK guide | `wallets_pay_exactly_once`, `wallet_receipts_match` |
| A wallet refuses overdrafts, reused keys and an outdated store | CLI, SDK guide | `wallet_outcomes_are_right` |
| Validators never talk to each other | brief, guarantee 8 | `validators_only_listen` (one sample per round) |
| A feed delivers each payment once, and its cursors stay valid | indexer | `feed_delivers_exactly_once`, `feed_cursors_stay_valid` |
| The indexer serves all history and certificates | indexer | `indexer_has_all_history` |

Not checked: latency, throughput and memory targets; power loss (SIGKILL keeps the page cache); partitions other than
pauses; full disks; dishonest gateways; `votes=omit`; `Spendable` notices; `wallet receive`; the SDKs' `restore`; ZIP 215
edge cases; rate and size limits. The bounds on a quorum read's balance are upper bounds only.

## Design

- HTTP alone cannot show a double vote, because a gateway returns only votes that made a certificate. So the checker also
  speaks the validator protocol. Python's `ssl` lacks raw public keys, so it binds GnuTLS.
- One read lists every account. Credits commute, so its sequences determine each balance, and the check is an equality.
- Random traffic rarely has a lock pending at a fault. Each round therefore locks three slots and applies one certificate
  at its targets just before the fault, and offers the conflicting transfers from the restart on.

## Findings

1. **A recovered validator signed a lower sequence** (`e074777`). Give a certificate to one validator, read sequence 1, and
   wipe it. The others report the transfer only as a lock, so it became active and signed sequence 0 until relays completed
   the slot: 6 of 6 directed trials. Random runs missed it, and so did the first runs with that schedule added, in which relays
   presumably were faster than the recovery. Pausing the other relays reproduced it in 2 of 2 runs. `c72dadb` withholds
   such reads: 0 of 6 trials. The check exempts a sender who equivocated, across a disk loss only, which is now a
   documented limit. It still failed on the old executable with that exemption.
2. A TLS client that offers no raw public key, as GnuTLS without a key, gets a fatal alert. The protocol page now says so.
3. The SDK guide did not say that `recipient` is text. It does now. A parsed address gave a confusing error; both SDKs
   now name its type.
4. `sequence_not_reached` named no sequence, and the error for a short `nonce` no length. They now name `min_sequence` and
   the 32 digits.
5. Two of the requirements hold with documented limits. One of two conflicting transfers may gain a quorum, and "one vote
   per slot" holds per incarnation, so a disk loss may change a vote.

## Review of the exemption

A model that did not write `b2df737` reviewed its change to `check_sequences_never_decrease`. **Verdict: accepted.**

- Senders who did not equivocate are compared over all reads, as before. The set of equivocators comes from the checker's
  own signing record, so the product cannot enlarge it.
- Equivocators are still compared between disk losses, per validator, and so across kills and restarts. Only a read that
  overlaps the start of that validator's disk loss is compared with nothing.
- Unit tests cover both sides: an honest sender's decrease across a wipe is a violation, and an equivocator's is not.
- The check is weaker than before, as is the promise: the requirements have no such exception, and guarantee 5 states it. The
  exemption is also slightly wider than that limit, since it does not require that the lost disk was the only one with the
  certificate. `reads_reflect_certificates` and `certificates_are_applied_everywhere` still cover those accounts.

## Runs

Development profile, 1 to 3 runs at once on 6 cores of a loaded 32-core machine, a few hundred accounts, and at most about
170 transfers/s. The schedules grew between rows, so a seed does not mean the same faults in each.

| executable | validators: seeds | `--duration` | result |
| --- | --- | --- | --- |
| `4e5fbfa` | 4: 1, 2, 3; 7: 4, 5, 6 | 45 | passed, before the schedule of finding 1 |
| `e074777` | 7: 11, 12, 13, 14 | 60 | passed, before the relays were paused |
| `63d941a` | 4: 1, twice | 25 | **`sequences_never_decrease` violated** |
| `5dc6f7a` | 4: 1, on 2 cores | 25 | passed; `checker/test.sh` took 67 s |
| `5dc6f7a` | 4: 31, 32, 33; 7: 21, 22, 23 | 60 | passed: 82 rounds, 42,944 final HTTP transfers |

Two control runs on `e074777` broke the assumptions on purpose. With f + 1 validators that sign everything, the checker
found 17 slots with two certificates. With `validator init` after each wipe, it found nothing, and incarnations still rose,
as the documented start-up check predicts.

The checker's own bug: SIGTERM was first ignored in a background job, and then hung it. It now cancels the main task.

## Second check: `5dfb13d`

The validator's threads, its recovery reports, the relay's queries and the client's failover had changed. Another model,
which wrote none of that, reviewed `afe9510..5dfb13d` and repeated the check. The checker's code is unchanged. **No safety
violation was found, and every honest transfer completed.**

Release profile, 4 to 6 runs at once on one 32-core machine, so no latency here means anything. No run was repeated to pass.

| run | validators | `worker_threads` | result |
| --- | --- | --- | --- |
| `checker/run --duration 50`, seeds 51, 52, 55 | 4, 7, 10 | 0 | 27 of 27 checks each; 33 rounds, 18,689 final HTTP transfers |
| The same, seeds 53, 54, 56 | 4, 7, 10 | 8, 4, 3 | 27 of 27 checks each; 32 rounds, 19,176 final HTTP transfers |
| `checker/faults-under-load.toml`, twice | 13 | 0, then 2 | Audit and history passed. Each: 4,400 transfers/s, 46,340 attacked slots, none certified twice, 12 of 12 recoveries |
| `checker/split-votes.toml` | 13 | 0 | Audit and history passed; 0 of 27,105 split slots certified |
| A one-off script: 8,200 transfers/s, 8 SIGTERMs, and 120 clients that fetch records and never read | 4 | 0 and 2 | Audit and history passed. Each exit was 0, within 0.5 s. Peak RSS 715 MB, with 62 clients disconnected |
| Simulator, seeds 0 to 499 | | | Passed |

Only the first two rows are independent of the product's code; the next three use `bench --history` and `bench check`.
Earlier trials also passed: seeds 41 and 42 and the third row on `23af9e5`, and the fourth and fifth rows on `c8879d4`. Only that
trial evicted slow readers with `worker_threads = 0`, 27 of them; on `5dfb13d` they did not reach the bound in that mode.

| promise | verdict |
| --- | --- |
| Each of the 18 in the first table | Held, within the limits that [the guarantees](../docs/guarantees.md) state |
| Nothing is signed for a client before its lock is durable, or after a recovery starts | Held in `validator/workers.rs`; not tested with a power loss |
| A report omits only locks after its cutoff, and later equivocations cannot delay a recovery | Held in `ledger/report.rs` and `counterexamples.rs`, after finding 6 |
| A deferred transfer is applied once it can be, across restarts | Held in `ledger/durability.rs` |
| A relay completes abandoned transfers, and helps neither half of a split | Held for splits that reached every validator; see finding 9 |
| A client fails over from a killed or paused gateway | Held. The slowest stream payment took 5.0 s, in runs that at times exceed f faults |
| The unread replies of unlisted clients are bounded | Held |

6. **Any client could move a report's cutoff**, by requesting a report with another nonce. That was safe, but let
   equivocations delay a recovery again. `594f202` keeps a cutoff for each connection. Keying it on the incarnation alone was
   rejected: after an abandoned announcement, it could omit a lock that guarantee 5 needs.
7. **Announcements could starve direct clients**, found by reading: a vote was rejected if the view changed while a worker
   signed it, and each of f liars may announce once per second. `594f202` signs it again. The adapted test is as strict.
8. **That fix made three safety tests vacuous.** A cutoff now expires after 10 s, and the tests let 2 s pass per request, so
   they passed with the challenge comparison, the incarnation comparison or `cutoffs.clear()` removed. Since `e8c7979` each
   removal fails one test.
9. In the SIGTERM run, one transfer was certified in 10 of 9,142 split slots, without a liar (6 in the trial). Those slots
   have 30 collected votes, so presumably one validator missed each, and the only holder of the other transfer was down for a
   relay's query. A relay that sees no conflict in q replies completes the transfer by design. This was not traced.

Not covered, besides the first list: committees above 13, rates above 8,200 transfers/s, separate machines, overload and
the client's avoidance of an overloaded gateway, the gateway's descriptor limit, and a dishonest relay as a real process.

## Third check: `5482609`

Catch-up and recovery now use compact records, the snapshot format and the start-up changed, gateways withhold records from
validators that decline them, and votes have a hint for old slots. A model that wrote none of that repeated the check and
reviewed `3feb26e..5482609`. **No safety violation was found, and every honest transfer completed. One fuzz target failed.**

The guarantees list the same promises. The checker gained 13 validators, through a pruned search for quorums, and a client
that offers applied slots again, with the same and with a conflicting transfer. Only its treasury is in the genesis.

Up to 5 runs and a build shared one 32-core machine, so no latency here means anything. No run was repeated to pass. Seed 64
was started twice: the first start ended before any fault, on a port in use, presumably by a concurrent run. Runs now reserve ports.

| run | validators | result |
| --- | --- | --- |
| `checker/run --duration 50`, seeds 61 to 72; 65 and 70 in the development profile | 4, 7, 10 and 13, three each | 27 of 27 checks each; 125 rounds, 80,229 final HTTP transfers, 1,724 true `already_applied` results |
| `workloads/byzantine.toml --rate-scale 0.4` | 40 | 427,834 transfers; 46,123 attacked slots, none certified twice |
| `workloads/disk-loss.toml --rate-scale 0.4` | 40 | 480,034 transfers; 105,026 attacked slots, none certified; 16 of 16 recoveries |
| `checker/faults-under-load.toml` | 13 | 186,973 transfers; 46,340 attacked slots, none certified twice; 12 of 12 recoveries |
| `checker/compact-catch-up.toml`: new accounts, `false_history`, wipes, a rollback | 13 | 463,155 transfers; 6 of 6 recoveries |
| `checker/declined-records.toml`: 1,500 senders at 12,000 transfers/s | 10 | 563,545 transfers; 9 of 9 current under load, within 0.9 s |
| A one-off script: 5 million genesis accounts, 7 million new ones, a snapshot every 6 MB of log | 4 | 696,727 transfers; 11 SIGKILLs during a snapshot, 5 just after one, and 5 during start-up |
| `fuzz/run 45` | | 16 of 17 targets passed; see finding 10 |

The six workloads passed the audit and `bench check`, which share code with the product. The audit omits validators that lied.
No run measured how many records the gateways withheld, or compared the validators' orders of new accounts.

10. **A lookup can outlast its operation's deadline**, and could before these changes. The `driver` fuzz target failed with
    `the operations {20} have no reply`. A lookup waits twice its validator's latency estimate, which was 3 s, and the response
    was lost: the reply was due after 6.2 s instead of 2 s. With the wait capped at the deadline, that input passed.
11. **No driver test covered the f + 1 threshold of the new hint.** With `applied_earlier_count > 0`, one liar could end an
    open slot with `already_applied`, and all 59 tests passed. The code is right. A transfer with a sequence gap and 13 such
    hints detects that mutation.
12. **The snapshot layout changed within format version 1**, and its fixture was replaced. The earlier fixture fails to open
    with `archive position 72057595715650305 exceeds 1099511627776`. No file is discarded, but an upgrade needs a recovery.
13. A widened round also ignores its worst sixteenth, and so asks validators that rejected it again only once it is overdue.
    With 13 refusals and 13 brief rejections, a transfer took 9 ms in a batch of 15, and 23 ms in one of 16.

Reading found no panic that a message can trigger, and no unsoundness in `table/rows.rs`. Miri was not run.

| changed test | as strict? |
| --- | --- |
| `backlog_is_fetched_once_evenly_and_in_causal_order`, 400 to 1,000 outputs | **No.** The assertions and the fetch count (22, now 21) are equal, but the result depends on the value. Of 300, 400, 500, 700, 900, 1,000, 1,100 and 1,400 outputs, `3feb26e` meets the bounds of 120 to 280 records with all, and `5482609` only with 900, 1,000 and 1,400. Its extremes are 82 and 296. Records are still fetched once, and none is deferred. |
| `faulty_peers.rs` | Yes. Only the message types changed, and wrong account indexes are a new case. |
| The two old-slot tests in `hints.rs` | Yes. Both keep their assertions, and the slot now becomes old after the vote. They fail without the returned token, or with f lookups instead of f + 1. |

## Fourth check: `8ed5439`

Gateways now withhold most records from forgers, and findings 10, 11 and 13 led to changes. A model that wrote none of that
repeated the check. **No safety violation was found, and every honest transfer completed.** Release profile, up to 6 runs and
several builds at once on one 32-core machine. No run was repeated, and the workloads keep their own seeds.

| run | validators | result |
| --- | --- | --- |
| `checker/run --duration 50`, seeds 81 to 88 | 4, 7, 10 and 13, two each | 27 of 27 checks each; 82 rounds, 49,470 final HTTP transfers |
| `workloads/byzantine.toml --rate-scale 0.4` | 40 | 427,804 transfers; 46,123 attacked slots, none certified twice |
| `checker/repaired-forgers.toml`, new: each quorum needs three former forgers, 0.2 s after their repair | 10 | 345,107 transfers; the slowest payment took 0.5 s |
| The four earlier workloads in `checker/` | 10 and 13 | 1,243,848 transfers; 37 of 37 recoveries; 0 of 27,105 slots of `split-votes.toml` certified |
| `fuzz/run 120 driver`, and the input of finding 10 | | Passed, with only 3,493 executions |

The six workloads passed the audit and `bench check`, which omit former liars. The checker includes them in its final comparison,
and each of its runs had a round with `invalid_signatures` or `mixed`. No run counted the withheld records. The median latency of
`byzantine.toml` was 134 ms, against 30 ms in the third check. It reached 205 ms before any fault, on a loaded machine, so the
two are not comparable.

- **Finding 11 is fixed.** The new test fails with a threshold of 1 or f hints.
- **Finding 10 is fixed for a request with one lookup.** Its test fails without the cap. See finding 14.
- **`backlog_is_fetched_once_evenly_and_in_causal_order` is as strict as at `3feb26e`.** Its sizes, timeout and assertions are the
  original ones. All eight output counts from 300 to 1,400 pass, with 158 to 236 records per peer. It fails if only four peers serve,
  or if requested records are requested again. With a recipient in the genesis the chunks remain coarser, and the test omits that case.

14. **A shared conflict lookup can still outlast its deadline.** A request's timeout is capped by its first lookup's deadline, but
    requeueing can put a later one first. With two transfers 0.8 s apart and a disconnection, the first was answered after 2.8 s
    instead of 2 s. A cap at the earliest deadline gave 2 s, but shed the second transfer after 1.2 s.
15. Two mutations pass all 62 driver tests: a forger stays distrusted after its penalty, and the hint for old slots needs f + 2
    validators. The code is right in both cases.

## Fifth check: `46e0179`

A model that wrote none of the code repeated the check after the fix of finding 14, and **found no safety violation**:
`checker/run --duration 50` passed 27 of 27 checks with each of 4, 7, 10 and 13 validators (seeds 91 to 94, concurrently;
43 rounds, 29,612 final HTTP transfers). Afterwards, `workloads/byzantine.toml --rate-scale 0.4`, with its own seed, passed the
audit and `bench check`: 427,890 transfers, every honest one complete, and 46,123 attacked slots, none certified twice. No run was
repeated, and all 64 driver tests pass, including those for findings 14 and 15, whose mutations were not applied again.

## Sixth check: `246133b`

Since `d945f4a`, the faults under default settings were fixed, and the validator, ledger, relay and follower were restructured. A
model that wrote none of that repeated the check. **No safety violation or leak was found. Three mistakes with files still halted
the network for good, one workload stalled, and one changed test had become weaker.**

The documents add these promises to the first list:

| promise | check |
| --- | --- |
| A stranger gets no transfer, archive, lock list, report or account list from a validator or gateway. A proof opens one slot, and a query expires. | `strangers_get_no_private_data`. The owner's query is the control on each of three interfaces. |
| f + 1 validators with a misspelled directory write nothing, and return without a recovery. | Two more rounds in each run, `standby_writes_nothing`, and the existing checks of votes, incarnations and sequences |
| A date is the votes' median, and differs between indexers only with their certificates. | `dates_are_vote_medians` and `indexers_agree_on_dates`, with an indexer that starts after the faults |
| Payroll runs, ambiguous amounts, escaped memos, complete statements, private indexers, readiness, a second instance | The examples below |
| Limits on frames and descriptors, old descriptors, evidence of double votes, the expiry of delegations | Not checked |

The builds have the development profile, and the 32-core machine had a load average of 40 to 190, so latencies mean little.

| run | validators | result |
| --- | --- | --- |
| The checker, seeds 1 and 101 to 104; seed 1 at `dbe4aef`; seed 105 at `73f966b` | 4 to 13 | 31 of 31 checks each; 84 rounds, 33,196 final HTTP transfers, 3,957 refusals of a stranger, 3,534 dates |
| `split-votes.toml`, `repaired-forgers.toml`, `declined-records.toml` | 10 and 13 | Audit and `bench check` passed; 25 of 25 recoveries; nothing unfinished |
| `faults-under-load.toml` | 13 | Audit and `bench check` passed; 46,340 attacked slots, none certified twice; 3 payments finished after the drain; the slowest of 12 recoveries took 47 s, which was not traced |
| `compact-catch-up.toml` | 13 | **Stalled**; see finding 19 |

| example, on 4 validators | `d945f4a`, release profile | `246133b` |
| --- | --- | --- |
| A re-saved memo; 3,900 corrected to 3,950 | 8,401 and 7,850 paid | Exit code 10; the advice pays 50, once |
| A new run with the rows of the `default` run of an old wallet | | Exit code 11 |
| `4,200.50` in a payroll and in genesis balances | 4 | An error; see finding 21 |
| `x;=1+1;` in CSV; U+009B and U+202E in JSON | Unchanged | Neutralized; escaped |
| A history from an indexer that is empty or one payment behind | Exit code 0 | Exit code 7 |
| A new indexer's dates; an indexer without `public` | Different; 200 | Equal; 401 |
| An old transfer that was never paid | `already_applied` | `outcome_unknown` |
| Shed arrivals in `bench` | 7,359 outside the latencies | 7,440, in the latencies and in `unfinished` |
| A misspelled `archive_directory` at f + 1 validators, after a snapshot | Halted for good; relay and gateway ready, margin +1 | Active again; 503 and margin -1 meanwhile. An intact validator's `/ready` stays 200. |
| A copy beside the original | Incarnation 4 after 15 s | The copy exits with 13; `status` and `audit` name the signer |
| `validator check` with zero keys or epoch 1 | Valid | Refused |
| `wallet pay` after 1 s of `ListLocks` on 200 maximum-size locks; 0.1 s before | 16.8, 15.1 and 22.7 s | 0.10, 0.14 and 0.14 s, as the requests are refused; at most 0.15 s after `QuerySlots` with proofs |
| A page of 60 payroll credits | 44 to 50 ms | 6 to 10 ms |
| The error for a TOML file of 100 MB | 200 MB | Under 100 bytes |
| A stranger's `FetchRecords` and `Audit` | Served, with the memo | Unauthorized |

Two examples did not reproduce on `d945f4a`, so their fixes are unconfirmed. 35 history pages per second did not delay another
client. After a 12 s outage at 8,000 transfers/s, both builds drained equally, at about the generator's limit of 2,000 resends per second.

16. **Missing log segments skipped the standby.** With `log.segment.*` absent for 3 s at f + 1 validators, both stayed `recovering`
    after the files returned, and `validator check` passed. `check_segments` stopped at the last existing file, so a missing end was no gap.
17. **So did a `data_directory` that held another validator's log**, because the first commit replaces the watermark.
18. **So did the simultaneous correction of a misspelled `data_directory`** into which f + 1 validators had recovered in turn.
    At `73f966b`, all three cases wait in standby, and `validator check` refuses them. The first two end with the correction. The
    third stops payments until the operators return to the misspelled path, which holds the current log.
19. **Honest payments stalled after an overload.** At a load average of 150, 2,644 arrivals stayed open, without a certificate in
    the last 30 s, although the traffic had ended. An outer timeout of 200 s then ended the audit. The cause was not traced.
    `b220df4` fixes a stall of certificate lookups with similar symptoms. One run each of `d945f4a`, `dbe4aef` and `73f966b` completed
    every payment, with 616, 987 and 2,990 arrivals after the drain. The first two lack that fix, so these runs do not show that it is the cure.
20. **`vote_is_signed_again_after_its_view_changes_and_its_lock_stays` passed without the second signing.** `delay_signing_job`
    held the first job after any commit. Limiting that rule to reports, as `35a44b1` does, detects the mutation again.
21. `ADDRESS,4, 200.50`, with a space, still pays 4. The run ids `may`, `May` and `may` with a trailing space each pay the file.

| changed test | as strict? |
| --- | --- |
| `workers.rs` | **No**; see finding 20. The other two tests fail without their guards. |
| `Role::Delegate` in `counterexamples.rs` | Yes. A public request would be refused before the cutoff. The test fails if connections share a cutoff. |
| The short request interval, 20 to 40 ms | Yes. The old helper added 20 ms after each reply. Two of its three tests fail without their incarnation in the cutoff's scope; the third was only read. |
| The driver's `credit_count` of 1 | Stricter. The scripted validator did not count credits. |
| `saving_a_file_again_pays_nobody_twice` | Yes. Balances stay exact, and `only_rows_of_new_addresses_can_be_added` has the additional row for a paid address. |
| Relay and indexer tests on the testkit | Yes, by reading. Limits and assertions are unchanged. |
| Driver tests on the testkit | The assertions are equal or stricter, by reading. The scripted validator also returned a certificate of another sequence, which honest validators need not; no mutation checked whether a test still covers that input. |

## Seventh check: `7ce9f85`

A model that wrote none of the code repeated the check after the last fixes. **No safety violation was found, and every honest
transfer that was signed became final. A relay's retry of an abandoned transfer slows with the length of the lock archive.**
The build has the release profile. The runs shared one 32-core machine with each other and with two builds, at a load average of
up to 212. The table lists every run.

| run | validators | result |
| --- | --- | --- |
| The checker with `--duration 50`, seeds 111 to 114 | 4, 7, 10 and 13 | 31 of 31 checks each; 48 rounds, 19,024 final HTTP transfers |
| `split-votes.toml`, `repaired-forgers.toml`, `declined-records.toml` | 10 and 13 | 25 of 25 recoveries, within 1.4 s; nothing unfinished |
| `compact-catch-up.toml`, unpinned and twice pinned to 3 cores | 13 | 18 of 18 recoveries, the slowest in 10, 110 and 64 s; 2,634, 238,181 and 158,935 arrivals unfinished at the end of the drain |
| `faults-under-load.toml`, likewise | 13 | 36 of 36 recoveries, the slowest in 25, 65 and 55 s; 0, 70,052 and 43,251 arrivals unfinished |

All nine workload runs passed the audit and `bench check`. The stall of finding 19 did not recur, although one run had more than
259,000 arrivals open. That agrees with `b220df4` being the fix, but the original log cannot exclude finding 22 as a cause.

22. **The retry of an abandoned transfer takes up to 10 s for each 2,048 entries of the lock archive.** In the first pinned run of
    `compact-catch-up.toml`, 36 arrivals stayed open for 12 s without any certificate, while the validators were current. The last
    transfers were `pending` with a sequence gap until 100 s after they were sent. Each of the last 24 followed a certificate with
    one leaf, as an abandoning sender makes. A slot that fails all of a relay's rounds waits for the rescan, which reads one page
    in each `RESCAN_INTERVAL`, even if the page has no pending lock. The schedule of `d945f4a` has the same rule.

    The run did not record which scan completed those slots. The delay itself reproduces in virtual time, with entries of applied
    slots before `slot_is_retried_after_a_long_loss_of_quorum`:

    | entries of applied slots | completion after the quorum returns | with `BACKLOG_INTERVAL` after a page without pending locks |
    | --- | --- | --- |
    | 0 | 4 s | 4 s |
    | 10,000 | 44 s | 8 s |
    | 40,000 | 181 s | 5 s |

    The last column is an experiment. It reads a long archive almost continuously, and each page with a pending lock still takes 10 s.
23. **The long recovery recurs, and is no stall.** `faults-under-load.toml` wipes validator 2 three times, 14 s apart. If it is not
    current before the next wipe, the first measurement continues, so 65 and 55 s are 28 s more than the last recoveries of 37 and
    26 s. The rest is a lack of CPU. The validator with the old disk needed 58 and 49 s. In the second run, each sample showed it
    applying records until it was current, at about 4,300 transfers/s against the network's 3,000. It voted within 8 s of that.
24. A run id of spaces only is accepted and pays, although the empty id is refused. A run that `d945f4a` paid as `May` is paid
    again as `May` with a trailing space, because its keys hash the exact id. The payroll guide states that exception.

Seven variants of a new run id in letter case and surrounding white space paid nothing again, and neither did `MÄRZ` after `März`.
A changed amount under such a variant gave exit code 10. Thirteen unusable network files, among them 100 MB, `/dev/zero`, one byte
above the limit and 400,000 nested arrays, gave exit code 3 and an error below 900 bytes in each of four commands. A file of exactly
1 MiB loads.

| changed test | as strict? |
| --- | --- |
| `certificate_beside_an_unknown_tag_is_accepted_only_for_its_own_transfer` | Stricter. It keeps the refusing fallback gateway, allows no second reply in another form, and adds four invalid messages. It fails if the client discards the message, fails over, or keeps the cover of all transfers. |
| Driver tests on the testkit | **No.** All 70 passed when a lookup accepted the certificate of an earlier sequence, a later sequence or another sender. The code is right, and the new `lookup_rejects_a_valid_certificate_of_another_slot` fails with each of these mutations. |

## Eighth check: `772b95a`

Since `b992574`, the driver, the gateway, admission, recovery, the wallet and vote requests changed. A model that wrote none of that
repeated the check, and this time also read the validator's source. **No safety violation was found within the assumptions. Four
recovery tests had become vacuous, and an old watermark is now a fault even beside an empty disk.**

| new promise | check |
| --- | --- |
| A `PrefixedVote` is a `Vote`, also if accounts share a prefix. | Half of all direct vote requests use it, so the checks of votes apply. One key shares its prefix with an older account, and pays and is paid, directly and through gateways. |
| The certificate of one output applies the whole transfer, and a forged one nothing. | A client delivers one of 1 to 7 outputs, genuine and inflated, by `ApplyPayment` and over HTTP. `forged_payments_are_refused`, and the checks of balances |

The builds have the development profile, and the 32-core machine had a load average of 75 to 211. Every run is listed.

| run | validators | result |
| --- | --- | --- |
| The unchanged checker, seeds 7 and 121 | 4 and 7 | 31 of 31 checks each; 31 rounds, 16,812 final HTTP transfers. Seed 7 also passed on a slightly earlier build. |
| The extended checker, seeds 1, 122, 126 and 127 | 4, 4, 10 and 13 | 32 of 32 checks each; 48 rounds, 22,608 final HTTP transfers; 10,528 prefixed votes and 427 unresolved prefixes; 565 applied and 1,374 invalid `ApplyPayment` requests |
| Control: one round with f + 1 validators that sign everything, seed 123 | 4 | Failed as expected: one slot with two certificates, 4 double votes, 7 invalid votes |
| Control: no comparison of the batch id, and `duplicate` for an invalid payment, seed 124 | 4 | Failed as expected: a transfer of the colliding key never completed, and 71 forgeries were not refused |
| A one-off schedule: the log returns 10 to 60 ms after the announcement, seed 125 | 4 | 6 of 6 logs resumed without a recovery. 31 of 32 checks; see below. |

`incarnation_follows_disk_loss` failed in the last row, because it expects a new incarnation for each loss. One kill preceded the
announcement's commit, so that log rightly resumed in its old incarnation. The committed checker has no such schedule.

Three first starts ended without a verdict, and were repeated with the same seed:

- Seed 122: the checker's colliding address was no curve point, and `wallet payroll` rightly refused to fund it.
- Seed 123: a paused validator ended without a log line when the shell that had started the run in the background exited. A
  stopped `sleep` process gets SIGHUP in the same situation, and a running one does not.
- Seed 127: other work filled the disk.

Seed 7 had failed at `d3a56e0` with no coverage of the gateway stream. The checker's `QuerySlot` lacked the new nonce, which
`4525160` added. That seed now has 240 refusals of a stranger and 41 replies to an owner on the stream.

25. **An old watermark beside an empty disk allows two certificates.** Validator 0 announces 1, which no honest validator receives.
    Its log returns, and it votes for A in incarnation 1. It loses its disks, and the operator restores the watermark from before
    the announcement. It announces 1 again, and votes for B. With one liar among 4, a test in virtual time certified both. The
    runbook forbids restoring that file, but the guarantees named only a rollback of the whole machine. They now name this case.
    With the current watermark or none, `recovery_fences_a_resumed_incarnation_that_no_other_validator_has_seen` passes.
26. **Four tests passed without the rule that they cover.** Of ten mutations of recovery, the validator tests of `b992574` detect
    all, and those of `772b95a` six. The code was right. The repaired tests detect all ten.

| test | undetected mutation | cause | repair |
| --- | --- | --- | --- |
| `attestation_of_an_earlier_attempt_does_not_count` | Attestations are not verified. | The forged spare attestation had the signer of the stale one. | Two stale attestations |
| `relay_cannot_substitute_the_record_ids_of_a_report` | The chain hash is ignored. | The new timeout of 9 s restarted the report first. | The short request interval |
| `report_omits_locks_that_follow_its_first_page` | A cutoff ignores the challenge. | The second attempt now had another incarnation too. | A host without a watermark |
| `restart_does_not_end_a_recovery` | The log entry `Recovering` is not replayed. | The watermark now reveals that loss again. | A second test, after a rollback of the whole machine |

| other changed test, by reading | as strict? |
| --- | --- |
| `admission.rs`, `catch_up.rs`, `certificates.rs`, `queries.rs`, `workers.rs` | Yes. Limits and assertions are unchanged. |
| `standby.rs` | Stricter. The removed test required an old log to skip the standby, which it now enters. |
| `double_signing.rs` | Stricter. Both instances stop, and a restart no longer ends that. |
| `format.rs` | Stricter, with the directories of three releases |

Reading the prefix resolution and the resume rule showed no other path to a double spend or a lost certified payment. A wrong
resolution changes the transfer id, so the batch id rejects it before any lock, and the sender's signature would too. The changed
tests of the driver, the gateway and the wallet were not reviewed.

**Repetition after the last fixes**, among them the start-up's syncs in `cebe434`: seed 128 with 4 validators at `0e5f255`, and seed
129 with 7 at `71a647a`, each passed 32 of 32 checks. Together they had 36 rounds and 22,180 final HTTP transfers.

## Ninth check: `bb5f92a`

Since `0d501ab`, the product gained checkpoints, pruning, state sync, the export, the scrub and the opening fee. Locks, snapshots,
the validator's threads and the SDKs' core changed. A model that wrote none of that extended the checker from the docs, and ran
it. It read product source for the controls and the findings. **No promise was violated. Three changed tests are less strict.**

| new promise | check |
| --- | --- |
| A checkpoint has a quorum, and is the state after one set of transfers. | `checkpoints_verify`, `checkpoints_reflect_certificates` |
| Of two checkpoints, one includes the other. | `checkpoints_are_ordered` |
| A checkpoint has what its honest signers had applied, and `checkpoint export` lists it. | `checkpoints_are_current` |
| The archive is bounded, also with f validators stopped. | `archives_are_pruned` |
| Pruning waits for an exporter, and the exports restore an indexer's history. | `pruning_waits_for_exporters`, `exports_verify`, `indexer_has_all_history` |
| A validator obtains a transfer that all others have pruned, and applies none twice. | `processes_recover`, `pruned_records_stay_applied`, and the checks of balances |
| Locks survive pruning and state sync. | A returning validator gets the conflict of each of its locks. `one_vote_per_slot`, `one_certificate_per_slot` |
| One flipped bit is repaired, without a recovery. | `flipped_bits_are_repaired`, `incarnation_follows_disk_loss` |

`results_are_true` and `honest_transfers_complete` now allow `outcome_unknown` for an account's last transfer, as the docs do. They
require two earlier checkpoints that may include it, and an honest sender must get its certificate from the indexer. The fault
`corrupt` now damages two blocks of a snapshot, because the parity repairs one. No second model has reviewed these two changes.

The builds have the development profile, and the 32-core machine had a load average of 43 to 196. Every run is listed.
`quorumpay byzantine` tells no lie about cuts, chunks or pruning. **Patched** builds add the testkit's mutations of those to it.

| run at `bb5f92a` | validators | result |
| --- | --- | --- |
| `--pruning`, seeds 141 to 143 | 4, 7 and 10 | 41 of 41 checks each; 54 rounds, 49,611 final HTTP transfers, 385 checkpoints, 23 state syncs, 1,372 challenged locks, 315 replays of pruned records, 17 repaired files |
| The same, patched, seed 146 | 7 | 41 of 41; 15,385 final HTTP transfers, 107 checkpoints, 8 state syncs |
| Without `--pruning`, seeds 144 and 145 | 4 and 13 | All checks passed; 24 rounds, 11,197 final HTTP transfers |
| `pruning-under-load.toml`: 100,000 accounts, 3,000 payments/s | 10 | Audit and `bench check` passed; 6 installations; none of 245,801 conflicts accepted; nothing unfinished |
| `faults-under-load.toml` | 13 | Audit and `bench check` passed; 12 of 12 recoveries; none of 46,340 slots certified twice. One of 20,086 reads was unfinished, with no idle CPU time; that was not traced. |
| A one-off script that uses up the opening allowance, with one liar | 4 | A missing, low, misplaced or misdirected fee was refused, and so was the all-zero recipient. Correct fees and an existing recipient were admitted. |

| earlier run | validators | result |
| --- | --- | --- |
| `29e5e7a` with `--pruning`, and `26dfd3c` without; seed 1 | 4 | Passed |
| `29e5e7a`, seed 131, twice | 7 | Findings 27 and 28 |
| `40d1f32`, patched: seeds 134, 131 and 136, the workload twice, and the fee script | 4, 7 and 10 | Passed. In one workload run, the partitioned validator caught up without an installation, which was not traced. |
| Control: an installation clears all locks, pruning ignores exporters, and the scrub skips archives; seed 132 | 4 | Failed as expected: 18 slots with two certificates, 33 double votes, one unexported record pruned. The scrub's mutation passed in an early round, so bits are now flipped near the end. |
| Control: the scrub skips archives, seed 135 | 4 | Failed as expected: the lock archive stayed damaged. See finding 29. |
| Control: the same, and an installation drops transfers beyond the cut; seed 133 | 4 | Failed as expected: the validator's own assertion ended it. |

27. **A backup fails if the validator prunes beyond its snapshot meanwhile.** The error says to repeat it, which the checker now does.
    The archive held only seconds of records here. The first run of seed 131 ended with this error.
28. Two reported violations were the checker's errors. It started an indexer before an export's directory existed. It also compared
    a checkpoint with a read from before its signer's rollback, which had lost a certificate that only the failed disks held.
29. **An unrepaired lock entry can also block reads.** In the control, a validator that had recovered earlier restarted with such an
    entry. It voted, but answered no read of all accounts. By reading, each start after a recovery withholds every locked account
    without a proof, and the damage fails the relay's `ListLocks`. The runbook's remedy applies, but it does not name this symptom.

| changed test | as strict? |
| --- | --- |
| `settle_transfer` in the driver's `prefixes.rs` | **No.** It no longer requires finality in one round trip. The latencies are still 2 ms, and 4 ms after an unresolved prefix. |
| `peers_that_serve_unknown_prefixes_are_not_asked_for_prefixes_again` | **No**, like the product: such a peer's failure is not counted. It newly requires that the peer is asked only once. |
| `long_run_of_later_locks_does_not_hide_the_locks_behind_it` | **No.** It allows any number of empty pages, and allowed one. The listed locks are still exact. |
| `every_damaged_byte_of_the_header_or_a_snapshot_is_detected` | Yes. It omits only the new parity trailer. |
| `vote_rule_matches_its_decision_table` | Yes. The comparison of ids moved to the lock table, and five tests in `vote.rs` fail without it. |
| `inactive_peer_serves_the_backlog_only_if_no_active_peer_has_it`, whose records became smaller | Yes. It fails if the relay prefetches from inactive peers. |
| All other changed tests of the driver, gateway, validator, relay, ledger and storage | Yes, by reading. The snapshot fixture of the unreleased 0.3.0 was regenerated. |

The relay's `pruning.rs` also detects the controls' three mutations of installation and pruning.

Not covered: power losses, full disks, clock skew, the default checkpoint interval, S3, Parquet, an indexer's retention and gaps,
row proofs, repairs that need a peer, and the wallet's cancellation, devices, signer and `Indeterminate` result.

## Tenth check: release 0.5.0

A model that wrote none of the product extended the checker from the docs, and read product source for the reviews and the finding.
**No payment was lost or repeated. The wallet service gave one outdated answer.**

### Promises since 0.4.0

The tables above still apply, and their checks ran again.

| new promise | check | result |
| --- | --- | --- |
| A wallet that proves its funds, slot and recipients with preflights pays once, and refuses only an overdraft. | The three checks of wallets, now also for the service | Held |
| A displayed balance lies between honest values, and includes the account's final payments. | `service_balances_are_bounded` | Held |
| A slot's owner signs one transfer per slot, across kills and reopenings. | `wallets_pay_exactly_once`, `one_certificate_per_slot` | Held. Two live stores of one key have only their authors' tests. |
| A slot is never both paid and cancelled, and only its owner cancels it. | `one_certificate_per_slot`, `expiries_end_as_decided` | Held |
| A payment that is `cancelled`, `expired` or `failed` is never made, and each payment ends. | `wallets_pay_exactly_once`, `wallet_outcomes_are_right` | Held |
| A frozen account makes at most one more transfer. | `freezes_hold` | Held. Seizures and account recoveries have only their authors' tests. |
| A seat's new key recovers, and other programs follow with their old network file. | `incarnation_follows_disk_loss`, `one_vote_per_slot`, `processes_recover` | Held |
| The service forgets no payment that it has returned, and an outcome never changes. | `service_statuses_are_permanent` | **Finding 30** |
| Its replies show the requested payment, its certified output and a valid certificate. | `service_replies_are_true`, `wallet_receipts_match` | Held |
| A stream misses nothing, and any indexer accepts its cursor. | `streams_miss_nothing` | Held |
| The indexer that has issued a cursor continues exactly. | `streams_continue_exactly` | Held |
| Each payment gets a signed webhook with one id and its certificate, until one succeeds. | `webhooks_deliver_at_least_once` | Held |
| A validator withholds an account only from a recovery until it applies that slot. | `withholding_follows_recovery` | Held |
| A request is paid once, and refunds never exceed their payment. | A one-off script with a killed validator: a request paid three times; four refunds of 3 out of 10, each first run under four timed kills | Held: one payment, three refunds, two refusals |
| A network of 0.4.0 upgrades while it pays, and old wallets keep paying. | `checker/upgrade` | Held |
| Stored data of every release opens whole. | The fixtures in [testing](../docs/development/testing.md#upgrade-check) | Held. No test had opened a real export, or an SDK store of 0.3.0 or 0.4.0. |
| The examples of 0.4.0's pages run, apart from the listed breaks. | A one-off script ran the `sh` blocks of eight pages | Held. Payroll and genesis need their control totals, and `status` and `balance --json` have more fields, as the changelog says. With the old command line, all eight run unchanged on new servers. |

Each new check fails on 2 to 6 falsified records in `test_checks.py`.

### Runs

The runs had TLS and `fdatasync` on tmpfs, 22 cores with a load average of 80 to 250, and several hundred accounts. Unless a row says otherwise, they used a release build
from just before `681fa1fa`. Every run is listed.

| run | validators | final HTTP transfers | result |
| --- | --- | --- | --- |
| `checker/upgrade` | 4 | 5,991 | `exports_verify` failed, because the checker named a network file that only a key change creates. All others passed. |
| The same, corrected, with a disk loss before and after | 4 | 6,735 | 50 of 50 checks. During the 18 restarts, the longest interval without a final transfer was 1.26 s. |
| `--partitions`, seed 2, without the SDKs | 4 | 5,964 | No violation |
| Seed 1 | 4 | 5,321 | 50 of 50 |
| `--pruning --partitions --postgres-url`, seed 1 | 4 | 11,097 | Finding 30, in 2 of 9,938 replies |
| The same, on a development build with the fix | 4 | 12,756 | 50 of 50, with 10,958 replies |
| `--pruning`, seed 1, on a development build with the service's new embedded store | 4 | 11,175 | 50 of 50 |
| `--partitions`, seed 3, without the SDKs | 40, 13 faulty | 1,873 | **Failed:** 29 transfers and 14 of the service's payments had no outcome within 60 s, and 3 of those were never made. See finding 31. |
| The same seed with the SDKs, `--duration 60` and fewer direct calls | 40, 13 faulty | 8,190 | 50 of 50, in 17 rounds and 12.5 minutes. The service had 1,073 final and 232 cancelled or expired payments. |

30. **An instance of the wallet service that resumed after a pause reported `pending` for finished payments.** It had been paused for 12 s. The other
    instance took its accounts, and reported two payments as `failed`. The first then answered their repeats from memory, before its next lease renewal.
    Only a commit checked the account's version, and a repeat commits nothing. No money moved wrongly. A repeat that is still pending in memory now reads its status from the store.
31. The first run with 40 validators starved the checker. Its clients recorded `no_response` for most requests from the first seconds on, before any fault, and gave up
    in the first three rounds. Each direct call is a TLS handshake in the checker's one Python process. Above 13 validators, the clients that call every validator now wait
    longer between their calls, and a round replaced 4 keys instead of 13. The timeouts, the honest HTTP clients and the other faults are unchanged. This is a change to a failed
    test's workload by its own author. [A second model's review](#review-of-finding-31) reverted two parts of it.

Three designs of the checker changed:

- The search for a compatible quorum enumerated subsets, which limited it to 13 validators. It now drops invalid signatures first, and branches on the vote with the most conflicts.
- A pause is no partition, because a paused validator's timers and relay do nothing. Routing rules in a network namespace need neither a proxy nor a firewall.
- The upgrade reuses the clients and checks, so it also shows that locks, feed cursors and idempotency keys survive.

### Review of loosened checks

| change | verdict |
| --- | --- |
| `b17f0442`: a frozen account may be withheld | **Tightened.** The exception held for every validator at all times, as did that for equivocators. A validator must now have lost a disk or changed its key, and must not have shown the slot as applied since. |
| `3d24365f`: guarantee 5 displays the median of each field | **Accepted.** A report needs a quorum of signed states, so each median lies between two honest values. The driver's shorter read requires f + 1 values on each side of each field. A payment's funds are proven by another predicate. The brief promises a single state only for one validator's read, which `reads_reflect_certificates` checks exactly. The checker now also bounds the service's balances from both sides. |
| `07622914`: a revoked slot whose only record is lost may stay open | **Accepted.** It exempts only liveness, and only if every validator that applied the slot has lost its disk and fewer than q honest ones lack the revocation. The slot can still not be cancelled, the accounts must still be equal, and the holder of the certificate or the owner's wallet closes it. The table of unmet requirements named only equivocation, and now names a revocation too. |
| `617679e9`: the record of a lost log follows a damaged watermark | **Accepted.** No damage restores an older watermark file, so only a corrupt copy moves it. The returning log is then held to all that it had stored, instead of to another log's state. |

Not covered: power loss, full disks, clock skew, dishonest gateways, faults of PostgreSQL itself, the service's backups, verified readers, and streams of over 100 addresses.

**A false alarm in CI.** `only_authorized_transfers_settle` and `service_balances_are_bounded` failed once. The wallet service had put two payments into one transfer, and paid the opening fee for the merchant, whose account
did not exist yet. The checker permitted a fee only beside a single payment, and left it out of the service's balances. It now permits one fee for each distinct recipient that the funding has not opened.

A model that wrote neither reviewed that change, `fcf1567e`. **The test was at fault, and its replacement was too loose.** The record had been deleted, but the log shows sequence 0 and balances exactly
one fee too low, as the docs specify. The new rule counted the merchant as unopened for the whole run, so a service that paid a fee in every transfer would have passed. A recipient that the same sender
has paid before, and the treasury, now permit no fee. Ten new falsified records cover the fee's amount, recipient and memo, and the balance; `fcf1567e` missed two of them.
A needless fee for an account that another sender has opened still passes, because a wallet may not have seen that credit.

### Review of finding 31

A model that wrote neither the product nor `5467ed0c` reviewed that commit. **The checker was overloaded, and the network was not. The changed test was less strict in three ways, of which two are reverted.**

The failed run's record had been deleted, so the earlier checker ran again with seed 3, 40 validators and `--partitions`, without the SDKs, at a load average of 70 to 110.
It ran for 30 s without faults, and then for 170 s, into the sixth round. A second process paid through the same gateways with the same client code and timeout.

| process | before any fault | whole run |
| --- | --- | --- |
| Checker: delay of its event loop | Median 0.6 s | Medians of 0.3 to 1.5 s in each 10 s, and at most 12 s, against an HTTP timeout of 3 s |
| Second process: time to finality | Medians of 14 and 17 ms | 1,665 payments, median 16 ms, at most 0.32 s |

This shows the cause, but not the failure itself: no request timed out before the first fault, and the run was stopped before its checks. So the 29 transfers are explained by inference.

| part of the change | verdict |
| --- | --- |
| A round replaces 4 keys instead of f | **Reverted.** The clients had given up long before the key rounds, and only f replacements beside f liars test the bound. Both key rounds with 13 seats passed all 50 checks, in about 4 minutes. |
| Conflicts are offered to a restarting validator every second instead of every 50 ms | **Reverted.** That probe exists to catch a vote just after a start. `kill`, `wipe`, `lie_and_kill`, `lie_and_lose_disk` and `lie_and_replace_holder` with 13 targets passed all 50 checks at 50 ms. |
| Other direct clients wait 20 times as long with 40 validators, and conflicts, abandonments and polls 5 times as long as before | **Accepted, as a smaller sample.** No check or timeout changed, each round still locks its own conflicts, and a count of zero still fails a run. Up to 13 validators, the only change is a pause of 0.1 s in the expiring owners. |

Those two runs had neither partitions nor the SDKs. All 17 rounds with 40 validators were not repeated after the reversal.

### The upgrade under load

The same model followed 0.5.0's upgrade steps 2 to 5 with SIGTERM, one process at a time. The network of 0.4.0 had 230,000 accounts, relays, two gateways,
two exporters and an indexer, with `checkpoint_interval_s = 30` and `archive_limit_bytes` of 60 MB. That release's `bench --network` offered 7,500 payments, 2,000 reads and 100 equivocations per second,
and with 7 validators also 100 direct payments. Data was on tmpfs, and other work shared the 22 cores, at a load average of 20 to 150.

| validators | steps under load | transfers | payment p99, ms | slowest payment, s | fewest payments in a second |
| --: | --- | --: | --: | --: | --: |
| 4 | All but the indexer's, which lacked a delegation and never ran | 995,823 | 58 | 0.27 | 7,045 |
| 7 | All but the second restart of the last validators, which outlasted the load | 895,296 | 319 | 0.69 | 6,501 |
| 7 | All | 1,236,550 | 163 | 0.79 | 5,739 |

Each audit passed with nothing unfinished, as did `bench check` on each history and `exporter verify` on both exports. No lock accepted a conflict.
**The slowest payment, 0.79 s, bounds the longest gap.** It includes the generator's own delays. A fourth run had an invalid workload file, and so no load.

In the last run, the indexer was unavailable for 12 s, of which 7 s converted about 500,000 transfers. Afterwards its counts equalled the validators' for 100 of 100 sampled accounts.
No step was wrong. The page lacked that outage and its disk space, and the wait between two validators. The systemd units of step 1 and the wallets of step 6 were not part of these runs.

### Repeat on the release build

A model that wrote none of the code repeated the checks on a release build of `50802413`, with that commit's checker and the stricter fee rule. The runs had TLS and `fdatasync` on tmpfs,
several hundred accounts, and 22 shared cores at a load average of 40 to 90. Each ran once. **No check found a violation.**

| run | validators | rounds | final HTTP transfers | result |
| --- | --- | --: | --: | --- |
| `--partitions --duration 60`, seed 3, with 4 key changes in a round | 40, 13 faulty | 17 | 11,072 | 50 of 50 |
| `--pruning --partitions --postgres-url`, seed 1 | 4 | 23 | 15,732 | 50 of 50, with 10,664 replies of the service |
| Seed 1 | 4 | | 7,399 | 50 of 50 |
| `checker/upgrade` from 0.4.0 | 4 | 20 | 11,283 | 50 of 50. The longest interval without a final transfer during the restarts was 0.30 s. |
| Seed 3 with 13 key changes, and about the direct calls from before finding 31 | 40, 13 faulty | 14 | | **The checker crashed** in `rotate_key`, before any check. It had used a whole core, which agrees with finding 31. |
| Seed 3 with the corrected checker of the review above: `kill` and both key rounds with 13 seats, with the SDKs | 40, 13 faulty | 3 | 4,892 | 50 of 50 |

The crash was the checker's: a certificate file includes key changes, and an SDK driver's reply exceeded the 64 KiB that `asyncio` permits for a line. No earlier run had both 13 key changes and the SDKs.
The limit is now 1 MiB.

The examples of 0.4.0's pages and the script of requests and refunds gave the same results as above.
From a clean clone, `cargo install --git`, `demo`, the README's payment and the commands of both SDKs' READMEs ran as written. A repeated order returned the same transfer in each SDK.
