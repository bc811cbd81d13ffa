//! Each procedure of docs/operations/, on host 0, while payments continue.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader},
    path::PathBuf,
    process::{Command, Stdio},
};

use quorumpay_client::ValidatorConnection;
use quorumpay_protocol::{
    ArchivePosition, Network, ValidatorIndex,
    message::{Rejection, Request, Response},
};
use quorumpay_service::load_key_file;

use super::{
    deployment::{Deployment, HOST_COUNT, NETWORK, PAYERS, format_validator_command},
    payments::Payments,
};
use crate::{network::wait_until, shell::Background};

const STATE_DIRECTORY: &str = "host0/var/lib/quorumpay-validator";
/// A snapshot after about every 30 payments.
const SNAPSHOT_INTERVAL_BYTES: i64 = 256 << 10;

async fn start_payments(deployment: Deployment) -> (Deployment, Payments) {
    let deployment = deployment.start().await;
    let payments = Payments::start(&deployment);
    payments.wait_for_progress().await;
    (deployment, payments)
}

/// Starts payments, and waits until the validator of host 0 has a snapshot.
async fn start_with_snapshot(deployment: Deployment) -> (Deployment, Payments) {
    deployment.set_config_value(0, "validator", "snapshot_interval_bytes", SNAPSHOT_INTERVAL_BYTES);
    let (deployment, payments) = start_payments(deployment).await;
    deployment.wait_for_metric(0, "validator", "snapshots_total", |count| count > 0.0).await;
    (deployment, payments)
}

/// Takes host 1 down for some payments, each of which then needs the vote of the host under test.
async fn assert_quorum_without_host_1(deployment: &mut Deployment, payments: &Payments) {
    deployment.wait_for_voting_count(HOST_COUNT).await;
    deployment.kill_host(1);
    payments.wait_for_progress().await;
    deployment.start_host(1);
}

#[tokio::test]
async fn rolling_restart_fails_no_payment_and_starts_no_recovery() {
    let (mut deployment, payments) = start_payments(Deployment::install()).await;
    for host in 0..HOST_COUNT {
        assert_eq!(deployment.fetch_status()["tolerated_failures"], 1);
        deployment.run_validator_command(host, "check");
        deployment.stop_host(host).await;
        payments.wait_for_progress().await;
        deployment.start_host(host);
        assert_eq!(deployment.fetch_incarnation(host).await, 0);
    }
    payments.finish(&deployment).await;
}

#[tokio::test]
async fn online_backup_is_restored_and_the_discarded_files_are_deleted() {
    let (mut deployment, payments) = start_with_snapshot(Deployment::install()).await;
    let backup = deployment.run_validator_command(0, "backup backup");
    deployment.run_script("backup", "test -e snapshot.0* && test ! -e watermark");
    payments.wait_for_progress().await;
    let message = deployment.shell.expect_error(8, &format_validator_command(0, "restore backup"));
    assert!(message.contains("in use by another process"), "{message}");

    deployment.stop_process(0, "validator");
    let command = format_validator_command(0, &format!("restore {STATE_DIRECTORY}/data"));
    let message = deployment.shell.expect_error(1, &command);
    assert!(message.contains("one of the validator's directories"), "{message}");
    assert_eq!(deployment.run_validator_command(0, "restore backup"), backup);
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 2);
    assert!(!deployment.read_log(0, "validator").contains("recovering from genesis"));

    deployment.run_script(STATE_DIRECTORY, "rm data/discarded.* archive/discarded.*");
    deployment.stop_process(0, "validator");
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 2);
    assert_quorum_without_host_1(&mut deployment, &payments).await;
    payments.finish(&deployment).await;
}

#[tokio::test]
async fn each_lost_disk_is_recovered_from_the_other_validators() {
    let (mut deployment, payments) = start_with_snapshot(Deployment::install()).await;
    for (lost, incarnation) in [
        ("archive/*", 2),
        ("data", 4),
        ("keys/watermark", 1000),
        ("data archive keys/watermark", 2000),
    ] {
        deployment.kill_host(0);
        deployment.run_script(STATE_DIRECTORY, &format!("rm -r {lost}"));
        payments.wait_for_progress().await;
        deployment.start_host(0);
        assert_eq!(deployment.fetch_incarnation(0).await, incarnation, "{lost}");
    }
    assert_quorum_without_host_1(&mut deployment, &payments).await;
    payments.finish(&deployment).await;
}

/// A tmpfs in the private mount namespace of a child process, which ends with it.
struct SmallFileSystem {
    path: PathBuf,
    _holder: Background,
}

