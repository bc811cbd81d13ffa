# A seizure under load stored every validator's copy of every account

**Found by** a model that tested the [stored quorums](recovery-erased-a-stranded-amount.md). After a seizure of 10,000 accounts that kept getting credits, every issuer command took over 9 s.

**Cause.** Validators shared a body only if they agreed on all 256 accounts of an entry. One credit in flight separates them, so an entry had up to 40 bodies, and each command downloads all entries from every validator.

**Fix.** An entry has the accounts once, and each validator's differences. A table no longer evaluates an entry that it has. No release has the earlier encoding.
Test: `bounds_store_only_the_accounts_in_which_acknowledgments_differ`.

| build | `issuer seize` | a later `freeze` or `status` | a relay's growth |
| --- | --- | --- | --- |
| 0.5.0, release profile, one run | 2.6 s | 0.6 to 1.3 s | 1 MB |
| Before, dev profile, two runs | 25 and 31 s | 9 to 15 s | 24 MB |
| After, dev profile, two runs | 10 and 12 s | 4 to 6 s | 12 MB |

These are 40 validators and 10,100 accounts on 4 cores of a busy machine, with about 3,000 credits/s.

**Cost.** The stored quorums still make these commands several times slower than in 0.5.0.
