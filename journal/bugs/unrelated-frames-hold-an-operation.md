# One gateway's unrelated frames kept a device from paying

**Found by** a model that tested the clients.

**Symptom.** The account's first gateway answered nothing, and sent five small replies per second for an unused tag. Each `wallet pay`
and `wallet restore` of a device failed after 30 s.

**Cause.** The Rust client allows a proposal 27 s for a large reply, and spent that time on the unacknowledged request too. Any frame
kept the gateway from counting as silent. A frame that never ends had the same effect.

**Fix.** A request is in transit only for its own upload time. A download holds an operation at its first gateway for at most 10 s
beyond the usual 3 s. Requiring 128 kbit/s instead would not stop a gateway that sends padding at that rate.

**Tests.** `unrelated_frames_do_not_count_as_a_large_reply` and `endless_frame_does_not_hold_an_operation_at_its_first_gateway`.

**Cost.** A reply that takes over 13 s is downloaded from two gateways. A second gateway that also sends an endless frame gets the whole allowance.
