//! One test for each rule of revocations, cancellations and confirmations. Each follows the schedule with which
//! the model breaks a slot when that rule is removed (journal/cancellation-model.md).

use std::sync::Arc;

use quorumpay_protocol::{
    AccountState, Amount, Batch, BatchTree, Incarnation, PartialBatch, Record, Sequence,
    SignedTransfer, Slot, Vote, VoteBody,
    expiry::{ExpiryBatch, ExpiryRequest, SlotDetails},
    message::{
        ApplyResult, RefusalReason, Rejection, Request, Response, SlotState, SlotStatus, VoteReply,
    },
    recovery::{EntryQuery, Phase, RecoveryInput, ReportEntry, ReportPage, ReportStep},
    testing::TestNetwork,
    verify_votes,
};

use crate::support::{BALANCE, Cluster};

const CONFLICT: Result<(), RefusalReason> = Err(RefusalReason::Conflict);

/// The signed requests for the first slot of account 0.
struct Requests {
    transfer: SignedTransfer,
    rival: SignedTransfer,
    revocation: ExpiryRequest,
    cancellation: ExpiryRequest,
    confirmation: ExpiryRequest,
    slot: Slot,
}

fn start_cluster() -> (Cluster, Requests) {
    let cluster = Cluster::start(4, 1);
    let [transfer, rival] = cluster.sign_equivocation();
    let requests = Requests {
        revocation: cluster.test.sign_revocation(0, 0),
        cancellation: cluster.test.sign_cancellation(0, 0),
        confirmation: cluster.test.sign_confirmation(0, &transfer),
        slot: *transfer.transfer.get_slot(),
        transfer,
        rival,
    };
    (cluster, requests)
}

impl Cluster {
    fn send_expiries(&mut self, index: usize, batch: ExpiryBatch) -> VoteReply {
        let batch_id = batch.build_tree(self.test.network.get_id()).get_batch_id();
        let response = self.send_request(index, Request::ExpiryVote(batch.into()));
        let Response::Vote(reply) = response else { panic!("expected a vote, got {response:?}") };
        assert!(reply.vote.verify(self.test.network.get_committee(), &batch_id));
        assert_eq!(reply.vote.body.refused.len(), reply.reasons.len());
        reply
    }

    fn offer_request(
        &mut self,
        index: usize,
        request: &ExpiryRequest,
    ) -> Result<(), RefusalReason> {
        self.send_expiries(index, request.clone().into()).reasons.pop().map_or(Ok(()), Err)
    }

    #[track_caller]
    fn store_request(&mut self, voters: &[usize], request: &ExpiryRequest) {
        for voter in voters {
            assert_eq!(self.offer_request(*voter, request), Ok(()), "validator {voter}");
        }
    }

    fn query_details(&mut self, index: usize, slot: Slot) -> (SlotState, SlotDetails) {
        let request = Request::QuerySignedSlotDetails { query: slot.into(), nonce: [1; 16] };
        let Response::SignedSlotDetails { state, details } = self.send_request(index, request)
        else {
            panic!("expected the details of a slot")
        };
        assert!(state.verify(self.test.network.get_committee(), &([1; 16], slot)));
        let unsigned = self.send_request(index, Request::QuerySlotDetails(vec![slot.into()]));
        assert_eq!(unsigned, Response::SlotDetails(vec![(*details).clone()]));
        (state.body, *details)
    }

    fn apply_record(&mut self, index: usize, record: &Record) -> ApplyResult {
        match self.send_request(index, Request::Apply(vec![record.encode()])) {
            Response::Applied(results) => results[0],
            response => panic!("expected a result, got {response:?}"),
        }
    }
}

#[test]
fn lock_refuses_the_revocation() {
    let (mut cluster, requests) = start_cluster();
    cluster.collect_votes(&[0], &requests.transfer);
    assert_eq!(cluster.offer_request(0, &requests.revocation), CONFLICT);
    assert!(cluster.query_details(0, requests.slot).1.expiry.is_empty());
}

#[test]
fn abstention_refuses_the_revocation() {
    let (mut cluster, requests) = start_cluster();
    cluster.collect_votes(&[1], &requests.transfer);
    cluster.collect_votes(&[2], &requests.rival);
    cluster.wipe_and_recover(0, &[1, 2]);
    assert_eq!(cluster.offer_request(0, &requests.revocation), CONFLICT);
}

