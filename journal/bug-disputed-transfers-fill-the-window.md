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

## Elsewhere

A relay supplies a missing predecessor or credit, and endorsements reverse a refused opening. The guess that this covers all other hints was
wrong: a model that reviewed the fix closed the window in two more ways. **Both are open,** with expected failures.

- One validator answers `AppliedEarlier` after the others have accepted. That hint has no evidence, and acceptors are not asked again, so the transfer stays for 10 s.
- The conflicting transfers have 4,096 outputs, so fetching them takes long. Lookups now continue at once after a full response, which shortens this.

A share of the window for each source address would cover both, and has not been tried.

## Tests

`crates/gateway/tests/machine/disputes.rs`, at n = 4, 10 and 40; all three fail without the fix.
`false_hints_cause_a_bounded_number_of_lookups` guards the new budget.

The overload scenario with a `Mixed` liar fell from 92.5% to 81.2% with this change. That was no regression: every response draws
from one random generator, so an added lookup acts as a new seed. Over seeds 0 to 23, the mean is 88.4% both before and after, and 10
seeds reach the 90% both times. That scenario now runs those 24 seeds, with a floor for their mean, and is an expected failure for the 90%.

## Cost

A liar can cause 100 lookups per second at itself, beside its vote retries. No format changes.
