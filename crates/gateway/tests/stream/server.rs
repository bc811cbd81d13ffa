//! The gateway, as its binary interface shows it.

use std::{collections::BTreeMap, num::NonZeroUsize};

use quorumpay_client::{
    Failure, Operation, Outcome, PendingReason, Reply,
    stream::{FrameBuilder, GatewayMessage, decode_frame},
};
use quorumpay_gateway::{Config, SpareVotes};
use quorumpay_protocol::{Sequence, SignedTransfer, codec};
use quorumpay_transport::{FrameReceiver, FrameSender};

use crate::cluster::{Cluster, TIMEOUT, connect_stream};

/// Tags the transfers with their indexes.
async fn send_transfers(sender: &FrameSender, transfers: &[SignedTransfer]) -> bool {
    let mut builder = FrameBuilder::default();
    for (transfer, tag) in transfers.iter().cloned().zip(0..) {
        builder.push_operation(tag, &Operation::Submit { transfer, notify_spendable: false });
    }
    for frame in builder.take_frames() {
        if sender.send(frame).await.is_err() {
            return false;
        }
    }
    true
}

/// Returns the outcomes in tag order, a final one with the index of the message that carried it.
async fn receive_outcomes(receiver: &mut FrameReceiver, count: usize) -> Vec<Outcome<usize>> {
    let (mut outcomes, mut message_count) = (BTreeMap::new(), 0);
    while outcomes.len() < count {
        for message in decode_frame(&receiver.receive().await.unwrap()).unwrap() {
            match message {
                GatewayMessage::KeyChanges(_) => unreachable!("the test changes no key"),
                GatewayMessage::Preflights { .. } => panic!("no test here sends a preflight"),
                GatewayMessage::Final(finals) => {
                    outcomes
                        .extend(finals.tags.iter().map(|t| (*t, Outcome::Final(message_count))));
                }
                GatewayMessage::Reply { tag, reply } => match reply.map_certificate(|_| 0) {
                    Reply::Outcome(outcome) => assert_eq!(outcomes.insert(tag, outcome), None),
                    reply => panic!("tag {tag} got {reply:?}"),
                },
            }
            message_count += 1;
        }
    }
    outcomes.into_values().collect()
}

fn sign_payments(cluster: &Cluster, count: usize) -> Vec<SignedTransfer> {
    (0..count).map(|sender| cluster.test.sign_transfer(sender, 0, &[(0, 1)])).collect()
}

#[tokio::test]
async fn transfers_of_one_batch_share_one_message() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut receiver, sender) = connect_stream(&gateway).await;
    // A batch takes at most a quarter of the window, which starts at 256 payments.
    send_transfers(&sender, &sign_payments(&cluster, 64)).await;
    assert_eq!(receive_outcomes(&mut receiver, 64).await, vec![Outcome::Final(0); 64]);
}

#[tokio::test]
async fn forgery_never_shares_the_outcome_of_the_transfer_with_its_id() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut receiver, sender) = connect_stream(&gateway).await;
    let honest = cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    let mut forged = honest.clone();
    forged.signature[5] ^= 1;
    // The second time, the honest transfer is in the cache.
    for _ in 0..2 {
        send_transfers(&sender, &[forged.clone(), honest.clone(), forged.clone()]).await;
        let outcomes = receive_outcomes(&mut receiver, 3).await;
        assert!(matches!(outcomes[..], [Outcome::Invalid, Outcome::Final(_), Outcome::Invalid]));
    }
}

#[tokio::test]
async fn excess_waits_for_the_window_and_is_shed_unverified_when_that_stays_closed() {
    let mut cluster = Cluster::start();
    let gateway = cluster.start_gateway_with(|config| config.max_in_flight = NonZeroUsize::new(26));
    let mut transfers = sign_payments(&cluster, 200);
    let client = cluster.connect_client(&[gateway.get_address()]);
    let submissions = transfers.drain(100..).map(|transfer| client.submit(transfer));
    let outcomes = futures::future::join_all(submissions).await;
    assert!(outcomes.iter().all(|outcome| matches!(outcome, Outcome::Final(_))));

    for mut validator in cluster.validators.drain(..2) {
        validator.shutdown().await;
    }
    let (mut receiver, sender) = connect_stream(&gateway).await;
    transfers[99].signature[0] ^= 1;
    send_transfers(&sender, &transfers).await;
    let outcomes = receive_outcomes(&mut receiver, 100).await;
    // The window counts bytes, and these payments have no memo.
    let admitted_count = (26 * 160_usize).div_ceil(codec::get_encoded_length(&transfers[0]));
    let (admitted, shed) = outcomes.split_at(admitted_count);
    assert!(admitted.iter().all(|outcome| *outcome == Outcome::Pending(PendingReason::NoQuorum)));
    assert!(shed.iter().all(|outcome| *outcome == Outcome::Overloaded));
}

