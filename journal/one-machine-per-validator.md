# Why a validator is one process on one machine

## Problem

FastPay shards a validator by account over many processes. Should we?

## Options

| option | for | against |
| --- | --- | --- |
| shards by account | no limit on the rate | a credit crosses shards, which needs its own exactly-once protocol (FastPay's loses money on a lost datagram); a batch spans all shards, so each signs or a coordinator waits for all; the hot merchant is one shard anyway |
| threads that share a locked table | simple to scale | the hot merchant's cache line moves between cores 30,000 times a second; no deterministic replay |
| **one thread owns the table, workers verify** | a credit is one addition; the log has one order; a simulator can run it | that thread is the limit |

## Numbers

40 million accounts take about 3 GB. A prefetched lookup costs tens of nanoseconds
([account-table.md](account-table.md)), and a transfer needs two. Signature verification is most of the
cost, and needs no state, so it scales over the workers. The owning thread was estimated at 0.3 µs per
transfer, or 3 million transfers/s: fifteen times the peak.

## Decision

One process. Gateways hold no state and scale out instead.

## The threads

- **Connections** has its own thread, so that sending a megabyte of catch-up data never delays a vote.
- **State** runs short steps from four classes by weighted fair queuing. Admission divides each class's
  budget fairly among connections, which makes one FIFO queue per class fair as well. The first plan had a
  queue and a virtual clock for each connection; it was dropped before it was written.
- **Workers** come in one pool per class, and the operating system's priorities give catch-up and queries
  what live traffic leaves.
- **Store** commits one group at a time. Only a listed gateway's vote starts a sync at once; everything
  else waits up to 10 ms for the next. 40 validators on one disk get about 280 commits/s each
  ([write-ahead-log.md](write-ahead-log.md)), so a sync for each acknowledgment or each direct payment would
  put a whole sync in front of most votes.
