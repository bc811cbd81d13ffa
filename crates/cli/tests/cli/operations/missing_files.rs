//! A wrong path, an old copy or an unmounted volume, which must not halt the network for ever.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use rustix::process::Signal;

use super::{
    deployment::{Deployment, NETWORK, PAYERS, format_validator_command},
    payments::Payments,
};
use crate::network::wait_until;

/// f + 1 of the four hosts.
const HOSTS: [usize; 2] = [0, 1];

fn get_state_directory(host: usize) -> String {
    format!("host{host}/var/lib/quorumpay-validator")
}

/// Returns the modification time of `path` and of everything below it.
fn read_modification_times(path: &Path) -> BTreeMap<PathBuf, SystemTime> {
    let entries = fs::read_dir(path).into_iter().flatten();
    let descendants = entries.flat_map(|entry| read_modification_times(&entry.unwrap().path()));
    descendants.chain([(path.into(), fs::metadata(path).unwrap().modified().unwrap())]).collect()
}

/// Runs the validators of `HOSTS`, and requires each to report `expected_cause` and to write nothing.
async fn assert_standby(deployment: &mut Deployment, expected_cause: &str) {
    let directories = HOSTS.map(|host| deployment.shell.get_path(get_state_directory(host)));
    let read_times = || directories.each_ref().map(|directory| read_modification_times(directory));
    let expected_times = read_times();
    for host in HOSTS {
        let message = deployment.shell.expect_error(1, &format_validator_command(host, "check"));
        assert!(message.contains(expected_cause), "{message}");
        deployment.start_process(host, "validator");
    }
    for host in HOSTS {
        deployment.wait_for_reason(host, "validator", "2 of 3 have").await;
        assert!(deployment.read_log(host, "validator").contains(expected_cause));
        let validator =
            &deployment.fetch_status()["validators"][deployment.get_validator_index(host)];
        assert_eq!(validator["status"]["phase"], "standby");
    }
    HOSTS.into_iter().for_each(|host| deployment.stop_process(host, "validator"));
    assert_eq!(read_times(), expected_times);
}

#[tokio::test]
async fn validators_with_missing_files_write_nothing_and_return_once_the_path_is_corrected() {
    let deployment = Deployment::install();
    // The validator of host 0 gets a snapshot, and that of host 1 only a log.
    deployment.set_config_value(0, "validator", "snapshot_interval_bytes", 16 << 10);
    let mut deployment = deployment.start().await;
    let payments = Payments::start(&deployment);
    deployment.wait_for_metric(0, "validator", "snapshots_total", |count| count > 0.0).await;
    payments.finish(&deployment).await;
    HOSTS.into_iter().for_each(|host| deployment.stop_process(host, "validator"));

    for (key, file) in
        [("archive_directory", "archive.records.index"), ("data_directory", "log.header")]
    {
        let paths = HOSTS.map(|host| deployment.get_configured_path(host, "validator", key));
        let set_paths = |deployment: &Deployment, suffix| {
            for host in HOSTS {
                let path = format!("{}{suffix}", paths[host].display());
                deployment.set_config_value(host, "validator", key, path);
            }
        };
        set_paths(&deployment, "-misspelled");
        assert_standby(&mut deployment, &format!("-misspelled: file {file} is missing")).await;
        set_paths(&deployment, "");
    }
    for (unmount, mount, cause) in [
        (
            "mv archive volume && mkdir archive",
            "mv -T volume archive",
            "archive: file archive.records.index",
        ),
        ("mv data volume && mkdir data", "mv -T volume data", "data: file log.header is missing"),
        ("mv keys/watermark .", "mv watermark keys", "keys: file watermark is missing"),
    ] {
        HOSTS
            .into_iter()
            .for_each(|host| deployment.run_script(&get_state_directory(host), unmount));
        assert_standby(&mut deployment, cause).await;
        HOSTS.into_iter().for_each(|host| deployment.run_script(&get_state_directory(host), mount));
    }

    HOSTS.into_iter().for_each(|host| deployment.start_process(host, "validator"));
    for host in HOSTS {
        assert_eq!(deployment.fetch_incarnation(host).await, 0);
    }
    deployment.run_script("", "rm -r payee");
    Payments::start(&deployment).wait_for_progress().await;
}

/// Starts a network whose validators write a snapshot after each commit, and pays once.
async fn start_with_snapshots() -> Deployment {
    let deployment = Deployment::install();
    for host in HOSTS {
        deployment.set_config_value(host, "validator", "snapshot_interval_bytes", 1);
    }
    let deployment = deployment.start().await;
    pay_new_wallet(&deployment, "first");
    for host in HOSTS {
        deployment.wait_for_metric(host, "validator", "records_total", |count| count > 0.0).await;
        deployment.wait_for_metric(host, "validator", "snapshots_total", |count| count > 0.0).await;
    }
    deployment
}

