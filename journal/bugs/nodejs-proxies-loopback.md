# Node.js sent requests for loopback to a proxy

The known issues of release 0.5.0 listed it. The other clients [already bypassed the proxy](../urls-and-plaintext.md#what-the-first-version-missed).

**Cause.** The TypeScript SDK used the global `fetch` for every URL, and ignored the core's `is_loopback`. Plaintext is permitted only because loopback stays on the machine.

| option | why not |
| --- | --- |
| Give `fetch` a direct dispatcher | Node.js exports no class for one |
| Depend on `undici` | Loading it installs its own global dispatcher for the whole application |

**Fix.** In Node.js, a request to loopback uses `node:http` or `node:https` with an agent of its own. Like `fetch`, it follows no redirect, and ends with a reset.

**Test.** "only a request that leaves loopback uses the application's proxy".

**Cost.** Most tests in Node.js no longer use `fetch`. The browser's tests and one of `socket-reset.test.ts` do.

A model that tested this client crashed Node.js about once in 3,000 payments that expired within 40 ms. An abort between the arrival of a whole response and its end destroyed the socket with an error, after Node.js
had removed its listener. Each socket now keeps one, and loopback.test.ts aborts at those moments.
