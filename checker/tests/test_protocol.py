"""The pruned search for compatible quorums finds what an exhaustive one finds."""

import itertools
from random import Random

from promise_checker.protocol import Vote, are_compatible, list_compatible_sets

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
