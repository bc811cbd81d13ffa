//! The client's API, which behaves alike on both routes.

use std::collections::BTreeMap;

use quorumpay_client::{
    Client, ConnectionError, ExpiryOutcome, Failure, Operation, Outcome, PendingReason, Pipeline,
    Refusal, Reply, Route, ValidatorConnection,
};
use quorumpay_gateway::Gateway;
use quorumpay_protocol::{
    Amount, BatchTree, Certificate, FinalityProof, Incarnation, Sequence, Slot, TransferId,
    ValidatorIndex, Vote, VoteBody,
    access::{AccessError, SlotProof},
    expiry::{Cancellation, ExpiryRequest},
    message::{Request, Response},
    recovery::Phase,
    testing::TestNetwork,
};

use crate::cluster::{ACCOUNT_COUNT, Cluster, INITIAL_BALANCE, TIMEOUT, create_client_config};

async fn check_every_operation(cluster: &Cluster, client: &Client) {
    let (test, sender) = (&cluster.test, TestNetwork::derive_address(0));
    assert_eq!(client.prove_balance(sender, 0).await, Ok(Amount(INITIAL_BALANCE)));

    let [payment, rival] = [10, 20].map(|amount| test.sign_transfer(0, 0, &[(1, amount)]));
    let Outcome::Final(certificate) = client.submit(payment.clone()).await else { panic!() };
    assert_eq!(certificate.verify(&test.network).ok(), payment.verify(test.network.get_id()));
    assert_eq!(client.submit_certificate(certificate.clone()).await, Ok(()));
    assert_eq!(client.submit(payment.clone()).await, Outcome::Final(certificate.clone()));
    assert_eq!(client.submit(rival.clone()).await, Outcome::Superseded(certificate.clone()));

    let remainder = Amount(INITIAL_BALANCE - 10);
    assert_eq!(client.read_account(sender, 1).await.map(|state| state.balance), Ok(remainder));
    assert_eq!(client.prove_balance(sender, 1).await, Ok(remainder));
    assert_eq!(client.prove_balance(sender, 0).await, Err(Failure::SequenceNotReached));
    let (slot, proof) = (*payment.transfer.get_slot(), SlotProof::Transfer((&payment).into()));
    let other_slot = client.query_slot(Slot { sequence: Sequence(1), ..slot }, proof).await;
    assert_eq!(other_slot, Err(Failure::InvalidProof(AccessError::InvalidSignature)));
    let report = client.query_slot(slot, proof).await.unwrap();
    assert!(report.applied_count >= 3 && report.applied_count <= report.reply_count);

    let overdraft = test.sign_transfer(0, 1, &[(1, INITIAL_BALANCE)]);
    assert_eq!(client.submit(overdraft).await, Outcome::Refused(Refusal::InsufficientFunds));
    let mut forged = test.sign_transfer(0, 1, &[(1, 1)]);
    forged.signature[0] ^= 1;
    assert_eq!(client.submit(forged).await, Outcome::Invalid);
    let mut altered = certificate;
    altered.transfer = rival.transfer.clone();
    assert_eq!(client.submit_certificate(altered).await, Err(Failure::InvalidCertificate));

    let payroll = test.sign_transfer(0, 1, &(1..500).map(|n| (n, 1)).collect::<Vec<_>>());
    assert!(matches!(client.submit(payroll).await, Outcome::Final(_)));
    assert_eq!(client.submit(rival).await, Outcome::Pending(PendingReason::OutcomeUnknown));

    let hidden = test.sign_transfer(1, 0, &[(600, 1), (601, 2)]);
    cluster.lock_transfer(&hidden).await;
    let mut output = test.certify_transfer(&hidden).extract_payment(1).unwrap();
    assert_eq!(client.submit_payment_certificate(output.clone()).await, Ok(()));
    assert_eq!(client.prove_balance(TestNetwork::derive_address(601), 0).await, Ok(Amount(2)));
    output.output.amount = Amount(3);
    assert_eq!(client.submit_payment_certificate(output).await, Err(Failure::InvalidCertificate));
}

