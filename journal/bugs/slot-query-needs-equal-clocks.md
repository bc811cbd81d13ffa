# No wallet could pay through an unlisted gateway if validators' clocks differed

**Found by** a model that tested the SDKs, and by simulator seed 17049.

**Symptom.** With one of four validators down and another's clock an hour ahead, every state query through an unlisted gateway failed.

**Cause.** The gateway forwarded one signed query to all validators, and a query is valid for one hour of each validator's clock.

**Fix.** The gateway reports the time of a validator that the quorum needs, and the wallet signs a query for it, as it already did when
it asked validators directly. The gateway collects these queries by slot and nonce, and sends each validator its own. Validators are
unchanged, and so is the rule for history queries. A query that is not valid by the gateway's clock only continues a slot query that a
valid one has started.

| rejected | why |
| --- | --- |
| Validators accept a slot query for another day | It was built and undone: a query is promised to last one hour. |
| An expired query shows only whether the slot is locked | It would still open something after its expiry. |
| The wallet signs 49 queries that cover two days | Every gateway would hold queries for future times without a need. |

**Tests.** `slot_query_reaches_a_quorum_whose_clocks_differ_by_a_day`, `query_for_another_time_continues_only_its_own_valid_slot_query`
and Python's `test_wallet_pays_through_an_unlisted_gateway_despite_clock_offsets`. They replace an expected failure that asked for one
query that is valid at two clocks an hour apart, which contradicts the one-hour limit.

**Review.** A model that tested the fix stopped it with one liar, which stated a time whose query had a second left at an honest validator.
The gateway gave that query to both, and never reported the honest time. Now a query serves a validator only if it has ten minutes
left there: `query_that_is_about_to_expire_does_not_serve_a_validator`.

**Cost.** Only if the quorum needs such validators: a round trip and a signature for each distinct clock, after up to 2 s for silent
validators. The Rust wallet, which asks validators directly first, retries only after its client's timeout. A gateway keeps up to 4,096
incomplete queries. A dishonest gateway can hold an SDK's state query for another 15 s. The SDKs of 0.3.0 do not retry.
