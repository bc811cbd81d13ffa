//! An ingress whose batchers work, fail or lie. Its clients know no other gateway.

use std::{
    collections::HashSet,
    fs,
    sync::{Arc, mpsc},
};

use futures::future::join_all;
use quorumpay_client::{
    CertifiedTransfer, Client, ClientConfig, Failure, Operation, Outcome, PendingReason, Pipeline,
    Refusal, Reply, Route,
    stream::{FrameBuilder, GATEWAY_OPTIONS, PROBE_FRAME, TaggedOperation, decode_frame},
};
use quorumpay_harness::{
    cluster::{ClusterOptions, Process},
    process_id::ProcessId,
};
use quorumpay_protocol::{
    AccountState, Amount, Network, Sequence, SignedTransfer, testing::TestNetwork,
};
use quorumpay_service::load_key_file;
use quorumpay_transport::{Listener, ListenerOptions};
use tokio_util::task::AbortOnDropHandle;

use crate::network::{TIMEOUT, TestCluster, wait_until};

const SENDER_COUNT: usize = 16;
const BALANCE: u64 = 100;
const ADMITTED_METRIC: &str = "quorumpay_gateway_admitted_transfers_total";
const FORWARDED_METRIC: &str = "quorumpay_gateway_forwarded_operations_total";
const FALLBACKS_METRIC: &str = "quorumpay_gateway_fallbacks_total";

/// The last gateway is the ingress.
struct IngressCluster {
    test: TestCluster,
    ingress_index: usize,
}

impl IngressCluster {
    async fn start(batcher_count: usize) -> Self {
        let configure = |options| ClusterOptions {
            gateway_count: batcher_count + 1,
            batcher_count: Some(batcher_count),
            ..options
        };
        let test = TestCluster::start_with_options(4, &[BALANCE; SENDER_COUNT], configure).await;
        Self { test, ingress_index: batcher_count }
    }

    fn get_gateway(&self, index: usize) -> &Process {
        self.test.cluster.get_process(ProcessId::gateway(index))
    }

    async fn fetch_metric(&self, gateway_index: usize, name: &str) -> f64 {
        self.get_gateway(gateway_index).fetch_metric(name).await.unwrap()
    }

    fn build_client_settings(&self) -> (Arc<Network>, ClientConfig) {
        let mut file = self.test.get_network().get_file().clone();
        file.gateways.drain(..self.ingress_index);
        let config = ClientConfig { timeout: TIMEOUT, ..ClientConfig::new(Route::Gateways) };
        (Arc::new(Network::new(file).unwrap()), config)
    }

    /// Returns the replies to `operation`, of which a certificate with `notify_spendable` has two.
    async fn execute_operation(&self, operation: Operation) -> Vec<Reply> {
        let (network, config) = self.build_client_settings();
        let (pipeline, mut receiver) = Pipeline::connect(network, config);
        pipeline.send(vec![(0, operation)]);
        drop(pipeline);
        let mut replies = Vec::new();
        while let Some(completions) = receiver.recv().await {
            replies.extend(completions.into_iter().map(|completion| completion.reply));
        }
        replies
    }

    async fn assert_spendable(&self, transfer: SignedTransfer) {
        let operation = Operation::Submit { transfer, notify_spendable: true };
        let replies = self.execute_operation(operation).await;
        assert!(
            matches!(replies[..], [Reply::Outcome(Outcome::Final(_)), Reply::Spendable]),
            "{replies:?}"
        );
    }

    /// Has `sender` pay 1 with `sequence`, and checks its state in both kinds of read.
    async fn pay_and_check_state(&self, sender: usize, sequence: u64) {
        self.assert_spendable(self.test.keys.sign_transfer(sender, sequence, &[(SENDER_COUNT, 1)]))
            .await;
        let (address, min_sequence) = (TestNetwork::derive_address(sender), Sequence(sequence + 1));
        let (balance, next_sequence) = (Amount(BALANCE - sequence - 1), min_sequence);
        let expected = AccountState { balance, next_sequence, ..AccountState::default() };
        let replies = self.execute_operation(Operation::Read { address, min_sequence }).await;
        assert!(matches!(replies[..], [Reply::Account(state)] if state == expected), "{replies:?}");
        let (network, config) = self.build_client_settings();
        let client = Client::connect(network, config);
        assert_eq!(client.read_account(address, min_sequence).await, Ok(expected));
    }

