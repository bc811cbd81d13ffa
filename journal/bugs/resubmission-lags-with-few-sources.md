# An indexer with few sources fell behind in its resubmission

It was a known issue of release 0.5.0.

**Symptom.** With fewer `sources` than a quorum and over 256 records/s, the backlog of unconfirmed records grew without a limit. The retention waited for checkpoints, and a record that only the indexer had could wait behind the others.

**Cause.** Only a source's list confirmed a record for free. So every record was submitted to the other validators, within a limit that protects them.

**Fix.** Such an indexer lists the other validators' record ids too, and submits only what no quorum lists. It starts shortly before its oldest unsettled record, and returns there at most once a minute while over 1,024 are unsettled.

| rejected | why |
| --- | --- |
| A higher limit | Validators verify each submitted record. |
| Read the senders' sequences | That costs an address for each transfer and validator, instead of an id for each record. |
| Follow those validators as sources that deliver nothing | Their lists would count toward completeness, and the operator has excluded them. |

**Test.** `lists_of_validators_outside_the_sources_settle_records`, in which no submission confirms anything. The test of a large backlog now empties the other archives, which would settle it.

On processes, 4 validators with 5,000 accounts made 1,500 payments/s for 21 s with `batch_delay_ms = 1`, and an indexer had one source and a retention of 3 s. Before, 7,280 of 12,656 records were overdue 4 s after the load.
With the fix, none of 9,380 were. That is one run each, of a release and a dev build, on 32 cores at a load of about 110.

**Cost.** One connection to each other validator, with four requests per second and 32 bytes for each record.
