//! Usage: `pay_order NETWORK_FILE WALLET ORDER RECIPIENT AMOUNT`
//!
//! Pays an order from a wallet that `quorumpay wallet new` has created, and verifies the payment.

use std::{error::Error, sync::Arc, time::Duration};

use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_protocol::{Memo, Network, Output, TransferId};
use quorumpay_wallet::{Payment, Wallet, WalletDirectory};
use tokio::time::timeout;

pub async fn pay_order(arguments: &[String]) -> Result<TransferId, Box<dyn Error>> {
    let [network_file, directory, order_id, recipient, amount] = arguments else {
        return Err("expected NETWORK_FILE WALLET ORDER RECIPIENT AMOUNT".into());
    };
    let network = Arc::new(Network::load(network_file.as_ref())?);
    let client = Client::connect(network.clone(), ClientConfig::new(Route::Gateways));
    let machine = WalletDirectory::open(directory)?.open_machine(network.clone(), None)?;
    let wallet = Wallet::start(machine, client);

    let (recipient, memo) = (network.parse_address(recipient)?, Memo::new(order_id.as_bytes())?);
    let output = Output { recipient, amount: amount.parse()?, memo };
    // After a crash or a timeout, the same call returns the same receipt and pays nothing more.
    let payment = Payment { key: order_id.parse()?, output: output.clone() };
    let receipt = wallet.pay_with_timeout(payment, Duration::from_secs(60)).await?;
    timeout(Duration::from_secs(60), wallet.deliver_certificates()).await??;
    wallet.close().await;

    // The recipient needs only this payment's certificate and the network file.
    let certificate = receipt.certificate.iter_payments().nth(receipt.output_index);
    let certificate = certificate.filter(|found| found.output == output).ok_or("wrong payment")?;
    Ok(certificate.verify(&network)?)
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    println!("final in transfer {}", pay_order(&arguments).await?);
    Ok(())
}
