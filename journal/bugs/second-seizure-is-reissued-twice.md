# An account that was seized again was reissued twice

**Found by** a model that tested the [new checks of `issuer recover`](recover-reissued-a-wrong-amount.md). A treasury reissued 100. A configuration with `--discard all` named another treasury, and the issuer seized the account again.
After a credit of 30, `recover --earlier-reissues 100` said to omit the option, and then paid 130.

**Cause.** The command concluded from the stored configurations that no other treasury had been the first since the seizure. But `--discard all` drops those, with the earlier seizure.

**Fix.** It accepts the option whenever a configuration has been dropped. Test: `second_seizure_after_a_discarded_one_counts_the_former_treasury`.

**Limit.** It does not require the option then, because that would stop every later recovery of such a network. Nothing at the validators shows the earlier seizure, so `--keep` is the safer way to retain one.
