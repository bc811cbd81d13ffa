# `issuer recover` reissued twice after a `--discard all` of release 0.5.0

**Found by** a model that tested [the list of ended seizures](second-seizure-is-reissued-twice.md). Release 0.5.0 has it too.

**Symptom.** Release 0.5.0 recovered an account of 100, and installed a configuration with `--discard all` and another treasury. After the upgrade, `recover` exited with 0, and the recipient had 200.

**Cause.** `may_have_former_treasury` and `list_ended_seizures` treated a configuration without a `history` as one that had ended no seizure. A later `--discard all` then signed an incomplete list as complete.

**Fix.** Both treat the ended seizures of such a configuration as unknown, through `has_unknown_history`. `recover` exits with 11 until `--earlier-reissues` states the sum.

**Test.** `configuration_without_a_history_requires_the_earlier_sum`.

**Cost.** On such a network, every `recover` needs `--earlier-reissues`, which may be 0.
