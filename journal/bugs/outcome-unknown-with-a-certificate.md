# `outcome_unknown` for a certificate that validators served

**Found by** two models, one that stressed the gateway and one that checked a record against every promise. After two of four validators had
recovered through a checkpoint, 6 to 10 of 60 resubmissions got `outcome_unknown`, although the other two served each certificate.

## Cause

A lookup gave up after f + 1 validators without the certificate, since one of those is honest. But an honest validator lacks the
certificates that it has pruned, or skipped by installing a checkpoint.

## Fix

After f + 1 misses, `CertificateSearch` asks all other validators. The result is `outcome_unknown` only once a quorum has answered without the
certificate, and the other connected ones have answered too or have had 400 ms. With fewer answers it is `overloaded` or `no_quorum`, which clients retry.

A first attempt asked the others one at a time. At n = 40 and a round trip of 50 ms that exceeds the gateway's 2 s, so a slot that really is
pruned would never have got its answer.

## Elsewhere

Conflict lookups still stop at f + 1: locks are never pruned while their slot is open, and a miss only causes a new vote. Applying one output's
certificate needs locks, not records. A slot before the sender's last is `outcome_unknown` without a lookup, because no validator indexes it.

## Tests

`certificate_is_found_at_the_only_validator_that_serves_it` fails without the fix. Two tests that counted exactly 14 lookups at n = 40 now count exactly 40.

## Cost

A slot that no validator can prove costs n lookups instead of f + 1, and one more round trip, or 400 ms beside a silent validator.
