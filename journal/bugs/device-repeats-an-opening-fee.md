# A device paid an opening fee again

**Found by** a model that read the wallet's code.

**Symptom.** Two devices paid one new recipient at once. The device that lost the slot paid a second fee, although it held the first one's certificate.

**Cause.** `RecipientReads::absent` was cleared only while the wallet had a pending transfer or an empty queue. A device that loses a slot has neither.

**Fix.** Each certificate of the account removes its recipients from that set.

**Test.** `device_pays_no_fee_for_a_recipient_that_another_device_has_opened_since_its_read`.
