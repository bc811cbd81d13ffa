# A silent name server or a stalled log reader stopped payments

## Name lookups

**Found by** a model that stressed the transport. With the first of two name servers silent, no link to a restarted validator returned.

glibc asks the second server after 5 s, and the lookup ran inside the handshake timeout, which is also 5 s. It now has 30 s of its own, before
that timeout starts. A gateway's exit no longer waits for a lookup. Keeping a link's last addresses was not built: a reconnection takes 5 s longer, and succeeds.

Test: `name_lookup_does_not_count_against_the_handshake_timeout`.

## Logs

**Found by** a model that replayed other systems' incidents. With the pipe of standard error full, a validator stopped voting at its next log line, and ignored SIGTERM.

Every server wrote its log lines synchronously, also from the state machine. A thread now writes them from a bounded queue. A caller waits up to
250 ms for its line, and not at all while the reader is stalled. The panic hook aborts after 5 s if its message cannot be printed, and since a review, so does the exit after an error.

The non-blocking writer of `tracing-appender` was rejected: it needs a flush, and a validator logs the cause of a failed sync just before it aborts.

Test: `stalled_log_reader_does_not_block_the_process`.

## Cost

A thread hand-off for each log line. Lines beyond 1,024 are lost while the reader is stalled.