#[test]
fn revocation_refuses_the_transfer_even_with_endorsements_and_stores_no_proof() {
    let (mut cluster, Requests { transfer, revocation, .. }) = start_cluster();
    cluster.store_request(&[0], &revocation);
    assert_eq!(cluster.request_vote(0, &transfer), None);

    let batch = Batch { transfers: vec![transfer.clone()] };
    let tree = BatchTree::build(&batch.compute_ids(cluster.test.network.get_id()));
    let mut partial = PartialBatch::new(&batch, &tree, [0].into_iter().collect());
    let sign_vote =
        |voter| cluster.test.sign_vote(voter, &tree.get_batch_id(), VoteBody::default());
    partial.endorsements = [1, 3].map(sign_vote).into_iter().collect();
    let response = cluster.send_request(0, Request::PartialVote(partial));
    assert!(
        matches!(response, Response::Vote(reply) if reply.reasons == [RefusalReason::Conflict])
    );
    let ledger = cluster.nodes[0].get_components().validator.get_ledger();
    assert_eq!(ledger.get_log().get_lock_archive_cursor().position.0, 0);
}

#[test]
fn cancellation_needs_the_certificate_of_its_revocation() {
    let (mut cluster, requests) = start_cluster();
    let ExpiryRequest::Cancellation(mut request) = requests.cancellation else { panic!() };
    request.revocation_proof.votes = request.revocation_proof.votes[..2].into();
    let batch = Arc::new(ExpiryRequest::Cancellation(request).into());
    let response = cluster.send_request(0, Request::ExpiryVote(batch));
    assert_eq!(response, Response::Rejected(Rejection::InvalidSignature));
    assert_eq!(cluster.query_details(0, requests.slot).0, SlotState::Unlocked);
}

#[test]
fn cancellation_ignores_a_lock_and_applies_without_a_payment() {
    let (mut cluster, requests) = start_cluster();
    cluster.collect_votes(&[0], &requests.transfer);
    cluster.store_request(&[0], &requests.cancellation);
    let record = cluster.test.certify_decision(requests.cancellation.clone());
    assert!(matches!(cluster.apply_record(0, &record), ApplyResult::Applied(_)));

    let expected =
        AccountState { balance: Amount(BALANCE), next_sequence: Sequence(1), credit_count: 0 };
    assert_eq!(cluster.read_account(0, 0), expected);
    let status = cluster.get_status(0);
    assert_eq!((status.applied_count, status.lock_count), (1, 0));
    assert_eq!(cluster.offer_request(0, &requests.confirmation), Err(RefusalReason::Applied));
    let response = cluster.send_request(0, Request::GetCertificate(requests.slot.into()));
    let Response::Certificate(Some(certificate)) = response else { panic!("{response:?}") };
    assert!(certificate.transfer.is_cancellation());
    certificate.verify(&cluster.test.network).unwrap();
    let next = cluster.test.sign_transfer(0, 1, &[(0, BALANCE)]);
    cluster.collect_votes(&[0], &next);
}

#[test]
fn cancellation_and_confirmation_refuse_each_other() {
    let (mut cluster, Requests { cancellation, confirmation, slot, .. }) = start_cluster();
    cluster.store_request(&[0, 0], &cancellation);
    assert_eq!(cluster.offer_request(0, &confirmation), CONFLICT);
    let unlocked = SlotStatus::Open { lock: None, proof: None };
    assert_eq!(cluster.query_details(0, slot).1.status, unlocked);
    assert_eq!(cluster.get_status(0).lock_count, 1);
    cluster.store_request(&[1, 1], &confirmation);
    assert_eq!(cluster.offer_request(1, &cancellation), CONFLICT);

    let stored = cluster.query_details(0, slot).1.expiry.to_cancellation(slot);
    assert_eq!(stored.map(ExpiryRequest::Cancellation), Some(cancellation));
}

#[test]
fn confirmation_ignores_but_keeps_the_revocation() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[0], &requests.revocation);
    assert_eq!(cluster.query_details(0, requests.slot).0, SlotState::Locked);
    cluster.store_request(&[0], &requests.confirmation);
    assert_eq!(cluster.request_vote(0, &requests.transfer), None);
    // The rule holds for the stored revocation too.
    assert_eq!(cluster.offer_request(0, &requests.revocation), CONFLICT);
}

