# An indexer's first start after the upgrade named an outdated copy

**Found by** a model that tested [the store's watermark](validator-prunes-for-an-earlier-store.md), which caused it.

**Symptom.** An indexer of 0.5.0 was upgraded while its volume was not mounted, and started on an earlier copy. The validators refused that copy. Once the volume was back, the watermark refused the real store, so nothing was pruned.

**Cause.** A start wrote an absent watermark for whatever store it found, although the validators' bindings knew better.

**Fix.** An absent watermark is written only after a validator has accepted the store, as an exporter's always was.

**Rejected.** Ordering two stores by their record counts: a copy that has run for a while has more. Deleting the watermark after a refusal: a kill before that answer leaves it, and any faulty source can refuse.

**Test.** `first_start_without_a_watermark_names_only_a_store_that_a_validator_accepts`.

**Cost.** An upgraded indexer that no validator lists has no watermark until one does, as in 0.5.0.

## A validator without a binding

A model that tested the fix stopped an indexer of 0.5.0, wiped one validator, and first started the new indexer on an outdated copy. Three validators refused that store. The recovered one had no binding and accepted it,
so the watermark named the copy, in 2 of 2 runs. Nothing is lost.

The indexer now needs f + 1 acceptances, or else one acceptance and no refusal, 2 s after all but f sources have answered. Tolerating f refusals was rejected: usually few validators list the key, and with two the only refusal is the honest one.
So a faulty source can keep such an indexer without a watermark, which the log reports, until `init --adopt`. The test is `validator_without_a_binding_does_not_name_a_store_that_others_refuse`.
