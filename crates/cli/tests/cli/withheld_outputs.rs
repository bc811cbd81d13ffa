//! A payer gives its payee the certificate of one output, hides the other, and signs a second transfer.

use quorumpay_protocol::{Amount, CertificateFile, Memo, Output, Transfer, testing::TestNetwork};

use crate::{network::TestCluster, shell::Shell};

#[tokio::test(flavor = "multi_thread")]
async fn wallet_receive_credits_one_output_through_a_gateway_and_directly() {
    let (test, shell) = (TestCluster::start(&[100, 100]).await, Shell::new());
    let options = format!("--network {}", test.cluster.get_network_path().display());
    let [shop, _] = ["shop", "other"].map(|name| {
        let wallet = shell.run_command(&format!("wallet new --wallet {name} {options}"));
        test.get_network().parse_address(wallet["address"].as_str().unwrap()).unwrap()
    });
    for (payer, route) in ["", "--direct"].into_iter().enumerate() {
        let conflict = test.keys.sign_transfer(payer, 0, &[(9, 100)]);
        let outputs = [TestNetwork::derive_address(9), shop].map(|recipient| Output {
            recipient,
            amount: Amount(7),
            memo: Memo::default(),
        });
        let paid = Transfer::new_randomized(*conflict.transfer.get_slot(), &outputs[..], [1; 16]);
        let paid = paid
            .unwrap()
            .sign(test.get_network().get_id(), &TestNetwork::derive_account_key(payer));
        // The third vote of the certificate is a faulty validator's, so no relay can collect a quorum.
        for (validator, transfer) in [&paid, &paid, &conflict, &conflict].into_iter().enumerate() {
            test.request_vote(validator, transfer).await;
        }
        let payment = test.keys.certify_transfer(&paid).extract_payment(1).unwrap();
        shell.write_file("order", CertificateFile::Payment(payment).encode());
        shell.expect_error(4, &format!("wallet receive order --wallet other {options}"));
        test.assert_converges(payer as u64).await;
        shell.run_command(&format!("wallet receive order --wallet shop {options} {route}"));
        test.assert_converges(payer as u64 + 1).await;
    }
    let balance = shell.run_command(&format!("wallet balance --wallet shop {options}"));
    assert_eq!(balance["balance"], "0.000014");
}
