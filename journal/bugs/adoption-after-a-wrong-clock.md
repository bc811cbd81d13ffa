# An adoption with a clock in the future blocked every later one

It was a known issue of release 0.5.0. Validators take the adoption with the later time, so they refused the next one, and pruning waited.

**Fix.** An adoption takes a later time than the store's own id and the one in the watermark beside the key. Test: `adoption_replaces_one_whose_clock_was_ahead`.

**Limit.** Another host that has neither still needs the validator's `history-store.KEY` deleted.