fn pay_new_wallet(deployment: &Deployment, name: &str) {
    let payee =
        deployment.shell.run_command(&format!("wallet new --wallet {name} --address-prefix qp"));
    let (payer, address) = (PAYERS[0], payee["address"].as_str().unwrap());
    deployment
        .shell
        .run_command(&format!("wallet pay --wallet {payer} {NETWORK} --to {address} --amount 1"));
}

/// Sets the configuration key `key` to the directory `name` in the host's state directory.
fn set_directory(deployment: &Deployment, host: usize, key: &str, name: &str) {
    let path = deployment.shell.get_path(get_state_directory(host)).join(name);
    deployment.set_config_value(host, "validator", key, path.to_str().unwrap());
}

fn restart_on_directory(deployment: &mut Deployment, key: &str, name: &str) {
    deployment.stop_process(0, "validator");
    set_directory(deployment, 0, key, name);
    deployment.start_process(0, "validator");
}

/// The validator cannot find its intact log, as with an unmounted volume.
fn restart_on_empty_directory(deployment: &mut Deployment) {
    deployment.run_script(&get_state_directory(0), "rm keys/last-paths");
    restart_on_directory(deployment, "data_directory", "misspelled");
}

/// Waits until the current round of the recovery of host 0 lacks only the report of `host`.
async fn wait_for_missing_report(deployment: &Deployment, host: usize) {
    let expected = format!("a report from validators [{}]", deployment.get_validator_index(host));
    deployment.wait_for_reason(0, "relay", &expected).await;
}

async fn wipe_host_1(deployment: &mut Deployment) {
    deployment.stop_process(1, "validator");
    deployment.run_script(&get_state_directory(1), "rm -r data archive");
    deployment.start_process(1, "validator");
    deployment.wait_for_reason(1, "validator", "of 3 have").await;
}

#[tokio::test]
async fn old_copies_at_f_plus_1_hosts_fail_the_check_and_wait_for_the_originals() {
    let mut deployment = start_with_snapshots().await;
    for host in HOSTS {
        deployment.stop_process(host, "validator");
        deployment.run_script(&get_state_directory(host), "cp -a --sparse=always data migrated");
        set_directory(&deployment, host, "data_directory", "migrated");
        deployment.start_process(host, "validator");
        assert_eq!(deployment.fetch_incarnation(host).await, 0);
    }
    pay_new_wallet(&deployment, "second");
    for host in HOSTS {
        deployment.wait_for_metric(host, "validator", "records_total", |count| count > 1.0).await;
        deployment.stop_process(host, "validator");
        set_directory(&deployment, host, "data_directory", "data");
    }
    assert_standby(&mut deployment, "data: the log ends at commit").await;

    for host in HOSTS {
        set_directory(&deployment, host, "data_directory", "migrated");
        deployment.run_validator_command(host, "check");
        deployment.start_process(host, "validator");
    }
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
    pay_new_wallet(&deployment, "third");
}

#[tokio::test]
async fn attestations_from_before_and_after_a_disk_loss_announce_no_recovery() {
    let mut deployment = start_with_snapshots().await;
    deployment.send_signal(3, "validator", Signal::STOP);
    restart_on_empty_directory(&mut deployment);
    deployment.wait_for_reason(0, "validator", "2 of 3 have").await;
    wipe_host_1(&mut deployment).await;
    deployment.send_signal(3, "validator", Signal::CONT);
    deployment.wait_for_reason(1, "validator", "2 of 3 have").await;
    // Twice the backoff after which the relay of host 0 also has the attestation of host 3.
    tokio::time::sleep(Duration::from_secs(2)).await;

    restart_on_directory(&mut deployment, "data_directory", "data");
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
    pay_new_wallet(&deployment, "second");
}

#[tokio::test]
async fn log_returns_after_a_disk_loss_has_stalled_its_announced_recovery() {
    let mut deployment = start_with_snapshots().await;
    // With a full disk, host 3 attests that it is active, and signs no report.
    let restart_host_3 = |deployment: &mut Deployment, min_free_bytes: i64| {
        deployment.stop_process(3, "validator");
        deployment.set_config_value(3, "validator", "min_free_bytes", min_free_bytes);
        deployment.start_process(3, "validator");
    };
    restart_host_3(&mut deployment, i64::MAX);
    deployment.wait_for_reason(3, "validator", "min_free_bytes").await;
    restart_on_empty_directory(&mut deployment);
    wait_for_missing_report(&deployment, 3).await;
    deployment.wait_for_metric(0, "validator", "records_total", |count| count > 0.0).await;
    deployment.send_signal(0, "relay", Signal::STOP);
    restart_host_3(&mut deployment, 1 << 20);
    deployment.wait_for_voting_count(3).await;
    wipe_host_1(&mut deployment).await;
    // Host 3 completes the confirmation of incarnation 0. Hosts 2 and 3 then record incarnation 1.
    deployment.send_signal(0, "relay", Signal::CONT);
    deployment.wait_for_metric(0, "validator", "incarnation", |value| value == 1.0).await;
    wait_for_missing_report(&deployment, 1).await;

    restart_on_directory(&mut deployment, "data_directory", "data");
    assert_eq!(deployment.fetch_incarnation(0).await, 1);
    deployment.kill_host(3);
    pay_new_wallet(&deployment, "second");
}

