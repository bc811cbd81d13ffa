"""Promises about votes, certificates and progress."""

from collections import defaultdict
from collections.abc import Iterator

from ..encoding import Domain
from ..evidence import Evidence
from ..protocol import (
    Proof,
    Slot,
    Transfer,
    compute_batch_id,
    find_proof_error,
    is_signed,
)
from ..record import ApplyResult, Intent


def check_certificates_verify(evidence: Evidence) -> Iterator[str]:
    """Every certificate from a gateway, a wallet or the indexer has a valid quorum."""
    for claim in evidence.claims:
        if claim.error:
            yield f"{claim.source}, {claim.slot}: {claim.error}"


def check_one_certificate_per_slot(evidence: Evidence) -> Iterator[str]:
    """No slot has certificates of two transfers, counting those that any votes add up to."""
    sources: dict[Slot, dict[str, str]] = defaultdict(dict)
    for claim in evidence.valid_claims:
        sources[claim.slot][claim.transfer_id.hex()] = claim.source
    for slot, transfers in sources.items():
        if len(transfers) > 1:
            yield f"{slot} has certificates of {transfers}"


def check_one_vote_per_slot(evidence: Evidence) -> Iterator[str]:
    """An honest validator accepts one transfer per slot and incarnation, across restarts."""
    proofs = [(claim.slot, claim.transfer_id, claim.proof) for claim in evidence.valid_claims]
    for transfer, _, vote in evidence.record.direct_votes:
        proofs.append((transfer.slot, evidence.get_id(transfer), Proof(1, 0, (), (vote,))))
    accepted: dict[tuple[int, int, Slot], set[str]] = defaultdict(set)
    for slot, transfer_id, proof in proofs:
        # A validator with a lock accepts the cancellation.
        if transfer_id == evidence.get_id(Transfer(slot, ())):
            continue
        for vote in proof.votes:
            if (
                vote.signer not in evidence.record.byzantine_validators
                and proof.leaf_index not in vote.refused
            ):
                accepted[vote.signer, vote.incarnation, slot].add(transfer_id.hex())
    for (signer, incarnation, slot), transfer_ids in accepted.items():
        if len(transfer_ids) > 1:
            yield f"validator {signer}, incarnation {incarnation}, {slot}: accepted {transfer_ids}"


def check_incarnation_follows_disk_loss(evidence: Evidence) -> Iterator[str]:
    """An honest validator's incarnation changes after a disk loss or a key change, not a crash.

    A new key on intact disks starts at the number 0, because it needs no recovery.
    """
    incarnations: dict[int, set[int]] = {index: {0} for index in evidence.network.validators}
    for _, _, vote in evidence.record.direct_votes:
        incarnations[vote.signer].add(vote.incarnation)
    for signer, seen in incarnations.items():
        name = f"validator-{signer}"
        loss_count = len(evidence.list_disk_losses(name))
        rotation_count = len(evidence.list_fault_times(name, "rotate_key"))
        recovery_count = sum(incarnation % (1 << 32) > 0 for incarnation in seen)
        is_expected = (recovery_count, len(seen)) == (loss_count, 1 + loss_count + rotation_count)
        if signer not in evidence.record.byzantine_validators and not is_expected:
            yield (
                f"validator {signer} voted as {seen} "
                f"with {loss_count} disk losses and {rotation_count} key rotations"
            )


def check_honest_votes_are_valid(evidence: Evidence) -> Iterator[str]:
    """An honest validator's vote verifies, and accepts no overdraft and no forgery."""
    for transfer, _, vote in evidence.record.direct_votes:
        if vote.signer in evidence.record.byzantine_validators:
            continue
        batch_id = compute_batch_id(evidence.get_id(transfer), Proof(1, 0, (), ()))
        if not is_signed(evidence.network, Domain.VOTE, batch_id, vote.encoding, vote.key_version):
            yield f"validator {vote.signer}, {transfer.slot}: the signature is invalid"
        intent = evidence.record.signings[transfer].intent
        if intent in (Intent.OVERDRAFT, Intent.FORGERY) and not vote.refused:
            yield f"validator {vote.signer} accepted the {intent} in {transfer.slot}"


def check_no_overdraft_settles(evidence: Evidence) -> Iterator[str]:
    """The certified transfers never take more from an account than they give it."""
    balances = defaultdict(int, {evidence.record.treasury: evidence.network.supply})
    for payment in evidence.list_payments():
        balances[payment.slot.sender] -= payment.output.amount
        balances[payment.output.recipient] += payment.output.amount
    for address, balance in balances.items():
        if balance < 0:
            yield f"the certificates leave {address.hex()} with {balance}"


def check_only_authorized_transfers_settle(evidence: Evidence) -> Iterator[str]:
    """A certified transfer is one that its owner signed, or holds payments asked of its wallet."""
    calls = [call for call in evidence.record.wallet_calls if call.expected_outcome == "final"]
    requested = {(call.sender, output) for call in calls for output in call.outputs}
    for slot, transfer in evidence.final_transfers.items():
        payments = transfer.outputs[: -1 if evidence.get_permitted_fee(transfer) else None]
        if signing := evidence.record.signings.get(transfer):
            if signing.intent == Intent.FORGERY:
                yield f"a forgery is final in {slot}"
        elif any((slot.sender, output) not in requested for output in payments):
            yield f"nobody requested the transfer that is final in {slot}"


