//! What the wallet commands say about an account whose key has signed two transfers for one slot.

use quorumpay_protocol::testing::TestNetwork;
use quorumpay_wallet::{KeyOrigin, WalletDirectory};
use serde_json::Value;

use crate::{network::TestCluster, shell::Shell};

#[tokio::test(flavor = "multi_thread")]
async fn each_command_reports_a_locked_account() {
    let (test, shell) = (TestCluster::start(&[100]).await, Shell::new());
    let mut file = test.get_network().get_file().clone();
    shell.write_file("direct.toml", file.to_toml());
    // The handshake fails there, so only the gateway answers.
    file.validators.iter_mut().for_each(|each| each.endpoint = file.gateways[0].endpoint.clone());
    shell.write_file("gateway.toml", file.to_toml());
    let create_wallet = |name: &str, origin, passphrase| {
        let key = TestNetwork::derive_account_key(0);
        WalletDirectory::create(shell.get_path(name), &key, origin, passphrase).unwrap();
    };
    create_wallet("reader", KeyOrigin::Imported, None);
    let read_balance = |wallet, route| {
        shell.run_command(&format!("wallet balance --wallet {wallet} --network {route}.toml"))
    };
    assert_eq!(read_balance("reader", "gateway")["is_locked"], false);

    test.kill_relays().await;
    let transfers = [1, 2].map(|units| test.keys.sign_transfer(0, 0, &[(1, units)]));
    for validator in 0..4 {
        test.request_vote(validator, &transfers[validator / 2]).await;
    }
    let ids = transfers.map(|each| each.transfer.compute_id(test.get_network().get_id()));
    let balance = read_balance("reader", "direct");
    assert_eq!((&balance["balance"], &balance["is_locked"]), (&"0.000100".into(), &true.into()));
    assert_eq!(read_balance("reader", "gateway")["is_locked"], Value::Null);
    create_wallet("encrypted", KeyOrigin::Imported, Some("secret"));
    assert_eq!(read_balance("encrypted", "direct")["is_locked"], Value::Null);

    let payee = test.get_network().format_address(&TestNetwork::derive_address(0));
    let pay = format!("pay --to {payee} --amount 0.000001");
    shell.write_file("rows.csv", format!("address,amount\n{payee},0.000001\n"));
    let payroll = "payroll rows.csv --run-id may --yes --expected-total 0.000001";
    let commands = ["restore", &pay, "resume", payroll, &format!("{payroll} --dry-run")];
    for route in ["direct", "gateway"] {
        for (index, first_command) in commands[..4].iter().enumerate() {
            let wallet = format!("{route}-{index}");
            let origin = if index == 0 { KeyOrigin::Imported } else { KeyOrigin::Generated };
            create_wallet(&wallet, origin, None);
            let options = format!("--wallet {wallet} --network {route}.toml");
            for command in [first_command].into_iter().chain(&commands) {
                let message = shell.expect_error(15, &format!("wallet {command} {options}"));
                assert!(ids.iter().all(|id| message.contains(&id.to_string())), "{message}");
            }
            assert_eq!(shell.run_command(&format!("wallet pending {options}"))["is_locked"], true);
        }
    }
}
