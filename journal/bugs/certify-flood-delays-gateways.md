# A listed gateway's `Certify` flood delayed the other gateways

**Found by** reading: a validator's socket thread verifies one certificate of each connection in turn, and a listed key may have 64 connections.

**Fix.** A gateway's connections wait for each other, so each gateway has one verification in a turn. An honest gateway has one connection, and pays one uncontended lock per certificate.

One of 40 validator processes had two workers, and so one socket thread. One listed key sent invalid certificates of 27 votes on 60 connections, with 8 unanswered on each. Another sent its own one at a time.
These are three samples of 50 requests in one run each, in the development profile, on 8 cores of a machine at a load of about 100.

| build | median round trip, ms | the flood's certificates in one round trip |
| --- | --- | --- |
| Before | 33, 29, 27 | 178, 180, 179 |
| After | 7.3, 6.8, 5.6 | 27, 27, 26 |

**Left.** The flood can still fill that thread's core, and the other frames of its connections are decoded in turns by connection.

**Test.** `connection_waits_only_for_those_of_its_own_gateway` covers the turns alone. A test of the server would have to assert on times.
