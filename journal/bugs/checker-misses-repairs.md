# Two coverage counters of the promise checker could be zero by chance

**Found by** reading the counters of 35 runs with `--pruning`. A zero fails a run. None of these runs had one.

| counter | cause | fix |
| --- | --- | --- |
| `repaired files` was 1 of 5 in two runs | The checker first read the five damaged files after every validator had voted again. By then the validator had often repaired and then deleted most of them | It reads them from the restart on, and remembers a repair after the file's deletion. A file that stays damaged is still a violation |
| `unexported markers` is at most 1 | One unanswered read, after 1.5 s, made it 0. An unanswered second read counted as "not pruned" | Both reads are repeated until the validator answers, for at most the usual timeout |

**Test.** `checker/test.sh` runs both paths. No limit, workload or seed has changed.
