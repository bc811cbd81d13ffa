"""Promises about the accounts that validators and gateways report."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from ..encoding import Domain, compute_hash
from ..evidence import Evidence, ReferenceLedger
from ..protocol import Slot, encode_accounts, encode_read_request, is_signed
from ..record import Intent, SignedRead


def check_read_signatures_verify(evidence: Evidence) -> Iterator[str]:
    """An honest validator signs the accounts that it reports, with the client's nonce."""
    for read in evidence.list_honest_reads():
        request = encode_read_request(read.nonce, list(read.accounts))
        domain = Domain.PARTIAL_READ_REQUEST if read.is_partial else Domain.READ_REQUEST
        context = compute_hash(domain, request)
        reply = bytes([read.validator]) + encode_accounts(read.accounts.values()) + read.signature
        if not any(
            is_signed(evidence.network, Domain.READ_REPLY, context, reply, version)
            for version in evidence.network.get_seat_keys(read.validator)
        ):
            yield f"validator {read.validator} at {read.end:.3f}: the signature is invalid"


def check_debits_have_certificates(evidence: Evidence) -> Iterator[str]:
    """Every sequence below one that an honest validator reports has a certificate."""
    highest: dict[bytes, int] = defaultdict(int)
    for read in evidence.list_honest_reads() + evidence.record.final_reads:
        for address, account in read.accounts.items():
            highest[address] = max(highest[address], account.next_sequence)
    for address, next_sequence in highest.items():
        slots = (Slot(address, sequence) for sequence in range(next_sequence))
        if missing := next((slot for slot in slots if slot not in evidence.final_transfers), None):
            yield f"a validator is at sequence {next_sequence}, but {missing} has no certificate"


def check_reads_reflect_certificates(evidence: Evidence) -> Iterator[str]:
    """A validator's accounts are exactly the result of the certificates below its sequences."""
    ledger = ReferenceLedger(evidence)
    for read in evidence.list_complete_reads():
        ledger.seek_sequences(read.accounts)
        for address, account in read.accounts.items():
            if account != (expected := ledger.get_account(address)):
                yield (
                    f"validator {read.validator} at {read.end:.3f} reports {account} "
                    f"for {address.hex()}, expected {expected}"
                )


def check_money_is_conserved(evidence: Evidence) -> Iterator[str]:
    """In every read, an honest validator's balances add up to the genesis supply."""
    for read in evidence.list_complete_reads():
        total = sum(account.balance for account in read.accounts.values())
        if total != evidence.network.supply:
            yield f"validator {read.validator} at {read.end:.3f} holds {total} in total"


def check_validators_converge(evidence: Evidence) -> Iterator[str]:
    """In the end all validators report identical accounts, and `quorumpay audit` passes."""
    for first, second in itertools.pairwise(evidence.record.final_reads):
        if first.accounts != second.accounts:
            yield f"validators {first.validator} and {second.validator} differ"
    if evidence.record.audit_verdict != "passed":
        yield f"the audit's verdict is {evidence.record.audit_verdict}"


def find_regressions(reads: Iterable[SignedRead]) -> Iterator[str]:
    """Compares each read with those that had ended when it started.

    A withheld account may lack its last transfer, which the recovery has restored as a lock.
    """
    by_start = sorted(reads, key=lambda read: read.start)
    unfinished = sorted(by_start, key=lambda read: read.end, reverse=True)
    highest: dict[bytes, int] = defaultdict(int)
    for read in by_start:
        while unfinished and unfinished[-1].end < read.start:
            for address, account in unfinished.pop().accounts.items():
                highest[address] = max(highest[address], account.next_sequence)
        for address, account in read.accounts.items():
            if account.next_sequence + account.is_withheld() < highest[address]:
                yield (
                    f"validator {read.validator} at {read.end:.3f} reports sequence "
                    f"{account.next_sequence} for {address.hex()} after {highest[address]}"
                )


def check_sequences_never_decrease(evidence: Evidence) -> Iterator[str]:
    """An honest validator never reports a lower sequence, even after a crash or a disk loss."""
    honest_reads = evidence.list_honest_reads()
    for validator in evidence.network.validators:
        yield from find_regressions(read for read in honest_reads if read.validator == validator)


