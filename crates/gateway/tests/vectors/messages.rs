//! One example of each message of the validator protocol and of the gateway stream protocol.

use std::{fmt::Debug, sync::Arc};

use borsh::BorshSerialize;
use quorumpay_client::{
    Failure, Operation, Outcome, PendingReason, Refusal, Reply, SlotReport,
    stream::{FinalTransfers, GatewayMessage},
};
use quorumpay_protocol::{
    AccountState, Amount, ArchivePosition, Batch, BatchCertificate, BatchId, Certificate,
    CheckpointRank, EntryId, EquivocationProof, HintList, HintedBatch, Incarnation, IndexSet,
    KEY_PREFIX_BYTES, KeyVersion, LockPosition, NetworkEntry, PartialBatch, PrefixedBatch,
    RecordId, Sequence, Signed, SignedTransfer, TransferId, ValidatorIndex,
    access::{AccessError, AccountQuery, DelegationBody, SlotProof, SlotQuery},
    compact::CompactRecord,
    evidence::{Acceptance, DoubleSigningRequest, Evidence, Heartbeat, InstanceId},
    expiry::{ConfirmedId, ExpiryRequest, Revocation, SlotDetails, SlotExpiry},
    issuer::{AccountAcknowledgment, Order, OrderAcknowledgment, OrderState, PendingDebit},
    message::{
        ApplyResult, AuditPage, Envelope, ReadReply, ReadRequest, RecordIds, RefusalReason,
        Rejection, Release, Request, Response, SlotState, SlotStatus, Status, VoteReply,
    },
    preflight::{Predicate, Preflight, PreflightProof, ProposalBatch},
    proposal::{
        AcceptorReport, AcceptorState, Ballot, PauseRequest, Proposal, ProposalHeader,
        ProposalTerms, ProposedTransfer, SignedProposal,
    },
    recovery::{
        ArchiveCursor, Attestation, Challenge, EntryCursor, EntryPage, EntryQuery, KeyAttestation,
        LockVote, Phase, RecoveryInput, RecoveryTask, ReportEntry, ReportPage, ReportStep,
        SlotEntry, TransferEntries,
    },
    testing::TestNetwork,
};
use serde_json::{Value, json};

use crate::{check_file, create_network, encode_hex, preflights};

const ID: u64 = 7;
const SIGNER: ValidatorIndex = ValidatorIndex(2);
const CHALLENGE: Challenge = Challenge { subject: SIGNER, nonce: [3; 16] };
const ENTRY_QUERY: EntryQuery =
    EntryQuery { start: EntryCursor::from_account(1), includes_transfers: true };
const QUERY: SlotProof = SlotProof::Query(AccountQuery { expires_at: 8, signature: [9; 64] });
const DELEGATION: DelegationBody = DelegationBody { public_key: [6; 32], expires_at: 8 };
const HEARTBEAT: Heartbeat = Heartbeat {
    instance: InstanceId([1, 0, 0, 0, 0, 0, 0, 0, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3, 3]),
    observed: Some(InstanceId([
        2, 0, 0, 0, 0, 0, 0, 0, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4,
    ])),
};
const TERMS: ProposalTerms = ProposalTerms {
    reserved_bytes: 300,
    pause_ms: 500,
    skips_fee_check: true,
    is_decision: false,
    omits_view: true,
};
const BALLOT: Ballot = Ballot { round: 2, nonce: [3; 16] };
const STATE: AccountState =
    AccountState { balance: Amount(300), next_sequence: Sequence(1), credit_count: 2 };

/// Returns a statement with a placeholder signature: these vectors cover only the encoding.
fn wrap_statement<T>(body: T) -> Signed<T> {
    Signed { signer: SIGNER, body, signature: [9; 64] }
}

/// Labels `message` with the leading variant names of `value`.
fn describe_message(value: &impl Debug, message: &impl BorshSerialize) -> Value {
    let text = format!("{value:?}");
    let name = text.split([' ', '[', ')']).next().unwrap().trim_end_matches('(').replace('(', ".");
    json!({ "name": name, "encoding": encode_hex(message) })
}

