# A payee that spends a final credit gets `insufficient_funds`

**Found by** a model that read the journal of release 0.5.0, and shown on processes.

**Symptom.** A gateway returns the certificate of 500, and fails before the delivery. The payee then pays 400, with a timeout of 30 s. It exits with code 5 after 1 s, and a relay applies the credit after about 5 s.

**Cause.** The wallet [waited a fixed second](../wait-for-a-credit.md). A balance says nothing about transfers that are final and only locked.

**Fix.** A refusal needs a proof. A quorum accepts the new predicate `MaxBalance` only if the balance and the outputs of late locks together stay below the payment. Each quorum has an honest
voter of every final transfer, which holds its lock or has applied it. Without the proof, the wallet keeps reading for 25 s, and a deadline gives a timeout. `wallet payroll` follows the same rule.

| option | verdict |
| --- | --- |
| Wait for relays before every refusal | Each true refusal, and every payment behind it, would take over 15 s. |
| Relays complete a failed gateway's locks at once | It narrows the window, and proves nothing. A host's failure shows only as silence, and so does a stall. |
| The gateway writes the certificate before its reply | Another write to each validator for each batch. A host's failure still loses the socket buffers. |
| An index of late locks by recipient, updated with each lock | When all locks are late, as under overload, it adds work to every transfer. |
| **List the late locks on demand, at most every 250 ms** | Chosen. Only a lock that is archived, after 5 s, costs anything without a query. |

The first three and the index were rejected on paper.

**Tests.** `payment_waits_for_a_final_credit_whose_certificate_no_validator_has` and the two after it, and `lock_counts_toward_a_max_balance_between_its_two_ages`.

**Cost.** The proof replaces the last read of a true refusal. The first version read once more, and simulator seed 5222, whose state queries took 3 s each, then ran out of time. Anyone can read the sum of an address's late credits, seconds before its balance shows them. Refusals take 25 s if no quorum gives the proof:
for a withheld account, or while over 65,536 outputs are late. Wallets must upgrade after validators and gateways.

**What remains.** The proof omits a payer that has equivocated. [A deadline](deadline-refuses-a-final-credit.md) and [a restart](restart-hides-late-credits.md) needed further fixes.