#[test]
fn confirmation_takes_the_lock_and_is_refused_by_another() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[0], &requests.confirmation);
    assert_eq!(cluster.request_vote(0, &requests.rival), None);
    cluster.collect_votes(&[1], &requests.rival);
    assert_eq!(cluster.offer_request(1, &requests.confirmation), CONFLICT);
    assert!(cluster.query_details(1, requests.slot).1.expiry.is_empty());
}

#[test]
fn confirmed_transfer_is_applied_and_its_certificate_served() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[0], &requests.revocation);
    let record = cluster.test.certify_decision(requests.confirmation);
    assert!(matches!(cluster.apply_record(0, &record), ApplyResult::Applied(_)));
    let response = cluster.send_request(0, Request::GetCertificate(requests.slot.into()));
    let Response::Certificate(Some(certificate)) = response else { panic!("{response:?}") };
    assert_eq!(certificate.to_record(), Ok(record));
    let next = cluster.test.sign_transfer(0, 1, &[(0, 1)]);
    cluster.collect_votes(&[0], &next);
}

#[test]
fn requests_need_the_next_slot_of_an_existing_account() {
    let (mut cluster, _) = start_cluster();
    let test = &cluster.test;
    let unfunded = test.sign_transfer(0, 0, &[(0, BALANCE + 1)]);
    for (request, reason) in [
        (test.sign_revocation(1, 0), RefusalReason::InsufficientFunds),
        (test.sign_cancellation(1, 0), RefusalReason::InsufficientFunds),
        (test.sign_revocation(0, 1), RefusalReason::SequenceGap),
        (test.sign_cancellation(0, 1), RefusalReason::SequenceGap),
        (test.sign_confirmation(0, &unfunded), RefusalReason::InsufficientFunds),
    ] {
        assert_eq!(cluster.offer_request(0, &request), Err(reason), "{request:?}");
    }
    let ledger = cluster.nodes[0].get_components().validator.get_ledger();
    assert_eq!(ledger.get_locks().get_expiry_count(), 0);
}

#[test]
fn cancellation_waits_for_the_credit_that_opens_its_account() {
    let (mut cluster, _) = start_cluster();
    let record = cluster.test.certify_decision(cluster.test.sign_cancellation(1, 0));
    assert!(matches!(cluster.apply_record(0, &record), ApplyResult::Deferred(_)));
    let opening = cluster.test.certify_batch(&[cluster.test.sign_transfer(0, 0, &[(1, 5)])]);
    cluster.apply_record(0, &opening);
    assert_eq!(cluster.read_account(0, 1).next_sequence, Sequence(1));
}

#[test]
fn confirmation_needs_admission_or_endorsements() {
    let test = TestNetwork::new(4, &[BALANCE; 2]).with_opening_fee(Amount(1), 1);
    let mut cluster = Cluster::start_network(test);
    let mut transfer = cluster.test.sign_transfer(0, 0, &[(1, 1)]).transfer;
    // The identity has small order.
    transfer.iter_addresses_mut().last().unwrap().0 = std::array::from_fn(|i| u8::from(i == 0));
    let signed = transfer.sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(0));
    let confirmation = cluster.test.sign_confirmation(0, &signed);
    assert_eq!(cluster.offer_request(0, &confirmation), Err(RefusalReason::SmallOrderRecipient));

    let mut batch = ExpiryBatch::from(confirmation.clone());
    batch.endorsements = cluster.test.certify_decision(confirmation).votes[1..].into();
    assert_eq!(cluster.send_expiries(0, batch).reasons, []);
}

#[test]
fn requests_survive_a_power_failure_and_a_recovery() {
    for is_wiped in [false, true] {
        for case in 0..3 {
            let (mut cluster, requests) = start_cluster();
            let stored =
                [&requests.revocation, &requests.cancellation, &requests.confirmation][case];
            cluster.store_request(&[0, 1], stored);
            let expected = cluster.query_details(0, requests.slot);
            if is_wiped {
                cluster.wipe_and_recover(0, &[1, 2]);
            } else {
                cluster.restart_node(0);
                cluster.pass_start_up_check(0);
            }
            assert_eq!(cluster.query_details(0, requests.slot), expected);
            match case {
                0 => assert_eq!(cluster.request_vote(0, &requests.transfer), None),
                1 => assert_eq!(cluster.offer_request(0, &requests.confirmation), CONFLICT),
                _ => assert_eq!(cluster.offer_request(0, &requests.cancellation), CONFLICT),
            }
        }
    }
}

