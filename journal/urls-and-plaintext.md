# URLs: plain HTTP, passwords and API keys

## Problem

- No server or client refused plain HTTP, which exposes payments, and history queries that every indexer accepts for 30 minutes.
- The SDKs signed a history query to fetch one certificate. An indexer with half of the gateways could obtain one for any future time.
- Clients appended `/v1/...` to the URL's text. With `?api_key=...` that gave a wrong path. With a password, Python replaced the signed query by
  `Authorization: Basic`. Neither paid, and errors quoted the whole URL.

## Decisions

`ServerUrl` parses a base URL once for the SDKs and the Rust clients, with the `url` crate, so that the guard sees the host that `fetch` and `reqwest` will use.
The embedded WebAssembly grows from 0.92 to 1.01 MB with gzip.

| question | chosen | rejected |
| --- | --- | --- |
| Where a client permits plain HTTP | `allow_plaintext` in the network file, which every client already has. | An option in each of three SDKs and a flag of the CLI. A network description from a gateway can set the key, but could equally list that gateway's own HTTPS servers. |
| One `http://` gateway in the network file | The SDKs skip it. | Refusing the file would let one operator stop every client. |
| A password and a signed query both need `Authorization` | The query moves to `QuorumPay-Authorization`, only if the URL has a password. Servers upgrade first. | Always using the new header would break proxies' CORS settings and older servers. |
| A proxy forwards `api_key`, and routes reject unknown parameters | Servers remove six usual names. | Ignoring every unknown parameter would again hide a misspelled cursor. |
| What a message shows | The origin alone. | Masking only the password and the query misses providers that put the key in the path. For that reason a 404 omits the path's prefix too. |
| The SDKs' credential for a certificate | A query for that slot, at the same one signature per request. The vote among the gateways' clocks is deleted. | |

`httpx` logs each request's URL at the level INFO, so the Python SDK filters that logger in its own tasks.

## What the first version missed

| leak | fix |
| --- | --- |
| With `http_proxy` or `ALL_PROXY` set, the CLI, the Python SDK and the S3 client sent plain requests for loopback to that proxy, credentials included. The guard checked the URL's host, not the peer. | Loopback bypasses the proxy. Bypassing it for all plain HTTP would break `allow_plaintext` behind one. |
| A server's error quoted the request: ours for the query `?KEY`, a proxy's for any. | Clients remove the URL's path and query from a server's text. A quotation in another encoding remains. |
| `httpcore` logged the `Location` of a redirect at the level DEBUG. | The same filter. |
| `indexers = "URL"`, without brackets, was quoted by the parser's type error. | Lists of URLs have an error that quotes nothing. |

The Rust wallet still signs history queries. It takes a time other than its own only from validators' signed statements.
