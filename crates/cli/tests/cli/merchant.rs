//! Payment requests, refunds and the verified history.

use std::sync::Arc;

use quorumpay_protocol::{AccountState, Network, Sequence};
use quorumpay_wallet::{Direction, Indexers, VerifiedHistory};

use crate::shell::Shell;

const PAY: &str = "wallet pay --wallet devnet/wallets/treasury";

fn create_request(shell: &Shell, options: &str) -> String {
    let result = shell.run_command(&format!("wallet request --wallet shop {options}"));
    result["uri"].as_str().unwrap().into()
}

#[test]
fn request_is_paid_once_and_not_after_its_deadline() {
    let shell = Shell::start_devnet();
    shell.create_wallet("shop");
    let uri =
        create_request(&shell, "--amount 20 --reference é#1 --expires-in 3600 --svg code.svg");
    assert!(shell.read_file("code.svg").contains("<svg"));
    let first = shell.run_command(&format!("{PAY} {uri}"));
    assert_eq!(first["memo"], "é#1");
    for repeat in [uri.clone(), create_request(&shell, "--amount 20 --reference é#1")] {
        let result = shell.run_command(&format!("{PAY} {repeat}"));
        assert_eq!(
            (&result["transfer_id"], &result["is_repeat"]),
            (&first["transfer_id"], &true.into())
        );
    }
    shell.expect_error(10, &format!("{PAY} {}", uri.replace("amount=20", "amount=21")));
    let late = create_request(&shell, "--amount 20 --reference late");
    shell.expect_error(16, &format!("{PAY} {late}&expires=1"));
    assert!(shell.expect_error(3, &format!("{PAY} {uri}0")).contains("another network"));
    shell.wait_for_balance("shop", 20);
}

#[tokio::test]
async fn refunds_never_exceed_their_payment() {
    let shell = Shell::start_devnet();
    let shop = shell.create_funded_wallet("shop", 100);
    let paid = shell.run_command(&format!("{PAY} --to {shop} --amount 20 --certificate paid.cert"));
    let id = paid["transfer_id"].as_str().unwrap();
    // It waits for the indexer.
    shell.run_command("wallet history --wallet shop");
    let refund = format!("wallet refund --wallet shop --transfer-id {id}");
    for is_repeat in [false, true] {
        let result = shell.run_command(&format!("{refund} --amount 15 --idempotency-key a"));
        assert_eq!(result["is_repeat"], is_repeat);
        assert_eq!(result["memo"], format!("refund {}:0", &id[..32]));
    }
    for options in ["", "--amount 5.01 --idempotency-key b"] {
        assert!(
            shell
                .expect_error(3, &format!("{refund} {options}"))
                .contains("the 5.000000 that remain")
        );
    }
    assert!(
        shell.expect_error(3, &format!("{refund} --output-index 7")).contains("no indexer has")
    );
    shell.expect_error(4, "wallet refund --wallet devnet/wallets/treasury --payment paid.cert");
    shell.run_command(
        "wallet refund --wallet shop --payment paid.cert --amount 5 --idempotency-key b",
    );
    shell.wait_for_balance("shop", 100);

    let network = Arc::new(Network::load(&shell.get_path("devnet/network.toml")).unwrap());
    let expected =
        AccountState { next_sequence: Sequence(2), credit_count: 2, ..Default::default() };
    let address = network.parse_address(&shop).unwrap();
    let mut history = VerifiedHistory::new(Indexers::new(network).unwrap(), address, expected);
    let page = history.read_page().await.unwrap().unwrap();
    let entries =
        Vec::from_iter(page.iter().map(|each| (each.direction, each.output.amount.0 / 1_000_000)));
    use Direction::{Credit, Debit};
    assert_eq!(entries, [(Debit, 5), (Debit, 15), (Credit, 20), (Credit, 100)]);
    assert!(history.read_page().await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_cannot_select_the_refunded_payment() {
    let shell = Shell::start_devnet();
    let shop = shell.create_funded_wallet("shop", 1);
    shell.write_file("rows.csv", format!("address,amount\n{shop},5\n{shop},500\nTotal,505"));
    shell.run_command(
        "wallet payroll rows.csv --wallet devnet/wallets/treasury --run-id 1 --yes --certificates rows",
    );
    let name = format!("rows/row-3-{shop}.certificate");
    let id = shell.run_command(&format!("certificate verify {name}"))["transfer_id"].clone();
    let certificate = std::fs::read(shell.get_path(&name)).unwrap();
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let mut file = network.get_file().clone();
    file.indexers = vec![format!("http://{}", listener.local_addr().unwrap())];
    shell.write_file("devnet/network.toml", file.to_toml());
    let router = axum::Router::new().fallback(move || std::future::ready(certificate.clone()));
    tokio::spawn(axum::serve(listener, router).into_future());

    let refund = format!("wallet refund --wallet shop --transfer-id {}", id.as_str().unwrap());
    assert!(shell.expect_error(7, &refund).contains("for another output"));
    assert_eq!(shell.run_command(&format!("{refund} --output-index 1"))["amount"], "500.000000");
}
