//! A client whose first gateway is dead, silent, overloaded or dishonest.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumpay_client::{
    CertifiedTransfer, Client, Failure, Operation, Outcome, PendingReason, Refusal, Reply, Route,
    stream::{
        FinalTransfers, FrameBuilder, GatewayMessage, PROBE_FRAME, TaggedOperation, decode_frame,
    },
};
use quorumpay_protocol::{
    AccountState, Amount, Certificate, Record, Signed, SignedTransfer, TransferId, ValidatorIndex,
    codec,
    message::{ReadReply, ReadRequest},
    testing::TestNetwork,
};
use quorumpay_testkit::SlowLink;
use tokio::task::JoinHandle;

use crate::cluster::{Cluster, INITIAL_BALANCE, TIMEOUT, bind_mock_gateway, create_client_config};

/// Starts a gateway that serves one connection with `answer`. The task returns what it received.
fn start_mock_gateway(
    answer: impl Fn(u64, &Operation) -> Option<GatewayMessage> + Send + 'static,
) -> (SocketAddr, JoinHandle<Vec<Operation>>) {
    let mut listener = bind_mock_gateway();
    let address = listener.get_local_address();
    let task = tokio::spawn(async move {
        let mut connection = listener.accept().await;
        let mut received = Vec::new();
        while let Ok(frame) = connection.receiver.receive().await {
            if frame == PROBE_FRAME {
                connection.sender.try_send(frame).ok();
                continue;
            }
            for (tag, operation) in decode_frame::<TaggedOperation>(&frame).unwrap() {
                if let Some(message) = answer(tag, &operation) {
                    connection.sender.try_send(codec::encode(&message).into()).ok();
                }
                received.push(operation);
            }
        }
        received
    });
    (address, task)
}

fn to_final_message(tag: u64, record: &Record) -> GatewayMessage {
    let Record { leaf_count, indexes, cover, votes, .. } = record.clone();
    // A client computes the id of a transfer that it has.
    let (tags, ids) = (vec![tag], vec![TransferId([0; 32])]);
    GatewayMessage::Final(FinalTransfers { tags, ids, leaf_count, indexes, cover, votes })
}

#[tokio::test]
async fn no_reply_of_the_first_gateway_prevents_or_fakes_finality() {
    let cluster = Cluster::start();
    let (test, gateway) = (&cluster.test, cluster.start_gateway());
    let transfer = test.sign_transfer(0, 0, &[(1, 1)]);
    let unrelated = test.sign_transfer(2, 0, &[(1, 1)]);
    let mut forged_rival = test.sign_transfer(0, 0, &[(1, 2)]);
    forged_rival.signature[0] ^= 1;
    let mut forged_certificate = test.certify_transfer(&unrelated);
    forged_certificate.transfer = forged_rival.transfer.clone();
    let mut too_few_votes = test.certify_batch(std::slice::from_ref(&transfer));
    too_few_votes.votes = too_few_votes.votes[1..].into();

    let outcomes: [Outcome<Box<Certificate>>; _] = [
        Outcome::Overloaded,
        Outcome::Pending(PendingReason::NoQuorum),
        Outcome::Invalid,
        Outcome::Final(test.certify_transfer(&unrelated).into()),
        Outcome::Superseded(test.certify_transfer(&unrelated).into()),
        Outcome::Superseded(test.certify_transfer(&transfer).into()),
        Outcome::Superseded(forged_certificate.into()),
        Outcome::Refused(Refusal::Equivocation(forged_rival.into())),
        Outcome::Refused(Refusal::Equivocation(transfer.clone().into())),
    ];
    let replies = outcomes.into_iter().map(Reply::Outcome).chain([Reply::Spendable]);
    let records = [too_few_votes, test.certify_batch(&[unrelated])];
    let messages = (replies.map(|reply| Some(GatewayMessage::Reply { tag: 0, reply })))
        .chain(records.iter().map(|record| Some(to_final_message(0, record))))
        .chain([None]);
    for message in messages {
        let description = format!("{message:?}");
        let (address, mock) = start_mock_gateway(move |_, _| message.clone());
        let client = cluster.connect_client(&[address, gateway.get_address()]);
        let outcome = client.submit(transfer.clone()).await;
        let Outcome::Final(certificate) = outcome else { panic!("{description}: {outcome:?}") };
        assert_eq!(certificate.verify(&test.network).ok(), transfer.verify(test.network.get_id()));
        drop(client);
        let expected = Operation::Submit { transfer: transfer.clone(), notify_spendable: false };
        assert_eq!(mock.await.unwrap().first(), Some(&expected));
    }
}

