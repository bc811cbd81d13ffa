# A transfer for a cancelled slot gave a format error

**Found by** a model that tested release 0.5.0. `Client.submit_transfer` raised `FormatError` instead of `SupersededError`, so the caller lost the proof that its transfer is never paid.

**Cause.** The SDKs compare transfer ids, and the function for ids refused a cancellation. **Fix.** It accepts one. Test: `test_cancelled_slot_supersedes_a_transfer`. It has no cost.
