"""Each check passes on a correct record, and fails when one event of it is falsified."""

import dataclasses
import json
from pathlib import Path
from typing import Any

import pytest
from records import (
    ALICE,
    BYZANTINE,
    CONFLICT,
    FINAL_ACCOUNTS,
    FUNDED_ACCOUNTS,
    FUNDING,
    MERCHANT,
    PURCHASE,
    TREASURY,
    build_payment,
    build_record,
    build_wallet_call,
    certify_rows,
    certify_transfer,
    sign_read,
    sign_vote,
)

from promise_checker.checks import CHECKS, find_violations
from promise_checker.cluster import MAX_RECORD_BYTES
from promise_checker.protocol import (
    OPENING_FEE,
    OPENING_FEE_MEMO,
    WITHHELD_ACCOUNT,
    Account,
    Certificate,
    Output,
    Slot,
    Transfer,
    Vote,
)
from promise_checker.record import (
    ApplyResult,
    BitFlip,
    DirectPayment,
    DirectVote,
    Expiry,
    Fault,
    FeedPage,
    Freeze,
    Handover,
    Intent,
    QuorumRead,
    Retention,
    ServiceBalance,
    ServiceReply,
    Signing,
    Socket,
    StreamEvent,
    WebhookRequest,
)

CORRECT = build_record()
(SUBMISSION,), (CALL,), (ROUND,) = CORRECT.submissions, CORRECT.wallet_calls, CORRECT.rounds
(PAGE,) = CORRECT.feed_pages
REFUSED_ATTEMPT, _ = CORRECT.access_attempts
FIRST_DATE, SECOND_DATE = CORRECT.statement_dates
OVERDRAFT = Transfer(Slot(ALICE, 1), (Output(MERCHANT, 71),))
SECOND_FUNDING = FUNDING._replace(slot=Slot(TREASURY, 1))
FEE = Output(TREASURY, OPENING_FEE, OPENING_FEE_MEMO)
NEEDLESS_FEE = SECOND_FUNDING._replace(outputs=(*FUNDING.outputs, FEE))
NEW_PAYEE = b"p" * 32
CANCELLATION = Transfer(PURCHASE.slot, ())
REFUSAL_OF_INDEX_0, REFUSAL_OF_INDEX_1 = b"\1\0\1", b"\1\1\1"

Changes = dict[str, Any]


def change_submission(**fields: Any) -> Changes:
    return {"submissions": [SUBMISSION._replace(**fields)]}


def change_last_vote(vote: Vote) -> Changes:
    transfer, proof = certify_transfer(PURCHASE, [0, 1])
    proof = proof._replace(votes=(*proof.votes, vote))
    return change_submission(certificate=Certificate(transfer, proof))


def change_intent(intent: Intent) -> Changes:
    return {"signings": CORRECT.signings | {PURCHASE: Signing(intent, 3)}}


def add_votes(transfer: Transfer, *signers: int, view: tuple[tuple[int, int], ...] = ()) -> Changes:
    votes = [DirectVote(transfer, 7, sign_vote(signer, transfer, view)) for signer in signers]
    return {"direct_votes": CORRECT.direct_votes + votes}


def add_read(accounts: dict[bytes, Account]) -> Changes:
    return {"direct_reads": [*CORRECT.direct_reads, sign_read(0, 7, FINAL_ACCOUNTS | accounts)]}


def add_certificate(transfer: Transfer) -> Changes:
    certificates = CORRECT.indexed_certificates | {transfer.slot: certify_transfer(transfer)}
    return {"indexed_certificates": certificates}


def add_checkpoint(time_s: int, accounts: dict[bytes, Account], *signers: int) -> Changes:
    exported = certify_rows(time_s, accounts, signers or (0, 1, 2))
    return {
        "checkpoints": [*CORRECT.checkpoints, exported[0]],
        "exported_checkpoints": [*CORRECT.exported_checkpoints, exported],
    }


def lose_outcome(time: float, server_count: int = 0) -> Changes:
    """The purchase is in the checkpoints of times 6 and 8, and only the indexer serves it."""
    result = {"result": "pending/outcome_unknown", "status": 409, "certificate": None}
    later = add_checkpoint(8, FINAL_ACCOUNTS | {TREASURY: Account(900, 2, 1)})
    submission = change_submission(end=time, certificate_server_count=server_count, **result)
    return submission | add_certificate(PURCHASE) | later


