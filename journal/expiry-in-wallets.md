# Expiry in wallets

## Problem

[cancellation-model.md](cancellation-model.md) has one store of the owner's key. The product has several, and an owner who sends both a cancellation and a
confirmation can lock the account. Wallets also have queues, outdated copies and stores that older releases read. [docs/reference/expiry.md](../docs/reference/expiry.md) has the result.

## Decisions

| question | choice | reason |
| --- | --- | --- |
| How do stores agree on the decision? | A second Paxos instance per slot, selected by a bit of `ProposalTerms` | It needs no new message or log entry. In the first instance, a chosen transfer could never be replaced. |
| Who checks the revocation's proof in a proposal? | The wallet that adopts it. The owner's signature covers it. | Acceptors verify no more than for a transfer, and cannot replace the proof. |
| Does an exclusive wallet skip Paxos? | No | Any store finishes a revocation that it sees. |
| When does a wallet confirm? | A validator shows the lock, and a quorum is locked or revoked | A gateway's `refused` is unsigned, so it only starts the query. |
| Does an unsigned payment still need the check for a newer copy? | Yes | We meant to delete that check. But the newer copy may have made the payment in a later slot, which no revocation covers. |
| Where is an expired key? | In the key index, with a reserved payment number | A new payment costs no further read. |
| When does a store get version 4? | At its first expiry time or revocation | Others can still go back to 0.4.0. |
| Where do a gateway's expiry batches go? | To every validator | Which validators have locked is unknown, and expiries are rare. |

`machine/revocation.rs` closes a slot without regard to the reason. Expiry, cancellation and another store's revocation all only call `revoke_next_slot`.

## Measurements

Unless stated otherwise, the runs used the development profile, on 10 reserved cores for all processes.

- 10,000 wallets with a signed transfer that no validator had seen expired at the same time, with 4 validators and 2 gateways. The last had its result after
  6.1 s, and the median after 4.1 s, with exactly 4 requests each. The wallets had memory stores and shared 32 clients. Each makes 2 proposals, and a gateway
  admits 2,000 per second, so that share sets the time. One gateway would need about 10 s.
- `workloads/expiry.toml`: of 13,544 payments, 9,287 were paid, 4,257 expired and none was unfinished. Each backlog cleared within 3 s of its fault's end.
  On shared cores, 4,868 were paid and 8,676 expired, 1,884 of them by a cancellation.

Simulator seeds 0 to 999 have 2,525 expired and 1,267 cancelled payments, 270 proofs of expiry, 44 confirmations by wallets, and 16 revocations that another
store finished. No expired or cancelled payment was paid.

In `workloads/expiry-after-signing.toml`, a delay of three validators and their restart gave no confirmation at first: the gateway's open batch completed the transfers. The workload now
restarts the gateways and pauses the holders' relays too.

## A stall after each outage

With slot ownership, `workloads/expiry.toml` stopped paying after its first outage. The gateways were idle, and the generator's thread was saturated. These runs used a release build without LTO.

| build | open at the drain's end | the generator's profile |
| --- | --: | --- |
| Before | 7,679 | TCP and TLS handshakes, with 15,000 descriptors |
| An owner's expiry needs no state query | 4,369 | Loading root certificates for HTTP, and handshakes |
| A reset after an abort is no failure | 0 | |

**Wrong guess:** that the state queries of the check for a newer copy were the cause. A log of each action showed 436 preflights that failed as `Unreachable` within 0.3 s, just after the outage.
Some payments were signed just before their expiry time, and aborting their submissions reset the shared connections. The client took that for the failure of all gateways, and ended every open
preflight. Each of those wallets opened a client for its next route, and a connection to every validator. That delayed the others, so more payments expired in transit. The last fix is not measured alone.

The client now ignores the disconnection that it has caused. If the gateway is really gone, a preflight then waits for its timeout of 10 s before the wallet uses the validators directly.

## 10,000 expiries

