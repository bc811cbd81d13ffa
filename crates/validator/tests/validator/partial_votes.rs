//! Votes on some leaves of a batch.

use quorumpay_protocol::{
    Batch, BatchCertificate, BatchTree, IndexSet, PartialBatch, VoteBody,
    evidence::{Acceptance, Evidence},
    message::{ApplyResult, RefusalReason, Rejection, Request, Response, VoteReply},
    recovery::Phase,
};

use crate::support::{BALANCE, Cluster};

/// Has no account until account 0 pays it.
const NEW_SENDER: usize = 9;

/// Leaf 1 needs a credit, and leaf 3 has a sequence gap.
fn build_batch(cluster: &Cluster) -> (Batch, BatchTree) {
    let transfers = [(1, 0), (NEW_SENDER, 0), (2, 0), (3, 1), (4, 0)]
        .map(|(sender, sequence)| cluster.test.sign_transfer(sender, sequence, &[(0, 1)]));
    let batch = Batch { transfers: transfers.into() };
    let tree = BatchTree::build(&batch.compute_ids(cluster.test.network.get_id()));
    (batch, tree)
}

fn request_vote(cluster: &mut Cluster, request: Request) -> VoteReply {
    match cluster.send_request(0, request) {
        Response::Vote(reply) => reply,
        response => panic!("expected a vote, got {response:?}"),
    }
}

#[test]
fn partial_vote_locks_only_its_leaves_refuses_the_others_and_is_not_cached() {
    let mut cluster = Cluster::start(4, 5);
    cluster.shorten_request_interval();
    let (batch, tree) = build_batch(&cluster);
    let partial = PartialBatch::new(&batch, &tree, IndexSet::from_iter([2, 3]));
    let VoteReply { vote, reasons, .. } = request_vote(&mut cluster, Request::PartialVote(partial));

    let batch_id = tree.get_batch_id();
    assert!(vote.verify(cluster.test.network.get_committee(), &batch_id));
    assert_eq!(vote.body.refused, IndexSet::from_iter([0, 1, 3, 4]));
    assert_eq!(reasons, [RefusalReason::SequenceGap]);
    assert_eq!(cluster.get_status(0).lock_count, 1);
    let votes = cluster.test.certify_batch(&batch.transfers).votes;
    let response = cluster.send_request(0, Request::Certify(BatchCertificate { batch_id, votes }));
    assert_eq!(response, Response::Rejected(Rejection::UnknownBatch));
}

#[test]
fn cached_batch_applies_a_refused_leaf_and_two_votes_are_neither_evidence_nor_a_rollback() {
    let mut cluster = Cluster::start(4, 5);
    cluster.shorten_request_interval();
    let (batch, tree) = build_batch(&cluster);
    let first = request_vote(&mut cluster, Request::Vote(batch.clone().into())).vote;
    assert_eq!(first.body.refused, IndexSet::from_iter([1, 3]));
    let credit = cluster.test.sign_transfer(0, 0, &[(NEW_SENDER, BALANCE)]);
    let credit = cluster.test.certify_batch(&[credit]).encode();
    cluster.send_request(0, Request::Apply(vec![credit]));
    let partial = PartialBatch::new(&batch, &tree, IndexSet::from_iter([1, 2]));
    let second = request_vote(&mut cluster, Request::PartialVote(partial)).vote;

    let transfer = &batch.transfers[2].transfer;
    let pair = [&first, &second].map(|vote| Acceptance::new(transfer, &tree, 2, vote.clone()));
    assert!(!Evidence::DoubleVote(pair.into()).verify(&cluster.test.network));

    let batch_id = tree.get_batch_id();
    for (own_vote, expected_indexes) in [(second, vec![1, 2]), (first, vec![0, 2, 4])] {
        let others =
            [1, 2].map(|signer| cluster.test.sign_vote(signer, &batch_id, VoteBody::default()));
        let votes = [own_vote].into_iter().chain(others).collect();
        let response =
            cluster.send_request(0, Request::Certify(BatchCertificate { batch_id, votes }));
        let id = batch_id.compute_record_id(&IndexSet::from_iter(expected_indexes));
        assert_eq!(response, Response::Applied(vec![ApplyResult::Applied(id)]));
    }
    let status = cluster.get_status(0);
    assert_eq!((status.phase, status.applied_count, status.lock_count), (Phase::Active, 5, 0));
}

#[test]
fn malformed_or_forged_partial_batch_is_rejected_and_locks_nothing() {
    let mut cluster = Cluster::start(4, 5);
    let (batch, tree) = build_batch(&cluster);
    let valid = PartialBatch::new(&batch, &tree, IndexSet::from_iter([2]));
    let malformed = [
        PartialBatch { leaf_count: 2, ..valid.clone() },
        PartialBatch { leaf_count: 1 << 13, cover: vec![[0; 32]; 13], ..valid.clone() },
        PartialBatch { indexes: IndexSet::from_iter([2, 3]), ..valid.clone() },
        PartialBatch { indexes: IndexSet::default(), ..valid.clone() },
        PartialBatch { cover: Vec::new(), ..valid.clone() },
    ];
    for partial in malformed {
        let response = cluster.send_request(0, Request::PartialVote(partial));
        assert_eq!(response, Response::Rejected(Rejection::MalformedBatch));
    }
    let mut forged = batch.clone();
    forged.transfers[2].signature = batch.transfers[0].signature;
    let forged = PartialBatch::new(&forged, &tree, valid.indexes);
    let response = cluster.send_request(0, Request::PartialVote(forged));
    assert_eq!(response, Response::Rejected(Rejection::InvalidSignature));
    assert_eq!(cluster.get_status(0).lock_count, 0);
}