FIRST_CHECKPOINT, SECOND_CHECKPOINT = CORRECT.checkpoints
SHIFTED_ACCOUNTS = FINAL_ACCOUNTS | {ALICE: Account(71, 1, 1), MERCHANT: Account(29, 0, 1)}
WIPE: Changes = {"rounds": [ROUND._replace(faults=(Fault("wipe", "validator-0", 6),))]}
WRONG_DIRECTORY: Changes = {
    "rounds": [ROUND._replace(faults=(Fault("wrong_data_directory", "validator-0", 6),))]
}
HONEST_ALICE = {"signings": {PURCHASE: CORRECT.signings[PURCHASE]}, "direct_votes": []}
LAGGING = {"final_reads": [*CORRECT.final_reads[:3], sign_read(BYZANTINE, 9, FUNDED_ACCOUNTS)]}
MISPLACED_VOTE = DirectVote(PURCHASE, 7, sign_vote(0, CONFLICT))

PAYMENT = build_payment(PURCHASE)
SERVICE_CALL = build_wallet_call(PURCHASE)._replace(sender=ALICE, key="order", start=3, end=4)
PENDING = ServiceReply(ALICE, "order", 3, 3.5, "pending", PAYMENT.output, None)
FINAL = ServiceReply(ALICE, "order", 3.6, 4, "final", PAYMENT.output, (0, PAYMENT.transfer_id, 0))
BALANCE = ServiceBalance(ALICE, 5, 6, 70, 1)
EVENT = StreamEvent("shop", "indexer-0", 4, 5, (PAYMENT,), None)
LATER_EVENT = EVENT._replace(start=7, end=8)
WEBHOOK = WebhookRequest(
    f"{PAYMENT.transfer_id.hex()}_0", PAYMENT, SERVICE_CALL.receipts[0], True, True
)
# The service makes the purchase, and a stream and a webhook deliver it.
SERVICES: Changes = {
    "wallet_calls": [CALL, SERVICE_CALL],
    "service_replies": [PENDING, FINAL],
    "service_balances": [BALANCE],
    "stream_addresses": {"shop": frozenset([MERCHANT])},
    "stream_events": [EVENT, LATER_EVENT._replace(indexer="indexer-2")],
    "webhook_recipient": MERCHANT,
    "webhook_requests": [WEBHOOK._replace(is_accepted=False), WEBHOOK, WEBHOOK],
}


def add_service_reply(**fields: Any) -> Changes:
    later = FINAL._replace(start=5, end=6, position=None)._replace(**fields)
    return SERVICES | {"service_replies": [PENDING, FINAL, later]}


def pay_with_fee(recipients: list[bytes], fee: Output, sequence: int = 0) -> Changes:
    """The service pays 1 to each of `recipients` in one transfer, which replaces the purchase.

    With a `sequence` of 1, it follows the purchase instead.
    """
    payments = tuple(Output(recipient, 1) for recipient in recipients)
    transfer = Transfer(Slot(ALICE, sequence), (*payments, fee))
    changes = add_certificate(transfer) | {
        "wallet_calls": [CALL, SERVICE_CALL._replace(outputs=payments)]
    }
    return changes if sequence else changes | {"submissions": []}


def show_balance_after_fee(fee_amount: int, balance: int) -> Changes:
    changes = pay_with_fee([MERCHANT], FEE._replace(amount=fee_amount))
    reply = FINAL._replace(output=Output(MERCHANT, 1))
    return changes | {
        "service_replies": [reply],
        "service_balances": [BALANCE._replace(balance=balance)],
    }


def withhold_account(time: float, address: bytes = ALICE, sequence: int = 0) -> Changes:
    marker = WITHHELD_ACCOUNT._replace(next_sequence=sequence)
    read = sign_read(0, time, FUNDED_ACCOUNTS | {address: marker})
    return {"direct_reads": [*CORRECT.direct_reads, read]}


def wipe_validator(time: float, kind: str = "wipe") -> Changes:
    return {"rounds": [ROUND._replace(faults=(Fault(kind, "validator-0", time),))]}


def show_merchant(time: float, validators: list[int]) -> Changes:
    accounts = {MERCHANT: FINAL_ACCOUNTS[MERCHANT]}
    return {"direct_reads": [sign_read(index, time, accounts) for index in validators]}


