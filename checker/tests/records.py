"""A small record that keeps every promise, with real signatures of a test committee."""

from collections.abc import Iterable

from nacl.signing import SigningKey

from promise_checker.checkpoint import (
    CheckpointCertificate,
    Rows,
    compute_checkpoint,
    decode_signed_view,
)
from promise_checker.cluster import MAX_RECORD_BYTES
from promise_checker.encoding import (
    Decoder,
    Domain,
    compute_hash,
    encode_integer,
    encode_varint,
)
from promise_checker.protocol import (
    Account,
    Certificate,
    Network,
    Output,
    Proof,
    Receipt,
    Slot,
    Transfer,
    Vote,
    compute_batch_id,
    compute_transfer_id,
    decode_vote,
    encode_accounts,
    encode_read_request,
)
from promise_checker.record import (
    AccessAttempt,
    ApplyResult,
    BitFlip,
    DirectPayment,
    DirectVote,
    Fault,
    FeedPage,
    Handover,
    Intent,
    Payment,
    QuorumRead,
    Record,
    Retention,
    Round,
    SignedRead,
    Signing,
    Socket,
    StatementDate,
    Submission,
    WalletCall,
)

KEYS = [SigningKey(bytes([index]) * 32) for index in range(4)]
BYZANTINE = 3
NETWORK = Network(b"n" * 32, b"c" * 32, "qpt", 1000, tuple(bytes(key.verify_key) for key in KEYS))
TREASURY, ALICE, MERCHANT = b"t" * 32, b"a" * 32, b"m" * 32

FUNDING = Transfer(Slot(TREASURY, 0), (Output(ALICE, 100, b"funding"),))
PURCHASE = Transfer(Slot(ALICE, 0), (Output(MERCHANT, 30),))
CONFLICT = Transfer(Slot(ALICE, 0), (Output(MERCHANT, 31),))
FUNDED_ACCOUNTS = {TREASURY: Account(900, 1, 0), ALICE: Account(100, 0, 1), MERCHANT: Account()}
FINAL_ACCOUNTS = FUNDED_ACCOUNTS | {ALICE: Account(70, 1, 1), MERCHANT: Account(30, 0, 1)}


def sign_statement(signer: int, domain: Domain, context: bytes, body: bytes) -> bytes:
    message = compute_hash(domain, NETWORK.committee_id, context, bytes([signer]), body)
    return KEYS[signer].sign(message).signature


def sign_vote(
    signer: int, transfer: Transfer, view: Iterable[tuple[int, int]] = (), refused: bytes = b"\0"
) -> Vote:
    """Votes on a batch of one. `refused` is an encoded index set. The timestamp is `signer`."""
    entries = [bytes([validator]) + encode_integer(number, 4) for validator, number in view]
    ballot = refused + bytes([signer, 0]) + encode_varint(len(entries)) + b"".join(entries)
    batch_id = compute_batch_id(compute_transfer_id(NETWORK, transfer), Proof(1, 0, (), ()))
    signature = sign_statement(signer, Domain.VOTE, batch_id, ballot)
    return decode_vote(Decoder(bytes([signer]) + ballot + signature), [])


def certify_transfer(transfer: Transfer, signers: Iterable[int] = (0, 1, 2)) -> Certificate:
    votes = tuple(sign_vote(signer, transfer) for signer in signers)
    return Certificate(transfer, Proof(1, 0, (), votes))


def certify_rows(
    time_s: int, accounts: Rows, signers: Iterable[int] = (0, 1, 2)
) -> tuple[CheckpointCertificate, Rows]:
    rows = {address: account for address, account in accounts.items() if any(account)}
    checkpoint, votes = compute_checkpoint(time_s, rows), []
    for signer in signers:
        signature = sign_statement(signer, Domain.CHECKPOINT, checkpoint.encode(), b"\0")
        votes.append(decode_signed_view(Decoder(bytes([signer, 0]) + signature)))
    return CheckpointCertificate(checkpoint, tuple(votes)), rows


