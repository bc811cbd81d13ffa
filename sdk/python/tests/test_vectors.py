"""The formats, against the vectors that every implementation shares."""

import json
import tomllib
from contextlib import nullcontext
from pathlib import Path

import pytest

import quorumpay as qp
from quorumpay._core import evaluate_function


def load_vectors(name):
    return json.loads((Path(__file__).parents[3] / "test-vectors" / f"{name}.json").read_bytes())


def parametrize_cases(cases):
    return pytest.mark.parametrize("case", cases, ids=[case["name"] for case in cases])


NETWORK = qp.Network(load_vectors("network")["description"])
TRANSFERS, CERTIFICATES = load_vectors("transfers"), load_vectors("certificates")
VERSION_1 = load_vectors("certificates-v1")
AUTHORIZATION = load_vectors("authorization")


def test_network_file_and_description_give_the_same_ids():
    vectors = load_vectors("network")
    for network in (NETWORK, qp.Network(tomllib.loads(vectors["network_file"]))):
        assert network.id.hex() == vectors["network_id"]
        assert network.committee_id.hex() == vectors["committee_id"]
        assert (network.max_faulty, network.quorum) == (vectors["max_faulty"], vectors["quorum"])


def test_committee_with_a_repeated_or_small_order_key_is_refused():
    description = load_vectors("network")["description"]
    for key in (description["validators"][0]["public_key"], "00" * 32):
        description["validators"][1]["public_key"] = key
        with pytest.raises(qp.FormatError, match=r"validators\[1\]"):
            qp.Network(description)


def test_amounts():
    vectors = load_vectors("amounts")
    for case in vectors["valid"]:
        assert qp.parse_amount(case["text"]) == int(case["units"])
        assert qp.format_amount(int(case["units"])) == case["canonical"]
    for text in vectors["invalid"]:
        with pytest.raises(qp.FormatError):
            qp.parse_amount(text)


def test_addresses():
    vectors = load_vectors("addresses")
    for case in vectors["valid"]:
        assert NETWORK.parse_address(case["text"]).hex() == case["public_key"]
        assert NETWORK.format_address(bytes.fromhex(case["public_key"])) == case["text"].lower()
    for case in vectors["invalid"]:
        with pytest.raises(qp.FormatError):
            NETWORK.parse_address(case["text"])
    with pytest.raises(qp.FormatError, match="of type bytes, expected bech32m text"):
        NETWORK.parse_address(bytes(32))


@parametrize_cases(load_vectors("signatures"))
def test_signature_validity_follows_zip215(case):
    values = {name: bytes.fromhex(case[name]) for name in ("public_key", "digest", "signature")}
    assert evaluate_function("verify_signature", **values) == case["is_valid"]
    description = load_vectors("network")["description"]
    description["validators"][0]["public_key"] = case["public_key"]
    with nullcontext() if case["is_valid_validator_key"] else pytest.raises(qp.FormatError):
        qp.Network(description)


@parametrize_cases(TRANSFERS["valid"])
def test_valid_transfer(case):
    transfer = qp.Transfer.from_json(NETWORK, case["json"]["transfer"])
    signed = transfer.sign(NETWORK, qp.SigningKey(bytes.fromhex(TRANSFERS["sender_seed"])))
    assert transfer.compute_id(NETWORK).hex() == case["transfer_id"]
    assert (signed.encode().hex(), signed.to_json(NETWORK)) == (case["encoding"], case["json"])
    assert qp.SignedTransfer.decode(signed.encode()) == signed


@parametrize_cases(TRANSFERS["malformed"])
def test_malformed_transfer(case):
    with pytest.raises(qp.FormatError):
        qp.SignedTransfer.decode(bytes.fromhex(case["encoding"]))