FALSIFICATIONS: dict[str, list[Changes]] = {
    "service_statuses_are_permanent": [
        add_service_reply(status="pending"),
        add_service_reply(status="cancelled"),
        add_service_reply(status="unknown_payment", output=None),
        add_service_reply(position=(1, PAYMENT.transfer_id, 0)),
    ],
    "service_replies_are_true": [
        add_service_reply(position=(0, bytes(32), 0)),
        add_service_reply(output=CONFLICT.outputs[0]),
        add_service_reply(status="storage_failure", output=None),
    ],
    "service_balances_are_bounded": [
        SERVICES | {"service_balances": [balance]}
        for balance in (
            BALANCE._replace(balance=100),
            BALANCE._replace(balance=69),
            BALANCE._replace(next_sequence=0),
            BALANCE._replace(start=1, end=2),
        )
    ],
    "streams_miss_nothing": [
        SERVICES | {"stream_events": events}
        for events in (
            [EVENT._replace(payments=())],
            [EVENT._replace(payments=(PAYMENT, build_payment(CONFLICT)))],
            [EVENT, LATER_EVENT._replace(payments=(), error="unknown_cursor")],
        )
    ],
    "streams_continue_exactly": [
        SERVICES | {"stream_events": [EVENT, event]} for event in (EVENT, LATER_EVENT)
    ],
    "webhooks_deliver_at_least_once": [
        SERVICES | {"webhook_requests": requests}
        for requests in (
            [WEBHOOK._replace(is_accepted=False)],
            [WEBHOOK._replace(is_signed=False)],
            [WEBHOOK._replace(message_id="1")],
            [WEBHOOK._replace(receipt=CALL.receipts[0])],
            [WEBHOOK._replace(receipt=WEBHOOK.receipt._replace(proof=CALL.receipts[0].proof))],
            [WEBHOOK, WEBHOOK._replace(payment=build_payment(CONFLICT))],
        )
    ],
    "withholding_follows_recovery": [
        withhold_account(3),
        withhold_account(3) | wipe_validator(4),
        withhold_account(7) | wipe_validator(1),
        withhold_account(7) | wipe_validator(6, "rotate_key"),
        withhold_account(7, MERCHANT) | wipe_validator(6),
        withhold_account(7, sequence=1) | wipe_validator(6),
        # It withholds the slot, shows it as applied at time 5, and withholds it again.
        wipe_validator(3.5)
        | {
            "direct_reads": withhold_account(4)["direct_reads"]
            + withhold_account(7)["direct_reads"]
        },
        # The validator has recovered before the transfer is signed.
        withhold_account(2.5) | wipe_validator(2.2),
    ],
    "certificates_verify": [
        change_submission(certificate=certify_transfer(PURCHASE, [0, 1])),
        change_last_vote(sign_vote(1, PURCHASE)),
        change_last_vote(sign_vote(2, CONFLICT)),
        change_last_vote(sign_vote(2, PURCHASE, view=[(0, 1)])),
        change_last_vote(sign_vote(2, PURCHASE, refused=REFUSAL_OF_INDEX_0)),
        change_last_vote(sign_vote(2, PURCHASE, refused=REFUSAL_OF_INDEX_1)),
    ],
    "one_certificate_per_slot": [
        add_certificate(CONFLICT),
        add_votes(CONFLICT, 0, 1),
        {"expiries": [Expiry(PURCHASE, True, certify_transfer(CANCELLATION))]},
    ],
    "expiries_end_as_decided": [
        {"expiries": [Expiry(PURCHASE, False, None)]},
        {"expiries": [Expiry(PURCHASE, True, certify_transfer(PURCHASE))]},
        add_certificate(Transfer(Slot(ALICE, 1), ())),
    ],
    "freezes_hold": [{"freezes": [Freeze(PURCHASE.slot, frozenset(), 1)]}],
    "one_vote_per_slot": [add_votes(CONFLICT, 0)],
    "incarnation_follows_disk_loss": [
        add_votes(CONFLICT, 0, view=((0, 1),)),
        WIPE,
        add_votes(CONFLICT, 0, view=((0, 1),)) | WRONG_DIRECTORY,
        add_votes(CONFLICT, 0, view=((0, 1),)) | wipe_validator(1, "rotate_key"),
    ],
    "honest_votes_are_valid": [
        {"direct_votes": [MISPLACED_VOTE]},
        add_votes(PURCHASE, 0) | change_intent(Intent.OVERDRAFT),
        add_votes(PURCHASE, 0) | change_intent(Intent.FORGERY),
    ],
    "no_overdraft_settles": [add_certificate(OVERDRAFT)],
    "only_authorized_transfers_settle": [
        change_intent(Intent.FORGERY),
        add_certificate(OVERDRAFT),
        add_certificate(NEEDLESS_FEE),
        pay_with_fee([], FEE),
        pay_with_fee([ALICE, TREASURY], FEE),
        pay_with_fee([MERCHANT], FEE, sequence=1),
        pay_with_fee([MERCHANT, MERCHANT, ALICE], FEE._replace(amount=2 * OPENING_FEE)),
        pay_with_fee([MERCHANT, NEW_PAYEE], FEE._replace(amount=OPENING_FEE + 1)),
        pay_with_fee([MERCHANT], FEE._replace(recipient=NEW_PAYEE)),
        pay_with_fee([MERCHANT], FEE._replace(memo=b"")),
    ],
    "forged_certificates_are_refused": [
        {"handovers": [Handover(certify_transfer(PURCHASE, [0, 1]), 204)]},
        {"handovers": [Handover(certify_transfer(PURCHASE), 422)]},
    ],
    "forged_payments_are_refused": [
        {"direct_payments": [DirectPayment(certify_transfer(PURCHASE, signers), 0, result)]}
        for signers, result in (([0, 1], ApplyResult.DUPLICATE), ([0, 1, 2], ApplyResult.INVALID))
    ],
    "certificates_are_applied_everywhere": [LAGGING, {"final_reads": CORRECT.final_reads[1:]}],
    "honest_transfers_complete": [
        change_submission(result="pending/no_quorum"),
        lose_outcome(7),
        lose_outcome(9) | {"indexed_certificates": {}},
    ],
    "progress_with_f_faults": [change_submission(end=7), {"rounds": [ROUND._replace(start=3.5)]}],
    "processes_recover": [
        {"rounds": [ROUND._replace(is_recovered=False)]},
        {"unexpected_exits": ["relay-0 exited by itself with 101"]},
    ],
    "standby_writes_nothing": [{"standby_writes": ["validator-0/key/watermark"]}],
    "validators_only_listen": [{"validator_sockets": [Socket("validator-0", 40_000, False)]}],
    "read_signatures_verify": [
        {"gateway_reads": [sign_read(0, 7, FINAL_ACCOUNTS)._replace(nonce=b"x" * 16)]}
    ],
    "debits_have_certificates": [add_read({ALICE: Account(70, 2, 1)})],
    "reads_reflect_certificates": [
        add_read({ALICE: Account(71, 1, 1), MERCHANT: Account(29, 0, 1)}),
        add_read({MERCHANT: Account(30, 0, 2)}),
    ],
    "money_is_conserved": [add_read({MERCHANT: Account(60, 0, 2)})],
    "validators_converge": [LAGGING, {"audit_verdict": "failed"}],
    "sequences_never_decrease": [
        add_read(FUNDED_ACCOUNTS),
        add_read(FUNDED_ACCOUNTS) | WIPE | HONEST_ALICE,
    ],
    "quorum_reads_are_bounded": [
        {"quorum_reads": [QuorumRead(ALICE, 1, 5, Account(70, 0, 1))]},
        {"quorum_reads": [QuorumRead(ALICE, 1, 5, Account(100, 1, 1))]},
        {"quorum_reads": [QuorumRead(ALICE, 0, 2, Account(70, 1, 1))]},
        {"quorum_reads": [QuorumRead(MERCHANT, 0, 2, Account(0, 0, 1))]},
    ],
    "unauthorized_clients_get_no_private_data": [
        {"access_attempts": [REFUSED_ATTEMPT._replace(is_served=True)]}
    ],
    "results_are_true": [
        change_submission(status=202),
        change_submission(certificate=certify_transfer(CONFLICT)),
        change_submission(result="superseded", status=409),
        change_submission(result="invalid", status=422),
        change_submission(result="refused/insufficient_funds", status=409),
        change_submission(result="refused/equivocation", status=409),
        change_submission(result="pending/outcome_unknown", status=409),
        change_submission(result="storage_failure", status=500),
        lose_outcome(7),
        lose_outcome(9, server_count=2),
    ],
    "wallets_pay_exactly_once": [
        add_certificate(SECOND_FUNDING),
        {"indexed_certificates": {}},
        {"wallet_calls": [CALL._replace(expected_outcome="insufficient_funds")]},
    ],
    "wallet_receipts_match": [
        {"wallet_calls": [CALL._replace(receipts=build_wallet_call(PURCHASE).receipts)]},
        {"wallet_calls": [CALL, build_wallet_call(SECOND_FUNDING)]},
    ],
    "wallet_outcomes_are_right": [{"wallet_calls": [CALL._replace(outcome="needs_restore")]}],
    "feed_delivers_exactly_once": [
        {"feed_pages": []},
        {"feed_pages": [PAGE, PAGE]},
        {"feed_pages": [PAGE._replace(credit_count=2)]},
        {"feed_pages": [PAGE, FeedPage(6, False, (build_payment(CONFLICT),), 2)]},
    ],
    "feed_cursors_stay_valid": [
        {"feed_pages": [FeedPage(4, True, (), 0), PAGE]},
        {"final_feed": [build_payment(CONFLICT)]},
    ],
    "indexer_has_all_history": [
        {"indexed_certificates": CORRECT.indexed_certificates | {PURCHASE.slot: None}},
        {"histories": {ALICE: CORRECT.histories[ALICE][:1]}},
        {"indexed_counts": {MERCHANT: (0, 0)}},
    ],
    "dates_are_vote_medians": [
        {"statement_dates": [FIRST_DATE._replace(date_ms=date_ms)]} for date_ms in (0, 2)
    ],
    "indexers_agree_on_dates": [
        {"statement_dates": [FIRST_DATE, SECOND_DATE._replace(date_ms=2)]},
        {"statement_dates": [FIRST_DATE, SECOND_DATE, FIRST_DATE._replace(slot=FUNDING.slot)]},
    ],
    "checkpoints_verify": [
        add_checkpoint(8, FINAL_ACCOUNTS, 0, 1),
        add_checkpoint(8, FINAL_ACCOUNTS, 0, 1, 1),
        add_checkpoint(8, FINAL_ACCOUNTS | {MERCHANT: Account(31, 0, 1)}),
        {"checkpoints": [SECOND_CHECKPOINT._replace(votes=FIRST_CHECKPOINT.votes)]},
    ],
    "exports_verify": [
        {"exported_checkpoints": [(SECOND_CHECKPOINT, SHIFTED_ACCOUNTS)]},
        {"export_errors": ["segment 3 is corrupt"]},
    ],
    "checkpoints_reflect_certificates": [
        add_checkpoint(8, SHIFTED_ACCOUNTS),
        add_checkpoint(8, FINAL_ACCOUNTS | {MERCHANT: Account()}),
        add_checkpoint(8, FINAL_ACCOUNTS | {ALICE: Account(70, 2, 1)}),
    ],
    "checkpoints_are_ordered": [
        add_checkpoint(8, SHIFTED_ACCOUNTS),
        add_checkpoint(8, FUNDED_ACCOUNTS | {TREASURY: Account(900, 3, 2)}),
    ],
    "checkpoints_are_current": [
        add_checkpoint(6, FUNDED_ACCOUNTS),
        add_checkpoint(8, FUNDED_ACCOUNTS)
        | add_read({ALICE: Account(70, 2, 1)})
        | {"rounds": [ROUND._replace(faults=(Fault("wipe", "validator-0", 7.9),))]},
        {"final_checkpoint": SHIFTED_ACCOUNTS},
    ],
    "archives_are_pruned": [
        {"retentions": [Retention(0, PURCHASE.slot, is_exported=True, is_pruned=False)]},
        {"archive_sizes": [MAX_RECORD_BYTES + 1]},
    ],
    "pruning_waits_for_exporters": [
        {"retentions": [Retention(0, PURCHASE.slot, is_exported=False, is_pruned=True)]}
    ],
    "pruned_records_stay_applied": [
        {"record_replays": [DirectPayment(certify_transfer(PURCHASE), 0, result)]}
        for result in (ApplyResult.APPLIED, ApplyResult.DEFERRED)
    ],
    "flipped_bits_are_repaired": [{"bit_flips": [BitFlip("archive.locks.data.0", "damaged")]}],
}


