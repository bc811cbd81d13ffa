# An indexer without its oldest journal forgot a gap

**Found by** the model that fixed [damaged manifests](indexer-manifest-damage.md).

**Symptom.** With that journal deleted after its records had expired, the indexer started without the gaps, the omissions or the filter that only the journal had. A real one
reported 10 missing credits after an export had supplied all 10.

**Cause.** The database deletes its oldest journal without recording that, so a start notices a loss only by a retained record. The small keyspaces reach
their tables only after 512 MB of journals. Before the first such flush, the missing identity reveals the loss, which is why the first reproduction failed.

**Fix.** No journal stays the only copy of that state. Both keyspaces are flushed at a start, after a comparison, after a commit that changes a gap, and before a
cursor that has passed a new omission is saved. An old value of any other key only repeats work. Recording the oldest journal's number was rejected: a kill
between the database's deletion and that record would make an intact store look damaged. Flushing after each rotation would leave the time until it is noticed.

The identity no longer reveals a loss, so three checks replace it. A database needs a journal, and journal 0 needs a commit. Each commit also writes a marker among the
segments, since a journal's last record may have none while an earlier payroll does. Records of earlier releases have no marker; a lost payroll among them gives 500.

**Tests.** `gap_survives_the_loss_of_the_oldest_journal`, its equivalents for an uncompared omission and the filter, and
`lost_journal_with_the_only_copy_of_an_earlier_payroll_is_refused`.

**Cost.** Up to four small tables for each of those flushes, during which commits wait. One more key for each commit, and one more sync for each step of the expiry.

## Slower gap fills

A model that reviewed the fix filled a gap from an export of about 260 small segments, on a shared machine. Four runs took 0.5 to 2.4 s before the fix and
5.9 to 26.9 s after it, about 11 times as long. The writes grew from 3.8 MB to 57 MB. That is 20 to 95 ms for each segment that changes a gap.

This cost stays. One flush for each pass would remove it, but after a kill in that pass a journal would be the only copy of the reduced counts. With its loss,
the indexer would report payments as missing that it has, which is this bug. Committing several segments together would be safe, and was not tried.
