# The window for report pages outgrows a slow link

**Found by** models that tested release 0.5.0 on links of 2 Mbit/s.

| symptom | cause | fix |
| --- | --- | --- |
| A recovery requested all first pages at once, and lost 15 MB when they timed out together. | The tiny confirmations before them had opened the window. | Confirmations neither use nor measure the window. |
| With an issuer configuration of 4 MB, it never ended. | A window that stays full grew after 2 s for each fetch, long before such a page arrives. So all pages shared the link, and exceeded 60 s. | It grows after the duration that is its target, 8 s for pages. |

In one run each on a busy machine, the first recovery now takes 156 s and 38 MB at n = 19, against 214 s and 53 MB. The second takes 198 s and 50 MB at n = 10.

Each report still repeats every network-wide entry. Listing ids would save that, but changes the reports' format.

**Test.** `window_for_large_pages_grows_only_after_their_target_duration`.

**Cost.** Reporters that send slowly hold the window four times as long, up to the timeout of 60 s.
