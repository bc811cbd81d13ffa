# An SDK hung in plain use, or ended its process

A model that tested the SDKs found each of these on a test network.

## Cause

- A Python `Client` with hundreds of wallets stopped for good. All gateways shared 100 connections, timeouts ran while
  requests queued, and httpcore 1.0.9 never frees a connection whose request is cancelled before its start.
- One gateway's cookie made the others answer 431.
- A read of many recipients exceeded the usual size of a reply, so it waited for every gateway, silent ones too.
- At 64 kbit/s, a restore's 32 requests each had the time for their own bytes only.
- 32 blocked signers occupied the thread pool of all wallets, and 32 blocked name lookups that of all stores.
- A deeply nested argument threw while the WebAssembly engine was borrowed, and the next timer ended Node.js.
- Python's errors could not be unpickled, which hangs a `multiprocessing.Pool`.
- An unlisted gateway forwards one signed query to all validators, so their clocks had to agree within 30 minutes.

## Fix

- The core admits 128 requests to each server, and starts a timeout at the admission. A request that waits for a whole
  timeout fails over. Python gives each request a connection of its own, discards it after a cancellation, and keeps no
  cookie.
- The size limit of `signed-reads` grows with addresses times validators.
- A timeout grows with the bytes of concurrent requests to that server, up to an equal share each. Counting all of a client's
  bytes would hide a silent gateway behind a busy one.
- Each call of a signer has its own thread. Stores no longer share a pool with the name resolver, and concurrent
  lookups of one name share one thread.
- Arguments are parsed before the borrow. TypeScript also refuses deep nesting and detached buffers at every entry, because
  an exception skips Rust's destructors.
- Errors have `__reduce__`.

The validators' clocks have [their own entry](slot-query-needs-equal-clocks.md).

## Tests

`test_processes.py`, `test_cookies_are_not_stored`, `test_read_of_many_recipients_needs_one_gateway`,
`test_errors_can_be_pickled`, "concurrent replies that share a slow link complete" and "malformed arguments leave the client
usable".

## Cost

TypeScript had no limit on concurrent requests. Concurrent uploads can delay the failover from a silent gateway by up to 32
s.

## Getters that throw

A model that reviewed the fix ended Node.js with 1,100 caught errors from a class instance's getter. The check covered only arrays and
plain objects, so the getter threw inside WebAssembly, and leaked its stack. The check also refused a cycle that the core never reads.

The core now reads each object through a proxy, which records an exception and returns a value that no type accepts. `callNative` throws
that exception after the core has returned. Copying the known members instead would have repeated the core's schemas in TypeScript.
The cost is one proxy for each object of an argument, and was not measured.

Tests: "getters that throw leave the core usable" and "an unused member of an argument may be cyclic".