#[tokio::test]
async fn every_operation_works_through_a_gateway() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    check_every_operation(&cluster, &cluster.connect_client(&[gateway.get_address()])).await;
}

#[tokio::test]
async fn every_operation_works_directly_with_one_validator_down() {
    let mut cluster = Cluster::start();
    cluster.validators.pop();
    check_every_operation(&cluster, &cluster.connect_client(&[])).await;
}

#[tokio::test]
async fn pipeline_completes_each_tag_and_ends_after_the_last_reply() {
    for route in [Route::Gateways, Route::Direct] {
        let cluster = Cluster::start();
        let gateways = [cluster.start_gateway(), cluster.start_gateway()];
        let network = cluster.build_network(&gateways.each_ref().map(|g| g.get_address()));
        let mut config = create_client_config(route);
        config.home_gateway = None;
        let (pipeline, mut completions) = Pipeline::connect(network.clone(), config);
        let transfers: Vec<_> =
            (0..200).map(|n| cluster.test.sign_transfer(n, 0, &[(0, 1)])).collect();
        let operations = transfers.iter().cloned().zip(0..).map(|(transfer, tag)| {
            (tag, Operation::Submit { transfer, notify_spendable: tag % 10 == 0 })
        });
        pipeline.send(operations.collect());
        drop(pipeline);

        let mut replies = BTreeMap::<_, Vec<_>>::new();
        while let Some(completions) = completions.recv().await {
            for completion in completions {
                replies.entry(completion.tag as usize).or_default().push(completion.reply);
            }
        }
        assert_eq!(replies.len(), transfers.len());
        for (tag, replies) in replies {
            let certified = match (tag % 10, &replies[..]) {
                (0, [Reply::Outcome(Outcome::Final(certified)), Reply::Spendable])
                | (1.., [Reply::Outcome(Outcome::Final(certified))]) => certified,
                _ => panic!("tag {tag} got {replies:?}"),
            };
            assert_eq!(*certified.get_transfer(), transfers[tag].transfer);
            assert_eq!(certified.to_certificate().verify(&network), Ok(certified.get_id()));
        }
    }
}

#[tokio::test]
async fn validator_connection_matches_responses_and_reports_its_end() {
    let mut cluster = Cluster::start();
    let network = cluster.test.network.clone();
    let unknown = ValidatorConnection::connect(&network, ValidatorIndex(4), None).await;
    assert!(matches!(unknown, Err(ConnectionError::UnknownValidator(ValidatorIndex(4)))));

    let connection = ValidatorConnection::connect(&network, ValidatorIndex(3), None).await.unwrap();
    let (status, done) = tokio::join!(
        connection.send_request(Request::GetStatus),
        connection.send_request(Request::Announce(Vec::new())),
    );
    assert!(matches!(status, Ok(Response::Status(status)) if status.phase == Phase::Active));
    assert_eq!(done.unwrap(), Response::Done);

    cluster.validators.pop();
    while connection.send_request(Request::GetStatus).await.is_ok() {}
    let result = connection.send_request(Request::GetStatus).await;
    assert!(matches!(result, Err(ConnectionError::Transport(_))));
}

#[tokio::test]
async fn read_through_lagging_validators_returns_no_earlier_sequence() {
    // The second cluster has the same keys, and stands for validators that lack the certificate.
    let (current, lagging) = (Cluster::start(), Cluster::start());
    let (first_gateway, second_gateway) = (current.start_gateway(), lagging.start_gateway());
    let client =
        current.connect_client(&[first_gateway.get_address(), second_gateway.get_address()]);
    let sender = TestNetwork::derive_address(0);
    let certificate = current.test.certify_transfer(&current.test.sign_transfer(0, 0, &[(1, 1)]));
    current.connect_client(&[]).submit_certificate(certificate.clone()).await.unwrap();
    let expected = client.read_account(sender, 1).await.unwrap();
    drop(first_gateway);
    let catch_up = async {
        client.read_account(TestNetwork::derive_address(2), 0).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
        lagging.connect_client(&[]).submit_certificate(certificate).await.unwrap();
    };
    assert_eq!(tokio::join!(client.read_account(sender, 0), catch_up).0, Ok(expected));
}