def find_lock_times(evidence: Evidence) -> Callable[[Slot], float]:
    """Returns a function that gives the first time at which a validator can have locked a slot."""
    record = evidence.record
    times: dict[Slot, float] = {}
    for transfer, (intent, time) in record.signings.items():
        if intent not in (Intent.OVERDRAFT, Intent.FORGERY):
            times[transfer.slot] = min(time, times.get(transfer.slot, time))
    # A wallet's slots are unknown, so each counts from the first request to that wallet.
    requests = [(call.start, call.sender) for call in record.wallet_calls]
    requests += [(reply.start, reply.sender) for reply in record.service_replies]
    wallet_times = {sender: time for time, sender in sorted(requests, reverse=True)}
    return lambda slot: times.get(slot, wallet_times.get(slot.sender, math.inf))


def check_withholding_follows_recovery(evidence: Evidence) -> Iterator[str]:
    """An honest validator withholds only a slot from before its recovery, until it applies that."""
    get_lock_time = find_lock_times(evidence)
    all_reads = sorted(evidence.list_honest_reads(), key=lambda read: read.start)
    for validator in evidence.network.validators:
        losses = evidence.list_disk_losses(f"validator-{validator}")
        reads = [read for read in all_reads if read.validator == validator]
        # For each disk loss and account, the reads after that loss that have ended first.
        first_reads: dict[tuple[float, bytes], SignedRead] = {}
        first_shown_times: dict[tuple[float, bytes], float] = {}
        recovery_ends: dict[float, float] = {}
        for read in sorted(reads, key=lambda read: read.end, reverse=True):
            loss = max((time for time in losses if time < read.start), default=-math.inf)
            recovery_ends[loss] = read.end
            first_reads.update(dict.fromkeys(((loss, key) for key in read.accounts), read))
            shown = (key for key, state in read.accounts.items() if not state.is_withheld())
            first_shown_times.update(dict.fromkeys(((loss, key) for key in shown), read.end))
        for read in reads:
            loss = max((time for time in losses if time < read.end), default=-math.inf)
            for slot in read.list_withheld_slots():
                first = first_reads.get((loss, slot.sender), read)
                is_inherited = get_lock_time(slot) < recovery_ends.get(loss, math.inf) and (
                    first.end >= read.start
                    or first.accounts[slot.sender] == read.accounts[slot.sender]
                )
                was_shown = first_shown_times.get((loss, slot.sender), math.inf) < read.start
                if loss not in losses or not is_inherited or was_shown:
                    yield f"validator {validator} at {read.end:.3f} withholds {slot}"


def check_quorum_reads_are_bounded(evidence: Evidence) -> Iterator[str]:
    """A gateway's read reaches `min_sequence`, and shows only transfers that had been sent."""
    record = evidence.record
    # A wallet's signing time is unknown, so its transfer counts from the first call for it.
    call_times = {
        output: call.start for call in reversed(record.wallet_calls) for output in call.outputs
    }
    credits: dict[bytes, list[tuple[float, int]]] = defaultdict(list)
    debit_times: dict[bytes, list[float]] = defaultdict(list)
    for slot, transfer in evidence.final_transfers.items():
        signing = record.signings.get(transfer)
        time = signing.time if signing else 0.0
        if not signing and transfer.outputs:
            time = call_times.get(transfer.outputs[0], 0.0)
        bisect.insort(debit_times[slot.sender], time)
        for recipient, amount, _ in transfer.outputs:
            credits[recipient].append((time, amount))
    for address, min_sequence, end, account in record.quorum_reads:
        amounts = [amount for time, amount in credits[address] if time < end]
        max_sequence = bisect.bisect(debit_times[address], end)
        slots = (Slot(address, sequence) for sequence in range(min_sequence))
        transfers = filter(None, map(evidence.final_transfers.get, slots))
        max_balance = sum(amounts) - sum(o.amount for entry in transfers for o in entry.outputs)
        if not (
            min_sequence <= account.next_sequence <= max_sequence
            and account.credit_count <= len(amounts)
            and account.balance <= max_balance
        ):
            yield (
                f"{address.hex()} at {end:.3f} is {account}, expected a sequence of {min_sequence} "
                f"to {max_sequence}, at most {len(amounts)} credits and at most {max_balance}"
            )


def check_unauthorized_clients_get_no_private_data(evidence: Evidence) -> Iterator[str]:
    """Transfers, archives, lock lists and account lists need a delegation or the slot's proof."""
    for attempt in evidence.record.access_attempts:
        if attempt.is_served and not attempt.is_authorized:
            yield f"the {attempt.interface} interface served {attempt.request}"
