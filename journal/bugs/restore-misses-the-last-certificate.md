# A restore left the last transfer missing, although validators served its certificate

**Found by** the promise checker in CI, in a run with `--pruning`: `wallet_outcomes_are_right` failed once.

**How it showed.** An outdated copy was refused with exit code 9, and `wallet restore` succeeded. The next payroll was refused
with exit code 11, because one transfer was missing. Nothing was paid twice or lost. Without an indexer, only
`--accept-missing-history` ended that state, and it gave up the protection against a repeat.

**Cause.** The logs show that two of four validators were restarting during the copy's state query, and that the indexer began
to listen about 40 ms after the restore had started. Without a quorum of direct replies, a wallet asks a gateway, whose reply
proves the sequence but has no certificate. So the wallet closes the slot as missing. The restore then queries the next slot, and
asks validators for no earlier certificate, which leaves only the indexer.

**Fix.** If the account's last transfer is still missing after the indexers, `Wallet::import_history` fetches its certificate
from the validators. The Python and TypeScript SDKs reach only gateways, and need an indexer as documented.

The checker was also wrong. It ignored the restore's `missing_transfer_count`, although a certificate can be pruned, or the
validators and the indexer down, during a restore. It now repeats the restore as docs/reference/cli.md says, for at most its usual
timeout. It still never accepts missing history, and the next payment must still be final without `--allow-repeat`.
A restore that always needed a repeat would have passed, so a run now also fails if no first restore was complete, or, as a model that reviewed this asked, if the repeats time out.

**Wrong guesses.** A lagging indexer: the import already waits 3 s for one. Pruning: the transfer was under 100 ms old.

**Test.** `restore_imports_the_last_certificate_after_a_gateway_has_reported_its_slot`, in
`crates/cli/tests/cli/unreachable_validators.rs`, has no indexer and fails without the fix.

**Cost.** A restore whose indexers lack the last transfer makes one more state query.
