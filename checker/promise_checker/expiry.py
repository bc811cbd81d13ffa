"""An owner that closes the slots of expired transfers, as in docs/reference/protocol.md."""

import asyncio
from collections.abc import Sequence
from functools import partial
from time import monotonic

from nacl.signing import SigningKey

from .client import APPLY_REQUEST, VOTE_RESPONSE
from .cluster import wait_until
from .encoding import Domain, compute_hash, encode_integer, encode_list
from .protocol import (
    CONFIRMATION_FLAG,
    Certificate,
    Network,
    Proof,
    SignedTransfer,
    Slot,
    Transfer,
    Vote,
    assemble_proof,
    compute_transfer_id,
    decode_vote,
    encode_record,
)
from .record import Expiry, Intent, Signing
from .senders import Senders

EXPIRY_VOTE_REQUEST = 42
REVOCATION, CANCELLATION, CONFIRMATION = range(3)
# The owner confirms a transfer that a validator has locked after this many rounds of revocations.
REVOCATION_ROUND_COUNT = 2


def compute_revocation_id(network: Network, slot: Slot) -> bytes:
    return compute_hash(Domain.REVOCATION, network.network_id, slot.encode())


def encode_batch(kind: int, request: bytes) -> bytes:
    """Returns an `ExpiryBatch` of one request, without endorsements."""
    return bytes([kind]) + encode_list([request]) + encode_list([])


def encode_revocation(network: Network, key: SigningKey, slot: Slot) -> bytes:
    signature = key.sign(compute_revocation_id(network, slot)).signature
    return encode_batch(REVOCATION, slot.encode() + signature)


def encode_cancellation(network: Network, key: SigningKey, slot: Slot, proof: Proof) -> bytes:
    parts = [
        slot.encode(),
        key.sign(compute_transfer_id(network, Transfer(slot, ()))).signature,
        encode_integer(proof.leaf_count, 2),
        encode_integer(proof.leaf_index, 2),
        encode_list(proof.path),
        encode_integer(0, 2),
        encode_list([vote.encoding for vote in proof.votes]),
    ]
    return encode_batch(CANCELLATION, b"".join(parts))


def encode_confirmation(network: Network, key: SigningKey, signed: SignedTransfer) -> bytes:
    transfer, signature = signed
    transfer_id = compute_transfer_id(network, transfer)
    digest = compute_hash(Domain.CONFIRMATION, transfer.slot.encode(), transfer_id)
    return encode_batch(CONFIRMATION, transfer.encode() + signature + key.sign(digest).signature)


class ExpiringOwner:
    def __init__(self, senders: Senders, key: SigningKey) -> None:
        self.senders = senders
        self.client = senders.client
        self.network = senders.record.network
        self.key = key

    async def request_votes(self, batch: bytes) -> list[Vote]:
        request = bytes([EXPIRY_VOTE_REQUEST]) + batch
        calls = (
            self.client.call_validator(validator, request, VOTE_RESPONSE)
            for validator in self.network.validators
        )
        return [decode_vote(decoder, []) for decoder in await asyncio.gather(*calls) if decoder]

    async def revoke_transfer(self, slot: Slot) -> Proof | None:
        """Returns the revocation's proof, or None if the owner must confirm."""
        batch, votes = encode_revocation(self.network, self.key, slot), []
        for _ in range(REVOCATION_ROUND_COUNT):
            votes += await self.request_votes(batch)
            if proof := assemble_proof(
                self.network, compute_revocation_id(self.network, slot), votes
            ):
                return proof
        return None

    async def certify_decision(
        self, batch: bytes, transfer: Transfer, leaf_count: int, certificates: list[Certificate]
    ) -> bool:
        """Appends the decision's certificate, or the slot's if a relay has completed that."""
        transfer_id = compute_transfer_id(self.network, transfer)
        votes = await self.request_votes(batch)
        if proof := assemble_proof(self.network, transfer_id, votes, leaf_count):
            certificates.append(Certificate(transfer, proof))
        elif await self.senders.indexer.request_certificate(transfer.slot):
            certificates.extend(
                filter(None, [self.client.record.indexed_certificates[transfer.slot]])
            )
        return bool(certificates)

    async def deliver_certificate(self, certificate: Certificate) -> bool:
        """Returns whether a quorum has applied or deferred it."""
        record = encode_record(certificate)
        request = bytes([APPLY_REQUEST]) + encode_list([encode_integer(len(record), 4) + record])
        calls = (self.client.request_apply(index, request) for index in self.network.validators)
        results = await asyncio.gather(*calls)
        return sum(result is not None for result in results) >= self.network.quorum

    async def close_slot(self, holders: Sequence[int]) -> bool:
        """Sends a transfer to `holders`, closes its slot, and then offers it to every validator."""
        senders = self.senders
        signed = senders.sign_next(self.key, [senders.draw_output()], Intent.EXPIRED)
        slot = signed.transfer.slot
        await self.client.request_votes(holders, signed)
        if proof := await self.revoke_transfer(slot):
            cancellation = Transfer(slot, ())
            senders.record.signings[cancellation] = Signing(Intent.EXPIRED, monotonic())
            decision = encode_cancellation(self.network, self.key, slot, proof), cancellation, 1
        else:
            confirmation = encode_confirmation(self.network, self.key, signed)
            decision = confirmation, signed.transfer, 1 | CONFIRMATION_FLAG
        certificates: list[Certificate] = []
        is_closed = await wait_until(partial(self.certify_decision, *decision, certificates))
        expiry = Expiry(signed.transfer, proof is not None, certificates[0] if is_closed else None)
        senders.record.expiries.append(expiry)
        await self.client.request_votes(self.network.validators, signed)
        senders.next_sequences[slot.sender] += is_closed
        return is_closed and await wait_until(partial(self.deliver_certificate, certificates[0]))

    async def expire_transfers(self) -> None:
        """Lets a transfer expire that some validators have locked, and then pays again."""
        senders, validators = self.senders, self.network.validators
        while not senders.stop.is_set():
            count = senders.random.choice([0, senders.random.randint(1, len(validators))])
            if not await self.close_slot(senders.random.sample(validators, count)):
                return
            signed = senders.sign_next(self.key, [senders.draw_output()], Intent.FUNDED)
            if not await senders.settle_transfers([signed]):
                return
            await senders.sleep_scaled_interval(0.1)
