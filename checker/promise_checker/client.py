"""The HTTP APIs and the validator protocol. Every exchange is appended to the record."""

import asyncio
import base64
import json
import os
import random
from collections.abc import Sequence
from time import monotonic
from typing import Any

import aiohttp
from nacl.signing import SigningKey

from .cluster import Cluster
from .encoding import (
    Decoder,
    ProtocolError,
    encode_integer,
    encode_list,
    format_amount,
    parse_amount,
)
from .protocol import (
    CERTIFICATE_FILE_HEADER,
    Account,
    Certificate,
    Output,
    Proof,
    SignedTransfer,
    Slot,
    Transfer,
    Vote,
    compute_batch_id,
    compute_transfer_id,
    decode_account,
    decode_key_change,
    decode_vote,
    decode_votes,
    encode_payment_certificate,
    encode_prefixed_batch,
    encode_read_request,
    encode_record,
    format_address,
    parse_address,
)
from .record import (
    ApplyResult,
    DirectPayment,
    DirectVote,
    Handover,
    Intent,
    Payment,
    PrefixLookup,
    QuorumRead,
    Record,
    SignedRead,
    Signing,
    Submission,
)
from .tls import open_connection

Json = dict[str, Any]

# A gateway answers within 2 s, so a longer silence means that it is paused or starved.
HTTP_TIMEOUT = aiohttp.ClientTimeout(total=3)
CALL_TIMEOUT_S = 1.5
VOTE_REQUEST, CERTIFY_REQUEST, APPLY_REQUEST, READ_PARTIAL_REQUEST = 0, 1, 2, 38
APPLY_PAYMENT_REQUEST, PREFIXED_VOTE_REQUEST = 24, 26
REJECTED_RESPONSE, VOTE_RESPONSE, APPLIED_RESPONSE, READ_RESPONSE = 0, 2, 3, 4
UNRESOLVED_PREFIX = 10
PAYMENT_FILE_VARIANT = b"\x01"
KEY_CHANGES_MESSAGE = b"\x03"
REPLY_MESSAGE = 1
GET_CERTIFICATE_REQUEST, CERTIFICATE_RESPONSE = b"\x05", 6
TRANSFER_PROOF = b"\x01"


class UnresolvedPrefixError(ProtocolError):
    """A rejection that only a `PrefixedVote` may get."""


def encode_transfer_proof(signed: SignedTransfer) -> bytes:
    shape, nonce = encode_integer(signed.transfer.header.shape, 2), signed.transfer.nonce
    return TRANSFER_PROOF + shape + nonce + signed.transfer.compute_output_root() + signed.signature


def parse_account(body: Json) -> Account:
    counts = int(body["next_sequence"]), int(body["credit_count"])
    return Account(parse_amount(body["balance"]), *counts)


def skip_key_changes(frame: bytes) -> bytes:
    """Removes what a gateway sends before a reply. A validator's frame starts with the id 0."""
    if not frame.startswith(KEY_CHANGES_MESSAGE):
        return frame
    decoder = Decoder(frame[1:])
    decoder.read_list(lambda: decode_key_change(decoder))
    return skip_key_changes(decoder.data[decoder.offset :])


async def call_server(endpoint: str, key: bytes, protocol: bytes, request: bytes) -> Decoder | None:
    """Sends `request` with the id 0, and returns its reply, or None for silence.

    Each call has a connection of its own, so that none spans a fault.
    """

    def exchange_frames() -> bytes:
        deadline = monotonic() + CALL_TIMEOUT_S
        with open_connection(endpoint, key, protocol, CALL_TIMEOUT_S) as connection:
            connection.receive_bytes(4)
            connection.send_bytes(encode_integer(8 + len(request), 4) + bytes(8) + request)
            while monotonic() < deadline:
                size = Decoder(connection.receive_bytes(4)).read_integer(4)
                if frame := skip_key_changes(connection.receive_bytes(size)):
                    return frame
            raise TimeoutError(f"the server at {endpoint} sent no reply")

    try:
        return Decoder(await asyncio.to_thread(exchange_frames))
    except OSError:
        return None