#[test]
fn inherited_lock_and_revocation_refuse_both_requests() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[1], &requests.revocation);
    cluster.collect_votes(&[2], &requests.transfer);
    for reporters in [[1, 2], [2, 1]] {
        cluster.wipe_and_recover(0, &reporters);
        assert_eq!(cluster.offer_request(0, &requests.revocation), CONFLICT);
        assert_eq!(cluster.request_vote(0, &requests.transfer), None);
    }
}

#[test]
fn inherited_cancellation_and_confirmation_refuse_both_requests() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[1], &requests.cancellation);
    cluster.store_request(&[2], &requests.confirmation);
    cluster.wipe_and_recover(0, &[1, 2]);
    assert_eq!(cluster.offer_request(0, &requests.cancellation), CONFLICT);
    assert_eq!(cluster.offer_request(0, &requests.confirmation), CONFLICT);
}

#[test]
fn revocation_displaces_neither_transfer_of_an_abstention() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[1], &requests.revocation);
    cluster.store_request(&[1], &requests.confirmation);
    cluster.collect_votes(&[2], &requests.rival);
    cluster.wipe_and_recover(0, &[1, 2]);
    assert_eq!(cluster.offer_request(0, &requests.confirmation), CONFLICT);
    let rival = cluster.test.sign_confirmation(0, &requests.rival);
    assert_eq!(cluster.offer_request(0, &rival), CONFLICT);
    let details = cluster.query_details(0, requests.slot).1;
    assert!(details.expiry.revocation.is_some() && cluster.get_status(0).proof_count == 1);
}

#[test]
fn forgotten_revocation_vote_is_incompatible_with_later_votes() {
    let (mut cluster, requests) = start_cluster();
    let batch = ExpiryBatch::from(requests.revocation);
    let forgotten = cluster.send_expiries(0, batch.clone()).vote;
    assert_eq!(cluster.wipe_and_recover(0, &[1, 2]), Incarnation(2));
    cluster.collect_votes(&[0], &requests.transfer);
    let later = cluster.send_expiries(1, batch.clone()).vote;

    let batch_id = batch.build_tree(cluster.test.network.get_id()).get_batch_id();
    let votes: [Vote; 3] =
        [forgotten, later, cluster.test.sign_vote(3, &batch_id, VoteBody::default())];
    assert!(verify_votes(cluster.test.network.get_committee(), &batch_id, 1, &votes).is_err());
}

#[test]
fn vote_on_a_cancellation_exposes_a_rollback() {
    let (mut cluster, requests) = start_cluster();
    let images = cluster.save_images(0);
    let batch = ExpiryBatch::from(requests.cancellation.clone());
    let votes =
        Vec::from_iter((0..3).map(|voter| cluster.send_expiries(voter, batch.clone()).vote));
    let record =
        Record { votes: votes.into(), ..cluster.test.certify_decision(requests.cancellation) };
    cluster.apply_record(1, &record);
    cluster.load_images(0, &images);
    cluster.restart_node(0);
    cluster.deliver_attestations(0, &[1, 2]);
    assert_eq!(cluster.get_phase(0), Phase::Recovering);
}

#[test]
fn account_with_an_inherited_cancellation_is_withheld_until_that_is_applied() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[0, 1], &requests.cancellation);
    let record = cluster.test.certify_decision(requests.cancellation);
    cluster.apply_record(0, &record);
    cluster.wipe_and_recover(0, &[1, 2]);
    let read = Request::ReadAccounts(vec![requests.slot.sender]);
    let withheld = AccountState::new_withheld(Sequence::ZERO);
    assert_eq!(cluster.send_request(0, read), Response::Accounts(vec![withheld]));
    cluster.apply_record(0, &record);
    assert_eq!(cluster.read_account(0, 0).next_sequence, Sequence(1));
}

