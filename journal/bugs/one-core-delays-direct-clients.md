# A validator with one core delayed direct payments by seconds

**Found by** a model that [compared two builds](byzantine-backlog.md#cost-for-honest-direct-clients) without any attack.

## Cause

With `worker_threads = 0`, every backlog of 30 ms limited the whole public for 2 s, to a tenth of the process's CPU usage. The rule was meant for equivocators, but could not tell them from other
direct clients. On a mostly idle core, one short pause thus left those a few hundredths of a core.

## Fix

The 2 s now apply only to [flooding connections](../attack-cost.md), on every validator. Other direct clients are limited only during a backlog, as with more cores.
Scaling the limit by the available CPU time was not built: 3,000 direct payments/s probably need more than its tenth of a core.

Test: `only_the_shedding_of_floods_outlasts_a_backlog`.

## Result

4 validators with `worker_threads = 0` and their data in tmpfs, on 7 cores in all, with 300,000 accounts. The load is 15,000 payments/s through gateways and 3,000 direct ones, for 10 s.
All validators pause for 50 ms in each second. The runs alternate, and the later build also has other changes to gateways.

| p99, ms | before | after |
| --- | --- | --- |
| Direct payments | 1,638, 1,642, 1,609 | 56, 55, 52 |
| Payments through gateways | 34, 36, 32 | 47, 46, 45 |

**Cost.** The gateways' payments now share the time after each pause with the direct ones, which probably explains the second row.
