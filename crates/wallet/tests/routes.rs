//! The async wallet against four validators on loopback, whose only gateways lie.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use quorumpay_client::{
    Client, ClientConfig, Operation, Outcome, PendingReason, Refusal, Reply, Route,
    stream::{GATEWAY_OPTIONS, GatewayMessage, TaggedOperation, decode_frame},
};
use quorumpay_protocol::{
    AccountState, Amount, Certificate, GatewayEntry, Network, Output, SigningKey, codec,
    testing::TestNetwork,
};
use quorumpay_testkit::{Role, ServedCluster};
use quorumpay_transport::{AcceptedConnection, Listener, ListenerOptions};
use quorumpay_wallet::*;
use tokio::time::timeout;

/// Far above any expected wait, for a loaded machine.
const TIMEOUT: Duration = Duration::from_secs(60);

/// Forwards nothing, acknowledges every certificate, and answers each transfer with `outcome`.
async fn serve_false_replies(
    mut connection: AcceptedConnection,
    outcome: Outcome<Box<Certificate>>,
) {
    while let Ok(frame) = connection.receiver.receive().await {
        for (tag, operation) in decode_frame::<TaggedOperation>(&frame).unwrap_or_default() {
            let reply = match operation {
                Operation::Submit { .. } => Reply::Outcome(outcome.clone()),
                Operation::SubmitCertificate(_) => Reply::Acknowledged,
                _ => Reply::Account(AccountState {
                    balance: Amount(1_000_000),
                    ..Default::default()
                }),
            };
            connection
                .sender
                .try_send(codec::encode(&GatewayMessage::Reply { tag, reply }).into())
                .ok();
        }
    }
}

/// Starts the wallet of account 0. Accounts 0 and 1 have 100 base units each.
fn start_wallet(outcome: Outcome<Box<Certificate>>) -> (ServedCluster, Client, Wallet) {
    let (cluster, client, machine) =
        open_machine(outcome, TestNetwork::derive_account_key(0).into());
    (cluster, client.clone(), Wallet::start(machine, client))
}

fn open_machine(
    outcome: Outcome<Box<Certificate>>,
    account_key: AccountKey,
) -> (ServedCluster, Client, WalletMachine<MemoryStore>) {
    let cluster = ServedCluster::start(TestNetwork::new(4, &[100, 100]), Role::Public);
    let (key, options) = (SigningKey::from_seed(&[7; 32]), ListenerOptions::new(GATEWAY_OPTIONS));
    let mut listener = Listener::bind(([127, 0, 0, 1], 0).into(), &key, options).unwrap();
    let (public_key, endpoint) = (key.get_public_key(), listener.get_local_address().to_string());
    let mut file = cluster.test.network.get_file().clone();
    file.gateways = vec![GatewayEntry { public_key, endpoint, http_url: None, validator: None }; 2];
    tokio::spawn(async move {
        loop {
            tokio::spawn(serve_false_replies(listener.accept().await, outcome.clone()));
        }
    });

    let network = Arc::new(Network::new(file).unwrap());
    let mut store = MemoryStore::default();
    initialize_store(&mut store, account_key.get_address(), KeyOrigin::Generated).unwrap();
    let machine = WalletMachine::open(network.clone(), account_key, store, rand::random()).unwrap();
    let config =
        ClientConfig { timeout: Duration::from_secs(1), ..ClientConfig::new(Route::Gateways) };
    (cluster, Client::connect(network, config), machine)
}

fn build_payment(key: &str) -> Payment {
    let output = Output {
        recipient: TestNetwork::derive_address(1),
        amount: Amount(5),
        memo: Default::default(),
    };
    Payment { key: key.parse().unwrap(), output }
}

