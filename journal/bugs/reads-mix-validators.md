# Reads could go back, and mix the fields of several validators

Found by a model that tested release 0.5.0, from the documented limits.

**A later read returned an earlier sequence,** because it reached other validators. The Rust client now remembers the highest sequence of its last 65,536 accounts, and
passes it as `min_sequence`. `read_through_lagging_validators_returns_no_earlier_sequence` shows it. It costs up to 6 MB, and such a read waits until f + 1 validators have caught up.
A gateway has no sessions, so callers of the HTTP API still pass `min_sequence` themselves.

**The medians of distinct states can be no validator's state.** This stays: `known_issue_medians_of_distinct_states_mix_their_fields`.
Let 2f + 1 validators answer with distinct states, as they do while credits keep arriving, and let the others be silent. Any one answer may be a liar's.

| option | result |
| --- | --- |
| Return the whole state with the median sequence and credit count | A liar chooses those two to be in the middle, and then any balance |
| Return a whole state only if each field lies between honest ones | With 2f + 1 answers that is the median of each field, so it changes no answer, and otherwise there is none |
| Retry until there is one | An account with constant credits is never readable, and f liars can prevent it whenever two honest states differ |

So a read can bound each field or fail, and a display needs the former. Payments rely on preflights at one exact sequence, and never on medians.
