# The duration of an indexer's 404 showed whether a transfer exists

**Found by** the indexer's author, by reading.

**Symptom.** A stranger's lookup of a stored id took 423 µs, and that of an unknown one 355 µs: medians of 300 interleaved requests each, on loopback.

**Cause.** Only a stored id leads to a read of the log and of the credits.

**Fix.** A refusal for an `account` is sent 20 ms after its lookup began. The medians were then 21,821 and 21,826 µs.
Equal reads for both cases were rejected, because a hit and a miss in one table already differ.

**Test.** `hidden_and_unknown_ids_have_the_same_minimum_response_time`.

**Cost.** Those 20 ms. A lookup that takes longer, as on a stalled disk, is not hidden.
