//! Overload, invalid signatures, unauthorized requests and a full disk.

use quorumpay_protocol::{
    Batch, HintList, HintedBatch, codec,
    message::{Rejection, Request, Response},
    recovery::RecoveryInput,
};
use quorumpay_validator::{RequestSource, Role};

use crate::support::{Cluster, build_vote_request};

const GATEWAY: RequestSource = RequestSource::new(1, Role::Gateway);
const UNLISTED: RequestSource = RequestSource::new(2, Role::Public);
const OTHER_UNLISTED: RequestSource = RequestSource::new(3, Role::Public);
/// About three times what the budget of unlisted connections admits.
const FLOOD_LENGTH: usize = 10_000;

/// Sends the requests to validator 0 together, and returns the responses in the requests' order.
fn send_together(cluster: &mut Cluster, requests: Vec<(RequestSource, Request)>) -> Vec<Response> {
    let mut replies = cluster.exchange_requests(0, requests);
    replies.sort_by_key(|reply| reply.response.id);
    replies.into_iter().map(|reply| reply.response.body).collect()
}

#[test]
fn flood_starves_neither_a_listed_gateway_nor_another_unlisted_connection() {
    let mut cluster = Cluster::start(4, 3);
    let [flood, other, listed] =
        [0, 1, 2].map(|account| build_vote_request(vec![cluster.sign_transfer(account, 1)]));
    let mut requests = vec![(UNLISTED, flood); FLOOD_LENGTH];
    requests.extend([(OTHER_UNLISTED, other), (GATEWAY, listed)]);
    let replies = cluster.exchange_requests(0, requests);

    assert_eq!(replies.len(), FLOOD_LENGTH + 2);
    let (votes, refusals): (Vec<_>, Vec<_>) =
        replies.iter().partition(|reply| matches!(reply.response.body, Response::Vote(_)));
    assert!(refusals.len() > FLOOD_LENGTH / 2);
    for refusal in refusals {
        assert_eq!(refusal.connection, UNLISTED.connection);
        assert_eq!(refusal.response.body, Response::Rejected(Rejection::Overloaded));
    }
    assert_eq!(votes[0].connection, GATEWAY.connection, "the last request overtakes the flood");
}

#[test]
fn flood_from_many_connections_does_not_starve_a_listed_gateway() {
    let mut cluster = Cluster::start(4, 1);
    let request = build_vote_request(vec![cluster.sign_transfer(0, 1)]);
    let clients =
        (10..).take(FLOOD_LENGTH).map(|connection| RequestSource::new(connection, Role::Public));
    let requests = clients.chain([GATEWAY]).map(|client| (client, request.clone())).collect();
    let responses = send_together(&mut cluster, requests);

    assert!(matches!(
        responses[..],
        [.., Response::Rejected(Rejection::Overloaded), Response::Vote(_)]
    ));
}

#[test]
fn invalid_signature_refuses_its_whole_batch_and_penalizes_only_its_connection() {
    let mut cluster = Cluster::start(4, 3);
    let [valid, mut forged, other] = [0, 1, 2].map(|account| cluster.sign_transfer(account, 1));
    forged.signature = valid.signature;
    let mixed = build_vote_request(vec![valid.clone(), forged]);
    // One job verifies the signatures of both batches together.
    let responses = send_together(
        &mut cluster,
        vec![(UNLISTED, mixed), (OTHER_UNLISTED, build_vote_request(vec![other]))],
    );
    assert!(matches!(
        responses[..],
        [Response::Rejected(Rejection::InvalidSignature), Response::Vote(_)]
    ));
    assert_eq!(cluster.get_status(0).lock_count, 1);

    let request = build_vote_request(vec![valid]);
    let responses = send_together(
        &mut cluster,
        vec![(UNLISTED, request.clone()), (OTHER_UNLISTED, request.clone())],
    );
    assert!(matches!(
        responses[..],
        [Response::Rejected(Rejection::Overloaded), Response::Vote(_)]
    ));

    cluster.advance_time();
    assert!(matches!(
        send_together(&mut cluster, vec![(UNLISTED, request)])[..],
        [Response::Vote(_)]
    ));
}

