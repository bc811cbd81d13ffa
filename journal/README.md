# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are of the code at that time;
[Performance](../docs/performance.md) has the current ones. [bugs/](bugs) has one file for the cause and fix of each defect.

## Protocol

- [Which design family](design-family.md)
- [Why votes are on batches](batches.md)
- [Transfers of kind 1](transfer-kinds.md)
- [Encodings for releases, account signers and validator key versions](future-encodings.md)
- [A type for the operation of a slot](slot-operation.md)
- [Explicit messages](explicit-messages.md)
- [Refused sets in vote lists](vote-lists.md)
- [Why votes are Ed25519](vote-signatures.md)
- [Thrifty voting](thrifty-voting.md)
- [Address prefixes](address-prefixes.md)
- [One hint for two coordinates](summed-hints.md)
- [Access to private data, and the cost of queries](access.md)
- [The opening fee](opening-fee.md)
- [Validators sign the opening fee](signed-opening-fee.md)
- [Accounts that are opened after the genesis](opened-accounts.md)
- [The price of an open slot's bytes](lock-price.md)
- [A permanent lock in 32 bytes](permanent-locks.md)
- [A second instance, and evidence of double signing](double-signing.md)
- [Model checking releases](release-model.md)
- [Witnesses](witnesses.md)

## Expiry, issuer and keys

- [Model checking cancellation](cancellation-model.md)
- [Revocation, cancellation and confirmation at the servers](expiry-servers.md)
- [Expiry in wallets](expiry-in-wallets.md)
- [No new transfer without a connected quorum](no-transfer-without-a-quorum.md)
- [Issuer controls](issuer-controls.md)
- [Validator key changes](key-changes.md)

## Signatures and hashes

- [Signature verification](signature-verification.md)
- [Field multiplication with AVX2](avx2-multiplication.md)
- [Signing direct votes in groups: built and removed](direct-vote-signatures.md)
- [Hashing](hashing.md)
- [The hash of keys that clients choose](account-hash.md)

## Validator

- [The validator's components](validator-components.md)
- [The ledger's components](ledger-components.md)
- [The account table](account-table.md)
- [Flow control at the validator](validator-admission.md)
- [A validator's cost per payment](validator-cost.md)
- [A validator's threads](validator-threads.md)
- [One thread owns the state machine](state-thread.md)
- [Rounds, and one hand-off for a batch](validator-rounds.md)
- [Prepared batches](prepared-batches.md)
- [Reads and preflights on workers](reads-on-workers.md)
- [What the traffic beside payments costs a validator](side-traffic.md)
- [A CPU-time budget for side traffic](side-traffic-budget.md)
- [A certificate lookup decodes one block](certificate-lookups.md)
- [The bytes and the recovery time of equivocated slots](equivocated-slots.md)
- [What 5,000 equivocations per second cost a validator](attack-cost.md)

## Storage and recovery

- [The write-ahead log](write-ahead-log.md)
- [Pipelined commits](pipelined-commits.md)
- [Snapshots without a pause, and locks that never end](snapshots-and-locks.md)
- [Typed entries and lock votes in recovery reports](typed-entries.md)
- [A truncated fingerprint gets no vote](truncated-fingerprints.md)
- [Restart with 40 million accounts](restart.md)
- [Generations, and one decision for a validator's start](generations.md)
- [A log that returns during a recovery](returning-log.md)
- [Starting with missing files](missing-files.md)
- [A wallet's migration asks before a payment that it cannot verify](unconfirmed-migrations.md)
- [Model checking disk-loss recovery](recovery-model.md)
- [An upgrade withholds the locks beside equivocation proofs](withholding-after-an-upgrade.md)
- [Checkpoints](checkpoints.md)
- [Pruning and state sync](pruning.md)
- [Catch-up and abandoned transfers](catch-up.md)
- [Catch-up over a slow link, and after a clock correction](slow-catch-up.md)
- [One archive follower, and the other shared mechanisms](archive-follower.md)

## Gateway and network

- [Transport: cost per byte and per connection](transport.md)
- [Connection limits: who loses when a port is full](connection-limits.md)
- [Reconnection storms](reconnection-storms.md)
- [Lossy routes](lossy-routes.md)
- [Flow control](flow-control.md)
- [Shed payments keep their order of arrival](arrival-order.md)
- [Windows open from idle by a slow start](slow-start.md)
- [Full batches do not wait for a long batching delay](full-batches.md)
- [Reads and lookups spare a lagging validator](lagging-validators.md)
- [Liars that help and refuse in turn](alternating-liars.md)
- [A gateway's cost and a payment's latency](gateway-cost.md)
- [The gateway's engine waits for no job](gateway-engine.md)
- [A gateway's threads, and what delays a batch there](gateway-threads.md)
- [Gateway entries in the network file](gateway-entries.md)
- [Batchers](batchers.md)
- [One write per tick](one-write-per-tick.md)
- [Certificates that a failed gateway has not delivered](undelivered-certificates.md)
- [The gateway's capacity and overload control](gateway-overload.md)
- [The HTTP API and the SDKs](http-api.md)
- [URLs: plain HTTP, passwords and API keys](urls-and-plaintext.md)

## Wallets and clients

- [The wallet: evidence, storage and payroll identity](wallet.md)
- [One wallet core](wallet-core.md)
- [What a wallet believes, and what it may still pay](wallet-trust.md)
- [One state for each payment](payment-state.md)
- [`cancelled` and `not_sent` need evidence](results-need-evidence.md)
- [Every store is a device](every-store-is-a-device.md)
- [Slot ownership](slot-ownership.md)
- [Batched proposals](batched-proposals.md)
- [Preflights](preflights.md)
- [The cost of wallets' traffic](wallet-traffic-cost.md)
- [Prefixes in preflights](preflight-prefixes.md)
- [A wallet waits for a credit before it refuses a payment](wait-for-a-credit.md)
- [Reporting a locked account](reporting-a-locked-account.md)
- [Stores and slow links in the Python and TypeScript wallets](sdk-wallets.md)
- [The wallet service](wallet-service.md)
- [The gateway router](gateway-router.md)
- [A client's failover](client-failover.md)
- [Clients leave a slow gateway](slow-gateways.md)
- [Clients and servers behind proxies](clients-behind-proxies.md)
- [Payroll runs](payroll-runs.md)
- [A control total replaces the guessing of commas and the checks of appearance](control-totals.md)

## History and merchants

- [The indexer's store and sources](indexer.md)
- [The indexer's segments](indexer-segments.md)
- [The indexer's partitions](indexer-partitions.md)
- [The indexer's completeness](indexer-completeness.md)
- [The streaming feed](indexer-streams.md)
- [The support page](support-page.md)
- [Only the operator drops the last commit of an old indexer store](indexer-unconfirmed-tail.md)
- [Keeping history once validators prune](history-export.md)
- [An acknowledgment identifies its store](history-store-identity.md)
- [Payment requests, refunds and webhooks](requests-refunds-and-webhooks.md)

## Tests

- [Deterministic simulation](simulation.md)
- [The simulated operator responds to a damaged lock](simulated-operator-and-damaged-locks.md)
- [Checks that had become less strict than their promises](restored-checks.md)
- [One testkit](testkit.md)
- [Fuzzing](fuzzing.md)
- [Fault injection on one machine](fault-injection.md)
- [An independent check of the promises](promise-check.md)
- [Reproductions that no longer fitted the product](adapted-reproductions.md)
- [What the code assumes about the file system and its libraries](library-assumptions.md)

## Documentation

- [The manual's layout, and its generated pages](manual.md)
- [Deleting the code for programs of release 0.4.0](deleting-0.4-support.md)

## Benchmarks

- [The load generator and its audit](load-generator.md)
- [The benchmark sends a wallet's requests](benchmark-clients.md)
- [The audit starts with a second pass over the attacked slots](bench-deferred-slots.md)
- [The peak on one machine](peak.md)
- [Where the time goes in release 0.5.0](time-0.5.md)
- [Where the time goes in release 0.6.0](time-0.6.md)
- [What the fixes of release 0.6.0 cost an ordinary payment](cost-of-fixes-0.6.md)
- [Runs on separate machines](separate-machines.md)
- [Why a validator is one process on one machine](one-machine-per-validator.md)
- [The speed of wallet commands, history and restarts](interface-timings.md)
- [The figures of release 0.2](figures-0.2.md)
- [The figures of releases 0.3 and 0.4](figures-0.4.md)
