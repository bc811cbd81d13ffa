# A message cost far more than its bytes

Found by a model that tested release 0.5.0.

**Symptom.** One address without an account posted 100 forged certificates of 62 KB per second, and no payment of another address got a response.
One faulty validator did the same with 10 MB/s of responses that nobody had requested. `/ready` stayed at 200.

**Cause.** Several encodings name a repeated value by a short reference, and the code then paid for the value again at each reference.
A gateway encodes every operation to measure it, before any queue, so shedding saved nothing.

| where | the repeated work | fix |
| --- | --- | --- |
| Encoding a vote list, and counting its acceptances | Each vote's set was looked up in a `BTreeMap`, whose comparisons walk both sets | `SetTable` finds a shared set by its address, and hashes any other once. Many runs are summed in an array, and not sorted |
| An answer list, when it was decoded or encoded | A linear search with the same comparisons | The same table |
| Comparing vote lists, in an expiry batch | Every reference was compared in full, for each pair of lists | A list caches the hash of its encoding |
| A batch of cancellations | One list with 512 paths cost 512 quorums of signatures | A validator stops at the first invalid proof |
| A gateway's reply at a client or an ingress | A tag could be repeated 4,096 times, each with a verification or a copy of a 440 KB transfer | A repeated tag is malformed, and a false reply is the last that counts for its attempt |
| A validator's responses at a driver | Any number of 6 MB frames was decoded | Bytes beyond the request's cost have a budget for each validator |
| The event loops of drivers, relays and routers | A peer refilled its queue during each frame, so 64 or 512 long frames preceded the next poll | A poll follows each MiB |

The search also showed that one batch's reports could exceed a client's frame limit. They are now divided.

**Rejected.** Refusing lists with more than n votes when they are decoded: the decoder knows no committee, logs of 0.5.0 hold such lists in
proposals, and 40 votes would still cost 40 times their bytes. So no encoding changed, and every stored list loads.
Dropping each response whose id is not in the window: a direct client on a slow link gets certificates after that entry has expired,
and a liar could still answer each real request with 6 MB.

**Wrong guess.** A burst of 8 MiB delayed the honest replies in `large_conflicts_are_decided_within_a_second`, so it is 16 MiB.

**Tests.** `similar_sets_of_a_vote_list_cost_their_bytes`, `similar_sets_of_an_answer_list_cost_their_bytes`, `vote_list_with_many_paths_is_verified_once`,
`false_proof_is_verified_once_for_each_attempt`, `repeated_tag_copies_no_transfer`, `validator_has_a_bounded_rate_of_unrequested_bytes_decoded`,
`long_frames_end_the_events_of_a_poll` and `reports_of_one_batch_fit_into_frames`. The fuzz targets of messages assert a bound on counted steps per byte.
A count is deterministic, unlike a time, but sees only visits to index sets and validators' signatures.

**Cost.** One validator's long responses reach a gateway at 8 MiB/s, which is what it passes on to clients. A relay has no such budget, because catch-up needs
the bandwidth: each liar can delay its poll by the decoding of one frame.
