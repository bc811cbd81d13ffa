//! The configuration, the identity of the store, and the sources of keys.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::future::BoxFuture;
use quorumpay_protocol::{Hash, Signature, SigningKey};
use quorumpay_service::{Readiness, generate_key_file, load_key_file};
use quorumpay_wallet::{Signer, SignerError};
use quorumpay_wallet_service::{AccountKeyHandle, KeySource, SeedKeys, WalletService};
use serde_json::json;

use super::{TestService, postgres::PostgresServer};
use crate::{network::wait_until, shell::Shell};

const DEPLOY_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy");

/// Runs `subcommand` with `old` replaced by `new` in the configuration, and expects `expected` in its error.
#[track_caller]
pub fn expect_refusal(
    service: &TestService,
    subcommand: &str,
    (old, new): (&str, &str),
    expected: &str,
) {
    let path = service.network.instances[0].get_config_path();
    let changed_path = path.with_file_name("changed.toml");
    fs::write(&changed_path, fs::read_to_string(path).unwrap().replace(old, new)).unwrap();
    let arguments = format!("wallet-service {subcommand} --config {}", changed_path.display());
    let message = Shell::new().expect_error(1, &arguments);
    assert!(message.contains(expected), "{message}");
}

#[tokio::test]
async fn service_refuses_a_missing_store_and_that_of_another_seed_or_network() {
    let mut service = TestService::prepare(1, 1, None).await;
    let directory = service.directory.path();
    generate_key_file(&directory.join("other-seed.toml")).unwrap();
    let mut file = service.network.cluster.get_network().get_file().clone();
    file.name += "-other";
    fs::write(directory.join("other.toml"), file.to_toml()).unwrap();
    expect_refusal(&service, "init", ("", ""), "the store exists");
    expect_refusal(&service, "", ("\"data\"", "\"unmounted\""), "wallet-service init");
    expect_refusal(&service, "", ("seed.toml", "../other-seed.toml"), "belongs to the seed");
    expect_refusal(&service, "", ("network.toml", "other.toml"), "belongs to network");
    expect_refusal(&service, "", ("data_directory =", "#"), "exactly one of");
    let inner_directory =
        ("data_directory =", "watermark_directory = 'data/inner'\ndata_directory =");
    expect_refusal(&service, "", inner_directory, "inside `data_directory`");
    service.network.instances[0].start().await.unwrap();
    expect_refusal(&service, "", ("listen = ", "listen = '127.0.0.1:0' #"), "another process");
}

#[tokio::test]
async fn service_refuses_an_untrusted_or_uninitialized_database() {
    let postgres = PostgresServer::start().await;
    let service = TestService::prepare(1, 1, Some(postgres.build_config())).await;
    expect_refusal(&service, "init", ("", ""), "the store exists");
    expect_refusal(&service, "", ("root_certificates =", "#"), "invalid peer certificate");
    expect_refusal(&service, "", ("/password", "/hba.conf"), "password authentication failed");
    expect_refusal(&service, "", ("/postgres?", "/template1?"), "wallet-service init");
}

#[tokio::test]
async fn deployment_files_start_a_service_that_exports_the_metrics_of_the_alerts() {
    let read_file = |path| fs::read_to_string(format!("{DEPLOY_DIRECTORY}/{path}")).unwrap();
    let mut service = TestService::prepare(8, 1, None).await;
    let instance = &mut service.network.instances[0];
    let (path, config) = (instance.get_config_path(), instance.get_config());
    let example = read_file("config/wallet-service.toml")
        .replace("/var/lib/quorumpay-wallet-service", path.parent().unwrap().to_str().unwrap())
        .replace("network.toml", config.network.to_str().unwrap())
        .replace("127.0.0.1:8400", &config.http.listen.to_string())
        .replace("127.0.0.1:9705", &config.admin.listen.to_string());
    fs::write(path, example).unwrap();
    instance.start().await.unwrap();
    let url = format!("http://{}/metrics", instance.get_admin_address());
    service.post_json("/v1/accounts", &json!({"names": ["user-0"]})).await;
    let payment = service.make_payment(&service.build_payment("user-0", "order", "1")).await;
    assert_eq!(payment["status"], "final");

    let page = service.client.get(url).send().await.unwrap().text().await.unwrap();
    assert!(page.contains("payment_results_total{status=\"indeterminate\"} 0\n"), "{page}");
    let alerts = read_file("prometheus/alerts.yml");
    let words = alerts.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("quorumpay_wallet_service_")));
    assert!(!names.is_empty());
    names.iter().for_each(|name| assert!(page.contains(name), "no process exports {name}"));
}

struct RemoteKey {
    key: SigningKey,
    is_available: Arc<AtomicBool>,
}

impl Signer for RemoteKey {
    fn sign_digest(&self, digest: Hash) -> BoxFuture<'_, Result<Signature, SignerError>> {
        let signature = self.is_available.load(Relaxed).then(|| self.key.sign(&digest));
        Box::pin(async move { signature.ok_or("the HSM is offline".into()) })
    }
}

/// Shows the service only addresses and signatures.
struct RemoteKeys(SeedKeys, Arc<AtomicBool>);

impl KeySource for RemoteKeys {
    fn get_identity(&self) -> String {
        self.0.get_identity()
    }

    fn load_key<'a>(
        &'a self,
        account: &'a str,
    ) -> BoxFuture<'a, Result<AccountKeyHandle, SignerError>> {
        let remote = RemoteKey { key: self.0.derive_key(account), is_available: self.1.clone() };
        Box::pin(async {
            Ok(AccountKeyHandle::from_signer((&remote.key).into(), Arc::new(remote)))
        })
    }
}

#[tokio::test]
async fn signer_holds_the_keys_and_active_accounts_are_limited() {
    let service = TestService::prepare(8, 1, None).await;
    let mut config = service.network.instances[0].get_config().clone();
    config.max_active_accounts = 1.try_into().ok();
    let is_available = Arc::new(AtomicBool::new(false));
    let keys =
        RemoteKeys(SeedKeys(load_key_file(&config.seed_file).unwrap()), is_available.clone());
    let _running = WalletService::start(&config, Arc::new(keys), Readiness::new()).await.unwrap();
    service.post_json("/v1/accounts", &json!({"names": ["user-0", "user-1"]})).await;
    let request = service.build_payment("user-0", "order", "1");
    wait_until(async || {
        let (status, payment) = service.post_json("/v1/payments?wait_ms=0", &request).await;
        assert_eq!(status, 202, "{payment}");
        payment["error"]["detail"].as_str()?.contains("the HSM is offline").then_some(())
    })
    .await;
    let (status, refusal) =
        service.post_json("/v1/payments", &service.build_payment("user-1", "order", "1")).await;
    assert_eq!((status, &refusal["code"]), (429, &json!("overloaded")));
    is_available.store(true, Relaxed);
    assert_eq!(service.wait_for_outcome("user-0", "order").await["status"], "final");
    service.wait_for_balance("user-0", "999999.000000").await;
}