def test_correct_record_has_no_violation() -> None:
    assert find_violations(CORRECT) == {name: [] for name in CHECKS}


def test_correct_record_with_services_has_no_violation() -> None:
    assert not any(find_violations(dataclasses.replace(CORRECT, **SERVICES)).values())


@pytest.mark.parametrize("outcome", ["cancelled", "expired"])
def test_service_must_not_make_a_payment_that_it_has_ended(outcome: str) -> None:
    call = SERVICE_CALL._replace(expected_outcome=outcome, outcome=outcome, receipts=())
    record = dataclasses.replace(CORRECT, wallet_calls=[CALL, call])
    assert find_violations(record)["wallets_pay_exactly_once"]


@pytest.mark.parametrize(
    "changes",
    [
        pay_with_fee([MERCHANT, ALICE], FEE),
        pay_with_fee([MERCHANT, NEW_PAYEE], FEE._replace(amount=2 * OPENING_FEE)),
        pay_with_fee([MERCHANT, NEW_PAYEE], FEE, sequence=1),
    ],
)
def test_transfer_may_pay_a_fee_for_each_new_recipient(changes: Changes) -> None:
    record = dataclasses.replace(CORRECT, **changes)
    assert find_violations(record)["only_authorized_transfers_settle"] == []


@pytest.mark.parametrize(
    ("fee_count", "deducted_count", "is_violation"),
    [(1, 1, False), (1, 0, True), (1, 2, True), (2, 2, True)],
)
def test_service_balance_deducts_exactly_the_permitted_fee(
    fee_count: int, deducted_count: int, is_violation: bool
) -> None:
    changes = show_balance_after_fee(fee_count * OPENING_FEE, 99 - deducted_count * OPENING_FEE)
    violations = find_violations(dataclasses.replace(CORRECT, **changes))
    assert bool(violations["service_balances_are_bounded"]) == is_violation


