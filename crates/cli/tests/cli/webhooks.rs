//! `quorumpay webhooks`, against receivers that verify with the specification's own library.

use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU16, Ordering::SeqCst},
    },
};

use axum::{
    Json, Router,
    http::{HeaderMap, StatusCode, Uri, header::LOCATION},
    routing::{get, post},
};
use base64::{Engine, prelude::BASE64_STANDARD};
use quorumpay_protocol::{CertificateFile, Network, testing::TestNetwork};
use redb::{Database, ReadableDatabase, ReadableTableMetadata, TableDefinition};
use rustix::process::Signal;
use serde_json::{Value, json};
use standardwebhooks::Webhook;
use tokio::net::TcpListener;

use crate::{network::wait_until, shell::Shell};

fn build_secret(byte: u8) -> String {
    format!("whsec_{}", BASE64_STANDARD.encode([byte; 32]))
}

/// Records the id, the body and the response status of each request that has a valid signature.
#[derive(Clone)]
struct Receiver {
    url: String,
    status: Arc<AtomicU16>,
    requests: Arc<Mutex<Vec<(String, Value, u16)>>>,
}

impl Receiver {
    async fn start(secret: String, status: u16) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/hook", listener.local_addr().unwrap());
        let receiver = Self { url, status: Arc::new(status.into()), requests: Arc::default() };
        let Self { status, requests, .. } = receiver.clone();
        let handle_request = async move |headers: HeaderMap, body: String| {
            let webhook = Webhook::new(&secret).unwrap();
            webhook.verify(body.as_bytes(), &headers).unwrap();
            assert!(webhook.verify(format!("{body} ").as_bytes(), &headers).is_err());
            let (id, status) = (headers["webhook-id"].to_str().unwrap(), status.load(SeqCst));
            requests.lock().unwrap().push((
                id.into(),
                serde_json::from_str(&body).unwrap(),
                status,
            ));
            (StatusCode::from_u16(status).unwrap(), [(LOCATION, "/moved")])
        };
        let router =
            Router::new().route("/hook", post(handle_request)).route("/moved", post("moved"));
        tokio::spawn(axum::serve(listener, router).into_future());
        receiver
    }

    fn format_config(&self, name: &str) -> String {
        format!("[[endpoints]]\nname = {name:?}\nurl = {:?}\nsecret_file = \"secret\"\n", self.url)
    }

    /// Returns the reference of each request that got `status`.
    fn list_references(&self, status: u16) -> Vec<String> {
        let requests = self.requests.lock().unwrap();
        let selected = requests.iter().filter(|request| request.2 == status);
        selected.map(|(_, body, _)| body["data"]["reference"].as_str().unwrap().into()).collect()
    }

    async fn wait_for_attempts(&self, status: u16, reference: &str, count: usize) {
        let count_attempts =
            || self.list_references(status).iter().filter(|each| *each == reference).count();
        wait_until(async || (count_attempts() >= count).then_some(())).await;
    }
}

fn pay_order(shell: &Shell, address: &str, reference: &str) {
    let treasury = "devnet/wallets/treasury";
    shell.run_command(&format!(
        "wallet pay --wallet {treasury} --to {address} --amount 2 --memo {reference}"
    ));
}

const PATHS: &str = "network = \"devnet/network.toml\"\ndata_directory = \"outboxes\"\n";

