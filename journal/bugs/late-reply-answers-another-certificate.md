# A late acknowledgment could answer another certificate

**Found by** a model that read the router. It was not shown on processes.

**Cause.** An operation that times out as shed reserves its tag for its retry, under a hash of its subject. For a certificate that subject is only the sender. So the sender's next certificate got the tag,
and a late `Acknowledged` for the first, which has no proof, would have answered it.

**Fix.** Only transfers, preflights and batched proposals reserve a tag. The client verifies their results, and gateways keep the order of arrival only for them.

**Test.** `certificate_does_not_get_the_tag_of_another_of_its_sender`.
