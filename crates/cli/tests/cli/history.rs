//! `quorumpay wallet history` and `wallet sign-query`, with indexers that are behind, lying or private.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use quorumpay_harness::{cluster::ClusterOptions, process_id::ProcessId};
use quorumpay_indexer_client::{ClientError, IndexerClient};
use quorumpay_protocol::{
    AccountState, BatchTree, Certificate, CertificateFile, FinalityProof, NetworkFile,
    ValidatorIndex, VoteBody, testing::TestNetwork,
};
use quorumpay_wallet::{
    Indexers, KeyOrigin, StreamStart, VerifiedFeed, VerifiedHistory, WalletDirectory,
};
use serde_json::{Value, json};

use crate::{
    indexer::restart_indexer,
    network::{TIMEOUT, TestCluster, wait_until},
    shell::{Shell, expect_exit_code},
};

const PASSPHRASE: &str = "correct horse";

/// Starts two indexers, and a shell with the wallets `payer` and `payee` of accounts 0 and 1.
async fn start_cluster(passphrase: Option<&str>) -> (TestCluster, Shell) {
    let add_indexers = |options| ClusterOptions { indexer_count: 2, ..options };
    let test = TestCluster::start_with_options(4, &[9999], add_indexers).await;
    let shell = create_wallets(&test, passphrase);
    (test, shell)
}

