//! `quorumpay indexer` and `quorumpay wallet history`.

use std::{collections::BTreeSet, fs, time::Duration};

use quorumpay_client::Route;
use quorumpay_gateway::http::schema;
use quorumpay_harness::{
    cluster::{ClusterOptions, Process},
    process_id::ProcessId,
};
use quorumpay_indexer::Config;
use quorumpay_indexer_client::{ClientError, Credential, IndexerClient};
use quorumpay_protocol::{Sequence, Slot, Transfer, ValidatorIndex, testing::TestNetwork};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::{
    network::{TIMEOUT, TestCluster, settle_transfer, wait_until},
    shell::Shell,
};

const SENDER_COUNT: usize = 8;
const MERCHANT: usize = SENDER_COUNT;

/// A merchant that follows its feed, and fails on a duplicate or on a refused cursor.
struct Merchant {
    client: IndexerClient,
    address: String,
    cursor: Option<String>,
    /// Transfer ids and output indexes.
    payments: BTreeSet<([u8; 32], u16)>,
}

impl Merchant {
    fn new(test: &TestCluster) -> Self {
        let network = test.get_network();
        Self {
            client: IndexerClient::new(&network.get_file().indexers[0], TIMEOUT).unwrap(),
            address: network.format_address(&TestNetwork::derive_address(MERCHANT)),
            cursor: None,
            payments: BTreeSet::new(),
        }
    }

    async fn read_page(&mut self) {
        let (cursor, wait) = (self.cursor.as_deref(), Duration::from_millis(200));
        let page = match self.client.read_feed(&self.address, cursor, 100, wait).await {
            Err(ClientError::Request(_)) => return sleep(Duration::from_millis(10)).await,
            result => result.unwrap(),
        };
        for payment in page.payments {
            let is_new = self.payments.insert((payment.transfer_id.0, payment.output_index));
            assert!(is_new, "{payment:?} is a duplicate");
        }
        assert_eq!(page.credit_count.0, self.payments.len() as u64);
        self.cursor = Some(page.cursor);
    }

    async fn read_until(&mut self, credit_count: usize) {
        wait_until(async || {
            self.read_page().await;
            (self.payments.len() >= credit_count).then_some(())
        })
        .await;
    }

    /// Asserts that the feed delivers exactly `expected`, which is what the validators count.
    async fn assert_complete(&mut self, test: &TestCluster, expected: &BTreeSet<([u8; 32], u16)>) {
        self.read_until(expected.len()).await;
        self.read_page().await;
        assert_eq!(&self.payments, expected);
        let (client, address) =
            (test.connect_client(Route::Direct), TestNetwork::derive_address(MERCHANT));
        wait_until(async || {
            let credit_count = client.read_account(address, 0).await.ok()?.credit_count;
            (credit_count == expected.len() as u64).then_some(())
        })
        .await;
    }
}

async fn start_cluster() -> TestCluster {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    TestCluster::start_with_options(4, &[1_000_000; SENDER_COUNT], add_indexer).await
}

pub async fn restart_indexer(indexer: &Process, configure: impl FnOnce(&mut Config)) {
    indexer.kill().await.unwrap();
    let path = indexer.get_setup().get_config_path();
    let mut config = Config::load(&path).unwrap();
    configure(&mut config);
    fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    indexer.start().unwrap();
}

/// Restarts `indexer` with a new, empty store.
pub async fn reset_indexer(indexer: &Process) {
    restart_indexer(indexer, |config| {
        fs::remove_dir_all(&config.data_directory).unwrap();
        indexer.initialize_store().unwrap();
    })
    .await;
}