#[tokio::test]
async fn malformed_frame_closes_only_its_connection() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut receiver, sender) = connect_stream(&gateway).await;
    // A tag, and a truncated `Submit`.
    sender.try_send(vec![0; 40].into()).unwrap();
    assert!(receiver.receive().await.is_err());
    let transfer = cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    let operation = Operation::Submit { transfer, notify_spendable: false };
    let reply = gateway.get_handle().execute(operation).await;
    assert!(matches!(reply, Reply::Outcome(Outcome::Final(_))));
}

#[tokio::test]
async fn client_that_does_not_read_is_disconnected() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (_unread_receiver, sender) = connect_stream(&gateway).await;
    let replays = vec![cluster.test.sign_transfer(0, 0, &[(1, 1)]); 2000];
    let flood = async { while send_transfers(&sender, &replays).await {} };
    tokio::time::timeout(TIMEOUT, flood).await.expect("the gateway closes the connection");
    let client = cluster.connect_client(&[gateway.get_address()]);
    let outcome = client.submit(cluster.test.sign_transfer(1, 0, &[(0, 1)])).await;
    assert!(matches!(outcome, Outcome::Final(_)));
}

#[tokio::test]
async fn shutdown_answers_the_admitted_operations() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let handle = gateway.get_handle().clone();
    let [admitted, late] = [0, 1].map(|sender| {
        let transfer = cluster.test.sign_transfer(sender, 0, &[(2, 1)]);
        handle.execute(Operation::Submit { transfer, notify_spendable: false })
    });
    let (admitted, (), late) = tokio::join!(biased; admitted, gateway.shut_down(), late);
    assert!(matches!(admitted, Reply::Outcome(Outcome::Final(_))));
    assert!(matches!(late, Reply::Outcome(Outcome::Overloaded)));
}

#[tokio::test]
async fn operation_after_the_shutdown_is_shed() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let handle = gateway.get_handle().clone();
    gateway.shut_down().await;
    let transfer = cluster.test.sign_transfer(0, 0, &[(1, 1)]);
    let read =
        Operation::Read { address: transfer.transfer.get_slot().sender, min_sequence: Sequence(0) };
    assert!(matches!(handle.execute(read).await, Reply::Failed(Failure::Overloaded)));
    let reply = handle.execute(Operation::Submit { transfer, notify_spendable: false }).await;
    assert!(matches!(reply, Reply::Outcome(Outcome::Overloaded)));
}

#[test]
fn spare_votes_is_a_number_or_all() {
    let parse_value = |value: &str| {
        let text =
            format!("network = 'n'\nkey = 'k'\nlisten = '127.0.0.1:0'\nspare_votes = {value}");
        toml::from_str::<Config>(&text)
    };
    for (value, expected) in [("5", SpareVotes::Count(5)), ("'all'", SpareVotes::All)] {
        let config = parse_value(value).unwrap();
        assert_eq!(config.spare_votes, Some(expected));
        assert_eq!(toml::from_str(&toml::to_string(&config).unwrap()), Ok(config));
    }
    let message = parse_value("'some'").unwrap_err().to_string();
    assert!(message.contains("a number from 0 to 255, or \"all\""), "{message}");
}

#[tokio::test]
async fn unknown_operation_is_unsupported_and_its_connection_continues() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let (mut receiver, sender) = connect_stream(&gateway).await;
    let transfers = sign_payments(&cluster, 2);
    let submit = Operation::Submit { transfer: transfers[0].clone(), notify_spendable: false };
    let frame = codec::encode(&((0u64, submit), (7u64, [200u8, 1, 2, 3])));
    sender.send(frame.into()).await.unwrap();

    let expected = GatewayMessage::Reply { tag: 7, reply: Reply::Failed(Failure::Unsupported) };
    assert_eq!(decode_frame(&receiver.receive().await.unwrap()), Ok(vec![expected]));
    assert_eq!(receive_outcomes(&mut receiver, 1).await, [Outcome::Final(0)]);
    send_transfers(&sender, &transfers[1..]).await;
    assert_eq!(receive_outcomes(&mut receiver, 1).await, [Outcome::Final(0)]);
}