#[tokio::test]
async fn gateway_with_f_validators_cannot_inflate_a_proven_balance() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (network, key) = (cluster.test.network.clone(), cluster.test.validator_keys[0].clone());
    let (address, _mock) = start_mock_gateway(move |tag, operation| {
        let Operation::ReadSigned { address, nonce, .. } = *operation else { return None };
        let hash = ReadRequest { nonce, addresses: vec![address] }.compute_hash();
        let state = AccountState { balance: Amount(u64::MAX), ..AccountState::default() };
        // The Byzantine validator's reply twice, and two replies in other validators' names.
        let replies = [0, 0, 1, 2].map(|signer| {
            let body = ReadReply { accounts: vec![state] };
            Signed::sign(network.get_committee(), ValidatorIndex(signer), &key, &hash, body)
        });
        Some(GatewayMessage::Reply { tag, reply: Reply::SignedAccounts(replies.into()) })
    });
    let client = cluster.connect_client(&[address, gateway.get_address()]);
    let balance = client.prove_balance(TestNetwork::derive_address(0), 0).await;
    assert_eq!(balance, Ok(Amount(INITIAL_BALANCE)));
}

#[tokio::test]
async fn payments_finish_when_their_gateway_crashes_or_shuts_down() {
    for is_graceful in [false, true] {
        let cluster = Cluster::start();
        let [first, second] = [cluster.start_gateway(), cluster.start_gateway()];
        let client = cluster.connect_client(&[first.get_address(), second.get_address()]);
        let pay_repeatedly = async |sender| {
            for sequence in 0..10 {
                let transfer = cluster.test.sign_transfer(sender, sequence, &[(100, 1)]);
                assert!(matches!(client.submit(transfer).await, Outcome::Final(_)));
            }
        };
        let stop_gateway = async {
            client.read_account(TestNetwork::derive_address(0), 2).await.unwrap();
            if is_graceful { first.shut_down().await } else { drop(first) }
        };
        tokio::join!(futures::future::join_all((0..20).map(pay_repeatedly)), stop_gateway);
        let Outcome::Final(_) =
            client.submit(cluster.test.sign_transfer(100, 0, &[(0, INITIAL_BALANCE + 200)])).await
        else {
            panic!("the recipient cannot spend its 200 credits")
        };
    }
}

#[tokio::test]
async fn busy_client_spreads_the_load_of_a_failed_gateway() {
    let cluster = Cluster::start();
    let failed_address = bind_mock_gateway().get_local_address();
    let (network, keys) = (cluster.test.network.clone(), cluster.test.validator_keys.clone());
    let answer = move |tag, operation: &Operation| {
        let Operation::ReadSigned { address, nonce, .. } = *operation else { return None };
        let hash = ReadRequest { nonce, addresses: vec![address] }.compute_hash();
        let replies = network.get_committee().iter_indexes().zip(&keys).map(|(signer, key)| {
            let body = ReadReply { accounts: vec![AccountState::default()] };
            Signed::sign(network.get_committee(), signer, key, &hash, body)
        });
        Some(GatewayMessage::Reply { tag, reply: Reply::SignedAccounts(replies.collect()) })
    };
    let (addresses, mocks): (Vec<_>, Vec<_>) =
        (0..3).map(|_| start_mock_gateway(answer.clone())).unzip();
    let client = cluster.connect_client(&[&[failed_address], &addresses[..]].concat());
    let reads = (0..600).map(|index| {
        client.read_signed_accounts(TestNetwork::derive_address(index), Default::default(), [0; 16])
    });
    futures::future::try_join_all(reads).await.unwrap();
    drop(client);
    for mock in mocks {
        let received = tokio::time::timeout(TIMEOUT, mock).await.unwrap().unwrap();
        assert!(received.len() > 100, "a fallback received {} of 600 reads", received.len());
    }
}

#[tokio::test]
async fn caller_that_resends_by_itself_gets_each_overloaded_reply_of_its_gateway() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (address, _mock) = start_mock_gateway(|tag, _| {
        Some(GatewayMessage::Reply { tag, reply: Reply::Outcome(Outcome::Overloaded) })
    });
    let mut config = create_client_config(Route::Gateways);
    config.resend_overloaded = false;
    let client = Client::connect(cluster.build_network(&[address, gateway.get_address()]), config);
    let transfer = cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    for _ in 0..20 {
        assert_eq!(client.submit(transfer.clone()).await, Outcome::Overloaded);
    }
}

#[tokio::test]
async fn certificate_beside_an_unknown_tag_is_accepted_only_for_its_own_transfer() {
    let cluster = Cluster::start();
    let test = &cluster.test;
    let transfers = [0, 1].map(|sender| test.sign_transfer(sender, 0, &[(2, 1)]));
    let hashed = test.certify_batch(&transfers).verify(&test.network).unwrap();
    let Record { leaf_count, indexes, cover, votes, .. } = hashed.record;
    let valid =
        FinalTransfers { tags: vec![0, 77], ids: hashed.ids, leaf_count, indexes, cover, votes };
    let refusal = Refusal::InsufficientFunds;
    let submit_transfer = async |finals: FinalTransfers| {
        let (address, _mock) =
            start_mock_gateway(move |_, _| Some(GatewayMessage::Final(finals.clone())));
        let reply = Reply::Outcome(Outcome::Refused(refusal.clone()));
        let (fallback_address, _fallback) = start_mock_gateway(move |tag, _| {
            Some(GatewayMessage::Reply { tag, reply: reply.clone() })
        });
        cluster.connect_client(&[address, fallback_address]).submit(transfers[0].clone()).await
    };
    assert!(matches!(submit_transfer(valid.clone()).await, Outcome::Final(_)));
    for invalid in [
        FinalTransfers { tags: vec![77, 0], ..valid.clone() },
        FinalTransfers { tags: vec![77, 78, 0], ..valid.clone() },
        FinalTransfers { ids: vec![valid.ids[0]; 2], ..valid.clone() },
        FinalTransfers { ids: Vec::new(), ..valid.clone() },
    ] {
        assert_eq!(submit_transfer(invalid).await, Outcome::Refused(refusal.clone()));
    }
}

