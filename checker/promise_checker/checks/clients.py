"""Promises of the gateway's results, the wallets and the indexer."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from statistics import median_high, median_low

from ..evidence import Evidence
from ..protocol import Output, Slot
from ..record import Intent, Payment, StatementDate, Submission

STATUSES = {
    "final": 200,
    "superseded": 409,
    "invalid": 422,
    "refused/insufficient_funds": 409,
    "refused/equivocation": 409,
    "pending/no_quorum": 504,
    "refused/frozen": 409,
    "pending/sequence_gap": 409,
    "pending/outcome_unknown": 409,
    "overloaded": 429,
    "no_response": None,
}


def is_result_true(evidence: Evidence, submission: Submission) -> bool:
    transfer, certificate = submission.transfer, submission.certificate
    intent = evidence.record.signings[transfer].intent
    match submission.result:
        case "final":
            return certificate is not None and certificate.transfer == transfer
        case "superseded":
            other = certificate.transfer if certificate else transfer
            return other != transfer and other.slot == transfer.slot
        case "invalid":
            return intent == Intent.FORGERY
        case "refused/insufficient_funds":
            return intent in (Intent.OVERDRAFT, Intent.FORWARDED)
        case "refused/equivocation":
            return intent in (Intent.CONFLICT, Intent.OVERDRAFT)
        case "refused/frozen":
            return intent == Intent.FROZEN
        case "pending/outcome_unknown":
            later_slot = Slot(transfer.slot.sender, transfer.slot.sequence + 1)
            later = evidence.final_transfers.get(later_slot)
            signing = evidence.record.signings.get(later) if later else None
            has_later = signing is not None and signing.time < submission.end
            is_final = transfer.slot in evidence.final_transfers
            is_pruned = is_final and evidence.may_be_pruned(transfer.slot, submission.end)
            lacking_count = len(evidence.network.validators) - submission.certificate_server_count
            return has_later or (is_pruned and lacking_count >= evidence.network.quorum)
        case _:
            return True


def check_results_are_true(evidence: Evidence) -> Iterator[str]:
    """A result is documented, has its HTTP status, and states what is true of the transfer."""
    for entry in evidence.record.submissions:
        is_documented = entry.result in STATUSES and entry.status in (None, STATUSES[entry.result])
        if not (is_documented and is_result_true(evidence, entry)):
            intent = evidence.record.signings[entry.transfer].intent
            yield (
                f"{intent} transfer in {entry.transfer.slot} at {entry.end:.3f}: "
                f"{entry.result} with status {entry.status}"
            )


def check_wallets_pay_exactly_once(evidence: Evidence) -> Iterator[str]:
    """A payment is in one certified output despite kills and repeats, and a refused one in none."""
    counts = Counter((payment.slot.sender, payment.output) for payment in evidence.list_payments())
    for call in evidence.record.wallet_calls:
        expected_count = int(call.expected_outcome == "final")
        for output in call.outputs:
            if (count := counts[call.sender, output]) != expected_count:
                yield f"{call.key} paid {output.memo!r} {count} times, expected {expected_count}"


def check_wallet_receipts_match(evidence: Evidence) -> Iterator[str]:
    """A receipt proves exactly the requested payment, and a repeat returns the same one."""
    identities: dict[Output, set[tuple[bytes, int]]] = defaultdict(set)
    for call in evidence.record.wallet_calls:
        proven = sorted((receipt.slot.sender, receipt.output) for receipt in call.receipts)
        requested = sorted((call.sender, output) for output in call.outputs)
        if call.outcome == "final" and proven != requested:
            yield f"the receipts of {call.key} prove {proven}, expected {requested}"
        for receipt in call.receipts:
            identities[receipt.output].add((receipt.transfer_id, receipt.output_index))
    for output, found in identities.items():
        if len(found) > 1:
            yield f"the payment {output.memo!r} has {len(found)} different receipts"


def check_wallet_outcomes_are_right(evidence: Evidence) -> Iterator[str]:
    """A wallet outlasts faults, and refuses only overdrafts, reused keys and an outdated store."""
    for call in evidence.record.wallet_calls:
        if call.outcome not in (call.expected_outcome, "killed"):
            yield (
                f"{call.key} at {call.end:.3f}: {call.outcome} ({call.message}), "
                f"expected {call.expected_outcome}"
            )


def check_feed_delivers_exactly_once(evidence: Evidence) -> Iterator[str]:
    """A feed has only final payments, each once, counts them, and in the end has all."""
    merchant = evidence.record.merchant
    expected = {entry for entry in evidence.list_payments() if entry.output.recipient == merchant}
    delivered: set[Payment] = set()
    for page in evidence.record.feed_pages:
        if page.is_cursor_refused:
            delivered.clear()
        for payment in page.payments:
            if payment in delivered or payment not in expected:
                yield f"output {payment.output_index} of {payment.slot} is repeated or not final"
            delivered.add(payment)
        if page.credit_count != len(delivered):
            yield f"credit_count is {page.credit_count} after {len(delivered)} payments"
    for payment in expected - delivered:
        yield f"the feed lacks output {payment.output_index} of {payment.slot}"


def check_feed_cursors_stay_valid(evidence: Evidence) -> Iterator[str]:
    """A feed grows only at its end, and refuses a cursor only after the indexer's data is lost."""
    losses = evidence.list_disk_losses("indexer-0")
    delivered: list[Payment] = []
    previous_refusal = 0.0
    for page in evidence.record.feed_pages:
        if page.is_cursor_refused:
            if not any(previous_refusal < time < page.end for time in losses):
                yield f"a cursor was refused at {page.end:.3f} without a loss of data"
            delivered, previous_refusal = [], page.end
        delivered += page.payments
    if delivered != evidence.record.final_feed:
        yield (
            f"the {len(delivered)} payments that cursors delivered differ from "
            f"the {len(evidence.record.final_feed)} of the feed read from its start"
        )


