# The load generator and its audit

## Problem

The generator shares one machine with 40 validators at 200,000 transfers/s, so it has 14 us per transfer, of which the
signature takes 8. It must also run on 200 machines that can return only about 1 MB each, and its ledger must be exact:
an audit with a tolerance would not notice one lost transfer.

Every figure here comes from a 32-core machine that other jobs were loading (load average 50 to 130), unless it says
otherwise.

## The expected ledger

| option | result |
| --- | --- |
| All balances, merged across shards | 640 MB per shard at 40 million accounts. Not built. |
| A hash of each account's state, summed per bucket (the first audit checksum) | Needs the final state of an account, and a hot recipient is paid by every shard. |
| **A checksum that is linear in balance, sequence and credit count** | 2 KB. Each thread adds the terms of each transfer, and threads and shards add up. Chosen. |

The cost: a mismatch with the generator names no account, unless another validator matches and can be compared. The
same property lets runs follow each other, because the expectation is the state before the run plus the run's terms.

## Slots that are open at the end

A signed transfer stays valid, and a relay may complete it during the audit. Asking the validators about each open slot
races with the relays. So the generator closes the slots instead: it resends honest transfers until they are final, which
also tests liveness, and gives validators the proof of each equivocation that a relay might not see. An overloaded run
with 527,000 open arrivals took 9 s to close them, and passed its audit.

## Partitioning

Thinning each source's Zipf distribution into per-thread rates needs each partition's exact mass, and fails with one hot
sender. Instead every thread draws the whole seeded sequence and keeps its own senders. The traffic then does not depend
on the number of shards. With two threads, drawing was about 3% of the generator's CPU; that share grows with the number
of threads and shards.

## Resends

With backoff alone, the resends of an overloaded run grow with its backlog, and the offered load is no longer the
workload's. They have a budget of a quarter of the peak rate. This was reasoned, not compared.

## Page faults

The per-account tables began as zeroed allocations, so that untouched accounts would cost nothing. Wrong guess: with huge
pages a uniform source touches everything within a second anyway, and at 40 million accounts one of two runs had a pacing
delay of 2 s at p99 in its first seconds. The tables are now filled in the set-up, and the next run had 1.07 ms. That is
one run on a loaded machine, and the cause of the stall was inferred, not traced.

## Size of a shard's result

Fifteen minutes of the six sources of `cluster-peak`, in one of eight shards, with synthetic log-normal latencies:
1.68 MB with two-digit histograms for each second, and 1.15 MB after rounding to 7 significant bits.

## Profile

At 50,000 transfers/s and 4 million accounts, signing was 56% of the threads' samples. No other function of the generator
exceeded 2%; most of the rest is cache misses on the account tables, and the kernel.
