# A slow reader alternated between indexers, and repeated its backlog without end

**Symptom.** A model that tested release 0.5.0 let a slow webhook endpoint read 409,600 old credits from two healthy indexers. It got the first 278,000 again and again.

**Cause.** An indexer closes a stream that nobody reads. The reader took that for a failure, and the next indexer started from the cursor's time, which is 0 within a backlog.

**Fix.** A stream that has made progress continues at its indexer. The reader also keeps each indexer's last cursor, and uses it on a return unless the time has advanced. Letting the indexer take the later of
position and time would be simpler, but a wrong time could then skip payments at the cursor's own indexer.

**Test.** `ended_stream_continues_at_its_indexer_and_a_return_uses_its_own_cursor`.

**Cost.** An indexer that becomes silent during a stream is left after one more connection timeout, which is 5 s in Rust.
