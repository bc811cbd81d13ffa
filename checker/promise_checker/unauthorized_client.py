"""A client with a random key that requests what docs/reference/access.md keeps private.

Slot queries are also sent with the owner's proof, which shows that they are well formed.
"""

import asyncio
import time
from collections.abc import Iterator

from nacl.signing import SigningKey

from .client import GET_CERTIFICATE_REQUEST, REJECTED_RESPONSE, encode_transfer_proof
from .encoding import Domain, compute_hash, encode_integer, encode_list
from .protocol import SignedTransfer, Slot, compute_transfer_id
from .record import AccessAttempt, Intent
from .senders import Senders

REQUEST_INTERVAL_S = 0.3
QUERY_LIFETIME_S = 600
SECONDS_PER_DAY = 86_400
FIRST_POSITION = encode_list([bytes(8)])
DELEGATE_REQUESTS = {
    "ListRecords": b"\x07" + bytes(8) + encode_integer(100, 2) + bytes(8),
    "FetchRecords": b"\x08" + FIRST_POSITION,
    "ListLocks": b"\x09" + bytes(8 + 1),
    "Report": b"\x0c" + bytes(1 + 16) + encode_list([]) + bytes(4 + 8),
    "Audit": b"\x0f" + bytes(4 + 8) + b"\x01\x00",
    "FetchCompactRecords": b"\x11" + FIRST_POSITION,
    "GetDelegation": b"\x14" + bytes(32),
}
QUERY_SLOTS_REQUEST, GATEWAY_QUERY_SLOT = b"\x04", b"\x03"
GATEWAY_FAILED_REPLY = 6
QUERY_PROOF = b"\x00"
QUERY_NONCE = bytes(16)
HISTORY_SCOPE = b"\x00"
OWNER_QUERY = "the owner's query"


def encode_slot_scope(sequence: int) -> bytes:
    return b"\x01" + encode_integer(sequence, 8)


class UnauthorizedClient:
    def __init__(self, senders: Senders) -> None:
        self.senders = senders
        self.client = senders.client
        self.record = senders.record
        self.key = SigningKey.generate()
        (self.owner_key,) = senders.create_keys(1)

    def list_proofs(self, slot: Slot, earlier: SignedTransfer) -> Iterator[tuple[str, bytes]]:
        """Yields named `SlotProof` encodings, of which only `OWNER_QUERY` opens `slot`."""
        owner, scope = self.owner_key, encode_slot_scope(slot.sequence)
        earlier_scope = encode_slot_scope(earlier.transfer.slot.sequence)
        for name, key, signed_scope, lifetime_s in (
            (OWNER_QUERY, owner, scope, QUERY_LIFETIME_S),
            ("another key's query", self.key, scope, QUERY_LIFETIME_S),
            ("another slot's query", owner, earlier_scope, QUERY_LIFETIME_S),
            ("a history query", owner, HISTORY_SCOPE, QUERY_LIFETIME_S),
            ("an expired query", owner, scope, -QUERY_LIFETIME_S),
            ("a postdated query", owner, scope, SECONDS_PER_DAY),
        ):
            expiry = encode_integer(int(time.time()) + lifetime_s, 8)
            parts = self.record.network.network_id, slot.sender, signed_scope, expiry
            signature = key.sign(compute_hash(Domain.ACCOUNT_QUERY, *parts)).signature
            yield name, QUERY_PROOF + expiry + signature
        yield "another slot's transfer", encode_transfer_proof(earlier)

    def add_attempt(self, interface: str, request: str, proof: str, is_served: bool) -> None:
        attempt = AccessAttempt(
            interface, f"{request} with {proof}", proof == OWNER_QUERY, is_served
        )
        self.record.access_attempts.append(attempt)

    async def query_validator(self, validator: int, slot: Slot, proofs: dict[str, bytes]) -> None:
        requests = [(name, "no delegation", body) for name, body in DELEGATE_REQUESTS.items()]
        options = {name: b"\x01" + proof for name, proof in proofs.items()} | {"no proof": b"\x00"}
        for proof_name, option in options.items():
            query = slot.encode() + option
            requests.append(("QuerySlots", proof_name, QUERY_SLOTS_REQUEST + encode_list([query])))
            requests.append(("GetCertificate", proof_name, GET_CERTIFICATE_REQUEST + query))
        for name, proof_name, request in requests:
            response = await self.client.send_to_validator(validator, request)
            if response is None:
                return
            is_served = response.read_integer(1) != REJECTED_RESPONSE
            self.add_attempt("validator", name, proof_name, is_served)

    async def query_stream(self, gateway: int, slot: Slot, proofs: dict[str, bytes]) -> None:
        for name, proof in proofs.items():
            operation = GATEWAY_QUERY_SLOT + slot.encode() + proof + QUERY_NONCE
            reply = await self.client.send_to_gateway(gateway, operation)
            if reply is None:
                return
            is_served = reply.read_integer(1) != GATEWAY_FAILED_REPLY
            self.add_attempt("gateway stream", "QuerySlot", name, is_served)

    async def query_http(self, url: str, slot: Slot, proofs: dict[str, bytes]) -> None:
        headers: dict[str, dict[str, str]] = {"no proof": {}}
        for name, proof in proofs.items():
            if proof.startswith(QUERY_PROOF):
                expiry, signature = int.from_bytes(proof[1:9], "little"), proof[9:]
                headers[name] = {"Authorization": f"QuorumPay {expiry}.{signature.hex()}"}
        suffix = f"/slots/{slot.sequence}"
        for name, header in headers.items():
            status, _ = await self.client.get_account_resource(url, slot.sender, suffix, header)
            if status is None:
                return
            self.add_attempt("gateway HTTP", "a slot query", name, status == 200)

    async def submit_forgeries(self, url: str, final: SignedTransfer) -> None:
        """A valid signature would get the slot's certificate, as `final` or as `superseded`."""
        conflict = self.senders.draw_transfer(final.transfer.slot, [self.senders.draw_output()])
        for transfer in (final.transfer, conflict):
            signature = self.key.sign(compute_transfer_id(self.record.network, transfer)).signature
            body = {"transfer": self.client.format_transfer(transfer), "signature": signature.hex()}
            status, result = await self.client.send_request(f"{url}/v1/transfers", body)
            if status is not None:
                is_served = "certificate" in result
                self.add_attempt("gateway HTTP", "a transfer", "another key's signature", is_served)

    async def request_private_data(self) -> None:
        """After each payment of the owner, queries one honest validator and one gateway."""
        senders, urls, earlier = self.senders, self.client.cluster.gateway_urls, None
        honest = sorted(set(self.record.network.validators) - self.record.byzantine_validators)
        while not senders.stop.is_set():
            signed = senders.sign_next(self.owner_key, [senders.draw_output()], Intent.FUNDED)
            if not await senders.settle_transfers([signed]):
                return
            if earlier:
                slot, gateway = signed.transfer.slot, senders.random.randrange(len(urls))
                proofs = dict(self.list_proofs(slot, earlier))
                await asyncio.gather(
                    self.query_validator(senders.random.choice(honest), slot, proofs),
                    self.query_stream(gateway, slot, proofs),
                    self.query_http(urls[gateway], slot, proofs),
                    self.submit_forgeries(urls[gateway], signed),
                )
            earlier = signed
            await self.senders.sleep_scaled_interval(REQUEST_INTERVAL_S)
