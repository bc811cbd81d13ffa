# One cancellation let any client stall a gateway of 0.4.0

**Symptom.** In the documented upgrade, validators precede gateways. Once q validators were upgraded, an account could cancel one slot, and then submit a transfer
for that slot ten times per second. Each time the old gateway fetched the slot's certificate, failed to decode a transfer without outputs, and closed its connection
to that validator. [The design](../expiry-servers.md) had kept new variants out of refusals and slot queries, but `GetCertificate` returns one too.

Four upgraded validators, one gateway of 0.4.0, ten accounts, on a busy machine in the test profile. Another account pays in a loop for 8 s:

| the resubmitted slot has | payments |
| --- | --- |
| An ordinary certificate | 903; 1,381 |
| A confirmed transfer | 781 |
| A cancellation | 39; 42 |
| Nothing, because `enable_expiry = false` rejected the revocation; the transfer then settles | 913 |

**Fix.** Operators set `enable_expiry = false` when they upgrade a validator, and remove it after the last gateway. The validator then rejects `ExpiryVote` as unsupported.
No old validator, indexer or exporter falls behind either, and no open revocation blocks an old validator's recovery.

| rejected | why |
| --- | --- |
| A new request for certificates, and none for a cancellation in the old one | It protects only gateways, and the old form stays for ever. |
| Off by default | Every new network would need the key, and a wallet that revokes a slot waits until a quorum has it. |
| A start time instead of a switch | It saves the second restart, but one late operator makes the time wrong at all others. |

**What failed.** The switch alone moved the stall to new gateways. The driver paused a validator's votes after that rejection, so with 100 revocations per second a transfer
took up to 2 s in the driver's simulation. The rejection now concerns only its own request.

**Cost.** A second rolling restart of the validators. Wallets upgrade after it, so a wallet of 0.4.0 can still meet a certificate that it rejects. It reports an error, and
the runbook of 0.5.0 lists those cases. No server can prevent them: a confirmed transfer has no ordinary certificate.

**Tests.** `validator_with_expiry_disabled_stores_no_request`, and `validators_with_expiry_disabled_are_not_paused_for_transfers`.
