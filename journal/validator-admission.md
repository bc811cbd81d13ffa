# Flow control at the validator

## Problem

With 13 of 40 validators down, one slow validator stopped the network. Past 1 s of queueing, its locks were due for the archive.
That step had strict priority and scanned every lock, so it took up to 96% of the state thread. Its cached batches expired at the
same age, so certificates came back as whole records. Separately, each certificate lookup rehashed its record, budgets were
divided by connection, and a listed gateway could make a validator refuse votes by sending it certificates that it had to decline.

## Decisions

**Partial votes keep no state.** The first design merged a partial batch into the cached one, and voted again on every leaf. That costs
work in proportion to the batch, and its result depends on what is cached. A vote on exactly the request's leaves needs neither. The price
is that a gateway keeps several votes per signer. Two such votes are no evidence, which needs two transfers for one slot, and no rollback,
which needs a vote beyond the log's end.

**Each listed gateway has its own windows.** A shared budget makes a rejection depend on the other gateways, which a gateway cannot see.
The price is memory that grows with the number of listed gateways: 20 MiB of cost each, or four times that for one that opens more connections.

**Housekeeping is one more flow of the fair queue,** with about a ninth of a busy thread, and a pause of 2.5 ms on an idle one.

| option | why not |
| --- | --- |
| Yield to every gateway task | Sustained load would then never archive a lock. As a prototype it still took 22 to 45% of the thread. |
| Pause for nine times the measured step | The state machine learns the time only at its next call, which may follow a long idle period. |

A test found a flaw in the old scheduler: a class kept its debt over idle time, so one large batch let three housekeeping steps precede
the gateway's next request. An idle scheduler now clears all debts.

**A lock is archived after 5 s,** or early once recent locks keep 320 MiB of batches alive. An abandoned transfer now completes 4 s later.

**The batch cache has two tiers.** Under mixed traffic nearly every batch keeps a leaf that is never certified, so a single tier would always
be full: 48 MiB per gateway. Such batches move to a tier of 64 MiB for all gateways.
[Later](prepared-batches.md), a batch leaves at once if every vote of its certificate refuses those leaves.

**Catching up requires an absence.**

| signal | why it is not enough alone |
| --- | --- |
| Declined certificates, as before | A dishonest gateway withholds a certificate, and sends its successor 24 times. |
| The age of the records that the relay supplies | A sender can hold certificates back for minutes. |
| Fresh certificates that lack this validator's vote | Byzantine validators can complete one gateway's quorums and no other's. |
| The relay's count of unread records | It includes records that the validator has. |

What nobody else can cause is that the validator does not hear from its relay, or from any peer. So old records count only after such an absence.
Two limits remain. Within 30 s of a real absence or restart, an adversary with 20,000 withheld certified transfers per second can start
a refusal, and sustain it for 10 minutes. And a clock that is over 2 s ahead makes every record old, which prolongs the refusal while
the others settle 20,000 transfers/s without this validator.

**A lookup hashes 64 transfers.** Whole trees take 80 bytes per transfer, so 64 MiB would hold 4 s at 230,000/s. The cover of each block
of 64 leaves takes about 2 bytes, and is copied from the tree that the validator has when it applies the record. What remains is reading
and decoding the record, which still grows with its length. [certificate-lookups.md](certificate-lookups.md) replaces these covers.

**`Authorize` has a rate limit per connection.** Closing the connection would turn the flood into one of TLS handshakes, which cost more.
Pausing its reads would keep an evicted connection's memory.

**A delegate's pool is chosen at its next handshake,** because moving an open connection between pools would put a lock on every read.

## Measurements

All are from one run of the optimized test profile on 32 shared cores with a load average of about 130, so only counts and ratios mean much.

| transfers in the record | lookup with its covers cached | without, as before |
| --- | --- | --- |
| 512 | 71 µs | 213 µs |
| 4,096 | 423 µs | 1,703 µs |

Each is the median of 41 requests to one validator of 4, on a memory disk, with as many accounts as transfers.

With 4 validator processes, 1,000,000 accounts, 30,000 payments/s and 3,000 replays/s, one validator was down for 25 s. It then reported that
it was catching up for 3 to 5 s, applied about 900,000 transfers, and voted again within about 2 s of reaching the others. The one other validator
that I watched never reported it, and rejected nothing as overloaded or as an unknown batch. The audit passed.
