# The wallet: evidence, storage and payroll identity

Three decisions, each about not paying twice or signing twice. None of the alternatives below was built: they lost on
an argument, not on a measurement. docs/reference/wallet.md has the measured figures.

## How a wallet learns that it is outdated

A wallet from a backup, or from a bare key, does not know what its other copy signed.

| option | problem |
| --- | --- |
| Take the median sequence of a quorum read | With 13 liars and lagging validators the median can be below a certified slot. |
| Stop when any validator reports a later sequence | One liar stops every wallet. |
| Require f + 1 signed replies with a later sequence | A quorum of replies overlaps a certificate's voters in only one honest validator for certain. |
| Ask through the gateway | Its counts are unsigned, so it can hide a lock, and a gateway is not trusted for safety. |
| **Ask validators directly, and accept only self-proving evidence** | One connection to each validator per survey. |

A lock carries the account's signature, and a validator that is past the slot can show its last certificate. One honest
reply is then enough, and no number of lies is. The cost is one survey per opening and per exhausted balance bound: a whole
`wallet pay` takes 0.10 s with 40 validators, against 12 ms for a payment of an open wallet.

The first plan was to requeue the payments of a superseded transfer. That is wrong: the other copy may have made the same
payments in its transfer. They become `indeterminate`, and a person decides.

A fixed wait after the first q replies would let 13 fast liars crowd out slow honest validators for ever, so the wait
doubles after each failed survey.

## The store

Idempotency keys are kept for good, so the store needs an index that is not loaded at start. A log that is replayed makes
opening linear in the history. redb has such an index and a pluggable backend, so the same code runs on the simulated disk:
40 seeds of 30 power losses each lose and repeat nothing.

- Key entries are written once, and map to a payment number. Statuses are stored by number. Updating 4,096 random keys for
  each transfer would instead dirty up to 4,096 pages, or 16 MB.
- One commit covers a certificate, the new payments and the next signature. The rate follows the number of callers:
  79, 4,100, 20,300 and 27,400 payments/s for 1, 100, 1,000 and 10,000. With 100 callers a transfer carries 50 payments,
  not 100, because callers that have just got a receipt miss the transfer that was signed in the same commit. The ceiling
  was not profiled, since it is 27 times the target.
- redb trusts its pages unless it verifies the whole file when opening: 46 ms at 110,000 payments and about 90 ms at
  210,000, against 0.8 ms without. Always verifying makes opening linear again. So files up to 128 MiB are verified, and
  every value has its own checksum. The gap that remains is a corrupt index page in a larger file.

## What "the same payroll" means

| identity | failure |
| --- | --- |
| Hash of the file's bytes | Saving it again pays everyone twice. |
| Hash of the sorted rows | Adding one row pays everyone twice. |
| Each row alone | Next month's file silently skips everyone whose salary and memo are unchanged. |
| **Each row, and a partial overlap is an error** | The user must sometimes pass `--run-id` or `--only-new-rows`. |

All rows enter the wallet in one commit, so a crash never causes a partial overlap.

The first version hashed every memo. A run over 69 spreadsheet variants of one file showed the hole: a spreadsheet saves
the memo `2027-05-01` as `46508` or `01/05/2027`, and every row looked new. A memo that is a number or an English date is
now left out of the key, so the rewritten row conflicts with the paid one. A month name in another language is still
missed.

`1,234` could often be resolved from other rows or from the delimiter. A wrong guess is a factor of 1,000 in a final
payment, so it is always an error without `--decimal-separator`.

The same reader takes the genesis balances. On a heavily loaded machine, 40 million rows took 118 s, 104 s of CPU and
3.2 GB at the peak; the estimate of 1.9 GB had left out the vector's growth.
