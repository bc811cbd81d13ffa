# A benchmark's read waited for a certificate that the load generator withheld

**Found by** a model that ran `workloads/byzantine.toml` three times on an idle machine. One run left one of 149,599 reads unfinished. The slowest
reads took 9.3, 6.1 and 8.9 s, and the p99.99 was at most 1.4 s.

## Cause

The `abandoned` source obtains a certificate and delivers it to no validator. The generator then counted that transfer in the `min_sequence` of each read
of its sender. No honest validator reaches that sequence until a relay completes the transfer, after 5 to 15 s, so the gateway rightly answered
`sequence_not_reached`. The unfinished read arrived in second 28, under 7 s before the end of the drain. The workload's rates predict about ten such reads
in a run; the two runs with a low p99 had 11 and 8 reads of over 1 s.

## Fix

The generator delivers a withheld certificate before a read of its sender, as it did before a payment. The `min_sequence` and the bounds of a read are unchanged.

| workload, on four shared cores | slowest read before | after |
| --- | --- | --- |
| 4 validators; reads and abandoned transfers share 5,000 accounts | 5.4 s | 0.05 s |
| The same on disjoint accounts | 0.03 s | Not run |
| 40 validators, of which 13 lie; 5,000 shared accounts | 6.1 s | 0.35 s |
| `byzantine` with 13 validators, 200,000 accounts and a tenth of each rate but that of `abandoned`; five seeds | 5.7 to 8.6 s | Under 0.3 s with four seeds, and 7.7 s with one |

**Test.** `reads_of_senders_with_withheld_certificates_complete_without_relays` pauses all relays through the drain. Without the fix, 139 of 207 reads completed.

**Cost.** Relays no longer complete an abandoned transfer whose sender is read first: about 2% of those in `byzantine`, by the same estimate.

## What remains: a gateway that dies after its reply

The run with 7.7 s did not repeat. We then killed a gateway every 5 s, read 30 times as often, and logged each read of over 1.5 s. Two runs with 14 kills had 11
such reads, and one without kills had none. All 11 awaited an ordinary payment whose certificate had reached the generator 5 ms after the scheduled time of a kill.
All completed within 7 s of that kill.

A gateway replies without waiting for the delivery of a certificate. If it dies in between, relays complete the transfer as an abandoned one. A wallet
delivers its last certificate itself after 1 s, and the generator does not. We changed nothing: a reply that awaits the delivery adds a round trip to every
payment, and `notify_spendable` already offers it.

## Wrong guesses

These were excluded by reading the code.

- A busy account: a read takes medians, and needs no equal replies.
- A lost or shed request: the driver answers each read within 2 s, and the client resends after 3 s without a reply.
- A growing delay: the backoffs end at 256 ms in the driver, 640 ms in the client and 2 s in the generator.

A second model read the change to the generator. No check or limit differs, and relays still complete the abandoned transfers of
every sender that neither pays nor reads again.
