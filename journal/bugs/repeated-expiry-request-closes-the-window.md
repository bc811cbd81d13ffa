# Repeats of one undecided expiry request had other clients' requests shed

Found by a model that tested the [windows of the classes](overload-of-preflights-stops-wallets.md), which caused it. No release has it.

**Symptom.** One of four validators was down. A sender had a lock at a second, and repeated the confirmation of another transfer 1,000 times per second.
Of another address's 100 revocations, 54 and 58 were shed. Release 0.5.0 served all.

**Cause.** A request leaves its window when a quorum has answered. The driver reported that once, for the submitters of that moment. A later repeat joined the open request,
and stayed in the window until the refusal, up to 2 s later. Those late releases also shrank the window to its minimum.

**Fix.** The driver keeps the ids of the open requests that a quorum has answered, and reports a repeat at once. All 100 revocations are then served, in at most 14 ms.

**Test.** `repeats_of_an_undecided_expiry_request_take_no_room`.

**A fault of that fix.** Each repeat counted as served at once, and so earned window. On links of 250 KB/s, other confirmations then filled the link, and half of the payments got `pending`.
A repeat now earns nothing, which `repeats_of_an_undecided_expiry_request_earn_no_window` shows. The case with the slow links was not run again.