@parametrize_cases(CERTIFICATES["valid"])
def test_valid_certificate(case):
    certificate = qp.Certificate.from_json(NETWORK, case["json"])
    assert certificate.to_json(NETWORK) == case["json"]
    forms = [certificate, *certificate.extract_payments()]
    for form, file in zip(forms, [case["file"], *case["payment_files"]], strict=True):
        assert form.encode_file().hex() == file
        assert qp.decode_certificate_file(bytes.fromhex(file)) == form
        assert form.verify(NETWORK).hex() == case["transfer_id"]


@parametrize_cases(VERSION_1["valid"])
def test_certificate_of_version_1(case):
    for file in (case["file"], *case["payment_files"]):
        certificate = qp.decode_certificate_file(bytes.fromhex(file))
        assert certificate.verify(NETWORK).hex() == case["transfer_id"]


def test_expanded_vote_list():
    case = CERTIFICATES["expanded"]
    certificate = qp.decode_certificate_file(bytes.fromhex(case["file"]))
    assert certificate.verify(NETWORK).hex() == case["transfer_id"]
    assert certificate.encode_file().hex() == case["canonical_file"]


@parametrize_cases(CERTIFICATES["invalid"] + VERSION_1["invalid"])
def test_invalid_certificate(case):
    certificate = qp.decode_certificate_file(bytes.fromhex(case["file"]))
    with pytest.raises(qp.VerificationError):
        certificate.verify(NETWORK)


@parametrize_cases(CERTIFICATES["malformed"])
def test_malformed_certificate(case):
    with pytest.raises(qp.FormatError):
        qp.decode_certificate_file(bytes.fromhex(case["file"]))


def test_payment_verifies_only_with_its_recipient_amount_and_memo():
    case = CERTIFICATES["valid"][0]
    sender, outputs = case["json"]["transfer"]["sender"], case["json"]["transfer"]["outputs"]
    expected = {"recipient": outputs[2]["recipient"], "amount": 300, "memo": b"\xff"}
    for file in (case["file"], case["payment_files"][2]):
        certificate = qp.decode_certificate_file(bytes.fromhex(file))
        payment = qp.verify_payment(NETWORK, certificate, **expected)
        assert payment == qp.VerifiedPayment(bytes.fromhex(case["transfer_id"]), 2, sender)
        for change in ({"recipient": sender}, {"amount": 299}, {"memo": b""}):
            with pytest.raises(qp.VerificationError):
                qp.verify_payment(NETWORK, certificate, **expected | change)
    unproven = qp.decode_certificate_file(bytes.fromhex(CERTIFICATES["invalid"][0]["file"]))
    with pytest.raises(qp.VerificationError):
        qp.verify_payment(NETWORK, unproven, **expected)


@parametrize_cases(AUTHORIZATION["queries"])
def test_account_query(case):
    key = qp.SigningKey(bytes.fromhex(case["seed"]))
    sequence = None if case["sequence"] is None else int(case["sequence"])
    header = qp.sign_query(NETWORK, key, sequence=sequence, expires_at=case["expires_at"])
    assert header == case["authorization"]


@parametrize_cases(AUTHORIZATION["transfers"])
def test_transfer_proof(case):
    signed = qp.SignedTransfer.decode(bytes.fromhex(case["encoding"]))
    assert qp.build_transfer_proof(signed) == case["authorization"]


def test_gateway_order_is_that_of_the_rust_client():
    gateways = [
        {
            "public_key": f"0{index + 1}" * 32,
            "endpoint": f"gateway-{index}.example:7100",
            "http_url": f"https://gateway.example/{index}",
        }
        for index in range(4)
    ]
    client = qp.Client(qp.Network(load_vectors("network")["description"] | {"gateways": gateways}))
    orders = [client.rank_gateways(bytes(range(first, first + 32))) for first in range(4)]
    expected = [[1, 0, 3, 2], [3, 0, 2, 1], [3, 0, 1, 2], [3, 1, 0, 2]]
    assert [[int(url[-1]) for url in order] for order in orders] == expected
