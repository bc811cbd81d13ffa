# An indexer selected which payment was refunded

**Found by** two models that tested release 0.5.0. One transfer paid a shop 5 and 500. `wallet refund --transfer-id` for the 5 refunded 500, because the indexer sent the other output's certificate.
Likewise, a verified credit of 5 from a feed, a search or a webhook carried the whole transfer's certificate, whose refund paid 500.

**Cause.** A refund takes a file's first output, and both paths let the indexer choose the file.

**Fix.** The command requires the output that it asked for, and passes that index on. A verified credit has a certificate of its own output alone.
Tests: `indexer_cannot_select_the_refunded_payment` and `test_credit_has_the_certificate_of_its_own_output`.

**Cost.** One Merkle tree for each whole transfer with several credits to the reader.
