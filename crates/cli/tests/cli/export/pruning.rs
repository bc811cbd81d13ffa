//! History that the validators have pruned.

use std::{fs, time::Duration};

use quorumpay_client::ValidatorConnection;
use quorumpay_harness::{cluster::ClusterOptions, process_id::ProcessId};
use quorumpay_indexer_client::{IndexerClient, schema::FeedPage};
use quorumpay_protocol::{
    ArchivePosition, CheckpointRank, ValidatorIndex,
    message::{Request, Response},
    testing::TestNetwork,
};
use quorumpay_service::load_key_file;
use quorumpay_validator::Config;
use quorumpay_wallet::MAX_FETCHED_CERTIFICATES;
use serde_json::json;

use super::{
    BALANCE, MERCHANT, add_history_key,
    exporter::{Exporter, INIT_COMMAND, VERIFY_COMMAND},
    pay_merchant,
    s3_server::S3Server,
};
use crate::{
    history::create_wallets,
    indexer::{reset_indexer, restart_indexer},
    network::{TIMEOUT, TestCluster, wait_until},
};

/// Validators that keep a few records, and an indexer that is down.
struct PruningCluster {
    test: TestCluster,
    transfer_count: u64,
}

impl PruningCluster {
    async fn start() -> Self {
        let validator_settings =
            toml::toml! { checkpoint_interval_s = 1 archive_limit_bytes = 2000 };
        let configure =
            |options| ClusterOptions { validator_settings, indexer_count: 1, ..options };
        let test = TestCluster::start_with_options(4, &[BALANCE], configure).await;
        test.cluster.get_process(ProcessId::indexer(0)).kill().await.unwrap();
        Self { test, transfer_count: 0 }
    }

    async fn count_pruned_records(&self, validator: u8) -> u64 {
        let (network, credential) =
            (self.test.get_network(), self.test.cluster.load_auditor_credential().unwrap());
        let connect = ValidatorConnection::connect_as_delegate(
            network,
            ValidatorIndex(validator),
            &credential,
        );
        let request = Request::ListRecords {
            start: ArchivePosition::ZERO,
            limit: 0,
            checkpoint: CheckpointRank::ZERO,
        };
        match connect.await.unwrap().send_request(request).await.unwrap() {
            Response::RecordIds(list) => list.start.position.0,
            response => panic!("expected record ids, got {response:?}"),
        }
    }

    /// Pays until each of `validators` has pruned a record that does not exist yet.
    async fn pay_until_pruned(&mut self, validators: &[u8]) {
        let old_count = self.transfer_count;
        for &validator in validators {
            wait_until(async || {
                self.transfer_count += 1;
                pay_merchant(&self.test, self.transfer_count - 1..self.transfer_count).await;
                (self.count_pruned_records(validator).await > old_count).then_some(())
            })
            .await;
        }
    }

    /// Returns the amounts in the merchant's feed, once they and the stated gap add up.
    async fn read_feed(&self, condition: fn(&FeedPage) -> bool) -> Vec<u64> {
        let network = self.test.get_network();
        let client = IndexerClient::new(&network.get_file().indexers[0], TIMEOUT).unwrap();
        let address = network.format_address(&TestNetwork::derive_address(MERCHANT));
        wait_until(async || {
            let page = client.read_feed(&address, None, 1000, Duration::ZERO).await.ok()?;
            let missing_count = page.gap.map_or(0, |gap| gap.missing_credit_count.0);
            let is_complete = page.credit_count.0 + missing_count == self.transfer_count;
            let amounts = page.payments.iter().map(|payment| payment.amount.0.0);
            (page.is_current && is_complete && condition(&page)).then(|| amounts.collect())
        })
        .await
    }
}

