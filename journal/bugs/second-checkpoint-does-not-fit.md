# A full disk has room for one checkpoint, and can need two

**Found by** a model that reviewed the fix for disks that fill without checkpoints. With 40,000 accounts and a `min_free_bytes` of 1 MiB, all relays stopped
before the second checkpoint, and all volumes filled. After the relays' return, one checkpoint and one payment followed, and all validators stayed full.

**Cause.** The reserve counts one checkpoint, because a new file normally replaces an old one.

**Fix.** While the state has fewer than two checkpoints, both thresholds count a second one, less the bytes that the next checkpoint lets pruning free.
Without that deduction, storing the first checkpoint would stop the catch-up that the second one needs.

**Test.** `network_that_fills_all_disks_before_its_second_checkpoint_resumes_with_its_relays`. Its records fill 420,000 free bytes. The expected failure had
started with 250,000, which is less than two checkpoints need under any threshold.

**Cost.** Before its second checkpoint, a validator stops voting up to one checkpoint's size earlier.
