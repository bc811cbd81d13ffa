# An outdated draft with `--discard all` could hide an open transfer

**Found by** a model that read [the fix for kept seizures](kept-seizure-loses-its-quorum.md). It was not shown on processes.

**Symptom.** Operators approve two drafts with `--discard all`. The first ends a seizure, the owner signs a later transfer, and the account is seized again. The second draft keeps the old seizure with its old bound,
by which no later transfer has a certificate. So the treasury would reissue an amount that can still be paid. Its list of ended seizures is outdated too.

**Cause.** `submit` only checked that the address has some bound.

**Fix.** It refuses such a draft if another configuration has discarded the seizures since, which the numbers show.

The first version dropped the check of each bound. A model that tested it then installed an outdated draft on processes: a discarding configuration had replaced a routine one of equal number, so the numbers showed nothing.
`submit` now also refuses a discarding draft with the number in force, and the check of each bound is back, for a configuration that another program has submitted.

**Test.** `draft_that_discards_all_is_outdated_by_another_such_configuration_or_an_equal_number`.

**Cost.** The second draft must be drafted and approved again, even if it keeps nothing. Validators do not check this, because they must accept configurations in any order.
