# Disputed transfers of restricted clients delayed their batch, and the next ones

**Found** by a model that read the driver, after equivocations through gateways had raised the honest p50 in one run.

**Cause.** A client can have up to f validators refuse its transfer, with a conflicting lock or a predecessor that only they lack. Once such transfers were over an eighth of a batch, the accepted payments waited for all votes or
the hedge delay, and for a backoff. The batch also counted as queued until the dispute ended, which lengthened the batching interval. Restricted clients may send 4,000 transfers/s and more, so that was easy at low rates.

**Fix.** A batch's first record leaves once nearly all of its other transfers are accepted. After that record, restricted transfers do not make it count as queued. Liars gain at most one further record per batch.

**Test.** `crates/driver/tests/driver/restricted.rs` has 40 validators, a round trip of 2 ms, and one restricted transfer for each payment. Seven validators refuse those. This is the slowest payment, in virtual milliseconds:

| refusal | silent validators | before | only the record's rule | only the interval's | both, or no refusal |
| --- | --: | --: | --: | --: | --: |
| Conflict | 0 | 9 | 7 | 9 | 7 |
| Conflict | 10 | 13 | 7 | 13 | 7 |
| Sequence gap | 0 | 9 | 7 | 9 | 7 |
| Sequence gap | 10 | 70 | 32 | 50 | 7 |

**Running processes showed no gain.** With 7 validators on 8 cores, 1,000,000 accounts, 20,000 payments/s and 5,000 equivocations/s, the mean was 12.9 and 13.8 ms without the record's rule, and 11.2 and 14.1 with it.
No validator was silent there, and a round trip took about 4 ms.

**Open.** A client that is not yet restricted, or that keeps reconnecting, can still cause the delay.
