# The `device` option was not stored

**Found by** a model that tested release 0.5.0.

**Symptom.** A set-up step opened a store with `device=5`, and closed it before a quorum had answered. Later openings omitted the option, so the store owned its slot, and two copies locked the account.

**Cause.** The requested number was only in memory until the first state query, after which the store may renumber itself.

**Fix.** The opening commits the request, and every later opening loads it. **Test:** `chosen_number_is_stored_before_the_first_state_query`. **Cost:** one more entry in a commit that the opening makes anyway.
