//! The list of mount points, with real mounts in a private namespace.

use std::{
    env, fs,
    panic::catch_unwind,
    process::{Command, exit},
    thread,
};

use anyhow::Result;
use quorumpay_export::{DataLayout, ObjectStore, StoreConfig, check_mount_points};

const CHILD_VARIABLE: &str = "QUORUMPAY_TEST_IN_MOUNT_NAMESPACE";

/// Repeats the calling test in a child process with its own mounts and working directory, which runs `test`.
fn run_in_mount_namespace(test: fn()) {
    if env::var_os(CHILD_VARIABLE).is_some() {
        // Only the parent applies `should_panic`.
        return catch_unwind(test).unwrap_or_else(|_| exit(1));
    }
    let directory = tempfile::tempdir().unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount"]).arg(env::current_exe().unwrap());
    command.args(["--ignored", "--nocapture", "--exact", thread::current().name().unwrap()]);
    let output = command.env(CHILD_VARIABLE, "1").current_dir(&directory).output().unwrap();
    let has_passed = String::from_utf8_lossy(&output.stdout).contains(" 1 passed");
    assert!(has_passed, "{}", String::from_utf8_lossy(&output.stderr));
}

fn run_script(script: &str) {
    assert!(Command::new("sh").args(["-ec", script]).status().unwrap().success(), "{script}");
}

/// Runs `script`, and then the check of a start that uses `data/log`.
fn check_start(script: &str) -> Result<()> {
    run_script(script);
    check_mount_points("keys/a.key".as_ref(), ["data/log".into()])
}

#[track_caller]
fn assert_start_is_refused(script: &str) {
    let message = check_start(script).expect_err("the start is refused").to_string();
    assert!(message.contains("/data is no longer"), "{message}");
}

#[test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
fn bind_mount_of_a_sandbox_does_not_hide_an_absent_volume() {
    run_in_mount_namespace(|| {
        check_start("mkdir disk data; mount --bind disk data; mount --bind data data").unwrap();
        assert_start_is_refused("umount data; umount data; mount --bind data data");
        check_start("mount --bind disk data").unwrap();
    });
}

#[test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
fn bind_mount_of_a_sandbox_is_not_required() {
    run_in_mount_namespace(|| {
        run_script("mkdir data; mount -t tmpfs tmpfs data; mkdir data/log");
        check_start("mount --bind data/log data/log").unwrap();
        check_start("umount data/log").unwrap();
    });
}

#[test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
fn mount_that_contains_the_key_is_not_required() {
    run_in_mount_namespace(|| {
        check_start("mkdir host data; mount --bind host data; ln -s data keys").unwrap();
        check_start("umount data; mv -T host data").unwrap();
    });
}

const START_CONTAINER_WITH_VOLUME: &str = "mount -t tmpfs tmpfs host; mount --bind host data";
const RESTART_CONTAINER_WITHOUT_VOLUME: &str = "umount data host; mount --bind host data";

#[test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
fn container_refuses_a_bare_mount_point_and_accepts_a_new_volume() {
    run_in_mount_namespace(|| {
        run_script("mkdir keys host data");
        check_start(START_CONTAINER_WITH_VOLUME).unwrap();
        assert_start_is_refused(RESTART_CONTAINER_WITHOUT_VOLUME);
        check_start(START_CONTAINER_WITH_VOLUME).unwrap();
    });
}

#[test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
#[should_panic(expected = "known issue: a container starts on a bare mount point")]
fn known_issue_container_accepts_a_bare_mount_point_outside_the_file_system_of_the_key() {
    run_in_mount_namespace(|| {
        run_script("mkdir keys host data; mount -t tmpfs tmpfs keys");
        check_start(START_CONTAINER_WITH_VOLUME).unwrap();
        let is_refused = check_start(RESTART_CONTAINER_WITHOUT_VOLUME).is_err();
        assert!(is_refused, "known issue: a container starts on a bare mount point");
    });
}

#[test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
fn volume_that_contains_a_link_is_required() {
    run_in_mount_namespace(|| {
        check_start("mkdir data log; mount -t tmpfs tmpfs data; ln -s ../log data").unwrap();
        assert_start_is_refused("umount data");
    });
}

#[test]
#[ignore = "needs a user namespace; scripts/test runs it where one can be created"]
fn volume_that_is_mounted_under_a_running_writer_is_required() {
    run_in_mount_namespace(|| {
        fs::create_dir("data").unwrap();
        let config = StoreConfig { location: "data/log".into(), ..StoreConfig::default() };
        let layout = DataLayout { directory: "records", name_prefix: "0" };
        let store = ObjectStore::open_or_create(&config, layout, "keys/a.key".as_ref()).unwrap();
        run_script("cp -a data disk; mount --bind disk data");
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(store.create_object("records/0", vec![vec![1]])).unwrap();
        assert_start_is_refused("umount data");
    });
}
