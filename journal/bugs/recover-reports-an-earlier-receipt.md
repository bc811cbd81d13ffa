# `issuer recover` reported an earlier receipt as a new reissue

**Found by** a model that tested the issuer's commands. Release 0.5.0 has it.

**Symptom.** Of 100 stranded, a run with the wrong `--earlier-reissues 50` paid 50. Every run with the right 0 then printed that transfer as a new reissue of 50, and paid nothing.

**Cause.** The idempotency key had the sum of the treasury's own reissues and the stated one, which was 50 in both runs.

**Fix.** The key and the reservation have only the treasury's own sum, which each reissue raises. The key has another form, so that none of 0.5.0 matches it.

**Test.** `corrected_sum_of_the_former_treasury_gets_a_new_reissue`.

**Cost.** If 0.5.0 has reserved a reissue with a stated sum and stopped, that reservation no longer excludes another device of the treasury. The two new reservations still exclude each other.
