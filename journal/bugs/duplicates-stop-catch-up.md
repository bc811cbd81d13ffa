# Five seconds of valid payments stopped every relay's catch-up

**Found by** a model that stressed the network. A sender gave each validator another certificate of a batch first, so each archived the rest
under its own record id. A payment that one validator then missed was not applied after 60 s.

## Causes and fixes

- The follower limited a source of duplicates to 128 KiB/s, as if only a liar could have them. All honest sources were limited at once, and the
  missing record waited behind the duplicates. Now a source is limited only by what it has served beyond the source with the (f + 1)-th most,
  so at most f are. The indexer shares this code. The payment was then applied at once.
- Found by reading: reaching the limit also starts a search of the whole own archive, once that exceeds the relay's id window, and the search paused
  the peer until it ended. The same sender would pause all peers. The pause now ends after 1 s.

**Tests:** `duplicates_at_every_honest_peer_are_not_rate_limited`, `long_search_of_the_own_archive_does_not_stop_catch_up`.

## Cost

A relay downloads such a sender's records once from each peer, now at the speed of its link. Liars may serve as many duplicates as an honest peer has.
Fetching a record's slots first would save those bytes. It was not built, because it needs a request that release 0.3.0 cannot decode.
