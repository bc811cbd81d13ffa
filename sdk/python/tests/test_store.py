"""Corruption, locking and migration of stores."""

import os
import random
import re
import shutil
import subprocess
import sys
from base64 import b64decode
from contextlib import closing
from dataclasses import replace
from hashlib import sha256
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace

import pytest
from conftest import TIMEOUT_S, expect_error

import quorumpay as qp

FLIP_COUNT = 300
FORMAT_1_DIRECTORY = Path(__file__).parents[2] / "fixtures" / "store-v1"


class MemoryStore(dict):
    """A user's own `Store`, with only the required methods."""

    read_value, commit_batch = dict.get, dict.update

    def close(self):
        pass


def connect_store(shared):
    """Returns another connection to a database whose lock has expired."""
    return SimpleNamespace(read_value=shared.get, commit_batch=shared.update, close=shared.close)


class FencedStore(MemoryStore):
    """A store whose lease has expired, and which serves reads from an outdated cache."""

    def __init__(self, shared):
        super().__init__(shared)
        self.shared = shared

    def commit_fenced_batch(self, batch, key, token):
        if is_current := self.shared.get(key) == token:
            self.shared.update(batch)
            self.update(batch)
        return is_current


@pytest.fixture
def fill_store(devnet, key, payment, proxy):
    """Stores final and queued payments. Returns a function that checks a damaged copy."""
    paid = [replace(payment, key=f"paid-{index}", amount=1) for index in range(40)]
    queued = [replace(payment, key=f"queued-{index}", amount=9) for index in range(3)]
    proxy.intercept = lambda *_: None
    offline_client = qp.Client(devnet.network, [proxy.url])

    def fill(open_store):
        with qp.Wallet(devnet.client, key, open_store(), origin="generated") as wallet:
            receipts = [future.result(TIMEOUT_S) for future in wallet.enqueue(paid)]
            wallet.deliver_certificates(TIMEOUT_S)
        with qp.Wallet(offline_client, key, open_store()) as wallet:
            wallet.enqueue(queued)

        def get_error_code(open_copy):
            """Returns `None` only if the copy has exactly the original payments."""
            try:
                with qp.Wallet(offline_client, key, open_copy(), origin="generated") as wallet:
                    progress = wallet.get_progress()
                    assert (progress.next_sequence, progress.proven_balance) == (1, 960)
                    assert progress.unfinished_count == len(queued)
                    assert [future.result(0) for future in wallet.enqueue(paid)] == receipts
                    wallet.enqueue(queued)
                    assert wallet.get_progress().unfinished_count == len(queued)
            except qp.WalletError as error:
                return error.code
            return None

        return get_error_code

    return fill


def test_flipped_bit_is_harmless_or_an_error(fill_store, tmp_path):
    get_error_code = fill_store(lambda: qp.SqliteStore(tmp_path / "wallet"))
    contents, generator, codes = (tmp_path / "wallet").read_bytes(), random.Random(0), set()
    # Runs of zeros are unused space.
    offsets = [offset for offset in range(len(contents)) if any(contents[offset : offset + 4])]
    for offset in generator.sample(offsets, FLIP_COUNT):
        damaged = bytearray(contents)
        damaged[offset] ^= 1 << generator.randrange(8)
        (tmp_path / "copy").write_bytes(damaged)
        codes.add(get_error_code(lambda: qp.SqliteStore(tmp_path / "copy")))
    assert codes == {None, "corrupt_store"}


@pytest.mark.parametrize("length", [0, 1, 100])
def test_truncated_file_is_an_error(open_wallet, tmp_path, length):
    open_wallet().close()
    os.truncate(tmp_path / "wallet", length)
    for _ in range(2):
        with expect_error("corrupt_store"):
            open_wallet().close()


def test_empty_or_deleted_file_is_a_new_store(open_wallet, tmp_path):
    (tmp_path / "wallet").touch()
    open_wallet().close()
    (tmp_path / "wallet").unlink()
    with open_wallet() as wallet:
        assert wallet.list_unfinished() == []


def test_each_lost_or_changed_entry_is_an_error(fill_store):
    store = MemoryStore()
    get_error_code = fill_store(lambda: store)
    assert get_error_code(lambda: MemoryStore(store)) is None
    for name in (name for name, value in store.items() if value):
        for value in (None, store[name] + " "):
            copy = MemoryStore(store | {name: value})
            code = get_error_code(lambda copy=copy: copy)
            assert code == "corrupt_store", name