/// Returns a proof of the leaf `id` with a vote of a key whose change only the proof has.
pub fn sign_with_withheld_key(test: &TestNetwork, id: TransferId) -> FinalityProof {
    let signer = TestNetwork::new(4, &[INITIAL_BALANCE; ACCOUNT_COUNT]);
    let ((change, key), committee) =
        (signer.certify_key_change(3, 1), signer.network.get_committee());
    committee.add_key_change(&change).unwrap();
    let (tree, seat) = (BatchTree::build(&[id]), ValidatorIndex(3));
    let incarnation = Incarnation::new(change.proposal.compute_key_id().version, 1);
    let body =
        VoteBody { view: [(seat, incarnation)].into_iter().collect(), ..VoteBody::default() };
    let honest_votes =
        (0..2).map(|seat| test.sign_vote(seat, &tree.get_batch_id(), VoteBody::default()));
    let votes = honest_votes.chain([Vote::sign(committee, seat, &key, &tree.get_batch_id(), body)]);
    FinalityProof {
        key_changes: vec![change.into()],
        ..FinalityProof::new(&tree, 0, votes.collect())
    }
}

/// Starts three validators, and a gateway with its own copy of the committee.
fn start_separate_gateway() -> (Cluster, Gateway) {
    let mut cluster = Cluster::start();
    cluster.validators.truncate(3);
    cluster.test.network = cluster.build_network(&[]);
    let gateway = cluster.start_gateway();
    (cluster, gateway)
}

#[tokio::test]
async fn certificate_brings_its_key_change_to_the_validators() {
    for (is_direct, is_whole) in [(false, false), (false, true), (true, false), (true, true)] {
        let (cluster, gateway) = start_separate_gateway();
        let client = cluster.connect_client(&[gateway.get_address()][usize::from(is_direct)..]);
        let transfer = cluster.test.sign_transfer(0, 0, &[(700, 5)]).transfer;
        let proof = sign_with_withheld_key(
            &cluster.test,
            transfer.compute_id(cluster.test.network.get_id()),
        );
        let certificate = Certificate { transfer, proof };
        let result = match is_whole {
            true => client.submit_certificate(certificate).await,
            false => {
                client.submit_payment_certificate(certificate.extract_payment(0).unwrap()).await
            }
        };
        assert_eq!(result, Ok(()));
        assert_eq!(client.prove_balance(TestNetwork::derive_address(700), 0).await, Ok(Amount(5)));
    }
}

#[tokio::test]
async fn cancellation_brings_its_key_change_to_the_validators() {
    let (cluster, gateway) = start_separate_gateway();
    let (test, network_id) = (&cluster.test, cluster.test.network.get_id());
    let revocation = test.sign_revocation(0, 0);
    let proof = sign_with_withheld_key(test, revocation.compute_id(network_id));
    test.network.get_committee().add_key_changes(proof.key_changes.clone()).unwrap();
    let key = TestNetwork::derive_account_key(0);
    let request = ExpiryRequest::Cancellation(Cancellation::sign(
        network_id,
        *revocation.get_slot(),
        proof,
        &key,
    ));
    let operation = Operation::SubmitExpiry(request.into());
    let wait_until_closed = async {
        while !matches!(
            gateway.get_handle().execute(operation.clone()).await,
            Reply::Expiry(ExpiryOutcome::Closed(_))
        ) {}
    };
    tokio::time::timeout(TIMEOUT, wait_until_closed).await.unwrap();
}
