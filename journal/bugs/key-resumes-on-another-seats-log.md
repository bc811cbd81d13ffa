# A key resumes on the log of another seat

**Found by** a model that tested release 0.5.0.

**Symptom.** A company with two seats exchanged the files `validator.key` between its hosts. `validator check` passed, both validators became active in incarnation 0,
and each accepted a transfer that conflicted with its own earlier vote. One slot got two certificates without a dishonest validator.

**Cause.** The log named its network, but neither it nor the watermark named a seat. The start-up check compares only positions, and passes if the other seat's log is as long.

**Fix.** The watermark names the log's owner, as a seat and a key version. `validator init` writes it, and so does the first commit of an active validator. Another seat is a defect
in `decide_start`: `check` fails, and `run` enters the standby. A recovery then starts from genesis in a new generation, so the log still returns if the keys are exchanged back.
It ignores the incarnation in that watermark, which belongs to the other seat's range.

| option | verdict |
| --- | --- |
| An entry in the log and in snapshots | A restored backup of another seat would have to be relabelled, and two formats change. |
| A file of its own beside the watermark | It cannot change in the same write as the watermark, at the end of a recovery. |
| **A field of the watermark** | Chosen. A log is intact only beside its own watermark. |
| Label older files when they open | A first start with the wrong key would label them for good, even if attestations then reveal it. |

**What is left.** Files of 0.5.0 and before have no evidence of their seat. An exchange in the same restart as the upgrade is noticed only through attestations, as before.

No check can do better. Let seats 1 and 2 each have voted once, at the same log position, for different transfers, and let the clients keep those votes. A log of 0.5.0 stores a lock without a signature or a seat,
and no peer has either vote. The run in which the keys are exchanged then gives seat 1 the same files and attestations as the run in which it has voted for the other transfer. A check must accept the second, and so accepts the first.
Only a recovery at every upgrade would fence the votes. That needs q other active validators, so an upgrade would stop with f down, and could not end if several seats restarted together.
The key file's change time shows an exchange only by chance: a mounted secret is new at each start.

**Tests.** `crates/validator/tests/validator/owner.rs`. The simulator now starts a validator on another seat's disks, and fails within 100 seeds without the check.

**Cost.** Nine bytes in a block that each commit writes anyway. The format version rises to 4, so release 0.5.0 refuses the files after one start.

## Other stores

| store | what identifies its owner |
| --- | --- |
| A relay's cursors | Chain hashes of the own validator's archive |
| A backup, checkpoints, evidence | Any seat may use them: a restore always recovers, and the others are signed |
| An export, an indexer's store | The network id, and a store id that the validator binds to a key |
| The webhook outbox | The network id |
| A wallet's store, the wallet service's store | The network id and the keys |
