# A gateway hid a request for a pause

**Found by** a model that tested devices.

**Symptom.** A slow device never paid if a busy device's gateway removed the requests from each report.

**Cause.** No validator signed the list.

**Fix.** Each `AcceptorState` names the validator's longest request, and a report without it is invalid. The wallet then changes its route.
No change of the wallet alone can work: the altered report equalled that of an account without a slow device.

**Test.** `gateway_of_a_busy_device_cannot_hide_a_request` replaces the expected failure, with the same workload, limit and assertion. That one
removed the requests at every validator, for both devices, which now equals a network without valid answers.

**Cost.** 1 or 10 bytes per state on the wire. The stored format is the same.

**Not fixed.** A gateway can still remove shorter requests, or fill the list with old requests of eight devices:
`known_issue_gateway_hides_a_request_behind_those_of_eight_devices`.
