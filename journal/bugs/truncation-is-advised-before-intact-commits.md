# An indexer advised a truncation that would cut intact commits

**Found by** a model that tested release 0.5.0. It was a known issue.

**Symptom.** In a log without its watermark, damage that covered two commits looked like a torn last one.

**Cause.** The search for a later commit tried only the checksum seed of the next.

**Fix.** It also tries a block that ends with the file against the next 16,384 seeds. Trying them for every offset would take hours for a large remainder.

**Test.** `intact_frame_after_several_zeroed_ones_is_found`.

**Cost.** None at an ordinary start. If the damage reaches the end of the file, nothing shows how many commits it covers.
