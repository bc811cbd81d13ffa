# A key change that only a gateway or a payee had never reached the validators

Found by a model that tested release 0.5.0. It takes one dishonest validator with a quorum's approvals for a routine rotation, which it never submits.

**Symptoms.** A payee's certificate with a vote of the new key verified offline, and no validator ever credited it. If that validator showed the change to a gateway instead, the gateway's
certificates were invalid at every honest validator, and a sender made 6 payments in 30 s instead of 1,166. One cancellation per second with such a vote had the gateway's connections penalized, which stopped all its payments.

**Cause.** A key change proves itself to whoever holds it, but it flowed only from validators to clients. And a validator took an unknown key in a proof for a forgery.

**Fix.** Whoever sends votes brings their key changes.

| hop | how |
| --- | --- |
| Payee to gateway | The operation `SubmitFile`, and `key_changes` in `POST /v1/certificates`. The body of `/v1/certificates/payment` already had them |
| Driver to validator | After `Declined` or `Invalid` for a certificate, or `InvalidSignature` for an expiry batch, and with endorsements, it sends the changes that those votes need. The usual retry follows |
| Indexer to validator | The same, for a resubmitted record |
| Validator | A vote with an unknown key is refused before any signature check, and without a penalty |

**Wrong guess.** The first version reacted only to `Invalid`. A concurrent fix made validators answer `Declined` for an unknown key, which undid this one until its test failed.

**Rejected.** Sending all known changes on each new connection: a direct wallet on a slow link would upload every change to every validator, in each command.

**Tests.** `certificate_brings_its_key_change_to_the_validators`, on both routes and in both forms, `cancellation_brings_its_key_change_to_the_validators` and `certificate_with_a_withheld_key_needs_its_change`. The indexer's hop has no test.

**Cost.** One more round trip and a retry, once for each withheld change. A client of 0.6.0 needs a gateway of 0.6.0 to submit a certificate that has key changes.
