# Silent sources delay an indexer, and an old store grows in memory

**Found by** a model that read the documents. Both stay open. Neither loses data or changes an answer.

## Silent sources

Each source that is asked for a record and stays silent adds one hedge delay. With 13 of 40 in consecutive turns, a record arrived after 2.75 s of virtual time.
The turns are shuffled at each start.

**Failed attempt.** Halving the delay with each hedge gave 0.63 s, but 15 honest sources were asked for the record instead of one. Faulty sources could then saturate the link.

**Test.** `known_issue_silent_sources_with_consecutive_turns_delay_a_record`.

## A store from before release 0.3.0

Its log pins block indexes: [8.6 MB after 10 million transfers](../history-export.md). fjall 3.1 reads an existing keyspace's options from a private catalog, and can neither
change them nor rename a keyspace. Copying the whole log to new keyspaces would work, and needs twice its disk space. That was not tried.

**Test.** `known_issue_log_of_release_0_2_pins_block_indexes_in_memory`.
