# A restart on a copied watermark forgets a report

**Found by** a model that reviewed [the fix for reports into deleted files](bug-report-into-deleted-files.md), on real processes. 0.3.0 does not have it, because it exits after the deletion.

**How it shows.** A running validator's directories are copied, with the watermark, and only the old data directory is deleted. It stops voting, reports to another's
recovery, and restarts on the copy, without that announcement. With one liar of four, both transfers of a slot were applied.

**Cause.** `check_reachability` permits a report while the watermark is reachable, because that file would force a recovery. The restart opens its copy instead.

**Open.** No fix was tried. A process cannot notice a copy, so it would have to refuse every report once its log is lost. Then f + 1 validators that lose their data
directories could not recover one after another. `/ready` and the runbook now say to delete a copied watermark.
`known_issue_restart_on_a_copied_watermark_forgets_a_report` shows it.
