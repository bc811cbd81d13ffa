//! The import of an account's history from indexers that refuse a credential or answer slowly.

use std::time::Duration;

use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_indexer_client::{ClientError, IndexerClient};
use quorumpay_protocol::{Sequence, Slot, Transfer, testing::TestNetwork};
use quorumpay_testkit::{Role, ServedCluster};
use quorumpay_wallet::*;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::TcpListener,
    time::sleep,
};

/// Returns the URL of a server that answers with each of `statuses` once. A body takes `delay_count`
/// delays of 100 ms, with 10 KB of white space before each.
async fn serve_problems(statuses: &'static [u16], delay_count: usize) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        for status in statuses {
            let mut stream = listener.accept().await.unwrap().0;
            let mut lines = BufReader::new(&mut stream).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let head = format!("HTTP/1.1 {status} Problem\r\nConnection: close\r\n\r\n");
            stream.write_all(head.as_bytes()).await.unwrap();
            for _ in 0..delay_count {
                stream.write_all(&[b' '; 10_000]).await.unwrap();
                sleep(Duration::from_millis(100)).await;
            }
            stream.write_all(br#"{"code": "problem", "detail": ""}"#).await.unwrap();
        }
    });
    url
}

#[tokio::test]
async fn response_that_keeps_arriving_outlasts_the_timeout() {
    let client = IndexerClient::new(&serve_problems(&[410], 60).await, Duration::from_secs(5));
    let error = client.unwrap().read_transfer("address", 0).await.err().unwrap();
    assert!(matches!(error, ClientError::Problem { status: 410, .. }), "{error}");
}

#[tokio::test]
async fn refused_credential_is_signed_again_for_the_time_of_the_validators() {
    let cluster = ServedCluster::start(TestNetwork::new(4, &[100, 100]), Role::Public);
    let (network, urls) = (cluster.test.network.clone(), [serve_problems(&[401, 410], 0).await]);
    let config =
        ClientConfig { timeout: Duration::from_secs(60), ..ClientConfig::new(Route::Direct) };
    let client = Client::connect(network.clone(), config);
    for sequence in 0..2 {
        let transfer = cluster.test.sign_transfer(0, sequence, &[(1, 1)]);
        client.submit_certificate(cluster.test.certify_transfer(&transfer)).await.unwrap();
    }
    let (key, mut store) = (TestNetwork::derive_account_key(0), MemoryStore::default());
    initialize_store(&mut store, (&key).into(), KeyOrigin::Imported).unwrap();
    let wallet = Wallet::start(WalletMachine::open(network, key, store, [0; 32]).unwrap(), client);
    wallet.restore_sequence(RestorePolicy::Quorum).await.unwrap();
    let error = wallet.import_history(&urls).await.unwrap_err();
    assert!(error.to_string().contains("does not retain 1 "), "{error}");
}

#[tokio::test]
async fn confirmed_refund_does_not_overtake_the_history_of_a_running_restore() {
    let cluster = ServedCluster::start(TestNetwork::new(4, &[100, 100]), Role::Public);
    let (network, key) = (cluster.test.network.clone(), TestNetwork::derive_account_key(0));
    let config =
        ClientConfig { timeout: Duration::from_secs(60), ..ClientConfig::new(Route::Direct) };
    let client = Client::connect(network.clone(), config);
    let credit = cluster.test.certify_transfer(&cluster.test.sign_transfer(1, 0, &[(0, 50)]));
    let refund = Refund::new(&network, &credit.into(), None).unwrap();
    // Another store has refunded the whole payment.
    let slot = Slot { sender: (&key).into(), sequence: Sequence::ZERO };
    let transfer = Transfer::new(slot, vec![refund.get_payment().output.clone()]).unwrap();
    let certificate = cluster.test.certify_transfer(&transfer.sign(network.get_id(), &key));
    // Validators serve only the last certificate.
    let last = cluster.test.certify_transfer(&cluster.test.sign_transfer(0, 1, &[(1, 1)]));
    client.submit_certificate(certificate.clone()).await.unwrap();
    client.submit_certificate(last).await.unwrap();

    let mut store = MemoryStore::default();
    initialize_store(&mut store, (&key).into(), KeyOrigin::Imported).unwrap();
    let wallet = Wallet::start(WalletMachine::open(network, key, store, [0; 32]).unwrap(), client);
    let refund_guard = wallet.mark_restoring();
    let progress = wallet.restore_sequence(RestorePolicy::Quorum).await.unwrap();
    assert_eq!(progress.missing_transfer_count, 1);
    wallet.confirm_repeats(vec![refund.get_payment().key.clone()]).await.unwrap();
    let result = wallet.refund(refund.clone()).await;
    assert!(matches!(result, Err(WalletError::PossibleRepeat { .. })), "{result:?}");
    wallet.import_certificates(vec![certificate]).await.unwrap();
    drop(refund_guard);

    wallet.confirm_repeats(vec![refund.get_payment().key.clone()]).await.unwrap();
    let result = wallet.refund(refund).await;
    assert!(matches!(result, Err(WalletError::RefundExceeded { .. })), "{result:?}");
}

#[tokio::test]
async fn refund_is_stored_at_once_during_a_restore() {
    let cluster = ServedCluster::start(TestNetwork::new(4, &[100, 100]), Role::Public);
    let (network, key) = (cluster.test.network.clone(), TestNetwork::derive_account_key(0));
    let config =
        ClientConfig { timeout: Duration::from_secs(60), ..ClientConfig::new(Route::Direct) };
    let client = Client::connect(network.clone(), config);
    let credit = cluster.test.certify_transfer(&cluster.test.sign_transfer(1, 0, &[(0, 50)]));
    let refund = Refund::new(&network, &credit.into(), None).unwrap();
    let payment = refund.get_payment().clone();
    let mut store = MemoryStore::default();
    initialize_store(&mut store, (&key).into(), KeyOrigin::Generated).unwrap();
    let wallet = Wallet::start(WalletMachine::open(network, key, store, [0; 32]).unwrap(), client);

    let _refund_guard = wallet.mark_restoring();
    // The call is dropped after its first poll, as by a timeout.
    tokio::select! { biased; _ = wallet.refund(refund) => {}, () = std::future::ready(()) => {} }
    let mut changed = payment;
    changed.output.amount.0 -= 1;
    let result = wallet.pay(changed).await;
    assert!(matches!(result, Err(WalletError::KeyConflict(_))), "{result:?}");
}
