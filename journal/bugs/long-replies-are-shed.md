# A validator rejected a listed gateway within its window

**Found by** a model that compared the documents with those of 0.3.0. They had promised that a listed gateway is never rejected for load within its window.
The fix for [overflowing send queues](one-client-excludes-others.md) replaced long replies about slots by `overloaded`, and added that exception.

## Cause

A window bounds requests of 2 kB, whose replies can have over 1 MB. The validator had to hold the replies, disconnect or reject.

## Fix

It holds the requests instead, which the window does bound. A reply of over 4 KiB that finds 1 MiB unsent is dropped, and its request runs again when the
queue has room for that length. Short replies overtake it.

That alone was a new bug. Deferred queries filled the gateway's own window, and stayed there after their deadline. So a gateway can cancel
its deferred requests, and ours does when a long reply arrives while that window is full or over 1 s late. The cancellation is an empty `SubmitProofs`,
which 0.3.0 answers without any effect.

Another client's slot queries during 20 s of queries for 150 large slots, with four validators on four shared cores, in two runs each:

| validator | served | failed |
| --- | --- | --- |
| Sheds | 134, 118 | 1, 1 |
| Defers | 7, 2 | 7, 8 |
| Defers, and the gateway cancels | 95, 114 | 2, 1 |

The first version also passed its own rejections through the table of open requests. With repeated request ids they removed other entries,
whose long replies then overflowed the queue.

## Tests

`gateway_gets_every_long_reply_within_its_window_and_short_ones_first` fails without the fix. It replaces a test with the same 400 requests that accepted
rejections. Two tests beside it check the window and the cancellation, and
`deferred_requests_are_cancelled_only_if_long_replies_fill_the_window_or_are_late` checks the gateway's rule.

## Cost

A deferred reply is built twice. A gateway's connection holds up to a window of request copies, and each reply takes one more lock.
A gateway of 0.3.0 cancels nothing, so until its upgrade such a flood delays its other queries.

[Explicit messages](../explicit-messages.md) replace the special request values of this entry.
