//! Certificate lookups: what they hash, and what they wait for.

use quorumpay_protocol::{
    Amount, ArchivePosition, IndexSet, Memo, Output, Randomness, Record, Sequence, SignedTransfer,
    Slot, Transfer,
    message::{Envelope, Request, Response},
    testing::TestNetwork,
};
use quorumpay_validator::{Action, Effect, RequestSource, Role, TrafficClass};

use crate::support::{Cluster, capture_metrics};

const LEAF_COUNT: usize = 300;

/// Requires a valid certificate for `signed`, and returns the number of transfers that were hashed for it.
fn look_up_certificate(cluster: &mut Cluster, signed: &SignedTransfer) -> usize {
    let metrics = capture_metrics(|| {
        let response = cluster.send_request(0, Request::GetCertificate(signed.into()));
        let Response::Certificate(Some(certificate)) = response else {
            panic!("expected a certificate, got {response:?}")
        };
        assert_eq!(certificate.transfer, signed.transfer);
        certificate.verify(&cluster.test.network).unwrap();
    });
    let prefix = "quorumpay_validator_rehashed_transfers_total ";
    metrics.lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse().unwrap()
}

#[test]
fn lookup_hashes_one_block_except_for_the_first_of_an_uncached_record() {
    let mut cluster = Cluster::start(4, LEAF_COUNT);
    let transfers = cluster.sign_transfers(0..LEAF_COUNT);
    let whole = cluster.test.certify_batch(&transfers).verify(&cluster.test.network).unwrap();
    // It omits scattered leaves, and one whole block.
    let indexes: IndexSet =
        (0..LEAF_COUNT).filter(|index| index % 7 != 0 && index / 64 != 1).collect();
    let part = Record {
        cover: whole.tree.get_cover(indexes.iter()),
        transfers: indexes.iter().map(|index| transfers[index].transfer.clone()).collect(),
        indexes: indexes.clone(),
        ..whole.record.clone()
    };
    // The archive gets only the remainder of the second record, whose covers are therefore not cached.
    cluster.apply_records(0..1, &[part, whole.record]);

    let remainder = LEAF_COUNT - indexes.len();
    for expected_long_counts in [vec![remainder], vec![remainder, indexes.len()]] {
        let counts = transfers.iter().map(|signed| look_up_certificate(&mut cluster, signed));
        assert_eq!(Vec::from_iter(counts.filter(|count| *count > 16)), expected_long_counts);
        cluster.restart_node(0);
    }
}

#[test]
fn lookup_skips_transfers_of_any_length_and_earlier_slots_of_its_sender() {
    const SENDER_COUNT: usize = 40;
    let mut cluster = Cluster::start(4, SENDER_COUNT);
    let sign_transfer = |number: usize| {
        let sender = number % SENDER_COUNT;
        let build_output = |index: usize| Output {
            // Every other recipient has no account yet, so the record holds its address.
            recipient: TestNetwork::derive_address(index + number * (index % 2) * SENDER_COUNT),
            amount: Amount(1),
            memo: Memo::new(&vec![7; number % 30]).unwrap(),
        };
        let sequence = Sequence((number / SENDER_COUNT) as u64);
        let slot = Slot { sender: TestNetwork::derive_address(sender), sequence };
        let randomness = match (number % 2, number % 3) {
            (0, _) => Randomness::None,
            (_, 0) => Randomness::Nonce([9; 4]),
            _ => Randomness::Seed([9; 16]),
        };
        let outputs = Vec::from_iter((0..=number % 3).map(build_output));
        let transfer = Transfer::from_parts(slot, outputs, randomness).unwrap();
        transfer.sign(cluster.test.network.get_id(), &TestNetwork::derive_account_key(sender))
    };
    let transfers = Vec::from_iter((0..2 * SENDER_COUNT).map(sign_transfer));
    let record = cluster.test.certify_batch(&transfers);
    cluster.send_request(0, Request::Apply(vec![record.encode()]));
    for signed in &transfers[SENDER_COUNT..] {
        assert_eq!(look_up_certificate(&mut cluster, signed), 16);
    }
}

#[test]
fn gateways_lookup_starts_while_archive_reads_occupy_their_workers() {
    let mut cluster = Cluster::start(4, 1);
    let lookup = Request::GetCertificate((&cluster.sign_transfer(0, 1)).into());
    let fetches = vec![(Role::Delegate, Request::FetchRecords(vec![ArchivePosition(0)])); 100];
    let (now, node) = (cluster.now, cluster.get_node(0));
    let mut job_classes = Vec::new();
    for (id, (role, body)) in (0..).zip(fetches.into_iter().chain([(Role::Gateway, lookup)])) {
        node.submit_request(RequestSource::new(id, role), Envelope { id, body });
        let validator = &mut node.get_components().validator;
        while validator.run_step(now) {}
        while let Some(Effect::Action(Action::Job(job))) = validator.poll_effect(now) {
            job_classes.push(job.get_class());
        }
    }
    assert!(job_classes.len() < 100);
    assert_eq!(job_classes.last(), Some(&TrafficClass::GatewayQuery));
}
