//! Certificates that name a key which the driver's committee lacks.

use quorumpay_driver::{Driver, DriverConfig, Failure, Operation, Reply, verify_operations};
use quorumpay_protocol::{
    BatchTree, Certificate, Incarnation, ValidatorIndex, VoteBody, codec,
    message::{Envelope, Request, Response},
    testing::TestNetwork,
};

use crate::simulation::to_duration;

/// Submits such a certificate, in both forms. For each validator that answers, `has_change` says whether it has the key.
fn check_reply(has_change: &[bool], expected: Failure) {
    let (test, now) = (TestNetwork::new(4, &[10]), to_duration(1000));
    let transfer = test.sign_transfer(0, 0, &[(1, 1)]).transfer;
    let tree = BatchTree::build(&[transfer.compute_id(test.network.get_id())]);
    let (change, _) = test.certify_key_change(1, 1);
    let key = change.proposal.compute_key_id();
    let view = [(ValidatorIndex(1), Incarnation::new(key.version, 1))].into_iter().collect();
    let body = VoteBody { view, ..VoteBody::default() };
    let votes = (0..3).map(|seat| test.sign_vote(seat, &tree.get_batch_id(), body.clone()));
    let certificate = Certificate::new(transfer, &tree, 0, votes.collect());
    let payment = certificate.iter_payments().next().unwrap();
    let operations = [
        Operation::SubmitCertificate(certificate.into()),
        Operation::SubmitPayment(payment.into()),
    ];

    let mut driver = Driver::new(test.network.clone(), DriverConfig::default(), 0);
    (0..4).for_each(|index| driver.handle_connected(now, ValidatorIndex(index)));
    for ((), operation) in
        verify_operations(&test.network, now, operations.map(|each| ((), each)).into()).0
    {
        driver.submit_operation(now, (), operation);
    }
    for frame in driver.poll(now).frames {
        let Envelope::<Request> { id, .. } = codec::decode(&frame.bytes).unwrap();
        for (index, has_change) in (0..).zip(has_change) {
            let body =
                Response::KeyChanges(Vec::from_iter(has_change.then(|| change.clone().into())));
            driver.handle_response(now, ValidatorIndex(index), Envelope { id, body });
        }
    }
    let completions = driver.poll(now + to_duration(2000)).completions;
    let replies =
        Vec::from_iter(completions.into_iter().map(|each| each.reply.build_certificate()));
    assert_eq!(replies, vec![Reply::Failed(expected); 2]);
    let is_known = test.network.get_committee().find_key_index(key).is_some();
    assert_eq!(is_known, has_change.contains(&true));
}

#[test]
fn certificate_with_an_unknown_key_is_not_called_invalid() {
    check_reply(&[false, false], Failure::Overloaded);
    check_reply(&[false, false, false, true], Failure::Overloaded);
}

#[test]
fn certificate_with_a_key_that_no_validator_knows_is_invalid() {
    check_reply(&[false; 3], Failure::InvalidCertificate);
}
