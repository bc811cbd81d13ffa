"""What a forked child inherits, and what the wallets of one process share."""

import os
import runpy
import socket
import sqlite3
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from types import SimpleNamespace

import pytest
from conftest import BALANCE, TIMEOUT_S, expect_error, wait_until

import quorumpay as qp

PREAMBLE = """
import os, sys, quorumpay as qp
network, seed, path, recipient = sys.argv[1:]
client, key = qp.Client(qp.Network.load(network)), qp.SigningKey(bytes.fromhex(seed))
def run_in_child(function):
    if os.fork() == 0:
        function()
        sys.exit()
    assert os.wait()[1] == 0
"""
INHERITED_WALLET_SCRIPT = """
wallet = qp.Wallet(client, key, qp.SqliteStore(path), origin="generated")
wallet.synchronize()
def pay_order():
    with wallet:
        try:
            wallet.pay(qp.Payment(key=str(os.getpid()), recipient=recipient, amount=1))
            print("paid")
        except qp.WalletError as error:
            print(error.code, client.read_account(wallet.address).balance)
run_in_child(pay_order)
pay_order()
"""
INHERITED_STORE_SCRIPT = """
store = qp.SqliteStore(path)
store.commit_batch({"key": "parent"})
def write_value():
    try:
        store.commit_batch({"key": "child"})
    except qp.WalletError as error:
        print(error.code)
for function in (lambda: None, store.close, write_value):
    run_in_child(function)
    assert os.path.exists(f"{path}-journal")
del store, function
print(qp.SqliteStore(path).read_value("key"))
"""
REOPENED_STORE_SCRIPT = """
import time
store, parent_id = qp.SqliteStore(path), os.getpid()
store.commit_batch({"key": "parent"})
if os.fork():
    end_parent(store)
    os._exit(0)
while os.getppid() == parent_id:
    time.sleep(0.01)
store.close()
store = qp.SqliteStore(path)
store.commit_batch({"other": "child"})
print(store.read_value("key"), len(store.list_keys()))
"""
# The transaction exceeds the cache, so it changes the database file before its commit.
PARTIAL_COMMIT = """store._connection.executescript('''
    PRAGMA cache_size = 1; BEGIN; UPDATE entries SET value = 'partial';
    INSERT INTO entries VALUES ('large', zeroblob(1000000));''')"""
CONCURRENT_FORK_SCRIPT = """
import sqlite3, threading, time
is_inside, is_forking, connect = threading.Event(), threading.Event(), sqlite3.connect
def connect_slowly(*arguments, **options):
    is_inside.set()
    is_forking.wait()
    time.sleep(0.2)
    is_inside.clear()
    return connect(*arguments, **options)
sqlite3.connect = connect_slowly
os.register_at_fork(before=is_forking.set)
threading.Thread(target=qp.SqliteStore, args=[path]).start()
is_inside.wait()
run_in_child(lambda: print(is_inside.is_set()))
"""
C_FORK_SCRIPT = """
import ctypes, sqlite3, threading
is_inside, is_forking, connect = threading.Event(), threading.Event(), sqlite3.connect
def connect_slowly(*arguments, **options):
    is_inside.set()
    is_forking.wait()
    is_inside.clear()
    return connect(*arguments, **options)
sqlite3.connect, fork = connect_slowly, ctypes.PyDLL(None).fork
# The other thread continues before the fork only if this one blocks.
sys.setswitchinterval(1000)
threading.Thread(target=qp.SqliteStore, args=[path]).start()
is_inside.wait()
is_forking.set()
if fork() == 0:
    os._exit(is_inside.is_set())
print(os.waitstatus_to_exitcode(os.wait()[1]))
"""
NONCE_SCRIPT = """
def print_nonce():
    outputs = [qp.Output(key.public_key, 1)]
    print(qp.Transfer.build_randomized(key.public_key, 0, outputs).nonce.hex())
print_nonce()
run_in_child(print_nonce)
run_in_child(print_nonce)
"""


def run_script(script, devnet, key, tmp_path):
    arguments = [devnet.network_path, key.seed.hex(), tmp_path / "wallet", devnet.create_address()]
    command = [sys.executable, "-uc", PREAMBLE + script, *arguments]
    return subprocess.check_output(command, text=True, timeout=TIMEOUT_S).splitlines()


def test_child_can_use_an_inherited_client_but_no_wallet(devnet, key, tmp_path):
    lines = run_script(INHERITED_WALLET_SCRIPT, devnet, key, tmp_path)
    assert lines == [f"in_use {BALANCE}", "paid"]


def test_child_leaves_an_inherited_store_intact(devnet, key, tmp_path):
    assert run_script(INHERITED_STORE_SCRIPT, devnet, key, tmp_path) == ["in_use", "parent"]


@pytest.mark.parametrize(
    "ending", ["store.close()", "None", PARTIAL_COMMIT], ids=["close", "exit", "partial_commit"]
)
def test_child_reopens_a_store_after_its_parent_has_ended(devnet, key, tmp_path, ending):
    script = f"end_parent = lambda store: {ending}{REOPENED_STORE_SCRIPT}"
    assert run_script(script, devnet, key, tmp_path) == ["parent 2"]


