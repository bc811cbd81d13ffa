# Checkpoints stopped, and with them pruning and recoveries

## After a clock correction

**Found by** three models, which tested storage, history and stress. A checkpoint was due only if the newest one, or the validator's start, was
in an earlier interval. After clocks that were 20 hours ahead, none was due for 20 hours, and `checkpoint_overdue_seconds` stayed 0.

A checkpoint with a time after the current turn now needs a successor too, and the start time follows the clock backwards.

Tests: `checkpoint_from_clocks_that_were_ahead_gets_a_successor`, `validator_that_started_with_its_clock_ahead_signs_the_first_checkpoint`.

## After restores

**Found by** a model that tested the operator's tools. A backup has no checkpoint file, but its state names the checkpoint. After three host moves in
an idle network, the fourth validator's recovery waited for a checkpoint that nobody held.

The relay of an active validator now downloads a missing file. Certifying the same state again was not built: it would change when validators
sign. If all files are lost at once, the next payment brings a new checkpoint. The cost is one download after each restore.

Test: `validator_that_was_restored_without_checkpoint_files_downloads_the_newest`.

## While accounts are opened

**Found by** the model that built checkpoints, in a benchmark. A turn's length follows the account count, and a change ended the turn in progress.

A turn that a validator joins before its publishing time now keeps its length. One that it joins later does not, since it would rarely succeed
and would keep the validator from the next.

Test: `turn_keeps_its_length_when_accounts_are_opened_during_it`. Its first version passed without the fix, because turns of both lengths started together.

## With a short interval on a saturated CPU

**Found by** the process tests of pruning, which failed at a load average of 300 to 400 on 32 cores. With `checkpoint_interval_s = 1`, a turn lasts 500 ms, and the
computation is a series of jobs at the lowest priority. Beside 24 busy loops on three cores, 142 of 188 attempts had their cut when the turn ended them, and none succeeded.

An attempt that has its cut now continues to the end of an aligned group of 2^level turns. The level rises after f + 1 such timeouts, and falls with each certificate.
Validators need not agree on it, because a larger group ends together with every smaller one. Turns, cuts and signing rules are those of 0.3.0.

In two alternating pairs of that load (4 validators, 10,000 accounts, 15 s), the validators stored 4 and 0 checkpoints in all without the fix, and 13 and 15 with it.
Only the latter pruned the attacked slots. A third run with the fix stored 11, but did not prune those slots in time.

The cost is that a lying publisher can hold a group, which lasts at most 30 s. For that reason turns of the default length are never grouped.

Test: `computation_that_outlasts_a_short_turn_at_every_validator_is_certified`. Its first version, with ten steps in each turn, passed without the fix.

## Still open

| cause | expected failure |
| --- | --- |
| Each lying publisher costs a turn | `known_issue_lying_publishers_delay_a_checkpoint_beyond_its_interval` |
| A signer that the quorum needs is slower than every turn | `known_issue_required_signer_that_is_slower_than_a_turn_stops_checkpoints` |
| More than f clocks are wrong | `known_issue_more_than_f_wrong_clocks_stop_checkpoints` |

Validators pick one cut from their clocks alone, and compute one at a time. None of the three loses data or stops payments.
Two fixes were built, and measured in virtual time with turns of 3 s. Each passed the first or second test, and neither was kept.

| attempt | result |
| --- | --- |
| Move to the next publisher if the cut has fewer transfers than the base | Two liars of seven that claimed one transfer too many still cost both turns. Such a cut looks like an honest one whose last record is in transit |
| After each f + 1 failed turns, double the group of turns, up to eight, through which an attempt continues and a signer keeps its signature | A needed signer with four or two steps in each turn gave a checkpoint in turn 11 or 12, instead of none in 64. One with a single step still gave none. After an outage of two relays, the first checkpoint took up to 7.4 turns instead of 0.4 |

The second only moves the limit, and would let each liar hold eight turns after an outage. A validator cannot tell a slow signer from an absent or lying one.
With f faulty validators, that signer is one fault more than the network tolerates. For the first, a liar can also give each half another valid cut, so any fixed order of
publishers needs f + 1 turns.

## Liars that imitate a slow link

Fixed since, by [probes of the link](imitated-slow-link.md).

**Found by** a model that checked the promises. Three liars of ten list a record first, and keep sending bytes without answering. The publisher's relay
asks a fourth peer after 12.8 s, so the cut lacks a transfer that the signers had, and an honest publisher's turn fails too.

| option | why it was not built |
| --- | --- |
| Count a source as sending only while the link delivers 2 Mbit/s | Liars can send 250 KB/s instead of 2. The reproduction would pass, and the attack would remain |
| Ask f + 1 peers within 10 s | A list does not say how large a record is. 14 copies of the largest take about 90 s at 2 Mbit/s, so all would time out |
| Give each further peer 500 ms, and close its connection to cancel the response | It would work, but would also end the pages and chunks in transit on an honest slow link |

A fetch with a size limit would solve it, and needs a new request. Payments continue meanwhile.
Expected failure: `known_issue_peers_that_list_a_record_first_and_imitate_a_slow_link_delay_it`.
