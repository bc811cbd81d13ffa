# A gateway hid a request for a pause

**Found by** a model that tested devices.

**Symptom.** A slow device never paid if a busy device's gateway removed the requests from each report.

**Cause.** No validator signed the list.

**Fix.** Each `AcceptorState` names the validator's longest request, and a report without it is invalid. The wallet then changes its route.
No change of the wallet alone can work: the altered report equalled that of an account without a slow device.

**Test.** `gateway_of_a_busy_device_cannot_hide_a_request` replaces the expected failure, with the same workload, limit and assertion. That one
removed the requests at every validator, for both devices, which now equals a network without valid answers.
The slow device still does not pay then, so it remains as `known_issue_only_gateway_of_both_devices_removes_each_request`.

**Cost.** 1 or 10 bytes per state on the wire. The stored format is the same.

**Not fixed.** A gateway can still remove shorter requests, or fill the list with old requests of eight devices:
`known_issue_gateway_hides_a_request_behind_those_of_eight_devices`.

## A regression

A model that reviewed this fix stopped an account's devices with one faulty validator, whose reply had eight copies of one request and an invented longest one.
The reply passed as a full list, merging removed the copies, and the wallet then refused the whole report. A full list now needs eight distinct devices:
`copies_of_one_request_do_not_fill_a_report`.
