//! Damage in the files of a running validator.

use std::{
    fs::{self, File},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use quorumpay_harness::cluster::ClusterOptions;
use quorumpay_protocol::{Incarnation, recovery::Phase};
use quorumpay_validator::Config;

use crate::{
    network::{TestCluster, wait_until},
    shell::Shell,
};

const RECORDS: &str = "archive.records.data.";
const INDEX: &str = "archive.records.index";
const TRANSFER_COUNT: u64 = 6;

/// Starts validators that write a snapshot after each commit, and pays accounts that the genesis lacks.
async fn start_cluster(mut validator_settings: toml::Table) -> TestCluster {
    validator_settings.insert("snapshot_interval_bytes".into(), 1.into());
    validator_settings.entry("checkpoint_interval_s").or_insert(u32::MAX.into());
    let configure = |options| ClusterOptions { validator_settings, ..options };
    let test = TestCluster::start_with_options(4, &[1000], configure).await;
    let count_snapshots = async || {
        test.get_validator(0).fetch_metric("quorumpay_validator_snapshots_total").await.unwrap()
    };
    for sequence in 0..TRANSFER_COUNT {
        let (old_count, recipient) = (count_snapshots().await, sequence as usize + 1);
        test.settle_transfer(test.keys.sign_transfer(0, sequence, &[(recipient, 1)])).await;
        wait_until(async || (count_snapshots().await > old_count).then_some(())).await;
    }
    test.assert_converges(TRANSFER_COUNT).await;
    test
}

/// Bytes of a file of validator 0 that the test has changed.
struct DamagedRange {
    path: PathBuf,
    offsets: Range<usize>,
    original: Vec<u8>,
}

impl DamagedRange {
    /// Flips the bits of `mask` at `offsets` of the last file whose name starts with `prefix`.
    fn create(test: &TestCluster, prefix: &str, offsets: Range<usize>, mask: u8) -> Self {
        Self::try_create(test, prefix, offsets, mask).unwrap()
    }

    fn try_create(
        test: &TestCluster,
        prefix: &str,
        offsets: Range<usize>,
        mask: u8,
    ) -> io::Result<Self> {
        let path = find_file(test, prefix).unwrap();
        let original = fs::read(&path)?[offsets.clone()].to_vec();
        let damaged = Vec::from_iter(original.iter().map(|byte| byte ^ mask));
        let file = File::options().write(true).open(&path)?;
        file.write_all_at(&damaged, offsets.start as u64)?;
        Ok(Self { path, offsets, original })
    }

    fn is_intact_in(&self, path: &Path) -> bool {
        fs::read(path).unwrap()[self.offsets.clone()] == self.original
    }

    async fn wait_for_repair(&self) {
        wait_until(async || self.is_intact_in(&self.path).then_some(())).await;
    }
}

fn get_data_directory(test: &TestCluster, validator: usize) -> PathBuf {
    Config::load(&test.get_validator(validator).get_setup().get_config_path())
        .unwrap()
        .data_directory
}

fn find_file(test: &TestCluster, prefix: &str) -> Option<PathBuf> {
    let entries = fs::read_dir(get_data_directory(test, 0)).unwrap().map(Result::unwrap);
    let is_match = |name: &str| name.starts_with(prefix) && !name.ends_with(".tmp");
    entries
        .filter(|entry| is_match(entry.file_name().to_str().unwrap()))
        .map(|entry| entry.path())
        .max()
}

/// Empties the disk of validator 3, whose recovery needs the report of validator 0.
async fn recover_other_validator(test: &TestCluster) {
    test.get_validator(3).kill().await.unwrap();
    fs::remove_dir_all(get_data_directory(test, 3)).unwrap();
    test.get_validator(3).start().unwrap();
    test.wait_for_status(3, |status| status.phase == Phase::Active).await;
    test.assert_converges(TRANSFER_COUNT).await;
}

async fn assert_starts_without_recovery(test: &TestCluster) {
    test.get_validator(0).start().unwrap();
    let status = test.wait_for_status(0, |status| status.phase == Phase::Active).await;
    assert_eq!((status.incarnation, status.applied_count), (Incarnation(0), TRANSFER_COUNT));
    assert_eq!(find_file(test, "discarded."), None);
}

fn format_backup_command(test: &TestCluster) -> String {
    let config = test.get_validator(0).get_setup().get_config_path();
    format!("validator backup --config {} backup", config.display())
}

#[tokio::test(flavor = "multi_thread")]
async fn scrub_repairs_archives_snapshots_and_checkpoints() {
    let test = start_cluster(toml::toml! { scrub_interval_s = 1 checkpoint_interval_s = 2 }).await;
    let checkpoint_name = format!("checkpoint.{TRANSFER_COUNT:020}");
    wait_until(async || find_file(&test, &checkpoint_name)).await;
    let damage = [
        DamagedRange::create(&test, INDEX, 400..401, 1),
        DamagedRange::create(&test, INDEX, 200..350, 0xff),
        // Only another validator's copy repairs these two.
        DamagedRange::create(&test, RECORDS, 0..4, 0xff),
        DamagedRange::create(&test, &checkpoint_name, 100..120, 0xff),
    ];
    for range in &damage {
        range.wait_for_repair().await;
    }
    let fetch_metric = async |name| test.get_validator(0).fetch_metric(name).await.unwrap();
    wait_until(async || {
        let repair_count = fetch_metric("quorumpay_validator_repairs_total").await;
        let damage_count = fetch_metric("quorumpay_validator_damaged_items").await;
        ((repair_count, damage_count) == (5.0, 0.0)).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_beyond_repair_is_written_again() {
    let test = start_cluster(toml::toml! { scrub_interval_s = 1 }).await;
    // The last transfer's snapshot may be in progress, and replace the base once.
    let repair_base = async || -> io::Result<()> {
        let DamagedRange { path, offsets, original } =
            DamagedRange::try_create(&test, "snapshot.base.", 64..90, 0xff)?;
        let check_bytes = |bytes: Vec<u8>| (bytes[offsets.clone()] == original).then_some(());
        wait_until(async || fs::read(&path).map(check_bytes).transpose()).await
    };
    if let Err(error) = repair_base().await {
        assert_eq!(error.kind(), io::ErrorKind::NotFound);
        repair_base().await.unwrap();
    }
    let base_path = find_file(&test, "snapshot.base.").unwrap();
    fs::write(&base_path, []).unwrap();
    wait_until(async || (!base_path.exists()).then_some(())).await;
    test.get_validator(0).kill().await.unwrap();
    assert_starts_without_recovery(&test).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_before_the_next_scrub_enters_no_backup_and_blocks_no_recovery() {
    let (test, shell) = (start_cluster(toml::Table::new()).await, Shell::new());
    let flipped = DamagedRange::create(&test, INDEX, 200..201, 0x10);
    let overwritten = DamagedRange::create(&test, RECORDS, 0..4, 0xff);
    let message = shell.expect_error(1, &format_backup_command(&test));
    assert!(message.contains(&format!("{RECORDS}000000000000 is corrupt")), "{message}");

    recover_other_validator(&test).await;
    flipped.wait_for_repair().await;
    // The recovery may have fetched that record from another validator.
    test.get_validator(0).kill().await.unwrap();
    assert_starts_without_recovery(&test).await;
    overwritten.wait_for_repair().await;

    let flipped = DamagedRange::create(&test, RECORDS, 50..51, 2);
    shell.run_command(&format_backup_command(&test));
    assert!(
        flipped.is_intact_in(&shell.get_path("backup").join(flipped.path.file_name().unwrap()))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn checkpoint_replaces_records_beyond_repair_in_a_recovery() {
    let test = start_cluster(toml::toml! { checkpoint_interval_s = 2 }).await;
    wait_until(async || find_file(&test, &format!("checkpoint.{TRANSFER_COUNT:020}"))).await;
    DamagedRange::create(&test, RECORDS, 0..4, 0xff);
    let index = DamagedRange::create(&test, INDEX, 96..192, 0xff);
    recover_other_validator(&test).await;
    assert!(!index.is_intact_in(&index.path));
}

#[tokio::test(flavor = "multi_thread")]
async fn flipped_bits_in_the_files_of_a_stopped_validator_discard_nothing() {
    let test = start_cluster(toml::Table::new()).await;
    test.get_validator(0).terminate().await.unwrap();
    DamagedRange::create(&test, "snapshot.0", 100..101, 1);
    // A start verifies the last record that the snapshot counts.
    for offset in (1..=TRANSFER_COUNT as usize).map(|number| 96 * number) {
        DamagedRange::create(&test, INDEX, offset..offset + 1, 1);
    }
    assert_starts_without_recovery(&test).await;
}