#[tokio::test]
async fn wrong_path_starts_no_recovery_while_the_last_paths_are_intact() {
    let mut deployment = start_with_snapshots().await;
    deployment
        .run_script(&get_state_directory(0), "mkdir empty copy && cp -p keys/validator.key copy");
    for (key, wrong_name, right_name) in [
        ("data_directory", "empty", "data"),
        ("archive_directory", "empty", "archive"),
        ("key", "copy/validator.key", "keys/validator.key"),
    ] {
        restart_on_directory(&mut deployment, key, wrong_name);
        deployment
            .wait_for_reason(0, "validator", "`data_directory`, and restart (3 of 3 have")
            .await;
        restart_on_directory(&mut deployment, key, right_name);
        assert_eq!(deployment.fetch_incarnation(0).await, 0, "{key}");
    }
    restart_on_empty_directory(&mut deployment);
    assert_eq!(deployment.fetch_incarnation(0).await, 2);
}

#[tokio::test]
async fn misspelled_archive_directory_waits_for_the_operator_on_a_healthy_network() {
    let mut deployment = start_with_snapshots().await;
    restart_on_directory(&mut deployment, "archive_directory", "misspelled");
    deployment
        .wait_for_reason(0, "validator", "create the directory and restart (3 of 3 have")
        .await;

    restart_on_directory(&mut deployment, "archive_directory", "archive");
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
    deployment
        .run_script(&get_state_directory(0), "test ! -e misspelled && ! ls data | grep discarded");
}

#[tokio::test]
async fn restore_at_f_plus_1_hosts_is_undone_by_deleting_its_generation() {
    let mut deployment = start_with_snapshots().await;
    for host in HOSTS {
        deployment.stop_process(host, "validator");
        deployment.run_validator_command(host, &format!("backup backup{host}"));
        deployment.run_validator_command(host, &format!("restore backup{host}"));
    }
    assert_standby(&mut deployment, "the log was restored from a backup").await;

    let undo = "test -e data/log.restored@1 && rm archive/*@1 data/*@1";
    for host in HOSTS {
        deployment.run_script(&get_state_directory(host), undo);
        deployment.start_process(host, "validator");
    }
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
}

#[tokio::test]
async fn validators_whose_files_are_deleted_stop_voting_and_recover_one_after_another() {
    let mut deployment = Deployment::install().start().await;
    pay_new_wallet(&deployment, "first");
    deployment.run_script(&get_state_directory(0), "rm keys/watermark");
    deployment.run_script(&get_state_directory(1), "rm data/log.header data/log.segment.*1");
    for host in HOSTS {
        deployment.wait_for_reason(host, "validator", "Put it back").await;
    }
    deployment.wait_for_voting_count(2).await;
    create_marker(&deployment, "touch keys/$marker").await;

    for host in HOSTS {
        deployment.stop_process(host, "validator");
        deployment.start_process(host, "validator");
        deployment.wait_for_voting_count(3 + host).await;
    }
    pay_new_wallet(&deployment, "second");
}

#[tokio::test]
async fn marker_permits_reports_in_a_recreated_directory_and_without_read_access() {
    // Unlike a file without permissions, a dangling link is unreadable for root too.
    for script in ["mkdir data && touch data/$marker", "ln -s absent keys/$marker"] {
        let mut deployment = Deployment::install().start().await;
        for host in HOSTS {
            deployment.run_script(&get_state_directory(host), "until rm -rf data; do :; done");
            deployment.wait_for_reason(host, "validator", "Put it back").await;
        }
        deployment.run_script(&get_state_directory(0), "mkdir data");
        restart_on_directory(&mut deployment, "data_directory", "data");
        wait_for_missing_report(&deployment, 1).await;

        create_marker(&deployment, script).await;
        deployment.wait_for_voting_count(3).await;
    }
}

/// Returns the name of the file for which the validator of host 1 asks after a file loss.
async fn fetch_marker_name(deployment: &Deployment) -> String {
    deployment.wait_for_reason(1, "validator", "create the file").await;
    let reason = deployment.fetch_page(1, "validator", "/ready").await.unwrap_err();
    reason.split('`').find(|part| part.starts_with("no-watermark-copy")).unwrap().into()
}