def test_validator_may_withhold_a_slot_that_its_lost_disk_had_applied() -> None:
    record = dataclasses.replace(CORRECT, **withhold_account(7), **wipe_validator(6))
    violations = find_violations(record)
    assert [name for name in violations if violations[name]] == ["incarnation_follows_disk_loss"]


@pytest.mark.parametrize(
    ("shown", "is_violation"),
    [
        (show_merchant(-1, [0, 1, 2]), True),
        (show_merchant(-1, [0, 1, BYZANTINE]), False),
        (show_merchant(9, [0, 1, 2]), False),
    ],
)
def test_fee_is_needless_once_every_honest_validator_has_shown_the_recipient(
    shown: Changes, is_violation: bool
) -> None:
    record = dataclasses.replace(CORRECT, **pay_with_fee([MERCHANT], FEE), **shown)
    assert bool(find_violations(record)["only_authorized_transfers_settle"]) == is_violation


def test_every_check_has_a_falsification() -> None:
    assert FALSIFICATIONS.keys() == CHECKS.keys()


@pytest.mark.parametrize(
    ("name", "changes"),
    [(name, changes) for name, entries in FALSIFICATIONS.items() for changes in entries],
)
def test_falsified_record_violates_check(name: str, changes: Changes) -> None:
    assert find_violations(dataclasses.replace(CORRECT, **changes))[name]


