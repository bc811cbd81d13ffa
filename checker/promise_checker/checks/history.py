"""Promises about checkpoints, pruning, the exports and the scrub."""

import itertools
from collections.abc import Iterator

from ..checkpoint import compute_checkpoint, find_certificate_error
from ..cluster import MAX_RECORD_BYTES
from ..evidence import Evidence, ReferenceLedger
from ..protocol import Account
from ..record import ApplyResult


def check_checkpoints_verify(evidence: Evidence) -> Iterator[str]:
    """Each checkpoint of an honest validator has a compatible quorum, and the genesis supply."""
    for certificate in evidence.record.checkpoints:
        if error := find_certificate_error(evidence.network, certificate):
            yield f"{certificate.checkpoint}: {error}"
        if certificate.checkpoint.supply != evidence.network.supply:
            yield f"{certificate.checkpoint} has the supply {certificate.checkpoint.supply}"


def check_exports_verify(evidence: Evidence) -> Iterator[str]:
    """Exported rows give the certified root and counts, and `exporter verify` passes."""
    for (checkpoint, _), rows in evidence.record.exported_checkpoints:
        if (computed := compute_checkpoint(checkpoint.time_s, rows)) != checkpoint:
            yield f"the rows of {checkpoint!r} give {computed!r}"
    yield from evidence.record.export_errors


def check_checkpoints_reflect_certificates(evidence: Evidence) -> Iterator[str]:
    """A checkpoint's rows are exactly the result of the certificates below their sequences."""
    ledger = ReferenceLedger(evidence)
    for (checkpoint, _), rows in evidence.list_checkpoints():
        ledger.seek_sequences(dict.fromkeys(ledger.sequences, Account()) | rows)
        for address in rows.keys() | ledger.balances.keys():
            if (row := rows.get(address, Account())) != (expected := ledger.get_account(address)):
                yield f"{checkpoint} has {row} for {address.hex()}, expected {expected}"


def check_checkpoints_are_ordered(evidence: Evidence) -> Iterator[str]:
    """Of any two checkpoints, one includes every transfer of the other."""
    roots: dict[int, bytes] = {}
    for checkpoint, _ in evidence.record.checkpoints:
        if roots.setdefault(checkpoint.transfer_count, checkpoint.root) != checkpoint.root:
            yield f"{checkpoint} has two roots"
    for (first, rows), (second, later_rows) in itertools.pairwise(evidence.list_checkpoints()):
        for address, row in rows.items():
            if later_rows.get(address, Account()).next_sequence < row.next_sequence:
                yield f"{second.checkpoint} is behind {first.checkpoint} for {address.hex()}"


def check_checkpoints_are_current(evidence: Evidence) -> Iterator[str]:
    """A checkpoint has what its honest signers had applied at its time, and the last one has all.

    After a disk loss, a recovery may restore each account's last transfer as a lock.
    """
    record = evidence.record
    reads = sorted(evidence.list_complete_reads(), key=lambda read: read.end)
    for (checkpoint, votes), rows in record.exported_checkpoints:
        time = checkpoint.time_s - record.unix_offset_s
        latest = {read.validator: read for read in reads if read.end < time}
        for signer in (
            {vote.signer for vote in votes} - record.byzantine_validators
        ) & latest.keys():
            losses = evidence.list_disk_losses(f"validator-{signer}")
            max_lag = int(any(latest[signer].start < loss < time for loss in losses))
            for address, account in latest[signer].accounts.items():
                if rows.get(address, Account()).next_sequence + max_lag < account.next_sequence:
                    yield f"{checkpoint} is behind its signer {signer} for {address.hex()}"
    for read in record.final_reads[:1] if record.has_pruning else ():
        if record.final_checkpoint != {key: row for key, row in read.accounts.items() if any(row)}:
            yield "the output of `checkpoint export` differs from the final accounts"


def check_archives_are_pruned(evidence: Evidence) -> Iterator[str]:
    """Checkpoints and pruning continue with f validators stopped, and bound each archive."""
    for validator, slot, is_exported, is_pruned in evidence.record.retentions:
        if is_exported and not is_pruned:
            yield f"validator {validator} did not prune {slot}"
    for validator, size in enumerate(evidence.record.archive_sizes):
        if size > MAX_RECORD_BYTES:
            yield f"validator {validator} keeps {size} bytes, expected at most {MAX_RECORD_BYTES}"


def check_pruning_waits_for_exporters(evidence: Evidence) -> Iterator[str]:
    """A validator prunes no record that its exporter has not stored."""
    for validator, slot, is_exported, is_pruned in evidence.record.retentions:
        if is_pruned and not is_exported:
            yield f"validator {validator} pruned {slot} while its exporter was stopped"


def check_pruned_records_stay_applied(evidence: Evidence) -> Iterator[str]:
    """An honest validator treats a record that it has pruned or skipped as a duplicate."""
    for (transfer, _), validator, result in evidence.record.record_replays:
        if (
            validator not in evidence.record.byzantine_validators
            and result != ApplyResult.DUPLICATE
        ):
            yield f"validator {validator} answered a replay of {transfer.slot} with {result.name}"


def check_flipped_bits_are_repaired(evidence: Evidence) -> Iterator[str]:
    """A validator repairs a file with one flipped bit, unless it deletes the file anyway."""
    for path, outcome in evidence.record.bit_flips:
        if outcome == "damaged":
            yield f"{path} is still damaged"