def test_fork_waits_for_calls_into_sqlite(devnet, key, tmp_path):
    assert run_script(CONCURRENT_FORK_SCRIPT, devnet, key, tmp_path) == ["False"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it runs none of Python's hooks")
def test_known_issue_fork_from_c_interrupts_a_call_into_sqlite(devnet, key, tmp_path):
    assert run_script(C_FORK_SCRIPT, devnet, key, tmp_path) == ["0"]


def test_children_draw_distinct_nonces(devnet, key, tmp_path):
    assert len(set(run_script(NONCE_SCRIPT, devnet, key, tmp_path))) == 3


def test_store_object_has_one_wallet(devnet, key, payment, tmp_path):
    store = qp.SqliteStore(tmp_path / "wallet")
    with qp.Wallet(devnet.client, key, store, origin="generated") as wallet:
        with expect_error("in_use"):
            qp.Wallet(devnet.client, key, store)
        assert wallet.pay(payment, TIMEOUT_S).output_index == 0


def test_payment_is_read_through_its_attributes(open_wallet, payment):
    @dataclass(frozen=True, kw_only=True, slots=True)
    class Order(qp.Payment):
        memo: bytes = b"invoice"

    with open_wallet() as wallet:
        receipt = wallet.pay(Order(key="order", recipient=payment.recipient, amount=1), TIMEOUT_S)
    assert receipt.certificate.transfer.outputs[0].memo == b"invoice"


def test_blocked_signers_delay_no_other_wallet(key, open_wallet, payment):
    release, blocked_indexes, blocked_count = threading.Event(), set(), 33
    with ExitStack() as resources:
        resources.callback(release.set)
        for index in range(blocked_count):
            signer = SimpleNamespace(
                public_key=qp.SigningKey.generate().public_key,
                sign_digest=lambda _, index=index: blocked_indexes.add(index) or release.wait(),
            )
            resources.enter_context(open_wallet(str(index), signer=signer))
        wait_until(lambda: len(blocked_indexes) == blocked_count)
        signer = SimpleNamespace(public_key=key.public_key, sign_digest=key.sign_digest)
        with open_wallet(signer=signer) as wallet:
            assert wallet.pay(payment, TIMEOUT_S).output_index == 0


def test_requests_to_a_silent_gateway_block_no_other_gateway(devnet, key, proxy, urls):
    client, request_count = qp.Client(devnet.network, urls, timeout_s=10 * TIMEOUT_S), 100
    keys = iter(qp.SigningKey.generate, None)
    other_key = next(each for each in keys if client.rank_gateways(each.public_key) != urls)
    release, paths = threading.Event(), []
    proxy.intercept = lambda path, forward: paths.append(path) or (release.wait() and forward())

    def read_balance(owner):
        return client.read_account(devnet.network.format_address(owner.public_key)).balance

    with ThreadPoolExecutor(request_count + 1) as pool, ExitStack() as resources:
        resources.callback(release.set)
        for _ in range(request_count):
            pool.submit(read_balance, key)
        wait_until(lambda: len(paths) == request_count)
        assert pool.submit(read_balance, other_key).result(TIMEOUT_S) == 0


def test_blocked_name_lookup_delays_no_other_host(monkeypatch, devnet, open_wallet, payment):
    release, resolve_name = threading.Event(), socket.getaddrinfo

    def resolve_slowly(host, *arguments):
        if "silent" in str(host):
            release.wait()
            raise socket.gaierror
        return resolve_name("127.0.0.1", *arguments)

    monkeypatch.setattr(socket, "getaddrinfo", resolve_slowly)
    monkeypatch.setenv("no_proxy", "*")
    url, request_count = devnet.network.gateway_urls[0], 40
    network = devnet.build_network(allow_plaintext=True)
    client = qp.Client(network, [url.replace("127.0.0.1", "silent.invalid")], timeout_s=1)
    with ThreadPoolExecutor(request_count) as pool, ExitStack() as resources:
        resources.callback(release.set)
        reads = [pool.submit(client.read_account, payment.recipient) for _ in range(request_count)]
        assert all(each.exception().code == "unreachable" for each in reads)
        healthy_client = qp.Client(network, [url.replace("127.0.0.1", "healthy.invalid")])
        with open_wallet(client=healthy_client) as wallet:
            assert wallet.pay(payment, TIMEOUT_S).output_index == 0


def test_empty_path_is_no_temporary_store(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(sqlite3.OperationalError):
        qp.SqliteStore("")


def test_example_syncs_its_seed_before_it_prints_the_address(monkeypatch, devnet, tmp_path):
    events, directory = [], tmp_path / "wallet"
    monkeypatch.setattr(os, "fsync", lambda descriptor: events.append(os.fstat(descriptor).st_ino))
    monkeypatch.setattr(sys, "argv", ["", devnet.network_path, str(directory)])
    with pytest.raises(SystemExit):
        runpy.run_path(
            str(Path(__file__).parents[1] / "examples/pay_order.py"), {"print": sys.exit}
        )
    assert events == [path.stat().st_ino for path in (directory / "seed", directory, tmp_path)]
