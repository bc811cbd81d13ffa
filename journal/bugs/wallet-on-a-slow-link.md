# A payroll or a restore never finished on a slow link

**Found by** a model that tested the wallet through a rate-limited proxy.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| With 40 validators, a payroll could not start at 256 kbit/s. | Only a slot report had time for its download. | A signed read has time for its addresses at every validator. | `large_signed_read_is_requested_once` |
| `restore` imported nothing at 2 Mbit/s. | 32 downloads shared the link, each with 15 s in all. | The timeout restarts while the client's responses together arrive at 32 kbit/s. | `response_that_keeps_arriving_outlasts_the_timeout` |
| A payroll with `--direct` got no certificate in 90 s. | Its batch expired after 10 s and was uploaded again, and state queries gave up on its download after 5 s. | A direct client's batch lives for its upload time too. A direct state query waits 60 s for connected validators that a quorum needs. | `slow_upload_is_not_repeated_for_resubmissions` |

With only the longer state query, 4,000 rows through 4 validators at 256 kbit/s took 132 s, set-up included, and with both changes 50 s
(one run each, on three shared cores).

**Cost.** With more than f hung validators, a direct state query takes 60 s instead of 5 s. One frame still has 60 s, so a direct
client cannot upload a full payroll to 40 validators at that rate.

## Over HTTPS

**Found by** a model that tested the clients behind `tc`. At 64 kbit/s, four restores imported none of 64 transfers, and a till delivered none of 30 certificates.

**Cause.** A batch opened a connection for each request at once. No timeout sees the bytes of a TLS handshake, so all timed out together, and each retry began anew.

**Fix.** Lookups and deliveries start two at a time, and add one for each answer within 0.5 s. The restore then took 11 s in Python and 12 s in TypeScript (one run each).
A failure ends a batch of lookups, so the SDKs now ask all indexers at once, as Rust does. We rejected a window for the whole client, in which
a few stuck wallets would block the others, and a longer timeout, which would delay every failover.

The same model kept a device from paying with a gateway that padded each valid reply for 15 s. A wallet now demotes a gateway whose answer outlasts the base timeout.

**Tests.** `test_batch_starts_with_few_connections`, `only_fast_requests_raise_the_window_and_a_failure_closes_it` and `test_gateway_that_pads_valid_replies_goes_last`.

**Cost.** 32 lookups take five round trips instead of one, and 16 if each takes over 1.5 s. On a slow link, large requests alternate between gateways.

A model that reviewed this fix restored 128 transfers in 39 s instead of 3, from an indexer that answers after 0.6 s. The window now also grows after an answer
within 1.5 s that takes at most 25% longer than the fastest. Test: `window_grows_on_a_long_round_trip_but_not_on_a_slow_link`.
That restore now takes 12 s, and the one over HTTPS at 64 kbit/s 11 s in both SDKs (one run each).
