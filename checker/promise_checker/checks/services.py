"""Promises of the wallet service, the streams and the webhooks.

The service's outcomes and certificates are also wallet calls, which `clients.py` checks.
"""

from collections import defaultdict
from collections.abc import Iterator

from ..evidence import Evidence
from ..protocol import Slot, find_proof_error
from ..record import UNFINISHED_STATUSES, Payment, ServiceReply

STREAM_ERRORS = ("overloaded", "rate_limited")


def check_service_statuses_are_permanent(evidence: Evidence) -> Iterator[str]:
    """The service forgets no payment that it has returned, and changes no outcome."""
    replies: dict[tuple[bytes, str], list[ServiceReply]] = defaultdict(list)
    for reply in evidence.record.service_replies:
        replies[reply.sender, reply.key].append(reply)
    for entries in replies.values():
        stored = [reply for reply in entries if reply.output]
        outcomes = [reply for reply in stored if reply.status not in UNFINISHED_STATUSES]
        if len({(reply.status, reply.position) for reply in outcomes}) > 1:
            yield f"{entries[0].key} has the outcomes {[reply.status for reply in outcomes]}"
        for reply in entries:
            earlier = {"unknown_payment": stored, "pending": outcomes}.get(reply.status, [])
            if any(other.end < reply.start for other in earlier):
                yield f"{reply.key} is {reply.status} again at {reply.end:.3f}"


def check_service_replies_are_true(evidence: Evidence) -> Iterator[str]:
    """A reply shows the requested payment, and a final one its certified output."""
    payments = set(evidence.list_payments())
    outputs = {(call.sender, call.key): call.outputs for call in evidence.record.wallet_calls}
    for sender, key, _, end, status, output, position in evidence.record.service_replies:
        if output is None:
            if status not in (*UNFINISHED_STATUSES, "unknown_payment"):
                yield f"{key} at {end:.3f} has the error {status}"
        elif outputs.get((sender, key)) != (output,):
            yield f"{key} at {end:.3f} shows {output}, which nobody requested"
        elif position and Payment(Slot(sender, position[0]), *position[1:], output) not in payments:
            yield f"{key} at {end:.3f} is final at {position}, which no certificate shows"


def check_service_balances_are_bounded(evidence: Evidence) -> Iterator[str]:
    """A balance includes each payment that was final before, and none that is requested later.

    The accounts of the service receive no payment after their funding.
    """
    record = evidence.record
    funds = {output.recipient: output.amount for output in record.wallet_calls[0].outputs}
    replies: dict[bytes, list[ServiceReply]] = defaultdict(list)
    for reply in record.service_replies:
        replies[reply.sender].append(reply)
    for sender, start, end, balance, next_sequence in record.service_balances:
        paid = {reply.key: reply.output for reply in replies[sender] if reply.position}
        final = [reply for reply in replies[sender] if reply.position and reply.end < start]
        requested_keys = {reply.key for reply in replies[sender] if reply.start < end}
        fees = sum(
            evidence.get_permitted_fee(transfer)
            for slot, transfer in evidence.final_transfers.items()
            if slot.sender == sender and slot.sequence < next_sequence
        )
        minimum, maximum = (
            funds[sender] - fees - sum(output.amount for key in keys if (output := paid.get(key)))
            for keys in (requested_keys, {reply.key for reply in final})
        )
        min_sequence = max((reply.position[0] + 1 for reply in final if reply.position), default=0)
        if not (minimum <= balance <= maximum and next_sequence >= min_sequence):
            yield (
                f"{sender.hex()} at {end:.3f} has {balance} at sequence {next_sequence}, "
                f"expected {minimum} to {maximum} at sequence {min_sequence} or later"
            )


def check_streams_miss_nothing(evidence: Evidence) -> Iterator[str]:
    """A stream has only final payments, in the end has all, and every indexer takes its cursor."""
    for reader, addresses in evidence.record.stream_addresses.items():
        events = [event for event in evidence.record.stream_events if event.reader == reader]
        delivered = {payment for event in events for payment in event.payments}
        expected = {p for p in evidence.list_payments() if p.output.recipient in addresses}
        for payment in delivered ^ expected:
            defect = "lacks" if payment in expected else "has a false"
            yield f"stream {reader} {defect} output {payment.output_index} of {payment.slot}"
        for event in events:
            if event.error not in (None, *STREAM_ERRORS):
                yield f"{event.indexer} at {event.end:.3f} refused stream {reader}: {event.error}"


def check_streams_continue_exactly(evidence: Evidence) -> Iterator[str]:
    """A stream repeats no payment while its reader stays at one indexer that loses no data."""
    for reader in evidence.record.stream_addresses:
        delivered: set[Payment] = set()
        events = [e for e in evidence.record.stream_events if e.reader == reader and not e.error]
        for index, event in enumerate(events):
            previous = events[max(index - 1, 0)]
            losses = evidence.list_disk_losses(event.indexer)
            has_loss = any(previous.start < time < event.end for time in losses)
            if event.start != previous.start and (event.indexer != previous.indexer or has_loss):
                delivered.clear()
            for payment in event.payments:
                if payment in delivered:
                    yield f"{event.indexer} at {event.end:.3f} repeats {payment.slot} to {reader}"
                delivered.add(payment)


def check_webhooks_deliver_at_least_once(evidence: Evidence) -> Iterator[str]:
    """Each payment is posted until it is accepted, signed, with one id and its certificate."""
    record = evidence.record
    expected = {
        p for p in evidence.list_payments() if p.output.recipient == record.webhook_recipient
    }
    for message_id, payment, receipt, is_signed, _ in record.webhook_requests:
        is_proven = Payment(*receipt[:4]) == payment and not find_proof_error(
            evidence.network, receipt.transfer_id, receipt.proof
        )
        has_id = message_id == f"{payment.transfer_id.hex()}_{payment.output_index}"
        if not (payment in expected and is_signed and is_proven and has_id):
            yield f"webhook {message_id} has a false payment, signature, certificate or id"
    for payment in expected - {r.payment for r in record.webhook_requests if r.is_accepted}:
        yield f"no webhook has delivered output {payment.output_index} of {payment.slot}"
