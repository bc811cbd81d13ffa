# Callbacks and finalizers deadlocked the Python SDK

**Found by** a model that tested the clients. No payment was lost, but `timeout_s` did not end these waits.

| trigger | cause | fix | test |
| --- | --- | --- | --- |
| A receipt's callback calls the wallet after the main thread has ended | The pool refuses work then, and the fallback ran the callback on the event loop | The fallback starts a thread | `test_callback_calls_the_wallet_after_the_main_thread_has_ended` |
| A callback reads a later receipt of its transfer | One loop set each result and ran its callbacks | Callbacks run after all results of the batch | `test_callback_reads_a_later_receipt_of_its_transfer` |
| A suspended generator or a `__del__` closes a wallet at exit. The process stayed, with the store's lock | The event loop's thread no longer runs | `close` returns, and the exit releases the store | `test_close_returns_while_the_interpreter_finalizes` |
| The garbage collector runs a `__del__` with `close` on the event loop | The loop waited for itself | `close` only starts there | `test_finalizer_closes_on_an_io_thread` |

**Elsewhere.** A store's thread can run a finalizer during the commit that `close` waits for, so it does not wait either. The TypeScript SDK has no blocking call.

**Rejected.** One pool job for each callback: callbacks would lose their order.

**Regressions of the first fix,** found by a model that reviewed it. Its thread was a daemon, so the exit dropped 197 of 200 callbacks. On Python 3.12.1, an executor's job
failed during the shutdown, while the main thread still counts as alive. A callback of a finished receipt ran late.
Waiting for the stores' threads too then let paying daemon threads block the exit, as a second reviewer found. Their overlapping callbacks did the same, as a third one found.
The exit now waits only for callbacks that start while a thread of the application delays it too. A fourth reviewer
found that threads started by callbacks kept each other alive, and [that fix lost callbacks](python-timers-lose-callbacks.md).

**Limit.** Python 3.12.1 starts no thread after the main thread has ended, so callbacks run on the event loop there. It has an expected failure.
