//! `quorumpay wallet history` and `wallet sign-query`, with indexers that are behind or private.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
};

use quorumpay_harness::{cluster::ClusterOptions, process_id::ProcessId};
use quorumpay_indexer::{ClientError, IndexerClient};
use quorumpay_protocol::{ValidatorIndex, testing::TestNetwork};
use quorumpay_wallet::{KeyOrigin, WalletDirectory};

use crate::{
    indexer::restart_indexer,
    network::{TIMEOUT, TestCluster},
    shell::{Shell, expect_exit_code},
};

const PASSPHRASE: &str = "correct horse";

/// Starts two indexers, and a shell with the wallets `payer` and `payee` of accounts 0 and 1.
async fn start_cluster(passphrase: Option<&str>) -> (TestCluster, Shell) {
    let add_indexers = |options| ClusterOptions { indexer_count: 2, ..options };
    let (test, shell) =
        (TestCluster::start_with_options(4, &[9999], add_indexers).await, Shell::new());
    std::fs::create_dir(shell.get_path("devnet")).unwrap();
    shell.write_file("devnet/network.toml", test.get_network().get_file().to_toml());
    for (account, name) in ["payer", "payee"].into_iter().enumerate() {
        let key = TestNetwork::derive_account_key(account);
        WalletDirectory::create(shell.get_path(name), &key, KeyOrigin::Imported, passphrase)
            .unwrap();
    }
    (test, shell)
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_that_is_behind_is_skipped_or_reported() {
    let (test, shell) = start_cluster(None).await;
    let stale = test.cluster.get_process(ProcessId::indexer(0));
    restart_indexer(stale, |config| config.sources = Some([ValidatorIndex(0)].into())).await;
    test.cluster.wait_until_ready().await.unwrap();
    test.get_validator(0).kill().await.unwrap();
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1); 1001])).await;
    for validator in 1..4 {
        test.wait_for_status(validator, |status| status.applied_count == 1).await;
    }

    shell.write_file("history.csv", "the last statement");
    let command = format!("wallet history --indexer {}", test.get_network().get_file().indexers[0]);
    for (arguments, expected) in [
        ("--wallet payee --csv history.csv", "0 of the 1001 credits"),
        ("--wallet payer --limit 1", "0 of the 1 transfers"),
    ] {
        let message = shell.expect_error(7, &format!("{command} {arguments}"));
        assert!(message.contains(expected), "{message}");
    }
    assert_eq!(shell.read_file("history.csv"), "the last statement");
    shell.run_command("wallet history --wallet payee --csv history.csv");
    assert_eq!(shell.read_file("history.csv").lines().count(), 1002);
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_that_lists_less_than_it_claims_is_reported() {
    let (test, shell) = start_cluster(None).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.assert_converges(1).await;
    for (cursor, expected) in [("null", "0 of the 1 credits"), ("\"00\"", "page has 0 entries")] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        // One body serves as the counts and as the page.
        let counts = r#""next_sequence":"0","credit_count":"1""#;
        let body = format!(r#"{{{counts},"entries":[],"cursor":{cursor},"is_current":true}}"#);
        std::thread::spawn(move || {
            for mut stream in listener.incoming().take(2).map(Result::unwrap) {
                BufReader::new(&stream).lines().map(Result::unwrap).find(String::is_empty);
                write!(stream, "HTTP/1.0 200 OK\r\n\r\n{body}").unwrap();
            }
        });
        let command = format!("wallet history --wallet payee --indexer http://{address}");
        let message = shell.expect_error(7, &command);
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_signs_queries_for_a_private_indexer() {
    let (test, shell) = start_cluster(Some(PASSPHRASE)).await;
    let private = test.cluster.get_process(ProcessId::indexer(0));
    restart_indexer(private, |config| config.public = false).await;
    test.cluster.wait_until_ready().await.unwrap();
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.assert_converges(1).await;
    let run_with_passphrase = |arguments: &str| {
        expect_exit_code(shell.build_command(arguments).env("QUORUMPAY_PASSPHRASE", PASSPHRASE), 0)
    };
    let urls = &test.get_network().get_file().indexers;
    let history =
        run_with_passphrase(&format!("wallet history --wallet payee --indexer {}", urls[0]));
    assert_eq!(history["entries"][0]["amount"], "0.000001");
    let public = shell.run_command(&format!("wallet history --wallet payee --indexer {}", urls[1]));
    assert_eq!(public["entries"][0]["transfer_id"], history["entries"][0]["transfer_id"]);

    let mut client = IndexerClient::new(&urls[0], TIMEOUT).unwrap();
    let address = test.get_network().format_address(&TestNetwork::derive_address(1));
    let result = client.read_counts(&address).await;
    assert!(matches!(result, Err(ClientError::Problem { status: 401, .. })), "{result:?}");
    let query = run_with_passphrase("wallet sign-query --wallet payee");
    client.set_credential(query["authorization"].as_str().unwrap().parse().unwrap());
    assert_eq!(client.read_counts(&address).await.unwrap().credit_count.0, 1);
}
