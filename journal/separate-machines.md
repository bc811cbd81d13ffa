# Runs on separate machines

40 validators on 4-core machines, 6 gateways and 4 load generators on 8-core ones, 40 million accounts. The machines are
virtual, their traffic goes through user-space tunnels, and their hosts took up to two of a machine's cores away
(`steal`). Several networks ran at once during some runs, which made that worse. Each figure is one run.

## First touch of memory

A validator took 17 to 22 s to start. Touching 2.5 GB for the first time takes 7.7 s there, against 0.5 s locally. Building
the index shard by shard gave 7 to 12 s from genesis; [restart.md](restart.md) has the later steps.

## The latency tail

With all validators up, p50 was 21 ms and p99 60 ms. An empty TCP handshake under that load took 2 to 3 ms at p50 and 6 to
12 ms at p99 on each of the two hops. A batch took 14 ms on average, of which a commit was 1.4 ms. The guess that allocator
page faults caused the tail was wrong: without purging, p99 stayed at 60 ms.

With 13 down, every payment waits for the slowest of 27 machines. Six gateways at 5 ms send 1,200 batches a second, and
their clocks are not aligned, so a validator spends 6 µs per transfer. The batch delay followed the median validator's
queue, which hid the slowest; it now follows the q-th.

## Congestion collapse

In the first full outage run, goodput fell to 15,000/s at second 820 and stayed there with all validators up. Gateways
batched ten transfers for each one certified, and validators held up to 3 million locks. The loop:

1. Batches filled the send queues and admission budgets, so certificates were refused too.
2. A validator that lacked certificates refused part of each batch, and locked the rest.
3. Gateways retried those at all 40 validators. Rejections come back fast, so their windows stayed wide open.
4. Live requests outweigh catch-up 8 to 1, so nobody caught up.

Three changes, made together: certificates have reserved room in both queues; a validator that keeps declining live
records while its relay makes progress refuses whole batches; and the window also shrinks with batch duration. The second
reverses a decision in [snapshots-and-locks.md](snapshots-and-locks.md), with a trigger that needs both conditions to last.
The next full run had no payment over 0.5 s.

`cluster-peak` with 5 ms batches, while 750 other cores were busy on the same hosts, still degraded to a p99 of 27 s when 13
validators were cut off, although it kept 197,000/s. With 10 ms batches and less contention it held. Which of the two
mattered was not separated.

## Catch-up

570,000 transfers/s at first, limited by the relay's windows ([catch-up.md](catch-up.md)), and then 1.1 million. The state
thread is now 78% busy, with records of 170 transfers. Live records are declined and fetched again, so the net gain is
200,000/s less.

## A gateway fails

Its clients resend to one other gateway. In `cluster-peak` their replays then miss that gateway's cache, and each costs a
validator a whole record's hashes. p99 rose to 14 s, and took over 20 s to return. The lookups are the suspect; that was not
profiled.

In the fan-in run, 100,000 connections carried 50,000 transfers/s for about 50 s, with a p99 of 80 to 180 ms at the one
shard examined. Then one gateway machine's tunnels stalled. Its 12,500 clients all moved to the next gateway, which reached
the limit of 20,000 descriptors and passed its own clients on. The run failed, and has no audit. Each client now has its own
random order of fallbacks. That fix has not run at scale.

## Next

Store inner Merkle hashes in records, so that a certificate lookup hashes 32 transfers instead of all. Choose the batch
delay from the number of gateways. Repeat the gateway failure and the fan-in run.
