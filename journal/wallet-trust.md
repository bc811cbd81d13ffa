# What a wallet believes, and what it may still pay

Trials of release 0.2.0 as a wallet company would use it found these faults. A payment of 500 that timed out offline went out
after a later credit. A restored backup paid a payroll again. A stale gateway and indexer gave a wrong balance and a statement
with 22,392 of 36,013 rows, with exit code 0. A gateway that hid a lock made the SDKs lock the account. A mistyped output path
destroyed the key. The options below were compared by reasoning; none was timed, because the machine was shared.

## Signed answers

| question | chosen | rejected |
| --- | --- | --- |
| Is the slot unlocked? | A new request whose reply signs one of four states with the wallet's nonce | Signing `QuerySlots` charges every bulk lookup. Signing the lock's id adds nothing: the transfer has its sender's signature, and the wallet counts only `unlocked`. Asking every gateway needs an honest one |
| Is the certificate delivered? | q signed reads of the payer beyond the slot | A signed acknowledgment is a signature on the payment path. The read is also stronger: applied, not deferred |
| What is the balance? | The median of q signed reads | Always reading directly is impossible for the SDKs |

Requiring q valid signatures exposed two liveness faults in the driver. It passed signatures on unverified, so one fast validator
with a forged one made every reply useless. And it waited only 50 ms for slow validators, so f fast liars displaced honest replies.
It now verifies one batch per query, and waits up to 1 s unless every connected validator has answered.

`busy_client_spreads_the_load_of_a_failed_gateway` then failed, rightly: its mock gateways returned unsigned balances.

## Timeouts

A payment with a deadline stays in memory until the commit that signs it. Storing it with an expiry would need removal from the
middle of the durable queue, and a wall clock to survive a restart. Withdrawing it only at the timeout would leave the 500 behind
after Ctrl-C. Of several callers with one key, the earliest deadline wins, so nobody is told `timeout` for a payment that is dropped later.

The first version answered a step's commands before it sent that step's results, so a dropped payment could be reported as `timeout`.
With 2,000 concurrent callers the test failed in 36 of 40 runs, and in none of 150 after the order was reversed.

## Restores

Idempotency keys are not on the ledger, so the wallet compares outputs. Confirming every payment after a restore would teach scripts
to always confirm. Consuming an imported output at its first confirmation fails when June's salary consumes May's, and May is then
repeated. So imported outputs stay for good, and a recurring payment with a constant memo needs confirmation each time. The import is
one request per transfer, which an indexer's default rate limits to 400 per second.

## Corruption

A value's checksum cannot reveal a lost key. Checksummed buckets of key hashes would keep opening fast, but need a migration, and
a corrupt page pointer can lead to an old bucket with a valid checksum. redb's Merkle checksums cover that, so the limit of 128 MiB
on verifying them is deleted. Extrapolating 46 ms for 110,000 payments, opening after a million now takes about 0.4 s instead of
0.8 ms. redb does not verify later reads, so the backend remembers one checksum per page, and [now saves them](clients-behind-proxies.md#a-long-history).

## Output files

Comparing paths or inodes with the open wallet misses other wallets, exported keys and validator keys. Refusing every existing file
breaks a repeated `history --csv`. So protected files are recognized by their first 4 KiB.

## Figures before these changes

`scripts/measure-wallets`, six runs at commit `b6c8a68`: 40 validators with their relays and two gateways on one
32-core AMD EPYC machine, one funded account, no other traffic, with real signatures, TLS and fdatasync.

| measurement | median | range |
| --- | --- | --- |
| `wallet payroll` of 100,000 new recipients, whole command | 2.3 s | 2.1 to 4.1 s |
| the same file again, which pays nothing | 1.3 s | 1.2 to 1.5 s |
| `wallet pay`, whole command | 0.10 s | 0.09 to 0.22 s |
| `wallet pay` after a million payments | 0.10 s | 0.09 to 0.12 s |
| opening after 110,000 payments (verified) | 46 ms | 43 to 61 ms |
| opening after a million payments | 0.8 ms | 0.7 to 1.4 ms |

A payroll first reads all of the wallet's payments. In one run, that added 2.7 s for a wallet with a million of them.

Separate payments from one account, where each caller waits for a receipt before its next payment:

| callers | payments/s, median | range | p99 latency, worst run |
| --- | --- | --- | --- |
| 1 | 79 | 72 to 81 | 20 ms |
| 100 | 4,100 | 3,700 to 4,300 | 43 ms |
| 1,000 | 20,300 | 18,900 to 22,100 | 66 ms |
| 10,000 | 27,400 | 26,000 to 29,400 | 573 ms |
