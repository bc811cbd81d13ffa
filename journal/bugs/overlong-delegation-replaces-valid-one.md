# A running indexer adopted a delegation that every validator refuses

**Found by** a model that reviewed the fixes of the history.

**Symptom.** A renewal for 365 days was signed with a clock 10 days ahead. After the validators' next restarts the indexer had no source.

**Cause.** Loading had stopped checking the lifetime, so that an indexer can [start with a clock that is behind](retention-discards-payments.md). The reload relied on that check.

**Fix.** A delegation that is too long by the local clock replaces only one that is invalid by that clock too.

**Test.** `overlong_delegation_does_not_replace_a_valid_one`.

**Cost.** With a local clock that is days behind, a renewal for 365 days is adopted up to that much later. A restart still takes the file as it is.
