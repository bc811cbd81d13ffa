//! Records in the compact form, between validators that number their later accounts differently.

use quorumpay_protocol::{
    ArchivePosition, Record, RecordId,
    compact::CompactRecord,
    message::{ApplyResult, Rejection, Request, Response},
};
use quorumpay_validator::{RequestSource, Role};

use crate::support::Cluster;

const GENESIS_COUNT: usize = 3;
const NEW_ACCOUNTS: [usize; 2] = [10, 11];

fn certify_payment(cluster: &Cluster, sender: usize, sequence: u64, recipient: usize) -> Record {
    cluster.test.certify_batch(&[cluster.test.sign_transfer(sender, sequence, &[(recipient, 1)])])
}

fn compute_id(cluster: &Cluster, record: &Record) -> RecordId {
    record.clone().compute_hashes(cluster.test.network.get_id()).unwrap().compute_id()
}

fn apply_compact(cluster: &mut Cluster, id: RecordId, record: CompactRecord) -> ApplyResult {
    match cluster.send_request(1, Request::ApplyCompact(vec![(id, record)])) {
        Response::Applied(results) if results.len() == 1 => results[0],
        response => panic!("expected one result, got {response:?}"),
    }
}

/// Creates the accounts outside the genesis in opposite orders at validators 0 and 1.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(4, GENESIS_COUNT);
    let [first, second] =
        [0, 1].map(|sender| certify_payment(&cluster, sender, 0, NEW_ACCOUNTS[sender]).encode());
    cluster.send_request(0, Request::Apply(vec![first.clone(), second.clone()]));
    cluster.send_request(1, Request::Apply(vec![second, first]));
    cluster
}

#[test]
fn exported_record_has_prefixes_except_for_a_new_sender_and_applies_elsewhere() {
    let mut cluster = start_cluster();
    let record = certify_payment(&cluster, NEW_ACCOUNTS[0], 0, 2);
    cluster.send_request(0, Request::Apply(vec![record.encode()]));

    let exported = record.encode_compact(&[false, true]);
    let response = cluster
        .send_request(0, Request::FetchCompactRecords([2, 3, 0].map(ArchivePosition).into()));
    assert_eq!(response, Response::CompactRecords(vec![exported.clone()]));

    let id = compute_id(&cluster, &record);
    assert_eq!(apply_compact(&mut cluster, id, exported.clone()), ApplyResult::Applied(id));
    assert_eq!(apply_compact(&mut cluster, id, exported), ApplyResult::Duplicate(id));
    let response = cluster.send_request(1, Request::FetchRecords(vec![ArchivePosition(2)]));
    assert_eq!(response, Response::Records(vec![record.encode()]));
    let audit = Request::Audit { start: 0, seed: 1, bucket: None };
    assert_eq!(cluster.send_request(0, audit.clone()), cluster.send_request(1, audit));
}

#[test]
fn wrong_prefix_id_or_length_is_invalid_and_changes_nothing() {
    let mut cluster = start_cluster();
    let record = certify_payment(&cluster, 2, 0, NEW_ACCOUNTS[1]);
    let (id, status) = (compute_id(&cluster, &record), cluster.get_status(1));
    let encode = || record.encode_compact(&[true, true]);
    let mut wrong_prefix = record.clone();
    wrong_prefix.transfers = certify_payment(&cluster, 2, 0, NEW_ACCOUNTS[0]).transfers;
    let CompactRecord(bytes) = encode();
    let wrong_lengths = [bytes[..bytes.len() - 1].to_vec(), [&bytes[..], &[0]].concat()];
    for compact in wrong_lengths
        .map(CompactRecord)
        .into_iter()
        .chain([wrong_prefix.encode_compact(&[true, true])])
    {
        assert_eq!(apply_compact(&mut cluster, id, compact), ApplyResult::Invalid);
    }
    assert_eq!(apply_compact(&mut cluster, RecordId::default(), encode()), ApplyResult::Invalid);
    assert_eq!(cluster.get_status(1), status);
    assert_eq!(apply_compact(&mut cluster, id, encode()), ApplyResult::Applied(id));
}

#[test]
fn prefix_resolves_to_an_account_that_a_record_in_flight_opens_and_is_otherwise_declined() {
    for request_length in 1..=5 {
        let mut cluster = Cluster::start(4, GENESIS_COUNT);
        // Nothing opens account 20.
        let records =
            [(0, 10), (10, 11), (20, 13), (11, 12), (1, 14)].map(|(sender, recipient)| {
                let record = certify_payment(&cluster, sender, 0, recipient);
                (compute_id(&cluster, &record), record.encode_compact(&[true]))
            });
        let requests = records.chunks(request_length).map(|records| {
            (RequestSource::new(1, Role::Relay), Request::ApplyCompact(records.to_vec()))
        });
        let replies = cluster.exchange_requests(1, requests.collect());
        let responses: Vec<_> = replies.into_iter().map(|reply| reply.response.body).collect();

        let mut results = records.map(|(id, _)| ApplyResult::Applied(id));
        results[2] = ApplyResult::Declined;
        let expected = results.chunks(request_length).map(|chunk| Response::Applied(chunk.into()));
        assert_eq!(responses, expected.collect::<Vec<_>>());
    }
}

#[test]
fn only_the_own_relay_may_apply_compact_records() {
    let mut cluster = Cluster::start(4, GENESIS_COUNT);
    for role in [Role::Gateway, Role::Public] {
        let request = (RequestSource::new(1, role), Request::ApplyCompact(Vec::new()));
        let reply = cluster.exchange_requests(1, vec![request]).remove(0);
        assert_eq!(reply.response.body, Response::Rejected(Rejection::Unauthorized));
    }
}
