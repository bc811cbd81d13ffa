//! The windows of listed gateways, and the shares of all other clients.

use quorumpay_protocol::{
    ArchivePosition, BatchCertificate,
    codec::get_encoded_length,
    cost::compute_request_cost,
    message::{Envelope, ReadRequest, Rejection, Request, Response},
};
use quorumpay_validator::{ConnectionId, RequestSource, Role};

use crate::support::{Cluster, build_vote_request};

/// Sends the requests to validator 0 together, and returns the connection of each that is shed.
fn list_overloaded(
    cluster: &mut Cluster,
    requests: impl Iterator<Item = (RequestSource, Request)>,
) -> Vec<ConnectionId> {
    let replies = cluster.exchange_requests(0, requests.collect()).into_iter();
    let shed =
        replies.filter(|reply| reply.response.body == Response::Rejected(Rejection::Overloaded));
    shed.map(|reply| reply.connection).collect()
}

#[test]
fn each_gateway_gets_exactly_its_window_of_each_class_while_all_others_are_full() {
    let mut cluster = Cluster::start(4, 1);
    let signed = cluster.test.sign_transfer(0, 5, &[(0, 1)]);
    let batch_id = cluster.compute_batch_id(&signed);
    let requests = [
        Request::Certify(BatchCertificate { batch_id, votes: Default::default() }),
        Request::Read(ReadRequest { nonce: [0; 16], addresses: Vec::new() }),
        Request::GetCertificate((&signed).into()),
        build_vote_request(vec![signed; 100]),
    ];
    let gateways = (0..9).map(|connection| RequestSource::new(connection, Role::Gateway));
    let all_requests = requests.into_iter().flat_map(|body| {
        let cost =
            compute_request_cost(&body, get_encoded_length(&Envelope { id: 0, body: &body }));
        let admitted_count = body.get_class().get_gateway_window().div_ceil(cost);
        gateways.clone().flat_map(move |gateway| {
            let excess_count = usize::from(gateway.connection == 3);
            vec![(gateway, body.clone()); admitted_count + excess_count]
        })
    });
    assert_eq!(list_overloaded(&mut cluster, all_requests), [3; 4]);
}

#[test]
fn many_connections_of_one_client_leave_another_client_its_share() {
    let mut cluster = Cluster::start(4, 1);
    let cases = [
        (Role::Delegate, Request::FetchRecords(vec![ArchivePosition(0); 16]), 200),
        (Role::Public, build_vote_request(vec![cluster.sign_transfer(0, 1)]), 5000),
    ];
    for (role, request, connection_count) in cases {
        let [flooder, honest] = [1, 2].map(|client| RequestSource::new(client, role));
        let flood =
            (10..10 + connection_count).map(|connection| RequestSource { connection, ..flooder });
        let requests = flood.chain([honest; 10]).map(|source| (source, request.clone()));
        let shed = list_overloaded(&mut cluster, requests);
        assert!(shed.len() as u64 > connection_count / 2, "{role:?}: {} were shed", shed.len());
        assert!(!shed.contains(&honest.connection), "{role:?}");
    }
}

#[test]
fn large_requests_of_six_clients_leave_a_seventh_its_share() {
    let mut cluster = Cluster::start(4, 1);
    let payroll = cluster.test.sign_transfer(0, 5, &[(0, 1); 4096]);
    let record = cluster.test.certify_batch(std::slice::from_ref(&payroll));
    let large = Request::Apply(vec![record.encode(); 11]);
    assert!(6 * get_encoded_length(&large) > 8 << 20);
    let flood = (1..=6).map(|client| (RequestSource::new(client, Role::Public), large.clone()));
    let honest = [cluster.sign_transfer(0, 1), payroll]
        .map(|signed| (RequestSource::new(7, Role::Public), build_vote_request(vec![signed])));
    assert_eq!(list_overloaded(&mut cluster, flood.chain(honest)), [0; 0]);
}

#[test]
fn record_lists_of_a_gateway_get_only_a_public_share() {
    let mut cluster = Cluster::start(4, 1);
    let record = cluster.test.certify_batch(&[cluster.test.sign_transfer(0, 5, &[(0, 1); 4096])]);
    let request = (RequestSource::new(1, Role::Gateway), Request::Apply(vec![record.encode(); 11]));
    assert_eq!(list_overloaded(&mut cluster, vec![request; 4].into_iter()), [1]);
}
