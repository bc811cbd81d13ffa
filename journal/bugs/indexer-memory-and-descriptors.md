# Clients could exhaust an indexer's memory and descriptors

A model that reviewed the servers found both.

One payment woke every long poll of its account. Each built its page at once, and a page counted against the memory budget only when its handler returned.
At most 32 results can now be between the store and their handlers, for every route. That also leaves blocking threads for commits. With 8,000 polls for 1,000 entries,
whose clients read nothing, the peak was 3,283 MB in release 0.3.0 and 720 MB afterwards (one run each, on 3 cores, the latter in the development profile).
Test: `results_that_no_handler_has_taken_are_limited`.

Each database could cache 900 open files, and clients could take all but 320 descriptors. The caches now have a sixteenth of the open file limit each, and clients get four
such shares fewer. No store with that many tables was built, so `EMFILE` itself was not observed. Test: `idle_connections_leave_an_indexer_and_a_relay_their_descriptors`, which checks the free descriptors.

Cost: with an open file limit of 1,024 and 4 validators, an indexer admits 440 clients instead of 704. Below a limit of 14,400, a large store reopens tables more often.