#[test]
fn marker_of_a_reporter_of_release_0_5_leads_to_its_entry_pages() {
    let (mut cluster, requests) = start_cluster();
    cluster.store_request(&[1], &requests.revocation);
    cluster.wipe_and_start_second_round(0, &[1]);
    let next = Some(ReportPage::REQUIRED_ENTRIES_START);
    let page = ReportPage { next, ..cluster.fetch_page(0, 1, 0).body };
    let (challenge, _) = cluster.get_challenge(0);
    let page = cluster.forge_statement(1, &challenge, page);
    cluster.submit_input(0, RecoveryInput::Page(page.into()));
    assert_eq!(cluster.find_step(0, 1), Some(ReportStep::Entries(EntryQuery::FIRST)));
}

#[test]
fn entry_page_with_a_forged_request_is_not_adopted() {
    let (mut cluster, requests) = start_cluster();
    cluster.shorten_request_interval();
    cluster.store_request(&[1], &requests.revocation);
    cluster.wipe_and_start_second_round(0, &[1]);
    let page = cluster.fetch_page(0, 1, 0);
    cluster.submit_input(0, RecoveryInput::Page(page));
    for _ in 0..2 {
        let Some(ReportStep::Entries(query)) = cluster.find_step(0, 1) else { panic!() };
        let mut page = cluster.fetch_entry_page(0, 1, query).body;
        if let [ReportEntry::Expiry(_, expiry)] = &mut page.entries[..] {
            expiry.cancellation = expiry.revocation;
        }
        let (challenge, _) = cluster.get_challenge(0);
        let page = cluster.forge_statement(1, &challenge, page);
        cluster.submit_input(0, RecoveryInput::Entries(page.into()));
    }
    assert!(matches!(cluster.find_step(0, 1), Some(ReportStep::Entries(_))));
    cluster.recover_node(0, &[1, 2]);
    assert_eq!(cluster.query_details(0, requests.slot).1.expiry.cancellation, None);
}

#[test]
fn recovery_adopts_the_requests_of_many_pages() {
    const ACCOUNT_COUNT: usize = 4200;
    let mut cluster = Cluster::start(4, ACCOUNT_COUNT);
    let revocations = (0..ACCOUNT_COUNT).map(|account| cluster.test.sign_revocation(account, 0));
    for batch in ExpiryBatch::split(revocations) {
        assert_eq!(cluster.send_expiries(1, batch).reasons, []);
    }
    cluster.wipe_and_recover(0, &[1, 2]);
    let ledger = cluster.nodes[0].get_components().validator.get_ledger();
    assert_eq!(ledger.get_locks().get_expiry_count(), ACCOUNT_COUNT as u64);
}

#[test]
fn suspension_and_lock_exclude_each_other_until_a_proof_overrides_either() {
    let (mut cluster, Requests { transfer, .. }) = start_cluster();
    let suspension = cluster.test.sign_suspension(0, 0);
    cluster.collect_votes(&[0], &transfer);
    assert_eq!(cluster.offer_request(0, &suspension), CONFLICT);
    cluster.store_request(&[0], &cluster.test.sign_proven_revocation(0, 0));

    cluster.store_request(&[1], &suspension);
    assert_eq!(cluster.request_vote(1, &transfer), None);
    cluster.store_request(&[0, 1], &cluster.test.build_reinstated_transfer(0, &transfer));
}

#[test]
fn reinstatement_and_revocation_exclude_each_other() {
    let (mut cluster, Requests { transfer, rival, revocation, .. }) = start_cluster();
    let proven = cluster.test.sign_proven_revocation(0, 0);
    let [reinstatement, other] =
        [&transfer, &rival].map(|each| cluster.test.build_reinstatement(0, each));
    cluster.store_request(&[0, 1, 2], &cluster.test.sign_suspension(0, 0));
    cluster.store_request(&[0], &reinstatement);
    for request in [&proven, &revocation, &other] {
        assert_eq!(cluster.offer_request(0, request), CONFLICT);
    }
    for (index, request) in [(1, &proven), (2, &revocation)] {
        cluster.store_request(&[index], request);
        assert_eq!(cluster.offer_request(index, &reinstatement), CONFLICT);
    }
}
