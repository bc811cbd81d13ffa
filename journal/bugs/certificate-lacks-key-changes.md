# After a key change, certificate files did not verify, and honest servers were blamed

**Symptom.** Models that tested release 0.5.0 got such files from a repeated `wallet pay` behind a firewall, from a restarted wallet service, and from an SDK whose first gateway lacked the change. That SDK's feed
called an honest indexer's certificate invalid, and a new indexer called an intact export corrupt.

**Cause.** The fetch returned nothing, so no caller noticed its failure. It asked only validators in Rust, and only the first gateway that answered in the SDKs. An indexer read its exports before any fetch.

**Fix.** `attach_key_changes` also asks every gateway, and fails if a key stays unknown: the command keeps the earlier file, the service answers 503, and an indexer 504. The SDKs ask gateways until one adds a change.
Without one, a receipt is the error `timeout`, which already means to repeat the call with the same key, and an expiry has no proof. An indexer fetches after a segment has failed, and reads it again.
Storing the changes with each certificate would also work offline, but changes three stores' formats, and repairs no stored certificate.

**Test.** `original_network_file_works_after_every_seat_has_a_new_key`, and `test_gateway_that_lacks_the_key_changes_spoils_no_receipt_or_feed` in Python.

**Cost.** A process that reaches no server cannot return a stored receipt's certificate until its network file has the change.