pub fn create_wallets(test: &TestCluster, passphrase: Option<&str>) -> Shell {
    let shell = Shell::new();
    std::fs::create_dir(shell.get_path("devnet")).unwrap();
    shell.write_file("devnet/network.toml", test.get_network().get_file().to_toml());
    for (account, name) in ["payer", "payee"].into_iter().enumerate() {
        let key = TestNetwork::derive_account_key(account);
        WalletDirectory::create(shell.get_path(name), &key, KeyOrigin::Imported, passphrase)
            .unwrap();
    }
    shell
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

/// Returns the URL of a proxy of `indexer_url` that passes each path and response body to `falsify_body`.
pub fn start_lying_indexer(
    indexer_url: String,
    falsify_body: impl Fn(&str, &mut Vec<u8>) + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, runtime) = (listener.local_addr().unwrap(), tokio::runtime::Handle::current());
    std::thread::spawn(move || {
        let client = reqwest::Client::new();
        for mut stream in listener.incoming().map(Result::unwrap) {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            let head: String = lines.take_while(|line| !line.is_empty()).collect();
            let Some(path) = head.split(' ').nth(1) else { continue };
            let fetch_body =
                async { client.get(format!("{indexer_url}{path}")).send().await?.bytes().await };
            let mut body = runtime.block_on(fetch_body).unwrap().to_vec();
            falsify_body(path, &mut body);
            stream.write_all(&[b"HTTP/1.0 200 OK\r\n\r\n", &body[..]].concat()).ok();
        }
    });
    format!("http://{address}")
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_that_alters_omits_or_repeats_an_entry_is_reported() {
    let (test, shell) = start_cluster(None).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.settle_transfer(test.keys.sign_transfer(0, 1, &[(1, 2), (2, 3), (1, 4)])).await;
    test.assert_converges(2).await;
    let url = &test.get_network().get_file().indexers[0];
    let expect_failure = |wallet: &str, proxy_url: String, expected: &str| {
        let command =
            format!("wallet history --wallet {wallet} --csv out.csv --indexer {proxy_url}");
        let message = shell.expect_error(7, &command);
        assert!(message.contains(expected), "{message}");
        assert!(!shell.get_path("out.csv").exists());
    };
    let falsify_page = |edit_page: Box<dyn Fn(&mut Value) + Send>| {
        start_lying_indexer(url.clone(), move |path, body| {
            if path.contains("/history") {
                let mut page = serde_json::from_slice(body).unwrap();
                edit_page(&mut page);
                *body = page.to_string().into();
            }
        })
    };
    let remove_entry = |index| {
        falsify_page(Box::new(move |page| {
            let entries = page["entries"].as_array_mut().unwrap();
            let file = entries.remove(index)["certificate_file"].take();
            if let Some(Value::Object(next)) = entries.get_mut(index) {
                next.entry("certificate_file").or_insert(file);
            }
        }))
    };
    let falsify_proof = |index: usize, edit_proof: fn(&mut FinalityProof)| {
        falsify_page(Box::new(move |page| {
            let text = &mut page["entries"][index]["certificate_file"];
            let bytes = BASE64_STANDARD.decode(text.as_str().unwrap()).unwrap();
            let mut file = CertificateFile::decode(&bytes).unwrap();
            edit_proof(match &mut file {
                CertificateFile::Transfer(whole) => &mut whole.proof,
                CertificateFile::Payment(single) => &mut single.proof,
            });
            *text = BASE64_STANDARD.encode(file.encode()).into();
        }))
    };

    let other_address = test.get_network().format_address(&TestNetwork::derive_address(3));
    for (wallet, counterparty, entry_count) in [("payer", "recipient", 4), ("payee", "sender", 3)] {
        let honest_url = falsify_page(Box::new(|_| {}));
        let history =
            shell.run_command(&format!("wallet history --wallet {wallet} --indexer {honest_url}"));
        assert_eq!(history["entries"].as_array().unwrap().len(), entry_count);
        for (field, value) in [
            (counterparty, Value::from(&*other_address)),
            ("amount", "9.000000".into()),
            ("memo_hex", "00".into()),
            ("sequence", "7".into()),
            ("indexed_at", "2020-01-01T00:00:00Z".into()),
            ("output_index", 0.into()),
        ] {
            let proxy_url =
                falsify_page(Box::new(move |page| page["entries"][0][field] = value.clone()));
            expect_failure(wallet, proxy_url, "differs from the certificate");
        }
        let proxy_url =
            falsify_page(Box::new(|page| page["entries"][1] = page["entries"][0].clone()));
        expect_failure(wallet, proxy_url, "repeats");
        let proxy_url = falsify_proof(0, |proof| {
            let mut votes = proof.votes.to_vec();
            votes[0].signature[0] ^= 1;
            proof.votes = votes.into();
        });
        expect_failure(wallet, proxy_url, "invalid certificate");
        // The first certificate follows none, and the last follows one of another batch.
        for index in [0, entry_count - 1] {
            let proxy_url = falsify_proof(index, |proof| proof.votes = Default::default());
            expect_failure(wallet, proxy_url, "invalid certificate");
        }
        for (index, expected) in [(0, "no certificate"), (entry_count - 1, "differs from the")] {
            let remove_file =
                move |page: &mut Value| drop(page["entries"][index]["certificate_file"].take());
            expect_failure(wallet, falsify_page(Box::new(remove_file)), expected);
        }
    }
    for index in 0..3 {
        expect_failure("payer", remove_entry(index), "omits or repeats a debit");
    }
    expect_failure("payer", remove_entry(3), "of the 2 transfers");
    expect_failure("payee", remove_entry(1), "2 of the 3 credits");
    let proxy_url = falsify_page(Box::new(|page| {
        (page["entries"], page["cursor"]) = (Value::Array(Vec::new()), "00".into());
    }));
    expect_failure("payee", proxy_url, "page has 0 entries");

    // Valid votes on a batch in which they refuse the transfer.
    let transfer = test.keys.sign_transfer(0, 0, &[(1, 1)]).transfer;
    let tree =
        BatchTree::build(&[Default::default(), transfer.compute_id(test.get_network().get_id())]);
    let body = VoteBody { refused: [1].into_iter().collect(), ..VoteBody::default() };
    let votes =
        (0..3).map(|signer| test.keys.sign_vote(signer, &tree.get_batch_id(), body.clone()));
    let file = CertificateFile::Transfer(Certificate::new(transfer, &tree, 1, votes.collect()));
    let proxy_url = falsify_page(Box::new(move |page| {
        page["entries"][2]["certificate_file"] = BASE64_STANDARD.encode(file.encode()).into();
    }));
    expect_failure("payee", proxy_url, "no quorum accepts");
}

#[tokio::test(flavor = "multi_thread")]
async fn search_and_totals_reject_endless_empty_or_repeated_pages() {
    let (test, shell) = start_cluster(None).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.assert_converges(1).await;
    let url = &test.get_network().get_file().indexers[0];
    let search = "search --from 2020-01-01";
    // With the option, they take the indexer's result for a short history too. Without it, they read the history.
    let cases = [(search, false), (search, true), ("totals", true)];
    let options = ["--accept-missing-history ", ""];
    for (option, (command, is_empty)) in
        options.into_iter().flat_map(|option| cases.map(|case| (option, case)))
    {
        let first_page = OnceLock::new();
        let proxy_url = start_lying_indexer(url.clone(), move |path, body| {
            if path.contains("/counts") {
                return;
            }
            let page = first_page.get_or_init(|| {
                let mut page: Value = serde_json::from_slice(body).unwrap();
                if is_empty {
                    page[if path.contains("/totals") { "days" } else { "entries" }] = json!([]);
                }
                page["cursor"] = "00".into();
                page
            });
            *body = page.to_string().into();
        });
        let command = format!("wallet {command} --wallet payee {option}--indexer {proxy_url}");
        let message = shell.expect_error(7, &command);
        assert!(option.is_empty() || message.contains("pages without an end"), "{message}");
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
    let mut skewed = shell.build_skewed_command(
        "+2h",
        &format!("wallet history --wallet payee --indexer {}", urls[0]),
    );
    expect_exit_code(skewed.env("QUORUMPAY_PASSPHRASE", PASSPHRASE), 0);
    let public = shell.run_command(&format!("wallet history --wallet payee --indexer {}", urls[1]));
    assert_eq!(public["entries"][0]["transfer_id"], history["entries"][0]["transfer_id"]);

    let add_secrets = |url: &str| url.replace("//", "//shop:s3cret@") + "/?api_key=s3cret";
    let command = format!("wallet history --wallet payee --indexer {}", add_secrets(&urls[0]));
    assert_eq!(run_with_passphrase(&command)["entries"], history["entries"]);

    let (entry, options) =
        (&history["entries"][0], format!("--wallet payee --indexer {}", urls[0]));
    let day = &entry["indexed_at"].as_str().unwrap()[..10];
    let search = |filter: &str| {
        run_with_passphrase(&format!("wallet search {options} {filter}"))["entries"].take()
    };
    assert_eq!(search(&format!("--from {day} --to {day}")), history["entries"]);
    assert_eq!(search("--reference other"), json!([]));
    let expected = json!([{
        "date": day,
        "credit_count": 1, "credit_amount": "0.000001",
        "debit_count": 0, "debit_amount": "0.000000",
    }]);
    assert_eq!(run_with_passphrase(&format!("wallet totals {options}"))["days"], expected);
    let message = shell.expect_error(2, &format!("wallet totals {options} --from 31.01.2027"));
    assert!(message.contains("from: expected a day"), "{message}");

    let mut client = IndexerClient::new(&urls[0], TIMEOUT).unwrap();
    let address = test.get_network().format_address(&TestNetwork::derive_address(1));
    let result = client.read_counts(&address).await;
    assert!(matches!(result, Err(ClientError::Problem { status: 401, .. })), "{result:?}");
    let query = run_with_passphrase("wallet sign-query --wallet payee");
    client.set_credential(query["authorization"].as_str().unwrap().parse().unwrap());
    assert_eq!(client.read_counts(&address).await.unwrap().credit_count.0, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn plain_indexer_outside_loopback_needs_allow_plaintext_and_errors_quote_no_secret() {
    let (test, shell) = start_cluster(None).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.assert_converges(1).await;
    let file = test.get_network().get_file();
    // It reaches the same indexer, but is no loopback address.
    let plain_url = file.indexers[0].replace("127.0.0.1", "shop:s3cret@0.0.0.0");
    let command = format!("wallet history --wallet payee --indexer {plain_url}");
    let message = shell.expect_error(7, &command);
    assert!(message.contains("allow_plaintext") && !message.contains("s3cret"), "{message}");

    shell.write_file("plain.toml", NetworkFile { allow_plaintext: true, ..file.clone() }.to_toml());
    let history = shell.run_command(&format!("{command} --network plain.toml"));
    assert_eq!(history["entries"][0]["amount"], "0.000001");
    // The indexer's port answers neither this path nor TLS.
    for url in [plain_url.clone(), plain_url.replace("http:", "https:")] {
        let command = format!("wallet history --wallet payee --indexer {url}/s3cret?key=s3cret");
        let message = shell.expect_error(7, &format!("{command} --network plain.toml"));
        assert!(message.contains("0.0.0.0") && !message.contains("s3cret"), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_on_loopback_bypasses_the_proxy_of_the_environment() {
    let (test, shell) = start_cluster(None).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.assert_converges(1).await;
    let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut command = shell.build_command("wallet history --wallet payee");
    command.env("ALL_PROXY", format!("http://{}", proxy.local_addr().unwrap())).env("NO_PROXY", "");
    assert_eq!(expect_exit_code(&mut command, 0)["entries"][0]["amount"], "0.000001");
}

#[tokio::test(flavor = "multi_thread")]
async fn secret_that_an_indexer_quotes_is_redacted() {
    let (test, shell) = start_cluster(None).await;
    let url = &test.get_network().get_file().indexers[0];
    let command = format!("wallet history --wallet payee --indexer {url}?s3cret");
    let message = shell.expect_error(7, &command);
    assert!(message.contains("unknown field") && !message.contains("s3cret"), "{message}");
}

/// Returns the URL of a proxy of `indexer_url` that omits the history entries with `amount`.
fn start_omitting_indexer(indexer_url: &str, amount: &'static str) -> String {
    start_lying_indexer(indexer_url.into(), move |path, body| {
        if path.contains("/history") {
            let mut page: Value = serde_json::from_slice(body).unwrap();
            page["entries"].as_array_mut().unwrap().retain(|entry| entry["amount"] != amount);
            *body = page.to_string().into();
        }
    })
}

fn get_history_exit_code(shell: &Shell, arguments: &str, url: &str) -> Option<i32> {
    let mut command = shell.build_command(&format!("wallet history {arguments} --indexer {url}"));
    command.output().unwrap().status.code()
}

#[tokio::test(flavor = "multi_thread")]
async fn omission_of_the_newest_entry_is_reported_for_a_history_beyond_the_limit() {
    let (test, shell) = start_cluster(None).await;
    for sequence in 0..5 {
        test.settle_transfer(test.keys.sign_transfer(0, sequence, &[(1, sequence + 1)])).await;
    }
    test.assert_converges(5).await;
    let url = &test.get_network().get_file().indexers[0];
    let proxy_url = start_omitting_indexer(url, "0.000005");
    for (wallet, expected) in [("payer", "4 of the 5 transfers"), ("payee", "4 of the 5 credits")] {
        let command = format!("wallet history --wallet {wallet} --limit 2 --indexer");
        let history = shell.run_command(&format!("{command} {url}"));
        let amounts = history["entries"].as_array().unwrap().iter().map(|entry| &entry["amount"]);
        assert_eq!(Vec::from_iter(amounts), ["0.000005", "0.000004"]);
        let message = shell.expect_error(7, &format!("{command} {proxy_url}"));
        assert!(message.contains(expected), "{message}");
    }
}

/// Starts a cluster whose payee has 20,000 credits of 1 unit, and then one of 2. Returns a proxy of its indexer that omits that.
async fn start_with_long_history() -> (TestCluster, Shell, String) {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    let test = TestCluster::start_with_options(4, &[99_999], add_indexer).await;
    for sequence in 0..5 {
        test.settle_transfer(test.keys.sign_transfer(0, sequence, &[(1, 1); 4000])).await;
    }
    test.settle_transfer(test.keys.sign_transfer(0, 5, &[(1, 2)])).await;
    test.assert_converges(6).await;
    wait_for_credit_count(&test, 20_001).await;
    let proxy_url = start_omitting_indexer(&test.get_network().get_file().indexers[0], "0.000002");
    let shell = create_wallets(&test, None);
    (test, shell, proxy_url)
}

#[tokio::test(flavor = "multi_thread")]
async fn part_of_a_very_long_history_has_the_credits_of_every_listed_indexer() {
    let (_test, shell, proxy_url) = start_with_long_history().await;
    let honest = shell.run_command("wallet history --wallet payee");
    assert_eq!(
        [&honest["is_complete"], &honest["entries"][0]["amount"]],
        [&json!(false), &json!("0.000002")]
    );
    assert_eq!(
        shell.run_command(&format!("wallet history --wallet payee --indexer {proxy_url}")),
        honest
    );
    let totals = shell.run_command("wallet totals --wallet payee");
    assert_eq!(totals["is_complete"], false);
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an omission in part of a very long history")]
async fn known_issue_only_indexer_omits_a_credit_in_part_of_a_very_long_history() {
    let (test, shell, proxy_url) = start_with_long_history().await;
    let file =
        NetworkFile { indexers: vec![proxy_url.clone()], ..test.get_network().get_file().clone() };
    shell.write_file("devnet/network.toml", file.to_toml());
    let code = get_history_exit_code(&shell, "--wallet payee", &proxy_url);
    assert!(matches!(code, Some(0 | 7)));
    assert_eq!(code, Some(7), "known issue: an omission in part of a very long history");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an indexer falsifies the totals of a long history")]
async fn known_issue_falsified_totals_of_a_very_long_history_have_only_a_notice() {
    let (_test, shell, url) = start_with_long_history().await;
    let url = start_editing_indexer(&url, |path, body| {
        if !path.contains("/counts") {
            body["days"] = json!([]);
        }
    });
    let command = format!("wallet totals --wallet payee --indexer {url}");
    let output = shell.build_command(&command).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() || stderr.contains("not verified"), "{stderr}");
    assert!(
        !output.status.success(),
        "known issue: an indexer falsifies the totals of a long history"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn new_credit_does_not_make_up_for_an_omitted_one() {
    let (test, shell) = start_cluster(None).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 1)])).await;
    test.assert_converges(1).await;
    let (request_sender, mut requests) = tokio::sync::mpsc::unbounded_channel();
    let (unblock, blocked) = std::sync::mpsc::channel::<()>();
    let url = start_omitting_indexer(&test.get_network().get_file().indexers[0], "0.000001");
    let url = start_lying_indexer(url, move |_, _| {
        request_sender.send(()).unwrap();
        blocked.recv().ok();
    });
    let command =
        tokio::task::spawn_blocking(move || get_history_exit_code(&shell, "--wallet payee", &url));
    // The command has read the validators' count before its first request.
    requests.recv().await;
    test.settle_transfer(test.keys.sign_transfer(0, 1, &[(1, 2)])).await;
    wait_for_credit_count(&test, 2).await;
    drop(unblock);
    let code = command.await.unwrap();
    assert_eq!(code, Some(7));
}

/// Waits until the first indexer has `expected` credits of the payee.
async fn wait_for_credit_count(test: &TestCluster, expected: u64) {
    let client = IndexerClient::new(&test.get_network().get_file().indexers[0], TIMEOUT).unwrap();
    let address = test.get_network().format_address(&TestNetwork::derive_address(1));
    wait_until(async || {
        client.read_counts(&address).await.ok().filter(|counts| counts.credit_count.0 == expected)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_debit_is_reported_although_the_credits_reach_the_limit() {
    let (test, shell) = start_cluster(None).await;
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 5); 3])).await;
    test.assert_converges(1).await;
    test.settle_transfer(test.keys.sign_transfer(1, 0, &[(0, 1)])).await;
    test.assert_converges(2).await;
    let url = start_omitting_indexer(&test.get_network().get_file().indexers[0], "0.000001");
    let url = start_lying_indexer(url, |_, body| {
        let mut page: Value = serde_json::from_slice(body).unwrap();
        page["gap"] = serde_json::json!({
            "missing_transfer_count": "1", "missing_credit_count": "0",
            "expired_transfer_count": "0", "expired_credit_count": "0",
        });
        *body = page.to_string().into();
    });
    let command = format!("wallet history --wallet payee --limit 2 --indexer {url}");
    let history = shell.run_command(&format!("{command} --accept-missing-history"));
    assert_eq!(history["entries"].as_array().unwrap().len(), 2);
    let message = shell.expect_error(7, &command);
    assert!(message.contains("--accept-missing-history"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn past_date_does_not_move_other_payments_of_its_sender() {
    let (test, shell) = start_cluster(None).await;
    for (count, (sender, sequence)) in (1..).zip([(0, 0), (1, 0), (0, 1), (0, 2)]) {
        let transfer = test.keys.sign_transfer(sender, sequence, &[(1 - sender, 5 - count)]);
        test.settle_transfer(transfer).await;
        test.assert_converges(count).await;
    }
    let transfer = test.keys.sign_transfer(0, 2, &[(1, 1)]).transfer;
    let tree = BatchTree::build(&[transfer.compute_id(test.get_network().get_id())]);
    let body = VoteBody { timestamp_ms: 1000, ..VoteBody::default() };
    let votes =
        (0..3).map(|signer| test.keys.sign_vote(signer, &tree.get_batch_id(), body.clone()));
    let file = CertificateFile::Transfer(Certificate::new(transfer, &tree, 0, votes.collect()));
    let url = test.get_network().get_file().indexers[0].clone();
    let url = start_lying_indexer(url, move |path, body| {
        if path.contains("/history") {
            let mut page: Value = serde_json::from_slice(body).unwrap();
            page["entries"][0]["certificate_file"] = BASE64_STANDARD.encode(file.encode()).into();
            page["entries"][0]["indexed_at"] = "1970-01-01T00:00:01Z".into();
            *body = page.to_string().into();
        }
    });
    let history =
        shell.run_command(&format!("wallet history --wallet payee --limit 1 --indexer {url}"));
    assert_eq!(history["entries"][0]["amount"], "0.000002");
}

/// Returns the URL of a proxy of `indexer_url` that passes each path and JSON body to `edit_body`.
fn start_editing_indexer(
    indexer_url: &str,
    edit_body: impl Fn(&str, &mut Value) + Send + 'static,
) -> String {
    start_lying_indexer(indexer_url.into(), move |path, body| {
        let mut document = serde_json::from_slice(body).unwrap();
        edit_body(path, &mut document);
        *body = document.to_string().into();
    })
}

fn build_expired_gap(credit_count: u64) -> Value {
    json!({
        "missing_transfer_count": "0", "missing_credit_count": "0",
        "expired_transfer_count": "0", "expired_credit_count": credit_count.to_string(),
    })
}

fn create_indexers(test: &TestCluster, urls: &[String]) -> Indexers {
    let entries = urls.iter().map(|url| (url.clone(), None)).collect();
    Indexers::from_urls(test.get_network().clone(), entries).unwrap()
}

/// Starts a cluster in which the payee has credits of 1, 2 and 3 units.
async fn start_with_credits() -> (TestCluster, Shell, String) {
    let (test, shell) = start_cluster(None).await;
    for sequence in 0..3 {
        test.settle_transfer(test.keys.sign_transfer(0, sequence, &[(1, sequence + 1)])).await;
    }
    test.assert_converges(3).await;
    wait_for_credit_count(&test, 3).await;
    let url = test.get_network().get_file().indexers[0].clone();
    (test, shell, url)
}

#[tokio::test(flavor = "multi_thread")]
async fn stated_retention_hides_no_credit_without_the_option() {
    let (_test, shell, url) = start_with_credits().await;
    let command = "wallet history --wallet payee --limit 1 --indexer";
    assert_eq!(shell.run_command(&format!("{command} {url}"))["is_complete"], true);
    let url = start_editing_indexer(&start_omitting_indexer(&url, "0.000003"), |_, body| {
        body["gap"] = build_expired_gap(1)
    });
    let message = shell.expect_error(7, &format!("{command} {url}"));
    assert!(message.contains("--accept-missing-history"), "{message}");
    let history = shell.run_command(&format!("{command} {url} --accept-missing-history"));
    assert_eq!(history["is_complete"], false);
}

#[tokio::test(flavor = "multi_thread")]
async fn history_fails_once_each_indexer_has_failed_after_a_page() {
    let (test, _shell, url) = start_with_credits().await;
    // Each listing has one new entry, and then a page that fails.
    let listing_count = AtomicUsize::new(0);
    let url = start_editing_indexer(&url, move |path, body| {
        if path.contains("/history") && !path.contains("cursor=") {
            let entry = body["entries"][listing_count.fetch_add(1, Relaxed) % 3].take();
            (body["entries"], body["cursor"]) = (json!([entry]), "00".into());
        }
    });
    let expected = AccountState { credit_count: 3, ..Default::default() };
    let indexers = create_indexers(&test, &[url.clone(), url]);
    let mut history = VerifiedHistory::new(indexers, TestNetwork::derive_address(1), expected);
    for _ in 0..2 {
        assert_eq!(history.read_page().await.unwrap().unwrap().len(), 1);
    }
    assert!(history.read_page().await.is_err());
}

async fn serve_router(router: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn accepted_gap_covers_a_page_that_expires_during_the_listing() {
    let (test, shell, url) = start_with_credits().await;
    let address = test.get_network().format_address(&TestNetwork::derive_address(1));
    let client = IndexerClient::new(&url, TIMEOUT).unwrap();
    let page = json!(client.read_certified_history(&address, None, 1).await.unwrap());
    let answer_request = move |uri: axum::http::Uri| {
        let (status, body) = match uri.to_string() {
            path if path.contains("/counts") => (
                200,
                json!({"next_sequence": "0", "credit_count": "3", "gap": build_expired_gap(2)}),
            ),
            path if path.contains("cursor=") => {
                (410, json!({"code": "not_retained", "detail": ""}))
            }
            _ => (200, page.clone()),
        };
        std::future::ready((axum::http::StatusCode::from_u16(status).unwrap(), body.to_string()))
    };
    let url = serve_router(axum::Router::new().fallback(answer_request)).await;
    let command = format!("wallet history --wallet payee --indexer {url}");
    shell.expect_error(7, &command);
    let listed = shell.run_command(&format!("{command} --accept-missing-history"));
    assert_eq!(listed["entries"].as_array().unwrap().len(), 1);

    let expected = AccountState { credit_count: 3, ..Default::default() };
    let indexers = create_indexers(&test, &[url]);
    let mut history = VerifiedHistory::new(indexers, TestNetwork::derive_address(1), expected);
    history.accepts_gap = true;
    assert_eq!(history.read_page().await.unwrap().unwrap().len(), 1);
    assert!(history.read_page().await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_with_cancelled_reads_leaves_a_malformed_cursor_unknown_events_and_silence() {
    let (test, _shell, url) = start_with_credits().await;
    let event = json!({"payments": [], "cursor": "unknown", "is_current": true, "has_missing_credits": false});
    let malformed = format!("event: payments\ndata: {event}\n\n");
    let send_unknown_events = async || {
        axum::body::Body::from_stream(futures::stream::unfold((), |()| async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            Some((Ok::<_, std::io::Error>("event: other\ndata: 1\n\n"), ()))
        }))
    };
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let urls = [
        serve_router(axum::Router::new().fallback(move || std::future::ready(malformed.clone())))
            .await,
        serve_router(axum::Router::new().fallback(send_unknown_events)).await,
        format!("http://{}", silent.local_addr().unwrap()),
        url,
    ];
    let (indexers, addresses) = (create_indexers(&test, &urls), [TestNetwork::derive_address(1)]);
    let mut feed = VerifiedFeed::new(indexers, &addresses, None, StreamStart::Oldest);
    let read_event = async {
        loop {
            if let Ok(event) = tokio::time::timeout(Duration::from_secs(1), feed.read_event()).await
            {
                return event.unwrap();
            }
        }
    };
    assert_eq!(tokio::time::timeout(TIMEOUT, read_event).await.unwrap().payments.len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn search_and_totals_of_a_short_history_are_verified() {
    let (_test, shell, url) = start_with_credits().await;
    let edited_urls = ["/counts", "/history"].map(|last_intact| {
        start_editing_indexer(&url, move |path, body| {
            if !path.contains("/counts") && !path.contains(last_intact) {
                (body["entries"], body["days"]) = (json!([]), json!([]));
            }
        })
    });
    for (name, field) in [("search", "entries"), ("totals", "days")] {
        let command = format!(
            "wallet {name} --wallet payee --from 2020-01-01 --utc-offset-minutes -90 --indexer"
        );
        shell.expect_error(7, &format!("{command} {}", edited_urls[0]));
        let verified = shell.run_command(&format!("{command} {}", edited_urls[1]));
        let stated = shell.run_command(&format!("{command} {url} --accept-missing-history"));
        assert_eq!([&verified["is_complete"], &stated["is_complete"]], [true, false]);
        assert_eq!(verified[field], stated[field]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_cannot_present_a_query_to_another() {
    let (test, shell) = start_cluster(None).await;
    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    restart_indexer(indexer, |config| config.public = false).await;
    test.cluster.wait_until_ready().await.unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, (sender, mut queries)) = (
        format!("http://{}", listener.local_addr().unwrap()),
        tokio::sync::mpsc::unbounded_channel(),
    );
    let refuse_request = async move |headers: axum::http::HeaderMap| {
        headers.get("authorization").map(|query| sender.send(query.clone()));
        let problem = json!({"status": 401, "code": "unauthorized", "detail": "sign a query"});
        (axum::http::StatusCode::UNAUTHORIZED, axum::Json(problem))
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(refuse_request)).into_future());
    shell.expect_error(7, &format!("wallet history --wallet payee --indexer {url}"));

    let private_url = &test.get_network().get_file().indexers[0];
    let mut client = IndexerClient::new(private_url, TIMEOUT).unwrap();
    client.set_credential(queries.recv().await.unwrap().to_str().unwrap().parse().unwrap());
    let address = test.get_network().format_address(&TestNetwork::derive_address(1));
    let result = client.read_counts(&address).await;
    assert!(matches!(result, Err(ClientError::Problem { status: 401, .. })), "{result:?}");
    shell.run_command(&format!("wallet history --wallet payee --indexer {private_url}"));
}