def test_disk_loss_must_not_lower_the_sequence_of_an_equivocator() -> None:
    changes = add_read(FUNDED_ACCOUNTS) | WIPE
    assert find_violations(dataclasses.replace(CORRECT, **changes))["sequences_never_decrease"]


def test_outcome_may_be_unknown_after_two_checkpoints() -> None:
    violations = find_violations(dataclasses.replace(CORRECT, **lose_outcome(9)))
    assert violations["results_are_true"] == violations["honest_transfers_complete"] == []


def test_indexers_with_different_certificates_may_differ_on_a_date() -> None:
    later_date = SECOND_DATE._replace(date_ms=2, proof=certify_transfer(PURCHASE, [1, 2, 3]).proof)
    record = dataclasses.replace(CORRECT, statement_dates=[FIRST_DATE, later_date])
    assert not any(find_violations(record).values())


def test_saved_record_has_one_line_for_each_event(tmp_path: Path) -> None:
    path = tmp_path / "record.jsonl"
    CORRECT.save(path)
    lines = [json.loads(line) for line in path.read_text().splitlines()]
    assert lines[0] == {"version": 1}
    votes = [line["direct_votes"]["vote"] for line in lines if "direct_votes" in line]
    assert [vote["signer"] for vote in votes] == [BYZANTINE, BYZANTINE]
