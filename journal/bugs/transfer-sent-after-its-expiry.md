# A transfer first left after its expiry time

**Symptom.** Models that tested release 0.5.0 suspended an SDK wallet during a request, and stalled the wallet service's store during the commit that signs a payment.
Both then sent the transfer 6 to 12 s after its expiry time, and it was paid.

**Cause.** Only the machine's poll compared the time. A commit lies between that poll and the send, and the action's own loop over the gateways sends again without any poll.
The Rust client's background task does that too.

| option | why not |
| --- | --- |
| Poll the expiry timer before the action | The timer is monotonic, and stops while a device sleeps. Each host would also need the change |
| Run another step after a slow commit | It does not cover the later sends of one action |

**Fix.** `Action::Submit` and `Action::Propose` carry the earliest expiry time of their payments. `run_until_expiry` reads the wall clock before each poll of the action,
and both functions that perform actions use it, so the wallet service needed no change. The Rust client's task gets the time with the transfer, and compares it before each
of its turns. A repeat that shortens the expiry time replaces the submission in flight.

**Tests.** `each_action_that_can_complete_a_transfer_has_its_earliest_expiry_time`, `action_is_not_polled_again_after_its_expiry_time` and `transfer_does_not_leave_after_its_expiry_time`.

**Cost.** One read of the clock per poll of an action that has an expiry time, and one allocation per action in Rust. A caller that runs `WalletMachine` with `perform_action` must give it the real Unix time.

## Bytes that a socket has taken

**Symptom.** Another model cut the link under an open connection. The wallet wrote the transfer, expired it and exited, and the payment became final when the link returned, 11 s after its deadline.

**Cause.** After a normal close, the kernel keeps retransmitting. The Rust client also closed only the operation's last gateway.

**Fix.** The Rust client's and Python's connections have `SO_LINGER` 0 from the start, which also covers a killed process. An abort resets every silent gateway too.
`fetch` has no such option. Node.js publishes each request's socket on a diagnostics channel, so the TypeScript SDK later made those sockets end with a reset (`socket-reset.test.ts`).
The public `resetAndDestroy` refuses a TLS socket, so it uses the TCP handle, which is no documented interface. An own client on `node:https` would have lost the application's proxy.
An `exit` listener resets the sockets that are still open ("request that is open when the process exits ends with a reset").
A browser can still be paid late in this way, as can a process that a signal kills. The wallet then gets the receipt, and never `expired`.
A deadline in the request would cover both, but a gateway would compare it with its own clock, and so refuse every expiring payment of a wallet whose clock is behind. That was not built.

**Tests.** `closed_client_resets_its_connection_to_a_gateway`, `abort_resets_the_silent_gateway_that_the_operation_has_left`, and `test_abandoned_request_resets_its_connection` in Python.

A model that tested the reset of Node.js's loopback requests found that it was configured before the socket had connected. With the name `localhost`, a process could then spin at its exit, and the
connection to a second address had no reset. It is now configured at the connection, and socket-reset.test.ts has a name with two addresses.
