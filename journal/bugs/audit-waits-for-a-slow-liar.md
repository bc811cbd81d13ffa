# `bench` resolved attacked slots slowly beside a slow liar

**Found by** a model's run on 40 hosts, whose audit took two minutes longer with slow liars.

A scan asked all validators about 512 slots, and waited for the slowest before the next 512. A slow liar delays each response by up to a second.
Each validator now has 16 requests in flight, and the timeout of 5 s applies between two of its results. So a silent validator is dropped as early as before.

With 4 validators as separate processes, one slow liar and 30,255 attacked slots, the time after the drain fell from 27 to 13 s, in one run each. Unreachable validators still cost
5 s for each scan, and overloaded ones as long as their backlog lasts.

Test: `delays_of_a_slow_validator_overlap_and_a_silent_one_times_out`.
