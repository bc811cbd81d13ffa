# The duration of an indexer's 404 showed whether a transfer exists

**Found by** the indexer's author, by reading.

**Symptom.** A stranger's lookup of a stored id took 423 µs, and that of an unknown one 355 µs: medians of 300 interleaved requests each, on loopback.

**Cause.** Only a stored id leads to a read of the log and of the credits.

**Fix.** A refusal for an `account` is sent 20 ms after its lookup began. The medians were then 21,821 and 21,826 µs.
Equal reads for both cases were rejected, because a hit and a miss in one table already differ.

**Test.** `hidden_and_unknown_ids_have_the_same_minimum_response_time`.

**Cost.** Those 20 ms.

## Open: a lookup of over 20 ms

**Reproduction.** A devnet's indexer had 41,000 payments and `buffered_payments = 1000`. After its restart, `strace` delayed each `pread64`
by 50 ms, and 20 strangers asked for a stored and an unknown id. The size of a transfer does not matter, because a lookup reads one chunk:
without the delay, the medians were 22.4 ms for a transfer of 4,096 outputs and 22.3 ms for an unknown id.

| version | stored id, median | unknown id, median | why it was rejected |
| --- | --- | --- | --- |
| Unchanged | 78 ms | 23 ms | |
| A 404 at 20 ms, even if the lookup is still running | 23 ms | 23 ms | A recipient got a 404 for its own payment. |
| An unknown id reads the log and the credits at a position derived from its salted hash | 78 ms | 52 ms | The distributions overlap, but the `ids` table reads the disk for an unknown id and not for a buffered one. A stranger whose credits block was cached measured 102 ms for its first unknown id and 23 ms for a buffered one. |

A complete fix probably needs an index by account and id, in which a stranger's lookup always misses. That is a new store format with one more entry
for each debit and credit, and was not attempted.

**Test.** `known_issue_reads_of_a_refused_lookup_depend_on_whether_the_id_exists` compares the bytes read, not the durations.
