# A previous Node.js writer made an intact store corrupt

**Found by** a model that reviewed the [writer token](sdk-second-writer.md). Without `flock`, a writer can pause between its token check and its write of the commit
count. It then wrote `2` over the next writer's `12`, and the store failed with "12 of 22 commits".

**Fix.** The count has a fixed width, so a late write only lowers it, and it stays a lower bound.

**Test.** "without `flock`, a previous writer's late commit count leaves the store intact".
