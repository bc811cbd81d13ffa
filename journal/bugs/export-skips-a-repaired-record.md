# An export lacked a record that its validator had repaired

It was a known issue of release 0.5.0.

**Symptom.** A validator could not read a record for 10 minutes, as while its relay was down. The exporter skipped it for good, although the relay repaired it later.

**Cause.** The last segment was the exporter's only state.

**Fix.** `records/_skipped` lists such a record before a segment passes it. The exporter requests it every 2 s, and writes a segment with only that record, and then an empty one at its cursor.
A kill between those two only exports records again. `exporter verify` lets the segment fill its discontinuity, and indexers read it like any other.

| rejected | why |
| --- | --- |
| Wait for the repair without a limit | A record that no peer has would keep all later ones out of the export. |
| Withhold the acknowledgment until the repair | That record would stop pruning, and fill the validator's disk. |
| Fetch it from another validator | An exporter's key has no delegation, and is known only to its own validator. |

**Test.** `record_that_is_repaired_late_is_exported_once`, which was an expected failure.

**Limit.** A record that the validator prunes before its repair stays missing.