/// Runs `script` on host 1, with the result of [`fetch_marker_name`] in the variable `marker`.
async fn create_marker(deployment: &Deployment, script: &str) {
    let name = fetch_marker_name(deployment).await;
    deployment.run_script(&get_state_directory(1), &format!("marker={name}; {script}"));
}

#[tokio::test]
async fn marker_on_a_bare_mount_point_does_not_cover_the_next_unmount() {
    let deployment = Deployment::install().start().await;
    let (directory, unmount) = (get_state_directory(1), "mv data volume && mv mount-point data");
    deployment.run_script(&directory, &format!("mkdir mount-point && {unmount}"));
    create_marker(&deployment, "touch data/$marker").await;
    deployment.run_script(&directory, "mv data mount-point && mv volume data");
    wait_until(async || deployment.fetch_page(1, "validator", "/ready").await.ok()).await;

    deployment.run_script(&directory, unmount);
    let name = fetch_marker_name(&deployment).await;
    deployment.run_script(&directory, &format!("test ! -e data/{name}"));
}

#[tokio::test]
async fn validators_whose_directories_are_deleted_recover_one_after_another() {
    let deployment = Deployment::install();
    for host in HOSTS {
        // Each record gets its own segment.
        deployment.set_config_value(host, "validator", "archive_limit_bytes", 32);
        deployment.set_config_value(host, "validator", "snapshot_interval_bytes", 1);
    }
    let mut deployment = deployment.start().await;
    ["first", "second", "third"].into_iter().for_each(|name| pay_new_wallet(&deployment, name));
    for host in HOSTS {
        deployment.wait_for_metric(host, "validator", "records_total", |count| count >= 3.0).await;
    }
    for host in HOSTS {
        let script = "until test -s archive/archive.records.index.*2; do sleep 0.1; done; \
            until rm -rf data archive; do :; done";
        deployment.run_script(&get_state_directory(host), script);
        deployment.wait_for_reason(host, "validator", "Put it back").await;
    }
    deployment.wait_for_voting_count(2).await;
    create_marker(&deployment, "touch keys/$marker").await;

    for host in HOSTS {
        deployment.stop_process(host, "validator");
        deployment.run_script(&get_state_directory(host), "mkdir data archive");
        deployment.start_process(host, "validator");
        deployment.wait_for_voting_count(3 + host).await;
    }
    pay_new_wallet(&deployment, "fourth");
}

#[tokio::test]
async fn validator_is_not_ready_while_a_file_or_a_directory_is_moved_away() {
    let deployment = Deployment::install().start().await;
    for (path, cause) in [
        ("data", "data was moved, deleted or hidden"),
        ("keys/watermark", "file watermark is missing"),
        ("archive/archive.locks.index", "file archive.locks.index is missing"),
    ] {
        deployment.run_script(&get_state_directory(0), &format!("mv {path} moved"));
        deployment.wait_for_reason(0, "validator", cause).await;
        deployment.run_script(&get_state_directory(0), &format!("mv moved {path}"));
        deployment.wait_for_metric(0, "validator", "disk_fault", |value| value == 0.0).await;
    }
    assert_eq!(deployment.fetch_incarnation(0).await, 0);
}

#[tokio::test]
async fn check_fails_for_archives_without_a_log_and_a_watermark() {
    let mut deployment = Deployment::install().start().await;
    deployment.stop_process(0, "validator");
    deployment.run_script(&get_state_directory(0), "rm data/log.* keys/watermark");
    let message = deployment.shell.expect_error(1, &format_validator_command(0, "check"));
    assert!(message.contains("needs a recovery"), "{message}");
}

#[test]
fn placeholder_keys_and_another_epoch_are_refused() {
    let deployment = Deployment::install();
    assert_eq!(deployment.run_validator_command(0, "check")["state"], "absent");
    (0..3).for_each(|host| drop(deployment.run_validator_command(host, "init")));
    assert_eq!(deployment.run_validator_command(0, "check")["state"], "present");
    deployment.set_config_value(0, "validator", "relay_key", "0".repeat(64));
    deployment.set_config_value(1, "validator", "gateway_keys", vec!["0".repeat(64)]);
    deployment.run_script("host2/etc/quorumpay", "sed -i 's/epoch = 0/epoch = 1/' network.toml");

    for (host, cause) in
        ["`relay_key`: 0000", "`gateway_keys`: 0000", "`epoch` 1"].iter().enumerate()
    {
        for command in ["check", "run"] {
            let message =
                deployment.shell.expect_error(1, &format_validator_command(host, command));
            assert!(message.contains(cause), "{message}");
        }
    }
}
