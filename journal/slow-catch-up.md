# Catch-up over a slow link, and after a clock correction

## Problem

At 10 Mbit/s a relay downloaded 35 MB in 60 s and never applied one record of 1.64 MB. Every 200 ms another peer was asked for it, all
copies exceeded the timeout of 3 s, and late responses were discarded. The relay stayed ready.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| A longer timeout | 39 copies take 256 s at 2 Mbit/s |
| No hedge while bytes arrive | A peer that sends slowly would block a fast link for 60 s |
| Smaller chunks | One record can be 1.6 MB, and the first round has no measurement |
| **Hedge once as before, wait eight times as long for each further copy that is arriving, and limit concurrent fetches** | Chosen. Only a second copy tells a slow peer from a slow link. |

Fetches from peers that send nothing leave the window after 200 ms, so they cannot close it.

| at 2 Mbit/s | one copy takes | measured |
| --- | --: | --: |
| one record of 1.62 MB, 4 validators, virtual time | 6.5 s | 18.5 s |
| the same, 40 validators | 6.5 s | 20.1 s |
| a backlog of 11.7 MB, 13 validators, virtual time | 46.9 s | 52.9 s |
| two transfers of 4,096 outputs, 4 real validators and a proxy, with the start-up, one run | 1.3 s | 3.8 s |

The changes were not measured one by one, nor on a fast link, where the window opens in a few round trips.

[Probes](bugs/imitated-slow-link.md) have since replaced the factor of eight on a fast link.

## Clocks

A validator read the system clock once, at its start. Letting that clock jump was rejected, because it drives every timer and must not
decrease. Expiry times now have their own input.

Renewing a delegation on each refusal would need a rate limit against dishonest peers, and a peer may close the connection instead of
refusing. Renewing every 10 s needs no such rule, and costs a validator four signature checks per second.

With a real validator two days behind under `libfaketime`, its relay was not ready after 33 s, and ready 7.4 s after the correction (one run).
