//! A wallet that reaches gateways but no validator, as when the validators' public ports are full.

use quorumpay_protocol::{Transfer, testing::TestNetwork};
use quorumpay_wallet::{KeyOrigin, WalletDirectory};

use crate::{network::TestCluster, shell::Shell};

fn build_file_with_unreachable_validators(test: &TestCluster) -> String {
    let mut file = test.get_network().get_file().clone();
    // Each handshake then fails, because the peer has another key.
    let endpoints = Vec::from_iter(file.validators.iter().map(|entry| entry.endpoint.clone()));
    for (entry, endpoint) in file.validators.iter_mut().rev().zip(endpoints) {
        entry.endpoint = endpoint;
    }
    file.to_toml()
}

#[tokio::test(flavor = "multi_thread")]
async fn wallet_pays_through_a_gateway_alone_unless_another_copy_has_signed() {
    let (test, shell) = (TestCluster::start(&[100; 3]).await, Shell::new());
    shell.write_file("network.toml", build_file_with_unreachable_validators(&test));
    let recipient = test.get_network().format_address(&TestNetwork::derive_address(3));
    let [current, locked, outdated] = [0, 1, 2].map(|account| {
        let (key, name) = (TestNetwork::derive_account_key(account), format!("wallet-{account}"));
        WalletDirectory::create(shell.get_path(&name), &key, KeyOrigin::Generated, None).unwrap();
        format!("wallet pay --network network.toml --wallet {name} --to {recipient} --amount")
    });
    // Its first random byte is the wallet's own device number.
    let sign_as_copy = |account| {
        let plain = test.keys.sign_transfer(account, 0, &[(3, 7)]).transfer;
        let transfer = Transfer::new_randomized(
            *plain.get_slot(),
            plain.expect_payment().get_outputs().to_vec(),
            [0; _],
        );
        transfer
            .unwrap()
            .sign(test.get_network().get_id(), &TestNetwork::derive_account_key(account))
    };
    test.settle_transfer(sign_as_copy(2)).await;
    test.assert_converges(1).await;
    test.kill_relays().await;
    for validator in 0..2 {
        test.request_vote(validator, &sign_as_copy(1)).await;
    }

    assert_eq!(shell.run_command(&format!("{current} 0.000001"))["status"], "final");
    shell.expect_error(5, &format!("{current} 1"));
    shell.expect_error(9, &format!("{locked} 0.000001"));
    // No gateway serves the certificate, so the transfer may also be another device's.
    assert!(shell.expect_error(11, &format!("{outdated} 0.000001")).contains("wallet restore"));
    for name in ["wallet-1", "wallet-2"] {
        let restored =
            shell.run_command(&format!("wallet restore --network network.toml --wallet {name}"));
        assert_eq!(
            (&restored["next_sequence"], &restored["balance"]),
            (&1.into(), &"0.000093".into())
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_imports_the_last_certificate_after_a_gateway_has_reported_its_slot() {
    let (test, shell) = (TestCluster::start(&[100]).await, Shell::new());
    assert!(test.get_network().get_file().indexers.is_empty());
    shell.write_file("unreachable.toml", build_file_with_unreachable_validators(&test));
    shell.write_file("network.toml", test.get_network().get_file().to_toml());
    let key = TestNetwork::derive_account_key(0);
    WalletDirectory::create(shell.get_path("copy"), &key, KeyOrigin::Generated, None).unwrap();
    test.settle_transfer(test.keys.sign_transfer(0, 0, &[(1, 7)])).await;
    test.assert_converges(1).await;
    let recipient = test.get_network().format_address(&TestNetwork::derive_address(1));
    let pay = format!("wallet pay --wallet copy --to {recipient} --network");
    shell.expect_error(11, &format!("{pay} unreachable.toml --amount 0.000001"));

    let restored = shell.run_command("wallet restore --wallet copy --network network.toml");

    assert_eq!(restored["missing_transfer_count"], 0);
    shell.expect_error(11, &format!("{pay} network.toml --amount 0.000007"));
    let payment = shell.run_command(&format!("{pay} network.toml --amount 0.000001"));
    assert_eq!(payment["status"], "final");
}