/// Has every sender pay the merchant twice in its transfer `sequence`, and returns those payments.
async fn pay_merchant(test: &TestCluster, sequence: u64) -> Vec<([u8; 32], u16)> {
    let client = test.connect_client(Route::Gateways);
    let transfers = (0..SENDER_COUNT).map(|sender| {
        let outputs = [(MERCHANT, 1), (MERCHANT + 1, 1), (MERCHANT, 2)];
        settle_transfer(&client, test.keys.sign_transfer(sender, sequence, &outputs))
    });
    let certificates = futures::future::join_all(transfers).await.into_iter();
    let ids = certificates.map(|certificate| certificate.verify(test.get_network()).unwrap().0);
    ids.flat_map(|id| [(id, 0), (id, 2)]).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_has_each_payment_once_across_kills_under_load() {
    let test = start_cluster().await;
    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    // Nearly every commit then starts a flush, so the kills also hit flushes and replays.
    restart_indexer(indexer, |config| config.buffered_payments = 30.try_into().ok()).await;
    let (mut merchant, mut expected) = (Merchant::new(&test), BTreeSet::new());
    let stop = CancellationToken::new();
    let pay = async {
        for sequence in (0..).take_while(|_| !stop.is_cancelled()) {
            expected.extend(pay_merchant(&test, sequence).await);
        }
    };
    let read_and_kill = async {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for round in 0..16 {
            // Every other kill comes right after a cursor was handed out, and the rest at any time.
            match round % 2 {
                0 => merchant.read_until(merchant.payments.len() + 1).await,
                _ => sleep(Duration::from_millis(rng.random_range(0..400))).await,
            }
            restart_indexer(indexer, |_| {}).await;
        }
        stop.cancel();
    };
    tokio::join!(pay, read_and_kill);
    merchant.assert_complete(&test, &expected).await;
    Merchant::new(&test).assert_complete(&test, &expected).await;
    test.cluster.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn feed_continues_across_a_change_of_source_and_a_rebuilt_archive() {
    let test = start_cluster().await;
    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    let follow = |index| {
        restart_indexer(indexer, move |config| {
            config.sources = Some([ValidatorIndex(index)].into())
        })
    };
    let (mut merchant, mut expected) = (Merchant::new(&test), BTreeSet::new());
    follow(0).await;
    expected.extend(pay_merchant(&test, 0).await);
    merchant.assert_complete(&test, &expected).await;

    test.get_validator(0).kill().await.unwrap();
    expected.extend(pay_merchant(&test, 1).await);
    follow(1).await;
    merchant.assert_complete(&test, &expected).await;

    let data_directory = test.get_validator(0).get_setup().directory.join("data");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::create_dir(&data_directory).unwrap();
    follow(0).await;
    expected.extend(pay_merchant(&test, 2).await);
    test.get_validator(0).start().unwrap();
    merchant.assert_complete(&test, &expected).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn slot_lookup_tells_a_paid_old_transfer_from_an_unpaid_one() {
    let test = start_cluster().await;
    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    restart_indexer(indexer, |config| config.public = false).await;
    test.cluster.wait_until_ready().await.unwrap();
    let [paid, unpaid, next] = [(0, 1), (0, 2), (1, 1)]
        .map(|(sequence, units)| test.keys.sign_transfer(0, sequence, &[(MERCHANT, units)]));
    // Without the gateway, so that its cache has neither certificate.
    for signed in [paid.clone(), next] {
        settle_transfer(&test.connect_client(Route::Direct), signed).await;
    }
    test.assert_converges(2).await;

    let (network, http) = (test.get_network(), reqwest::Client::new());
    let (file, sender) =
        (network.get_file(), network.format_address(&TestNetwork::derive_address(0)));
    let submit_url = format!("{}/v1/transfers", file.gateways[0].http_url.as_ref().unwrap());
    let slot_url = format!("{}/v1/accounts/{sender}/transfers/0", file.indexers[0]);
    let send_until = async |request: reqwest::RequestBuilder, status: u16| -> Value {
        let send = async || {
            request.try_clone()?.send().await.ok().filter(|reply| reply.status() == status)
        };
        wait_until(send).await.json().await.unwrap()
    };
    for (signed, is_paid) in [(paid, true), (unpaid, false)] {
        let body = schema::SignedTransfer::new(network, &signed);
        let problem = send_until(http.post(&submit_url).json(&body), 409).await;
        assert_eq!(problem["code"], "outcome_unknown");
        assert!(
            problem["detail"].as_str().unwrap().contains("may or may not be paid"),
            "{problem}"
        );
        let proof = Credential::Transfer((&signed).into()).to_string();
        let slot = send_until(http.get(&slot_url).header("authorization", proof), 200).await;
        let id = signed.transfer.compute_id(network.get_id());
        assert_eq!(slot["transfer_id"] == json!(id), is_paid);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pages_of_payroll_credits_cost_only_their_entries() {
    const PAYROLL_COUNT: usize = 40;
    const PAGE_COUNT: usize = 350;
    /// A chunk and a segment of the largest size. One payroll has 139 KB.
    const MAX_BYTES_PER_ENTRY: usize = 24 << 10;
    let test = start_cluster().await;
    let payroll =
        test.keys.sign_transfer(0, 0, &Vec::from_iter((0..4096).map(|n| (n, 1)))).transfer;
    let (network, key) = (test.get_network(), TestNetwork::derive_account_key(0));
    let payer = test.connect_client(Route::Gateways);
    for sequence in 0..PAYROLL_COUNT as u64 {
        let transfer = Transfer::new(
            Slot { sequence: Sequence(sequence), ..*payroll.get_slot() },
            payroll.expect_payment().get_outputs(),
        );
        settle_transfer(&payer, transfer.unwrap().sign(network.get_id(), &key)).await;
    }
    let mut employee = Merchant::new(&test);
    employee.read_until(PAYROLL_COUNT).await;

    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    let pages =
        (0..PAGE_COUNT).map(|_| employee.client.read_history(&employee.address, None, 1000));
    let mut honest = Merchant::new(&test);
    let load = async {
        tokio::join!(futures::future::try_join_all(pages), honest.read_until(PAYROLL_COUNT))
    };
    let result = test.cluster.run_with_memory_cap(1 << 30, timeout(TIMEOUT, load)).await;
    let (pages, ()) = result.unwrap().unwrap();
    assert!(pages.unwrap().iter().all(|page| page.entries.len() == PAYROLL_COUNT));
    let read_bytes = indexer.fetch_metric("quorumpay_indexer_read_bytes_total").await.unwrap();
    let bytes_per_entry = read_bytes as usize / (PAGE_COUNT * PAYROLL_COUNT);
    assert!(
        (1..MAX_BYTES_PER_ENTRY).contains(&bytes_per_entry),
        "{bytes_per_entry} bytes per entry"
    );
}

#[tokio::test]
async fn history_keeps_memos_as_text_and_reports_an_unavailable_indexer() {
    let shell = Shell::start_devnet();
    let address = shell.create_wallet("alice");
    let export = "wallet history --wallet alice --csv history.csv";
    assert_eq!(shell.run_command(export)["entry_count"], 0);
    assert_eq!(shell.read_file("history.csv").lines().count(), 1);

    for memo in ["=1+2", "\x1b[2J,\"x\""] {
        let pay = "wallet pay --wallet devnet/wallets/treasury --amount 1";
        shell.run_command(&format!("{pay} --to {address} --memo {memo}"));
    }
    wait_until(async || (shell.run_command(export)["entry_count"] == 2).then_some(())).await;
    let csv = shell.read_file("history.csv");
    let mut reader = csv::Reader::from_reader(csv.as_bytes());
    assert_eq!(&reader.headers().unwrap()[4], "memo");
    let memos: Vec<String> = reader.records().map(|row| row.unwrap()[4].into()).collect();
    assert_eq!(memos, [r#"\u{1b}[2J,"x""#, "'=1+2"]);
    let newest = shell.run_command("wallet history --wallet alice --limit 1");
    assert_eq!(newest["entries"].as_array().unwrap().len(), 1);
    assert_eq!(newest["entries"][0]["memo"], "\x1b[2J,\"x\"");

    shell.signal_processes("indexer", Signal::KILL);
    assert!(shell.expect_error(7, export).contains("indexer http://127.0.0.1:"));
    assert_eq!(shell.read_file("history.csv"), csv);
    shell.create_funded_wallet("bob", 1);
}