#[test]
fn wrong_hints_change_no_response_in_a_job_of_hinted_and_plain_batches() {
    let mut cluster = Cluster::start(4, 12);
    let mut transfers: Vec<_> = (0..12).map(|account| cluster.sign_transfer(account, 1)).collect();
    transfers[11].signature = transfers[0].signature;
    let build_hinted_request = |transfers: &[_]| {
        let batch = Batch { transfers: transfers.to_vec() }.into();
        Request::HintedVote(HintedBatch {
            batch,
            hints: HintList::new(&vec![[7; 32]; transfers.len()]),
        })
    };
    let requests = [
        build_hinted_request(&transfers[..5]),
        build_vote_request(transfers[5..8].to_vec()),
        build_hinted_request(&transfers[8..]),
    ];
    let responses = send_together(&mut cluster, requests.map(|request| (GATEWAY, request)).into());

    assert!(matches!(
        responses[..],
        [Response::Vote(_), Response::Vote(_), Response::Rejected(Rejection::InvalidSignature)]
    ));
    assert_eq!(cluster.get_status(0).lock_count, 8);
}

#[test]
fn hinted_batch_decodes_only_with_at_most_one_pair_of_hints_per_transfer() {
    let transfers = vec![Cluster::start(4, 1).sign_transfer(0, 1)];
    for hint_count in 0..5 {
        let batch = Batch { transfers: transfers.clone() }.into();
        let hinted = HintedBatch { batch, hints: HintList::new(&vec![[7; 32]; hint_count]) };
        let decoded = codec::decode::<HintedBatch>(&codec::encode(&hinted));
        assert_eq!(decoded.ok(), (hint_count <= 2).then_some(hinted));
    }
}

#[test]
fn only_the_own_relay_may_send_recovery_inputs() {
    let mut cluster = Cluster::start(4, 1);
    let requests =
        [GATEWAY, UNLISTED].map(|client| (client, Request::Recover(RecoveryInput::Poll)));

    assert_eq!(
        send_together(&mut cluster, requests.into()),
        vec![Response::Rejected(Rejection::Unauthorized); 2]
    );
}

#[test]
fn full_disk_stops_votes_and_certificates_until_space_is_freed() {
    let mut cluster = Cluster::start(4, 2);
    for (account, disk) in
        [cluster.nodes[0].data.clone(), cluster.nodes[0].archive.clone()].iter().enumerate()
    {
        let transfer = cluster.sign_transfer(account, 1);
        let record = cluster.test.certify_batch(std::slice::from_ref(&transfer)).encode();
        disk.set_capacity(Some(disk.get_used_bytes()));
        for request in [build_vote_request(vec![transfer.clone()]), Request::Apply(vec![record])] {
            assert_eq!(cluster.send_request(0, request), Response::Rejected(Rejection::DiskFull));
        }
        let response = cluster.send_request(0, Request::GetStatus);
        assert!(
            matches!(response, Response::Status(status) if status.is_disk_full && status.lock_count == 0)
        );

        disk.set_capacity(None);
        cluster.collect_votes(&[0, 1], &transfer);
        cluster.apply_certificate(0, &transfer);
    }
}

#[test]
fn only_transfers_to_a_recipient_that_is_no_curve_point_are_refused() {
    use quorumpay_protocol::{Address, Transfer, message::RefusalReason, testing::TestNetwork};
    let mut cluster = Cluster::start(4, 40);
    let (mut transfers, expected) = (cluster.sign_transfers(0..40), [0, 30, 39]);
    for sender in expected {
        let valid = &transfers[sender].transfer;
        let mut outputs = vec![valid.expect_payment().get_outputs()[0].clone(); 3];
        outputs[1..].iter_mut().for_each(|output| output.recipient = Address([2; 32]));
        let transfer = Transfer::new(*valid.get_slot(), outputs).unwrap();
        transfers[sender] =
            transfer.sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(sender));
    }
    let response = cluster.send_request(0, quorumpay_testkit::build_vote_request(transfers));
    let Response::Vote(reply) = response else { panic!("expected a vote, got {response:?}") };
    assert_eq!(Vec::from_iter(reply.vote.body.refused.iter()), expected);
    assert_eq!(reply.reasons, [RefusalReason::SmallOrderRecipient; 3]);
}
