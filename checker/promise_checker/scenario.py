"""One run: start a network, fund clients, inject faults under load, and read the final state."""

import asyncio
import contextlib
import functools
import signal
import time
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

import aiohttp
from nacl.signing import SigningKey

from .client import Client
from .cluster import Cluster, wait_until
from .evidence import assemble_direct_certificates
from .expiry import ExpiringOwner
from .faults import FaultInjector
from .issuer import FrozenOwner
from .partitions import assign_destinations
from .protocol import Network, Output, Slot, parse_address
from .readers import IndexerReader, poll_validator
from .record import Intent, Record
from .senders import INITIAL_BALANCE, Senders, get_address
from .service import ServiceClient
from .streams import StreamReader, WebhookReceiver
from .unauthorized_client import UnauthorizedClient
from .wallets import SDK_COMMANDS, CommandWallet, DirectWallet, PayrollWallet, SdkWallet, Wallet

# The number of accounts in each honest client's requests. A client sends about 10 per second.
HONEST_CLIENT_SIZES = (1, 1, 1, 1, 1, 1, 1, 1, 6, 12)
CONFLICT_INTERVAL_S = 0.3
ABANDONMENT_INTERVAL_S = 1.0
# Besides every slot whose certificate no client holds, the indexer is asked for this many.
LOOKUP_SAMPLE_SIZE = 200
# Calls to paused validators block a thread each, and must not delay calls to the others.
VALIDATOR_CALL_THREADS = 256