fn describe_envelope(body: impl Debug + BorshSerialize) -> Value {
    describe_message(&body, &Envelope { id: ID, body: &body })
}

/// Writes the sender as a prefix, and the recipient as an address.
fn encode_compact(certificate: &Certificate) -> CompactRecord {
    certificate.to_record().unwrap().encode_compact(&[true, false])
}

fn list_evidence(signed: &SignedTransfer, certificate: &Certificate) -> [Evidence; 2] {
    let acceptances = [0, 1].map(|index| Acceptance {
        header: signed.transfer.get_header(),
        output_root: [5; 32],
        leaf_count: 2,
        index,
        path: vec![[6; 32]],
        vote: certificate.proof.votes[0].clone(),
    });
    let heartbeats = [HEARTBEAT, Heartbeat { observed: None, ..HEARTBEAT }].map(wrap_statement);
    [Evidence::DoubleVote(acceptances.into()), Evidence::DuplicateInstance(heartbeats.into())]
}

fn list_requests(signed: &SignedTransfer, certificate: &Certificate) -> Vec<Request> {
    let (slot, votes) = (*signed.transfer.get_slot(), certificate.proof.votes.clone());
    let announcements = vec![wrap_statement(Incarnation(1))];
    let ids = vec![RecordId([5; 32])];
    let [double_vote, duplicate_instance] = list_evidence(signed, certificate);
    vec![
        Request::Vote(Batch { transfers: vec![signed.clone()] }.into()),
        Request::Certify(BatchCertificate { batch_id: BatchId([4; 32]), votes }),
        Request::Apply(vec![certificate.to_record().unwrap().encode()]),
        Request::Read(ReadRequest { nonce: [3; 16], addresses: vec![slot.sender] }),
        Request::QuerySlots(vec![slot.into(), signed.into()]),
        Request::GetCertificate(SlotQuery { slot, proof: Some(QUERY) }),
        Request::SubmitProofs(vec![EquivocationProof([signed.clone(), signed.clone()])]),
        Request::ListRecords { start: ArchivePosition(1), limit: 2, checkpoint: CheckpointRank(3) },
        Request::FetchRecords([1, 2].map(ArchivePosition).into()),
        Request::ListLocks { cursor: LockPosition(1), includes_proven: false },
        Request::Announce(announcements.clone()),
        Request::Attest(CHALLENGE),
        Request::Report {
            challenge: CHALLENGE,
            announcements,
            start: 1,
            checkpoint: CheckpointRank(3),
        },
        Request::Recover(RecoveryInput::Poll),
        Request::Recover(RecoveryInput::Chain { reporter: SIGNER, start: ArchivePosition(1), ids }),
        Request::GetStatus,
        Request::Audit { start: 1, seed: 2, bucket: Some(3) },
        Request::HintedVote(HintedBatch {
            batch: Batch { transfers: vec![signed.clone()] }.into(),
            hints: HintList::new(&[[6; 32]]),
        }),
        Request::FetchCompactRecords([1, 2].map(ArchivePosition).into()),
        Request::ApplyCompact(vec![(RecordId([5; 32]), encode_compact(certificate))]),
        Request::Authorize(wrap_statement(DELEGATION)),
        Request::GetDelegation { public_key: DELEGATION.public_key },
        Request::DoubleSigning(DoubleSigningRequest::SignHeartbeat(Some(wrap_statement(
            HEARTBEAT,
        )))),
        Request::DoubleSigning(DoubleSigningRequest::ExchangeHeartbeat(wrap_statement(HEARTBEAT))),
        Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(double_vote)),
        Request::DoubleSigning(DoubleSigningRequest::SubmitEvidence(duplicate_instance)),
        Request::DoubleSigning(DoubleSigningRequest::ListEvidence),
        Request::PartialVote(PartialBatch {
            leaf_count: 2,
            indexes: IndexSet::from_iter([1]),
            cover: vec![[6; 32]],
            batch: Batch { transfers: vec![signed.clone()] }.into(),
            endorsements: certificate.proof.votes[..1].into(),
        }),
        Request::QuerySignedSlot { query: SlotQuery { slot, proof: Some(QUERY) }, nonce: [3; 16] },
        Request::ApplyPayment(certificate.extract_payment(0).unwrap().into()),
        Request::ReadPartial(ReadRequest { nonce: [3; 16], addresses: vec![slot.sender] }),
        Request::ReadAccounts(vec![slot.sender]),
        Request::CancelDeferred,
        Request::GetHintDemand,
        Request::GetRelease,
        Request::PrefixedVote(truncate_sender(signed.clone())),
        Request::Propose(build_proposal(signed)),
        Request::Preflight(preflights::build_batch(Predicate::MinSequence(Sequence(1))).into()),
        Request::PrefixedPreflight(preflights::build_prefixed_batch()),
        Request::AttestKey(CHALLENGE),
        Request::ListChangedKeys,
        Request::GetPadding { size_kib: 8 },
        Request::ReportEntries { challenge: CHALLENGE, announcements: vec![], query: ENTRY_QUERY },
        Request::ExpiryVote(Arc::new(
            ExpiryRequest::Revocation(Revocation { slot, signature: [9; 64] }).into(),
        )),
        Request::QuerySlotDetails(vec![slot.into()]),
        Request::QuerySignedSlotDetails { query: slot.into(), nonce: [3; 16] },
        Request::ListDecisions { start: 1 },
        Request::SubmitNetworkEntries(build_network_entries()),
        Request::ListNetworkEntries { start: 1 },
        Request::ListUndoneOrders,
        Request::FindMissingEntries(vec![EntryId([5; 32])]),
        Request::QueryOrders(ReadRequest { nonce: [3; 16], addresses: vec![slot.sender] }),
        Request::ListKeyChanges { known: vec![build_key_change().proposal.compute_key_id()] },
        Request::SubmitKeyChanges(vec![build_key_change().into()]),
        Request::ProposeBatch(ProposalBatch(vec![*build_proposal(signed)]).into()),
    ]
}

