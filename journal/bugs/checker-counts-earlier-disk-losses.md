# The simulator excused devices for earlier disk losses

**Found by** a model that read the checker.

**Symptom.** Once more than f validators had lied or ever lost a disk in a run, two devices could sign different transfers for any later slot without failing it.

**Cause.** `count_faulty_acceptors` counted every loss, although only one after a slot's first proposal can erase a proposal for it.

**Fix.** The checker records the loss counts at each slot's first proposal, and compares with those.

**Test.** `disk_loss_counts_only_for_a_slot_with_an_earlier_proposal`.
