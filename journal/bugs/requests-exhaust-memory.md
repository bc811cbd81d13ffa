# A megabyte of requests took a server to gigabytes

**Found by** a model that stressed the gateway.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| Copies of a short transfer for a slot that held one of 4,096 outputs added 2 to 4 GiB to a gateway | Each copy got its own clone and encoding of the long transfer, and the pool was charged only afterwards | An attempt clones at most 1 MiB. The first long reply restricts its client, and restricted clients share 4 MiB/s of them. So do all others, since a review got 2.4 GB through 6,000 new connections. The others are `overloaded`, before they are encoded | `replies_with_a_large_conflicting_transfer_are_bounded_by_bytes` |
| Frames of 21,000 reads added 2.9 GiB to a gateway, and long `Certify` requests 2.2 GiB to a validator with one thread | A frame left the pool's budget when it was decoded, and the queue behind it was bounded by count | `FrameBudget`: a connection waits for its share of 8 MiB before it decodes a frame | `frames_full_of_reads_do_not_exhaust_a_gateway` |

A limit on the submitters of one attempt was rejected: anyone who has seen a pending transfer could have used it up.

## The queue of reads

A model that ran all tests on a loaded machine saw `frames_full_of_reads_do_not_exhaust_a_gateway` fail once, with 808 MB against its cap of 805 MB. Every
class had a queue of 16 MiB of encoded operations, and a read has 41 bytes. So over 200,000 reads waited, although their budget admits 75,000 in the 300 ms before they
are shed. Their queue now has 6 MiB, and a larger burst is shed at once. In six runs each, the test's peak fell from 602–711 MB to 496–554 MB. Its cap is unchanged, and the failure
itself did not recur before or after. The test is `read_queue_holds_only_what_its_budget_admits_before_the_timeout`.

Reads of restricted connections still wait in a queue of 16 MiB, which they share with those connections' payments. With 40, 70 or all 80 connections of that test
restricted first, the peak was 593–723 MB in twelve runs, against 493–525 MB in four runs with none. That is within the cap, so the queue is unchanged.

## The frames of one poll

That test failed again at 810 MB, and six further runs had 661 to 792 MB. A build from before the latest changes to admission had 694 to 749 MB. A gateway's frame budget of 8 MiB admits 170,000 reads to one poll,
and each is copied through several growing vectors until its refusal is encoded. With 2 MiB, five runs had 573 to 594 MB. We first blamed the spare capacity of the replies that wait for a worker; shrinking it changed nothing (682 to 805 MB).

## What held the rest

CI then failed at 830 MB, on a commit that still had the budget of 8 MiB. With 2 MiB, a model logged every allocation of at least 60,000 bytes in one run that peaked at 555 MB.
That run had the third change below. At most 238 MiB of them were live:

| holder | MiB |
| --- | --: |
| 79 received frames that wait for the budget, in buffers of 1.5 MB | 115 |
| the queue of reads, at 296 bytes for each, in deques that double | 63 |
| one poll's completions, at 192 bytes for each | 12 |
| two decoded frames, at 200 bytes for each read | 12 |

The allocator holds the other half. It keeps freed blocks for 60 s, and vectors that double leave blocks of many sizes. With `MIMALLOC_PURGE_DELAY` at 0, 100 and 1000, the
unchanged build peaked at 242–273, 392 and 495 MB. We kept the delay: at 0 the test took twice as long, and ordinary traffic would take page faults (journal/peak.md).

| change | test |
| --- | --- |
| A receive buffer's margin is one read instead of half a frame, so that a long frame more often needs only one large buffer | `long_frame_reserves_a_bounded_margin` |
| `decode_operations` reserves its vector from the mean length of the first 256 operations | `long_frame_of_reads_is_decoded_without_spare_capacity` |
| A poll sheds at most 16,384 expired operations of a class, and the next follows at once. Shed operations are no longer copied to two further vectors, and replies wait for a worker without their capacity | `queue_that_expires_during_a_pause_is_shed_in_bounded_polls` |

We first blamed the copies of the third row, but that change alone gave only 539–576 MB in five runs, against 531–612 MB in ten. The first two were measured only together with it.
These are the peaks of debug builds that ran side by side, with 4 validators and one funded account, on 32 cores at a load of about 40:

| | runs of each | before | after |
| --- | --: | --: | --: |
| the unchanged test | 10 | 551–604 MB | 468–533 MB |
| the engine's thread at niceness 8, on one core with a busy loop | 5 | 432–478 MB | 384–420 MB |

So a starved engine lowers the peak. The cap is 805 MB. The throughput of ordinary traffic was not measured.

## Elsewhere

`Links` already bounded its events by bytes. An HTTP body stays charged until its handler returns. The certificate of a replay is no longer than its request,
apart from the votes. Frames of up to 1 KiB bypass the budget, so that a wallet never waits behind long ones, and each listed connection of a validator has its own.

## Cost

One semaphore operation per long frame.