/// Its signatures are valid.
fn build_key_change() -> quorumpay_protocol::KeyChange {
    create_network().certify_key_change(1, 1).0
}

/// A configuration with a baseline, and orders under it. Their signatures are valid.
fn build_network_entries() -> Vec<NetworkEntry> {
    let test = create_network();
    let seizure = TestNetwork::build_order_list(1, OrderState::Seized, [2]);
    let config = test.sign_issuer_config(1, vec![seizure]);
    let freeze = TestNetwork::build_order_list(2, OrderState::Frozen, [0, 1]);
    vec![config.clone(), test.sign_orders(&config, freeze)]
}

fn build_order_acknowledgment() -> OrderAcknowledgment {
    let account = AccountAcknowledgment {
        order: Some(Order { version: 2, state: OrderState::Frozen }),
        next_sequence: Sequence(1),
        balance: Amount(500),
        pending: PendingDebit::Locked { transfer_id: TransferId([5; 32]), total: Amount(300) },
    };
    let config_id = Some(EntryId([4; 32]));
    OrderAcknowledgment { view: Default::default(), config_id, accounts: vec![account] }
}

fn build_details(certificate: &Certificate) -> SlotDetails {
    let expiry = SlotExpiry {
        revocation: Some([7; 64]),
        cancellation: Some([8; 64]),
        confirmation: Some(ConfirmedId { transfer_id: TransferId([5; 32]), signature: [9; 64] }),
        revocation_proof: Some(certificate.proof.clone()),
        ..SlotExpiry::default()
    };
    SlotDetails { status: SlotStatus::Open { lock: None, proof: None }, expiry }
}

