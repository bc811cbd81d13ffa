# The HTTP API and the SDKs

The target is 10,000 payments/s per gateway core, or 100 us per payment, with one transfer per request, the full
certificate in each reply, and 10,000 open connections. `workloads/http.toml` is that load, over TLS.

## Formats

- Transfers are structured JSON, not base64 of the binary form, so that a person can read a request and an error can
  name its field. Formatting and parsing addresses and hexadecimal came to about 3% of a profile.
- Votes stay one base64 string, encoded once per record and found again by the address of their allocation. Escaping
  strings for the replies was 1% of the profile at 4 validators. Structured votes were not built or measured.
- The cacheable resource is named by the hash of the votes, not by the batch id: one batch can have several sets of votes.
- `pending` is not 202. A caller that tests only for 2xx would take it for a payment.

## Measurements

Wrong guess: the generator verified all 27 votes of every reply, which costs 55 us with AVX-512 IFMA. On a 32-core
machine with only AVX2 the generator took 680 to 780 us per payment and saturated it. At commit `cdc7a07`, with 40
validators, 2 million accounts and 25,000/s offered, three runs completed 8,600 to 11,100/s at 140 to 160 us of gateway
CPU each, and three runs at 50,000/s timed out. The generator now verifies each batch's votes once per thread.

After that change, on a machine with a load average of 70, 4 validators, 200,000 accounts, 10,000 connections and
15,000/s: 99 us in the gateway and 97 us in the generator. The gateway's profile is flat: 37% kernel, about 12%
allocator, and no function of ours above 1.5%.

Second wrong guess: the generator timed spendability by submitting 500 certificates per second, and every validator
verifies each one. On the AVX2 machine at 12,500/s (`ad5de70`) that gave a p99 of 3.8 to 14.6 s and 171 to 206 us in the
gateway. With 10 per second (`e2b92f7`) the p99 is 87 to 123 ms, at 168 to 173 us.

| `e2b92f7`, three runs each | certified/s | p50 | p99 | gateway CPU per payment | payments/s per gateway core |
| --- | --- | --- | --- | --- | --- |
| 12,500/s offered | 12,500 | 34 to 39 ms | 87 to 123 ms | 168 to 173 us | 5,900 |
| 25,000/s offered | 8,600 to 12,600 | 6 to 9 s | 17 to 18 s | 233 to 349 us | 2,900 to 4,300 |

So the target is missed on that machine: 5,900 payments/s per core, and goodput falls under overload.
That run was not profiled. Untested guesses: three worker threads serve both HTTP and the quorum driver, so HTTP work delays
votes and shrinks the admission window; and at this low rate the fixed cost of each batch is a large part of the 170 us.

At `49f20d0`, on the same machine type, the target is still missed (docs/reference/http-api.md has each run). At 12,500/s the p99 is 49
to 111 ms, and the gateway's cost rose to 172 to 192 us. At 25,000/s two runs certified 17,900 and 20,300/s, and one, on a
contended host, collapsed to 4,200/s. The two commits were not run alternately, and no change was measured alone. The 25,000/s
runs used the binary of `8aec487`, which has the same Rust sources.

The first of those guesses was right. In a profile of a collapse (2,567/s, IFMA), the machine was 70% idle, the gateway's three threads
were full, and a batch took 580 ms because each vote queued behind 10,000 HTTP tasks. The window shrank to its minimum, and the
resends added more HTTP work. With HTTP on threads of its own, the next run certified all 25,000/s with a p99 of 53 ms. The cost per
payment did not fall: 163 µs, of which the driver's fixed cost per batch is 38, and the rest is flat.

## ZIP 215 in Python

libsodium refuses signatures that validators accept, and the shared vectors fail with it alone. What it accepts is
valid, so it decides the common case, and 50 lines of integer arithmetic decide the rest. `@noble/curves` passes the
vectors as it is.

## One writer in Node.js

Node.js has no file lock, and a lock file with a timeout admits a second writer beside a paused one. LevelDB has an
operating-system lock and atomic, synced batches. A refused second opening within one process closes the lock file, which
releases a POSIX lock, so `FileStore` refuses that case before LevelDB sees it.

## Surveys through a gateway

The Rust wallet asks the validators directly for locks. A browser cannot, and slot statuses are unsigned, so one gateway
could hide a lock. A restore therefore asks every gateway. Gateways do not serve an account's last certificate on request,
so these wallets take a later sequence from f + 1 signed reads instead.

## Toward 15,000 payments/s per core

The target is missed. These are three alternating runs each of `http`, with 10 validators, on a virtual machine of 8 cores with IFMA, at 20,000/s
unless stated. The steal was under 3%. The figures are the gateway's µs per payment; the target is 67.

| change | before | after | kept |
| --- | --- | --- | --- |
| CORS, the version check and escaping outside the router, at 25,000/s, which saturated the machine | 112, 114, 124 | 102, 101, 100 | yes |
| Find a batch's votes by address again, no string per hash, one buffer per reply, and a vectorized scan for escapes. At 25,000/s, and not alternated | 102, 101, 100 | 92, 89, 90 | yes |
| Three HTTP threads instead of eight, at 25,000/s | 92, 89, 90 | 81, 84, 89 | no: one run fell a second behind |
| A runtime for each thread, so that no connection moves | 103, 100, 99 | 101, 101, 103 | no |
| Huge pages for the heap | 106, 95, 92 | 99, 100, 85 | no |
| mimalloc retains full pages | 103, 105, 109 | 120, 122, 106 | no |
| All changes since release 0.2 | 115, 115, 114 | 105, 110, 106 | |

Wrong guess: that the cold state of 10,000 connections is the cost. With 1,000 it was 98, 96 and 99 µs, against 103, 105 and 109.
The driver's threads take a fifth of the time. Of the rest, the kernel takes 32%, the allocator 18%, and hyper, axum and their
types 13%. No function of ours reaches 2%. Even a hand-written HTTP/1 server without any allocation would thus take about 75 µs on this machine.
