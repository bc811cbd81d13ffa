# A validator signed a report into deleted files, and a slot got two certificates

**Found by** a model that reviewed [the check for vanished files](votes-into-deleted-files.md), on real processes.

**How it showed.** A running validator's directory, with its watermark, was moved to another volume. It stopped voting, but still reported to another's recovery.
Restarted on the moved files, it had forgotten that announcement, so its vote joined a fenced one. With one liar of four, both transfers of a slot were applied.

**Cause.** Reports were allowed because the reporter's own recovery would learn the announcement again. Only a watermark that is ahead of the log forces that recovery.

**Fix.** After each commit, and once a second, the store checks that the path of the watermark, or else that of the log segment, names the open file. A report is signed
after its commit, and only if that check passed. Link counts would miss a directory that is renamed and replaced by a copy. Refusing every report after a loss was rejected: deleting the
watermark at f + 1 running validators would then end the network.

**Also looked at.** Votes and checkpoint signatures stop within about two seconds of such a move. Those from between the copy and then are a
[rollback of the whole machine](limits-of-the-fault-model.md), because no process can notice that its files are being copied.

**Tests.** `directory_is_reachable_only_at_its_path` and `validator_signs_no_report_after_a_copy_replaces_its_log_or_its_watermark`.

**Cost.** One `open` and four `stat` calls for each commit. More than f running validators that lose both files can no longer recover one after another.

**Later.** One reachable file [was not enough](copied-watermark-forgets-a-report.md).
