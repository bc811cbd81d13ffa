"""The wallet against a real devnet."""

import asyncio
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from types import SimpleNamespace

import pytest
from conftest import (
    BALANCE,
    TIMEOUT_S,
    expect_error,
    inflate_proven_balance,
    sign_payment,
    wait_until,
)

import quorumpay as qp
from quorumpay._runtime import start_coroutine

PAYER_SCRIPT = """
import sys, quorumpay as qp
network, url, seed, path, recipient = sys.argv[1:]
client, key = qp.Client(qp.Network.load(network), [url]), qp.SigningKey(bytes.fromhex(seed))
wallet = qp.Wallet(client, key, qp.SqliteStore(path), origin="generated")
wallet.pay(qp.Payment(key="order", recipient=recipient, amount=100))
"""
LATE_PAYER_SCRIPT = """
import os, threading
wallet.close()
def pay_order(name):
    with qp.Wallet(qp.Client(client.network, [url]), key, qp.SqliteStore(path)) as wallet:
        wallet.pay(qp.Payment(key=name, recipient=recipient, amount=100))
if os.fork() == 0:
    pay_order("child")
    os._exit(0)
os.wait()
threading.Thread(target=lambda: threading.main_thread().join() or pay_order("late")).start()
"""


def test_key_is_paid_once_across_restarts(devnet, open_wallet, payment):
    with open_wallet() as wallet:
        receipt = wallet.pay(payment, TIMEOUT_S)
    with open_wallet() as wallet:
        assert wallet.pay(payment) == receipt
        with expect_error("key_conflict"):
            wallet.enqueue([replace(payment, key="other"), replace(payment, amount=101)])
        wallet.deliver_certificates(TIMEOUT_S)
        assert wallet.synchronize(TIMEOUT_S) == qp.Progress(1, 900, 0, 0, False, None, 0)
    qp.verify_payment(devnet.network, receipt.certificate, recipient=payment.recipient, amount=100)
    devnet.wait_for_account(payment.recipient, qp.Account(100, 0, 1))


def test_payments_behind_a_pending_transfer_leave_as_one(devnet, open_wallet, payment, proxy):
    payments = [replace(payment, key=str(index), amount=1) for index in range(20)]
    proxy.drop_submissions(is_forwarded=False)
    with open_wallet(urls=[proxy.url]) as wallet, ThreadPoolExecutor(len(payments)) as pool:
        wallet.enqueue([payment])
        wait_until(lambda: len(proxy.submissions) >= 2)
        receipts = pool.map(lambda each: wallet.pay(each, TIMEOUT_S), payments)
        wait_until(lambda: wallet.get_progress().unfinished_count == 21)
        assert len(set(proxy.submissions)) == 1
        proxy.intercept = lambda _, forward: forward()
        positions = {(each.certificate.transfer.sequence, each.output_index) for each in receipts}
    assert positions == {(1, index) for index in range(20)}
    devnet.wait_for_account(payment.recipient, qp.Account(120, 0, 21))


def test_unfunded_payment_is_refused_before_signing(open_wallet, payment, proxy):
    with open_wallet(urls=[proxy.url]) as wallet:
        for amount in (1.5, 0, True):
            with pytest.raises(qp.FormatError):
                wallet.pay(replace(payment, amount=amount))
        with expect_error("insufficient_funds"):
            wallet.pay(replace(payment, amount=BALANCE + 1), TIMEOUT_S)
        assert proxy.submissions == []
        assert wallet.pay(payment, TIMEOUT_S).certificate.transfer.sequence == 0


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_payment_survives_a_kill(devnet, key, open_wallet, payment, proxy, tmp_path, is_forwarded):
    proxy.drop_submissions(is_forwarded=is_forwarded)
    path = tmp_path / "wallet"
    arguments = [devnet.network_path, proxy.url, key.seed.hex(), path, payment.recipient]
    with subprocess.Popen([sys.executable, "-c", PAYER_SCRIPT, *arguments]) as payer:
        try:
            wait_until(lambda: proxy.submissions)
            with expect_error("in_use"):
                qp.SqliteStore(path)
        finally:
            payer.kill()
    proxy.intercept = lambda _, forward: forward()
    with open_wallet(urls=[proxy.url]) as wallet:
        # The wallet resumes by itself, before the payment is repeated.
        assert wallet.synchronize(TIMEOUT_S).next_sequence == 1
        assert wallet.pay(payment).certificate.transfer.sequence == 0
    assert len(set(proxy.submissions)) == 1
    devnet.wait_for_account(payment.recipient, qp.Account(100, 0, 1))


