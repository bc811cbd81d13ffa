"""The search for compatible quorums, and the decoders against the test vectors."""

import itertools
import json
from pathlib import Path
from random import Random

from nacl.signing import SigningKey

from promise_checker.expiry import (
    compute_revocation_id,
    encode_cancellation,
    encode_confirmation,
    encode_revocation,
)
from promise_checker.protocol import (
    Account,
    Network,
    Proof,
    SignedTransfer,
    Transfer,
    Vote,
    are_compatible,
    compute_transfer_id,
    decode_receipts,
    decode_votes,
    find_compatible_set,
    find_proof_error,
)

VECTORS = Path(__file__).parents[2] / "test-vectors"
SIGNERS = range(5)
QUORUM = 3


def draw_vote(random: Random) -> Vote:
    view = tuple((index, random.randint(1, 2)) for index in SIGNERS if random.random() < 0.15)
    return Vote(random.choice(SIGNERS), frozenset(), 0, view, b"")


def test_search_finds_a_set_exactly_if_an_exhaustive_search_does() -> None:
    random, set_counts = Random(1), []
    for _ in range(300):
        votes = [draw_vote(random) for _ in range(random.randint(0, 9))]
        expected = [
            subset
            for subset in itertools.combinations(votes, QUORUM)
            if len({vote.signer for vote in subset}) == QUORUM and are_compatible(subset)
        ]
        found = find_compatible_set(votes, QUORUM)
        assert set(found) in map(set, expected) if found else not expected
        set_counts.append(len(expected))
    assert min(set_counts) == 0 < max(set_counts)


def load_network(directory: Path) -> Network:
    network_path = directory / "network.toml"
    network_path.write_text(json.loads((VECTORS / "network.json").read_text())["network_file"])
    return Network.load(network_path)


def test_expiry_vectors_are_reproduced(tmp_path: Path) -> None:
    network, vectors = load_network(tmp_path), json.loads((VECTORS / "expiry.json").read_text())
    key = SigningKey(bytes.fromhex(vectors["sender_seed"]))
    (receipt,) = decode_receipts(network, bytes.fromhex(vectors["confirmation"]["file"]))
    assert find_proof_error(network, receipt.transfer_id, receipt.proof) is None
    assert find_proof_error(network, receipt.transfer_id, receipt.proof._replace(leaf_count=1))
    nonce = bytes.fromhex(vectors["transfer"]["transfer"]["nonce"])
    transfer = Transfer(receipt.slot, (receipt.output,), nonce)
    signed = SignedTransfer(transfer, bytes.fromhex(vectors["transfer"]["signature"]))
    assert encode_confirmation(network, key, signed).hex() == vectors["confirmation"]["batch"]
    assert encode_revocation(network, key, receipt.slot).hex() == vectors["revocation"]["batch"]

    # The votes follow the leaf count, the index and the empty path.
    proof = Proof(1, 0, (), decode_votes(bytes.fromhex(vectors["revocation"]["proof"])[8:]))
    assert find_proof_error(network, compute_revocation_id(network, receipt.slot), proof) is None
    cancellation = encode_cancellation(network, key, receipt.slot, proof)
    assert cancellation.hex() == vectors["cancellation"]["batch"]
    cancellation_id = compute_transfer_id(network, Transfer(receipt.slot, ()))
    assert cancellation_id.hex() == vectors["cancellation"]["leaf"]
    assert find_proof_error(network, cancellation_id, proof)


def test_certificate_vectors_of_both_kinds_verify(tmp_path: Path) -> None:
    network = load_network(tmp_path)
    for case in json.loads((VECTORS / "certificates.json").read_text())["valid"]:
        for file in [case["file"], *case["payment_files"]]:
            receipt, *_ = decode_receipts(network, bytes.fromhex(file))
            assert receipt.transfer_id.hex() == case["transfer_id"]
            assert find_proof_error(network, receipt.transfer_id, receipt.proof) is None


def test_withheld_account_is_recognized_at_any_sequence() -> None:
    assert Account(0, 0, 2**64 - 1).is_withheld()
    assert Account(0, 174, 2**64 - 1).is_withheld()
    assert not Account(1, 174, 2**64 - 1).is_withheld()
    assert not Account(0, 174, 174).is_withheld()
