# Liars that imitated a slow link stopped checkpoints

**Found by** a model that checked the promises. Each copy of a record in transit multiplied the next hedge delay by eight, to protect
[slow links](../slow-catch-up.md). Three liars that listed a record first and kept sending bytes delayed it by 12.8 s, and a publisher has 10 s for its cut. No checkpoint meant no pruning.

## Options

The liars control every byte that the relay sees, so only a response from an honest peer tells the two cases apart. Among f + 1 peers, that response must be small.

| option | verdict |
| --- | --- |
| A fetch with a size limit | Liars can be senders too, and use a record above the limit |
| Fetch a record in ranges | Complete, but a peer would encode a whole record for each range, and the relay would hold partial copies |
| Choose the next peer at random | Liars can repeat the trial with each record |
| Probe with `ReadUnsigned`, which 0.4.0 serves | An unknown account takes 32 bytes to request and 10 to return, so it measures the wrong direction |
| Probe with `ListRecords` | A short archive gives a short response |
| **Probe with a new request for padding** | Chosen. It works for any record size, and its failure leaves the earlier rule in force |

A peer whose queue has been blocked for 2 s is asked for 8, 32 and 128 KiB. If each arrives within 750 ms, it hedges for 5 s as if no peer were sending.
All such peers are probed at once, so their successes show that the link has capacity for all of their copies. Each also serves a record after 4 s, because liars could
otherwise postpone its hedge by requesting that record in turn.

A validator of 0.4.0 closes the connection on the request. That costs one reconnection per peer in 10 minutes, and only while a record is blocked for 2 s.

## Results

Single runs, in virtual time except for the real validators. The delay counts from when the honest peers list the record.

| | before | first parameters | chosen |
| --- | --: | --: | --: |
| 3 liars of 10 | over 10 s | 0.1 s | 0.9 s |
| 13 liars of 40, a record of 1.6 MB, 100 Mbit/s | over 10 s | 1.0 s | 2.0 s |
| 10 real validators, three of them behind a proxy at 4 KB/s | 11.4 s | | 0.6 s |
| No liar, 2 Mbit/s: that record, 4 validators | 18.5 s | 18.9 s | 18.5 s |
| The same, 40 validators | 20.1 s | 25.3 s | 21.8 s |
| The same, a backlog of 800 records, 13 validators | 17.8 s | 29.6 s | 19.4 s |

The first parameters probed after 1 s, and again 4 s after a failure. On a slow link almost every chunk then caused probes, and the first two sizes passed. They are now 2 s, and 30 to 120 s.

With real peers at 30 KB/s each, a new relay caught up from validators of 0.4.0 in 2.6 s, against 2.8 s for the old relay, and reconnected once to six of nine.

## Tests

- `peers_that_list_a_record_first_and_imitate_a_slow_link_do_not_delay_it_past_a_cut`
- `peers_that_imitate_a_slow_link_do_not_delay_the_largest_record_past_a_cut_at_100_mbit`
- `peers_that_close_the_connection_on_a_probe_get_one_and_still_serve_records`

## Limits

By calculation, 39 concurrent probes of 128 KiB need about 60 Mbit/s to pass; the peak's records alone take 40. Liars that really saturate a link make it slow.
The last chunks of a checkpoint download still follow the factor of eight, which delays only that validator's state sync.