def test_transfer_is_not_sent_unless_it_is_durable(open_wallet, payment, proxy):
    class FailingStore(qp.SqliteStore):
        is_full = False

        def commit_batch(self, batch):
            if self.is_full:
                # A transfer that did not wait for the commit would arrive meanwhile.
                time.sleep(0.2)
                raise OSError("no space left on device")
            super().commit_batch(batch)

    with open_wallet(urls=[proxy.url], store_class=FailingStore) as wallet:
        wallet.synchronize(TIMEOUT_S)
        # A payment with a timeout is first stored with its transfer.
        FailingStore.is_full = True
        with pytest.raises(qp.WalletError, match=r"^stopped: .*no space left"):
            wallet.pay(payment, TIMEOUT_S)
    assert proxy.submissions == []


def test_false_replies_cause_a_failover(devnet, open_wallet, payment, proxy, urls):
    def change_index(body):
        body["certificate"]["index"] += 1
        return body

    proxy.change_replies("/preflights", inflate_proven_balance)
    with open_wallet(urls=urls) as wallet, expect_error("insufficient_funds"):
        wallet.pay(replace(payment, amount=BALANCE + 1), TIMEOUT_S)
    proxy.change_replies("/transfers", change_index)
    with open_wallet(urls=urls) as wallet:
        receipt = wallet.pay(payment, TIMEOUT_S)
    assert proxy.submissions
    assert receipt.certificate.verify(devnet.network) == receipt.transfer_id


def test_store_of_another_key_is_refused(devnet, open_wallet, tmp_path):
    open_wallet().close()
    with expect_error("wrong_store"):
        qp.Wallet(devnet.client, qp.SigningKey.generate(), qp.SqliteStore(tmp_path / "wallet"))


def test_outdated_copy_signs_nothing_until_restored(devnet, open_wallet, payment, proxy, tmp_path):
    proxy.intercept = lambda *_: None
    with open_wallet(urls=[proxy.url]) as wallet:
        wallet.enqueue([payment])
    shutil.copy(tmp_path / "wallet", tmp_path / "backup")
    with open_wallet() as wallet:
        wallet.synchronize(TIMEOUT_S)
    with open_wallet("backup") as wallet:
        with expect_error("indeterminate"):
            wallet.pay(payment, TIMEOUT_S)
        with expect_error("needs_restore"):
            wallet.pay(replace(payment, key="next"))
        assert wallet.restore(timeout_s=TIMEOUT_S).next_sequence == 1
        wallet.pay(replace(payment, key="next", memo=b"next"), TIMEOUT_S)
    devnet.wait_for_account(payment.recipient, qp.Account(200, 0, 2))


def test_superseded_transfer_is_indeterminate(open_wallet, payment, proxy):
    proxy.drop_submissions(is_forwarded=False)
    with open_wallet(urls=[proxy.url]) as wallet:
        [future] = wallet.enqueue([payment])
        wait_until(lambda: proxy.submissions)
        with open_wallet("copy") as copy:
            copy.pay(replace(payment, amount=7), TIMEOUT_S)
        proxy.intercept = lambda _, forward: forward()
        with expect_error("indeterminate"):
            future.result(TIMEOUT_S)


