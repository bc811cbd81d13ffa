//! Measures separate payments per second from one account, and then the time to reopen its wallet.
//!
//! ```sh
//! cargo run --release -p quorumpay-wallet --example payment_rate -- NETWORK_FILE WALLET CALLERS PAYMENTS
//! ```
//!
//! Each caller waits for one payment's receipt before it requests the next. The recipient is a new
//! account whose key is discarded, so use a test network.

use std::{error::Error, sync::Arc, time::Instant};

use futures::{StreamExt, TryStreamExt, stream};
use quorumpay_client::{Client, ClientConfig, Route};
use quorumpay_protocol::{Address, Amount, Memo, Network, Output};
use quorumpay_wallet::{IdempotencyKey, Payment, Wallet, WalletDirectory, generate_key};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let [_, network_file, wallet_path, caller_count, payment_count] = &arguments[..] else {
        return Err("usage: payment_rate NETWORK_FILE WALLET CALLERS PAYMENTS".into());
    };
    let (caller_count, payment_count): (usize, u64) =
        (caller_count.parse()?, payment_count.parse()?);
    if caller_count == 0 || payment_count == 0 {
        return Err("CALLERS and PAYMENTS must be positive".into());
    }
    let network = Arc::new(Network::load(network_file.as_ref())?);
    let client = Client::connect(network.clone(), ClientConfig::new(Route::Gateways));
    let directory = WalletDirectory::open(wallet_path)?;
    let wallet = Wallet::start(directory.open_machine(network.clone(), None)?, client.clone());
    let first_sequence = wallet.synchronize().await?.next_sequence;

    let recipient = Address::from(&generate_key()?);
    let make_payment = async |_| {
        let (output, start) =
            (Output { recipient, amount: Amount(1), memo: Memo::default() }, Instant::now());
        wallet
            .pay(Payment { key: IdempotencyKey::generate(), output })
            .await
            .map(|_| start.elapsed())
    };
    let start = Instant::now();
    let payments = stream::iter(0..payment_count).map(make_payment).buffer_unordered(caller_count);
    let mut latencies: Vec<_> = payments.try_collect().await?;
    let rate = payment_count as f64 / start.elapsed().as_secs_f64();

    wallet.deliver_certificates().await?;
    let transfer_count = wallet.get_progress()?.next_sequence.0 - first_sequence.0;
    wallet.close().await;
    let credit_count = client.read_account(recipient, 0).await?.credit_count;
    if credit_count != payment_count {
        return Err(
            format!("the recipient has {credit_count} credits, expected {payment_count}").into()
        );
    }
    let start = Instant::now();
    let _machine = directory.open_machine(network, None)?;
    let open_time = start.elapsed();

    latencies.sort_unstable();
    let [median, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    println!(
        "{caller_count} callers: {rate:.0} payments/s in {transfer_count} transfers, \
         p50 {median:.1?}, p99 {p99:.1?}; reopened in {open_time:.1?}"
    );
    Ok(())
}
