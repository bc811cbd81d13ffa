//! A wrong path or an unmounted volume at f + 1 validators, which must not halt the network for ever.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
};

use super::{
    deployment::{Deployment, format_validator_command},
    payments::Payments,
};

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
