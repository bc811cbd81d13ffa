# The wallet service

**Problem.** A backend kept one SDK wallet for each user. Each took a store, 175 to 313 KB and several descriptors, and a core made 51 to 277 payments/s.
After a crash, nothing knew which of millions of stores had an unfinished payment.

**Decision.** [One process](../docs/wallet-service.md) runs the unchanged `WalletMachine` for each account that has work, as one task, and drops it afterwards.

| question | choice | alternatives |
| --- | --- | --- |
| The wallet's store is synchronous | It reads and commits in memory. Its task fetches what it lacks, as the SDKs do, and awaits the real commit before it uses any output. | A blocking thread for each account allows hundreds of open accounts, not 50,000. |
| Opening reads about 20 keys | Keys of one byte, which have no parameter, share the account's row. The service needs no list of the wallet's keys. | One row for each key costs 20 lookups, and 3 to 5 writes for each step. |
| Votes take 2 KB of a certificate, with 40 validators | They end its encoding, so the store cuts that suffix off and keeps it once, under its hash. | A new layout in the wallet would need a migration of every SDK store. |
| Every wallet verifies its certificate | `PreparedKeys::enable_cache` remembers the hashes of valid lists of signatures. | Trusting the client's check would change the wallet's rules. |
| The wallet frees a failed payment's key | The service's own record keeps it. | A request that a paused instance forwards late could pay after the caller has seen `failed`. |
| Who owns an account | Ranges are a function of the list of live instances, and each takes its own without asking. | A negotiated release adds states, and no safety: the commit is fenced either way. |
| The fence | The lease and the account's version. | The lease alone misses a commit that takes effect after its timeout. The version alone lets the old owner accept a payment after the new one's scan. |
| A request at another instance | HTTP to the owner. | A queue in the database needs polling for every answer. |
| A commit in PostgreSQL | One statement over arrays. | With `BEGIN` and `COMMIT`, a paused instance would hold the locks that its successor needs. |
