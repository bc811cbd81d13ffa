# A megabyte of requests took a server to gigabytes

**Found by** a model that stressed the gateway.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Copies of a short transfer for a slot that held one of 4,096 outputs added 2 to 4 GiB to a gateway | Each copy got its own clone and encoding of the long transfer, and the pool was charged only afterwards | An attempt clones at most 1 MiB. The first long reply restricts its client, and restricted clients share 4 MiB/s of them. So do all others, since a review got 2.4 GB through 6,000 new connections. The others are `overloaded`, before they are encoded | `replies_with_a_large_conflicting_transfer_are_bounded_by_bytes` |
| Frames of 21,000 reads added 2.9 GiB to a gateway, and long `Certify` requests 2.2 GiB to a validator with one thread | A frame left the pool's budget when it was decoded, and the queue behind it was bounded by count | `FrameBudget`: a connection waits for its share of 8 MiB before it decodes a frame | `frames_full_of_reads_do_not_exhaust_a_gateway` |

A limit on the submitters of one attempt was rejected: anyone who has seen a pending transfer could have used it up.

## Elsewhere

`Links` already bounded its events by bytes. An HTTP body stays charged until its handler returns. The certificate of a replay is no longer than its request,
apart from the votes. Frames of up to 1 KiB bypass the budget, so that a wallet never waits behind long ones, and each listed connection of a validator has its own.

## Cost

One semaphore operation per long frame.
