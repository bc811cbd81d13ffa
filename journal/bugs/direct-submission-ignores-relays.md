# A large direct submission waited 65 s although relays had certified it

**Found by** a model that tested the last fix in `direct-payroll-exceeds-its-timeout.md`, which caused it.

**Symptom.** One of four validators was down, and the uplink to another had 64 kbit/s. A payroll of 4,000 rows took 72 s instead of 18 s. After a fallback from unreachable
gateways, at 32 kbit/s, it exited with 6 although its rows were paid.

**Cause.** The submission waited for the upload time of a shared link of 256 kbit/s, even after prompt votes had shown a faster link. Only the following state query finds the relays' certificate.

**Fix.** If f + 1 validators have voted after a time t, the link carries n copies within n × t. The submission then waits at most that long, plus its timeout. Gateways have no upload time, and are unaffected.

**Tests.** `prompt_votes_end_the_wait_for_a_slow_upload` failed without the fix. `submitter_waits_for_uploads_that_share_a_link_unequally` checks that one prompt vote does not end the wait.

| link, for 4,000 rows and four validators | with the fix | before the regression |
| --- | --- | --- |
| One validator down, one uplink at 64 kbit/s | 17 s | 19 s |
| Two uplinks at 64 kbit/s | 17 s | 18 s |
| Fallback, one validator down, one uplink at 32 kbit/s | 74 s | 74 s |
| Shared 256 kbit/s | 69 s | Not run again |
| The same, with one validator paused | 53 s | Not run |
| The same, with two uplinks at 64 kbit/s | 103 s | Not run |

Each is one run with exit code 0, through a proxy on a loaded machine, with a dev build as the fixed client.

**Elsewhere.** A signed read also waits for the whole estimate: see `direct-requests-wait-for-slow-validators.md`.

**Cost.** If the link slows down after the first votes, state queries start during the upload, as they did before the regression.
