//! Nodes behind TLS listeners on loopback, for tests of processes that open real connections.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use quorumpay_client::VALIDATOR_OPTIONS;
use quorumpay_protocol::{Network, codec, testing::TestNetwork};
use quorumpay_service::Clock;
use quorumpay_transport::{AcceptedConnection, FrameSender, Listener, ListenerOptions};
use quorumpay_validator::{RequestSource, Role};
use tokio::task::JoinSet;

use crate::node::Node;

/// Two ticks of Tokio's timer.
const POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Active validators that run in the current Tokio runtime, on the wall clock.
pub struct ServedCluster {
    /// Its network file has the listeners' endpoints.
    pub test: TestNetwork,
    pub nodes: Vec<Arc<Mutex<Node>>>,
    /// The tasks of each validator. Dropping an entry closes its listener and connections.
    pub servers: Vec<JoinSet<()>>,
}

impl ServedCluster {
    /// Starts each validator of `test`. Every connection gets `role`, whatever its TLS identity.
    pub fn start(mut test: TestNetwork, role: Role) -> Self {
        let (clock, mut file) = (Clock::new(), test.network.get_file().clone());
        let (mut nodes, mut servers) = (Vec::new(), Vec::new());
        for (index, key) in test.validator_keys.iter().enumerate() {
            let mut node = Node::create(&test, index);
            node.start();
            node.submit_attestations(&test);
            let node = Arc::new(Mutex::new(node));
            let options = ListenerOptions::new(VALIDATOR_OPTIONS);
            let listener = Listener::bind(([127, 0, 0, 1], 0).into(), key, options)
                .expect("a loopback port is free");
            file.validators[index].endpoint = listener.get_local_address().to_string();
            servers.push(JoinSet::from_iter([serve_node(node.clone(), listener, role, clock)]));
            nodes.push(node);
        }
        test.network = Arc::new(Network::new(file).expect("only the endpoints have changed"));
        Self { test, nodes, servers }
    }
}

async fn serve_node(node: Arc<Mutex<Node>>, mut listener: Listener, role: Role, clock: Clock) {
    let (mut senders, mut connections) = (Vec::<FrameSender>::new(), JoinSet::new());
    let mut ticks = tokio::time::interval(POLL_INTERVAL);
    loop {
        tokio::select! {
            AcceptedConnection { mut receiver, sender, .. } = listener.accept() => {
                let (node, client) = (node.clone(), RequestSource::new(senders.len() as u64, role));
                senders.push(sender);
                connections.spawn(async move {
                    while let Ok(frame) = receiver.receive().await {
                        let request = codec::decode(&frame).expect("the client is honest");
                        let mut node = node.lock();
                        node.advance_clock_to(clock.now());
                        node.submit_request(client, request);
                    }
                });
            }
            _ = ticks.tick() => {
                let mut node = node.lock();
                node.advance_clock_to(clock.now());
                for reply in node.poll_replies() {
                    let frame = codec::encode(&reply.response).into();
                    senders[reply.connection as usize].try_send(frame).ok();
                }
            }
        }
    }
}