#[tokio::test]
async fn false_refusal_moves_a_payment_to_the_direct_route() {
    let lies = [
        Outcome::Refused(Refusal::InsufficientFunds),
        Outcome::Pending(PendingReason::OutcomeUnknown),
    ];
    for outcome in lies {
        let (cluster, _, wallet) = start_wallet(outcome);
        let receipt = wallet.pay_with_timeout(build_payment("a"), TIMEOUT).await.unwrap();
        assert_eq!(receipt.certificate.verify(&cluster.test.network), Ok(receipt.transfer_id));
    }
}

#[tokio::test]
async fn false_acknowledgment_loses_no_certificate() {
    let (cluster, _, wallet) = start_wallet(Outcome::Overloaded);
    let certificate = cluster.test.certify_transfer(&cluster.test.sign_transfer(1, 0, &[(0, 5)]));
    timeout(TIMEOUT, wallet.receive_certificate(certificate)).await.unwrap().unwrap();
    assert_eq!(wallet.synchronize().await.unwrap().proven_balance, Amount(105));
}

#[tokio::test]
async fn false_balance_is_never_reported() {
    let (_cluster, client, _) = start_wallet(Outcome::Overloaded);
    let address = TestNetwork::derive_address(0);
    let mut routes = RouteRotation::new(client, &address);
    let read_balance = async {
        loop {
            match routes.select_client().read_account(address, 0).await {
                Ok(account) => return account.balance,
                Err(_) => routes.advance_route(),
            }
        }
    };
    assert_eq!(timeout(TIMEOUT, read_balance).await, Ok(Amount(100)));
}

#[tokio::test]
async fn timeout_says_whether_the_wallet_keeps_the_payment() {
    let (cluster, _, wallet) = start_wallet(Outcome::Overloaded);
    wallet.synchronize().await.unwrap();
    drop(cluster);
    wallet.enqueue(vec![build_payment("signed")]).await.unwrap();
    let pay = |key| wallet.pay_with_timeout(build_payment(key), Duration::from_millis(20));
    assert!(matches!(pay("signed").await, Err(WalletError::Timeout(_))));
    assert!(matches!(pay("unsigned").await, Err(WalletError::Unavailable(_))));

    // Callers resume while the worker is still in the step that ends their payments.
    let wallet = Arc::new(wallet);
    let callers = (0..2000).map(|index| {
        let (wallet, payment) = (wallet.clone(), build_payment(&index.to_string()));
        async move { wallet.pay_with_timeout(payment, Duration::from_millis(200)).await }
    });
    for result in tokio::task::JoinSet::from_iter(callers).join_all().await {
        assert!(matches!(result, Err(WalletError::Unavailable(_))), "{result:?}");
    }
    assert_eq!(wallet.get_progress().unwrap().unfinished_count, 1);
}

#[derive(Default)]
struct RemoteSigner {
    is_down: AtomicBool,
}

impl Signer for RemoteSigner {
    fn sign_digest(&self, digest: [u8; 32]) -> BoxFuture<'_, Result<[u8; 64], SignerError>> {
        Box::pin(async move {
            tokio::task::yield_now().await;
            match self.is_down.load(Relaxed) {
                true => Err("the HSM is down".into()),
                false => Ok(TestNetwork::derive_account_key(0).sign(&digest)),
            }
        })
    }
}

#[tokio::test]
async fn signer_error_fails_that_payment_alone() {
    let key = AccountKey::External(TestNetwork::derive_address(0));
    let (_cluster, client, machine) =
        open_machine(Outcome::Refused(Refusal::InsufficientFunds), key);
    let signer = Arc::new(RemoteSigner::default());
    let wallet = Wallet::start_with_signer(machine, client, signer.clone());
    wallet.synchronize().await.unwrap();
    signer.is_down.store(true, Relaxed);
    let error = wallet.pay_with_timeout(build_payment("a"), TIMEOUT).await.unwrap_err();
    assert!(matches!(error, WalletError::SignerFailed(cause) if cause == "the HSM is down"));
    signer.is_down.store(false, Relaxed);
    assert_eq!(wallet.pay_with_timeout(build_payment("a"), TIMEOUT).await.unwrap().output_index, 0);
}

