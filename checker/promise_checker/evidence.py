"""What a record proves: the verified certificates, and the accounts that follow from them."""

import functools
import math
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from .checkpoint import CheckpointCertificate, Rows
from .protocol import (
    OPENING_FEE,
    OPENING_FEE_MEMO,
    Account,
    Certificate,
    Proof,
    Slot,
    Transfer,
    Vote,
    assemble_certificate,
    compute_transfer_id,
    find_proof_error,
)
from .record import DISK_LOSSES, Payment, Record, SignedRead


class Claim(NamedTuple):
    """A proof of finality that some client obtained. `error` is None if it verifies."""

    source: str
    slot: Slot
    transfer_id: bytes
    proof: Proof
    error: str | None


def assemble_direct_certificates(record: Record) -> list[Certificate]:
    """Returns a certificate for each transfer whose direct votes, from any times, allow one."""
    votes: dict[Transfer, list[Vote]] = defaultdict(list)
    for transfer, _, vote in record.direct_votes:
        votes[transfer].append(vote)
    found = (assemble_certificate(record.network, *entry) for entry in votes.items())
    return [certificate for certificate in found if certificate]


class Evidence:
    def __init__(self, record: Record) -> None:
        self.record = record
        self.network = record.network
        self.claims: list[Claim] = []
        self.final_transfers: dict[Slot, Transfer] = {}
        """The first certified transfer of each slot."""
        sources: dict[str, Sequence[Certificate | None]] = {
            "gateway": [submission.certificate for submission in record.submissions],
            "indexer": list(record.indexed_certificates.values()),
            "expiry": [expiry.certificate for expiry in record.expiries],
            "direct votes": assemble_direct_certificates(record),
        }
        for source, certificates in sources.items():
            for transfer, proof in filter(None, certificates):
                if self.add_claim(source, transfer.slot, self.get_id(transfer), proof):
                    self.final_transfers.setdefault(transfer.slot, transfer)
        for call in record.wallet_calls:
            for receipt in call.receipts:
                source = f"wallet {call.wallet}"
                self.add_claim(source, receipt.slot, receipt.transfer_id, receipt.proof)
        self.valid_claims = [claim for claim in self.claims if claim.error is None]

    def get_id(self, transfer: Transfer) -> bytes:
        return compute_transfer_id(self.network, transfer)

    def add_claim(self, source: str, slot: Slot, transfer_id: bytes, proof: Proof) -> bool:
        error = find_proof_error(self.network, transfer_id, proof)
        self.claims.append(Claim(source, slot, transfer_id, proof, error))
        return error is None

    def list_payments(self) -> Iterator[Payment]:
        for slot, transfer in self.final_transfers.items():
            for index, output in enumerate(transfer.outputs):
                yield Payment(slot, self.get_id(transfer), index, output)

    def get_permitted_fee(self, transfer: Transfer) -> int:
        """Returns the last output's amount if it is a fee for new recipients, or else 0.

        A recipient is new unless the funding or an earlier transfer of the sender has paid it, or
        every honest validator had shown its account before the sender's first call for it.
        """
        if not transfer.outputs:
            return 0
        *payments, (recipient, amount, memo) = transfer.outputs
        if (recipient, memo) != (self.record.treasury, OPENING_FEE_MEMO):
            return 0
        earlier_outputs = [out for call in self.record.wallet_calls[:1] for out in call.outputs]
        for sequence in range(transfer.slot.sequence):
            if earlier := self.final_transfers.get(Slot(transfer.slot.sender, sequence)):
                earlier_outputs += earlier.outputs
        opened = {self.record.treasury, *(output.recipient for output in earlier_outputs)}
        new_count = sum(
            not self.was_opened_before_calls(transfer.slot.sender, recipient)
            for recipient in {payment.recipient for payment in payments} - opened
        )
        return amount if amount in range(0, OPENING_FEE * new_count + 1, OPENING_FEE) else 0

    @functools.cached_property
    def opening_times(self) -> dict[tuple[int, bytes], float]:
        """When each honest validator has first shown each account with a credit."""
        reads = sorted(self.list_honest_reads(), key=lambda read: read.end, reverse=True)
        return {
            (read.validator, address): read.end
            for read in reads
            for address, account in read.accounts.items()
            if account.credit_count
        }

    def was_opened_before_calls(self, sender: bytes, recipient: bytes) -> bool:
        starts = [
            call.start
            for call in self.record.wallet_calls
            if call.sender == sender and any(out.recipient == recipient for out in call.outputs)
        ]
        honest = set(self.network.validators) - self.record.byzantine_validators
        times = (self.opening_times.get((index, recipient), math.inf) for index in honest)
        return max(times) < min(starts, default=0)

    def list_honest_reads(self) -> list[SignedRead]:
        reads = self.record.direct_reads + self.record.gateway_reads
        return [read for read in reads if read.validator not in self.record.byzantine_validators]

    def list_complete_reads(self) -> list[SignedRead]:
        """Returns the reads of all accounts by validators that were not lying.

        A withheld account has the state that follows from the certificates below the sequences.
        """
        ledger, reads = ReferenceLedger(self), []
        for read in self.list_honest_reads():
            if self.record.treasury in read.accounts:
                if slots := read.list_withheld_slots():
                    ledger.seek_sequences(read.accounts)
                states = {slot.sender: ledger.get_account(slot.sender) for slot in slots}
                reads.append(read._replace(accounts=read.accounts | states))
        return reads + self.record.final_reads

    def list_checkpoints(self) -> list[tuple[CheckpointCertificate, Rows]]:
        exported = self.record.exported_checkpoints
        return sorted(exported, key=lambda entry: entry[0].checkpoint.transfer_count)

    def may_be_pruned(self, slot: Slot, time: float) -> bool:
        """Returns whether two checkpoints from before `time` exceed all that lack `slot`."""
        lacking_counts = [
            checkpoint.transfer_count
            for (checkpoint, _), rows in self.record.exported_checkpoints
            if rows.get(slot.sender, Account()).next_sequence <= slot.sequence
        ]
        lacking_count, time_s = max(lacking_counts, default=0), time + self.record.unix_offset_s
        roots = {
            checkpoint.root
            for checkpoint, _ in self.record.checkpoints
            if checkpoint.transfer_count > lacking_count and checkpoint.time_s < time_s
        }
        return len(roots) >= 2

    def list_fault_times(self, process: str, *kinds: str) -> list[float]:
        faults = (fault for entry in self.record.rounds for fault in entry.faults)
        return [fault.start for fault in faults if fault.process == process and fault.kind in kinds]

    def list_disk_losses(self, process: str) -> list[float]:
        return self.list_fault_times(process, *DISK_LOSSES, "replace_holder")


class ReferenceLedger:
    """The accounts after a prefix of each sender's certified transfers.

    Credits commute, so the next sequences of all accounts determine every balance.
    """

    def __init__(self, evidence: Evidence) -> None:
        self.transfers = evidence.final_transfers
        self.balances = defaultdict(int, {evidence.record.treasury: evidence.network.supply})
        self.sequences: dict[bytes, int] = defaultdict(int)
        self.credit_counts: dict[bytes, int] = defaultdict(int)

    def seek_sequences(self, accounts: Mapping[bytes, Account]) -> None:
        """Applies or reverts transfers up to the sequences of `accounts`, or a missing one."""
        for sender, account in accounts.items():
            while (current := self.sequences[sender]) != account.next_sequence:
                sign = 1 if current < account.next_sequence else -1
                transfer = self.transfers.get(Slot(sender, min(current, current + sign)))
                if transfer is None:
                    break
                self.sequences[sender] += sign
                for recipient, amount, _ in transfer.outputs:
                    self.balances[sender] -= sign * amount
                    self.balances[recipient] += sign * amount
                    self.credit_counts[recipient] += sign

    def get_account(self, address: bytes) -> Account:
        return Account(self.balances[address], self.sequences[address], self.credit_counts[address])
