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

`powf` in `rand_distr::Zipf` was 4% at the peak. The same envelope with a squeeze calls it once in place of three times:
81 ns per draw became 61 ns (36 million ranks, exponents 0.25 and 0.9, three alternating runs on a loaded machine). The
expected factor of three did not appear. With eight threads that each draw every sender, that is an estimated 0.2 us per
transfer; it was not measured end to end. AWS-LC hashes the seed in every signature, but nearly every key signs once in a
run, so a cache would only move that hash into the set-up, at 64 bytes per account. It was not built.

## Lock check

A lost vote leaves no trace in the ledger, and honest slots are applied within milliseconds, after which a validator refuses
a conflict with or without its lock. So the check uses attacked slots, and counts refusals by reason. It runs after the
slots are resolved, so that a new lock cannot change the ledger. Sampling was the fallback, and is not built: on a loaded
machine, with four validators that were all killed for 11 s, resolving 120,001 slots and answering 249,349 offers took
under 4 s, of which 2 s are a fixed wait. None was accepted, and 362 were refused for another reason than the lock.

## Fan-in

On a loaded machine, with four validators and 400,000 accounts, one of 200 shards of `cluster-fan-in` (502 clients, 252
transfers/s) pinned to one core took 58 MB and about a fifth of that core. Its result for 8 s was 7 KB. The results of 200
concurrent shards at 2% of the rate merged, with the audit, in 0.2 s. A shard wakes for the arrivals of all shards, up to
once per millisecond, so the generator's CPU per transfer means little at a low rate per shard.

## Signing without the public key's derivation

Nearly every key of the generator signs once, so it calls AWS-LC's C function with a public key from the genesis file. The product
used the same unsafe call, and now uses `aws-lc-rs`. In three runs that alternated the two, on a busy machine, the median signature took
11.7, 13.3 and 13.1 µs through the wrapper, and 11.5, 13.1 and 12.8 µs without it. A validator signs once per batch.

## Default clients for honest senders

Shed payments waited in one retry queue with the attackers' resends, under a budget of a quarter of the rate, so the generator
turned shedding into seconds of latency. Whether a replay missed the gateway's cache depended on the load host's core count:
1% with one connection per thread, 45% with two. Honest senders now use the default client, each dishonest source has its own
threads, connections and budget, and `miss_ratio` is a key. Workers hand settled transfers over with `try_lock`, so they never wait.

- A default client hides `overloaded`, so it got an observer. Sending a sample through a second client was rejected: that is no longer the default behavior.
- It also resends `pending` for 10 s, which would multiply a sequence-gap attack. Attackers turn that off.
- Up to 7% of gaps stayed unfinished. The guess that gateways answered with another reason was wrong: no reply reached the generator,
  because the client ignored `pending` from a gateway that it had left after 500 ms of silence.
- Gaps are at least 2^32 ahead, so they can share honest senders' accounts and still never become valid.

**Cost.** A default client reaches every gateway, so each thread would verify the votes of every batch. A thread therefore owns senders that
rank the same gateways first, which costs a table lookup for every arrival in every thread. With 10 validators, 4 gateways, a million accounts
and 70,000 transfers/s, in the dev profile on 32 saturated cores, alternating runs took 27.0, 25.0 and 20.2 us per transfer with that assignment,
and 31.7, 21.2 and 19.5 us with an arbitrary one: no measurable gain. It stays because verification grows with the quorum and the gateway count,
by calculation about eightfold for 40 validators and 8 gateways. That case is not measured.

In a profile of that workload, signing was 28% of the samples, vote verification about 4%, the owner lookup 3.6% and the account table 3.9%.
No other function of the generator reached 3%, so there was no easy saving.

## Funding outside the genesis

The address table stays the full genesis file, so hosts reuse one file with and without `genesis_accounts`, and a short genesis is written
beside it. The funding transfers are of kind 0 and follow from the workload, so a resumed funding signs the same bytes. A whole run that funds
a million accounts on four validators took 7.5 s. One sender has one transfer in flight, so 40 million accounts take 9,766 round trips.
That took 128 s with four validators on 8 cores, in one run. The generator used 2 ms of each round trip's 13, and each validator's state thread 4.

## A cheaper generator

Beside a local cluster the generator took 46% of the machine, and signing was half of that. These runs are on a virtual machine of 8 cores
with IFMA that ran nothing else, with at most 2% steal. Each row is its own series of three alternating runs of `peak-one-machine`, with
4 validators, 4 million accounts and 150,000 transfers/s. The host's speed differs between the series.

| change | generator before, µs per transfer | after |
| --- | --- | --- |
| Sign each round's transfers together, eight per vector | 17.9, 17.7, 18.7 | 11.4, 11.7, 11.6 |
| Look up the owners of 256 arrivals together | 12.7, 13.0, 13.5 | 12.2, 12.7, 12.8 |
| Load a round's rows of the account tables before using them | 12.9, 13.1, 12.7 | 12.4, 12.3, 11.9 |
| Box the values of the two tables of open payments | 12.4, 12.3, 11.9 | 12.1, 11.6, 11.4 |
| All changes since release 0.2 | 20.0, 20.5, 19.7 | 12.2, 11.7, 10.9 |

The signatures are byte for byte those of RFC 8032. One takes 6.2 µs in AWS-LC. With IFMA it takes 10.3 µs alone, 5.4 in a batch of 2, 1.3 in
one of 8 or 25, and 0.9 in one of 256. With AVX2 it takes 6.1 µs in a batch of 8, 6.5 in one of 25 and 4.9 in one of 64, so a machine without
IFMA gains almost nothing. Each figure is the best of 300. The same code derives 40 million addresses in 7.4 s instead of 42.2 (one run each).

**Side effect.** With the first change, a validator's CPU per transfer rose from 3.7, 3.6 and 3.9 µs to 4.1, 4.3 and 4.2, and the gateways' from
7.9, 7.8 and 8.1 to 8.8, 9.0 and 9.0, with no change to their code. The likely cause, which was not traced, is that servers that wait less
for a core handle smaller batches. A one-machine comparison of two releases includes that effect.

**Lateness is the wait for a core.** In `refusing-liar` at half its rate, the pacing delay at p99 fell from 25, 21 and 39 ms to 10, 11 and 15,
between builds that also differ in their validators. The payments' p99 did not: 327, 321 and 352 ms before, and 328, 401 and 303 after.

| the generator's honest threads | pacing delay, p99, ms | payments, p99, ms |
| --- | --- | --- |
| default priority (kept) | 20, 10, 11 | 319, 295, 224 |
| niceness -10, which needs a privilege | 3.0, 3.7, 2.4 | 331, 364, 292 |
| a scheduler slice of 300 µs | 17, 14, 10 | 375, 323, 317 |

So priority only moves the wait into the servers.

**Pacing.** In `retail` with 4 validators, rounds 250 µs apart instead of 1 ms lowered p50 from 8.2, 7.4 and 7.7 ms to 7.3, 7.0 and 7.0. They raised
the generator's cost from 17.2, 15.6 and 16.5 µs to 26.1, 25.0 and 25.9, and the gateways' from 21.9, 19.8 and 20.9 to 25.2, 23.6 and 24.7. The interval stays.
So does the thread count, which sets the number of connections and thereby the gateways' work.
