# A flipped bit in a journal aborted the indexer

**Found by** a model that reviewed the fixes of the history: 1 of 844 starts with a damaged file ended with SIGABRT.

**Cause.** That run did not record the bit. Setting the highest bit of a commit's sequence number gave the same abort, in either database.
No checksum covers that number. By the database's code, another raised bit lets an old value of a key override newer ones.
A damaged length in a table's list of contents was the first guess, but the database bounds that.

**Fix.** The check of the journals requires ascending sequence numbers below 2^63. Otherwise it refuses the log, or rebuilds the indexes.

**Test.** `damaged_sequence_number_of_a_commit_is_refused`.

**Cost.** One comparison for each commit at the start.
