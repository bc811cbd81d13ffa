"""Counts what a run exercised. A count of zero fails the run, because some check was vacuous."""

import itertools
from collections import Counter

from .protocol import CONFIRMATION_FLAG, OPENING_FEE_MEMO
from .record import ApplyResult, Intent, Record

WALLET_NAMES = ("gateway", "direct", "payroll", "python", "typescript")
INTERFACES = ("validator", "gateway stream", "gateway HTTP")


def count_pruning_coverage(record: Record) -> dict[str, int]:
    return {
        "checkpoints": len({checkpoint for checkpoint, _ in record.checkpoints}),
        "exported checkpoints": len({entry.checkpoint for entry, _ in record.exported_checkpoints}),
        "pruned markers": sum(entry.is_pruned for entry in record.retentions),
        "unexported markers": sum(not entry.is_exported for entry in record.retentions),
        "state syncs": record.state_sync_count,
        "locks challenged after a state sync": record.challenged_lock_count,
        "replays of pruned records": len(record.record_replays),
        "repaired files": sum(entry.outcome == "repaired" for entry in record.bit_flips),
    }


def count_service_coverage(record: Record) -> dict[str, int]:
    outcomes = Counter(call.outcome for call in record.wallet_calls if call.wallet == "service")
    indexers = [event.indexer for event in record.stream_events if event.reader == "two indexers"]
    return {
        "replies of the service": len(record.service_replies),
        "final payments of the service": outcomes["final"],
        "refused payments of the service": outcomes["insufficient_funds"],
        "cancelled or expired payments of the service": outcomes["cancelled"] + outcomes["expired"],
        "balances of the service": len(record.service_balances),
        "changes of a stream's indexer": sum(a != b for a, b in itertools.pairwise(indexers)),
        "webhook requests": len(record.webhook_requests),
    }


def count_coverage(record: Record) -> dict[str, int]:
    final = {entry.transfer for entry in record.submissions if entry.result == "final"}
    voted = Counter(record.signings[entry.transfer].intent for entry in record.direct_votes)
    results = Counter(entry.result for entry in record.submissions)
    statuses = Counter(entry.status for entry in record.handovers)
    resolutions = Counter(entry.is_resolved for entry in record.prefix_lookups)
    apply_results = Counter(entry.result for entry in record.direct_payments)
    outcomes = Counter(call.outcome for call in record.wallet_calls)
    paid = Counter(call.wallet for call in record.wallet_calls if call.outcome == "final")
    attempts = Counter(
        (entry.interface, entry.is_authorized, entry.is_served) for entry in record.access_attempts
    )
    decisions = list(filter(None, (expiry.certificate for expiry in record.expiries)))
    return {
        "fault rounds": len(record.rounds),
        "final transfers": len(final),
        "conflicting transfers": sum(s.intent == Intent.CONFLICT for s in record.signings.values()),
        "votes on conflicts": voted[Intent.CONFLICT],
        "votes on overdrafts": voted[Intent.OVERDRAFT],
        "votes on abandoned transfers": voted[Intent.ABANDONED],
        "cancellations": sum(not transfer.outputs for transfer, _ in decisions),
        "confirmations": sum(proof.leaf_count >= CONFIRMATION_FLAG for _, proof in decisions),
        "votes by later keys": sum(entry.vote.key_version > 0 for entry in record.direct_votes),
        "votes on frozen transfers": voted[Intent.FROZEN],
        "frozen results": results["refused/frozen"],
        "votes on prefixed batches": resolutions[True],
        "unresolved prefixes": resolutions[False],
        "applied payment certificates": apply_results[ApplyResult.APPLIED],
        "invalid payment certificates": apply_results[ApplyResult.INVALID],
        "superseded results": results["superseded"],
        "unknown outcomes": results["pending/outcome_unknown"],
        "invalid results": results["invalid"],
        "refused certificates": statuses[422],
        "validator sockets": len(record.validator_sockets),
        "direct reads": len(record.direct_reads),
        "withheld accounts": sum(len(read.list_withheld_slots()) for read in record.direct_reads),
        "signed replies from gateways": len(record.gateway_reads),
        "quorum reads": len(record.quorum_reads),
        "feed payments": len(record.final_feed),
        "streamed payments": sum(len(event.payments) for event in record.stream_events),
        "history entries": sum(map(len, record.histories.values())),
        "dates from a new indexer": sum(d.indexer == "indexer-1" for d in record.statement_dates),
        **{
            f"{name} refusals of an unauthorized client": attempts[name, False, False]
            for name in INTERFACES
        },
        **{f"{name} replies to an owner": attempts[name, True, True] for name in INTERFACES},
        "wallet refusals": outcomes["insufficient_funds"] + outcomes["key_conflict"],
        "outdated wallet copies": outcomes["needs_restore"],
        "restores without a repeat": record.complete_first_restore_count,
        "opening fees": sum(
            any(output.memo == OPENING_FEE_MEMO for output in transfer.outputs[-1:])
            for transfer, _ in filter(None, record.indexed_certificates.values())
        ),
        "wallet kills": outcomes["killed"],
        **{f"final calls of wallet {name}": paid[name] for name in WALLET_NAMES},
        **(count_service_coverage(record) if record.cancelling_senders else {}),
        **(count_pruning_coverage(record) if record.has_pruning else {}),
    }
