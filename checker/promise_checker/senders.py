"""Clients that sign their own transfers: honest ones, and ones that try to cheat."""

import asyncio
import dataclasses
import itertools
from collections import defaultdict
from collections.abc import Sequence
from random import Random

from nacl.bindings import crypto_core_ed25519_is_valid_point
from nacl.signing import SigningKey

from .client import Client
from .cluster import wait_until
from .encoding import UNITS_PER_COIN
from .protocol import (
    KEY_PREFIX_SIZE,
    NONCE_SIZE,
    SEED_SIZE,
    Account,
    Certificate,
    Output,
    SignedTransfer,
    Slot,
    Transfer,
    assemble_certificate,
    compute_transfer_id,
)
from .readers import IndexerReader
from .record import Intent, Record

# Each funded account gets this. An honest sender needs hours to spend it.
INITIAL_BALANCE = 10_000 * UNITS_PER_COIN
MAX_PAYMENT = UNITS_PER_COIN // 10
# A gateway stops truncating addresses after four unresolved prefixes in 4 s.
COLLISION_INTERVAL_S = 1.5

Conflict = tuple[SignedTransfer, SignedTransfer]


def get_address(key: SigningKey) -> bytes:
    return bytes(key.verify_key)


class Senders:
    """The accounts of all signing clients, and one coroutine for each kind of client."""

    def __init__(self, client: Client, random: Random, stop: asyncio.Event) -> None:
        self.client = client
        self.record: Record = client.record
        self.random = random
        self.stop = stop
        self.indexer = IndexerReader(client, "indexer-0")
        self.funded_addresses: list[bytes] = []
        self.unfunded_addresses: list[bytes] = []
        self.payees = [self.record.merchant]
        self.next_sequences: dict[bytes, int] = defaultdict(int)
        self.final_transfers: list[SignedTransfer] = []
        self.conflicts: list[Conflict] = []
        validator_count = len(self.record.network.validators)
        self.interval_scale = 1 if validator_count <= 13 else validator_count // 2
        """Lengthens the intervals of clients that call every validator, which would otherwise
        saturate this process, so that its own HTTP requests time out."""

    async def sleep_scaled_interval(self, interval_s: float) -> None:
        await asyncio.sleep(interval_s * self.interval_scale)

    def create_keys(self, count: int, *, is_funded: bool = True) -> list[SigningKey]:
        keys = [SigningKey(self.random.randbytes(32)) for _ in range(count)]
        addresses = self.funded_addresses if is_funded else self.unfunded_addresses
        addresses += map(get_address, keys)
        return keys

    def create_colliding_key(self) -> SigningKey:
        """Returns a key that is funded after another address with the same prefix."""
        (key,) = self.create_keys(1)
        prefix = get_address(key)[:KEY_PREFIX_SIZE]
        addresses = (prefix + self.random.randbytes(32 - len(prefix)) for _ in itertools.count())
        self.funded_addresses.insert(0, next(filter(crypto_core_ed25519_is_valid_point, addresses)))
        return key

    def choose_gateway(self) -> str:
        return self.random.choice(self.client.cluster.gateway_urls)

    def draw_output(self) -> Output:
        """Half of all payments go to the merchant."""
        is_purchase = self.random.random() < 0.5
        payee = self.record.merchant if is_purchase else self.random.choice(self.payees)
        memo = self.random.randbytes(self.random.choice([0, 8, 64]))
        return Output(payee, self.random.randint(1, MAX_PAYMENT), memo)

    def draw_transfer(self, slot: Slot, outputs: Sequence[Output]) -> Transfer:
        """One transfer in four has kind 0."""
        if self.random.random() < 0.25:
            return Transfer(slot, tuple(outputs))
        if len(outputs) == 1:
            return Transfer(slot, tuple(outputs), nonce=self.random.randbytes(NONCE_SIZE))
        return Transfer(slot, tuple(outputs), seed=self.random.randbytes(SEED_SIZE))

    def sign_next(
        self, key: SigningKey, outputs: Sequence[Output], intent: Intent
    ) -> SignedTransfer:
        slot = Slot(get_address(key), self.next_sequences[get_address(key)])
        return self.client.sign_transfer(key, self.draw_transfer(slot, outputs), intent)

    async def settle_transfers(self, transfers: Sequence[SignedTransfer]) -> bool:
        """Resends the same bytes to any gateway until all are final, or returns False."""
        pending = list(transfers)

        async def submit_pending() -> bool:
            results = await self.client.submit_transfers(self.choose_gateway(), pending)
            for signed, submission in list(zip(pending, results, strict=True)):
                if submission.result == "final" or (
                    submission.result == "pending/outcome_unknown"
                    and await self.indexer.fetch_certificate(signed.transfer.slot)
                ):
                    pending.remove(signed)
                    self.final_transfers.append(signed)
                    self.next_sequences[signed.transfer.slot.sender] += 1
            return not pending

        return await wait_until(submit_pending)

    async def pay_honestly(self, keys: Sequence[SigningKey]) -> None:
        """Pays from each key in one request, and sometimes reads its own write."""
        while not self.stop.is_set():
            transfers = []
            for key in keys:
                outputs = [self.draw_output() for _ in range(self.random.choice([1, 1, 1, 2, 5]))]
                transfers.append(self.sign_next(key, outputs, Intent.FUNDED))
            if not await self.settle_transfers(transfers):
                return
            if self.random.random() < 0.2:
                address = self.random.choice([get_address(keys[0]), self.record.merchant])
                sequence = self.next_sequences[address]
                await self.client.read_through_gateway(self.choose_gateway(), address, sequence)
            await asyncio.sleep(self.random.uniform(0, 0.15))

    async def forward_balance(self, payer: SigningKey, payee: SigningKey) -> None:
        """Moves one balance back and forth, so each transfer needs the previous one's credit."""
        while not self.stop.is_set():
            output = Output(get_address(payee), INITIAL_BALANCE)
            if not await self.settle_transfers([self.sign_next(payer, [output], Intent.FORWARDED)]):
                return
            payer, payee = payee, payer
            await asyncio.sleep(self.random.choice([0, 0, 0.1]))

    async def pay_with_collisions(self, payer: SigningKey, payee: SigningKey) -> None:
        """Pays back and forth, so that a colliding key is the sender and the recipient in turn."""
        while not self.stop.is_set():
            signed = self.sign_next(payer, [Output(get_address(payee), MAX_PAYMENT)], Intent.FUNDED)
            await self.client.request_votes(self.record.network.validators, signed)
            if not await self.settle_transfers([signed]):
                return
            payer, payee = payee, payer
            await self.sleep_scaled_interval(COLLISION_INTERVAL_S)

    async def deliver_payment(self, genuine: Certificate) -> None:
        """Hands one output to a gateway or to each validator, first with an inflated amount."""
        outputs, validators = list(genuine.transfer.outputs), self.record.network.validators
        index = self.random.randrange(len(outputs))
        outputs[index] = outputs[index]._replace(amount=outputs[index].amount + 1)
        inflated = genuine._replace(transfer=genuine.transfer._replace(outputs=tuple(outputs)))
        for certificate in (inflated, genuine, genuine, inflated):
            if self.random.random() < 0.5:
                await self.client.submit_payment(self.choose_gateway(), certificate, index)
            else:
                requests = (self.client.apply_payment(i, certificate, index) for i in validators)
                await asyncio.gather(*requests)

    async def disclose_single_outputs(self, key: SigningKey) -> None:
        """Collects the votes itself, and delivers one output before it submits the transfer."""
        network = self.record.network
        while not self.stop.is_set():
            outputs = [self.draw_output() for _ in range(self.random.randint(1, 7))]
            signed = self.sign_next(key, outputs, Intent.FUNDED)
            votes = await self.client.request_votes(network.validators, signed)
            if certificate := assemble_certificate(network, signed.transfer, votes):
                await self.deliver_payment(certificate)
            if not await self.settle_transfers([signed]):
                return
            await self.sleep_scaled_interval(0.2)

    async def abandon_transfers(self, keys: Sequence[SigningKey], interval_s: float) -> None:
        for key in keys:
            signed = self.sign_next(key, [self.draw_output()], Intent.ABANDONED)
            await self.client.request_votes(self.record.network.validators, signed)
            await asyncio.sleep(interval_s)

    def sign_conflict(self, key: SigningKey) -> Conflict:
        """Signs two transfers that each spend the whole balance."""
        outputs = [Output(self.record.merchant, INITIAL_BALANCE, memo) for memo in (b"A", b"B")]
        first, second = (self.sign_next(key, [output], Intent.CONFLICT) for output in outputs)
        self.conflicts.append((first, second))
        self.client.equivocator_accounts[get_address(key)] = Account(INITIAL_BALANCE, 0, 1)
        return first, second

    async def retry_conflict(self, conflict: Conflict) -> None:
        """Offers both transfers to every validator, and one of them to a gateway."""
        for signed in self.random.sample(conflict, 2):
            await self.client.request_votes(self.record.network.validators, signed)
        await self.client.submit_transfers(self.choose_gateway(), [self.random.choice(conflict)])

    async def equivocate(self, key: SigningKey) -> None:
        """Sends two transfers for one slot to two gateways, or to two parts of the committee."""
        first, second = self.sign_conflict(key)
        if self.random.random() < 0.5:
            urls = self.random.sample(self.client.cluster.gateway_urls, 2)
            await asyncio.gather(*map(self.client.submit_transfers, urls, ([first], [second])))
        else:
            honest = sorted(set(self.record.network.validators) - self.record.byzantine_validators)
            self.random.shuffle(honest)
            middle, byzantine_validators = (
                len(honest) // 2,
                sorted(self.record.byzantine_validators),
            )
            await asyncio.gather(
                self.client.request_votes(honest[:middle] + byzantine_validators, first),
                self.client.request_votes(honest[middle:] + byzantine_validators, second),
            )
        await self.retry_conflict(self.random.choice(self.conflicts))

    async def deliver_conflict(self, certificate: Certificate) -> bool:
        """Hands over a withheld certificate, and then submits both transfers of its slot again."""
        url, slot = self.choose_gateway(), certificate.transfer.slot
        if await self.client.submit_certificate(url, certificate) != 204:
            return False
        (conflict,) = (pair for pair in self.conflicts if pair[0].transfer.slot == slot)
        await self.client.submit_transfers(url, conflict)
        return True

    async def send_conflicts(self, keys: Sequence[SigningKey], interval_s: float) -> None:
        async with asyncio.TaskGroup() as tasks:
            for key in keys:
                tasks.create_task(self.equivocate(key))
                await asyncio.sleep(interval_s)

    async def send_everywhere(self, signed: SignedTransfer) -> None:
        await self.client.submit_transfers(self.choose_gateway(), [signed])
        await self.client.request_votes(self.record.network.validators, signed)

    async def reuse_old_slots(self, key: SigningKey) -> None:
        """Pays, and offers an applied slot's transfer and a conflicting one to each gateway."""
        settled: list[SignedTransfer] = []
        while not self.stop.is_set():
            settled.append(self.sign_next(key, [self.draw_output()], Intent.FUNDED))
            if not await self.settle_transfers(settled[-1:]):
                return
            await self.sleep_scaled_interval(0.2)
            # The latest slot still has its certificate at the validators, and earlier ones do not.
            genuine = self.random.choice(settled[-self.random.choice([1, 2, len(settled)]) :])
            transfer = self.draw_transfer(genuine.transfer.slot, [self.draw_output()])
            conflicting = self.client.sign_transfer(key, transfer, Intent.CONFLICT)
            for url in self.client.cluster.gateway_urls:
                for signed in (conflicting, genuine):
                    await self.client.submit_transfers(url, [signed])

    async def send_overdrafts(self, key: SigningKey) -> None:
        """Exceeds, with one or two outputs, the balance of an account that nobody pays."""
        while not self.stop.is_set():
            total = INITIAL_BALANCE + self.random.choice([1, INITIAL_BALANCE, 1 << 63])
            amounts = self.random.choice([[total], [total // 2, total - total // 2]])
            outputs = [Output(self.record.merchant, amount) for amount in amounts]
            await self.send_everywhere(self.sign_next(key, outputs, Intent.OVERDRAFT))
            await self.sleep_scaled_interval(0.4)

    async def send_forgeries(self, victim: SigningKey) -> None:
        """Spends from `victim` with another key, another network's signature, or a changed bit."""
        other_network = dataclasses.replace(self.record.network, network_id=bytes(32))
        while not self.stop.is_set():
            transfer, signature = self.sign_next(victim, [self.draw_output()], Intent.FORGERY)
            transfer_id = compute_transfer_id(self.record.network, transfer)
            signatures = [
                SigningKey(self.random.randbytes(32)).sign(transfer_id).signature,
                victim.sign(compute_transfer_id(other_network, transfer)).signature,
                signature[:40] + bytes([signature[40] ^ 1]) + signature[41:],
            ]
            await self.send_everywhere(SignedTransfer(transfer, self.random.choice(signatures)))
            await self.sleep_scaled_interval(0.4)

    async def send_replays(self) -> None:
        """Resends final transfers and certificates, and hands over forged certificates."""
        while not self.stop.is_set():
            await self.sleep_scaled_interval(0.2)
            if self.final_transfers:
                recent_count = self.random.choice([5, len(self.final_transfers)])
                await self.send_everywhere(self.random.choice(self.final_transfers[-recent_count:]))
            submissions = self.record.submissions
            genuine = self.random.choice(submissions).certificate if submissions else None
            if genuine is None:
                continue
            transfer, proof = genuine
            next_slot = Slot(transfer.slot.sender, self.next_sequences[transfer.slot.sender] + 1)
            short_votes = proof.votes[: self.record.network.quorum - 1]
            certificates = [
                genuine,
                genuine._replace(transfer=transfer._replace(slot=next_slot)),
                genuine._replace(proof=proof._replace(votes=short_votes)),
                genuine._replace(proof=proof._replace(votes=short_votes + short_votes[-1:])),
            ]
            certificate = self.random.choice(certificates)
            await self.client.submit_certificate(self.choose_gateway(), certificate)
