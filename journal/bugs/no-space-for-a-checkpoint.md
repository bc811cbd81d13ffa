# Checkpoints stopped although the validator could have freed their space

**Found by** a model that followed two leads of a review of the storage changes. Both were reproduced in virtual time.

A validator that stores no checkpoint can prune no later record, so its disk fills and it stops voting.

| cause | fix | test |
| --- | --- | --- |
| A volume counted as nearly full only below a quarter of the archives, or 2 × `min_free_bytes`. With archives smaller than four checkpoints, prunable records kept the next checkpoint's space | Unless the archives are within an explicit limit, it also counts below `min_free_bytes` plus two checkpoints | `history_that_is_smaller_than_four_checkpoints_is_pruned_to_fit_the_next_one` |
| Signed rows without a certificate stayed in `checkpoint.N.tmp` until newer rows replaced them, even if those then did not fit | They are deleted when the next computation lacks space, or a later turn finds the disk full. A restart does the same | `uncertified_rows_are_deleted_if_the_disk_is_full_or_the_next_checkpoint_does_not_fit` |

**Cost.** On such a volume, pruning starts earlier. Above an explicit limit, that includes records that a stalled consumer lacks. A validator whose deleted rows are
certified later must download them.

**Limit.** Archives within an explicit limit keep the old thresholds, because other files must not delete history that the operator has asked for. The volume
needs room for that limit and four checkpoints. On a smaller one, the history and the checkpoint cannot both fit, and a fix would have to delete records that a
consumer lacks although the limit is not reached. The validator loses nothing, and resumes with more space or a lower limit:
`known_issue_explicit_limit_on_an_undersized_volume_stops_checkpoints`.