def test_copying_an_open_store_keeps_its_lock(open_wallet, payment, tmp_path):
    script = "import sys, quorumpay; quorumpay.SqliteStore(sys.argv[1])"
    with open_wallet() as wallet:
        receipt = wallet.pay(payment, TIMEOUT_S)
        wallet.deliver_certificates(TIMEOUT_S)
        shutil.copytree(tmp_path, tmp_path / "backup")
        with expect_error("in_use"):
            open_wallet()
        command = [sys.executable, "-c", script, tmp_path / "wallet"]
        assert "in_use" in subprocess.run(command, capture_output=True, text=True).stderr
    with open_wallet("backup/wallet") as backup:
        assert backup.pay(payment, TIMEOUT_S) == receipt


@pytest.mark.parametrize("wrap_store", [connect_store, FencedStore])
def test_second_writer_sends_no_transfer(devnet, key, payment, proxy, wrap_store):
    store, client = MemoryStore(), qp.Client(devnet.network, [proxy.url])
    with qp.Wallet(client, key, wrap_store(store), origin="generated") as stale:
        stale.synchronize(TIMEOUT_S)
        with qp.Wallet(devnet.client, key, wrap_store(store)) as current:
            current.pay(payment, TIMEOUT_S)
        with expect_error("in_use"):
            stale.pay(replace(payment, key="other"), TIMEOUT_S)
    assert proxy.submissions == []


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_previous_writer_reports_no_paid_order_as_unpaid(devnet, key, payment, proxy, is_cancelled):
    store, client = MemoryStore(), qp.Client(devnet.network, [proxy.url])
    with qp.Wallet(client, key, connect_store(store), origin="generated") as stale:
        stale.cancel_payments([payment.key])
        proxy.intercept = lambda *_: None
        with qp.Wallet(devnet.client, key, connect_store(store)) as current:
            current.pay(payment, TIMEOUT_S)
        with expect_error("in_use"):
            stale.cancel_payments([payment.key]) if is_cancelled else stale.pay(payment, 0)


@pytest.mark.parametrize(("amount", "name"), [(1, "final"), (2, "signed"), (3, "queued")])
def test_damaged_key_of_format_1_causes_no_second_payment(proxy, tmp_path, amount, name):
    directory = shutil.copytree(FORMAT_1_DIRECTORY, tmp_path / "store")
    network, key = qp.Network.load(directory / "network.toml"), qp.SigningKey(b"\1" * 32)
    store, proxy.intercept = qp.SqliteStore(directory / "wallet.sqlite"), lambda *_: None
    for entry in store.list_keys():
        value = store.read_value(entry)
        if entry.startswith("queue/"):
            value = value.replace(name, "damaged")
        store.commit_batch({entry: None} | {entry.replace(f"/{name}", "/damaged"): value})
    recipient = network.format_address(qp.SigningKey(b"\3" * 32).public_key)
    payment = qp.Payment(key=name, recipient=recipient, amount=amount)
    with qp.Wallet(qp.Client(network, [proxy.url]), key, store) as wallet:
        if name == "queued":
            with expect_error("blocked"):
                wallet.enqueue([replace(payment, key="damaged")])
        else:
            with expect_error("possible_repeat"):
                wallet.enqueue([payment])


@pytest.mark.parametrize("name", ["payment/final", "payment/signed", "pending", "certificate/0"])
def test_damage_to_what_format_1_has_signed_is_an_error(proxy, tmp_path, name):
    directory = shutil.copytree(FORMAT_1_DIRECTORY, tmp_path / "store")
    network, key = qp.Network.load(directory / "network.toml"), qp.SigningKey(b"\1" * 32)
    store, proxy.intercept = qp.SqliteStore(directory / "wallet.sqlite"), lambda *_: None
    value = store.read_value(name)
    index = re.search("[0-9a-f]{32}", value).end()
    store.commit_batch({name: f"{value[:index]}{int(value[index], 16) ^ 1:x}{value[index + 1 :]}"})
    with expect_error("corrupt_store"):
        qp.Wallet(qp.Client(network, [proxy.url]), key, store).close()


