"""Callbacks and finalizers that call the SDK."""

import pytest
from test_processes import run_script

CALLBACK_SCRIPT = """
import queue, threading, types
results, may_sign = queue.Queue(), threading.Event()
qp._receipts._CALLBACK_TIMEOUT_S = 1e9
def open_wallet():
    sign_digest = lambda digest: may_sign.wait() and key.sign_digest(digest)
    signer = types.SimpleNamespace(public_key=key.public_key, sign_digest=sign_digest)
    return qp.Wallet(client, signer, qp.SqliteStore(path), origin="generated")
def build_payment(name):
    return qp.Payment(key=name, recipient=recipient, amount=1)
"""


def test_callback_calls_the_wallet_after_the_main_thread_has_ended(devnet, key, tmp_path):
    script = """
def run_worker():
    threading.main_thread().join()
    with open_wallet() as wallet:
        (receipt,) = wallet.enqueue([build_payment("a")])
        receipt.add_done_callback(lambda _: results.put(wallet.list_failed()))
        # The exit does not wait for a daemon thread.
        receipt.add_done_callback(lambda _: results.put(threading.current_thread().daemon))
        may_sign.set()
        print(results.get(), results.get())
threading.Thread(target=run_worker).start()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["[] False"]


def test_callback_reads_a_later_receipt_of_its_transfer(devnet, key, tmp_path):
    script = """
with open_wallet() as wallet:
    first, second = wallet.enqueue([build_payment("a"), build_payment("b")])
    first.add_done_callback(lambda _: results.put(second.result().output_index))
    first.add_done_callback(lambda _: second.add_done_callback(lambda _: results.put("immediate")))
    first.add_done_callback(lambda _: results.put("last"))
    may_sign.set()
    print(results.get(), results.get())
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["1 immediate"]


def test_close_waits_for_the_callbacks_of_done_futures(devnet, key, tmp_path):
    script = """
import time
may_return, sleep = threading.Event(), time.sleep
with open_wallet() as wallet:
    (receipt,) = wallet.enqueue([build_payment("a")])
    receipt.add_done_callback(lambda _: may_return.wait() and results.put(wallet.list_failed()))
    may_sign.set()
    receipt.result()
    time.sleep = lambda duration_s: may_return.set() or sleep(duration_s)
print(results.qsize())
may_return.set()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["1"]


def test_close_waits_for_the_callback_of_a_payment_that_finishes_meanwhile(devnet, key, tmp_path):
    script = """
import time
may_return, sleep = threading.Event(), time.sleep
def await_second(_):
    is_closing.wait()
    may_sign.set()
    second.result()
def poll_callbacks(duration_s):
    is_closing.set()
    if len(wallet._callbacks.futures) == 1:
        may_return.set()
    sleep(duration_s)
with open_wallet() as wallet:
    is_closing = threading.Event()
    (first,) = wallet.enqueue([build_payment("a")])
    first.add_done_callback(await_second)
    may_sign.set()
    first.result()
    may_sign.clear()
    (second,) = wallet.enqueue([build_payment("b")])
    second.add_done_callback(lambda future: may_return.wait() and results.put(future.result()))
    time.sleep = poll_callbacks
print(results.qsize())
may_return.set()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["1"]


@pytest.mark.parametrize(
    ("timeout_s", "callback"), [(0.1, "is_closed.wait()"), (1e9, "wallet.close()")]
)
def test_close_does_not_deadlock_with_a_callback(devnet, key, tmp_path, timeout_s, callback):
    script = f"""
qp._receipts._CALLBACK_TIMEOUT_S, is_closed = {timeout_s}, threading.Event()
with open_wallet() as wallet:
    (receipt,) = wallet.enqueue([build_payment("a")])
    receipt.add_done_callback(lambda _: {callback})
    may_sign.set()
    print(receipt.result().output_index)
is_closed.set()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["0"]


def test_close_returns_while_the_interpreter_finalizes(devnet, key, tmp_path):
    script = """
def open_wallet():
    with client, qp.Wallet(client, key, qp.SqliteStore(path), origin="generated") as wallet:
        yield wallet
generator = open_wallet()
print(next(generator).pay(qp.Payment(key="a", recipient=recipient, amount=1)).output_index)
"""
    assert run_script(script, devnet, key, tmp_path) == ["0"]


@pytest.mark.parametrize("scheduler", ["loop.call_soon_threadsafe", "store_pool.submit"])
def test_finalizer_closes_on_an_io_thread(devnet, key, tmp_path, scheduler):
    script = f"""