class Client:
    def __init__(self, cluster: Cluster, record: Record, session: aiohttp.ClientSession) -> None:
        self.cluster = cluster
        self.record = record
        self.equivocator_accounts: dict[bytes, Account] = {}
        """The state of each equivocator for as long as its only slot is not applied."""
        self.network = record.network
        self.session = session

    def sign_transfer(self, key: SigningKey, transfer: Transfer, intent: Intent) -> SignedTransfer:
        self.record.signings[transfer] = Signing(intent, monotonic())
        transfer_id = compute_transfer_id(self.network, transfer)
        return SignedTransfer(transfer, key.sign(transfer_id).signature)

    def format_transfer(self, transfer: Transfer) -> Json:
        outputs = [
            {
                "recipient": format_address(self.network, recipient),
                "amount": format_amount(amount),
                "memo_hex": memo.hex(),
            }
            for recipient, amount, memo in transfer.outputs
        ]
        sender = format_address(self.network, transfer.slot.sender)
        body = {"sender": sender, "sequence": str(transfer.slot.sequence), "outputs": outputs}
        random_fields = {"nonce": transfer.nonce, "seed": transfer.seed}
        return body | {name: value.hex() for name, value in random_fields.items() if value}

    def parse_slot(self, body: Json) -> Slot:
        return Slot(parse_address(self.network, body["sender"]), int(body["sequence"]))

    def parse_output(self, body: Json) -> Output:
        recipient = parse_address(self.network, body["recipient"])
        memo = bytes.fromhex(body.get("memo_hex", ""))
        return Output(recipient, parse_amount(body["amount"]), memo)

    def parse_payment(self, body: Json) -> Payment:
        identity = bytes.fromhex(body["transfer_id"]), body["output_index"]
        return Payment(self.parse_slot(body), *identity, self.parse_output(body))

    def parse_certificate(self, body: Json) -> Certificate:
        outputs = tuple(map(self.parse_output, body["transfer"]["outputs"]))
        path = tuple(map(bytes.fromhex, body["path"]))
        votes = decode_votes(base64.b64decode(body["votes"]))
        proof = Proof(body["leaf_count"], body["index"], path, votes)
        nonce, seed = (bytes.fromhex(body["transfer"].get(name, "")) for name in ("nonce", "seed"))
        return Certificate(Transfer(self.parse_slot(body["transfer"]), outputs, nonce, seed), proof)

    async def send_request(
        self, url: str, body: Json | None = None, headers: dict[str, str] | None = None
    ) -> tuple[int | None, Json]:
        """Sends a GET, or a POST of `body`. The status is None if no complete response arrives."""
        method = "GET" if body is None else "POST"
        headers = {"QuorumPay-Protocol": "3", **(headers or {})}
        try:
            async with self.session.request(
                method, url, json=body, headers=headers, timeout=HTTP_TIMEOUT
            ) as reply:
                return reply.status, json.loads(await reply.read() or b"{}")
        except (aiohttp.ClientError, TimeoutError):
            return None, {"code": "no_response"}

    async def get_account_resource(
        self, base_url: str, address: bytes, suffix: str, headers: dict[str, str] | None = None
    ) -> tuple[int | None, Json]:
        account = format_address(self.network, address)
        return await self.send_request(f"{base_url}/v1/accounts/{account}{suffix}", headers=headers)

    async def submit_transfers(
        self, url: str, transfers: Sequence[SignedTransfer]
    ) -> list[Submission]:
        """Uses the bulk route for more than one transfer."""
        start = monotonic()
        bodies = [
            {"transfer": self.format_transfer(transfer), "signature": signature.hex()}
            for transfer, signature in transfers
        ]
        if len(bodies) == 1:
            status, body = await self.send_request(f"{url}/v1/transfers", bodies[0])
        else:
            _, body = await self.send_request(f"{url}/v1/transfers/bulk", {"transfers": bodies})
            status = None
        submissions, end = [], monotonic()
        results = body.get("results", [body] * len(bodies))
        for signed, result in zip(transfers, results, strict=True):
            parts = [result.get("result") or result["code"], result.get("reason")]
            name = "/".join(filter(None, parts))
            found = result.get("certificate")
            certificate = self.parse_certificate(found) if found else None
            is_unknown = name == "pending/outcome_unknown"
            server_count = await self.count_certificate_servers(signed) if is_unknown else 0
            submissions.append(
                Submission(signed.transfer, start, end, status, name, certificate, server_count)
            )
        self.record.submissions += submissions
        return submissions

    async def is_certificate_served(self, validator: int, signed: SignedTransfer) -> bool | None:
        """Returns whether `validator` has a certificate for the slot, or None without an answer."""
        query = signed.transfer.slot.encode() + b"\x01" + encode_transfer_proof(signed)
        request = GET_CERTIFICATE_REQUEST + query
        decoder = await self.call_validator(validator, request, CERTIFICATE_RESPONSE)
        return bool(decoder.read_integer(1)) if decoder else None

    async def count_certificate_servers(self, signed: SignedTransfer) -> int:
        honest = set(self.network.validators) - self.record.byzantine_validators
        calls = (self.is_certificate_served(validator, signed) for validator in honest)
        return (await asyncio.gather(*calls)).count(True)

    async def submit_certificate(self, url: str, certificate: Certificate) -> int | None:
        transfer, proof = certificate
        body = {
            "transfer": self.format_transfer(transfer),
            "leaf_count": proof.leaf_count,
            "index": proof.leaf_index,
            "path": [node.hex() for node in proof.path],
            "votes": base64.b64encode(encode_list([v.encoding for v in proof.votes])).decode(),
        }
        status, _ = await self.send_request(f"{url}/v1/certificates", body)
        self.record.handovers.append(Handover(certificate, status))
        return status

    async def submit_payment(self, url: str, certificate: Certificate, output_index: int) -> None:
        payment = encode_payment_certificate(certificate, output_index)
        file = CERTIFICATE_FILE_HEADER + PAYMENT_FILE_VARIANT + payment
        body = {"certificate_file": base64.b64encode(file).decode()}
        status, _ = await self.send_request(f"{url}/v1/certificates/payment", body)
        self.record.handovers.append(Handover(certificate, status))

    async def read_through_gateway(self, url: str, address: bytes, sequence: int) -> None:
        """Reads an account with `min_sequence`, and then the validators' signed replies."""
        status, body = await self.get_account_resource(url, address, f"?min_sequence={sequence}")
        if status == 200:
            read = QuorumRead(address, sequence, monotonic(), parse_account(body))
            self.record.quorum_reads.append(read)
        start, nonce = monotonic(), os.urandom(16)
        suffix = f"/signed?sequence={sequence}&nonce={nonce.hex()}"
        _, body = await self.get_account_resource(url, address, suffix)
        for reply in body.get("replies", []):
            accounts = {address: parse_account(reply["account"])}
            signature = bytes.fromhex(reply["signature"])
            self.record.gateway_reads.append(
                SignedRead(reply["validator"], start, monotonic(), nonce, accounts, signature)
            )

    async def send_to_validator(self, validator: int, request: bytes) -> Decoder | None:
        """Returns the response, from its variant number on, or None for silence."""
        *_, current_key = self.network.get_seat_keys(validator).values()
        server = self.cluster.validator_endpoints[validator], current_key
        decoder = await call_server(*server, b"quorumpay-validator/3", request)
        if decoder and decoder.read_integer(8) != 0:
            raise ProtocolError(f"validator {validator} sent the frame {decoder.data.hex()}")
        return decoder

    async def send_to_gateway(self, gateway: int, operation: bytes) -> Decoder | None:
        """Returns the reply, from its variant number on, or None for silence."""
        server = self.cluster.gateway_streams[gateway]
        decoder = await call_server(*server, b"quorumpay-gateway/3", operation)
        if decoder and (decoder.read_integer(1), decoder.read_integer(8)) != (REPLY_MESSAGE, 0):
            raise ProtocolError(f"gateway {gateway} sent the frame {decoder.data.hex()}")
        return decoder

    async def call_validator(self, validator: int, request: bytes, variant: int) -> Decoder | None:
        """Returns the fields of a response of `variant`, or None for a rejection or silence."""
        decoder = await self.send_to_validator(validator, request)
        if decoder is None:
            return None
        received_variant = decoder.read_integer(1)
        if received_variant not in (REJECTED_RESPONSE, variant):
            raise ProtocolError(f"validator {validator} sent the frame {decoder.data.hex()}")
        if received_variant == REJECTED_RESPONSE and decoder.read_integer(1) == UNRESOLVED_PREFIX:
            raise UnresolvedPrefixError(f"validator {validator} rejected request {request[0]}")
        return decoder if received_variant == variant else None

    async def send_full_batch(self, validator: int, signed: SignedTransfer) -> Decoder | None:
        batch = encode_list([signed.transfer.encode() + signed.signature])
        return await self.call_validator(validator, bytes([VOTE_REQUEST]) + batch, VOTE_RESPONSE)

    async def send_prefixed_batch(self, validator: int, signed: SignedTransfer) -> Decoder | None:
        """Falls back to the full batch after `unresolved prefix`."""
        request = bytes([PREFIXED_VOTE_REQUEST]) + encode_prefixed_batch(self.network, signed)
        try:
            decoder = await self.call_validator(validator, request, VOTE_RESPONSE)
        except UnresolvedPrefixError:
            self.record.prefix_lookups.append(PrefixLookup(signed.transfer, validator, False))
            return await self.send_full_batch(validator, signed)
        if decoder:
            self.record.prefix_lookups.append(PrefixLookup(signed.transfer, validator, True))
        return decoder

    async def request_vote(self, validator: int, signed: SignedTransfer) -> Vote | None:
        """Uses either encoding of a batch, so that a lock from one must hold against the other."""
        send_batch = random.choice([self.send_full_batch, self.send_prefixed_batch])
        decoder = await send_batch(validator, signed)
        if decoder is None:
            return None
        vote = decode_vote(decoder, [])
        self.record.direct_votes.append(DirectVote(signed.transfer, monotonic(), vote))
        return vote

    async def request_votes(self, validators: Sequence[int], signed: SignedTransfer) -> list[Vote]:
        votes = await asyncio.gather(*(self.request_vote(index, signed) for index in validators))
        return [vote for vote in votes if vote]

    async def certify_batch(self, validator: int, certificate: Certificate) -> None:
        transfer, proof = certificate
        batch_id = compute_batch_id(compute_transfer_id(self.network, transfer), proof)
        votes = encode_list([vote.encoding for vote in proof.votes])
        request = bytes([CERTIFY_REQUEST]) + batch_id + votes
        await self.call_validator(validator, request, APPLIED_RESPONSE)

    async def apply_payment(
        self, validator: int, certificate: Certificate, output_index: int
    ) -> None:
        payment = encode_payment_certificate(certificate, output_index)
        request = bytes([APPLY_PAYMENT_REQUEST]) + payment
        if (result := await self.request_apply(validator, request)) is not None:
            self.record.direct_payments.append(DirectPayment(certificate, validator, result))

    async def replay_record(self, validator: int, certificate: Certificate) -> None:
        record = encode_record(certificate)
        request = bytes([APPLY_REQUEST]) + encode_list([encode_integer(len(record), 4) + record])
        if (result := await self.request_apply(validator, request)) is not None:
            self.record.record_replays.append(DirectPayment(certificate, validator, result))

    async def request_apply(self, validator: int, request: bytes) -> ApplyResult | None:
        decoder = await self.call_validator(validator, request, APPLIED_RESPONSE)
        if decoder is None:
            return None
        (result,) = decoder.read_list(lambda: ApplyResult(decoder.read_integer(1)))
        return result

    async def read_validator(self, validator: int, addresses: Sequence[bytes]) -> SignedRead | None:
        """Records the answer. Returns it unless an account is withheld whose slot must close.

        In the result, a withheld account has its entry of `equivocator_accounts`.
        """
        start, nonce = monotonic(), os.urandom(16)
        request = bytes([READ_PARTIAL_REQUEST]) + encode_read_request(nonce, addresses)
        decoder = await self.call_validator(validator, request, READ_RESPONSE)
        if decoder is None:
            return None
        _signer = decoder.read_integer(1)
        values = decoder.read_list(lambda: decode_account(decoder))
        accounts, signature = dict(zip(addresses, values, strict=False)), decoder.read_bytes(64)
        read = SignedRead(validator, start, monotonic(), nonce, accounts, signature, True)
        self.record.direct_reads.append(read)
        for address, sequence in read.list_withheld_slots():
            state = self.equivocator_accounts.get(address)
            if state is None or state.next_sequence != sequence:
                return None
            accounts = accounts | {address: state}
        return read._replace(accounts=accounts)