def test_transfer_with_an_unknown_outcome_is_indeterminate(
    devnet, key, open_wallet, payment, proxy
):
    proxy.intercept = lambda path, forward: (
        None if proxy.submissions or path == "/v1/transfers" else forward()
    )
    with open_wallet(urls=[proxy.url]) as wallet:
        [future] = wallet.enqueue([payment])
        wait_until(lambda: proxy.submissions)
        with open_wallet("copy", urls=devnet.network.gateway_urls[1:]) as copy:
            for name in ("first", "second"):
                copy.pay(replace(payment, key=name, amount=7), TIMEOUT_S)
            copy.deliver_certificates(TIMEOUT_S)
        proxy.intercept = lambda _, forward: forward()
        with expect_error("indeterminate"):
            future.result(TIMEOUT_S)


def test_restore_without_all_validators_needs_confirmation(open_wallet, payment, proxy):
    proxy.change_replies("/slots/", lambda body: body | {"states": body["states"][:3] * 2})
    with open_wallet(urls=[proxy.url], origin="imported") as wallet:
        with expect_error("restore_unconfirmed"):
            wallet.restore(timeout_s=TIMEOUT_S)
        with expect_error("needs_restore"):
            wallet.pay(payment)
        assert wallet.restore(accept_quorum=True, timeout_s=TIMEOUT_S).proven_balance == BALANCE


def test_received_certificate_is_kept_across_a_restart(devnet, open_wallet, payment, proxy):
    with open_wallet() as wallet:
        own_payment = replace(payment, recipient=wallet.address)
    payer_key = devnet.create_funded_key(BALANCE)
    certificate = devnet.client.submit_transfer(sign_payment(devnet, payer_key, own_payment))
    proxy.intercept = lambda *_: None
    with open_wallet(urls=[proxy.url]) as wallet, expect_error("timeout"):
        wallet.receive_certificate(certificate, timeout_s=0.05)
    with open_wallet(urls=[proxy.url]) as wallet:
        assert wallet.get_progress().undelivered_count == 1
    with open_wallet() as wallet:
        wait_until(lambda: wallet.get_progress().undelivered_count == 0)
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE + 100
        with expect_error("not_recipient"):
            wallet.receive_certificate(wallet.pay(payment, TIMEOUT_S).certificate)


def test_malformed_payment_does_not_stop_the_wallet(open_wallet, payment):
    with open_wallet() as wallet:
        for malformed in [None, *(replace(payment, key=key) for key in (1001, b"1", "", "\ud800"))]:
            with pytest.raises(qp.FormatError):
                wallet.pay(malformed)
        with pytest.raises(TypeError):
            wallet.enqueue(payment)
        assert wallet.pay(payment, TIMEOUT_S).certificate.transfer.sequence == 0


def test_invalid_or_small_order_recipient_is_refused(devnet, open_wallet, payment):
    with open_wallet() as wallet:
        # The points with y = 0 and y = 1 have small order, and no point has y = 2.
        for y in range(3):
            recipient = devnet.network.format_address(y.to_bytes(32, "little"))
            with expect_error("invalid_recipient"):
                wallet.enqueue([payment, replace(payment, key="invalid", recipient=recipient)])
        assert wallet.synchronize(TIMEOUT_S).next_sequence == 0


def test_equal_outputs_verify_with_their_own_indexes(devnet, open_wallet, payment):
    with open_wallet() as wallet:
        futures = wallet.enqueue([payment, replace(payment, key="second")])
        certificate = futures[1].result(TIMEOUT_S).certificate
    verify_output = partial(
        qp.verify_payment, devnet.network, certificate, recipient=payment.recipient, amount=100
    )
    assert [verify_output(output_index=index).output_index for index in (0, 1)] == [0, 1]
    for index, expected in ((None, "pass `output_index`"), (2, "no output at index 2")):
        with pytest.raises(qp.VerificationError, match=expected):
            verify_output(output_index=index)


def test_two_open_wallets_never_share_a_receipt(devnet, open_wallet, payment):
    with open_wallet("first") as first, open_wallet("second") as second:
        second.synchronize(TIMEOUT_S)
        first.pay(payment, TIMEOUT_S)
        first.deliver_certificates(TIMEOUT_S)
        with expect_error("indeterminate"):
            second.pay(replace(payment, key="other"), TIMEOUT_S)
    devnet.wait_for_account(payment.recipient, qp.Account(100, 0, 1))


