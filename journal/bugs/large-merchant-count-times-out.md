# A large merchant's queries timed out on the count of its credits

**Symptom.** A model that tested release 0.5.0 searched an account with 30 million credits. The command failed after 5 s at an idle indexer.

**Cause.** Counting read every index entry, at 1.6 million per second under the client's rate, and its cache did not outlast a restart.

**Fix.** An index file's footer has the rank of each fence, so a count is the difference of two ranks in each file. A count for each account would not serve a file that has partly expired.

**Test.** `one_request_counts_more_credits_than_its_rate_could_read`, and the ranks in `file_and_memory_return_every_range_and_a_damaged_page_is_an_error`.

**Cost.** With 16 million credits and 4 validators on 4 shared cores, `wallet search` took 0.1 s, and `wallet totals` after a restart under 0.05 s, as with 400,000 credits (one run each).
Up to 512 KiB more for each index file, on disk and in memory. Files of release 0.5.0 are counted as before until a merge or a rebuild replaces them.
