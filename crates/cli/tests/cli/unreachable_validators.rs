//! A wallet that reaches gateways but no validator, as when the validators' public ports are full.

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_wallet::{KeyOrigin, WalletDirectory};

use crate::{network::TestCluster, shell::Shell};

#[tokio::test(flavor = "multi_thread")]
async fn wallet_pays_through_a_gateway_alone_unless_another_copy_has_signed() {
    let (test, shell) = (TestCluster::start(&[100; 3]).await, Shell::new());
    let mut file = test.get_network().get_file().clone();
    // Each handshake then fails, because the peer has another key.
    let endpoints = Vec::from_iter(file.validators.iter().map(|entry| entry.endpoint.clone()));
    for (entry, endpoint) in file.validators.iter_mut().rev().zip(endpoints) {
        entry.endpoint = endpoint;
    }
    shell.write_file("network.toml", file.to_toml());
    let recipient = test.get_network().format_address(&TestNetwork::derive_address(3));
    let [current, locked, outdated] = [0, 1, 2].map(|account| {
        let (key, name) = (TestNetwork::derive_account_key(account), format!("wallet-{account}"));
        WalletDirectory::create(shell.get_path(&name), &key, KeyOrigin::Generated, None).unwrap();
        format!("wallet pay --network network.toml --wallet {name} --to {recipient} --amount")
    });
    test.settle_transfer(test.keys.sign_transfer(2, 0, &[(3, 7)])).await;
    test.assert_converges(1).await;
    test.kill_relays().await;
    for validator in 0..2 {
        test.request_vote(validator, &test.keys.sign_transfer(1, 0, &[(3, 7)])).await;
    }

    assert_eq!(shell.run_command(&format!("{current} 0.000001"))["status"], "final");
    shell.expect_error(5, &format!("{current} 1"));
    for pay in [locked, outdated] {
        shell.expect_error(9, &format!("{pay} 0.000001"));
    }
    for name in ["wallet-1", "wallet-2"] {
        let restored =
            shell.run_command(&format!("wallet restore --network network.toml --wallet {name}"));
        assert_eq!(
            (&restored["next_sequence"], &restored["balance"]),
            (&1.into(), &"0.000093".into())
        );
    }
}