fn build_entry_page(signed: &SignedTransfer) -> EntryPage {
    let entries = TransferEntries {
        slot: *signed.transfer.get_slot(),
        transfer_id: TransferId([5; 32]),
        transfer: Some(signed.clone()),
        entries: vec![SlotEntry::LockVote(wrap_statement(LockVote {
            incarnation: Incarnation(1),
        }))],
    };
    EntryPage {
        query: ENTRY_QUERY,
        next: Some(EntryCursor::from_account(2)),
        view: [(SIGNER, Incarnation(1))].into_iter().collect(),
        archive_end: ArchivePosition(3),
        entries: vec![ReportEntry::Slot(entries)],
    }
}

fn build_proposal(SignedTransfer { transfer, .. }: &SignedTransfer) -> Box<SignedProposal> {
    let proposal = Proposal {
        slot: *transfer.get_slot(),
        ballot: BALLOT,
        terms: TERMS,
        transfer: Some(ProposedTransfer::new_payment(transfer.clone())),
        openings: None,
    };
    SignedProposal { proposal, signature: [9; 64] }.into()
}

fn build_acceptor_report(signed: &SignedTransfer) -> AcceptorReport {
    let header = ProposalHeader {
        ballot: BALLOT,
        terms: TERMS,
        transfer_id: Some(TransferId([5; 32])),
        signature: [9; 64],
    };
    let states = vec![wrap_statement(AcceptorState {
        promised: header,
        accepted: Some(header),
        longest_request: Some((BALLOT.nonce[0], Sequence(1))),
        view: None,
    })];
    let pause_requests = vec![PauseRequest { sequence: Sequence(1), header }];
    AcceptorReport {
        grant: None,
        announcements: Vec::new(),
        states,
        transfer: Some(ProposedTransfer::new_payment(signed.transfer.clone())),
        pause_requests,
    }
}

fn truncate_sender(mut signed: SignedTransfer) -> PrefixedBatch {
    signed.transfer.iter_addresses_mut().next().unwrap().0[KEY_PREFIX_BYTES..].fill(0);
    let is_truncated = (0..=signed.transfer.count_outputs()).map(|index| index == 0).collect();
    let batch = Batch { transfers: vec![signed] }.into();
    PrefixedBatch { batch_id: BatchId([4; 32]), batch, is_truncated, hints: HintList::default() }
}

