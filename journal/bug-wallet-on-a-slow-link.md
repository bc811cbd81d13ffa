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
