# Reads and preflights on workers

## Problem

The state machine looked up every address of a read, at 0.4 µs each, and hashed and signed the replies. The mixed peak has 260,000 reads per
second, and wallets add a preflight to each payment.

## Options

| option | verdict |
| --- | --- |
| Read on the connection's thread | It saves two hand-offs. But the read overtakes the certificates before it on its connection, so a wallet would miss its own payment, and no admission bounds the work. |
| **A job that starts in queue order** | Chosen. The reads of one turn share it. |
| A commit number in each row | The row is full, and a batch of hundreds nearly always includes a busy account. |
| **The commit of the changes that exist when the job ends** | Chosen. Without pending changes, the reply waits at most for the running commit. |

An absent or withheld account needs no help from the state machine: the job's finder has every account that exists when it starts, and the row has the flag.

## What concurrency broke

- **A row had states that no set of transfers gives.** A self-payment showed its debit without its credit, and a payroll only some outputs to one recipient.
  A transfer now writes each row once. The simulator cannot show this, so a test with two threads does.
- **A slow job reported a lower sequence after a faster one.** One job at a time would let a low-priority worker delay gateways, and one for each connection would weaken the
  guarantee. Instead, the state machine remembers the sequences of replies while other jobs run, and repeats a read that has a lower one.
- **The view may change during a job.** The state machine then repeats the read once. Our first design checked again at the release, which let faulty validators' announcements starve a read.
- **A finder taken at dispatch mixed old absences with new balances.** The simulator's seed 324 showed that. The job takes it now.
- **A signed read of many accounts showed debits without their credits.** We had taken that for lagging credits, but the promise checker requires one state, and failed in two
  of three runs. The state machine therefore evaluates a signed read of several accounts itself.

Unsigned reads and preflights serve unrelated clients, so each of their accounts is read at an instant of its own.

## Figures

This change was not timed alone. It moves work, and saves none. In the [replay](../experiments/validator-replay/README.md) (one validator of 40, 4 cores, 16 million
accounts), a build with it, the owner thread, and cheaper lookups and direct votes used 16.6 and 17.2 s of CPU time, against 17.2 and 16.8 before all of them.