fn list_responses(signed: &SignedTransfer, certificate: &Certificate) -> Vec<Response> {
    use {ApplyResult::*, RefusalReason as Reason, Rejection::*};
    let (slot, vote) = (*signed.transfer.get_slot(), certificate.proof.votes[0].clone());
    let (id, announcements) = (RecordId([5; 32]), vec![wrap_statement(Incarnation(1))]);
    let mut archive = ArchiveCursor::default();
    archive.advance(&BatchId([4; 32]).compute_record_id(&IndexSet::from_iter([0, 2, 3])));
    let reasons = vec![
        Reason::Applied,
        Reason::SequenceGap,
        Reason::InsufficientFunds,
        Reason::Conflict,
        Reason::AppliedEarlier,
        Reason::OpeningFee,
        Reason::SmallOrderRecipient,
        Reason::Frozen,
    ];
    let open = SlotStatus::Open { lock: Some(signed.clone().into()), proof: None };
    let attestation = Attestation {
        phase: Phase::Recovering,
        latest_vote: Some((BatchId([4; 32]), vote.clone())),
        latest_announcement: None,
    };
    let key_attestation = KeyAttestation {
        phase: Phase::Checking,
        key_version: KeyVersion(0x1_0002),
        latest_vote: attestation.latest_vote.clone(),
        announcements: announcements.clone(),
    };
    let locks = vec![signed.clone()];
    let page = ReportPage {
        start: 1,
        next: Some(2),
        announcements: vec![],
        locks,
        archive,
        suffix_start: archive,
        checkpoint: CheckpointRank(3),
    };
    let chain_step = ReportStep::Chain {
        start: ArchivePosition(1),
        end: ArchivePosition(2),
        missing: IndexSet::from_iter([0]),
    };
    let steps = vec![(ValidatorIndex(0), ReportStep::Page { start: 1 }), (SIGNER, chain_step)];
    let rejections = [
        Overloaded,
        NotActive,
        DiskFull,
        InvalidSignature,
        UnknownBatch,
        Unauthorized,
        Unreadable,
        InvalidProof(AccessError::InvalidSignature),
        InvalidProof(AccessError::LifetimeTooLong { expires_at: 4000, now: 1 }),
        CatchingUp,
        MalformedBatch,
        UnresolvedPrefix,
        Unsupported,
    ];
    let others = [
        Response::Done,
        Response::Vote(VoteReply { vote, reasons, announcements: announcements.clone() }),
        Response::Applied(vec![Applied(id), Deferred(id), Declined, Invalid, Duplicate(id)]),
        Response::Read(wrap_statement(ReadReply { accounts: vec![STATE] })),
        Response::Slots(vec![SlotStatus::Applied, SlotStatus::SequenceGap, open]),
        Response::Certificate(Some(certificate.clone().into())),
        Response::RecordIds(RecordIds {
            start: archive,
            ids: vec![id],
            archive_end: ArchivePosition(2),
            checkpoint: CheckpointRank(3),
        }),
        Response::Records(vec![certificate.to_record().unwrap().encode()]),
        Response::Locks { slots: vec![slot], cursor: LockPosition(1), has_more: true },
        Response::Attestation(wrap_statement(attestation).into()),
        Response::Report(wrap_statement(page).into()),
        Response::Task(RecoveryTask::Idle),
        Response::Task(RecoveryTask::Attest { challenge: CHALLENGE, missing: vec![SIGNER] }),
        Response::Task(RecoveryTask::Report {
            checkpoint: CheckpointRank(3),
            challenge: CHALLENGE,
            announcements,
            steps,
        }),
        Response::Status(Status {
            phase: Phase::Active,
            incarnation: Incarnation(1),
            is_disk_full: false,
            is_catching_up: true,
            account_count: 2,
            record_count: 3,
            applied_count: 4,
            deferred_count: 5,
            lock_count: 6,
            proof_count: 7,
        }),
        Response::Audit(AuditPage {
            next: None,
            applied_count: 1,
            balance_sum: Amount(2),
            checksums: [3; 256].into(),
            accounts: vec![(slot.sender, STATE)],
        }),
        Response::CompactRecords(vec![encode_compact(certificate)]),
        Response::Delegation(wrap_statement(DELEGATION)),
        Response::Heartbeat(None),
        Response::Heartbeat(Some(wrap_statement(HEARTBEAT))),
        Response::Evidence(list_evidence(signed, certificate).into()),
        Response::SignedSlot {
            state: wrap_statement(SlotState::Applied),
            status: SlotStatus::Applied,
        },
        Response::Accounts(vec![STATE]),
        Response::Acceptor(build_acceptor_report(signed)),
        Response::Preflight(preflights::build_example_reply().into()),
        Response::Padding(vec![0; 2]),
        Response::HintDemand { needs_hints: true },
        Response::Release(Release([0, 5, 1])),
        Response::ChangedKeys(vec![build_key_change().proposal.compute_key_id()]),
        Response::KeyAttestation(wrap_statement(key_attestation).into()),
        Response::Task(RecoveryTask::AttestKey { challenge: CHALLENGE, missing: vec![SIGNER] }),
        Response::ReportEntries(wrap_statement(build_entry_page(signed)).into()),
        Response::SlotDetails(vec![build_details(certificate)]),
        Response::SignedSlotDetails {
            state: wrap_statement(SlotState::Locked),
            details: build_details(certificate).into(),
        },
        Response::Decisions { slots: vec![*signed.transfer.get_slot()], next: Some(1) },
        Response::NetworkEntries {
            entries: (0..).zip(build_network_entries()).collect(),
            next: None,
        },
        Response::MissingEntries(IndexSet::from_iter([0, 2])),
        Response::Orders {
            acknowledgment: wrap_statement(build_order_acknowledgment()).into(),
            announcements: vec![],
        },
        Response::KeyChanges(vec![build_key_change().into()]),
    ];
    rejections.map(Response::Rejected).into_iter().chain(others).collect()
}

