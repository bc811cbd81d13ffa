# Access to private data, and the cost of queries

## Problem

At `d945f4a` a client with a random key downloaded every record and listed every account. With 200 locks of the maximum size, one
`ListLocks` read 88 MB but was charged 64 KB. A thousand of them then waited in the one queue that also served wallets and
catch-up, and kept running for 22 s after their client had left.

## How a relay gets access

| option | result |
| --- | --- |
| List the relays' keys in the network file | Every key change would need a new file at 40 companies, and nothing would expire. |
| The operator signs a delegation file, as for an indexer | A forgotten renewal would silently stop catch-up and recovery. |
| **The validator signs a one-day delegation for its own relay on request** | No upgrade step and no renewal. The relay could read that validator's archive anyway. |

A delegation is presented in a request, because a raw public key in TLS has no room for extensions. The connection's task turns it
into a role before admission, so the state machine and the simulator see only roles, and a shed `Authorize` still takes effect.
A relay uses no link until it has presented a delegation, since a rejected list would put the peer into backoff.

## How a sender opens a slot

- Sending the whole signed transfer with each lookup would cost up to 440 KB. Its output count, root and signature are 98 bytes.
- The driver always sends the proof, because a gateway does not know who lists it. A validator verifies it only for public clients.
- A query names its scope. Without one, any gateway could have reused a wallet's slot query to read its history at an indexer.
- A wrong guess: that a tolerance of 30 minutes covers every clock. The simulator skews clocks by up to an hour, and so do phones
  with a wrong time zone. A rejection therefore carries the verifier's time, and the wallet signs again for it.

## Charging queries

| option | result |
| --- | --- |
| Charge each request its largest possible read at admission | One slot can read 1.3 MB, so the budget would admit about 50 honest lookups. |
| Limit the open jobs of each connection | A thousand connections would still queue thousands of large jobs ahead of a wallet. |
| **Fair queuing by connection, charged with the bytes that each job has read** | A light connection goes first, and jobs that have not started can be dropped. |

Public queries also got a class of their own, so that strangers cannot fill the budget of catch-up.

Bounding a lock page by bytes broke an inference in the relay, which took a page of fewer than 1,024 entries for the end of the
list. Three large locks would have restarted every rescan. The response now says whether the list continues.