import threading
store, has_returned, is_closed = qp.SqliteStore(path), threading.Event(), threading.Event()
store.close = lambda: has_returned.wait() and is_closed.set()
wallet = qp.Wallet(client, key, store, origin="generated")
qp._runtime.get_runtime().{scheduler}(lambda: (wallet.close(), client.close(), has_returned.set()))
print(is_closed.wait())
"""
    assert run_script(script, devnet, key, tmp_path) == ["True"]


def test_exit_does_not_wait_for_the_store_of_a_daemon_thread(devnet, key, tmp_path):
    script = """
wallet, is_committing = open_wallet(), threading.Event()
def pay_order():
    threading.main_thread().join()
    qp.SqliteStore.commit_batch = lambda *_: is_committing.set() or threading.Event().wait()
    wallet.enqueue([build_payment("a")])
threading.Thread(target=pay_order, daemon=True).start()
threading.Thread(target=lambda: print(is_committing.wait())).start()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["True"]


@pytest.mark.parametrize("method", ["run", "start"])
def test_callbacks_of_a_daemon_thread_do_not_prevent_the_exit(devnet, key, tmp_path, method):
    script = f"""
wallet, has_started, is_first_running = open_wallet(), threading.Event(), threading.Event()
def pay_order(name, callback):
    may_sign.clear()
    wallet.enqueue([build_payment(name)])[0].add_done_callback(callback)
    may_sign.set()
def pay_orders():
    threading.main_thread().join()
    wait_for_second = lambda: is_first_running.set() or print(has_started.wait())
    pay_order("a", lambda _: threading.Thread(target=wait_for_second).{method}())
    worker.join()
    pay_order("b", lambda _: has_started.set() or threading.Event().wait())
worker = threading.Thread(target=is_first_running.wait)
worker.start()
threading.Thread(target=pay_orders, daemon=True).start()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["True"]


KNOWN_ISSUE_CALLBACK_THREAD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a callback's thread does not delay the exit"
)


@pytest.mark.parametrize(
    "continuation",
    [
        "pay_order('a', results.put); results.get(); start_timer(run_second_job)",
        pytest.param(
            "pay_order('a', lambda _: results.put(start_timer(run_second_job))); results.get()",
            marks=KNOWN_ISSUE_CALLBACK_THREAD,
        ),
        "pay_order('a', results.put); results.get(); enqueue_second(); start_timer(await_second)",
        pytest.param(
            "pay_order('a', run_second_job_in_callback); results.get()",
            marks=KNOWN_ISSUE_CALLBACK_THREAD,
        ),
    ],
)
def test_exit_waits_for_the_callbacks_of_a_later_thread(devnet, key, tmp_path, continuation):
    script = f"""
wallet = open_wallet()
def pay_order(name, callback):
    wallet.enqueue([build_payment(name)])[0].add_done_callback(callback)
    may_sign.set()
def enqueue_second():
    may_sign.clear()
    (receipt,) = wallet.enqueue([build_payment("b")])
    receipt.add_done_callback(lambda _: results.put(threading.current_thread().daemon))
def await_second():
    may_sign.set()
    print(results.get())
def run_second_job():
    enqueue_second()
    await_second()
def run_second_job_in_callback(_):
    results.put(enqueue_second())
    first_job.join()
    await_second()
def start_timer(function):
    threading.Timer(0, lambda: first_job.join() or function()).start()
def run_first_job():
    threading.main_thread().join()
    {continuation}
first_job = threading.Thread(target=run_first_job)
first_job.start()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["False"]


def test_callbacks_that_enqueue_do_not_prevent_the_exit(devnet, key, tmp_path):
    script = """
wallet = open_wallet()
def pay_next(index, has_started):
    has_started.set()
    first_job.join()
    may_sign.clear()
    (receipt,), has_next_started = wallet.enqueue([build_payment(str(index))]), threading.Event()
    receipt.add_done_callback(lambda _: pay_next(index + 1, has_next_started))
    may_sign.set()
    has_next_started.wait()
def run_first_job():
    threading.main_thread().join()
    (receipt,), has_started = wallet.enqueue([build_payment("a")]), threading.Event()
    receipt.add_done_callback(lambda _: pay_next(0, has_started))
    may_sign.set()
    print(has_started.wait())
first_job = threading.Thread(target=run_first_job)
first_job.start()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["True"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Python 3.12.1 starts no thread then")
def test_known_issue_callback_runs_on_the_event_loop_during_shutdown(devnet, key, tmp_path):
    script = """
def refuse_thread(_):
    raise RuntimeError("can't create new thread at interpreter shutdown")
def run_worker():
    threading.main_thread().join()
    threading.Thread.start = refuse_thread
    print(pool.submit(threading.get_ident).result() == threading.get_ident())
pool = qp._runtime.get_runtime().callback_pool
threading.Thread(target=run_worker).start()
"""
    assert run_script(CALLBACK_SCRIPT + script, devnet, key, tmp_path) == ["False"]
