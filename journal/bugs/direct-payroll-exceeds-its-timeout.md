# A direct payroll on a slow link never finished within `--timeout`

**Found by** a model that checked the promises. At 256 kbit/s, 4,000 rows with long memos and four validators gave exit code 6 in six consecutive runs.

**Cause.** The wait for a receipt had a fixed deadline of 30 s, and each run restarted an upload of about 55 s.

**Fix.** On the direct route, the wait is extended by twice the client's upload time for the signed payments, at most 120 s. A failed state query ends the
extension. Test, of the waiting rule only: `timeout_is_extended_only_while_a_transfer_may_be_in_transit`.

**Cost.** If validators answer queries but do not vote, a large direct payroll reports that up to 120 s later.

## The first run still exited with code 6

In two of two trials after that fix, only the second run completed the payroll.

**Cause.** The four uploads end at different times, so a relay can certify the transfer first. One had in all seven failed runs whose metrics we read.
Validators then answer `applied`, and the wallet must download a certificate as large as the transfer.

A lookup allowed twice the latency plus 100 ms for that download. It therefore asked every validator in turn and reported `overloaded`,
which ended the extension.

**Failed attempt.** We gave a direct client's lookup the transfer's upload time too. It did not end the failures. A model that reviewed it showed in the driver's
simulation that a validator that votes `applied` and then is silent delayed a lookup by 53.7 s instead of 0.124 s. That needs no slow link, so it is undone.

| build | first runs with exit code 0 | times of the failures |
| --- | --- | --- |
| Without that attempt | 1 of 4 | 71 to 121 s |
| With it | 2 of 5 | 124 to 150 s |
| With it, and an extension that outlasts failed queries | 5 of 8 | 157 s, the end of the extension |

These are dev builds on a loaded machine, and too few runs to show a change of the rate. We dropped the last variant. It delays the report of an outage by up to
120 s, and no run succeeded after 116 s.

**Remaining cause.** Redundant copies saturated the link. With that attempt, failed runs sent 2.8 to 3.6 MB and received at least 2.4 MB, where the fastest run needed 2.2 and 0.3 MB.

- Each state query between two submissions downloads the lock or the certificate from every validator, over new connections, and discards incomplete replies.
- A refused attempt ends with its last submitter, so a resubmission during the lookup uploads the transfer again.

## Timeouts that follow progress

We logged the bytes of each connection at a proxy, for 4,000 rows and four validators. Four timeouts ended transfers that were advancing.

| timeout | effect | fix | test |
| --- | --- | --- | --- |
| Sending, 10 s | A full socket accepts bytes only after 64 KiB or more have left. Each connection closed and restarted its upload, while the old socket still drained. | A direct client's is the frame timeout. | `upload_on_a_slow_link_outlasts_the_default_send_timeout` |
| A submission, 5 s | Each expiry started a state query, which downloaded the lock or certificate from every validator. | It includes the upload time, while a quorum is connected and has not refused. | `submitter_waits_for_a_slow_upload_only_while_a_quorum_is_connected` |
| A lookup, 0.1 s | It asked every validator for the certificate. | It restarts with each byte, for at most the time of two copies. | `certificate_that_keeps_arriving_is_requested_once` |
| A signed read, 5 s | 1,024 recipients took 4 s, so a slightly slower link gave exit code 7. | It includes the time of its addresses. | `signed_read_has_time_for_the_upload_of_its_addresses` |

The estimate for one output has a fifth more, for headers and idle time. A gateway's estimate is zero, so none of this changes a gateway.

A state query still downloaded the certificate from all validators at once, whose own send timeout ended every copy. So two repeats of one failed command failed too.
With a signed transfer on the direct route, one validator now sends it, while the others wait for as long as its bytes arrive, at most 8 ms per output.
Tests: `only_a_valid_certificate_of_the_slot_is_shared` and `first_validator_delays_the_others_for_a_bounded_time`.

| build | link | first runs |
| --- | --- | --- |
| Before | Equal shares | None of 2 finished. One exited with 6 after 164 s and 5.1 MB sent |
| After | Equal shares | Exit code 0 after 71 s, and after 156 s for 9,000 rows |
| After | Two validators are slower, so that relays can certify first | Exit code 0 in 4 of 4, after 71 to 101 s |

These are runs through a proxy on a loaded machine, with a dev build as the new client. They include 16 s of recipient reads for 4,000 rows.

**Cost.** For a transfer of 4,000 outputs, a silent validator delays a direct lookup or state query by 2 s, and one that trickles bytes by 32 s. Both are less for
fewer outputs. If connected validators do not vote, a large direct submission reports that up to 60 s later, and so can a direct read of 1,024 recipients.

**Not fixed.** A frame still has 60 s, which bounds how long a validator holds its memory. So an upload to a larger committee or on a slower link fails, unless relays
complete the transfer from the first validators: `known_issue_upload_of_over_a_minute_fails`.