def sign_read(validator: int, time: float, accounts: dict[bytes, Account]) -> SignedRead:
    nonce = bytes(16)
    context = compute_hash(Domain.READ_REQUEST, encode_read_request(nonce, list(accounts)))
    body = encode_accounts(accounts.values())
    signature = sign_statement(validator, Domain.READ_REPLY, context, body)
    return SignedRead(validator, time, time + 0.1, nonce, accounts, signature)


def build_payment(transfer: Transfer) -> Payment:
    return Payment(transfer.slot, compute_transfer_id(NETWORK, transfer), 0, transfer.outputs[0])


def build_wallet_call(transfer: Transfer) -> WalletCall:
    receipt = Receipt(*build_payment(transfer), certify_transfer(transfer).proof)
    request = "payroll", TREASURY, "funding", transfer.outputs, "final"
    return WalletCall(*request, 0, 1, "final", (receipt,), "")


def build_record() -> Record:
    """The treasury funds Alice before time 1. She pays the merchant from time 3 to 4."""
    purchase = build_payment(PURCHASE)
    checkpoints = [certify_rows(3, FUNDED_ACCOUNTS), certify_rows(6, FINAL_ACCOUNTS)]
    return Record(
        NETWORK,
        TREASURY,
        MERCHANT,
        frozenset([BYZANTINE]),
        has_pruning=True,
        checkpoints=[certificate for certificate, _ in checkpoints],
        exported_checkpoints=checkpoints,
        final_checkpoint=FINAL_ACCOUNTS,
        retentions=[Retention(0, PURCHASE.slot, state, state) for state in (True, False)],
        record_replays=[DirectPayment(certify_transfer(PURCHASE), 0, ApplyResult.DUPLICATE)],
        bit_flips=[BitFlip("snapshot.1", "repaired"), BitFlip("checkpoint.1", "deleted")],
        archive_sizes=[MAX_RECORD_BYTES],
        indexed_counts={MERCHANT: (0, 1)},
        signings={PURCHASE: Signing(Intent.FUNDED, 3), CONFLICT: Signing(Intent.CONFLICT, 3)},
        submissions=[Submission(PURCHASE, 3, 4, 200, "final", certify_transfer(PURCHASE))],
        handovers=[Handover(certify_transfer(PURCHASE), 204)],
        direct_votes=[
            DirectVote(entry, 3, sign_vote(BYZANTINE, entry)) for entry in (PURCHASE, CONFLICT)
        ],
        direct_reads=[sign_read(0, 2, FUNDED_ACCOUNTS), sign_read(0, 5, FINAL_ACCOUNTS)],
        gateway_reads=[sign_read(BYZANTINE, 5, {ALICE: Account(999, 9, 9)})],
        quorum_reads=[QuorumRead(ALICE, 1, 5, FINAL_ACCOUNTS[ALICE])],
        wallet_calls=[build_wallet_call(FUNDING)],
        feed_pages=[FeedPage(5, False, (purchase,), 1)],
        access_attempts=[
            AccessAttempt("validator", "Audit with no delegation", False, False),
            AccessAttempt("validator", "QuerySlots with the owner's query", True, True),
        ],
        statement_dates=[
            StatementDate(name, PURCHASE.slot, 1, certify_transfer(PURCHASE).proof)
            for name in ("indexer-0", "indexer-1")
        ],
        rounds=[Round((Fault("kill", "validator-1", 2),), 2, 6, True, True)],
        validator_sockets=[Socket("validator-0", 7000, state) for state in (True, False)],
        final_reads=[sign_read(index, 9, FINAL_ACCOUNTS) for index in NETWORK.validators],
        audit_verdict="passed",
        indexed_certificates={FUNDING.slot: certify_transfer(FUNDING)},
        final_feed=[purchase],
        histories={ALICE: [("debit", purchase), ("credit", build_payment(FUNDING))]},
    )
