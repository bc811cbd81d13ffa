//! Certificates and records, which are verified on receipt for a listed gateway and later for others.

use quorumpay_protocol::{
    BatchCertificate, IndexSet, Vote, VoteBody,
    message::{ApplyResult, Request, Response},
};
use quorumpay_validator::{RequestSource, Role};

use crate::support::{Cluster, build_vote_request};

const ROLES: [Role; 2] = [Role::Gateway, Role::Public];

fn send_request(cluster: &mut Cluster, role: Role, body: Request) -> Response {
    cluster.exchange_requests(0, vec![(RequestSource::new(1, role), body)]).remove(0).response.body
}

#[test]
fn kept_batch_is_applied_only_with_valid_votes_that_fit_it() {
    for role in ROLES {
        let mut cluster = Cluster::start(4, 1);
        let transfer = cluster.sign_transfer(0, 1);
        let batch_id = cluster.compute_batch_id(&transfer);
        send_request(&mut cluster, role, build_vote_request(vec![transfer]));
        let sign_vote = |signer, refused: &[usize]| {
            let vote_body =
                VoteBody { refused: IndexSet::from_iter(refused.to_vec()), ..VoteBody::default() };
            cluster.test.sign_vote(signer, &batch_id, vote_body)
        };
        let [first, second, third] = [1, 2, 3].map(|signer| sign_vote(signer, &[]));
        let mut forged = third.clone();
        forged.signature[0] ^= 1;
        let (refusing, beyond_the_batch) = (sign_vote(3, &[0]), sign_vote(3, &[1]));
        let mut send_certificate = |last: Option<Vote>| {
            let votes = [first.clone(), second.clone()].into_iter().chain(last).collect();
            send_request(&mut cluster, role, Request::Certify(BatchCertificate { batch_id, votes }))
        };
        for last in [None, Some(forged), Some(refusing), Some(beyond_the_batch)] {
            assert_eq!(send_certificate(last), Response::Applied(vec![ApplyResult::Invalid]));
        }
        let id = batch_id.compute_record_id(&IndexSet::from_iter([0]));
        assert_eq!(
            send_certificate(Some(third)),
            Response::Applied(vec![ApplyResult::Applied(id)])
        );
    }
}

#[test]
fn forged_record_is_invalid_beside_a_valid_one() {
    for role in ROLES {
        let mut cluster = Cluster::start(4, 2);
        let [mut forged, valid] =
            [0, 1].map(|account| cluster.test.certify_batch(&[cluster.sign_transfer(account, 1)]));
        forged.transfers = vec![cluster.sign_transfer(0, 2).transfer];
        let request = Request::Apply(vec![forged.encode(), valid.encode()]);
        let id = valid.verify(&cluster.test.network).unwrap().compute_id();
        assert_eq!(
            send_request(&mut cluster, role, request),
            Response::Applied(vec![ApplyResult::Invalid, ApplyResult::Applied(id)])
        );
        assert_eq!(cluster.get_status(0).applied_count, 1);
    }
}
