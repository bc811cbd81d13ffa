# A damaged count hangs the opening of a wallet

**Found by** the fuzz target `wallet`, in CI: a timeout after 120 s. The input `27 27 78 78 25` repeats it. No release has this code.

**Cause.** The wallet announced a read of every detached payment before it read one. With a damaged count of 628,652,071, that loop ran for minutes instead of
reporting a corrupt store. The refunds of other devices had the same loop.

**Fix.** `StagedValues::read_list` reads both lists, and starts with the last entry. A count without its entry is an error at once.

**Test.** The target's seeds give every kind of record a huge count, and `seeds_satisfy_their_targets` runs them.

**Cost.** A store that fetches in batches needs one more fetch for a list that is not empty.

**Wrong guess.** The bound on a message's work was new, and was suspected first. The failure did not repeat in 5 s with the same seed, because the number of executions depends on the
machine. 150 s found it. The output of a failed step was also far from the end of CI's output, so the summary now repeats it.