def test_payment_certificate_does_not_confirm_another_output(open_wallet, payment):
    leaves = set()
    with open_wallet() as wallet:
        for keys in ("ab", "cd"):
            futures = wallet.enqueue([replace(payment, key=key) for key in keys])
            certificate = futures[0].result(TIMEOUT_S).certificate
            for each in certificate.extract_payments():
                assert certificate.transfer.seed not in each.encode_file()
                leaves.add(each.output_path[0])
    assert len(leaves) == 4


def test_unsigned_payment_ends_at_its_timeout(devnet, open_wallet, payment, proxy):
    proxy.intercept = lambda *_: None
    with open_wallet(urls=[proxy.url]) as wallet:
        wait_until(lambda: wallet.get_progress().obstacle)
        with pytest.raises(qp.WalletError, match=r"^unavailable: .* unreachable"):
            wallet.pay(replace(payment, amount=500), timeout_s=0.01)
        assert wallet.get_progress().unfinished_count == 0
    with open_wallet() as wallet:
        wallet.pay(replace(payment, amount=3), TIMEOUT_S)
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 3


def test_only_signed_and_enqueued_payments_outlive_their_calls(open_wallet, payment, proxy):
    enqueued, unsigned = (replace(payment, key=str(amount), amount=amount) for amount in (20, 3))
    proxy.drop_submissions(is_forwarded=False)
    with ThreadPoolExecutor() as pool, open_wallet(urls=[proxy.url]) as wallet:
        pool.submit(wallet.pay, payment, TIMEOUT_S)
        wait_until(lambda: proxy.submissions)
        for each in (enqueued, unsigned):
            pool.submit(wallet.pay, each, TIMEOUT_S)
        wait_until(lambda: wallet.get_progress().unfinished_count == 3)
        with expect_error("key_conflict"):
            wallet.enqueue([replace(unsigned, amount=4)])
        wallet.enqueue([enqueued])
        for each in (payment, enqueued):
            with expect_error("timeout"):
                wallet.pay(each, timeout_s=0)
    with open_wallet() as wallet:
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 120


@pytest.mark.parametrize("has_indexer", [True, False])
def test_restored_backup_repeats_nothing_unconfirmed(
    devnet, key, open_wallet, payment, has_indexer
):
    payments = [replace(payment, key=str(amount), amount=amount) for amount in (1, 2, 3)]
    open_wallet("backup").close()
    with open_wallet() as wallet:
        for each in payments:
            wallet.pay(each, TIMEOUT_S)
        wallet.deliver_certificates(TIMEOUT_S)
    client = devnet.client if has_indexer else qp.Client(devnet.build_network(indexers=[]))
    with open_wallet("backup", client=client) as wallet:
        expected_count = 0 if has_indexer else 3
        wait_until(
            lambda: wallet.restore(timeout_s=TIMEOUT_S).missing_transfer_count == expected_count
        )
    with open_wallet("backup", client=client) as wallet:
        for each in payments:
            with expect_error("possible_repeat"):
                wallet.enqueue([payment, each])
        wallet.confirm_repeats([payments[0].key])
        wallet.pay(payments[0], TIMEOUT_S)
        if not has_indexer:
            with expect_error("possible_repeat"):
                wallet.pay(payment)
            wallet.accept_missing_history()
        wallet.pay(payment, TIMEOUT_S)
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 107


def test_restore_imports_the_transfers_after_an_indexers_gap(devnet, open_wallet, payment, proxy):
    gap_length = 33  # More than one batch of lookups.
    with open_wallet() as wallet:
        for sequence in range(gap_length + 3):
            wallet.pay(replace(payment, key=str(sequence), amount=1), TIMEOUT_S)
        wallet.deliver_certificates(TIMEOUT_S)

    def intercept(path, forward):
        is_retained = int(path.rpartition("/")[2]) >= gap_length
        return forward() if is_retained else {"status": 410, "code": "not_retained", "detail": ""}

    proxy.gateway_url, proxy.intercept = devnet.network.indexer_urls[0], intercept
    client = qp.Client(devnet.build_network(indexers=[proxy.url]))
    with open_wallet("backup", client=client, origin="imported") as wallet:
        wait_until(lambda: wallet.restore(timeout_s=TIMEOUT_S).missing_transfer_count == gap_length)


