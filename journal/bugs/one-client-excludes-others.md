# One client excluded the others from a gateway or a validator

**Found by** a model that stressed the gateway.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| With 1,000 connections from one address reading at 5,000/s, all 20 signed reads of another address got 429, and no SDK wallet could pay | A new connection joined the end of a round that outlasted the 300 ms after which it was shed, and then lost its position | Source addresses take turns first. New flows get every other turn | `query_flood_excludes_no_wallet_from_any_number_of_addresses` |
| Queries for 150 slots with large transfers made validators disconnect the gateway about 150 times in 20 s | A query's cost assumed a reply of 256 bytes, so the window asked for over 100 MB, and the send queue overflowed. A failed query cost its client nothing | A validator [defers](long-replies-are-shed.md) long replies about slots while 1 MiB is unsent. The gateway charges a failed query for what it fetched, and restricted clients share four open slot queries | `gateway_gets_every_long_reply_within_its_window_and_short_ones_first`, `failed_queries_for_large_slots_restrict_their_client_to_a_few_at_once` |
| Six requests of 1.5 MB closed a validator's public port, and made every relay unready | The total budget was tested before any share, and a client's first request was admitted at any size | A request that fits its client's share is admitted up to three times the budget | `large_requests_of_six_clients_leave_a_seventh_its_share` |
| A listed gateway's lists of 4,096 records stopped the gateways that share its validator thread, as a reviewing model showed | They were verified before admission | Honest gateways send one record at a time, so a list counts as a public request | `record_lists_of_a_gateway_get_only_a_public_share` |
| A superseded transfer on ever new connections took all large replies, and devices waited up to 37 s for their proposals, as a model that tested the clients showed | One budget served all unrestricted clients in order of arrival | A source address leaves as much of it as it has recently used, up to half | `reconnecting_client_leaves_large_replies_for_other_sources_and_for_queries` |

## Wrong guesses and rejected fixes

- Turns for new flows alone do not protect a wallet from 1,000 addresses with similar rates, since those keep becoming new too. It then gets its
  share of successes, instead of none. Strict priority for new flows would starve a busy backend.
- Pausing a gateway's queries at the validator would put every wallet's short query behind 11 s of long ones.
- The first shed reply paused all of the gateway's queries, as any `overloaded` did. It now affects only its own query.

## Elsewhere

Delegates and the own relay have shares without a total. A public client that overflows its send queue loses only its own connection.

## Cost

A validator's public queue can reach 24 MiB instead of 14.

## Open

Each has an expected failure.

**A client that reconnects escapes its restriction,** which has [since been fixed](new-connections-escape-a-restriction.md). It wastes votes within its address's turns, and other payments complete.

We built a fix and removed it. After 16 unproductive connections in 4 s, it restricted every connection of that address without a productive past.
The flood's votes fell from 22,138 to under 10,000. But a new wallet's first payment looks like the flood's first transfer until validators have voted:
beside 40 long junk transfers per second from their address, 0 of 50 wallets paid, against 50 of 50 without the fix. Any limit on one limits the other,
and excluding everybody behind a proxy is worse than the waste. `new_wallets_pay_from_the_address_of_a_reconnecting_flood` guards that.

**As many busy addresses as a port has connections or handshakes exclude a newcomer.** No rule of the pool fixes this. Each address holds one
connection with a recent request, so admitting the newcomer closes one that looks just as honest. With that rule, a flood could also close every
established client by reconnecting, which today it cannot, and two tests require that it cannot. Telling them apart needs an identity, which listed keys have.
At f + 1 validators, such a flood also stops `wallet pay --direct`.

**The users behind one HTTP proxy are restricted together:** `known_issue_one_user_restricts_the_others_behind_its_proxy`. No fix was built.
A proxy mixes its users on each connection, and a record for each connection would let every HTTP client escape by reconnecting.
Sender addresses are free, so they identify nobody either. It needs a header from a trusted proxy, which is a new setting.

**One client can disable its gateway's address prefixes:** `known_issue_unknown_senders_disable_the_prefixes_of_other_batches`.
That costs [bytes](../address-prefixes.md) and fails no payment, so we tried no fix.

**A listed gateway's single records and certificates are verified before their admission:** `known_issue_record_of_a_listed_gateway_is_verified_before_its_admission`.
A flood slows the gateways that share its thread, also within its window. One listed key sent invalid records of 4,096 outputs to a validator process with one gateway thread, and another
measured the median round trip of `GetStatus`. Each figure is from one run of 4 s, in the development profile, on three cores of a shared machine.

| variant | no flood | 1 connection, 8 requests | 8 connections, 8 each | 8 connections, 40 each |
| --- | --: | --: | --: | --: |
| The present code | 0.4 ms | 3.6 ms | 56 ms | 524 ms |
| Records are verified in a job, after their admission | 0.3 ms | 1.9 ms | 2.2 ms | 5.7 ms |
| The connection's task yields before each record | 0.3 ms | 1.9 ms | 9.6 ms | 12 ms |

Neither variant was kept. Both change the path of honest records, and their cost at the peak rate was not measured. Neither covers `Certify`. The first is the one to complete.
