# Key changes overload slow links

**Found by** a model that tested release 0.5.0, with 40 validators and 40 key changes.

| symptom | cause | fix |
| --- | --- | --- |
| A wallet with a current network file received 90 kB for each payment, and failed at 64 kbit/s. | A gateway began every connection with all changes. | The client's first frame names the keys that it has, at 5 bytes each. |
| At 2 Mbit/s, `status` with an old file said that payments had stopped. | It asked all validators for the same page at once, under one timeout of 3 s. | One validator is asked first, and each that finishes or stalls admits four more. A timeout runs only while nothing arrives. |
| `committee update` and `committee status` failed even with a current file. | They listed every change from every validator, only to count who stores it. | `ListChangedKeys` answers that in 5 bytes for each change. `update` also writes what it has verified if too few answer. |

Asking the validators strictly in turn was rejected: a current file would cost f + 1 round trips, and each silent validator a timeout.

With the fixes, in one run of a development build on 4 cores of a busy machine, with 40 validators and a round trip of 40 ms:

| command | link | no change | 40 changes |
| --- | --- | --- | --- |
| `wallet pay` | 64 kbit/s | 2.1 s, 11.4 kB | 2.2 s, 11.6 kB |
| `status`, with an old file | 2 Mbit/s | | 2.7 to 3.2 s |
| `committee update`, with an old file | 2 Mbit/s | | 1.8 to 2.5 s |

**Tests.** `gateway_omits_the_key_changes_that_a_client_has_named`, and `key_changes_are_downloaded_once`.

**Cost.** With 40 validators, a command waits for three rounds of requests in place of one, after the same handshakes. Release 0.5.0 does not answer `ListChangedKeys`, so it counts as storing no change.