class Scenario:
    def __init__(
        self, client: Client, seed: int, duration_s: float, postgres_url: str | None = None
    ) -> None:
        self.postgres_url = postgres_url
        self.client = client
        self.cluster = client.cluster
        self.record = client.record
        self.duration_s = duration_s
        self.stop = asyncio.Event()
        # The fault schedule has its own generator, because timing reorders the clients' draws.
        self.senders = Senders(client, Random(f"clients {seed}"), self.stop)
        self.injector = FaultInjector(self.senders, Random(f"faults {seed}"), duration_s)
        self.indexer = self.senders.indexer
        treasury_directory = self.cluster.directory / "wallets/treasury"
        self.treasury = PayrollWallet(client, "payroll", self.record.treasury, treasury_directory)
        self.wallets: list[Wallet] = [self.treasury]
        self.addresses: list[bytes] = []
        self.service = ServiceClient(self.senders)
        self.followers: list[StreamReader | WebhookReceiver] = []
        self.resources = contextlib.AsyncExitStack()

    async def create_wallets(self) -> None:
        for name, wallet_class in (("gateway", CommandWallet), ("direct", DirectWallet)):
            directory = self.cluster.directory / "wallets" / name
            options = f"--wallet={directory}", f"--network={self.cluster.network_file}"
            created = await self.cluster.run_command("wallet", "new", *options)
            address = parse_address(self.record.network, created["address"])
            self.senders.funded_addresses.append(address)
            self.wallets.append(wallet_class(self.client, name, address, directory))
        for name in SDK_COMMANDS:
            (key,) = self.senders.create_keys(1)
            self.wallets.append(SdkWallet(self.client, name, get_address(key), bytes(key)))

    async def start_wallet_service(self) -> None:
        await self.cluster.add_wallet_service(self.postgres_url)
        await self.service.create_accounts()

    def start_stream(self, name: str, indexers: list[str], addresses: list[bytes]) -> None:
        reader = StreamReader(self.senders, name, indexers, addresses)
        self.followers.append(reader)
        self.resources.callback(asyncio.create_task(reader.follow_stream()).cancel)

    async def start_followers(self) -> None:
        """Starts the readers of streams and webhooks, which run until the final state is read."""
        await self.cluster.add_indexer("indexer-2")
        self.start_stream("one indexer", ["indexer-0"], self.senders.payees[:1])
        self.start_stream("two indexers", ["indexer-0", "indexer-2"], self.senders.payees)
        receiver = WebhookReceiver(self.senders)
        self.followers.append(receiver)
        await self.resources.enter_async_context(receiver.serve_requests(self.senders.payees[1]))

    def create_frozen_owners(self) -> list[Coroutine[Any, Any, None]]:
        return [
            FrozenOwner(self.senders, key, holder_count).spend_while_frozen()
            for holder_count, key in enumerate(self.senders.create_keys(2))
        ]

    def create_senders(self) -> list[Coroutine[Any, Any, None]]:
        senders, create_keys = self.senders, self.senders.create_keys
        honest_keys = [create_keys(size) for size in HONEST_CLIENT_SIZES]
        senders.payees += [get_address(key) for keys in honest_keys for key in keys]
        conflict_interval_s = CONFLICT_INTERVAL_S * self.senders.interval_scale
        abandonment_interval_s = ABANDONMENT_INTERVAL_S * self.senders.interval_scale
        conflict_keys = create_keys(int(self.duration_s / conflict_interval_s))
        abandoning_keys = create_keys(int(self.duration_s / abandonment_interval_s))
        return [
            *map(senders.pay_honestly, honest_keys),
            senders.forward_balance(*create_keys(1), *create_keys(1, is_funded=False)),
            senders.pay_with_collisions(senders.create_colliding_key(), *create_keys(1)),
            senders.disclose_single_outputs(*create_keys(1)),
            senders.abandon_transfers(abandoning_keys, abandonment_interval_s),
            senders.send_conflicts(conflict_keys, conflict_interval_s),
            senders.reuse_old_slots(*create_keys(1)),
            *self.service.create_callers(),
            *(ExpiringOwner(senders, key).expire_transfers() for key in create_keys(2)),
            *self.create_frozen_owners(),
            senders.send_overdrafts(*create_keys(1)),
            senders.send_forgeries(*create_keys(1)),
            senders.send_replays(),
            UnauthorizedClient(senders).request_private_data(),
        ]

    async def fund_accounts(self) -> None:
        funded = self.senders.funded_addresses
        self.addresses = [self.record.treasury, self.record.merchant, *funded]
        self.addresses += self.senders.unfunded_addresses
        outputs = [Output(address, INITIAL_BALANCE, b"funding") for address in funded]
        if await self.treasury.call_pay("funding", outputs, "final") != "final":
            raise RuntimeError(f"funding failed: {self.record.wallet_calls[-1].message}")
        if not await wait_until(lambda: self.have_converged([Slot(self.record.treasury, 0)])):
            raise RuntimeError("not every validator has applied the funding")

    async def have_converged(self, slots: list[Slot]) -> bool:
        """Reads every validator, and returns whether all are equal and have applied `slots`."""
        validators = self.record.network.validators
        requests = (self.client.read_validator(index, self.addresses) for index in validators)
        reads = [read for read in await asyncio.gather(*requests) if read]
        self.record.final_reads = reads
        return (
            len(reads) == len(validators)
            and all(read.accounts == reads[0].accounts for read in reads)
            and all(reads[0].accounts[sender].next_sequence > number for sender, number in slots)
        )

    async def hand_over_certificates(self) -> list[Slot]:
        """Returns the certified slots, after handing over those that relays need not complete."""
        certificates = assemble_direct_certificates(self.record)
        for certificate in certificates:
            if self.record.signings[certificate.transfer].intent == Intent.CONFLICT:
                await wait_until(functools.partial(self.senders.deliver_conflict, certificate))
        certificates += filter(None, (entry.certificate for entry in self.record.submissions))
        certificates += filter(None, (entry.certificate for entry in self.record.expiries))
        slots = [certificate.transfer.slot for certificate in certificates]
        return slots + [found.slot for call in self.record.wallet_calls for found in call.receipts]

    async def read_indexer(self) -> None:
        """Reads what the indexer has for the transfers that `final_reads` shows."""
        record, accounts = self.record, self.record.final_reads[0].accounts
        slots = [
            Slot(address, sequence)
            for address, account in accounts.items()
            for sequence in range(account.next_sequence)
        ]
        held = {
            entry.certificate.transfer.slot for entry in record.submissions if entry.certificate
        }
        sample = self.senders.random.sample(slots, min(LOOKUP_SAMPLE_SIZE, len(slots)))
        for slot in sample + [slot for slot in slots if slot not in held]:
            if not await self.indexer.fetch_certificate(slot):
                return

        async def is_feed_current() -> bool:
            return await self.indexer.advance_feed() >= accounts[record.merchant].credit_count

        async def is_history_current(address: bytes) -> bool:
            history = record.histories[address] = await self.indexer.read_history(address)
            debit_slots = {payment.slot for direction, payment in history if direction == "debit"}
            credit_count = sum(direction == "credit" for direction, _ in history)
            account = accounts[address]
            return (
                len(debit_slots) >= account.next_sequence and credit_count >= account.credit_count
            )

        await wait_until(is_feed_current)
        for follower in self.followers:
            await wait_until(follower.is_complete)
        record.final_feed = await self.indexer.read_whole_feed()
        for address in [*self.senders.payees[1:4], *(wallet.address for wallet in self.wallets)]:
            await wait_until(functools.partial(is_history_current, address))

    async def read_final_state(self) -> None:
        """Repeats until no relay completes a transfer between the first and the last read."""
        slots = await self.hand_over_certificates()
        key_path = self.cluster.directory / "auditor.key"
        audit_options = f"--network={self.cluster.network_file}", f"--key={key_path}"
        while await wait_until(lambda: self.have_converged(slots)):
            accounts = self.record.final_reads[0].accounts
            await self.read_indexer()
            if self.record.has_pruning:
                await self.injector.pruning.read_final_state()
            audit = await self.cluster.run_command("audit", *audit_options)
            self.record.audit_verdict = audit["verdict"]
            if await self.have_converged(slots) and self.record.final_reads[0].accounts == accounts:
                return

    async def read_statement_dates(self) -> None:
        """Reads dates from the indexer of the run, and from one that starts after all payments."""
        honest = set(self.record.network.validators) - self.record.byzantine_validators
        await self.cluster.add_indexer("indexer-1", source=max(honest))
        new_indexer = IndexerReader(self.client, "indexer-1")
        for address in self.addresses:
            if not await wait_until(functools.partial(new_indexer.read_counts, address)):
                break
        for indexer in (self.indexer, new_indexer):
            for sender in self.senders.payees[1:4]:
                transfer_count = self.senders.next_sequences[sender]
                if not await wait_until(
                    functools.partial(indexer.read_dates, sender, transfer_count)
                ):
                    return

    async def run_rounds(self) -> None:
        await self.injector.run_rounds()

    async def run_clients(self) -> None:
        await self.create_wallets()
        await self.start_wallet_service()
        clients = self.create_senders()
        for wallet in self.wallets:
            (key,) = self.senders.create_keys(1, is_funded=False)
            clients.append(wallet.make_payments(self.senders, get_address(key)))
        await self.fund_accounts()
        await self.start_followers()
        clients.append(self.indexer.follow_feed(self.stop))
        for validator in sorted(
            set(self.record.network.validators) - self.record.byzantine_validators
        ):
            polling = self.addresses, self.senders.interval_scale, self.stop
            clients.append(poll_validator(self.client, validator, *polling))
            if self.record.has_pruning:
                clients.append(self.injector.pruning.poll_checkpoints(validator))
        async with asyncio.TaskGroup() as tasks:
            for client in clients:
                tasks.create_task(client)
            await self.run_rounds()
            self.stop.set()
        await self.service.repeat_all_orders()
        if self.record.has_pruning:
            await self.injector.pruning.certify_final_markers()


