# `wallet cancel --all` succeeded without dropping another device's proposal

**Found by** a model that tested the command line. No release makes that promise.

**Symptom.** A lost phone had proposed a payment. A laptop without an unfinished payment ran the command while it was offline, had no quorum, or lacked an indexer. It exited with 0, and the laptop's next payment made the phone's.

**Cause.** The command started the check that closes such a slot, and only the payments' results reported that check's outcome. There were none.

**Fix.** It exits with 7 unless the check has ended, and with 9 if that has found an unknown transfer.

**Test.** `cancellation_of_all_needs_a_quorum_even_without_an_unfinished_payment`. **Cost.** None.
