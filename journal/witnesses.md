# Witnesses

A validator with a backlog could skip the sender signatures that half of the committee attests to have verified. Then 20 stolen validator keys could spend any account,
where today that takes 27. So witnesses are worth building only if the validator misses its target without them.

## The question for separate machines

One machine of 32 cores cannot run 27 validators at 200,000 payments/s, and its replay shows one validator without the slowest-of-27 effect.

1. Does the validator with a [state thread](state-thread.md) and a [budget for side traffic](side-traffic-budget.md) settle all of `cluster-mixed-short` on unselected hosts, where release 0.4.0 settled half?
2. Is its p99 within twice that of a null protocol on the same hosts, plus 25 ms? If not, is the excess spent on sender signatures, which witnesses would remove, or elsewhere?
3. Do real wallets (`cluster-wallets`) reach that rate, and which role saturates first?

The smallest cluster for that has 27 validator hosts of 4 cores, 6 gateway hosts of 8 cores, and enough load hosts for a pacing delay under 20 ms.
