# A validator with a hung disk was ready

**Found by** a model that read the documents, and shown by one that checked clients' records.

**Symptom.** While `fdatasync` blocked, the validator answered no vote, logged nothing, and `/ready` was 200.

**Cause.** Readiness depended only on the phase, the free space and the catch-up.

**Fix.** The store and maintenance threads publish when their current disk work began. The state task fails `/ready`, logs an error and sets `disk_fault` once a commit has taken 5 s,
or a maintenance step 60 s.

**Not changed.** An intact validator stays ready while the network lacks a quorum. It does its job then: it votes, attests and reports, which the others need to return.
It opens no connection, so it cannot know about them, and its relay and gateway report the halt.

**Test.** `validator_is_not_ready_while_a_sync_hangs`, with a preloaded `fdatasync`.

**Cost.** Two uncontended locks for each commit.
