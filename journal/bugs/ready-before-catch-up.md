# A validator was ready between its start and its catch-up

**Found by** a model that reviewed [the readiness during catch-up](catch-up-refuses-votes.md), on real processes.

**Symptom.** After a long absence, `/ready` answered 200 for about 0.25 s, and only then "catching up". A rolling restart could move on in that time.

**Cause.** A validator opens no connection, so it learned that it was behind only from 15,000 old transfers.

**Fix.** After each connection to its validator, a relay sends one empty `ApplyCompact` once the validator has every record that q - 1 peers first listed.
A started validator is unready until then, but for at most 10 s after it has become active, because a relay of 0.3.0 sends none. It votes as before.

**Rejected.** A fixed delay: a relay first lists up to 900,000 ids of its own validator, so a short one would not do, and a long one would slow every restart.

**Tests.** `initial_catch_up_ends_only_after_the_records_from_before_the_start`, `initial_catch_up_times_out_if_the_relay_reports_no_end` and
`validator_is_not_ready_while_it_is_catching_up`.

**Cost.** Readiness waits for one list from each of q - 1 peers, or for 10 s. No message changes.
