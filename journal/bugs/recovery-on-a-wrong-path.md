# Two recoveries on a wrong path cannot be undone (open)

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

## Prevention is incomplete

Each directory could record the paths of the others. Neither use of that record was built:

| use | flaw |
| --- | --- |
| Start no recovery while the recorded paths hold the intact log | An unmounted volume has the recorded path, and looks like a new disk. A start with all paths wrong finds no record. |
| Leave a long standby on the recorded paths | The operator believes that the wrong directory is unused. If f + 1 delete it, the network ends. A mount also hides it. |
