# Two recoveries on a wrong path cannot be undone

**Found by** models that tested [missing files](../missing-files.md) and [returning logs](../returning-log.md). In both cases, no rule can let the old log resume.

## More than f operators correct a path together

**Symptom.** Each validator has completed a recovery in a wrong directory. On the right ones, all wait in standby, and payments stop until they return to the wrong ones.

**Cause.** The old logs lack every vote since those recoveries, and fewer than q validators are left to report them. These are [more than f lost disks](limits-of-the-fault-model.md).

**Attempt.** In the model, a log resumes although the watermark names another. That gives two certificates in 19 steps: the validator votes for A after its recovery, and for B on the old log.

```console
quorumpay-model --without watermark-names-log --misplacements 1 --losses 0
```

**Expected failure.** `known_issue_more_than_f_operators_correct_a_path_after_a_recovery_in_the_wrong_directory`.

## A wrong `key` path

**Symptom.** The validator starts with a copy of its key in a directory without the watermark, and announces a multiple of 1,000. With the right path, its log needs a recovery too.

**Cause.** The others' attestations are the same as after a replacement host has recovered and voted. In that run, the old log must not vote in the announced incarnation, and its own is fenced.

**Attempt.** The start-up check accepted an announcement that starts a range, and resumed in it. The expected failure then passed, and `own_announcements_do_not_hide_a_replacement_host_that_has_voted` failed.
The model finds two certificates with `--without record-only-own-range --misplacements 1 --switches 2 --losses 0`.

**Expected failure.** `known_issue_log_does_not_return_after_a_wrong_key_path`.

## Prevention

A model that tested release 0.5.0 showed both cases again, as stopped networks. We had rejected a record of the paths because it is incomplete, but it covers the likeliest mistake.

Each start now writes its three directories to `last-paths`, in the key directory and in the data directory. A validator with unusable files starts no recovery while the recorded paths differ
and are intact. A lost disk has no intact files, so it still recovers by itself.

**Test.** `wrong_path_starts_no_recovery_while_the_last_paths_are_intact`.

**Cost.** A start on other paths writes two small files. One that enters the standby also reads the log at the recorded paths.

**What is left.** An unmounted volume has the recorded path, and looks like a new disk. A start with both the key and the data directory wrong finds no record. The expected failures above remain for those.

Leaving a long standby on the recorded paths was rejected: the operator believes that the wrong directory is unused, and if f + 1 delete it, the network ends.