#[tokio::test(flavor = "multi_thread")]
async fn failed_webhooks_are_retried_across_a_crash_and_delay_no_other_endpoint() {
    let shell = Shell::start_devnet();
    let shop = shell.create_wallet("shop");
    // The receivers have different secrets, as during a rotation.
    shell.write_file("secret", format!("{}\r\n\r\n{}\n", build_secret(1), build_secret(2)));
    let healthy = Receiver::start(build_secret(1), 204).await;
    let failing = Receiver::start(build_secret(2), 307).await;
    let gone = Receiver::start(build_secret(2), 410).await;
    let endpoints =
        [healthy.format_config("a"), failing.format_config("b"), gone.format_config("c")];
    shell.write_file("hooks.toml", format!("{PATHS}wallet = \"shop\"\n{}", endpoints.concat()));
    let process = shell.spawn_command("webhooks --config hooks.toml");
    pay_order(&shell, &shop, "first");
    healthy.wait_for_attempts(204, "first", 1).await;
    gone.wait_for_attempts(410, "first", 1).await;
    failing.wait_for_attempts(307, "first", 3).await;
    assert_eq!(gone.list_references(410), ["first"]);
    assert!(shell.expect_error(1, "webhooks --config hooks.toml").contains("outboxes/a.redb"));
    // The commit of the second payment also records the delivery of the first.
    pay_order(&shell, &shop, "second");
    healthy.wait_for_attempts(204, "second", 1).await;
    drop(process);

    pay_order(&shell, &shop, "third");
    for receiver in [&failing, &gone] {
        receiver.status.store(204, SeqCst);
    }
    let _process = shell.spawn_command("webhooks --config hooks.toml");
    for receiver in [&healthy, &failing, &gone] {
        for reference in ["first", "second", "third"] {
            receiver.wait_for_attempts(204, reference, 1).await;
        }
    }
    assert_eq!(healthy.list_references(204).iter().filter(|each| *each == "first").count(), 1);
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let requests = failing.requests.lock().unwrap();
    assert_eq!(BTreeSet::from_iter(requests.iter().map(|request| &request.0)).len(), 3);
    for (id, body, _) in requests.iter() {
        let data = &body["data"];
        let file = BASE64_STANDARD.decode(data["certificate_file"].as_str().unwrap()).unwrap();
        let transfer_id = CertificateFile::decode(&file).unwrap().verify(&network).unwrap();
        assert_eq!(*id, format!("{transfer_id}_{}", data["output_index"]));
        assert_eq!(
            [&body["type"], &data["recipient"], &data["amount"]],
            ["payment.received", &shop, "2.000000"]
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn webhooks_continue_at_a_private_indexer_when_the_first_is_killed() {
    let shell = Shell::start_devnet();
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    // No other socket uses this loopback address, so its port stays free.
    let listen = std::net::TcpListener::bind("127.0.0.77:0").unwrap().local_addr().unwrap();
    let mut config: toml::Table = shell.read_file("devnet/indexer-0/config.toml").parse().unwrap();
    config.retain(|key, _| ["network", "key"].contains(&key));
    let options = format!(
        "data_directory = \"second\"\ntoken_file = \"../../token\"\n[http]\nlisten = \"{listen}\"\n"
    );
    shell.write_file("devnet/indexer-0/second.toml", format!("{config}{options}"));
    shell.write_file("token", "a".repeat(32));
    shell.run_command("indexer init --config devnet/indexer-0/second.toml");
    let _second = shell.spawn_command("indexer --config devnet/indexer-0/second.toml");

    let addresses = ["shop", "till"].map(|name| shell.create_wallet(name));
    let receiver = Receiver::start(build_secret(1), 200).await;
    shell.write_file("secret", build_secret(1));
    let indexers = format!(
        "indexers = [{{ url = {:?} }}, {{ url = \"http://{listen}\", token_file = \"token\" }}]",
        network.get_file().indexers[0]
    );
    let endpoint = receiver.format_config("shop");
    shell.write_file(
        "hooks.toml",
        format!("{PATHS}addresses = {addresses:?}\n{indexers}\n{endpoint}"),
    );
    let _process = shell.spawn_command("webhooks --config hooks.toml");
    pay_order(&shell, &addresses[0], "0");
    receiver.wait_for_attempts(200, "0", 1).await;
    shell.signal_processes("indexer", Signal::STOP);
    pay_order(&shell, &addresses[1], "1");
    shell.signal_processes("indexer", Signal::KILL);
    pay_order(&shell, &addresses[0], "2");
    for reference in ["1", "2"] {
        receiver.wait_for_attempts(200, reference, 1).await;
    }
    assert_eq!(receiver.list_references(200).len(), 3);
}

#[test]
fn invalid_configuration_names_its_cause() {
    let shell = Shell::start_devnet();
    shell.create_wallet("shop");
    shell.write_file("secret", build_secret(1));
    shell.write_file("short", "whsec_c2hvcnQ=");
    let endpoint =
        "[[endpoints]]\nname = \"a\"\nurl = \"http://127.0.0.1:0/\"\nsecret_file = \"secret\"\n";
    let valid = format!("{PATHS}wallet = \"shop\"\n{endpoint}");
    for (config, expected) in [
        (valid.replace("\"secret\"", "\"short\""), "24 to 64 random bytes"),
        (valid.replace("http:", "ftp:"), "does not start with https://"),
        (valid.replace("\"a\"", "\"../a\""), "`name` must have"),
        (valid.replace("wallet = \"shop\"", ""), "either `wallet`"),
        (format!("{valid}{endpoint}"), "two endpoints have the name"),
    ] {
        shell.write_file("hooks.toml", config);
        let message = shell.expect_error(1, "webhooks --config hooks.toml");
        assert!(message.contains(expected) && !message.contains("c2hvcnQ"), "{message}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_example_delivers_a_payment() {
    let shell = Shell::start_devnet();
    let (shop, receiver) =
        (shell.create_wallet("shop"), Receiver::start(build_secret(1), 204).await);
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let config = include_str!("../../../../deploy/config/webhooks.toml")
        .replace("/var/lib/quorumpay-webhooks", "..")
        .replace("YOUR_ADDRESS", &shop)
        .replace("http://127.0.0.1:8090", &network.get_file().indexers[0])
        .replace("https://shop.example/payments", &receiver.url)
        .replace(":9706", ":0");
    shell.write_file("devnet/webhooks.toml", config);
    shell.write_file("indexer.token", "0".repeat(64));
    shell.write_file("orders.secret", build_secret(1));
    let mut unit = include_str!("../../../../deploy/systemd/quorumpay-webhooks.service").lines();
    let arguments = unit.find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/quorumpay "));
    let _process = shell.spawn_command(&arguments.unwrap().replace("/etc/quorumpay", "devnet"));
    pay_order(&shell, &shop, "first");
    receiver.wait_for_attempts(204, "first", 1).await;
}

/// Writes `hooks.toml` for `addresses` and the endpoint `shop`.
fn write_config(shell: &Shell, receiver: &Receiver, addresses: &[&String], start: &str) {
    shell.write_file("secret", build_secret(1));
    let endpoint = receiver.format_config("shop");
    let config = format!("{PATHS}start = {start:?}\naddresses = {addresses:?}\n{endpoint}");
    shell.write_file("hooks.toml", config);
}

/// Pays the wallet `name`, and returns once the indexer has that payment.
fn pay_indexed_order(shell: &Shell, name: &str, address: &str, reference: &str) {
    pay_order(shell, address, reference);
    let read_history = || shell.run_command(&format!("wallet history --wallet {name}")).to_string();
    assert!((0..100).any(|_| read_history().contains(reference)));
}

#[tokio::test(flavor = "multi_thread")]
async fn damaged_outbox_is_refused_instead_of_signed() {
    let shell = Shell::start_devnet();
    let (shop, receiver) =
        (shell.create_wallet("shop"), Receiver::start(build_secret(1), 500).await);
    write_config(&shell, &receiver, &[&shop], "oldest");
    let process = shell.spawn_command("webhooks --config hooks.toml");
    pay_order(&shell, &shop, "first");
    receiver.wait_for_attempts(500, "first", 1).await;
    drop(process);
    // This closes the file cleanly, after which redb verifies nothing by itself.
    shell.run_command("webhooks init --config hooks.toml");
    let path = shell.get_path("outboxes/shop.redb");
    let mut bytes = std::fs::read(&path).unwrap();
    for index in 0..bytes.len() {
        if bytes[index..].starts_with(b"2.000000") {
            bytes[index] = b'3';
        }
    }
    std::fs::write(path, bytes).unwrap();
    assert!(shell.expect_error(1, "webhooks --config hooks.toml").contains("outboxes/shop.redb"));
}

#[tokio::test(flavor = "multi_thread")]
async fn added_address_gets_its_payments_since_the_start_of_the_endpoint() {
    for (start, expected) in
        [("oldest", &["added", "ancient", "last"][..]), ("latest", &["added", "last"])]
    {
        let shell = Shell::start_devnet();
        let [shop, till] = ["shop", "till"].map(|name| shell.create_wallet(name));
        let receiver = Receiver::start(build_secret(1), 204).await;
        pay_indexed_order(&shell, "till", &till, "ancient");
        write_config(&shell, &receiver, &[&shop], start);
        shell.run_command("webhooks init --config hooks.toml");
        let process = shell.spawn_command("webhooks --config hooks.toml");
        pay_indexed_order(&shell, "till", &till, "added");
        pay_order(&shell, &shop, "first");
        receiver.wait_for_attempts(204, "first", 1).await;
        drop(process);
        write_config(&shell, &receiver, &[&shop, &till], start);
        let _process = shell.spawn_command("webhooks --config hooks.toml");
        receiver.wait_for_attempts(204, "added", 1).await;
        pay_order(&shell, &till, "last");
        receiver.wait_for_attempts(204, "last", 1).await;
        let mut references = receiver.list_references(204);
        references.retain(|reference| reference != "first");
        references.sort();
        assert_eq!(references, expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_init_skips_payments() {
    let shell = Shell::start_devnet();
    let (shop, receiver) =
        (shell.create_wallet("shop"), Receiver::start(build_secret(1), 204).await);
    write_config(&shell, &receiver, &[&shop], "latest");
    pay_indexed_order(&shell, "shop", &shop, "earlier");
    assert!(shell.expect_error(1, "webhooks --config hooks.toml").contains("webhooks init"));
    shell.run_command("webhooks init --config hooks.toml");
    pay_indexed_order(&shell, "shop", &shop, "later");
    shell.run_command("webhooks init --config hooks.toml");
    let process = shell.spawn_command("webhooks --config hooks.toml");
    receiver.wait_for_attempts(204, "later", 1).await;
    assert_eq!(receiver.list_references(204), ["later"]);
    drop(process);
    std::fs::remove_dir_all(shell.get_path("outboxes")).unwrap();
    assert!(shell.expect_error(1, "webhooks --config hooks.toml").contains("has no cursor"));
}

#[tokio::test(flavor = "multi_thread")]
async fn configuration_holds_100000_addresses() {
    let shell = Shell::start_devnet();
    let (shop, receiver) =
        (shell.create_wallet("shop"), Receiver::start(build_secret(1), 204).await);
    write_config(&shell, &receiver, &vec![&shop; 100_000], "oldest");
    let _process = shell.spawn_command("webhooks --config hooks.toml");
    pay_order(&shell, &shop, "first");
    receiver.wait_for_attempts(204, "first", 1).await;
}

/// Starts a proxy of the devnet's indexer whose history has only the credit `reference`, and states the other as expired.
async fn start_indexer_with_gap(
    shell: &Shell,
    reference: &'static str,
    is_up: Arc<AtomicBool>,
) -> String {
    let edit_document = move |document: &mut Value| {
        if let Some(Value::Array(entries)) = document.get_mut("entries") {
            entries.retain(|entry| entry["memo_hex"] == hex::encode(reference));
        }
        document["gap"] = json!({
            "expired_transfer_count": "0", "expired_credit_count": "1",
            "missing_transfer_count": "0", "missing_credit_count": "0",
        });
    };
    start_indexer_proxy(shell, is_up, edit_document).await
}

/// Starts a proxy of the devnet's indexer that serves pages and counts while `is_up`, and no stream.
async fn start_indexer_proxy(
    shell: &Shell,
    is_up: Arc<AtomicBool>,
    edit_document: impl Fn(&mut Value) + Clone + Send + Sync + 'static,
) -> String {
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let (upstream, listener) =
        (network.get_file().indexers[0].clone(), TcpListener::bind("127.0.0.1:0").await.unwrap());
    let url = format!("http://{}", listener.local_addr().unwrap());
    let handle_request = async move |uri: Uri| {
        is_up.load(SeqCst).then_some(()).ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        let client = reqwest::Client::builder().no_proxy().build().unwrap();
        let response = client.get(format!("{upstream}{uri}")).send().await.unwrap();
        let mut document: Value = response.json().await.unwrap();
        edit_document(&mut document);
        Ok::<_, StatusCode>(Json(document))
    };
    let router = Router::new().route("/v1/accounts/{address}/{route}", get(handle_request));
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

#[tokio::test(flavor = "multi_thread")]
async fn added_address_gets_the_credits_of_each_indexer_with_a_gap() {
    let shell = Shell::start_devnet();
    let [shop, till] = ["shop", "till"].map(|name| shell.create_wallet(name));
    let receiver = Receiver::start(build_secret(1), 204).await;
    for reference in ["early", "late"] {
        pay_indexed_order(&shell, "till", &till, reference);
    }
    write_config(&shell, &receiver, &[&shop], "oldest");
    let process = shell.spawn_command("webhooks --config hooks.toml");
    pay_order(&shell, &shop, "first");
    receiver.wait_for_attempts(204, "first", 1).await;
    drop(process);

    let is_up = Arc::new(AtomicBool::new(false));
    let first = start_indexer_with_gap(&shell, "early", Arc::new(true.into())).await;
    let second = start_indexer_with_gap(&shell, "late", is_up.clone()).await;
    write_config(&shell, &receiver, &[&shop, &till], "oldest");
    let indexers = format!("indexers = [{{ url = {first:?} }}, {{ url = {second:?} }}]\n");
    shell.write_file("hooks.toml", indexers + &shell.read_file("hooks.toml"));
    let _process = shell.spawn_command("webhooks --config hooks.toml");
    receiver.wait_for_attempts(204, "early", 1).await;
    is_up.store(true, SeqCst);
    receiver.wait_for_attempts(204, "late", 1).await;
}

const COMPLETE_ADDRESSES: TableDefinition<[u8; 32], ()> = TableDefinition::new("addresses");

fn open_outbox(shell: &Shell) -> Database {
    let disk = quorumpay_storage::OsDisk::new(shell.get_path("outboxes"));
    quorumpay_wallet::FileStore::open_database(&disk, "shop.redb", 1 << 20).unwrap()
}

/// Removes what release 0.5.0 has not stored from the outbox of the endpoint `shop`.
fn downgrade_outbox(shell: &Shell) {
    let database = open_outbox(shell);
    let transaction = database.begin_write().unwrap();
    transaction.delete_table(COMPLETE_ADDRESSES).unwrap();
    let properties = TableDefinition::<&str, &str>::new("properties");
    transaction.open_table(properties).unwrap().remove("start_time_ms").unwrap();
    transaction.commit().unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn address_that_is_added_during_the_upgrade_gets_its_earlier_payments() {
    for has_init in [false, true] {
        let shell = Shell::start_devnet();
        let [shop, till] = ["shop", "till"].map(|name| shell.create_wallet(name));
        let receiver = Receiver::start(build_secret(1), 204).await;
        pay_indexed_order(&shell, "till", &till, "earlier");
        write_config(&shell, &receiver, &[&shop], "oldest");
        let process = shell.spawn_command("webhooks --config hooks.toml");
        // The commit of the second payment also records the delivery of the first.
        for reference in ["first", "second"] {
            pay_order(&shell, &shop, reference);
            receiver.wait_for_attempts(204, reference, 1).await;
        }
        drop(process);
        downgrade_outbox(&shell);
        if has_init {
            shell.run_command("webhooks init --config hooks.toml");
        }
        write_config(&shell, &receiver, &[&shop, &till], "oldest");
        let _process = shell.spawn_command("webhooks --config hooks.toml");
        receiver.wait_for_attempts(204, "earlier", 1).await;
        pay_order(&shell, &shop, "last");
        receiver.wait_for_attempts(204, "last", 1).await;
        let references = receiver.list_references(204);
        assert!(!has_init || references.iter().filter(|each| *each == "first").count() == 1);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_indexer_is_not_awaited_for_each_added_address() {
    const ADDRESS_COUNT: usize = 64;
    let shell = Shell::start_devnet();
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let mut addresses = Vec::from_iter(
        (0..ADDRESS_COUNT).map(|index| network.format_address(&TestNetwork::derive_address(index))),
    );
    let rows = String::from_iter(addresses.iter().map(|address| format!("{address},1,added\n")));
    shell.write_file("payroll.csv", format!("address,amount,memo\n{rows}"));
    shell.run_command(&format!(
        "wallet payroll payroll.csv --run-id 1 --wallet devnet/wallets/treasury --expected-total {ADDRESS_COUNT} --yes"
    ));
    let (shop, receiver) =
        (shell.create_wallet("shop"), Receiver::start(build_secret(1), 204).await);
    write_config(&shell, &receiver, &[&shop], "oldest");
    let process = shell.spawn_command("webhooks --config hooks.toml");
    pay_order(&shell, &shop, "first");
    receiver.wait_for_attempts(204, "first", 1).await;
    drop(process);

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (first, silent) = (&network.get_file().indexers[0], listener.local_addr().unwrap());
    let connections = Arc::new(Mutex::new(Vec::new()));
    let accepted = connections.clone();
    tokio::spawn(async move {
        while let Ok(connection) = listener.accept().await {
            accepted.lock().unwrap().push(connection);
        }
    });
    addresses.push(shop);
    write_config(&shell, &receiver, &Vec::from_iter(&addresses), "oldest");
    let indexers = format!("indexers = [{{ url = {first:?} }}, {{ url = \"http://{silent}\" }}]\n");
    shell.write_file("hooks.toml", indexers + &shell.read_file("hooks.toml"));
    let _process = shell.spawn_command("webhooks --config hooks.toml");
    receiver.wait_for_attempts(204, "added", ADDRESS_COUNT).await;
    let request_count = connections.lock().unwrap().len();
    assert!(request_count < ADDRESS_COUNT, "request_count is {request_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn added_address_is_complete_only_at_an_indexer_that_has_caught_up() {
    let shell = Shell::start_devnet();
    let [shop, till] = ["shop", "till"].map(|name| shell.create_wallet(name));
    let receiver = Receiver::start(build_secret(1), 204).await;
    pay_indexed_order(&shell, "till", &till, "early");
    write_config(&shell, &receiver, &[&shop], "oldest");
    let process = shell.spawn_command("webhooks --config hooks.toml");
    pay_order(&shell, &shop, "first");
    receiver.wait_for_attempts(204, "first", 1).await;
    drop(process);

    // The first indexer fails until the second, which lacks the credit, has stated its count.
    let is_up = Arc::new(AtomicBool::new(false));
    let first = start_indexer_proxy(&shell, is_up.clone(), |_| {}).await;
    let omit_credit = move |document: &mut Value| {
        if let Some(count) = document.get_mut("credit_count") {
            *count = json!("0");
            is_up.store(true, SeqCst);
        }
    };
    let second = start_indexer_proxy(&shell, Arc::new(true.into()), omit_credit).await;
    let write_indexers = |addresses: &[&String], first: &str, second: &str| {
        write_config(&shell, &receiver, addresses, "oldest");
        let indexers = format!("indexers = [{{ url = {first:?} }}, {{ url = {second:?} }}]\n");
        shell.write_file("hooks.toml", indexers + &shell.read_file("hooks.toml"));
    };
    write_indexers(&[&shop, &till], &first, &second);
    let process = shell.spawn_command("webhooks --config hooks.toml");
    receiver.wait_for_attempts(204, "early", 1).await;
    drop(process);

    // An indexer that has caught up needs no other.
    let network = Network::load(&shell.get_path("devnet/network.toml")).unwrap();
    let down = start_indexer_proxy(&shell, Arc::default(), |_| {}).await;
    write_indexers(
        &[&shop, &till, &shell.create_wallet("desk")],
        &network.get_file().indexers[0],
        &down,
    );
    wait_until(async || {
        let process = shell.spawn_command("webhooks --config hooks.toml");
        tokio::time::sleep(std::time::Duration::from_secs(15)).await;
        drop(process);
        let database = open_outbox(&shell);
        let table = database.begin_read().unwrap().open_table(COMPLETE_ADDRESSES).unwrap();
        (table.len().unwrap() == 3).then_some(())
    })
    .await;
}
