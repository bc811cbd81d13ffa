"""A wallet and a payee that have only the original network file, after validators' key changes."""

import shutil
import subprocess
from datetime import UTC, datetime, timedelta

import pytest
from conftest import expect_error
from restartable_devnet import RestartableDevnet, start_devnet

import quorumpay as qp


def rotate_key(devnet: RestartableDevnet, seat: int) -> None:
    directory, name = devnet.directory, f"validator-{seat}"

    def run_command(arguments: str) -> None:
        command = [devnet.binary, "committee", *arguments.split(), "--network", "current.toml"]
        subprocess.run(command, cwd=directory, check=True, capture_output=True)

    run_command(f"propose --seat {seat} --key new.key --output new.proposal")
    for index in range(3):
        key = f"--validator-key validator-{index}/key/key.toml"
        run_command(f"approve --proposal new.proposal {key} --output {index}.approval")
    run_command("submit --proposal new.proposal 0.approval 1.approval 2.approval")
    run_command("update")
    (directory / "new.key").replace(directory / name / "key/key.toml")
    devnet.edit_config(name, "network.toml", "current.toml")
    devnet.restart_process(name, "validator", "run")


def test_wallet_pays_and_its_certificate_file_verifies_offline(tmp_path):
    with start_devnet(tmp_path / "devnet") as devnet:
        key = devnet.create_funded_key(1000)
        shutil.copy(devnet.network_path, devnet.directory / "current.toml")
        # Every quorum then has a new key.
        for seat in (0, 1):
            rotate_key(devnet, seat)
        payment = qp.Payment(key="order", recipient=devnet.create_address(), amount=100)
        # The second wallet returns the stored certificate, before any reply has named a new key.
        for _ in range(2):
            store = qp.SqliteStore(tmp_path / "wallet")
            with (
                qp.Client(qp.Network.load(devnet.network_path)) as client,
                qp.Wallet(client, key, store, origin="generated") as wallet,
            ):
                receipt = wallet.pay(payment, timeout_s=60)
            contents = receipt.certificate.extract_payments()[0].encode_file()
            certificate = qp.decode_certificate_file(contents)
            assert certificate.verify(qp.Network.load(devnet.network_path)) == receipt.transfer_id


def test_proof_of_an_expiry_verifies_offline(tmp_path, proxy):
    with start_devnet(tmp_path / "devnet") as devnet:
        key = devnet.create_funded_key(1000)
        shutil.copy(devnet.network_path, devnet.directory / "current.toml")
        for seat in (0, 1):
            rotate_key(devnet, seat)
        proxy.gateway_url = devnet.network.gateway_urls[0]
        proxy.drop_submissions(is_forwarded=False)
        expires_at = datetime.now(UTC) + timedelta(seconds=3)
        recipient = devnet.create_address()
        payment = qp.Payment(key="order", recipient=recipient, amount=100, expires_at=expires_at)
        # The second wallet returns the stored proof, before any reply has named a new key.
        for _ in range(2):
            store = qp.SqliteStore(tmp_path / "wallet")
            with (
                qp.Client(qp.Network.load(devnet.network_path), [proxy.url]) as client,
                qp.Wallet(client, key, store, origin="generated") as wallet,
            ):
                with expect_error("expired") as caught:
                    wallet.pay(payment, timeout_s=60)
                [failed] = wallet.list_failed()
            for error in (caught.value, failed.error):
                proof = qp.decode_certificate_file(error.proof)
                proof.verify(qp.Network.load(devnet.network_path))


def test_gateway_that_lacks_the_key_changes_spoils_no_receipt_or_feed(tmp_path, proxies):
    with start_devnet(tmp_path / "devnet") as devnet:
        key = devnet.create_funded_key(1000)
        shutil.copy(devnet.network_path, devnet.directory / "current.toml")
        # Seat 0 has signed the indexer's delegation.
        for seat in (1, 2):
            rotate_key(devnet, seat)
        payment = qp.Payment(key="order", recipient=devnet.create_address(), amount=100)

        def open_client(servers):
            return qp.Client(qp.Network.load(devnet.network_path), [each.url for each in servers])

        def pay_through(servers):
            store = qp.SqliteStore(tmp_path / "wallet")
            with (
                open_client(servers) as client,
                qp.Wallet(client, key, store, origin="generated") as wallet,
            ):
                receipt = wallet.pay(payment, timeout_s=60)
                wallet.deliver_certificates(60)
                return receipt

        for proxy in proxies:
            proxy.gateway_url = devnet.network.gateway_urls[0]
        pay_through(proxies)
        empty_page = proxy.http.get(f"{proxy.gateway_url}/v1/key-changes/2").json()
        for stale, current in (proxies, reversed(proxies)):
            stale.change_replies("/key-changes/", lambda _: empty_page)
            current.change_replies("/key-changes/", lambda body: body)
            contents = pay_through(proxies).certificate.encode_file()
            qp.decode_certificate_file(contents).verify(qp.Network.load(devnet.network_path))
            with open_client(proxies) as client:
                events = qp.follow_feed(client, payment.recipient)
                assert next(each for each in events if each.payments).payments[0].amount == 100
        with pytest.raises(qp.WalletError, match="the payment is final"):
            pay_through([stale])
