# Broken promises that have no fix with n = 3f + 1

**Found by** a model that checked a record of clients' requests, on real processes, and by reading. Another model checked each argument below.
`crates/validator/tests/validator/known_issues.rs` has an expected failure for each case.

Divide the validators other than v into X, Y and L, of f each. Each argument gives two runs that look the same, of which one requires a vote or
progress.

| case | the run that breaks the promise | the run that looks the same |
| --- | --- | --- |
| A rollback of a whole machine, a second `init`, or a duplicate | v, X and the liars L certify A. A copy of v from before that vote starts, while X is slow. v, Y and L certify B. | v never voted, X has crashed, and L is honest. An honest B needs v. |
| A second vote after a lost disk | Only the sender saw v's vote for A. v recovers, and votes for B. | v never voted, and f others crash after its recovery. |
| One of two conflicting transfers is certified | q validators see A before B. | B does not exist, and the other f have crashed. |
| An equivocator's final transfer is not applied | v, X and L certified A, and L falls silent. Or v loses the only copy of the certificate: X and L show A, and Y shows B. | L never voted. Or v, Y and a lying L certified B, so v must not vote for A. |
| f faulty validators block a recovery | L has crashed, and v has the reports of X and Y only. | L is slow and honest, and certified A with v and a lying X. v must not vote. |

The last case has f + 1 faults if a lost disk counts as one. With more than f lost disks, fewer than q can report. Any rule that lets them
vote again fails in the same way. With more than f stopped, a restarted validator lacks the q − 1 attestations that may reveal a rollback, and waits for them.

**What the arguments leave open.**

- They assume that nothing outside the machine remembers its votes. A remote signer or a hardware counter would, and is not built.
- A marker that `init` has run would be lost with the same disk as the watermark, and a key's backup precedes it.
- A recovery at every start would be safe. But f silent validators would block each restart, and f + 1 restarts would end the network.
- Quorums of 41 validators share 15 members, and those of 42 share 16, with f = 13 in both. So they tolerate one and two forgetful machines beside 13 liars.
- More than f validators can also need a recovery while all their logs exist: after duplicates or deleted watermarks. Their logs may
  lack votes of another process with the key, and nothing shows whether they do.
