# A gateway's error ended an SDK wallet's stored payments

**Found by** a model that tested release 0.5.0. A gateway answered a preflight with the code `signer_failed`, and 100 stored payments failed, although the wallet had a local key.

**Cause.** The SDK's own failures and a server's problem codes share one field, and the wallet drops its unproposed payments after a signer's failure.

**Fix.** A response with one of the SDK's own codes is an invalid reply, so the wallet tries its other gateways and retries. The Rust client never passes a server's code on.
Test: `test_gateway_cannot_state_a_failure_of_the_signer`.

**Cost.** None.
