# Documents that were wrong, or contradicted each other

**Found by** the model that listed the promises, and one that read the documented limits.

| fault | correction |
| --- | --- |
| The procedure for a direct payment never ended if relays completed the transfer first | It asks for the certificate |
| The merchant guide passed with any `Authorization` header, because a devnet's indexer is public | `merchant_guide_runs_with_a_private_indexer`, which passed without a change to the guide |
| The OpenAPI file omitted the slot route's `nonce` | It is generated from the route's parameters |
| An account took 100 bytes on one page, and 80 on another | 80, which the runbook derives |
| Too few validators had three exit codes | Programs depend on each, so they stay, and the table links to the other two |
| After a timeout, a payment "will" be made on one page, and may be refused on another | It is made if it is funded |
| An indexer needed a delegation on one page, and none on another | Its own validator's list does not open the others |
| `wallet history` never wrote an incomplete statement on one page, and could on another | The merchant guide names the omission that counts cannot show |
| A recovery always learned a lock again on one page, and could forget it on another | It adopts the locks of its q reporters, and no others |
| All retries were said to wait for the next batch | Only those of under 16 transfers do |