#[tokio::test]
async fn cancellation_ends_the_waiting_call() {
    let (_cluster, client, mut machine) =
        open_machine(Outcome::Overloaded, TestNetwork::derive_account_key(0).into());
    // An owner would sign at once.
    machine.require_agreement();
    let wallet = Wallet::start(machine, client);
    wallet.cancel_payments(vec!["unused".parse().unwrap()]).await.unwrap();
    // The three calls share one step, so the payment is never proposed.
    let payment = build_payment("a");
    let (pending, unfinished, result) = tokio::join!(
        wallet.enqueue(vec![payment.clone()]),
        wallet.list_unfinished(),
        wallet.cancel_payments(vec![payment.key.clone()]),
    );
    assert_eq!(
        unfinished.unwrap(),
        [UnfinishedPayment { payment, is_signed: false, expires_at: None }]
    );
    result.unwrap();
    assert!(matches!(
        pending.unwrap().remove(0).wait_for_receipt().await,
        Err(WalletError::Cancelled(_))
    ));
}

#[tokio::test]
async fn cancellation_without_a_quorum_keeps_the_payment_unsigned() {
    let (cluster, _, wallet) = start_wallet(Outcome::Overloaded);
    drop(cluster);
    let payment = build_payment("a");
    wallet.enqueue(vec![payment.clone()]).await.unwrap();
    let result = wallet.cancel_payments(vec![payment.key.clone()]).await;
    assert!(matches!(result, Err(WalletError::CancellationUnconfirmed(_))), "{result:?}");
    let expected = UnfinishedPayment { payment, is_signed: false, expires_at: None };
    assert_eq!(wallet.list_unfinished().await.unwrap(), [expected]);
}

#[tokio::test]
async fn transfer_does_not_leave_after_its_expiry_time() {
    let cluster = ServedCluster::start(TestNetwork::new(4, &[100, 100]), Role::Public);
    let client = Client::connect(cluster.test.network.clone(), ClientConfig::new(Route::Direct));
    let (key, past) = (Arc::new(TestNetwork::derive_account_key(0)), Some(Duration::from_secs(1)));
    let [expired, other] = [1, 2].map(|amount| cluster.test.sign_transfer(0, 0, &[(1, amount)]));
    let action = Action::Submit(expired.clone(), past);
    let result = perform_action_with_key(client.clone(), key, action, 1).await;
    assert!(matches!(result, ActionResult::Expired), "{result:?}");

    // The client's own task must stop too, while the caller does not run.
    let mut submission = Box::pin(client.submit_until(expired, past));
    assert!(submission.as_mut().now_or_never().is_none());
    client.read_account(TestNetwork::derive_address(0), 0).await.unwrap();
    assert!(matches!(client.submit(other).await, Outcome::Final(_)));
}

#[tokio::test]
async fn closed_client_resets_its_connection_to_a_gateway() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, public_key) =
        (listener.local_addr().unwrap(), SigningKey::from_seed(&[7; 32]).get_public_key());
    for (endpoint, http_url) in
        [(address.to_string(), None), (String::new(), Some(format!("http://{address}")))]
    {
        let mut file = TestNetwork::new(4, &[100]).network.get_file().clone();
        file.gateways = vec![GatewayEntry { public_key, endpoint, http_url, validator: None }];
        let config = ClientConfig { home_gateway: Some(0), ..ClientConfig::new(Route::Gateways) };
        let client = Client::connect(Network::new(file).unwrap().into(), config);
        let (socket, _) = listener.accept().await.unwrap();
        socket.readable().await.unwrap();
        drop(client);
        // Only a reset causes an error.
        timeout(TIMEOUT, socket.ready(tokio::io::Interest::ERROR)).await.unwrap().unwrap();
    }
}
