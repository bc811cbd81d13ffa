# Large direct requests wait for slow or silent validators

**Found by** a model that tested the last fix in `direct-payroll-exceeds-its-timeout.md`. These are open, and no fix was attempted.

| symptom | cause | test |
| --- | --- | --- |
| With one validator's downlink at 16 kbit/s, `wallet resume --direct` of 4,000 outputs took 33 s instead of 2 s, and succeeded. | A state query stays with the first validator while any bytes arrive, for up to 8 ms per output. | `known_issue_one_slow_validator_delays_the_download` |
| In an outage, `wallet payroll --direct --timeout 5` exited with 7 after 27 s instead of 6 s. | A read of 1,024 recipients has the time of its upload at 256 kbit/s. | `known_issue_large_read_reports_an_outage_late` |
| After a fallback from unreachable gateways, 4,000 rows at 256 kbit/s exit with 6, unpaid. | `--timeout` is extended only if the first route is direct. | None |

That fix caused the first two, and the third is older. It stays, because the old bug was worse: at 256 kbit/s, without any fault, a payroll and its repeats failed.
The first two only delay the same result for a bounded time. A minimum rate for the download needs byte counts from the transport, and a second download competes for a shared link.
