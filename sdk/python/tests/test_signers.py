"""Queries that a key outside the process signs."""

from types import SimpleNamespace

import pytest
from conftest import sign_payment, wait_until

import quorumpay as qp


def test_external_signer_signs_queries(devnet, key, payment) -> None:
    signer = SimpleNamespace(public_key=key.public_key, sign_digest=key.sign_digest)
    headers = {qp.sign_query(devnet.network, each, expires_at=1000) for each in (key, signer)}
    assert len(headers) == 1
    assert devnet.client.query_slot(signer, 0).unlocked_count >= devnet.network.quorum
    certificate = devnet.client.submit_transfer(sign_payment(devnet, signer, payment))

    def is_indexed() -> bool:
        try:
            return devnet.client.fetch_certificate(signer, 0).transfer == certificate.transfer
        except qp.GatewayError:
            return False

    wait_until(is_indexed)


def test_error_of_a_signer_is_reported(devnet, key) -> None:
    def fail_signing(_: bytes) -> bytes:
        raise OSError("the HSM is down")

    signer = SimpleNamespace(public_key=key.public_key, sign_digest=fail_signing)
    for query in (devnet.client.query_slot, devnet.client.fetch_certificate):
        with pytest.raises(qp.GatewayError, match=r"^signer_failed: .*the HSM is down"):
            query(signer, 0)


def test_blocking_calls_refuse_an_asynchronous_signer(devnet, key, payment) -> None:
    async def sign_digest(digest: bytes) -> bytes:
        return key.sign_digest(digest)

    signer = SimpleNamespace(public_key=key.public_key, sign_digest=sign_digest)
    for call in (
        lambda: qp.sign_query(devnet.network, signer),
        lambda: devnet.client.query_slot(signer, 0),
        lambda: sign_payment(devnet, signer, payment),
    ):
        with pytest.raises(qp.FormatError, match="only AsyncWallet"):
            call()