def check_indexer_has_all_history(evidence: Evidence) -> Iterator[str]:
    """The indexer serves each final slot's certificate, and each account's debits and credits."""
    for slot, certificate in evidence.record.indexed_certificates.items():
        if certificate is None or certificate.transfer.slot != slot:
            yield f"the indexer does not serve the certificate of {slot}"
    payments = list(evidence.list_payments())
    for address, history in evidence.record.histories.items():
        expected = [("debit", entry) for entry in payments if entry.slot.sender == address]
        expected += [("credit", entry) for entry in payments if entry.output.recipient == address]
        if sorted(history) != sorted(expected):
            yield f"{address.hex()} has a wrong history: {len(history)} of {len(expected)} entries"
    for read in evidence.record.final_reads[:1]:
        for address, counts in evidence.record.indexed_counts.items():
            if counts != (expected_counts := read.accounts[address][1:]):
                yield f"a new indexer counts {counts} for {address.hex()}, not {expected_counts}"


def check_dates_are_vote_medians(evidence: Evidence) -> Iterator[str]:
    """A transfer's date is a median timestamp of the accepting votes that its indexer holds."""
    for indexer, slot, date_ms, proof in evidence.record.statement_dates:
        times = [vote.timestamp_ms for vote in proof.votes if proof.leaf_index not in vote.refused]
        if not median_low(times) <= date_ms <= median_high(times):
            yield f"{indexer} dates {slot} at {date_ms}, but its votes have {sorted(times)}"


def check_indexers_agree_on_dates(evidence: Evidence) -> Iterator[str]:
    """All indexers date each transfer, and differ only if they hold different certificates."""
    dates: dict[Slot, list[StatementDate]] = defaultdict(list)
    for entry in evidence.record.statement_dates:
        dates[entry.slot].append(entry)
    indexers = {entry.indexer for entry in evidence.record.statement_dates}
    for slot, entries in dates.items():
        found = {entry.indexer: entry.date_ms for entry in entries}
        proof_count = len({entry.proof for entry in entries})
        if found.keys() != indexers or len(set(found.values())) > proof_count:
            yield f"{slot} has {proof_count} certificate(s) and the dates {found}"