#[tokio::test]
async fn transfer_that_timed_out_does_not_discard_the_certificates_beside_it() {
    let cluster = Cluster::start();
    let test = &cluster.test;
    let transfers = [0, 1, 2].map(|sender| test.sign_transfer(sender, 0, &[(3, 1)]));
    let record = Arc::new(test.certify_batch(&transfers).verify(&test.network).unwrap());
    let tags = Mutex::new(Vec::new());
    // The gateway sends its message once, so a client that discards it gets no certificate.
    let (address, _mock) = start_mock_gateway(move |tag, _| {
        let mut tags = tags.lock();
        if tags.contains(&tag) {
            return None;
        }
        tags.push(tag);
        // The transfer in the middle of the batch is submitted first.
        let [expired, first, last] = tags[..] else { return None };
        let mut builder = FrameBuilder::default();
        let outcomes = CertifiedTransfer::iter_record(&record).map(Outcome::Final);
        builder.push_replies([first, expired, last].into_iter().zip(outcomes.map(Reply::Outcome)));
        let mut messages = decode_frame(&builder.take_frames()[0]).unwrap();
        assert_eq!(messages.len(), 1);
        messages.pop()
    });
    let mut config = create_client_config(Route::Gateways);
    config.timeout = Duration::from_secs(3);
    let client = Client::connect(cluster.build_network(&[address]), config);

    let [first, expired, last] = transfers;
    assert_eq!(client.submit(expired).await, Outcome::Pending(PendingReason::Unreachable));
    let assert_final = async |signed: SignedTransfer| {
        let outcome = client.submit(signed.clone()).await;
        let Outcome::Final(certificate) = outcome else { panic!("{outcome:?}") };
        assert_eq!(certificate.verify(&test.network).ok(), signed.verify(test.network.get_id()));
    };
    tokio::join!(biased; assert_final(first), assert_final(last));
}

#[tokio::test]
async fn timeout_returns_the_last_reply_or_unreachable() {
    let cluster = Cluster::start();
    let transfer = cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    let connect_client = |gateways: &[SocketAddr], timeout| {
        let mut config = create_client_config(Route::Gateways);
        config.timeout = timeout;
        Client::connect(cluster.build_network(gateways), config)
    };
    let (silent, _mock) = start_mock_gateway(|_, _| None);
    for gateways in [&[][..], &[silent]] {
        let client = connect_client(gateways, Duration::from_millis(100));
        let outcome = client.submit(transfer.clone()).await;
        assert_eq!(outcome, Outcome::Pending(PendingReason::Unreachable));
        let state = client.read_account(TestNetwork::derive_address(0), 0).await;
        assert_eq!(state, Err(Failure::Unreachable));
    }
    let (overloaded, _mock) = start_mock_gateway(|tag, _| {
        Some(GatewayMessage::Reply { tag, reply: Reply::Outcome(Outcome::Overloaded) })
    });
    let client = connect_client(&[overloaded], Duration::from_secs(3));
    assert_eq!(client.submit(transfer).await, Outcome::Overloaded);
}

#[tokio::test]
async fn upload_that_outlasts_the_timeout_gets_its_certificate() {
    let cluster = Cluster::start();
    let (gateways, link) =
        ([cluster.start_gateway(), cluster.start_gateway()], SlowLink::new(32_000));
    let addresses = gateways.each_ref().map(|gateway| link.start_proxy(gateway.get_address()));
    let mut config = create_client_config(Route::Gateways);
    config.timeout = Duration::from_secs(3);
    let client = Client::connect(cluster.build_network(&addresses), config);
    // 4.4 s on that link.
    let payroll = cluster.test.sign_transfer(0, 0, &[(1, 1); 4096]);
    assert!(matches!(client.submit(payroll).await, Outcome::Final(_)));
}

#[tokio::test]
async fn gateway_without_validators_answers_a_probe() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    cluster.validators.clear();
    let (mut receiver, sender) = crate::cluster::connect_stream(&gateway).await;
    sender.try_send(PROBE_FRAME.into()).unwrap();
    assert_eq!(receiver.receive().await.unwrap(), PROBE_FRAME);
}
