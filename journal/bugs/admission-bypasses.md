# A report bypassed the opening fee, and invalid keys were paid

Both were limits in [the fee's entry](../opening-fee.md), listed by a model that read the journal. The first two tests failed before their fixes.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A liar reported unpaid locks to a recovering validator, which then voted for them. With f liars, those f + 1 votes admitted any number of openings everywhere | A recovery adopts every lock, and a vote for an existing lock was never checked | The lock is still adopted, and still excludes other transfers. A vote for an inherited lock needs the fee, the allowance or an endorsement | `reported_lock_gets_no_vote_until_its_openings_are_admitted` |
| A payment to bytes that are no curve point settled, and nobody could spend it | Only wallets decompressed recipients | The worker that verifies signatures does too, and the validator refuses as for small order | `only_transfers_to_a_recipient_that_is_no_curve_point_are_refused` |
| After such a payment, `genesis build` refused the file of `checkpoint export` | It requires valid keys, to find typos | A file with the export's columns is exempt, so the supply stays whole | `exported_checkpoint_may_have_addresses_that_are_no_valid_keys` |

Checking every repeated vote was rejected: a transfer that a quorum has locked must not depend on the allowance again. Checking only
recipients without an account would be nearly free, but an invalid account that an earlier release has opened would go on taking payments.

## Cost

- One point decompression for each output, at each validator that votes. That is 0.25 µs with AVX-512 IFMA, and 6 µs on the
  portable backend: the fastest of 2,000 groups of 32 keys, in the development profile.
- A transfer with unpaid openings, of whose f + 1 honest voters one has recovered since, waits for that validator's allowance or for its certificate.
- The reason is still called `small_order_recipient`. A client of 0.3.0 does not believe it for bytes that are no point.
- The load generator and one test used random bytes as new addresses, and now draw valid keys.

## Still open: several allowances

A sender that selects its validators gets n / (f + 1) allowances, or n − f with f liars: `known_issue_sender_that_selects_validators_gets_several_allowances`.

**Failed attempt.** Without endorsements, a transfer needs q allowances, and that assertion holds. But `opening_that_more_than_f_admit_completes` then fails.
Such a transfer may be final by the votes of f liars, so anyone who drains the allowances could keep relays from completing a final payment.
Every threshold above f + 1 has that case. A lower one admits more openings, and validators share no counter.