async fn check_backfill(mut exporter: Exporter, store: toml::Table) {
    let mut cluster = PruningCluster::start().await;
    add_history_key(&cluster.test, &exporter.public_key).await;
    cluster.pay_until_pruned(&[1, 2, 3]).await;
    assert_eq!(cluster.count_pruned_records(0).await, 0);
    exporter.initialize_and_start(&cluster.test, &store);
    cluster.pay_until_pruned(&[0]).await;
    let summary = exporter.wait_for_transfers(cluster.transfer_count).await;
    assert_eq!(summary["discontinuities"], json!([]));
    wait_until(async || {
        (exporter.shell.run_command(VERIFY_COMMAND)["checkpoint_count"] != 0).then_some(())
    })
    .await;

    let indexer = cluster.test.cluster.get_process(ProcessId::indexer(0));
    let expected = Vec::from_iter(1..=cluster.transfer_count);
    indexer.start().unwrap();
    assert!(!cluster.read_feed(|page| page.gap.is_some()).await.contains(&1));
    restart_indexer(indexer, |config| config.exports = vec![store.try_into().unwrap()]).await;
    let mut amounts = cluster.read_feed(|page| page.gap.is_none()).await;
    amounts.sort_unstable();
    assert_eq!(amounts, expected);
    reset_indexer(indexer).await;
    assert_eq!(cluster.read_feed(|_| true).await, expected);
    cluster.test.cluster.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_waits_for_the_export_which_fills_the_gap_of_an_indexer() {
    let exporter = Exporter::new();
    let store = exporter.build_store_table("export");
    check_backfill(exporter, store).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs SeaweedFS, which scripts/test installs"]
async fn s3_export_fills_the_gap_of_an_indexer() {
    let server = S3Server::start().await;
    check_backfill(Exporter::new(), server.build_store_table("")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn export_continues_with_a_discontinuity_after_its_validator_is_wiped() {
    let (mut cluster, mut exporter) = (PruningCluster::start().await, Exporter::new());
    add_history_key(&cluster.test, &exporter.public_key).await;
    exporter.initialize_and_start(&cluster.test, &exporter.build_store_table("export"));
    cluster.pay_until_pruned(&[0, 1, 2, 3]).await;
    let before = exporter.wait_for_transfers(cluster.transfer_count).await;
    let validator = cluster.test.get_validator(0);
    validator.kill().await.unwrap();
    fs::remove_dir_all(
        Config::load(&validator.get_setup().get_config_path()).unwrap().data_directory,
    )
    .unwrap();
    validator.start().unwrap();
    cluster.test.assert_converges(cluster.transfer_count).await;
    // The new archive is pruned only if the exporter acknowledges its records.
    cluster.pay_until_pruned(&[0]).await;
    let after = exporter.shell.run_command(VERIFY_COMMAND);
    assert_eq!(after["discontinuities"][0]["segment_number"], before["segment_count"]);

    exporter.kill();
    for entry in fs::read_dir(exporter.shell.get_path("export/checkpoints")).unwrap() {
        fs::write(entry.unwrap().path().join("000000"), []).unwrap();
    }
    let message = exporter.shell.expect_error(1, VERIFY_COMMAND);
    assert!(message.contains("000000 is missing or corrupt"), "{message}");
}

#[tokio::test(flavor = "multi_thread")]
async fn restarted_validator_refuses_a_second_store_and_an_outdated_copy_until_an_adoption() {
    let (mut cluster, mut exporter) = (PruningCluster::start().await, Exporter::new());
    let [original, copy, second] =
        ["export", "copy", "second"].map(|name| exporter.build_store_table(name));
    add_history_key(&cluster.test, &exporter.public_key).await;
    exporter.initialize_and_start(&cluster.test, &original);
    cluster.pay_until_pruned(&[0]).await;
    exporter.wait_for_transfers(cluster.transfer_count).await;
    // The original advances without a restart.
    exporter.copy_while_paused("export", "copy");
    cluster.pay_until_pruned(&[0]).await;
    exporter.wait_for_transfers(cluster.transfer_count).await;
    exporter.kill();
    let exported_count = cluster.transfer_count;

    add_history_key(&cluster.test, &exporter.public_key).await;
    exporter.initialize_and_start(&cluster.test, &second);
    for store in [&second, &copy] {
        exporter.start(&cluster.test, store);
        exporter.wait_for_failure("init --adopt").await;
        cluster.pay_until_pruned(&[1, 2, 3]).await;
        assert!(cluster.count_pruned_records(0).await <= exported_count);
    }
    exporter.start(&cluster.test, &original);
    let summary = exporter.wait_for_transfers(cluster.transfer_count).await;
    assert_eq!(summary["discontinuities"], json!([]));

    exporter.start(&cluster.test, &copy);
    exporter.shell.run_command(&format!("{INIT_COMMAND} --adopt"));
    cluster.pay_until_pruned(&[0]).await;
    exporter.start(&cluster.test, &original);
    exporter.wait_for_failure("init --adopt").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_waits_for_a_listed_indexer() {
    let mut cluster = PruningCluster::start().await;
    let setup = cluster.test.cluster.get_process(ProcessId::indexer(0)).get_setup();
    let public_key = load_key_file(&setup.get_key_path()).unwrap().get_public_key();
    add_history_key(&cluster.test, &hex::encode(public_key)).await;
    cluster.pay_until_pruned(&[1, 2, 3]).await;
    assert_eq!(cluster.count_pruned_records(0).await, 0);
    cluster.test.cluster.get_process(ProcessId::indexer(0)).start().unwrap();
    cluster.pay_until_pruned(&[0]).await;
    assert_eq!(
        cluster.read_feed(|page| page.gap.is_none()).await.len() as u64,
        cluster.transfer_count
    );

    // A new store has the same key.
    let indexer = cluster.test.cluster.get_process(ProcessId::indexer(0));
    reset_indexer(indexer).await;
    let stored_count = cluster.transfer_count;
    for _ in 0..2 {
        cluster.pay_until_pruned(&[1, 2, 3]).await;
    }
    let indexer = cluster.test.cluster.get_process(ProcessId::indexer(0));
    let has_refusal = || fs::read_to_string(indexer.get_log_path()).unwrap().contains("--adopt");
    wait_until(async || has_refusal().then_some(())).await;
    assert!(cluster.count_pruned_records(0).await <= stored_count);
    assert_eq!(indexer.fetch_metric("quorumpay_indexer_store_refused").await.unwrap(), 1.0);
    indexer.kill().await.unwrap();
    indexer.initialize_store().unwrap();
    indexer.start().unwrap();
    cluster.pay_until_pruned(&[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn indexer_that_was_down_keeps_its_history_and_counts_the_gap() {
    let mut cluster = PruningCluster::start().await;
    cluster.test.cluster.get_process(ProcessId::indexer(0)).start().unwrap();
    cluster.transfer_count = 3;
    pay_merchant(&cluster.test, 0..3).await;
    assert_eq!(cluster.read_feed(|_| true).await, [1, 2, 3]);
    cluster.test.cluster.get_process(ProcessId::indexer(0)).kill().await.unwrap();
    cluster.pay_until_pruned(&[0, 1, 2, 3]).await;
    cluster.test.cluster.get_process(ProcessId::indexer(0)).start().unwrap();
    let amounts = cluster.read_feed(|page| page.gap.is_some()).await;
    assert!(amounts.starts_with(&[1, 2, 3]) && !amounts.contains(&4), "{amounts:?}");

    let shell = create_wallets(&cluster.test, None);
    let command = "wallet history --wallet payer --limit 1000";
    let message = shell.expect_error(7, command);
    assert!(message.contains("--accept-missing-history"), "{message}");
    let history = shell.run_command(&format!("{command} --accept-missing-history"));
    assert_eq!(history["entries"].as_array().unwrap().len(), amounts.len());
    let missing_count = cluster.transfer_count - amounts.len() as u64;
    assert_eq!(history["gap"]["missing_transfer_count"], missing_count.to_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_imports_the_transfers_after_the_gap_of_an_indexer() {
    let mut cluster = PruningCluster::start().await;
    // The gap then spans a whole batch of lookups.
    cluster.transfer_count = MAX_FETCHED_CERTIFICATES as u64;
    pay_merchant(&cluster.test, 0..cluster.transfer_count).await;
    cluster.pay_until_pruned(&[0, 1, 2, 3]).await;
    cluster.test.cluster.get_process(ProcessId::indexer(0)).start().unwrap();
    cluster.read_feed(|page| page.gap.is_some()).await;
    pay_merchant(&cluster.test, cluster.transfer_count..cluster.transfer_count + 2).await;
    cluster.transfer_count += 2;
    let retained_count = cluster.read_feed(|_| true).await.len() as u64;

    let result = create_wallets(&cluster.test, None).run_command("wallet restore --wallet payer");
    assert_eq!(result["missing_transfer_count"], cluster.transfer_count - retained_count);
}

#[tokio::test(flavor = "multi_thread")]
async fn validator_without_a_binding_gets_no_earlier_export_from_under_a_mount_point() {
    let (mut cluster, mut exporter) = (PruningCluster::start().await, Exporter::new());
    let store = exporter.build_store_table("export");
    let [path, earlier_path] = ["export", "earlier"].map(|name| exporter.shell.get_path(name));
    exporter.initialize_and_start(&cluster.test, &store);
    exporter.kill();
    fs::rename(&path, &earlier_path).unwrap();
    exporter.initialize_and_start(&cluster.test, &store);
    exporter.kill();
    fs::remove_dir_all(&path).unwrap();
    fs::rename(earlier_path, path).unwrap();
    add_history_key(&cluster.test, &exporter.public_key).await;
    exporter.start(&cluster.test, &store);
    exporter.wait_for_failure("names another store").await;
    cluster.pay_until_pruned(&[1, 2, 3]).await;
    assert_eq!(cluster.count_pruned_records(0).await, 0);
    exporter.shell.run_command(&format!("{INIT_COMMAND} --adopt"));
    cluster.pay_until_pruned(&[0]).await;
}
