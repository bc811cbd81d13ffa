//! Wallets and a verified feed in a network whose indexers are partitions.

use std::{
    collections::BTreeSet,
    net::TcpListener,
    sync::Arc,
    time::{Duration, Instant},
};

use quorumpay_indexer_client::schema::StreamStart;
use quorumpay_protocol::{Address, Network, Partition, testing::TestNetwork};
use quorumpay_wallet::{Indexers, KeyOrigin, VerifiedFeed, WalletDirectory};
use tokio::time::timeout;

use crate::{network::TIMEOUT, shell::Shell};

const HALVES: [&str; 2] = ["0000-7fff", "8000-ffff"];

/// Creates the store and the configuration `devnet/indexer-0/PARTITION.toml`, and returns the URL.
fn create_partition(shell: &Shell, partition: &str, host: &str) -> String {
    // No other socket uses this loopback address, so its port stays free.
    let listen = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap();
    let mut config: toml::Table = shell.read_file("devnet/indexer-0/config.toml").parse().unwrap();
    config.retain(|key, _| ["network", "key", "public"].contains(&key));
    let options = format!("data_directory = {partition:?}\npartition = {partition:?}");
    let path = format!("devnet/indexer-0/{partition}.toml");
    shell.write_file(&path, format!("{config}{options}\n[http]\nlisten = \"{listen}\"\n"));
    shell.run_command(&format!("indexer init --config {path}"));
    format!("http://{listen}#partition={partition}")
}

/// Creates a wallet of the first test account in `partition`.
fn create_wallet(shell: &Shell, name: &str, partition: &str, origin: KeyOrigin) -> Address {
    let range: Partition = partition.parse().unwrap();
    let mut keys = (0..).map(TestNetwork::derive_account_key);
    let key = keys.find(|key| range.contains_account(&key.into())).unwrap();
    WalletDirectory::create(shell.get_path(name), &key, origin, None).unwrap();
    Address::from(&key)
}

/// Reads until the feed has delivered the memos `expected`. Returns all memos, and the last cursor.
async fn read_memos(
    feed: &mut VerifiedFeed<Indexers>,
    expected: &[&str],
) -> (BTreeSet<String>, String) {
    let mut memos = BTreeSet::new();
    let read_events = async {
        loop {
            let Ok(event) = feed.read_event().await else { continue };
            for payment in event.payments {
                let memo = String::from_utf8(payment.output.memo.as_bytes().into()).unwrap();
                assert!(memos.insert(memo), "the feed repeats a payment");
            }
            if expected.iter().all(|memo| memos.contains(*memo)) {
                return event.cursor;
            }
        }
    };
    let cursor = timeout(TIMEOUT, read_events).await.expect("the feed delivers `expected`");
    (memos, cursor)
}

#[tokio::test(flavor = "multi_thread")]
async fn clients_route_by_account_and_a_feed_merges_the_partitions() {
    let shell = Shell::start_devnet();
    let whole = Arc::new(Network::load(&shell.get_path("devnet/network.toml")).unwrap());
    let mut file = whole.get_file().clone();
    let hosts = HALVES.into_iter().zip(["127.0.0.78", "127.0.0.79"]);
    file.indexers = hosts.map(|(half, host)| create_partition(&shell, half, host)).collect();
    shell.write_file("devnet/network.toml", file.to_toml());
    let network = Arc::new(Network::new(file).unwrap());
    let start_partition =
        |half| shell.spawn_command(&format!("indexer --config devnet/indexer-0/{half}.toml"));
    let addresses = HALVES.map(|half| create_wallet(&shell, half, half, KeyOrigin::Generated));
    let pay_account = |wallet: &str, index: usize, memo: &str| {
        let (recipient, amount) =
            (network.format_address(&addresses[index]), if wallet == HALVES[1] { 1 } else { 5 });
        shell.run_command(&format!(
            "wallet pay --wallet {wallet} --to {recipient} --amount {amount} --memo {memo}"
        ))
    };
    let open_feed = |network: &Arc<Network>, cursor| {
        let indexers = Indexers::new(network.clone()).unwrap();
        VerifiedFeed::new(indexers, &addresses, cursor, StreamStart::Oldest)
    };
    let treasury = "devnet/wallets/treasury";

    let _first = start_partition(HALVES[0]);
    pay_account(treasury, 0, "a");
    pay_account(treasury, 1, "b");
    let (mut feed, start_time) = (open_feed(&network, None), Instant::now());
    for _ in 0..2 {
        assert!(feed.read_event().await.is_err(), "a cursor needs every partition");
    }
    // Callers rely on this delay, because one of their own would stop the other partitions.
    assert!(start_time.elapsed() >= Duration::from_secs(1), "the feed delays a retry");
    let second = start_partition(HALVES[1]);
    let (_, first_cursor) = read_memos(&mut feed, &["a", "b"]).await;

    drop(second);
    let payment = pay_account(HALVES[1], 0, "c");
    pay_account(treasury, 1, "d");
    let (memos, cursor) = read_memos(&mut feed, &["c"]).await;
    assert_eq!(memos.len(), 1, "{memos:?}");
    let _second = start_partition(HALVES[1]);
    let (memos, _) = read_memos(&mut open_feed(&network, Some(cursor)), &["d"]).await;
    assert_eq!(memos.len(), 1, "{memos:?}");

    // A cursor continues in either direction between the partitions and a whole indexer.
    read_memos(&mut open_feed(&whole, Some(first_cursor)), &["c", "d"]).await;
    let (_, cursor) = read_memos(&mut open_feed(&whole, None), &["a", "b", "c", "d"]).await;
    pay_account(HALVES[1], 0, "e");
    pay_account(treasury, 1, "f");
    read_memos(&mut open_feed(&network, Some(cursor)), &["e", "f"]).await;

    let id = payment["transfer_id"].as_str().unwrap();
    shell.run_command(&format!("wallet refund --wallet {} --transfer-id {id}", HALVES[0]));
    let history = shell.run_command(&format!("wallet history --wallet {}", HALVES[1]));
    assert_eq!(history["entries"].as_array().unwrap().len(), 6, "{history}");
    for (half, expected) in HALVES.into_iter().zip(["credit", "debit"]) {
        let found = shell.run_command(&format!("wallet search --wallet {half} --reference c"));
        assert_eq!(found["entries"][0]["direction"], expected, "{found}");
    }
    create_wallet(&shell, "copy", HALVES[1], KeyOrigin::Imported);
    let restored = shell.run_command("wallet restore --wallet copy");
    assert_eq!([&restored["next_sequence"], &restored["missing_transfer_count"]], [2, 0]);
    let command = format!(
        "wallet history --wallet {} --indexer {}",
        HALVES[1],
        network.get_file().indexers[0]
    );
    let message = shell.expect_error(7, &command);
    assert!(message.contains("outside this indexer's partition 0000-7fff"), "{message}");
}