The check for a newer copy sent a signed read, a slot query and a query of the proposals, which every validator signs singly. They can reveal a copy that would sign a cancelled payment again. But
no copy signs an expired one, and an owner closes the slot anyway, so its expiry now takes one preflight and the four steps, all in batches. A cancellation by the user keeps the three queries.

The times of the last result, with two gateways on 10 cores, in each run:

| build | 4 validators, signed | unsigned | 40 validators, signed | unsigned |
| --- | --- | --- | --- | --- |
| Single proposals (other profiles and loads) | 5.6 s | 13.1 s | None in 34 s | |
| Batched proposals | 1.5 s | 7.5 s | 7.6 s | None in 60 s, with the start |
| Also a preflight for the check | 1.8 s | 2.3 and 1.8 s | 10.2 s | 10.3, 9.1, 9.6 and 8.2 s |

The signed payments of the last two rows take the same steps, so their difference is noise.

### Larger batches

With 40 validators the 10 cores are saturated. The largest avoidable item of the profile was the validators' verification of quorums of votes, 9% of all samples. A gateway admits 2,000 expiries per second and
sent a batch every 5 ms, so each batch had few requests. The two proposals shuffle the wallets, and so a batch of cancellations cites many batches of revocations, each with its own 27 signatures.
Small batches also multiply syncs and messages.

Each request of a batch now postpones the next by 5 ms, up to 100 ms, so a lone expiry is as fast as before. One release build took the limit from the environment, and the runs alternated. These are all of them:

| longest interval | signed: last result | CPU time of all processes | unsigned: last result |
| --- | --- | --- | --- |
| 5 ms, as before | 10.0, 9.7, 9.1 s | 104, 103, 95 s | 9.8, 10.8 s |
| **100 ms** | 7.1, 7.2, 7.2 s | 77, 78, 75 s | 7.1, 7.7 s |
| 100 ms, also for proposals | 7.5, 7.3 s | 81, 79 s | |
| 250 ms | 7.9 s | 82 s | |
| 250 ms, also for proposals | 6.5 s | 73 s | |
| 5 ms, in a noisy period | 14.2 s | 135 s | 10.0, 15.2, 17.4 s |
| 100 ms, in the same period | Cut off by the series' time limit | | 11.2, 12.1, 16.8 s |

The machine's other 22 cores had a load average above 100 throughout. We did not trace the noisy period, in which the same work took up to a third more CPU time. Proposals keep their interval, because payments wait for them.

**Wrong guess:** that the wallets' own signature checks dominate. All wallets together take 15% of the CPU time.

Not done: every validator still receives, hashes and logs a copy of the votes with each proposal of a cancellation. Sharing them changes a message and the log's format. A reopened wallet that owns no slot still
sends its three queries: they show every validator's lock and proposal, which a preflight does not, so removing them changes the check for a newer copy.

## Failures

- Seed 206: a ballot for a decision did not set its start time. The backoff after a conflict scales with the ballot's duration, so it reached 2 minutes.
- The first version removed expired payments from the front of the queue and moved its start. The pauses between competing devices depend on that position, and
  the test with 12 devices failed.
- On 22 cores with a load average of 120, the same workload paid nothing: 4,990 payments expired and 8,554 were unfinished. The audit passed. We did not find out
  how much of that is the generator, where a wallet that queries its state waits for one of about 1,100 sets of connections.
- Seeds 590 and 1853: f validators were silent, and a recovered one withheld the account, so no quorum of signed reads showed locks and the wallet never confirmed. Our
  first fix let more than f direct replies suffice, which treated a symptom.
- Seven of 20,000 seeds then failed in the same way, with more recovered validators, a liar that showed no lock, or a gateway in between. The errors about the
  queries' lifetimes in their traces were harmless retries. The cause was that every client dropped a validator's answer about the slot, or a gateway's whole report, if the
  signed read beside it failed. A confirmation needs no balance. The answers now count on their own, and the first fix is deleted. A partial read would have worked
  too, but needs a new gateway operation.
