# A restart on a copied watermark forgets a report

**Found by** a model that reviewed [the fix for reports into deleted files](report-into-deleted-files.md), on real processes. 0.3.0 does not have it, because it exits after the deletion.

**How it showed.** A running validator's directories were copied, with the watermark, and only the old data directory was deleted. It stopped voting, reported to another's
recovery, and restarted on the copy, without that announcement. With one liar of four, both transfers of a slot were applied.

**Cause.** `check_reachability` permitted a report while the watermark was reachable, because that file would force a recovery. The restart opened its copy instead.
Deleting only the old watermark, or moving only the archive directory, had the same flaw.

**Fix.** A validator that has stopped voting for a lost file signs no report either.

That alone would end the network if f + 1 running validators lost their data directories, because none could then recover from the others. A process cannot notice a copy, so it cannot tell
that case from this bug. Its operator can, and says so with the file `no-watermark-copy`. The validator removes that file once nothing is lost, so that it never covers a later loss.

**Rejected, by argument.**

| option | flaw |
| --- | --- |
| The watermark stores its own inode, and a copy counts as missing. | Moving the key directories of f + 1 stopped validators would end the network. |
| The start-up check learns every announcement from its attesters. | It needs a new message, and two restarted copies attest to each other. |

**Tests.** `validator_signs_no_report_that_a_restart_on_a_copied_watermark_would_forget`, `declaration_that_the_watermark_has_no_copy_permits_reports_during_one_loss`, and on real processes
`validators_whose_directories_are_deleted_recover_one_after_another`.

**Cost.** Each commit checks both paths: one more `open` and four `stat` calls. If more than f validators lose files while they run, their recoveries wait for the operators' declarations.
