# Clients and servers behind proxies

## The real client

Behind nginx, one user resubmitted 1,000 final transfers per second, and 2,761 of another's 8,000 payments were shed: both were one restricted client.
With the proxy in `trusted_proxies` and default limits, all 8,000 were final (four validators 80 ms away, 20,000 accounts).

The configuration says whether a proxy sends `X-Forwarded-For` or the PROXY protocol. Detecting that would let a client send the one that its proxy does not.

## The Rust client over HTTP

It needed a gateway's binary port, which neither an office proxy nor a provider passes. Only the last option was built.

| option | verdict |
| --- | --- |
| `CONNECT` to the binary port | Proxies usually permit only port 443, and a provider has only a URL. |
| A WebSocket | A load balancer needs configuration for it, and cannot limit single requests. |
| The JSON routes | A second conversion of every operation and reply, which each new operation would extend |
| One binary operation per `POST` | The router keeps its verification, failover and pacing. Votes are not shared between transfers, as in JSON. |

A rate limit becomes the reply `overloaded`, and a 502 `unreachable`. As disconnections, they would have moved the wallet to a new client, which forgets `Retry-After`.
Probes are answered locally, because each payment of over 100 ms would send one against the rate limit. A silent gateway therefore takes 3 s to detect.

The client falls back only until the binary port has connected once. Otherwise each restart would send its storm to both ports.

Through nginx with a limit of 40 requests/s, while both gateways restarted in turn and then together, none of 584 Python and 127 command-line payments failed.
The slowest took 10.3 s, which matches the 10 s for which nginx skips a failed backend by default.

## A long history

redb verifies a file only as a whole, which each command did. The SDKs' Merkle trie would need a migration, and reading redb's own checksums from its branch pages
would depend on its page format. The wallet already kept a checksum of each page in memory, so it now saves those at a close, with the header that they belong to.

| `wallet pay`, best of three, on a busy machine | new wallet | 100,000 payments | 200,000 | 300,000 (197 MiB) |
| --- | --: | --: | --: | --: |
| Before, ms | 210 | 305 | 396 | 518 |
| After, ms | 141 | 113 | 117 | 147 |
| After, a busier run | 282 | 254 | 294 | 351 |

The cost: damage to an old page is found when that page is read, and no longer at the next opening. The checksums take 0.2% of the file, and are read and written whole.