fn list_replies(
    signed: &SignedTransfer,
    certificate: &Certificate,
) -> Vec<Reply<Box<Certificate>>> {
    use {Failure as F, PendingReason::*};
    let outcomes = [
        Outcome::Superseded(certificate.clone().into()),
        Outcome::Invalid,
        Outcome::Refused(Refusal::InsufficientFunds),
        Outcome::Refused(Refusal::Equivocation(signed.clone().into())),
        Outcome::Refused(Refusal::OpeningFee(Amount(10_000))),
        Outcome::Refused(Refusal::SmallOrderRecipient),
        Outcome::Refused(Refusal::Frozen),
        Outcome::Overloaded,
    ];
    let pending = [NoQuorum, SequenceGap, OutcomeUnknown, Unreachable].map(Outcome::Pending);
    let failures = [
        F::Overloaded,
        F::NoQuorum,
        F::SequenceNotReached,
        F::InvalidCertificate,
        F::Unreachable,
        F::InvalidProof(AccessError::Expired { expires_at: 1, now: 2 }),
        F::Unsupported,
    ];
    let transfers = vec![signed.clone()];
    let others = [
        Reply::Spendable,
        Reply::Account(STATE),
        Reply::SignedAccounts(vec![wrap_statement(ReadReply { accounts: vec![STATE] })]),
        Reply::Slot(SlotReport::new(vec![wrap_statement(SlotState::Locked)], transfers)),
        Reply::Acknowledged,
    ];
    let outcomes = outcomes.into_iter().chain(pending).map(Reply::Outcome);
    outcomes
        .chain(others)
        .chain(failures.map(Reply::Failed))
        .chain([Reply::Acceptors(build_acceptor_report(signed))])
        .collect()
}

#[test]
fn message_vectors_are_unchanged() {
    let test = create_network();
    let signed = test.sign_transfer(0, 1, &[(1, 300)]);
    let (certificate, slot) = (test.certify_transfer(&signed), *signed.transfer.get_slot());
    let operations = [
        Operation::Submit { transfer: signed.clone(), notify_spendable: true },
        Operation::Read { address: slot.sender, min_sequence: Sequence(1) },
        Operation::ReadSigned { address: slot.sender, sequence: Sequence(1), nonce: [3; 16] },
        Operation::QuerySlot { slot, proof: QUERY, nonce: [3; 16] },
        Operation::SubmitCertificate(certificate.clone().into()),
        Operation::SubmitPayment(certificate.extract_payment(0).unwrap().into()),
        Operation::ReadSignedBatch(ReadRequest { nonce: [3; 16], addresses: vec![slot.sender] }),
        Operation::Propose { signed: build_proposal(&signed), awaits_all: true },
        Operation::ProposeInBatch(build_proposal(&signed)),
        Operation::Preflight(Preflight::for_delivery([3; 16], &slot).into()),
    ];
    let finals = GatewayMessage::Final(FinalTransfers {
        tags: vec![ID],
        ids: vec![TransferId([5; 32])],
        leaf_count: 2,
        indexes: IndexSet::from_iter([1]),
        cover: vec![[6; 32]],
        votes: certificate.proof.votes.clone(),
    });
    let PreflightProof { leaf, answers } = preflights::build_example_proof();
    let proofs = GatewayMessage::Preflights { answers, leaves: vec![(ID, leaf)] };
    let replies = list_replies(&signed, &certificate).into_iter().map(|reply| {
        describe_message(&reply, &GatewayMessage::Reply { tag: ID, reply: reply.clone() })
    });
    let requests = list_requests(&signed, &certificate).into_iter().map(describe_envelope);
    let responses = list_responses(&signed, &certificate).into_iter().map(describe_envelope);
    let vectors = json!({
        "validator_requests": requests.collect::<Value>(),
        "validator_responses": responses.collect::<Value>(),
        "gateway_operations": operations.map(|operation| describe_message(&operation, &(ID, &operation))),
        "gateway_messages": replies.chain([finals, proofs].map(|each| describe_message(&each, &each))).collect::<Value>(),
    });
    check_file("messages", vectors);
}