def test_unsigned_payment_is_cancelled_behind_a_signed_one(open_wallet, payment, proxy):
    unsigned = replace(payment, key="unsigned", amount=500)
    proxy.drop_submissions(is_forwarded=False)
    with open_wallet(urls=[proxy.url]) as wallet:
        wallet.enqueue([payment])
        wait_until(lambda: proxy.submissions)
        [future] = wallet.enqueue([unsigned])
        assert wallet.list_unfinished() == [
            qp.UnfinishedPayment(**vars(each), is_signed=each is payment)
            for each in (payment, unsigned)
        ]
        wallet.cancel_payments([unsigned.key])
        with expect_error("cancelled"):
            future.result(TIMEOUT_S)
    with open_wallet() as wallet:
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 100


def test_simultaneous_devices_make_each_payment_once(devnet, open_wallet, payment):
    with (
        open_wallet("phone") as phone,
        open_wallet("laptop", origin="imported") as laptop,
        ThreadPoolExecutor() as pool,
    ):
        laptop.restore(timeout_s=TIMEOUT_S)
        calls = [
            pool.submit(wallet.pay, replace(payment, key=name), TIMEOUT_S)
            for wallet, name in [(phone, "a"), (laptop, "b")]
        ]
        # The laptop's fence can cancel one slot.
        sequences = {call.result().certificate.transfer.sequence for call in calls}
        assert sequences in ({0, 1}, {0, 2}, {1, 2})
    devnet.wait_for_account(payment.recipient, qp.Account(200, 0, 2))


def test_devices_follow_each_other_but_a_backup_stops(devnet, open_wallet, payment):
    with open_wallet("backup", device=0) as backup:
        backup.synchronize(TIMEOUT_S)
    with open_wallet("phone", device=0) as phone, open_wallet("laptop", device=1) as laptop:
        laptop.synchronize(TIMEOUT_S)
        for wallet, name in [(phone, "a"), (phone, "b"), (laptop, "d"), (phone, "c")]:
            wallet.pay(replace(payment, key=name), TIMEOUT_S)
        with expect_error("possible_repeat"):
            laptop.pay(replace(payment, key="a"), TIMEOUT_S)
    with (
        open_wallet("backup", device=0) as backup,
        pytest.raises(qp.WalletError, match=r"^(indeterminate|needs_restore):"),
    ):
        backup.pay(replace(payment, key="a"), TIMEOUT_S)
    devnet.wait_for_account(payment.recipient, qp.Account(400, 0, 4))


def test_signer_error_fails_that_payment_alone(key, open_wallet, payment):
    def fail_signing(_):
        raise OSError("the HSM is down")

    signer = SimpleNamespace(public_key=key.public_key, sign_digest=key.sign_digest)
    with open_wallet(signer=signer) as wallet:
        wallet.synchronize(TIMEOUT_S)
        for sign_digest in (fail_signing, lambda _: bytes(64), lambda _: b"", lambda _: None):
            signer.sign_digest = sign_digest
            with expect_error("signer_failed"):
                wallet.pay(payment, TIMEOUT_S)
        signer.sign_digest = key.sign_digest
        assert wallet.pay(payment, TIMEOUT_S).certificate.transfer.sequence == 0


