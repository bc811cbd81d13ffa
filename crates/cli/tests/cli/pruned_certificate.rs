//! Wallets that stop before they learn that their transfer is final, and return after it is pruned.

use quorumpay_client::Route;
use quorumpay_harness::cluster::ClusterOptions;
use quorumpay_indexer_client::IndexerClient;
use quorumpay_protocol::{
    Amount, Memo, Output, SignedTransfer,
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_service::Clock;
use quorumpay_wallet::{Action, ActionResult, KeyOrigin, Payment, WalletDirectory};

use crate::{
    network::{TIMEOUT, TestCluster, settle_transfer, wait_until},
    shell::Shell,
};

/// It receives the wallets' payments, and makes the transfers that fill the archives.
const SHOP: usize = 2;

/// Creates the wallet `wallet-ACCOUNT`, and returns its unsent transfer for the payment `order`.
async fn sign_order(test: &TestCluster, shell: &Shell, account: usize) -> SignedTransfer {
    let (key, network) = (TestNetwork::derive_account_key(account), test.get_network());
    let path = shell.get_path(format!("wallet-{account}"));
    let directory = WalletDirectory::create(path, &key, KeyOrigin::Generated, None).unwrap();
    let mut machine = directory.open_machine(network.clone(), None).unwrap();
    let output = Output {
        recipient: TestNetwork::derive_address(SHOP),
        amount: Amount(1),
        memo: Memo::default(),
    };
    machine.enqueue(&[Payment { key: "order".parse().unwrap(), output }]).unwrap();
    let (client, now) = (test.connect_client(Route::Gateways), Clock::new().now());
    loop {
        let result = match machine.poll(now).unwrap().action.unwrap() {
            Action::Submit(signed, _) => return signed,
            Action::Preflight(preflight) => ActionResult::Preflight(
                client.run_preflight(preflight.sign(network.get_id(), &key)).await,
            ),
            action => panic!("unexpected action {action:?}"),
        };
        machine.handle_result(now, result);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_gets_the_receipt_of_a_pruned_transfer_from_an_indexer() {
    let validator_settings = toml::toml! { checkpoint_interval_s = 1 archive_limit_bytes = 2000 };
    let configure = |options| ClusterOptions { validator_settings, indexer_count: 1, ..options };
    let (test, shell) =
        (TestCluster::start_with_options(4, &[99_999; 3], configure).await, Shell::new());
    let (network, mut file) = (test.get_network(), test.get_network().get_file().clone());
    shell.write_file("network.toml", file.to_toml());
    let indexer = IndexerClient::new(&file.indexers.remove(0), TIMEOUT).unwrap();
    shell.write_file("no-indexer.toml", file.to_toml());
    let format_address = |account| network.format_address(&TestNetwork::derive_address(account));
    let transfers = [sign_order(&test, &shell, 0).await, sign_order(&test, &shell, 1).await];
    for (account, signed) in transfers.iter().enumerate() {
        // A gateway would keep the certificate in its cache.
        settle_transfer(&test.connect_client(Route::Direct), signed.clone()).await;
        wait_until(async || indexer.read_transfer(&format_address(account), 0).await.ok()).await;
    }
    test.assert_converges(2).await;
    let mut sequences = 0..;
    for (validator, signed) in
        (0..4).flat_map(|index| transfers.iter().map(move |each| (index, each)))
    {
        wait_until(async || {
            test.settle_transfer(test.keys.sign_transfer(SHOP, sequences.next()?, &[(SHOP, 1)]))
                .await;
            let response =
                test.send_request(validator, Request::GetCertificate(signed.into())).await;
            (response == Response::Certificate(None)).then_some(())
        })
        .await;
    }

    let pay = format!(
        "wallet pay --to {} --amount 0.000001 --idempotency-key order",
        format_address(SHOP)
    );
    shell.expect_error(9, &format!("{pay} --wallet wallet-1 --network no-indexer.toml"));
    shell.run_command("wallet restore --wallet wallet-1 --network network.toml");
    for name in ["wallet-0", "wallet-1"] {
        let options = format!("--wallet {name} --network network.toml");
        assert_eq!(shell.run_command(&format!("{pay} {options}"))["sequence"], 0);
        assert_eq!(shell.run_command(&format!("{pay}-2 {options}"))["sequence"], 1);
    }
}
