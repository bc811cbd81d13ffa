# A comparison with a checkpoint stopped all indexing

**Found by** a model that tested release 0.5.0 with 40 million accounts. A comparison of 80 million payments took 6 minutes, and nothing was indexed for the last 156 s.

**Cause.** One thread searched all rows for each address, at about 25 cache misses. It then took the writer's lock for every record that had arrived meanwhile, and for a lookup of every account's gap.

**Fix.** A table of address prefixes leaves about two rows for each search, and the records are read in parallel. The count repeats without the lock for as long as it gains on the commits.
The accounts without a gap are excluded before the lock too, because a commit cannot give them one.

The table has three alternating runs of a test build on 8 reserved cores, at a machine load of about 70. The store had 8 million accounts and 2 million transfers, and got another million during the first 5 s.

| | comparison, s | longest wait of a commit, s |
| --- | --- | --- |
| Before | 31.0, 33.3, 33.9 | 12.2, 14.0, 13.4 |
| After | 7.1, 6.5, 7.5 | 1.2, 1.1, 1.2 |

The three changes were not timed separately, nor with 40 million accounts.

**Tests.** `commits_during_a_comparison_count_once` and `index_finds_exactly_the_rows` check the result. No test checks the time.

**Cost.** 2 bytes for each account, and 8 for each with a gap.

**Limit.** Commits still wait while the gaps are written, which grows with the accounts that miss something.
