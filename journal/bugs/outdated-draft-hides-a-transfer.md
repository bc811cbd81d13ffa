# An outdated draft with `--discard all` could hide an open transfer

**Found by** a model that read [the fix for kept seizures](kept-seizure-loses-its-quorum.md). It was not shown on processes.

**Symptom.** Operators approve two drafts with `--discard all`. The first ends a seizure, the owner signs a later transfer, and the account is seized again. The second draft keeps the old seizure with its old bound,
by which no later transfer has a certificate. So the treasury would reissue an amount that can still be paid. Its list of ended seizures is outdated too.

**Cause.** `submit` only checked that the address has some bound.

**Fix.** It refuses such a draft if another configuration has discarded the seizures since, which the numbers show. That replaces the check of each bound.

**Test.** `draft_that_discards_all_is_outdated_only_by_another_such_configuration`.

**Cost.** The second draft must be drafted and approved again, even if it keeps nothing. Validators do not check this, because they must accept configurations in any order.
