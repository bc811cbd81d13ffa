# An account that was seized again was reissued twice

**Found by** a model that tested the [new checks of `issuer recover`](recover-reissued-a-wrong-amount.md). A treasury reissued 100. A configuration with `--discard all` named another treasury, and the issuer seized the account again.
After a credit of 30, `recover --earlier-reissues 100` said to omit the option, and then paid 130.

**Cause.** The command concluded from the stored configurations that no other treasury had been the first since the seizure. But `--discard all` drops those, with the earlier seizure.

**First fix.** It accepted the option whenever a configuration had been dropped, but did not require it, because that would stop every later recovery of such a network. A sum above the balance was then refused only after the seizure.

**Fix.** The configuration's [`SeizureHistory`](kept-seizure-loses-its-quorum.md) lists the ended seizures, also those of earlier histories, and names the first treasury if that has never changed.
`recover` requires the option for exactly those accounts under another treasury. It compares the reissues with the amount that it would strand before it seizes.

**Tests.** `second_seizure_after_a_discarded_one_counts_the_former_treasury`, `second_seizure_under_the_same_treasury_needs_no_earlier_sum`.

**Limits.** [A configuration of 0.5.0 lists nothing](seizure-ended-by-0.5.0-is-reissued-twice.md), and no draft lists a seizure that follows it. `submit` cannot refuse for that, because a thief with the seizing keys could then block it for ever.
