# A step in reads was shed on a long route

Found by a model that tested the [windows of the classes](overload-of-preflights-stops-wallets.md), which caused it. No release has it.

**Symptom.** At a round trip of 300 ms, a step from idle to 50,000 reads/s for 3 s had 18,667 reads shed in virtual time, or 37,344 displayed states.

**Cause.** The initial windows of the class and of each validator were fixed sizes, so the initial rate fell with the round trip. Reads that waited for a validator's window also counted as late, and shrank the class's.

**Fix.** Both grow with the lowest round trip: the class's above 80 ms, and a validator's above 20 ms. The first alone left 5,637 and 2,038 shed, and both leave none.

**Cost.** A flood's first burst is up to six times as large on a long route, or if a validator delays every status reply.

**Test.** `step_of_reads_on_the_longest_route_is_not_shed`.
