# Entry pages block a recovery

A review of [lock votes](../typed-entries.md) found two ways to keep a validator from recovering.

## A page took longer than the relay's timeout

**Cause.** A reporter reads and hashes each lock that it signs, but only the response counted towards a page's limit. One page therefore covered up to 4,096 locks of any size, and the relay
gave up after 3 s, each time. It needed no faulty validator.

**Fix.** A page also ends once it has read 1 MiB, like a page of locks.

Four real validators shared 4 cores of a busy machine. Each open slot had two transfers, with two votes each, and its own account. The new code is a development build, and 0.4.0 a release build.

| open slots | outputs | payers | 0.4.0 | before the fix | after it |
| ---: | ---: | ---: | --- | --- | --- |
| 4,000 | 4,096 | 0 | 32 s | Not active 75 s after the last lock, in 2 of 2 runs | 96 s |
| 2,000 | 4,096 | 0 | | 35 s, and once not active 75 s after the last lock | 43 and 86 s |
| 2,000 | 2 | 0 | | 0.4 s, twice | |
| 20,000 | 2 | 200 | 0.8, 1.3 and 1.3 s | | 2.0 to 2.9 s in 6 runs |
| 0 | | 200 | 0.7, 0.8 and 1.4 s | | 0.4 to 0.8 s in 6 runs |

The second transfer of an abstention is sent and stored again for its lock votes, because memory has a fingerprint only of the first.

## A faulty reporter filled the disk

**Cause.** A lock vote with a higher incarnation replaces its signer's earlier one, but the replaced transfer stays in the lock archive, which only an active validator compacts. A faulty reporter could add
430 KB for each vote, without end and with one account. A validator with a full disk rejects report pages. With seven validators on simulated disks, one such reporter used up 20 MiB of free space.

| option | result |
| --- | --- |
| Compact during a recovery | Not tried. A log that returns needs its lock archive. |
| Ignore votes above the signer's announced incarnation | A report page can raise that too. |
| Limit the replacements for each signer | Faulty reporters could use up an honest signer's limit with its older votes. |
| **Limit the copies for each reporter, slot and signer, and then refuse the page** | Chosen. A refused page equals a delayed one, so the model's rules stay. |

The limit is 3, and outlasts a restart of the report. f faulty reporters can add 3f² transfers under their own votes for each slot of theirs, in each attempt.

**A wrong guess.** A page of 6 MB with 86,016 lock votes takes the state machine only 0.17 s of CPU time, so the number of votes has no limit of its own.
