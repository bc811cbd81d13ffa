# Equivocation beside a faulty validator stopped every payment at a gateway

**Found by** a model that stressed the gateway. With one of four validators down, 300 connections resubmitted the halves of split
slots that only one live validator refused. None of 10 honest payments completed in 60 s. At n = 10, two liars and one locked
account with a transfer of 4,096 outputs closed the gateway for 10 s at a time.

## Cause

A transfer that at most f validators refuse may be an honest one that waits for a slow validator, so it stays in the payment
window until a lookup brings evidence. Three mistakes kept that evidence away:

- Lookups started only with a vote retry, 32 at a time, out of the retry budget of 250 transfers per second.
- Only the more frequent hint was looked up, so two false `applied` hints hid one true `conflict`.
- Evidence from such a lookup did not count the transfer as unproductive, so its client was never restricted.

## Fix

Every retry interval looks up both kinds of hint for every disputed transfer. Each validator has a budget for the lookups
that its hints cause, and evidence refunds them. A liar so exhausts only its own budget. Evidence counts as a refusal.

## Rejected

- Taking a disputed transfer out of the window: f liars dispute every transfer, and would switch off admission control exactly
  when a slow validator needs it.
- One budget for all disputes: liars would use it up.
- Charging the budget by size: a sender can make an honest validator miss once, by applying the slot between vote and lookup,
  and a large transfer would then block that validator's hints for a minute.

Liars can still delay one lookup each by its timeout of about 100 ms, until the sender's connection is restricted.

## Hints without prompt evidence

The guess that relays and endorsements resolve all other hints was wrong. A model that reviewed the fix closed the window in two more ways,
and the search for the same mistake found a third.

- One validator answers `AppliedEarlier` after the others have accepted. That hint has no evidence, so the transfer stayed for 10 s.
- The conflicting transfers have 4,096 outputs, so fetching them takes long.
- One needed validator lacks a long transfer's predecessor, until its relay supplies that.

The window exists to bound the validators' queues of first votes, and these transfers are in no such queue. So a transfer that a quorum has voted
on is now **blocked**, and leaves the window, if the connected validators cannot complete it, or if its refusers are healthy and the missing voters are not.
It keeps its votes, retries and lookups. If healthy validators say that its slot is taken, it counts as unproductive, which restricts a client long before
it has filled the 32 MiB for blocked transfers.

That alone shed no payment beside large conflicts, but their votes still queued behind the lookups' responses.

| step | slowest payment, virtual time |
| --- | --: |
| Blocked transfers, and one request for conflicts at a time | 157 ms |
| Fewer slots per request after a long response | 115 ms |
| A batch with every connected validator's vote no longer lengthens the batch interval, nor delays its first record for slots that are taken | under 100 ms |

| failed attempt | result |
| --- | --- |
| Block whenever the missing voters are unhealthy | Liars beside a validator whose route grew by 600 ms blocked honest payments, and too many entered: a goodput of 59 to 74% in four seeds, against 92 to 95% |
| Blocked batches never lengthen the batch interval | Liars beside a stalled validator caused many small batches: 46% |
| One request for conflicts at a time at every validator | One of the 24 seeds with a `Mixed` liar fell to 76.5%, below its floor of 78%, which may be noise. The rule now applies only where it protects votes |

Suspending such a transfer was rejected on paper: it would end after 2 s, so f liars could keep a slow link's vote from ever counting. A share of the
window for each source address would not protect the clients behind one address.

Beside a validator that is connected and silent, a transfer stays in the window until that one counts as unhealthy, and while its refusers do.
The gateway cannot tell that case from liars beside a stall.

## Tests

`crates/gateway/tests/machine/disputes.rs`, at n = 4, 10 and 40; all fail without their fix, except the one that bounds the blocked transfers.
`false_hints_cause_a_bounded_number_of_lookups` guards the new budget.

The overload scenario with a `Mixed` liar fell from 92.5% to 81.2% with this change. That was no regression: every response draws
from one random generator, so an added lookup acts as a new seed. Over seeds 0 to 23, the mean is 88.4% both before and after, and 10
seeds reach the 90% both times. That scenario now runs those 24 seeds, with a floor for their mean, and is an expected failure for the 90%.

## Cost

A liar can cause 100 lookups per second at itself, beside its vote retries. Liars that start when a needed validator stalls can add 4,096 transfers
per gateway to its backlog. With exactly a quorum connected, each validator answers 256 conflicts per round trip. No format changes.
