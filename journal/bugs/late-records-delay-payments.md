# A validator that stopped rejecting filled its gateway's link

**Found by** seed 106 of the overload simulation, which took 11.6 s to return to its usual latency after a stall of 600 ms.

**Cause.** The stall was over after 0.4 s, and had no part in it. Every 9 s, that seed's liar rejects all requests for a second. When it then accepted one record, the gateway sent it all that were still offered, a second's worth, at once.
They took 45 ms of the link ahead of the next batches, and a payment took 111 ms against the usual 53. A status request in that queue also raised the round trip from 5 to 29 ms, and with it the standing queue, for 5 s.

**Fix.** A record that a quorum has acknowledged, and that nobody waits for, goes to a validator at twice the recent rate of new records. The oldest is then sent before its lifetime of 1 s ends.
The seed's slowest payment after the stall takes 56 ms. With this and the same release's other changes to admission and batching, all of seeds 0 to 199 pass: the lowest goodput is 90.7%, and the longest recovery 7.9 s.

**Rejected, on paper.** A window for certificates would fill the link's queue up to its allowance of 200 ms, and a fixed one would be too small for a long route.

**Cost.** A validator that returns has the records that it missed after about half a second instead of at once, and may refuse a successor until then. If the load ends at that moment, its relay fetches the rest.

**Tests.** `records_that_a_validator_has_missed_follow_at_a_multiple_of_the_rate_of_new_ones`, and the seed in `drawn_scenarios_with_alternating_liars_meet_the_limits`.
