# Withheld certificates kept a returning validator from voting

**Found by** the model that built [the refusal](../validator-admission.md), which recorded it as a limit.

**How it showed.** After an absence of 10 s, anyone who released over 20,000 withheld certified transfers per second kept the validator from voting for 10 minutes.
With f others down, that stopped payments.

**Cause.** A validator refused votes and reads while it was catching up, to leave its time to the backlog.

**Fix.** The refusal is deleted. Gateways and `status` count such a validator as voting. It still declines single certificates of larger batches, which
its relay supplies later, and publishes no cut, for which the next publisher stands in.

**Test.** `old_records_stop_no_vote_and_single_certificates_only_from_the_own_relay_and_after_an_absence`, which required the refusal before.

**Cost.** A validator that is far behind now verifies batches of which it refuses a part, and answers reads with old balances, as a slow one always did.
With 4 validators and 200,000 accounts on three shared cores, at 10,000 payments/s, a backlog
of 140,000 transfers took 2.3, 2.2 and 5.6 s with the refusal, and 2.1, 1.4 and 1.6 s without (alternating, development profile). The cost at the peak rate was not measured.

**A mistake in that fix.** It also made the validator ready, so a rolling restart moved on while this one still refused most senders' transfers. A model
that compared the documents with the promises of 0.3.0 found it. `/ready` fails again (`validator_is_not_ready_while_it_is_catching_up`). No peer or gateway reads it, so withheld
certificates can delay only the operator. Reads stay allowed with the votes: a wallet needs q of them before it signs.

**It was still [ready just after a start](ready-before-catch-up.md).**