    async fn pay_from_all_senders(&self, sequence: u64) {
        join_all((0..SENDER_COUNT).map(|sender| self.pay_and_check_state(sender, sequence))).await;
    }

    /// Restarts the ingress, which forgets earlier failures, with a mock at the endpoint of the stopped
    /// batcher 0. The mock answers probes, and gives each tag and operation the replies of `answer`.
    async fn start_mock_batcher(
        &self,
        answer: impl Fn(u64, &Operation) -> Vec<Reply> + Send + 'static,
    ) -> AbortOnDropHandle<()> {
        let ingress = self.get_gateway(self.ingress_index);
        ingress.kill().await.unwrap();
        let key = load_key_file(&self.get_gateway(0).get_setup().get_key_path()).unwrap();
        let address = self.test.get_network().get_file().gateways[0].endpoint.parse().unwrap();
        let mut listener = wait_until(async || {
            Listener::bind(address, &key, ListenerOptions::new(GATEWAY_OPTIONS)).ok()
        })
        .await;
        ingress.start().unwrap();
        wait_until(async || ingress.check_ready().await.ok()).await;
        AbortOnDropHandle::new(tokio::spawn(async move {
            let mut connection = listener.accept().await;
            while let Ok(frame) = connection.receiver.receive().await {
                let mut builder = FrameBuilder::default();
                if frame == PROBE_FRAME {
                    builder.push_probe();
                } else {
                    for (tag, operation) in decode_frame::<TaggedOperation>(&frame).unwrap() {
                        builder.push_replies(
                            answer(tag, &operation).into_iter().map(|each| (tag, each)),
                        );
                    }
                }
                for frame in builder.take_frames() {
                    connection.sender.try_send(frame).ok();
                }
            }
        }))
    }
}

