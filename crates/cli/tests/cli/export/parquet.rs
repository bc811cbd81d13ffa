//! The indexer's Parquet files, read by DuckDB with the query of docs/operations/history.md.

use std::{fs, process::Command};

use quorumpay_harness::{cluster::ClusterOptions, process_id::ProcessId};
use quorumpay_indexer_client::IndexerClient;
use quorumpay_protocol::{
    VoteBody, message::Request, recovery::ArchiveCursor, testing::TestNetwork,
};
use quorumpay_storage::decode_envelope;

use super::MERCHANT;
use crate::{
    indexer::{reset_indexer, restart_indexer},
    network::{TIMEOUT, TestCluster, wait_until},
    shell::Shell,
};

/// 2027-01-01 at 23:59:59.999.
const LAST_MS_OF_DAY: u64 = 1_798_847_999_999;
const PRINT_ROWS: &str = "import duckdb, sys
connection = duckdb.connect(config={'autoinstall_known_extensions': False})
for row in connection.execute(sys.argv[1], {'account': sys.argv[2]}).fetchall(): print(*row)";

/// Gives two validators a transfer whose votes have `timestamp_ms`.
async fn apply_transfer(
    test: &TestCluster,
    (sender, sequence): (usize, u64),
    outputs: &[(usize, u64)],
    timestamp_ms: u64,
) {
    let mut record = test.keys.certify_batch(&[test.keys.sign_transfer(sender, sequence, outputs)]);
    let batch_id = record.clone().verify(test.get_network()).unwrap().tree.get_batch_id();
    let body = VoteBody { timestamp_ms, ..VoteBody::default() };
    record.votes =
        (0..3).map(|index| test.keys.sign_vote(index, &batch_id, body.clone())).collect();
    for validator in 0..2 {
        test.send_request(validator, Request::Apply(vec![record.encode()])).await;
    }
}

fn query_statement(shell: &Shell, address: &str) -> String {
    let page = include_str!("../../../../../docs/operations/history.md");
    let query = page.split("```sql").nth(1).unwrap().split("```").next().unwrap();
    let mut command = Command::new("python3");
    command
        .args(["-c", PRINT_ROWS, query, address])
        .current_dir(shell.get_path(""))
        .env("TZ", "UTC");
    let output = command.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "needs DuckDB, which scripts/test installs"]
