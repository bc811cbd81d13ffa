# `status` counts a validator that refuses every vote

**Found by** a model that tested an earlier release, and again on 0.5.0.

**Symptom.** With one of four validators refusing every transfer, `status` said that the network could take one more failure. That failure stopped all payments.

**Cause.** It believed each validator's own phase. We had [called that a limit](audit-and-status.md), because a liar can tell a probe from a payment. But the gateways see the payments, and their drivers already score useless votes.

**Fix.** A gateway's statistics say which validators have been active and unhealthy for 2 s of traffic, without a healthy moment. `status` shows one as `refusing`, and does not count it, if over half of the gateways with traffic say so.
One second would not do: a single refusal, as of a validator that is briefly behind, keeps its score that long.

**A regression.** A model found that one refusal of a lagging validator kept it `refusing` for seconds on a quiet network, and that an account which showed a suspension to each validator in turn got all four flagged, and exit code 4.
The flag came from the ranking's score, which decays with batches and not with time. It now also needs eight votes in a row that have helped no certified transfer, or silence or rejections: `only_a_validator_without_any_useful_vote_counts_as_refusing`.

**What is left.** An account can make f fixed validators refuse its own transfers, which flags them while no other payment reaches those gateways. Ignoring conflicts would let a liar hide behind that reason. Without traffic there is no evidence, and a validator can start to refuse at any time.

**Test.** `status_does_not_count_a_validator_that_refuses_every_vote`.

**Cost.** One byte for each validator in the statistics. `status` and a gateway of different releases cannot read each other's, so the latency columns are empty during the upgrade.
