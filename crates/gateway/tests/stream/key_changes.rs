//! Each key change crosses a client's link at most once.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use quorumpay_client::{
    Operation, fetch_key_changes,
    stream::{FrameBuilder, GatewayMessage, decode_frame},
};
use quorumpay_protocol::{Sequence, message::Response, testing::TestNetwork};
use quorumpay_testkit::{Role, ServedCluster};

use crate::cluster::{Cluster, connect_stream};

#[tokio::test]
async fn gateway_omits_the_key_changes_that_a_client_has_named() {
    let cluster = Cluster::start();
    let gateway = cluster.start_gateway();
    let [known, missing] = [2, 1].map(|counter| cluster.test.certify_key_change(3, counter).0);
    let network = cluster.build_network(&[]);
    let (handle, client) = (gateway.get_handle(), network.get_committee());
    handle.get_network().get_committee().add_key_changes([&known, &missing]).unwrap();
    client.add_key_change(&known).unwrap();

    let (mut builder, address) = (FrameBuilder::default(), TestNetwork::derive_address(0));
    builder.push_known_keys(client);
    builder.push_operation(0, &Operation::Read { address, min_sequence: Sequence::ZERO });
    let (mut receiver, sender) = connect_stream(&gateway).await;
    for frame in builder.take_frames() {
        sender.send(frame).await.unwrap();
    }
    let messages = decode_frame(&receiver.receive().await.unwrap()).unwrap();
    let [GatewayMessage::KeyChanges(changes), GatewayMessage::Reply { tag: 0, .. }] = &messages[..]
    else {
        panic!("expected the changes and the reply, got {messages:?}");
    };
    assert_eq!(changes[..], [Arc::new(missing)]);
}

#[tokio::test]
async fn key_changes_are_downloaded_once() {
    let cluster = ServedCluster::start(TestNetwork::new(40, &[1]), Role::Public);
    let (change, sent_count) =
        (cluster.test.certify_key_change(0, 1).0, Arc::new(AtomicUsize::new(0)));
    for node in &cluster.nodes {
        let (mut node, sent_count) = (node.lock(), sent_count.clone());
        node.network.get_committee().add_key_change(&change).unwrap();
        node.interceptor = Some(Box::new(move |_, response| {
            if let Response::KeyChanges(changes) = &response {
                sent_count.fetch_add(changes.len(), SeqCst);
            }
            Some(response)
        }));
    }
    fetch_key_changes(&cluster.test.network).await;
    assert_eq!(cluster.test.network.get_committee().count_key_changes(), 1);
    // If the first validator stalls, four more are asked.
    assert!(sent_count.load(SeqCst) <= 5, "{sent_count:?}");
}