impl SmallFileSystem {
    /// Returns `None` where the user may not create namespaces.
    fn mount(mount_point: PathBuf, size_mib: u64) -> Option<Self> {
        fs::create_dir(&mount_point).unwrap();
        // `cat` ends when this process closes the pipe.
        let script = format!("mount -t tmpfs -o size={size_mib}m tmpfs \"$0\" && echo && exec cat");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script]).arg(&mount_point);
        let mut holder =
            Background(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?);
        BufReader::new(holder.0.stdout.take()?).lines().next()?.ok()?;
        let path = format!("/proc/{}/root{}", holder.0.id(), mount_point.display()).into();
        Some(Self { path, _holder: holder })
    }
}

async fn assert_disk_is_reported_full(deployment: &Deployment, payments: &Payments) {
    deployment.wait_for_reason(0, "validator", "less than `min_free_bytes`").await;
    deployment.wait_for_metric(0, "validator", "disk_full", |value| value == 1.0).await;
    assert_eq!(deployment.fetch_status()["voting_count"], HOST_COUNT - 1);
    assert!(deployment.read_log(0, "validator").contains("free; not voting"));
    let response = send_request(deployment, Request::Announce(Vec::new())).await;
    assert_eq!(response, Response::Rejected(Rejection::DiskFull));
    payments.wait_for_progress().await;
}

#[tokio::test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
async fn full_file_system_stops_votes_until_it_has_room() {
    let deployment = Deployment::install();
    let file_system = SmallFileSystem::mount(deployment.shell.get_path("mount"), 128)
        .expect("a tmpfs can be mounted in a user namespace");
    for key in ["data_directory", "archive_directory"] {
        deployment.set_config_value(0, "validator", key, file_system.path.to_str().unwrap());
    }
    deployment.set_config_value(0, "validator", "min_free_bytes", 48 << 20);
    // The default preallocation exceeds this file system.
    deployment.edit_config(0, "validator", |config| drop(config.remove("snapshot_interval_bytes")));
    let (mut deployment, payments) = start_payments(deployment).await;

    let filler = file_system.path.join("filler");
    let error = io::copy(&mut io::repeat(0), &mut File::create(&filler).unwrap()).unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::StorageFull);
    assert_disk_is_reported_full(&deployment, &payments).await;

    deployment.stop_process(0, "validator");
    deployment.start_process(0, "validator");
    assert_disk_is_reported_full(&deployment, &payments).await;

    fs::remove_file(filler).unwrap();
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
    assert_quorum_without_host_1(&mut deployment, &payments).await;
    payments.finish(&deployment).await;
}

#[tokio::test]
async fn min_free_bytes_stops_votes_until_it_is_lowered() {
    let (mut deployment, payments) = start_payments(Deployment::install()).await;
    deployment.stop_process(0, "validator");
    deployment.set_config_value(0, "validator", "min_free_bytes", i64::MAX);
    deployment.start_process(0, "validator");
    assert_disk_is_reported_full(&deployment, &payments).await;

    deployment.stop_process(0, "validator");
    deployment.set_config_value(0, "validator", "min_free_bytes", 64 << 20);
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
    payments.finish(&deployment).await;
}

#[tokio::test]
async fn validator_moves_to_another_host_and_the_network_id_stays() {
    const NEW_HOST: usize = HOST_COUNT;
    let (mut deployment, payments) = start_with_snapshot(Deployment::install()).await;
    let new_keys = format!("host{NEW_HOST}/var/lib/quorumpay-validator/keys");
    deployment.run_script(
        "",
        &format!("mkdir -p {new_keys} && cp -p {STATE_DIRECTORY}/keys/*.key {new_keys}"),
    );
    deployment.install_host(NEW_HOST);
    deployment.run_validator_command(0, "backup backup");
    let command = format_validator_command(NEW_HOST, "restore backup");
    let message = deployment.shell.expect_error(3, &command);
    assert!(message.contains("network.toml"), "{message}");
    deployment.run_script(
        "",
        &format!("cp host0/etc/quorumpay/network.toml host{NEW_HOST}/etc/quorumpay"),
    );
    deployment.shell.run_command(&command);
    deployment.stop_host(0).await;
    deployment.run_script(STATE_DIRECTORY, "rm keys/validator.key");

    let descriptor = format!("host{NEW_HOST}.descriptor");
    let updated = deployment.shell.run_command(&format!("genesis update {NETWORK} {descriptor}"));
    assert_eq!(updated["network_id"], deployment.network_id);
    deployment.shell.write_file("host0.descriptor", deployment.shell.read_file(&descriptor));
    deployment.join_network(NEW_HOST);
    deployment.start_host(NEW_HOST);
    assert_eq!(deployment.fetch_incarnation(NEW_HOST).await, 1000);

    for host in 1..HOST_COUNT {
        deployment.shell.run_command(&format!(
            "genesis update --network host{host}/etc/quorumpay/network.toml {descriptor}"
        ));
        // A running process keeps the old endpoint.
        for role in ["relay", "gateway"] {
            deployment.wait_for_metric(host, role, "quorum_margin", |margin| margin == 0.0).await;
            deployment.stop_process(host, role);
            deployment.start_process(host, role);
            deployment.wait_for_metric(host, role, "quorum_margin", |margin| margin == 1.0).await;
        }
    }
    assert_quorum_without_host_1(&mut deployment, &payments).await;
    payments.finish(&deployment).await;
}

