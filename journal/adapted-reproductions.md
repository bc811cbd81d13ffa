# Reproductions that no longer fitted the product

Each of these four reproduction scripts failed in its control too, for a reason in its set-up. An adapted copy keeps the trigger and the limits. Each copy shows its bug in 0.3.0 and not in 0.4.0,
and its control passes in both, in one run each.

| bug | why the original failed | adaptation |
| --- | --- | --- |
| [No pruning without a free block](bugs/full-disk-hangs-or-aborts-a-validator.md) | It has no consumer and no limit, so [nothing may be pruned](bugs/default-pruning-deletes-the-only-history.md) | An exporter in `history_keys`. An explicit limit passes in 0.4.0 too |
| [No reply during an installation](bugs/full-disk-hangs-or-aborts-a-validator.md) | It pays random bytes, which validators [now refuse](bugs/admission-bypasses.md) | Valid keys. The validator may postpone the installation, and must catch up once it has space |
| [A partial `checkpoint export`](bugs/output-files.md) | The same, and it waits for the first bytes of a file that now appears whole | Valid keys. The signal follows the first bytes of the temporary file |
| [A missing snapshot costs the archives](bugs/damage-costs-intact-archives.md) | The recovery uses the peers' records, and installs no checkpoint | It waits until the peers have pruned them |

A fifth script has [two devices sign 10 s apart](bugs/second-transfer-for-a-slot.md). Its set-up expected the second device to time out, and that device now gets `not_sent`, so no second
transfer is signed. A copy that accepts either, and requires that each order is paid once, passes. It was not run on 0.3.0.

A model that had written none of the copies compared each with its original, and found the same faults and limits.

## Release 0.6.0

The first three copies show their bugs in 0.5.0 and pass now, in one run each. A model that had not written them found the first two as strict, and proposed the third's form. The last two only passed, and had no reviewer.

| bug | why the original failed | adaptation |
| --- | --- | --- |
| A revoked slot blocks a restore | Its proxy waits for a revocation of kind 0 | It also accepts kind 4, which follows a suspension |
| Confirmed payments of the service stay blocked | The service now detects the recovered backup | The watermarks go back with the store |
| A reload of PostgreSQL loses confirmed commits | `cancelled` now needs a quorum, which the script has stopped | The crash follows the cancellation's 202 |
| Duplicate records block the catch-up; a quorum's lock gets no attempt | They read with the retired request 25 | Request 39 |
