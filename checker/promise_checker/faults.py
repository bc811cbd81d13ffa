"""Rounds of faults. Each ends with every validator voting, so faults of two rounds never add up."""

import asyncio
import shutil
import signal
from collections.abc import Iterator, Sequence
from random import Random
from time import monotonic

from nacl.signing import SigningKey

from .cluster import wait_until
from .key_changes import replace_key
from .partitions import set_isolation
from .protocol import SignedTransfer, assemble_certificate
from .pruning import FLIPPED_BYTE_OFFSET, SNAPSHOT_FILES, PruningObserver, flip_bit
from .record import DISK_LOSSES, KEY_CHANGES, Fault, Intent, Round
from .senders import Senders

BEHAVIORS = (
    "sign_everything",
    "refuse_everything",
    "random_votes",
    "invalid_signatures",
    "false_reads",
    "false_history",
    "slow",
    "mixed",
)
# A relay's fault counts against f, because its validator cannot catch up without it.
MINORITY_FAULTS = ("kill", "terminate", "pause", "kill_relay", "pause_relay", *DISK_LOSSES)
QUORUM_ROUND_KINDS = ("kill", "pause", "wipe", "rollback", "lie", "lie_mixed", "random")
# These exceed f faults, so only safety and the recovery afterwards are promised.
OUTAGE_ROUND_KINDS = ("lie_and_kill", "lie_and_lose_disk", "outage")
# The seed shuffles the kinds for each pass. A run completes at least one pass.
ROUND_KINDS = QUORUM_ROUND_KINDS + OUTAGE_ROUND_KINDS
# With pruning, these rounds last until the others have pruned a transfer that f validators missed.
# Each has the fault of those, and the Byzantine behavior throughout and from their return on.
ABSENCES = {
    "long_pause": ("pause", None, None),
    "long_kill": ("kill", None, "mixed"),
    "long_wipe": ("wipe", "sign_everything", None),
    "long_rollback": ("rollback", None, "sign_everything"),
}
PRUNING_ROUND_KINDS = (*ABSENCES, "kill_exporter")
# A lock moves to the lock archive after 5 s.
MIN_ABSENCE_S = 5
PARITY_BLOCK_SIZE = 4096
# They follow the shuffled rounds. The second exceeds f faults.
KEY_ROUND_KINDS = ("rotate_key", "lie_and_replace_holder")
# A run ends with one round of each, in which f + 1 validators start with that setting misspelled.
MISCONFIGURATIONS = ("wrong_archive_directory", "wrong_data_directory")
SERVICE_FAULTS = (
    ("kill", "gateway-0"),
    ("kill", "gateway-1"),
    ("pause", "gateway-0"),
    ("terminate", "gateway-1"),
    ("kill", "indexer-0"),
    ("pause", "indexer-0"),
    ("delete_indexes", "indexer-0"),
    ("wipe", "indexer-0"),
)
# Each round also has one of these.
APPLICATION_FAULTS = (
    ("kill", "service-0"),
    ("pause", "service-0"),
    ("terminate", "service-0"),
    ("kill", "webhooks-0"),
    ("kill", "indexer-2"),
)
# With partitions: f validators are cut off, also beside f liars, and then half of the committee.
PARTITION_ROUND_KINDS = ("isolate", "lie_and_isolate", "isolate_half")
PARTITION_FAULTS = (("isolate", "gateway-0"), ("isolate", "indexer-0"))
KINDS_WITHOUT_QUORUM = (
    *OUTAGE_ROUND_KINDS,
    *MISCONFIGURATIONS,
    *("lie_and_replace_holder", "lie_and_isolate", "isolate_half"),
)
MIN_ROUND_S, MAX_ROUND_S = 1.0, 3.0
MAX_STARTUP_KILL_DELAY_S = 0.3
KEYS_PER_ROUND = 4
STATUS_REQUEST = b"\x0e"

Plan = list[tuple[str, str]]


def cycle_shuffled(random: Random, size: int) -> Iterator[int]:
    while True:
        yield from random.sample(range(size), size)


def list_validators(plan: Plan, role: str = "validator") -> list[int]:
    return [int(name.partition("-")[2]) for _, name in plan if name.startswith(role)]


