# Transport: cost per byte and per connection

## Problem

A gateway sends a 150 KB batch to 40 validators 100 times a second, and also holds 25,000 client connections. rustls
reads 4 KB per call, so a plain TLS stream makes about 40 read calls per batch. A 256 KiB buffer per connection removes
them, but would cost the gateway 6.4 GB.

## Design

- Each thread has one 256 KiB read buffer. Ciphertext is decrypted in the poll that reads it, so no connection keeps it.
- The caller's task reads the socket. A frame crosses no channel, and a caller that stops reading exerts TCP backpressure.
- A writer task encrypts up to 1,024 queued frames as one stream, and writes up to 256 KiB per system call.
- The server confirms admission with a keepalive. That adds one round trip to each connection attempt. Without it, a
  TLS 1.3 client finishes its handshake before the server sees its key, and a refusal looks like a connection that
  succeeded and then closed.

Only this design was built, so no part has a measured gain of its own. Two options were rejected from the source of
rustls 0.23: its unbuffered API still copies each record in both directions, and writing its records straight to the
socket saves one copy but holds the TLS lock, and so blocks the reader, during the system call.

## Measurements

`cargo run --release -p quorumpay-transport --example measure_transport` at e464b57, over loopback with two worker
threads. CPU time is the sum of both ends. The machine (AMD EPYC, 32 cores) was loaded, with a load average of 23 to 37,
so the figures give direction only.

| case | run 1 | run 2 | malloc trimming off |
| --- | --- | --- | --- |
| 40 connections, one 150 KB frame every 10 ms | 145 µs per frame | 138 | 144 |
| 40 connections, one 140-byte frame every 10 ms | 36 µs per frame | 34 | 36 |
| 10 connections, 200 frames of 140 bytes every 10 ms | 0.64 µs per frame | 0.70 | 0.61 |
| 2,000 idle connections (4,000 ends) | 0.18 cores | 0.17 | 0.17 |

An idle connection end holds 11 KiB of process memory.

- A profile of the 150 KB case has 50% in the kernel, 20% in AES-GCM and 10% in user-space copies. Removing every copy
  would gain at most that 10%.
- Wrong guess: that allocating a buffer per write would cost page faults through heap trimming. Turning trimming off
  changed nothing.
- A lone short frame costs 50 times a coalesced one, so producers should queue their frames together.
- A keepalive costs about 45 µs for both ends, two thirds of it in the kernel. At the default of one per second, 25,000
  idle clients would cost a gateway about one core (extrapolated), so client connections need a longer interval.