def test_async_wallet_survives_a_signer_timeout(devnet, key, payment, tmp_path):
    async def run_wallet():
        is_available = asyncio.Event()

        async def sign_digest(digest):
            await is_available.wait()
            return key.sign_digest(digest)

        signer = SimpleNamespace(public_key=key.public_key, sign_digest=sign_digest)
        async with (
            qp.Client(devnet.network) as client,
            await qp.AsyncWallet.open(
                client, signer, qp.SqliteStore(tmp_path / "wallet")
            ) as wallet,
        ):
            is_available.set()
            await wallet.restore(timeout_s=TIMEOUT_S)
            is_available.clear()
            with pytest.raises(qp.WalletError, match=r"^signer_failed: .*no signature after"):
                await wallet.pay(payment, TIMEOUT_S)
            is_available.set()
            receipts = await asyncio.gather(
                *await wallet.enqueue([payment, replace(payment, key="b")])
            )
            assert await wallet.pay(payment) == receipts[0]
            assert (await wallet.synchronize(TIMEOUT_S)).proven_balance == BALANCE - 200

    asyncio.run(run_wallet())


def test_open_wallets_share_their_threads(devnet, open_wallet):
    thread_count = threading.active_count()
    with ExitStack() as wallets:
        for index in range(100):
            signer = qp.SigningKey.generate()
            wallets.enter_context(open_wallet(str(index), client=devnet.client, signer=signer))
        # A pool has at most 32 threads.
        assert threading.active_count() <= thread_count + 32


def test_callback_of_a_receipt_can_call_the_wallet(open_wallet, payment):
    results = []
    with open_wallet() as wallet:
        wallet.enqueue([payment])[0].add_done_callback(
            lambda _: results.append(wallet.get_progress())
        )
        wait_until(lambda: results)
    assert results[0].next_sequence == 1


def test_wallet_pays_after_a_fork_and_after_the_main_thread_ends(devnet, key, payment, tmp_path):
    url, path = devnet.network.gateway_urls[0], tmp_path / "wallet"
    arguments = [devnet.network_path, url, key.seed.hex(), path, payment.recipient]
    command = [sys.executable, "-c", PAYER_SCRIPT + LATE_PAYER_SCRIPT, *arguments]
    subprocess.run(command, check=True, timeout=TIMEOUT_S)
    devnet.wait_for_account(payment.recipient, qp.Account(300, 0, 3))


def test_payment_behind_a_missing_transfer_is_blocked(devnet, open_wallet, payment):
    client = qp.Client(devnet.build_network(indexers=[]))
    with open_wallet(client=client, device=0) as wallet:
        wallet.synchronize(TIMEOUT_S)
    with open_wallet("other", device=1) as other:
        other.pay(payment, TIMEOUT_S)
        other.deliver_certificates(TIMEOUT_S)
    for _ in range(2):
        with open_wallet(client=client, device=0) as wallet, expect_error("blocked"):
            wallet.enqueue([payment])[0].result(TIMEOUT_S)
    with open_wallet(client=client, device=0) as wallet:
        with expect_error("indeterminate"):
            wallet.cancel_payments([payment.key])
        assert wallet.list_unfinished() == []


def test_refusal_without_a_waiting_call_is_listed(open_wallet, payment):
    with open_wallet() as wallet:
        wallet.enqueue([replace(payment, amount=BALANCE + 1)])
        wallet.synchronize(TIMEOUT_S)
    with open_wallet() as wallet:
        [failed] = wallet.list_failed()
        assert (failed.key, failed.error.code) == (payment.key, "insufficient_funds")
        wallet.forget_failed([failed.key])
        assert wallet.list_failed() == []


def start_cancellation(wallet: qp.Wallet, key: str) -> Future[None]:
    """Calls `cancel_payments`, and returns once the core has received that call."""
    call = start_coroutine(wallet._session.send_keys("cancel_payments", [key]))
    wallet.get_progress()
    return call


