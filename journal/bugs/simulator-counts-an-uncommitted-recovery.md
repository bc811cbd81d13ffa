# The simulator held a validator to a recovery that was never committed

**Found by** seed 2128 of one commit: validator 5 signed a checkpoint that lacked three transfers of its recovery. We first suspected the new rule for key changes, but that seat had none.

**Cause.** A wrong path had started a recovery, which ended in memory 3 ms before the operator killed the process and corrected the path. Its last commit had not happened, so the
original log [returned](../returning-log.md) and resumed in the announced incarnation, as designed. That log had every checkpoint that the validator had signed. The checker had stored the
recovery's state as the lower bound of that incarnation, and kept it. The system was right.

**Fix.** When a log returns, the checker forgets the bound of a later recovery, unless the validator has signed since. A log counts as returned only if the watermark is unchanged since its loss, so
a committed recovery keeps its bound, and so does every signature.
