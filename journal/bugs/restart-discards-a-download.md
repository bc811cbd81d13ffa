# A restart or another peer discarded a checkpoint download

**Found by** the models that fixed [downloads on slow links](slow-link-downloads.md), which left two expected failures. Neither was shown on processes.

| symptom | cause | fix |
| --- | --- | --- |
| After a restart of the relay, all chunks were fetched again | Only the relay knew which ones its validator had | It asks with `Resume` before its first download on a connection |
| So they were after a restart of the validator | The file had no index before its footer, and a start deleted it | A download's file starts with the certificate, and each chunk follows its index and path. `Resume` verifies them again |
| A download that outlasted two checkpoints ended when another peer fetched a newer one | A validator kept one deleted file open, the last requested | It keeps the one that each operator has last requested, beyond the first in an eighth of the free space |

The finished file has the earlier format, because its footer already names each chunk's offset. A relay that resumes asks every peer for chunks, since one may serve a checkpoint that it no longer lists.

| option | verdict |
| --- | --- |
| Keep the four deleted files with the latest requests | A peer that asks for each new checkpoint evicts a slow one, which asks every 25 s. |
| Let the relay fetch the stored chunks from its own validator, without a new message | It could not learn which checkpoint they belong to, and would write each twice. |

Both were rejected on paper.

**Tests.** `download_continues_after_a_restart_of_the_relay_or_the_validator` and `requests_for_other_checkpoints_do_not_restart_a_slow_download` replace the expected failures.
The checkpoint store has `interrupted_download_keeps_its_chunks_before_the_first_damaged_one` and `each_operator_keeps_one_removed_file_open_while_the_disk_has_ample_space`.

**Cost.** One request before a relay's first download, which a validator of 0.5.0 cannot decode. An interrupted download keeps its disk space until a checkpoint is stored or the disk is full.
Chunks beyond the first 4,096, or 67 million accounts, are fetched again.

**What remains.** Peers may still prune the records after the checkpoint during its download.
