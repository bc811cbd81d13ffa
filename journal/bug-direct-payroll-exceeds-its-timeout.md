# A direct payroll on a slow link never finished within `--timeout`

**Found by** a model that checked the promises. At 256 kbit/s, 4,000 rows with long memos and four validators gave exit code 6 in six consecutive runs.

**Cause.** The wait for a receipt had a fixed deadline of 30 s, and each run restarted an upload of about 55 s.

**Fix.** On the direct route, the wait is extended by twice the client's upload time for the signed payments, at most 120 s. A failed state query ends the
extension. Test, of the waiting rule only: `timeout_is_extended_only_while_a_transfer_may_be_in_transit`.

**Cost.** If validators answer queries but do not vote, a large direct payroll reports that up to 120 s later.

## The first run can still exit with code 6

In two of two trials after that fix, only the second run completed the payroll.

**Cause.** The four uploads end at different times, so a relay can certify the transfer first. One had in all seven failed runs whose metrics we read.
Validators then answer `applied`, and the wallet must download a certificate as large as the transfer.

A lookup allows twice the latency plus 100 ms for that download. It therefore asks every validator in turn and reports `overloaded`,
which ends the extension. Expected failure: `known_issue_direct_payroll_repeats_its_slow_certificate_download`.

**Failed attempt.** We gave a direct client's lookup the transfer's upload time too. It did not end the failures. A model that reviewed it showed in the driver's
simulation that a validator that votes `applied` and then is silent delayed a lookup by 53.7 s instead of 0.124 s. That needs no slow link, so it is undone.

| build | first runs with exit code 0 | times of the failures |
| --- | --- | --- |
| Without that attempt | 1 of 4 | 71 to 121 s |
| With it | 2 of 5 | 124 to 150 s |
| With it, and an extension that outlasts failed queries | 5 of 8 | 157 s, the end of the extension |

These are dev builds on a loaded machine, and too few runs to show a change of the rate. We dropped the last variant. It delays the report of an outage by up to
120 s, and no run succeeded after 116 s.

**Not fixed.** Redundant copies still saturate the link. With that attempt, failed runs sent 2.8 to 3.6 MB and received at least 2.4 MB, where the fastest run needed 2.2 and 0.3 MB.

- Each state query between two submissions downloads the lock or the certificate from every validator, over new connections, and discards incomplete replies.
- A refused attempt ends with its last submitter, so a resubmission during the lookup uploads the transfer again.

We tried to change neither: the first finds the transfers of a wallet's other copies, and gateways share the second.
