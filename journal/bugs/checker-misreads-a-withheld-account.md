# The promise checker takes a withheld account for a state

**Found by** a CI run on a loaded machine. `reads_reflect_certificates` and `money_is_conserved` failed: a validator that had just
recovered reported three accounts with the balance 0, sequences of 174 to 183, and the `credit_count` 2^64 − 1.

**Cause.** The validator was right. That is the marker of a [partial read](../../docs/reference/protocol.md#partial-reads), whose sequence is a lower bound,
and all three sequences were the expected ones. The checker recognized the marker only with the sequence 0, which equivocators have.
An honest sender's account is withheld only until a relay completes its slot, so a read seldom meets it.

**Fix.** `Account.is_withheld` ignores the sequence, as `AccountState::is_withheld` does. The driver, the validator and the simulator's
checker all call the latter.

**Test.** `test_withheld_account_is_recognized_at_any_sequence`.
