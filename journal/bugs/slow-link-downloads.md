# State sync, recovery and exports never finished on a slow link

**Found by** three models, which tested storage and the core, and replayed other systems' incidents. Only record fetches followed what the link
delivers. The results are single runs of the original reproductions, on three shared cores, with an optimized development build.

| how it showed | cause | fix | after |
| --- | --- | --- | --- |
| With 40 validators at 2 Mbit/s, no chunk of a checkpoint arrived | Every peer sent one at once, so each took over 60 s | The download has a window, and hedges as record fetches do. A peer that needs the checkpoint is listed without ids | 2.6 MB in 22 s, with 5.5 MB received |
| With 19 validators and pages of 1 MB, no report arrived | The same | Pages and id lists have a window each. A page that names a missing checkpoint is not requested again during the download | Active after 129 s, in two rounds |
| A recovery used 2% of the link for records | The validator restarted each report after 9 s. The relay listed all ids again whenever catch-up had not advanced for 1 s | While responses arrive, the relay sends a keepalive for each report whose signer has not failed, and waits up to 60 s for catch-up | 8.5 MB of records in 76 s |
| A download that outlasted two checkpoints was discarded | Peers deleted the file, and after four checkpoints forgot which records it covers | A peer keeps one deleted file open while it is requested, and remembers what 48 checkpoints cover | Current after 113 s |
| `checkpoint export` failed at 4 Mbit/s | Each of eight chunks had 5 s | The 5 s apply to a lack of progress. Each chunk goes to the holder that should deliver it first | 3 of 3 exports |

**A failed attempt.** Pages and id lists first shared one window. Sixteen short lists opened it, and the sixteen pages of the next round all timed out.
For the same reason, a page of less than half the largest size does not enlarge the window.

## Tests

- `download_uses_most_of_a_slow_link_and_its_sources_count_as_active`
- `recovery_completes_although_the_report_pages_together_take_over_a_minute`
- `recovery_completes_although_the_id_lists_together_outlast_the_timeout_of_a_report`
- `download_that_outlasts_many_checkpoints_suffices_while_peers_have_the_later_records`
- `chunk_that_keeps_arriving_outlasts_the_request_timeout`

## Cost

By calculation; fast links were not timed. No encoding changes.

- Each window starts at two, so a download or a recovery takes a few more round trips.
- Liars that send slowly can hold a window of two for 4 s, one of three for 6 s, and so on. Each can delay an export by 60 s instead of 5.
- A validator may keep one more checkpoint on its disk, which it gives up when it needs the space.

## Still open

If the peers' archives reach back less far than a download takes, each download needs another, and the validator advances without becoming current. Holding the records
would let any peer override `archive_limit_bytes`. The expected failure is `known_issue_validator_stays_behind_if_archive_limits_hold_less_than_a_download`.
A restart and another peer's requests also ended a download, which [was fixed later](restart-discards-a-download.md).

### A failed attempt: holding the records

Validators kept the records after each checkpoint from which a connection had fetched, until it listed records with a newer one or disconnected. The hold ended
after 48 checkpoints or on a nearly full volume. That passed the test above, and was reverted after a model reviewed it:

- An exporter's connection stays open and never lists records, so plain use gave 16 MB of archives at a limit of 8 MB.
- On a volume of the runbook's size, the held records took the space of the next checkpoint before the volume counted as nearly full. Checkpoints stopped, so the 48
  never passed, and uncovered records filled the disks. Payments stopped in 2 of 2 runs, and again after a restart.
- One faulty validator caused the same with one `FetchChunk` to each peer, in 2 of 2 runs.

A hold helps only where it exceeds `archive_limit_bytes`, and a validator cannot tell a slow peer from a lying one. Buffering the records at the receiver was
rejected: its deferred set holds 10 MB, and they would share the slow link with the download.
