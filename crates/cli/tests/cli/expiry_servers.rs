//! Cancellations and confirmations that a raw client abandons, on real processes.

use quorumpay_harness::cluster::ClusterOptions;
use quorumpay_protocol::{
    CertificateFile,
    expiry::{Cancellation, Certified, ExpiryBatch, ExpiryRequest},
    message::{Request, Response},
    testing::TestNetwork,
};
use serde_json::{Value, json};

use crate::{
    audit::run_tool,
    history::{create_wallets, start_lying_indexer},
    network::TestCluster,
};

/// Requires each of `validators` to accept `request`, and returns what their votes certify.
async fn collect_votes(
    test: &TestCluster,
    validators: &[usize],
    request: ExpiryRequest,
) -> Option<Certified> {
    let (batch, mut votes) = (ExpiryBatch::from(request), Vec::new());
    for validator in validators {
        match test.send_request(*validator, Request::ExpiryVote(batch.clone().into())).await {
            Response::Vote(reply) if reply.reasons.is_empty() => votes.push(reply.vote),
            response => panic!("expected an accepting vote, got {response:?}"),
        }
    }
    let network = test.get_network();
    batch.build_certified(
        &batch.build_tree(network.get_id()),
        votes.into(),
        network.get_committee(),
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn relays_complete_the_decisions_and_every_reader_accepts_them() {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    let test = TestCluster::start_with_options(4, &[100, 100], add_indexer).await;
    let (shell, network) = (create_wallets(&test, None), test.get_network());
    let revocation = test.keys.sign_revocation(0, 0);
    let slot = *revocation.get_slot();
    let Some(Certified::Revocations(mut proofs)) =
        collect_votes(&test, &[0, 1, 2], revocation).await
    else {
        panic!("a quorum has accepted the revocation")
    };
    test.request_vote(3, &test.keys.sign_transfer(0, 0, &[(1, 40)])).await;
    let key = TestNetwork::derive_account_key(0);
    let cancellation = Cancellation::sign(network.get_id(), slot, proofs.remove(0).1, &key);
    collect_votes(&test, &[3], ExpiryRequest::Cancellation(cancellation)).await;

    collect_votes(&test, &[0, 1], test.keys.sign_revocation(1, 0)).await;
    let confirmation = test.keys.sign_confirmation(1, &test.keys.sign_transfer(1, 0, &[(0, 7)]));
    collect_votes(&test, &[2], confirmation).await;
    test.assert_converges(2).await;
    test.settle_transfer(test.keys.sign_transfer(0, 1, &[(1, 1)])).await;
    test.assert_converges(3).await;
    assert_eq!(test.read_balances(0).await, [106, 94]);
    assert_eq!(run_tool(&test, "audit", 0).await["passed"], json!(true));

    shell.run_command("wallet history --wallet payer --csv history.csv");
    assert_eq!(shell.read_file("history.csv").lines().count(), 3);
    let url = network.get_file().indexers[0].clone();
    let id = Cancellation::compute_id(network.get_id(), &slot);
    let response = reqwest::get(format!("{url}/v1/transfers/{id}/certificate")).await.unwrap();
    let file = response.bytes().await.unwrap();
    assert_eq!(CertificateFile::decode(&file).unwrap().verify(network), Ok(id));
    shell.write_file("cancellation.cert", file);
    let message =
        shell.expect_error(4, "certificate verify cancellation.cert --network devnet/network.toml");
    assert!(message.contains("nothing is ever paid"), "{message}");

    // An indexer cannot hide a payment behind a cancellation.
    let proxy_url = start_lying_indexer(url, |path, body| {
        if path.contains("/history") {
            let mut page: Value = serde_json::from_slice(body).unwrap();
            page["entries"].as_array_mut().unwrap().retain(|entry| entry["direction"] != "debit");
            let mut forged = page["cancellations"][0].clone();
            (forged["sequence"], forged["entry_index"]) = (json!("1"), json!(0));
            page["cancellations"].as_array_mut().unwrap().insert(0, forged);
            *body = page.to_string().into();
        }
    });
    let message =
        shell.expect_error(7, &format!("wallet history --wallet payer --indexer {proxy_url}"));
    assert!(message.contains("no certificate for the cancellation of sequence 1"), "{message}");
}
