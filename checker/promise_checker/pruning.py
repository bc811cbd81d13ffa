"""Clients that observe checkpoints, pruning, state sync, the scrub and the exports."""

import asyncio
import csv
import functools
from collections.abc import Sequence
from pathlib import Path

from .checkpoint import decode_certificate, decode_chunk
from .client import parse_account
from .cluster import MAX_RECORD_BYTES, wait_until
from .encoding import Decoder
from .protocol import Certificate, SignedTransfer, parse_address
from .record import BitFlip, Intent, Retention
from .senders import Senders

LIST_CHECKPOINTS_REQUEST = b"\x1b"
CHECKPOINTS_RESPONSE = 21
# Beyond each file's envelope, and within the first entry of an archive.
FLIPPED_BYTE_OFFSET = 100
SNAPSHOT_FILES = "snapshot.[0-9]*[0-9]"
FLIPPED_FILES = (
    SNAPSHOT_FILES,
    "snapshot.base.[0-9]*",
    "archive.locks.data.*",
    "archive.records.data.*",
    "checkpoint.*[0-9]",
)


def flip_bit(path: Path, offset: int) -> int:
    """Returns the original byte at `offset`."""
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)
    return contents[offset] ^ 1


class PruningObserver:
    """A **marker** is its sender's only transfer. Validators serve it until they prune it."""

    def __init__(self, senders: Senders, marker_count: int) -> None:
        self.senders = senders
        self.client = senders.client
        self.cluster = senders.client.cluster
        self.record = senders.record
        self.keys = senders.create_keys(marker_count)
        self.markers: dict[SignedTransfer, Certificate] = {}
        self.flipped_bytes: dict[Path, int] = {}

    async def poll_checkpoints(self, validator: int) -> None:
        while not self.senders.stop.is_set():
            call = validator, LIST_CHECKPOINTS_REQUEST, CHECKPOINTS_RESPONSE
            if decoder := await self.client.call_validator(*call):
                certificates = decoder.read_list(functools.partial(decode_certificate, decoder))
                self.record.checkpoints += set(certificates).difference(self.record.checkpoints)
            await asyncio.sleep(1)

    async def pay_marker(self) -> SignedTransfer:
        senders = self.senders
        marker = senders.sign_next(self.keys.pop(), [senders.draw_output()], Intent.FUNDED)
        await senders.settle_transfers([marker])
        for submission in self.record.submissions:
            if submission.transfer == marker.transfer and submission.certificate:
                self.markers[marker] = submission.certificate
        return marker

    async def get_marker_state(self, validator: int, marker: SignedTransfer) -> str | None:
        """Returns `retained` or `pruned` if `validator` answers and has applied `marker`."""
        slot = marker.transfer.slot
        read = await self.client.read_validator(validator, [slot.sender])
        if not read or not read.accounts[slot.sender].next_sequence:
            return None
        is_served = await self.client.is_certificate_served(validator, marker)
        return None if is_served is None else "retained" if is_served else "pruned"

    async def wait_for_marker(
        self, validators: Sequence[int], marker: SignedTransfer, *states: str
    ) -> bool:
        async def has_state(validator: int) -> bool:
            await asyncio.sleep(0.2)
            return await self.get_marker_state(validator, marker) in states

        waits = (wait_until(functools.partial(has_state, index)) for index in validators)
        return all(await asyncio.gather(*waits))

    async def wait_for_marker_state(self, validator: int, marker: SignedTransfer) -> str | None:
        """Repeats `get_marker_state` until it returns a state, or until the timeout."""
        state = None

        async def read_state() -> str | None:
            nonlocal state
            state = await self.get_marker_state(validator, marker)
            return state

        await wait_until(read_state)
        return state

    async def wait_for_pruning(
        self, stopped: Sequence[int], unexported: Sequence[int]
    ) -> SignedTransfer:
        """Returns a new marker once all validators but `stopped` and `unexported` prune it."""
        marker, validators = await self.pay_marker(), self.record.network.validators
        # A validator that installs a checkpoint never has the record.
        states = {index: await self.wait_for_marker_state(index, marker) for index in unexported}
        holders = [index for index in unexported if states[index] == "retained"]
        others = [index for index in validators if index not in (*stopped, *unexported)]
        for index in others:
            is_pruned = await self.wait_for_marker([index], marker, "pruned")
            self.record.retentions.append(Retention(index, marker.transfer.slot, True, is_pruned))
            if not is_pruned:
                break
        for index in holders:
            is_pruned = await self.wait_for_marker_state(index, marker) == "pruned"
            self.record.retentions.append(Retention(index, marker.transfer.slot, False, is_pruned))
        return marker

    async def wait_for_state_sync(self, targets: Sequence[int], marker: SignedTransfer) -> bool:
        """Returns whether `targets` apply the pruned `marker`, and then tests what they kept."""
        if not await self.wait_for_marker(targets, marker, "retained", "pruned"):
            return False
        states = [await self.get_marker_state(index, marker) for index in targets]
        self.record.state_sync_count += states.count("pruned")
        await asyncio.gather(self.replay_markers(), *map(self.challenge_locks, targets))
        return True

    async def replay_markers(self) -> None:
        """Resends each marker, and its certificate, to a gateway and to every validator."""
        validators = self.record.network.validators

        async def replay_marker(marker: SignedTransfer, certificate: Certificate) -> None:
            await asyncio.gather(*(self.client.replay_record(i, certificate) for i in validators))
            await self.client.submit_certificate(self.senders.choose_gateway(), certificate)
            await self.senders.send_everywhere(marker)

        await asyncio.gather(*(replay_marker(*entry) for entry in self.markers.items()))

    async def challenge_locks(self, validator: int) -> None:
        """Offers `validator` the conflict of each transfer that it accepted for an open slot."""
        conflicts, votes = list(self.senders.conflicts), self.record.direct_votes
        accepted = {key for key, _, vote in votes if vote.signer == validator and not vote.refused}
        addresses = [first.transfer.slot.sender for first, _ in conflicts]
        read = await self.client.read_validator(validator, addresses)
        for locked, other in conflicts + [(second, first) for first, second in conflicts]:
            is_open = not read or not read.accounts[locked.transfer.slot.sender].next_sequence
            if is_open and locked.transfer in accepted:
                vote = await self.client.request_vote(validator, other)
                self.record.challenged_lock_count += bool(read and vote)

    def flip_bits(self, data_directory: Path) -> None:
        """Flips one bit in the newest file of each kind."""
        for pattern in FLIPPED_FILES:
            paths = data_directory.glob(pattern)
            for path in sorted(p for p in paths if p.stat().st_size > FLIPPED_BYTE_OFFSET)[-1:]:
                self.flipped_bytes[path] = flip_bit(path, FLIPPED_BYTE_OFFSET)

    async def wait_for_repairs(self) -> None:
        """Call it at the restart, because a validator soon deletes most of the repaired files."""
        outcomes: dict[Path, str] = {}

        def get_outcome(path: Path) -> str:
            try:
                byte = path.read_bytes()[FLIPPED_BYTE_OFFSET]
            except (FileNotFoundError, IndexError):
                return "deleted"
            return {0: "repaired", 1: "damaged"}.get(byte ^ self.flipped_bytes[path], "deleted")

        async def is_intact() -> bool:
            for path in self.flipped_bytes:
                if (outcome := get_outcome(path)) != "deleted" or outcomes.get(path) != "repaired":
                    outcomes[path] = outcome
            return "damaged" not in outcomes.values()

        await wait_until(is_intact)
        self.record.bit_flips += (BitFlip(str(path), outcomes[path]) for path in outcomes)
        self.flipped_bytes.clear()

    async def certify_final_markers(self) -> None:
        """Causes two more checkpoints, so that the second-newest covers all of the load."""
        for _ in range(2):
            marker = await self.pay_marker()

            async def has_marker(sender: bytes = marker.transfer.slot.sender) -> bool:
                await self.export_checkpoint()
                row = self.record.final_checkpoint.get(sender)
                return bool(row and row.next_sequence)

            await wait_until(has_marker)

    async def export_checkpoint(self) -> None:
        """Stores the output of `quorumpay checkpoint export` in `final_checkpoint`."""
        path, network = self.cluster.directory / "balances.csv", self.record.network
        path.write_text("")
        arguments = "checkpoint", "export", path, f"--network={self.cluster.network_file}"
        await (await self.cluster.start_command(*arguments)).communicate()
        self.record.final_checkpoint = {
            parse_address(network, row["address"]): parse_account(row)
            for row in csv.DictReader(path.read_text().splitlines())
        }

    async def read_export(self, name: str) -> None:
        config = self.cluster.get_config_path(name)
        verifier_config = config.with_name("verifier.toml")
        verifier_config.write_text(config.read_text().replace("network.toml", "current.toml"))
        try:
            await self.cluster.run_command("exporter", "verify", "--config", verifier_config)
        except RuntimeError as error:
            self.record.export_errors.append(str(error))
        for path in config.parent.glob("store/checkpoints/*/certificate"):
            certificate = decode_certificate(Decoder(path.read_bytes()))
            self.record.checkpoints += {certificate}.difference(self.record.checkpoints)
            # A run has fewer accounts than one chunk holds.
            (chunk_path,) = path.parent.glob("[0-9]*[0-9]")
            rows = decode_chunk(Decoder(chunk_path.read_bytes()))
            if (certificate, rows) not in self.record.exported_checkpoints:
                self.record.exported_checkpoints.append((certificate, rows))

    async def read_final_state(self) -> None:
        record = self.record

        async def is_checkpoint_current() -> bool:
            await self.export_checkpoint()
            return all(
                record.final_checkpoint.get(address) == account
                for read in record.final_reads
                for address, account in read.accounts.items()
                if any(account)
            )

        async def are_archives_pruned() -> bool:
            record.archive_sizes = list(
                map(self.cluster.measure_records, record.network.validators)
            )
            return max(record.archive_sizes) <= MAX_RECORD_BYTES

        await wait_until(is_checkpoint_current)
        await wait_until(are_archives_pruned)
        await asyncio.gather(*map(self.read_export, self.cluster.exporter_names))
