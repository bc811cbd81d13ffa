# A slow voter gave a false `account_locked`

**Found by** a model that tested release 0.5.0. It was a known issue.

**Symptom.** A key had signed two transfers, and three of four validators had locked the first. With one of those 0.7 s slow at the only reachable gateway, `wallet restore` exited with 15 and stored that verdict. The transfer then became final.

**Cause.** The stream protocol carries no count of locks. The wallet saw two transfers and n locks, and so submitted both. A gateway refuses a transfer for a proven equivocation while a vote is overdue.

**Fix.** A gateway's slot report omits the second transfer once a quorum has locked the first. Two transfers and n locks then mean that neither can get a quorum, and with fewer locks the wallet already waited.

**Left.** If every reachable gateway lies, the verdict can still be false. Excluding that needs the transfer id in each validator's signed slot state.

**Test.** `slot_query_shows_no_conflict_if_a_quorum_has_locked_one_transfer`. **Cost:** such a report no longer shows the equivocation.
