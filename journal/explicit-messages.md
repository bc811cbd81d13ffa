# Explicit messages

## Problem

A server closed the connection on a request that it could not decode, and so failed every other open request on it. Release 0.4.0 therefore
hid its new messages in values that 0.3.0 tolerates: an empty `QuerySlots` probed for proposals, an empty `SubmitProofs` cancelled deferred
requests, and a nonce prefix or a last address of `ff` bytes made a read partial. No type showed these meanings. The driver kept a probe state for
each connection, and every batched read carried one false address.

## Options

| option | result |
| --- | --- |
| A new protocol version | Payments stop from the upgrade of f + 1 validators until that of q. |
| Negotiated features | State for each connection in every client, as the probe had, for as long as the protocol lasts. |
| **`Unsupported`, appended variants and an upgrade order** | Clients have no state about versions. Servers upgrade first, and one validator module, `sentinels`, serves the clients of 0.4.0. |

## Details

- **A partial read has its own signature context.** The nonce prefix was under the signature. With a plain flag, a gateway could turn a wallet's `Read` into
  `ReadPartial`, and the wallet would take a withheld account for a signed balance of 0.
- **Gateway operations have no length,** so nothing after an unknown one can be decoded. A length would change every frame. Instead a client ends the
  frame after any operation but `Submit`, `Read` and `ReadSigned`, which every gateway knows and which carry the load.
- **`Unsupported` is unsigned.** One server's answer must not end an operation, so the router asks each gateway once, and a query fails only if more
  than f validators give it. Votes, certificates and batched reads treat it like any rejection: the validator's window pauses with a backoff.
- **The relay shares the driver, and talks to peers of 0.4.0.** Cancellation depended on `monitors_activity`, which relays set too, so a relay would have sent
  `CancelDeferred` and lost its connection. Validators defer only a listed gateway's requests, so only gateways now set `cancels_deferred_requests`.
- The sentinels cannot all be rewritten to the new requests: a reply to the nonce prefix needs the old context, and one to the last address omits a state.

An empty `ApplyCompact` still ends a relay's initial catch-up. Only a validator's own relay sends it.

## Evidence

Four validators with relays, two gateways, an indexer and an exporter of 0.4.0 ran as processes on four cores, and were upgraded one at a time in the
order of the runbook. Four CLI wallets paid continuously, and were upgraded last: one through gateways, one directly, and two numbered devices of one
account. All 923 payments succeeded, 373 of them by the devices, and the slowest took 1.0 s. The payee's balance, the indexer and the export had each once,
and the audit passed. A first run stopped at `exporter init --adopt`, because that exporter had not written a segment yet.