#[tokio::test]
async fn ingress_serves_its_clients_while_batchers_pause_die_and_return() {
    let cluster = IngressCluster::start(2).await;
    cluster.pay_from_all_senders(0).await;
    assert!(cluster.fetch_metric(2, FORWARDED_METRIC).await > 0.0);
    for batcher in 0..2 {
        assert!(cluster.fetch_metric(batcher, ADMITTED_METRIC).await > 0.0);
    }
    cluster.get_gateway(0).pause_and_wait().unwrap();
    cluster.pay_from_all_senders(1).await;
    cluster.get_gateway(1).kill().await.unwrap();
    cluster.pay_from_all_senders(2).await;
    assert!(cluster.fetch_metric(2, ADMITTED_METRIC).await >= SENDER_COUNT as f64);
    cluster.test.assert_converges(3 * SENDER_COUNT as u64).await;

    cluster.get_gateway(1).start().unwrap();
    let mut sequence = 2;
    wait_until(async || {
        sequence += 1;
        cluster.pay_and_check_state(0, sequence).await;
        let admitted_count = cluster.get_gateway(1).fetch_metric(ADMITTED_METRIC).await.ok()?;
        (admitted_count > 0.0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn ingress_returns_no_unproven_reply_of_a_batcher() {
    let cluster = IngressCluster::start(1).await;
    cluster.get_gateway(0).kill().await.unwrap();
    let false_state =
        AccountState { balance: Amount(9999), next_sequence: Sequence(99), ..Default::default() };
    let false_replies = [
        (Some(Outcome::Refused(Refusal::InsufficientFunds)), Some(Reply::Account(false_state))),
        (Some(Outcome::Pending(PendingReason::OutcomeUnknown)), None),
        (Some(Outcome::Overloaded), Some(Reply::Failed(Failure::Overloaded))),
        (Some(Outcome::Invalid), Some(Reply::Failed(Failure::Unsupported))),
        (None, None),
    ];
    for (sender, (outcome, other_reply)) in false_replies.into_iter().enumerate() {
        let answer = move |_, operation: &Operation| match operation {
            Operation::Submit { .. } => Vec::from_iter(outcome.clone().map(Reply::Outcome)),
            _ => Vec::from_iter(other_reply.clone()),
        };
        let _mock = cluster.start_mock_batcher(answer).await;
        cluster.pay_and_check_state(sender, 0).await;
        assert!(cluster.fetch_metric(1, FALLBACKS_METRIC).await > 0.0);
    }

    let overdraft = cluster.test.keys.sign_transfer(9, 0, &[(0, BALANCE + 1)]);
    let operation = Operation::Submit { transfer: overdraft, notify_spendable: false };
    let replies = cluster.execute_operation(operation).await;
    assert!(
        matches!(replies[..], [Reply::Outcome(Outcome::Refused(Refusal::InsufficientFunds))]),
        "{replies:?}"
    );
}

#[tokio::test]
async fn certificate_that_a_batcher_withholds_reaches_the_validators() {
    let cluster = IngressCluster::start(1).await;
    cluster.get_gateway(0).kill().await.unwrap();
    cluster.test.kill_relays().await;
    let keys = &cluster.test.keys;
    let withheld = [0, 1].map(|sender| keys.sign_transfer(sender, 0, &[(2, 1)]));
    let certificates = withheld.each_ref().map(|transfer| {
        CertifiedTransfer::verify(&keys.network, &keys.certify_transfer(transfer)).unwrap()
    });
    let answer = move |_, operation: &Operation| {
        let Operation::Submit { transfer: signed, notify_spendable } = operation else {
            return vec![Reply::Failed(Failure::Overloaded)];
        };
        let certified = certificates.iter().find(|each| *each.get_transfer() == signed.transfer);
        let outcome = certified.cloned().map(Outcome::Final);
        let outcome = outcome.unwrap_or(Outcome::Pending(PendingReason::SequenceGap));
        let spendable = notify_spendable.then_some(Reply::Spendable);
        [Reply::Outcome(outcome)].into_iter().chain(spendable).collect()
    };
    let _mock = cluster.start_mock_batcher(answer).await;
    let [first, second] = withheld;
    cluster.assert_spendable(first).await;
    cluster.test.assert_converges(1).await;

    for transfer in [second, keys.sign_transfer(1, 1, &[(2, 1)])] {
        let operation = Operation::Submit { transfer, notify_spendable: false };
        let replies = cluster.execute_operation(operation).await;
        assert!(matches!(replies[..], [Reply::Outcome(Outcome::Final(_))]), "{replies:?}");
    }
    cluster.test.assert_converges(3).await;
}

#[tokio::test]
async fn gateways_that_name_each_other_as_batchers_forward_once() {
    let cluster = IngressCluster::start(1).await;
    let (gateway, entries) =
        (cluster.get_gateway(0), &cluster.test.get_network().get_file().gateways);
    gateway.kill().await.unwrap();
    let path = gateway.get_setup().get_config_path();
    let list_batcher = |index: usize| format!("batchers = [\"{}\"]", entries[index].endpoint);
    let config = fs::read_to_string(&path).unwrap();
    assert!(config.contains(&list_batcher(0)), "{config}");
    fs::write(&path, config.replace(&list_batcher(0), &list_batcher(1))).unwrap();
    gateway.start().unwrap();
    wait_until(async || gateway.check_ready().await.ok()).await;
    cluster.pay_from_all_senders(0).await;
    assert!(cluster.fetch_metric(0, ADMITTED_METRIC).await > 0.0);
    assert_eq!(cluster.fetch_metric(0, FORWARDED_METRIC).await, 0.0);
}

#[tokio::test]
async fn forwarded_tags_tell_a_batcher_the_clients_apart() {
    let cluster = IngressCluster::start(1).await;
    cluster.get_gateway(0).kill().await.unwrap();
    let (tag_sender, tags) = mpsc::channel();
    let answer = move |tag, operation: &Operation| {
        tag_sender.send(tag).ok();
        vec![operation.to_overloaded_reply()]
    };
    let _mock = cluster.start_mock_batcher(answer).await;
    cluster.pay_from_all_senders(0).await;
    // A probe of the ingress itself has no client.
    let clients =
        HashSet::<_>::from_iter(tags.try_iter().map(|tag| tag >> 40).filter(|bits| *bits > 0));
    let sources = HashSet::<_>::from_iter(clients.iter().map(|bits| bits >> 12));
    assert!(clients.len() > SENDER_COUNT / 2 && sources.len() == 1, "{clients:x?}");
}