class FaultInjector:
    def __init__(self, senders: Senders, random: Random, duration_s: float) -> None:
        self.senders = senders
        self.client = senders.client
        self.cluster = senders.client.cluster
        self.record = senders.record
        self.random = random
        self.duration_s = duration_s
        self.kinds: tuple[str, ...] = ROUND_KINDS
        self.final_kinds: tuple[str, ...] = KEY_ROUND_KINDS + MISCONFIGURATIONS
        self.service_faults: tuple[tuple[str, str], ...] = SERVICE_FAULTS
        if self.record.has_partitions:
            self.kinds += PARTITION_ROUND_KINDS
            self.service_faults += PARTITION_FAULTS
        if self.record.has_pruning:
            self.kinds += PRUNING_ROUND_KINDS
            # By then a snapshot covers the first archived lock, so a restart does not rewrite it.
            self.final_kinds = ("flip_bits", *self.final_kinds)
        max_round_count = len(self.kinds + self.final_kinds) + int(duration_s / MIN_ROUND_S)
        self.pruning = PruningObserver(senders, max_round_count if self.record.has_pruning else 0)
        self.keys: list[SigningKey] = senders.create_keys(max_round_count * KEYS_PER_ROUND)

    def plan_round(self, kind: str) -> Plan:
        """Returns pairs of a fault and a process, with the lies first."""
        network, byzantine_validators = (
            self.record.network,
            sorted(self.record.byzantine_validators),
        )
        honest = [index for index in network.validators if index not in byzantine_validators]
        targets = self.random.sample(honest, network.max_faulty)
        if kind == "outage":
            fault = self.random.choice(["kill", "pause"])
            return [(fault, name) for name in self.cluster.names]
        if kind == "kill_exporter":
            return [("kill", f"exporter-{index}") for index in targets]
        if kind in ABSENCES:
            fault, behavior, _ = ABSENCES[kind]
            faults = [(behavior, index) for index in byzantine_validators if behavior]
            faults += [(fault, index) for index in targets]
        elif kind == "lie_and_kill":
            faults = [("sign_everything", index) for index in byzantine_validators]
            faults += [("kill", index) for index in honest]
        elif kind == "lie_and_lose_disk":
            faults = [("sign_everything", index) for index in byzantine_validators]
            faults += [(self.random.choice(DISK_LOSSES), index) for index in targets]
        elif kind == "lie_and_isolate":
            faults = [("sign_everything", index) for index in byzantine_validators]
            faults += [("isolate", index) for index in targets]
        elif kind == "isolate_half":
            half = self.random.sample(network.validators, (len(network.validators) + 1) // 2)
            faults = [("isolate", index) for index in half]
        elif kind == "lie_and_replace_holder":
            faults = [("sign_everything", index) for index in byzantine_validators]
            faults += [("replace_holder", index) for index in targets]
        elif kind in MISCONFIGURATIONS:
            faults = [(kind, index) for index in self.random.sample(honest, network.max_faulty + 1)]
        elif kind == "lie":
            faults = [(self.random.choice(BEHAVIORS), index) for index in byzantine_validators]
        elif kind == "lie_mixed":
            faults = [("mixed", index) for index in byzantine_validators]
        elif kind == "random":
            byzantine_count = network.max_faulty // 2
            faults = [
                (self.random.choice(BEHAVIORS), index)
                for index in byzantine_validators[:byzantine_count]
            ]
            faults += [(self.random.choice(MINORITY_FAULTS), i) for i in targets[byzantine_count:]]
        else:
            faults = [(kind, index) for index in targets]
        return [
            (
                fault.removesuffix("_relay"),
                f"{'relay' if 'relay' in fault else 'validator'}-{index}",
            )
            for fault, index in faults
        ]

    async def create_backup(self, name: str) -> None:
        path, config = self.cluster.directory / name / "backup", self.cluster.get_config_path(name)
        shutil.rmtree(path, ignore_errors=True)
        await self.cluster.run_command("validator", "backup", "--config", config, path)

    async def damage_files(self, kind: str, name: str) -> None:
        directory, config = self.cluster.directory / name, self.cluster.get_config_path(name)
        data, backup = directory / "data", directory / "backup"
        if kind in KEY_CHANGES:
            # The round that replaces holders also has liars.
            seat, is_forced = int(name.partition("-")[2]), kind == "replace_holder"
            await replace_key(self.cluster, self.record.network, seat, is_forced=is_forced)
        match kind:
            case "replace_holder":
                shutil.rmtree(data)
                (directory / "key/watermark").unlink()
            case "wipe":
                shutil.rmtree(data)
                data.mkdir()
                if name.startswith("indexer"):
                    await self.cluster.initialize_store(name)
            case "rollback":
                # Unlike `validator restore`, this does not tell the validator of the rollback.
                shutil.rmtree(data)
                backup.rename(data)
            case "restore":
                await self.cluster.run_command("validator", "restore", "--config", config, backup)
            case "corrupt":
                if path := max(data.glob(SNAPSHOT_FILES), default=None):
                    # The parity repairs only one block.
                    flip_bit(path, FLIPPED_BYTE_OFFSET)
                    flip_bit(path, FLIPPED_BYTE_OFFSET + PARITY_BLOCK_SIZE)
                else:
                    for header in data.glob("log.header*"):
                        flip_bit(header, -1)
            case "flip_bits":
                self.pruning.flip_bits(data)
            case "delete_watermark":
                (directory / "key/watermark").unlink()
            case "delete_indexes":
                shutil.rmtree(data / "indexes")

    async def inject_fault(self, kind: str, name: str) -> Fault:
        start = monotonic()
        if kind == "pause":
            self.cluster.processes[name].send_signal(signal.SIGSTOP)
        elif kind == "isolate":
            set_isolation(self.cluster, name, is_isolated=True)
        elif kind == "terminate":
            await self.cluster.terminate_process(name)
        else:
            self.cluster.stop_process(name)
        if kind in BEHAVIORS:
            self.cluster.start_process(name, behavior=kind)
        await self.damage_files(kind, name)
        return Fault(kind, name, start)

    def repair_fault(self, fault: Fault) -> None:
        if fault.kind == "pause":
            self.cluster.processes[fault.process].send_signal(signal.SIGCONT)
            return
        if fault.kind == "isolate":
            set_isolation(self.cluster, fault.process, is_isolated=False)
            return
        if fault.kind in BEHAVIORS:
            self.cluster.stop_process(fault.process)
        self.cluster.start_process(fault.process)

    async def interrupt_startups(self, faults: Sequence[Fault]) -> None:
        """Kills a third of the restarted processes again, during their start-up or recovery."""
        for fault in faults:
            if fault.kind not in ("pause", "isolate") and self.random.random() < 1 / 3:
                await asyncio.sleep(self.random.uniform(0, MAX_STARTUP_KILL_DELAY_S))
                self.cluster.stop_process(fault.process)
                self.cluster.start_process(fault.process)

    async def run_misconfigured(self, kind: str, validator: int, hold_s: float) -> None:
        """Runs a stopped validator with a misspelled directory for `hold_s`, and stops it again.

        Fewer than q others must be active, because the validator would otherwise start a recovery.
        """
        name = f"validator-{validator}"
        times = self.cluster.list_modification_times(name)
        self.cluster.start_misconfigured(name, kind.removeprefix("wrong_"))
        await wait_until(lambda: self.client.send_to_validator(validator, STATUS_REQUEST))
        await asyncio.sleep(hold_s)
        self.cluster.stop_process(name)
        changes = times ^ self.cluster.list_modification_times(name)
        self.record.standby_writes += sorted({path for path, _ in changes})

    async def lock_slots(self, targets: Sequence[int]) -> list[SignedTransfer]:
        """Locks three slots at `targets`, and returns the transfers that conflict with the locks.

        The locks are at the targets alone, at half of the committee, and at a quorum, whose
        certificate is withheld. In the last two cases the other validators lock the conflict.
        """
        network = self.record.network
        order = list(
            dict.fromkeys(
                [*targets, *sorted(self.record.byzantine_validators), *network.validators]
            )
        )
        splits = [(order[:size], order[size:]) for size in (len(order) // 2, network.quorum)]
        requests, conflicting = [], []
        for first_voters, second_voters in [(list(targets), []), *splits]:
            first, second = self.senders.sign_conflict(self.keys.pop())
            requests.append(self.client.request_votes(first_voters, first))
            requests.append(self.client.request_votes(second_voters, second))
            conflicting.append(second)
        await asyncio.gather(*requests)
        return conflicting

    async def apply_only_at(self, targets: Sequence[int]) -> bytes:
        """Gives a new certificate to `targets` alone, and returns its sender."""
        network, outputs = self.record.network, [self.senders.draw_output()]
        signed = self.senders.sign_next(self.keys.pop(), outputs, Intent.ABANDONED)
        votes = await self.client.request_votes(network.validators, signed)
        if certificate := assemble_certificate(network, signed.transfer, votes):
            await asyncio.gather(*(self.client.certify_batch(i, certificate) for i in targets))
        return signed.transfer.slot.sender

    async def read_account(self, validators: Sequence[int], address: bytes) -> bool:
        """Returns whether all of `validators` answered."""
        reads = (self.client.read_validator(index, [address]) for index in validators)
        return all(await asyncio.gather(*reads))

    async def wait_for_votes(self, transfers: Sequence[SignedTransfer]) -> bool:
        """Offers `transfers` to each validator from the moment that it restarts until it votes."""

        async def wait_for_vote(validator: int, signed: SignedTransfer) -> bool:
            return await wait_until(lambda: self.client.request_vote(validator, signed))

        validators = self.record.network.validators
        waits = [wait_for_vote(index, signed) for index in validators for signed in transfers]
        return all(await asyncio.gather(*waits))

    async def wait_for_payment(self, start: float) -> bool:
        """Waits until an honest transfer that was signed after `start` is final."""

        async def has_new_payment() -> bool:
            transfers = self.senders.final_transfers[-1:]
            signings = (self.record.signings[signed.transfer] for signed in transfers)
            return any(intent == Intent.FUNDED and time > start for intent, time in signings)

        return await wait_until(has_new_payment)

    async def run_round(self, kind: str, plan: Plan, hold_s: float) -> Round:
        """Background faults begin before the slots are locked, and outlast the others' repair."""
        lies = [entry for entry in plan if entry[0] in BEHAVIORS]
        others = plan[len(lies) :]
        targets = list_validators(others)
        background = [await self.inject_fault(*lie) for lie in lies]
        await wait_until(lambda: self.read_account(list_validators(lies), self.record.merchant))
        for name in (name for fault, name in others if fault in ("rollback", "restore")):
            await self.create_backup(name)
            await asyncio.sleep(hold_s / 2)
        if kind in ("lie_and_lose_disk", "lie_and_replace_holder"):
            # Otherwise relays would restore, before the recovery ends, what the targets forget.
            for index in set(self.record.network.validators) - set(targets):
                background.append(await self.inject_fault("pause", f"relay-{index}"))
        conflicting = await self.lock_slots(list_validators(plan))
        sender = await self.apply_only_at(targets)
        await self.read_account(targets, sender)
        faults = [await self.inject_fault(*entry) for entry in others]
        start, has_quorum = monotonic(), kind not in KINDS_WITHOUT_QUORUM
        if kind in MISCONFIGURATIONS:
            await asyncio.gather(*(self.run_misconfigured(kind, i, hold_s) for i in targets))
        else:
            await asyncio.sleep(hold_s)
        if has_quorum:
            await self.wait_for_payment(start)
        marker = None
        if kind in PRUNING_ROUND_KINDS:
            marker = await self.pruning.wait_for_pruning(targets, list_validators(plan, "exporter"))
            await asyncio.sleep(start + MIN_ABSENCE_S - monotonic())
        end = monotonic()
        if kind in ABSENCES and (behavior := ABSENCES[kind][2]):
            for index in sorted(self.record.byzantine_validators):
                background.append(await self.inject_fault(behavior, f"validator-{index}"))
        for fault in faults:
            self.repair_fault(fault)
        file_repairs = asyncio.create_task(self.pruning.wait_for_repairs())
        await self.interrupt_startups(faults)
        is_recovered = await self.wait_for_votes(conflicting)
        await self.read_account(targets, sender)
        await file_repairs
        if marker and is_recovered:
            is_recovered = await self.pruning.wait_for_state_sync(targets, marker)
        for fault in background:
            self.repair_fault(fault)
        is_recovered = is_recovered and await self.wait_for_votes(conflicting)
        for index in self.record.network.validators:
            self.record.validator_sockets += self.cluster.list_sockets(f"validator-{index}")
        return Round((*background, *faults), start, end, has_quorum, is_recovered)

    def list_round_kinds(self, kind_indexes: Iterator[int]) -> Iterator[str]:
        deadline = monotonic() + self.duration_s
        while len(self.record.rounds) < len(self.kinds) or monotonic() < deadline:
            yield self.kinds[next(kind_indexes)]
        yield from self.final_kinds

    async def run_rounds(self) -> None:
        kind_indexes = cycle_shuffled(Random(self.random.random()), len(self.kinds))
        service_indexes = cycle_shuffled(Random(self.random.random()), len(self.service_faults))
        application_indexes = cycle_shuffled(Random(self.random.random()), len(APPLICATION_FAULTS))
        for kind in self.list_round_kinds(kind_indexes):
            plan = self.plan_round(kind)
            if kind != "outage":
                plan.append(self.service_faults[next(service_indexes)])
                plan.append(APPLICATION_FAULTS[next(application_indexes)])
            summary = ", ".join(f"{fault} {name}" for fault, name in plan)
            if kind == "outage":
                summary = f"{plan[0][0]} every process"
            print(f"round {len(self.record.rounds)}, {kind}: {summary}", flush=True)
            hold_s = self.random.uniform(MIN_ROUND_S, MAX_ROUND_S)
            self.record.rounds.append(await self.run_round(kind, plan, hold_s))
            if not self.record.rounds[-1].is_recovered:
                return
