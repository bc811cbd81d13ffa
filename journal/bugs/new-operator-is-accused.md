# A new operator is accused of its predecessor's double vote

**Found by** a model that tested release 0.5.0.

**Symptom.** After a double voter's seat was handed over, `status` and `audit` said that the new company had voted twice.

**Cause.** They took the seat's current name. Validators also kept one double vote for each seat, so a real one of the successor was dropped.

**Fix.** A name is shown only if no key change has renamed the seat since the key of the evidence. `status` has no delegation and so does not see that key, and names nobody for a renamed seat.
Validators and relays keep one double vote for each key. The seat counts once towards f, as before.

**Test.** `renamed_seat_is_named_only_for_evidence_of_its_new_key`.

**Cost.** One more piece of evidence for each key that has voted twice.