#[tokio::test]
async fn archives_move_to_a_second_directory_without_a_recovery() {
    let deployment = Deployment::install().install_exporter(0);
    let archive_directory = deployment.read_config(0, "validator")["archive_directory"].clone();
    deployment.edit_config(0, "validator", |config| drop(config.remove("archive_directory")));
    let (mut deployment, payments) = start_with_snapshot(deployment).await;

    deployment.stop_process(0, "validator");
    deployment.run_script(
        STATE_DIRECTORY,
        "mkdir archive && find data -name 'archive.*' -o -name 'retained.archive*' -o -name 'checkpoint.*' \
         -o -name 'history-store.*' | xargs mv -t archive \
         && sync archive/* archive && ls archive/history-store.*",
    );
    deployment.set_config_value(0, "validator", "archive_directory", archive_directory);
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
    assert!(
        matches!(fetch_first_record(&deployment).await, Response::Records(list) if list.len() == 1)
    );
    payments.finish(&deployment).await;
    // The validator would create a new `history-store.KEY` in `data` if it read that file there.
    deployment.run_script(STATE_DIRECTORY, "! ls data | grep -e archive -e history-store");
}

async fn send_request(deployment: &Deployment, request: Request) -> Response {
    let network = Network::load(&deployment.shell.get_path("public/network.toml")).unwrap();
    let index = ValidatorIndex(deployment.get_validator_index(0) as u8);
    let key = load_key_file(&deployment.get_configured_path(0, "relay", "key")).unwrap();
    let connection = ValidatorConnection::connect(&network, index, Some(&key)).await.unwrap();
    connection.send_request(request).await.unwrap()
}

async fn fetch_first_record(deployment: &Deployment) -> Response {
    send_request(deployment, Request::FetchRecords(vec![ArchivePosition::ZERO])).await
}

#[tokio::test]
async fn corrupt_archive_entry_is_reported_and_rebuilt() {
    let (mut deployment, payments) = start_with_snapshot(Deployment::install()).await;
    let corrupt =
        "printf corrupt | dd of=$(ls archive/archive.records.data.*) conv=notrunc status=none";
    deployment.run_script(STATE_DIRECTORY, corrupt);
    assert_eq!(fetch_first_record(&deployment).await, Response::Rejected(Rejection::Unreadable));
    deployment
        .wait_for_metric(0, "validator", "archive_read_errors_total", |count| count > 0.0)
        .await;
    assert!(deployment.read_log(0, "validator").contains("is corrupt or truncated at offset 0"));
    assert_quorum_without_host_1(&mut deployment, &payments).await;

    deployment.wait_for_voting_count(HOST_COUNT).await;
    deployment.stop_process(0, "validator");
    deployment.run_script(STATE_DIRECTORY, "mv data/log.header* data/discarded.log.header");
    deployment.start_process(0, "validator");
    assert_eq!(deployment.fetch_incarnation(0).await, 2);
    assert!(
        matches!(fetch_first_record(&deployment).await, Response::Records(list) if list.len() == 1)
    );
    payments.finish(&deployment).await;
}

#[tokio::test]
async fn more_than_f_lost_disks_stop_payments_until_one_original_disk_returns() {
    let mut deployment = Deployment::install().start().await;
    let payee = deployment.shell.run_command("wallet new --wallet payee --address-prefix qp");
    let wallet = format!("--wallet {} {NETWORK}", PAYERS[0]);
    let pay = format!("wallet pay {wallet} --to {} --amount 1", payee["address"].as_str().unwrap());
    deployment.shell.run_command(&pay);

    [0, 1].into_iter().for_each(|host| deployment.kill_host(host));
    deployment.run_script(STATE_DIRECTORY, "rm -r data archive");
    deployment.start_host(0);
    deployment.wait_for_reason(0, "validator", "recovering").await;
    deployment.shell.expect_error(7, &format!("{pay} --timeout 3"));
    assert_eq!(deployment.fetch_status()["tolerated_failures"], -1);

    deployment.start_host(1);
    assert_eq!(deployment.fetch_incarnation(0).await, 2);
    deployment.shell.run_command(&pay);
    let audit = || deployment.shell.run_command(&format!("audit {NETWORK} --timeout 120"));
    wait_until(async || (audit()["applied_count"] == 2).then_some(())).await;
}