def test_format_1_is_migrated(proxy, tmp_path):
    directory = shutil.copytree(FORMAT_1_DIRECTORY, tmp_path / "store")
    network, key = qp.Network.load(directory / "network.toml"), qp.SigningKey(b"\1" * 32)
    recipient = network.format_address(qp.SigningKey(b"\3" * 32).public_key)
    payments = [
        qp.Payment(key=name, recipient=recipient, amount=amount)
        for amount, name in enumerate(["final", "signed", "queued"], start=1)
    ]
    proxy.intercept = lambda *_: None
    client, path = qp.Client(network, [proxy.url]), directory / "wallet.sqlite"
    store = qp.SqliteStore(path)
    entries = MemoryStore({name: store.read_value(name) for name in store.list_keys()})
    store.close()
    with pytest.raises(qp.WalletError, match="needs `list_keys`"):
        qp.Wallet(client, key, entries)
    with qp.Wallet(client, key, qp.SqliteStore(path)) as wallet:
        with pytest.raises(qp.WalletError, match=r'"queued" stays queued.*`confirm_repeats`'):
            wallet.enqueue(payments)
        wallet.confirm_repeats(["queued"])
    for _ in range(2):
        with qp.Wallet(client, key, qp.SqliteStore(path)) as wallet:
            assert wallet.get_progress().unfinished_count == 2
            receipt = wallet.enqueue(payments)[0].result(0)
            assert receipt.certificate.verify(network) == receipt.transfer_id
            assert wallet.get_progress().unfinished_count == 2
            assert [each.is_signed for each in wallet.list_unfinished()] == [True, False]
    store = qp.SqliteStore(path)
    # The pending transfer. The wallet resends it only after replies that this network cannot give.
    pending = b64decode(store.read_value("value/" + sha256(b"\2").hexdigest()[:32]))
    assert f'"{pending.hex()}"' == entries["pending"]
    assert not set(entries) & set(store.list_keys()) - {"header"}
    # The entry that maps the idempotency key to its payment.
    store.commit_batch({"value/" + sha256(b"\4\5\0\0\0final").hexdigest()[:32]: None})
    with qp.Wallet(client, key, store) as wallet, expect_error("corrupt_store"):
        wallet.enqueue(payments)


def test_failed_read_fails_only_its_call(devnet, key, payment):
    class RemoteStore(MemoryStore):
        is_reachable = True

        def read_value(self, key):
            if not self.is_reachable:
                raise ConnectionError("the database restarts")
            return self.get(key)

    store = RemoteStore()
    with qp.Wallet(devnet.client, key, store, origin="generated") as wallet:
        wallet.synchronize(TIMEOUT_S)
        store.is_reachable = False
        with pytest.raises(qp.WalletError, match="the database restarts"):
            wallet.get_progress()
        store.is_reachable = True
        assert wallet.pay(payment, TIMEOUT_S).output_index == 0


def test_opening_commits_what_it_has_read(devnet, key, proxy) -> None:
    """A commit whose process was killed before its sync is visible, but not durable."""

    class CachingStore(MemoryStore):
        def commit_batch(self, batch):
            self.update(batch)
            self.durable = dict(self)

    proxy.intercept = lambda *_: None
    client, store = qp.Client(devnet.network, [proxy.url]), CachingStore()
    qp.Wallet(client, key, store, origin="generated").close()
    store.durable = {}
    with qp.Wallet(client, key, store):
        assert store.durable == store


def test_unwritable_marker_is_replaced():
    script = """if True:
        import os, sys, quorumpay as qp
        if os.geteuid() == 0:
            os.setuid(65534)
        qp.SqliteStore(sys.argv[1]).close()
        os.chmod(sys.argv[1] + ".created", 0o400)
        qp.SqliteStore(sys.argv[1]).close()
    """
    with TemporaryDirectory() as directory:
        os.chmod(directory, 0o777)
        subprocess.run([sys.executable, "-c", script, f"{directory}/wallet"], check=True)


def test_kill_within_a_commit_keeps_the_identity(tmp_path):
    script = """if True:
        import os, sys, quorumpay as qp
        class KilledStore(qp.SqliteStore):
            def _write_identity(self, **options):
                if not options and getattr(self, "is_open", False):
                    os._exit(0)
                super()._write_identity(**options)
        store = KilledStore(sys.argv[1])
        store.is_open = True
        print(store.identity, flush=True)
        store.commit_batch({"key": "x" * 100_000})
        sys.exit(1)
    """
    path = tmp_path / "wallet"
    identity = subprocess.check_output([sys.executable, "-c", script, path], text=True).strip()
    with closing(qp.SqliteStore(path)) as store:
        assert (store.identity, store.list_keys()) == (identity, ["key"])


def test_only_an_unchanged_file_keeps_its_identity(tmp_path):
    def commit_entry(path):
        with closing(qp.SqliteStore(path)) as store:
            store.commit_batch({"key": os.urandom(8).hex()})
            return store.identity

    (tmp_path / "original").mkdir()
    path = tmp_path / "original" / "wallet"
    identity = commit_entry(path)
    shutil.copytree(path.parent, tmp_path / "copy")
    assert commit_entry(path) == identity
    assert commit_entry(tmp_path / "copy" / "wallet") != identity
    shutil.copy2(tmp_path / "copy" / "wallet", path)
    assert commit_entry(path) != identity


@pytest.mark.parametrize("identity", [None, "installation"])
def test_reopened_store_without_an_identity_fences_its_slot(devnet, key, payment, identity):
    store = MemoryStore()
    store.identity = identity
    for name in ("first", "second"):
        with qp.Wallet(devnet.client, key, store, origin="generated") as wallet:
            wallet.pay(replace(payment, key=name), TIMEOUT_S)
            next_sequence = wallet.get_progress().next_sequence
    assert next_sequence == (2 if identity else 3)
