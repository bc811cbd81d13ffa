# A slow validator looked like a lock

**Symptom.** Three of four validators held one transfer, and the fourth its rival. With one of the three paused, Python and the CLI reported `account_locked`
after 2 s, and Python did so with that validator 300 ms from the gateways too. Relays completed the transfer soon after, and the wallet still gave the stored verdict.

**Cause.** The wallet took a refusal of both transfers as proof. But a gateway refuses for a single validator's conflict once the other votes are overdue, and the hedge
delay follows the fastest quorum, so every honest gateway refuses again and again. After the first refusal the wallet also submitted the rival, which can take the vote of a slow validator that has no lock yet.

## Options

| option | verdict |
| --- | --- |
| Require a signed lock of all n validators | Covers a pause, but not a validator that answers a slot query within its 1 s and a vote after the hedge delay. With one of 40 down, no account would be reported. |
| Let gateways wait for every vote of a disputed transfer | Each equivocation would hold its batch until the timeout while any validator is down. |
| Let gateways omit a rival that cannot complete | Needs no new field, but hides the evidence of another copy from a cancellation. |
| **Send the highest count of locks** | Chosen. Refusals count only if that count and the validators without a signed lock are fewer than q. Until then the wallet submits only the first transfer. |

The count is unsigned, like the refusals, and only prevents a verdict or permits the submissions. It is an optional member of the HTTP reply. The stream protocol's reply
cannot grow for 0.4.0 clients, so there the first option applies, to a Rust wallet that reaches no quorum directly.

## Cost

A 2 to 2 split with one validator down looks like 3 to 1, and gets no verdict until that validator returns. A validator that withholds the account refuses the direct read, so its
lock is not counted either: after one recovery among four, Python reported `account_locked`, and the CLI timed out with the equivocation as the cause.
