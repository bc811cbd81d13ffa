# Python's exit dropped the callbacks of a chain of timers

**Found by** a model that tested the clients. After the main thread had returned, a periodic job of `threading.Timer`s lost 18 or 19 of its last 20 callbacks.

**Cause.** The application's threads were [listed once](python-callbacks-and-finalizers.md), to exclude those that callbacks start. That excluded each later timer too.

**Fix.** They are listed for each batch of callbacks. A callback's thread has a distinct false `daemon` value, which its descendants inherit. Such a thread
does not count. Test: `test_exit_waits_for_the_callbacks_of_a_later_thread`.

**Rejected.** Excluding the threads that appear during a callback: a job starts its next timer just then.

**Failed attempt.** Counting such a thread once it had called `enqueue`. A model that reviewed it showed that overlapping callbacks, each of which enqueues a
payment, then kept a program paying after Ctrl-C. That is worse, so it is undone. Test: `test_callbacks_that_enqueue_do_not_prevent_the_exit`.

**Open.** Once only callbacks' threads and their descendants remain, the exit waits for no further callback. Two cases of the first test are expected failures.