@pytest.mark.parametrize("device", [None, 0])
def test_backup_reports_no_paid_order_as_cancelled(
    devnet, open_wallet, payment, proxy, tmp_path, device
):
    with open_wallet(device=device) as wallet:
        wallet.synchronize(TIMEOUT_S)
    proxy.intercept = lambda *_: None
    with open_wallet(urls=[proxy.url]) as wallet:
        wallet.enqueue([payment])
    shutil.copy(tmp_path / "wallet", tmp_path / "backup")
    with open_wallet() as wallet:
        wallet.synchronize(TIMEOUT_S)
    is_online = threading.Event()
    proxy.intercept = lambda _, forward: is_online.wait(TIMEOUT_S) and forward()
    client = qp.Client(devnet.network, [proxy.url], timeout_s=TIMEOUT_S)
    with open_wallet("backup", client=client) as wallet:
        [future] = wallet.enqueue([payment])
        call = start_cancellation(wallet, payment.key)
        is_online.set()
        for each in (call, future, start_cancellation(wallet, payment.key)):
            with expect_error("indeterminate"):
                each.result(TIMEOUT_S)
        assert [failed.error.code for failed in wallet.list_failed()] == ["indeterminate"]


def test_device_cancels_no_key_that_another_device_has_paid(open_wallet, payment):
    with open_wallet(device=0) as wallet:
        wallet.synchronize(TIMEOUT_S)
        wallet.cancel_payments([payment.key])
    with open_wallet("other", device=1) as other:
        other.pay(payment, TIMEOUT_S)
        other.deliver_certificates(TIMEOUT_S)
    for _ in range(2):
        with open_wallet(device=0) as wallet:
            wallet.synchronize(TIMEOUT_S)
            with expect_error("indeterminate"):
                wallet.cancel_payments([payment.key])


def test_key_is_reused_during_its_cancellation(devnet, open_wallet, payment, proxy):
    is_online, changed = threading.Event(), replace(payment, amount=7)
    proxy.intercept = lambda _, forward: is_online.wait(TIMEOUT_S) and forward()
    client = qp.Client(devnet.network, [proxy.url], timeout_s=TIMEOUT_S)
    with open_wallet(client=client) as wallet:
        [cancelled] = wallet.enqueue([payment])
        call = start_cancellation(wallet, payment.key)
        with expect_error("key_conflict"):
            wallet.enqueue([changed])
        is_online.set()
        call.result(TIMEOUT_S)
        [paid] = wallet.enqueue([changed])
        with expect_error("cancelled"):
            cancelled.result(TIMEOUT_S)
        assert paid.result(TIMEOUT_S).certificate.transfer.outputs[0].amount == 7
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE - 7


def test_retry_during_a_cancellation_is_cancelled_too(devnet, open_wallet, payment, proxy):
    is_online = threading.Event()
    proxy.intercept = lambda _, forward: is_online.wait(TIMEOUT_S) and forward()
    client = qp.Client(devnet.network, [proxy.url], timeout_s=TIMEOUT_S)
    with open_wallet(client=client) as wallet:
        [first] = wallet.enqueue([payment])
        call = start_cancellation(wallet, payment.key)
        [retry] = wallet.enqueue([payment])
        is_online.set()
        call.result(TIMEOUT_S)
        for each in (first, retry):
            with expect_error("cancelled"):
                each.result(TIMEOUT_S)
        transfer = wallet.pay(replace(payment, amount=7), TIMEOUT_S).certificate.transfer
        # The check for a newer copy has closed slot 0.
        assert (transfer.sequence, transfer.outputs[0].amount) == (1, 7)


def test_cancellation_that_close_interrupts_can_be_repeated(devnet, open_wallet, payment, proxy):
    is_online = threading.Event()
    proxy.intercept = lambda _, forward: is_online.wait(TIMEOUT_S) and forward()
    client = qp.Client(devnet.network, [proxy.url], timeout_s=TIMEOUT_S)
    with open_wallet(client=client) as wallet:
        wallet.enqueue([payment])
        call = start_cancellation(wallet, payment.key)
    with expect_error("stopped"):
        call.result(TIMEOUT_S)
    with open_wallet(client=client) as wallet:
        call = start_cancellation(wallet, payment.key)
        is_online.set()
        call.result(TIMEOUT_S)
        assert wallet.list_failed() == []
        assert wallet.synchronize(TIMEOUT_S).proven_balance == BALANCE