async def record_run(
    cluster: Cluster,
    seed: int,
    create_scenario: Callable[[Client], Scenario],
    *,
    has_pruning: bool,
    has_partitions: bool = False,
) -> Record:
    loop, task = asyncio.get_running_loop(), asyncio.current_task()
    assert task is not None
    # Like SIGINT, SIGTERM cancels this task, which then stops the network's processes.
    loop.add_signal_handler(signal.SIGTERM, task.cancel)
    loop.set_default_executor(ThreadPoolExecutor(VALIDATOR_CALL_THREADS))
    network, random = Network.load(cluster.network_file), Random(f"roles {seed}")
    options = f"--wallet={cluster.directory}/wallets/treasury", f"--network={cluster.network_file}"
    treasury = await cluster.run_command("wallet", "address", *options)
    record = Record(
        network,
        treasury=parse_address(network, treasury["address"]),
        merchant=get_address(SigningKey(random.randbytes(32))),
        byzantine_validators=frozenset(random.sample(network.validators, network.max_faulty)),
        unexpected_exits=cluster.unexpected_exits,
        has_pruning=has_pruning,
        has_partitions=has_partitions,
        unix_offset_s=time.time() - time.monotonic(),
    )
    if has_pruning:
        await cluster.enable_pruning(record.byzantine_validators)
    if has_partitions:
        assign_destinations(cluster)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        scenario = create_scenario(Client(cluster, record, session))
        try:
            for name in cluster.names:
                cluster.start_process(name)
            async with scenario.resources:
                await scenario.run_clients()
                await scenario.read_final_state()
            await scenario.read_statement_dates()
        finally:
            cluster.stop_all_processes()
            for wallet in scenario.wallets:
                await wallet.kill_process()
    return record