async fn duckdb_statement_has_each_payment_once_after_a_failed_write_and_expiry() {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    let (test, shell) =
        (TestCluster::start_with_options(4, &[u64::MAX], add_indexer).await, Shell::new());
    let (indexer, network) = (test.cluster.get_process(ProcessId::indexer(0)), test.get_network());
    let client = IndexerClient::new(&network.get_file().indexers[0], TIMEOUT).unwrap();
    let address = network.format_address(&TestNetwork::derive_address(MERCHANT));
    let wait_for_credits = async |expected: (u64, u64)| {
        wait_until(async || {
            let counts = client.read_counts(&address).await.ok()?;
            let expired_count = counts.gap.map_or(0, |gap| gap.expired_credit_count.0);
            ((counts.credit_count.0, expired_count) == expected).then_some(())
        })
        .await
    };
    apply_transfer(&test, (0, 0), &[(MERCHANT, u64::MAX - 10)], LAST_MS_OF_DAY).await;
    apply_transfer(&test, (0, 1), &[(2, 1), (MERCHANT, 2)], LAST_MS_OF_DAY + 1).await;
    wait_for_credits((2, 0)).await;

    // The file of the first date is written, and that of the second fails.
    fs::create_dir(shell.get_path("payments")).unwrap();
    shell.write_file("payments/date=2027-01-02", []);
    let store = toml::toml! { location = (shell.get_path("payments").display().to_string()) };
    restart_indexer(indexer, |config| {
        config.parquet = Some(store.try_into().unwrap());
        [config.parquet_interval_s, config.retention_s] = [1.try_into().ok(); 2];
    })
    .await;
    let wait_for_errors = async |count| {
        let name = "quorumpay_indexer_parquet_errors_total";
        wait_until(async || (indexer.fetch_metric(name).await.ok()? >= count).then_some(())).await
    };
    wait_for_errors(2.0).await;
    wait_for_credits((2, 0)).await;
    assert_eq!(query_statement(&shell, &address).lines().count(), 1);

    apply_transfer(&test, (MERCHANT, 0), &[(2, 1_500_000)], LAST_MS_OF_DAY + 2).await;
    apply_transfer(&test, (2, 0), &[(MERCHANT, 7)], LAST_MS_OF_DAY + 3).await;
    wait_for_credits((3, 0)).await;
    fs::remove_file(shell.get_path("payments/date=2027-01-02")).unwrap();
    restart_indexer(indexer, |_| {}).await;
    wait_for_credits((3, 3)).await;

    // An indexer that starts again would repeat the rows.
    reset_indexer(indexer).await;
    wait_for_errors(1.0).await;
    let [payer, other] =
        [0, 2].map(|account| network.format_address(&TestNetwork::derive_address(account)));
    let expected = format!(
        "2027-01-01 {payer} 18446744073709.551605 18446744073709.551605\n\
         2027-01-02 {payer} 0.000002 18446744073709.551607\n\
         2027-01-02 {other} -1.500000 18446744073708.051607\n\
         2027-01-02 {other} 0.000007 18446744073708.051614\n"
    );
    assert_eq!(query_statement(&shell, &address), expected);
    test.cluster.stop().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn no_file_is_missing_after_the_location_was_empty_and_then_outdated() {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    let (test, shell) = (TestCluster::start_with_options(4, &[9], add_indexer).await, Shell::new());
    let [location, volume] = ["payments", "volume"].map(|name| shell.get_path(name));
    let store = toml::toml! { location = (location.display().to_string()) };
    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    restart_indexer(indexer, |config| {
        config.parquet = Some(store.try_into().unwrap());
        config.parquet_interval_s = 1.try_into().ok();
    })
    .await;
    let wait_for_progress = async |record_count: u64| {
        wait_until(async || {
            let bytes = fs::read(location.join("_progress")).ok()?;
            let progress: (u64, ArchiveCursor) = decode_envelope(*b"QPPQ", "", &bytes).unwrap();
            (progress.0 == record_count).then_some(bytes)
        })
        .await
    };
    let get_path = |number: u64| location.join(format!("date=2027-01-01/{number:020}.parquet"));
    wait_for_progress(0).await;
    apply_transfer(&test, (0, 0), &[(MERCHANT, 1)], LAST_MS_OF_DAY).await;
    let old_progress = wait_for_progress(1).await;
    apply_transfer(&test, (0, 1), &[(MERCHANT, 1)], LAST_MS_OF_DAY).await;
    wait_for_progress(2).await;

    fs::remove_file(get_path(1)).unwrap();
    fs::write(location.join("_progress"), old_progress).unwrap();
    fs::rename(&location, &volume).unwrap();
    fs::create_dir(&location).unwrap();
    apply_transfer(&test, (0, 2), &[(MERCHANT, 1)], LAST_MS_OF_DAY).await;
    let name = "quorumpay_indexer_parquet_errors_total";
    wait_until(async || (indexer.fetch_metric(name).await.ok()? >= 2.0).then_some(())).await;
    fs::rename(&volume, &location).expect("nothing was written to the empty directory");
    wait_for_progress(3).await;
    // The second range keeps its end, so each file has one record.
    assert_eq!([0, 1, 2, 3].map(|number| get_path(number).exists()), [true, true, true, false]);
}

#[tokio::test(flavor = "multi_thread")]
async fn location_with_files_and_without_progress_is_refused() {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    let (test, shell) = (TestCluster::start_with_options(4, &[9], add_indexer).await, Shell::new());
    apply_transfer(&test, (0, 0), &[(MERCHANT, 1)], LAST_MS_OF_DAY).await;
    fs::create_dir_all(shell.get_path("payments/date=2027-01-01")).unwrap();
    shell.write_file("payments/date=2027-01-01/7.parquet", "rows");
    let store = toml::toml! { location = (shell.get_path("payments").display().to_string()) };
    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    restart_indexer(indexer, |config| config.parquet = Some(store.try_into().unwrap())).await;
    let name = "quorumpay_indexer_parquet_errors_total";
    wait_until(async || (indexer.fetch_metric(name).await.ok()? > 0.0).then_some(())).await;
    assert!(!shell.get_path("payments/_progress").exists());
}

#[tokio::test(flavor = "multi_thread")]
async fn unmount_is_noticed_although_the_mount_point_has_a_progress_file() {
    let add_indexer = |options| ClusterOptions { indexer_count: 1, ..options };
    let (test, shell) = (TestCluster::start_with_options(4, &[9], add_indexer).await, Shell::new());
    let location = shell.get_path("payments");
    let store = toml::toml! { location = (location.display().to_string()) };
    let indexer = test.cluster.get_process(ProcessId::indexer(0));
    for name in ["mount_point", "volume"] {
        restart_indexer(indexer, |config| {
            config.parquet = Some(store.clone().try_into().unwrap());
            config.parquet_interval_s = 1.try_into().ok();
        })
        .await;
        wait_until(async || location.join("_progress").exists().then_some(())).await;
        fs::rename(&location, shell.get_path(name)).unwrap();
    }
    fs::rename(shell.get_path("mount_point"), &location).unwrap();
    apply_transfer(&test, (0, 0), &[(MERCHANT, 1)], LAST_MS_OF_DAY).await;
    wait_until(async || {
        assert!(!location.join("date=2027-01-01").exists());
        let error_count = indexer.fetch_metric("quorumpay_indexer_parquet_errors_total").await;
        (error_count.ok()? >= 2.0).then_some(())
    })
    .await;
}
