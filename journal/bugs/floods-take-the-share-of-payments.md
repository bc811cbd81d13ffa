# Floods of other classes took the payments' share of a slow validator

**Found by** the overload simulation, whose validators serve most classes from one queue. Payments at half of the slow one's capacity kept 84% of their goodput beside a flood of reads, and 31 to 44% beside floods of all classes.

**Cause.** Every class aimed at the same 200 ms of queueing. The floods held the queue above that, so the payment window fell to its minimum.

**Fix, in part.** While payments are late and use half of their window, a class that sheds aims at 50 ms. Payments then keep 94% beside reads, 86 to 100% beside any one class, and 56% beside all.

| other attempt | reads | all | why it was not kept |
| --- | --: | --: | --- |
| 100 ms, while payments queue | 83% | 55% | |
| 50 ms, while payments queue, with a minimum of 4 KiB and without the wallets' floor | 87% | 71% | A late payment would throttle wallets' preflights and proposals without any flood |
| 50 ms for 4 s after any late payment, with that minimum, and half of the preflights' floor | 92% | 68% | The same |
| The fix without the condition on the payment window | 94% | 56% | A flood beside light payments lost over a tenth of its own capacity |

**Open.** The first bursts of seven classes are seconds of the slow validator's time, and precede any feedback. Their minimum windows together still exceed the allowance.

**Cost.** Under an overload of payments, reads that shed and take over 50 ms fall toward their minimum window. Neither the gain nor this cost was measured on real processes, whose validators limit reads themselves.

**Tests.** `payments_keep_their_goodput_beside_a_flood_of_reads`, and the expected failure `known_issue_floods_take_the_payments_share_of_a_slow_validator`.
