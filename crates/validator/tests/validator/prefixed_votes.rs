//! Vote requests with truncated addresses.

use quorumpay_protocol::{
    Address, Amount, Batch, BatchCertificate, BatchTree, Memo, Output, PrefixedBatch, Sequence,
    SignedTransfer, Slot, codec,
    cost::compute_request_cost,
    message::{ApplyResult, Rejection, Request, Response},
    testing::TestNetwork,
};
use quorumpay_testkit::{Cluster, RequestSource, Role, build_vote_request};

const MISS: Response = Response::Rejected(Rejection::UnresolvedPrefix);
/// It has no genesis account.
const NEW_ACCOUNT: usize = 9;

fn start_cluster() -> Cluster {
    Cluster::start(TestNetwork::new(4, &[100; 4]))
}

/// Returns the decoded request, with every address truncated.
fn build_request(cluster: &Cluster, transfers: &[SignedTransfer]) -> Request {
    let batch = Batch { transfers: transfers.to_vec() };
    let tree = BatchTree::build(&batch.compute_ids(cluster.test.network.get_id()));
    let addresses = transfers.iter().flat_map(|signed| signed.transfer.iter_addresses());
    let (batch_id, is_truncated) = (tree.get_batch_id(), vec![true; addresses.count()]);
    let prefixed =
        PrefixedBatch { batch_id, batch: batch.into(), is_truncated, hints: Default::default() };
    codec::decode(&codec::encode(&Request::PrefixedVote(prefixed))).unwrap()
}

fn request_vote(cluster: &mut Cluster, transfers: &[SignedTransfer]) -> Response {
    cluster.send_request(0, Role::Gateway, build_request(cluster, transfers))
}

fn assert_accepted(response: &Response) {
    assert!(matches!(response, Response::Vote(reply) if reply.reasons.is_empty()), "{response:?}");
}

/// Creates another account with the prefix of `account`, by a payment of account 3.
fn create_collision(cluster: &mut Cluster, account: usize) {
    let Address(mut bytes) = TestNetwork::derive_address(account);
    bytes[31] ^= 1;
    let output = Output { recipient: Address(bytes), amount: Amount(50), memo: Memo::default() };
    let slot = Slot { sender: TestNetwork::derive_address(3), sequence: Sequence(0) };
    let signed = TestNetwork::build_transfer(3, slot, vec![output])
        .sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(3));
    cluster.apply_records(0..1, &[cluster.test.certify_batch(&[signed])]);
}

#[test]
fn prefixed_batch_is_locked_and_certified_like_its_full_form() {
    for role in [Role::Gateway, Role::Public] {
        let mut cluster = start_cluster();
        let test = &cluster.test;
        let transfers =
            [test.sign_transfer(0, 0, &[(2, 5)]), test.sign_transfer(1, 0, &[(2, 1), (3, 2)])];
        let ids =
            transfers.each_ref().map(|signed| signed.transfer.compute_id(test.network.get_id()));
        let (batch_id, votes) =
            (BatchTree::build(&ids).get_batch_id(), test.certify_batch(&transfers).votes);
        assert_accepted(&cluster.send_request(0, role, build_request(&cluster, &transfers)));
        assert_eq!(cluster.get_status(0).lock_count, 2);
        let response =
            cluster.send_request(0, role, Request::Certify(BatchCertificate { batch_id, votes }));
        assert!(
            matches!(response, Response::Applied(results) if matches!(results[..], [ApplyResult::Applied(_)]))
        );
        assert_eq!(
            [0, 1, 2, 3].map(|account| cluster.read_account(0, account).balance.0),
            [95, 97, 106, 102]
        );
    }
}

#[test]
fn prefixes_save_bytes_and_keep_the_cost() {
    let cluster = start_cluster();
    let transfers =
        Vec::from_iter((0..100).map(|sender| cluster.test.sign_transfer(sender, 0, &[(1, 1)])));
    let [(full_bytes, full_cost), (bytes, cost)] =
        [build_vote_request(transfers.clone()), build_request(&cluster, &transfers)].map(
            |request| {
                let frame_bytes = codec::get_encoded_length(&request);
                (frame_bytes, compute_request_cost(&request, frame_bytes))
            },
        );
    assert_eq!((full_bytes - bytes) / transfers.len(), 50);
    assert_eq!((cost - full_cost) / transfers.len(), 1);
}

#[test]
fn unknown_sender_or_recipient_is_a_miss_without_a_lock_or_a_penalty() {
    for (sender, recipient) in [(NEW_ACCOUNT, 2), (1, NEW_ACCOUNT)] {
        let mut cluster = start_cluster();
        let valid = cluster.test.sign_transfer(0, 0, &[(2, 1)]);
        let unknown = cluster.test.sign_transfer(sender, 0, &[(recipient, 1)]);
        assert_eq!(request_vote(&mut cluster, &[valid.clone(), unknown]), MISS);
        assert_eq!(cluster.get_status(0).lock_count, 0);
        assert_accepted(&request_vote(&mut cluster, &[valid]));
    }
}

#[test]
fn older_account_with_the_prefix_is_a_miss_without_a_lock_or_a_penalty() {
    for (sender, recipient) in [(NEW_ACCOUNT, 2), (1, NEW_ACCOUNT)] {
        let mut cluster = start_cluster();
        create_collision(&mut cluster, NEW_ACCOUNT);
        let funding = cluster.test.sign_transfer(0, 0, &[(NEW_ACCOUNT, 10)]);
        cluster.apply_records(0..1, &[cluster.test.certify_batch(&[funding])]);
        let transfers = [cluster.test.sign_transfer(sender, 0, &[(recipient, 1)])];
        assert_eq!(request_vote(&mut cluster, &transfers), MISS);
        assert_eq!(cluster.get_status(0).lock_count, 0);
        cluster.lock_transfers(0..1, &transfers);
    }
}

#[test]
fn newer_account_with_the_prefix_causes_no_miss_before_or_after_a_restart() {
    let mut cluster = start_cluster();
    create_collision(&mut cluster, 0);
    let transfers = [(0, 1), (1, 0)]
        .map(|(sender, recipient)| cluster.test.sign_transfer(sender, 0, &[(recipient, 1)]));
    assert_accepted(&request_vote(&mut cluster, &transfers));
    cluster.nodes[0].restart();
    cluster.nodes[0].submit_attestations(&cluster.test);
    assert_eq!((cluster.get_status(0).account_count, cluster.get_status(0).lock_count), (5, 2));
    assert_accepted(&request_vote(&mut cluster, &transfers));
}

#[test]
fn account_from_the_preceding_certificate_is_resolved() {
    let mut cluster = start_cluster();
    let funding = cluster.test.sign_transfer(0, 0, &[(NEW_ACCOUNT, 10)]);
    let requests = [
        Request::Apply(vec![cluster.test.certify_batch(&[funding]).encode()]),
        build_request(&cluster, &[cluster.test.sign_transfer(NEW_ACCOUNT, 0, &[(1, 1)])]),
    ];
    let source = RequestSource::new(0, Role::Gateway);
    let replies = cluster.exchange_requests(0, requests.map(|request| (source, request)).into());
    assert_accepted(&replies[1].response.body);
}

#[test]
fn invalid_signature_under_the_correct_batch_id_is_rejected() {
    let mut cluster = start_cluster();
    let mut forged = cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    forged.signature[40] ^= 1;
    assert_eq!(
        request_vote(&mut cluster, &[forged]),
        Response::Rejected(Rejection::InvalidSignature)
    );
}