def check_expiries_end_as_decided(evidence: Evidence) -> Iterator[str]:
    """An expired transfer's slot closes as its owner decided, and no other slot is cancelled."""
    cancelled = {entry.transfer.slot for entry in evidence.record.expiries if entry.is_cancelled}
    for transfer, is_cancelled, certificate in evidence.record.expiries:
        expected = Transfer(transfer.slot, ()) if is_cancelled else transfer
        if certificate is None or certificate.transfer != expected:
            yield f"{transfer.slot} has {certificate and certificate.transfer}, expected {expected}"
    fence_sequences = dict(evidence.record.upgrade_sequences)
    for slot, transfer in evidence.final_transfers.items():
        is_requested = slot in cancelled or slot.sender in evidence.record.cancelling_senders
        if transfer.outputs or is_requested:
            continue
        if slot.sequence < fence_sequences.pop(slot.sender, slot.sequence + 1):
            yield f"{slot} is cancelled without its owner"


def check_freezes_hold(evidence: Evidence) -> Iterator[str]:
    """From a frozen account's next slot on, only a transfer that the freeze has listed settles."""
    for slot, pending_ids, _ in evidence.record.freezes:
        for claim in evidence.valid_claims:
            is_pending = pending_ids is None or claim.transfer_id in pending_ids
            is_later = claim.slot.sender == slot.sender and claim.slot.sequence >= slot.sequence
            if is_later and not (claim.slot == slot and is_pending):
                yield f"{claim.source} certifies {claim.slot}, after the freeze at {slot}"


def check_forged_certificates_are_refused(evidence: Evidence) -> Iterator[str]:
    """A gateway acknowledges no invalid certificate, and calls no valid one invalid."""
    for (transfer, proof), status in evidence.record.handovers:
        error = find_proof_error(evidence.network, evidence.get_id(transfer), proof)
        if status not in ((400, 422, 429, None) if error else (204, 429, 504, None)):
            yield f"status {status} for a certificate of {transfer.slot} with the error {error}"


def check_forged_payments_are_refused(evidence: Evidence) -> Iterator[str]:
    """An honest validator calls the certificate of one output invalid if and only if it is."""
    for (transfer, proof), validator, result in evidence.record.direct_payments:
        error = find_proof_error(evidence.network, evidence.get_id(transfer), proof)
        is_correct = (result == ApplyResult.INVALID) == (error is not None)
        if validator not in evidence.record.byzantine_validators and not is_correct:
            yield f"validator {validator}, {transfer.slot}: {result.name} with the error {error}"


def check_certificates_are_applied_everywhere(evidence: Evidence) -> Iterator[str]:
    """In the end every validator has applied every certificate, even an abandoned one."""
    answered = {read.validator for read in evidence.record.final_reads}
    for validator in set(evidence.network.validators) - answered:
        yield f"validator {validator} did not answer the final read"
    slots = {claim.slot: claim.source for claim in evidence.valid_claims}
    for read in evidence.record.final_reads:
        for slot, source in slots.items():
            if read.accounts[slot.sender].next_sequence <= slot.sequence:
                yield f"validator {read.validator} has not applied {slot}, certified by {source}"


def check_honest_transfers_complete(evidence: Evidence) -> Iterator[str]:
    """An honest sender that resends its transfer gets a certificate, if pruned from an indexer."""
    final = {entry.transfer for entry in evidence.record.submissions if entry.result == "final"}
    for entry in evidence.record.submissions:
        found = evidence.record.indexed_certificates.get(entry.transfer.slot)
        is_unknown = entry.result == "pending/outcome_unknown"
        if found and is_unknown and evidence.may_be_pruned(entry.transfer.slot, entry.end):
            final.add(found.transfer)
    for transfer, signing in evidence.record.signings.items():
        if signing.intent in (Intent.FUNDED, Intent.FORWARDED) and transfer not in final:
            yield f"the {signing.intent} transfer in {transfer.slot} never became final"


def check_progress_with_f_faults(evidence: Evidence) -> Iterator[str]:
    """New transfers become final while up to f validators, and a gateway, are faulty."""
    record = evidence.record
    intervals = [
        (record.signings[entry.transfer].time, entry.end)
        for entry in record.submissions
        if entry.result == "final" and record.signings[entry.transfer].intent == Intent.FUNDED
    ]
    for index, entry in enumerate(record.rounds):
        is_live = any(entry.start < start and end < entry.end for start, end in intervals)
        if entry.has_quorum and not is_live:
            yield f"no transfer was signed and certified during round {index}: {entry.faults}"


def check_processes_recover(evidence: Evidence) -> Iterator[str]:
    """Every validator votes again after a fault, and no process exits unasked or uncleanly."""
    for index, entry in enumerate(evidence.record.rounds):
        if not entry.is_recovered:
            yield f"a validator did not vote after round {index}: {entry.faults}"
    yield from evidence.record.unexpected_exits


def check_standby_writes_nothing(evidence: Evidence) -> Iterator[str]:
    """A validator with a misspelled directory changes no file while no quorum is active."""
    for path in evidence.record.standby_writes:
        yield f"a validator with a misspelled directory changed {path}"


def check_validators_only_listen(evidence: Evidence) -> Iterator[str]:
    """Each connection that a validator has after a round is one that it accepted."""
    sockets = set(evidence.record.validator_sockets)
    for entry in sockets:
        if entry._replace(is_listening=True) not in sockets:
            yield f"{entry.process} has an outbound connection from port {entry.local_port}"
