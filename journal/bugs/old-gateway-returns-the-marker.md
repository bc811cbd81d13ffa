# A gateway of 0.3.0 returned the marker of a withheld account as its state

**Found by** a model that reviewed [partial reads](withheld-account-fails-reads.md), in a network of two releases.

**How it showed.** While a client read the address of 32 bytes `ff`, about a third of the reads of a withheld account returned the balance 0 with status 200.

**Cause.** That address, in the last position, makes a batch partial, and an old gateway batches whatever its clients ask for.

**Fix.** A response with a marker omits the last address. An old gateway accepts only one state for each address, so it discards the response.
A new request was rejected, because a validator of 0.3.0 could not decode it. Signed reads are not batched, so only their own client selects a partial one.

**Test.** `partial_read_withholds_only_the_inherited_account`.

**Cost.** The old gateway takes such a response for a forgery, and verifies that validator's next 24 votes one by one. It still fails every batch of reads that
names an account which more than f validators withhold, so gateways should be upgraded first.

[Explicit messages](../explicit-messages.md) replace the special request values of this entry.
