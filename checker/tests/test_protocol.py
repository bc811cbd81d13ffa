"""The search for compatible quorums, and the decoders against the test vectors."""

import itertools
import json
from pathlib import Path
from random import Random

from promise_checker.protocol import (
    Account,
    Network,
    Vote,
    are_compatible,
    decode_receipts,
    find_proof_error,
    list_compatible_sets,
)

VECTORS = Path(__file__).parents[2] / "test-vectors"
SIGNERS = range(5)
QUORUM = 3


def draw_vote(random: Random) -> Vote:
    view = tuple((index, random.randint(1, 2)) for index in SIGNERS if random.random() < 0.15)
    return Vote(random.choice(SIGNERS), frozenset(), 0, view, b"")


def test_pruned_search_equals_exhaustive_search() -> None:
    random, set_counts = Random(1), []
    for _ in range(300):
        votes = [draw_vote(random) for _ in range(random.randint(0, 9))]
        expected = [
            subset
            for subset in itertools.combinations(votes, QUORUM)
            if len({vote.signer for vote in subset}) == QUORUM and are_compatible(subset)
        ]
        assert list(list_compatible_sets(votes, QUORUM)) == expected
        set_counts.append(len(expected))
    assert min(set_counts) == 0 < max(set_counts)


def test_certificate_vectors_of_both_kinds_verify(tmp_path: Path) -> None:
    network_path = tmp_path / "network.toml"
    network_path.write_text(json.loads((VECTORS / "network.json").read_text())["network_file"])
    network = Network.load(network_path)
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
