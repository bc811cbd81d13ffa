//! Backup of a running writer, and restore.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use quorumpay_storage::*;

use crate::fixture::*;

/// A log and an archive in one directory, with the commits `make_payloads(0..)`.
struct Writer {
    log: Log,
    archive: Archive,
    commit_count: u8,
}

impl Writer {
    fn create(disks: &LogDisks) -> Self {
        let mut archive = Archive::open(disks.data.clone(), "a", 0).unwrap();
        archive.set_data_file_size(20_000);
        Self { log: Log::create(disks, CONFIG, 1).unwrap(), archive, commit_count: 0 }
    }

    fn commit_payloads(&mut self, count: u8) {
        for value in self.commit_count..self.commit_count + count {
            prepare_segments(&self.log);
            commit_payloads(&mut self.log, value..value + 1);
            append_payloads(&mut self.archive, &make_payloads(value..value + 1)).unwrap();
        }
        self.commit_count += count;
    }

    /// Writes a snapshot and then enough commits to overwrite the recycled segments.
    fn write_snapshot_and_commit(&mut self) {
        self.archive.get_reader().sync().unwrap();
        write_snapshot(&self.log, &make_payloads(0..self.commit_count)).unwrap();
        self.commit_payloads(20);
    }
}

/// Calls `hook` before each opening of a file.
struct HookDisk<F>(MemoryDisk, F);

impl<F> std::fmt::Debug for HookDisk<F> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.fmt(formatter)
    }
}

impl<F: Fn() + Send + Sync> Disk for HookDisk<F> {
    fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        (self.1)();
        self.0.open_file(name, mode)
    }
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename_file(old_name, new_name)
    }
    fn link_file(&self, name: &str, link_name: &str) -> io::Result<()> {
        self.0.link_file(name, link_name)
    }
    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }
    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }
    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }
    fn get_free_bytes(&self) -> io::Result<u64> {
        self.0.get_free_bytes()
    }
}

/// Restores `backup` over another log, and checks that it holds `commit_count` commits.
fn check_restore(backup: &dyn Disk, commit_count: u64) {
    let mut target = Fixture::new(2);
    target.create_log(3);
    let error = expect_error(restore_backup(backup, &target.disks, &[], || Ok(())));
    assert!(matches!(error, StorageError::AlreadyExists(_)), "{error}");
    target.disks.data = Generations::for_log(target.disks.data).open_view(1);
    let archive_disk = target.machine.create_disk();
    let summary =
        restore_backup(backup, &target.disks, &[(&archive_disk, "a")], || Ok(())).unwrap();
    assert_eq!(summary.commit_count, commit_count);
    let expected = make_payloads(0..commit_count as u8);
    assert!(target.restart() == (expected.clone(), Integrity::Lost(LossReason::Restored)));

    let (snapshot, _) = Log::open(&target.disks, CONFIG, 0).unwrap();
    let durable_count = snapshot.map_or(0, |reader| reader.get_position().get_commit_count());
    let archive = Archive::open(Arc::new(archive_disk), "a", durable_count).unwrap();
    assert!(read_archive(&archive.get_reader()).unwrap() == expected[..durable_count as usize]);

    let mut log = target.open_log().unwrap().0;
    log.mark_complete().unwrap();
    commit_payload(&mut log, b"marker").unwrap();
    assert!(target.restart() == ([expected, vec![b"marker".to_vec()]].concat(), Integrity::Intact));
}

fn create_source() -> (Fixture, Writer) {
    let source = Fixture::new(1);
    let mut writer = Writer::create(&source.disks);
    writer.commit_payloads(6);
    writer.write_snapshot_and_commit();
    (source, writer)
}

/// Returns a disk that calls `action` before its opening number `step`, and the count of openings.
fn run_at_step(
    source: &Fixture,
    writer: Writer,
    step: u64,
    action: fn(&mut Writer),
) -> (Arc<dyn Disk>, Arc<AtomicU64>) {
    let (writer, open_count) = (Mutex::new(writer), Arc::new(AtomicU64::new(0)));
    let hook_count = open_count.clone();
    let disk = HookDisk(source.data.clone(), move || {
        if hook_count.fetch_add(1, SeqCst) == step {
            action(&mut writer.lock().unwrap());
        }
    });
    (Arc::new(disk), open_count)
}

#[test]
fn backup_is_complete_when_a_snapshot_finishes_at_any_step() {
    [None, Some(26)].into_iter().for_each(check_backup_beside_a_snapshot);
}

fn check_backup_beside_a_snapshot(commit_count: Option<u64>) {
    for step in 0.. {
        let (source, writer) = create_source();
        let (data, open_count) =
            run_at_step(&source, writer, step, Writer::write_snapshot_and_commit);
        let backup = source.machine.create_disk();
        let backup_source = BackupSource { commit_count, ..describe_source(&data, &["a"]) };
        let summary = create_backup(&backup_source, &backup, || Ok(())).unwrap();
        source.machine.power_cycle();
        assert!(summary.commit_count >= 26);
        check_restore(&backup, summary.commit_count);
        if open_count.load(SeqCst) <= step {
            break;
        }
    }
}

#[test]
fn backup_has_the_snapshot_on_which_its_frames_depend() {
    for step in 0.. {
        let source = Fixture::new(1);
        let mut writer = Writer::create(&source.disks);
        writer.commit_payloads(6);
        let (data, open_count) = run_at_step(&source, writer, step, |writer| {
            write_snapshot(&writer.log, &make_payloads(0..6)).unwrap();
            commit_payload(&mut writer.log, b"installed").unwrap();
        });
        let backup_source = BackupSource {
            commit_count: Some(6),
            check_payload: |first_chunk, payload| match (first_chunk, payload) {
                (None, b"installed") => Err(StorageError::Missing("snapshot".into())),
                _ => Ok(()),
            },
            ..describe_source(&data, &["a"])
        };
        let backup = source.machine.create_disk();
        let summary = create_backup(&backup_source, &backup, || Ok(())).unwrap();
        assert_eq!(list_snapshot_files(&backup).unwrap().is_empty(), summary.commit_count == 6);
        if open_count.load(SeqCst) <= step {
            break;
        }
    }
}

#[test]
fn backup_succeeds_when_pruning_passes_its_snapshot_at_any_step() {
    for snapshot_count in 0..3 {
        for step in 0.. {
            let source = Fixture::new(1);
            let mut writer = Writer::create(&source.disks);
            writer.commit_payloads(6);
            (0..snapshot_count).for_each(|_| writer.write_snapshot_and_commit());
            let commit_count = Some(writer.commit_count.into());
            let (data, open_count) = run_at_step(&source, writer, step, |writer| {
                (0..2).for_each(|_| writer.write_snapshot_and_commit());
                let end = u64::from(writer.commit_count) - 21;
                while writer.archive.get_reader().prune(end, 1).unwrap() {}
            });
            let backup: Arc<dyn Disk> = Arc::new(source.machine.create_disk());
            let backup_source = BackupSource { commit_count, ..describe_source(&data, &["a"]) };
            create_backup(&backup_source, &*backup, || Ok(())).unwrap();
            source.machine.power_cycle();

            let snapshot = SnapshotReader::open_newest(&backup).unwrap();
            let count = snapshot.map_or(0, |reader| reader.get_position().get_commit_count());
            let reader = Archive::open(backup, "a", count).unwrap().get_reader();
            for number in reader.get_start().number..count {
                assert_eq!(reader.read_entry(number).unwrap().unwrap().id, [number as u8 + 1; 32]);
                assert!(number == 0 || reader.read_chain(number).unwrap() == [!(number as u8); 32]);
            }
            if open_count.load(SeqCst) <= step {
                break;
            }
        }
    }
}

#[test]
fn unverified_reader_opens_when_a_segment_is_pruned_at_any_step() {
    for step in 0.. {
        let (source, writer) = create_source();
        let (data, open_count) = run_at_step(&source, writer, step, |writer| {
            while writer.archive.get_reader().prune(25, 1).unwrap() {}
        });
        assert_eq!(Archive::open_unverified(data, "a", 26).unwrap().get_length(), 26);
        if open_count.load(SeqCst) <= step {
            break;
        }
    }
}

#[test]
fn archive_check_passes_when_a_segment_is_pruned_at_any_step() {
    for step in 0.. {
        let (source, writer) = create_source();
        let (data, open_count) = run_at_step(&source, writer, step, |writer| {
            while writer.archive.get_reader().prune(25, 1).unwrap() {}
        });
        assert_eq!(Archive::check_files(data, "a", 26).unwrap(), Some([!26; 32]));
        if open_count.load(SeqCst) <= step {
            break;
        }
    }
}

#[test]
fn backup_of_a_running_writer_on_real_files_is_restorable() {
    [false, true].into_iter().for_each(check_backups_of_a_running_writer);
}

fn check_backups_of_a_running_writer(has_watermark: bool) {
    let directory = tempfile::tempdir().unwrap();
    let open_disk = |name: &str| Arc::new(OsDisk::open(directory.path().join(name)).unwrap());
    let disks = LogDisks { data: open_disk("data"), watermark: open_disk("key") };
    let mut writer = Writer::create(&disks);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for index in 0.. {
                let is_last = is_finished.load(SeqCst);
                let backup = open_disk(&format!("backup-{index}"));
                let commit_count = has_watermark
                    .then(|| Log::read_watermark(&*disks.watermark).ok())
                    .flatten()
                    .map(|end| end.get_commit_count());
                let source = BackupSource { commit_count, ..describe_source(&disks.data, &["a"]) };
                let summary = create_backup(&source, &*backup, || Ok(())).unwrap();
                check_restore(&*backup, summary.commit_count);
                if is_last {
                    return assert_eq!(summary.commit_count, 120);
                }
            }
        });
        (0..6).for_each(|_| writer.write_snapshot_and_commit());
        is_finished.store(true, SeqCst);
    });
    let (_, payloads, integrity) = open_log(&disks, 2).unwrap();
    assert!((payloads, integrity) == (make_payloads(0..120), Integrity::Intact));
}

#[test]
fn backup_refuses_a_used_destination_and_a_corrupt_snapshot() {
    let (source, _) = create_source();
    let error =
        expect_error(create_backup(&describe_source(&source.disks.data, &[]), &source.key, || {
            Ok(())
        }));
    assert!(matches!(error, StorageError::AlreadyExists(_)));
    source.data.corrupt_byte("snapshot.000000000006", 500);
    let error = expect_error(create_backup(
        &describe_source(&source.disks.data, &[]),
        &source.machine.create_disk(),
        || Ok(()),
    ));
    assert!(error.is_data_loss());
}

#[test]
fn restore_of_a_damaged_backup_changes_nothing() {
    let (source, _) = create_source();
    let (backup, archives) = (source.machine.create_disk(), [(&*source.disks.data, "a")]);
    create_backup(&describe_source(&source.disks.data, &["a"]), &backup, || Ok(())).unwrap();
    let (image, expected) =
        (backup.save_image(), (source.data.save_image(), source.key.save_image()));
    assert!(!image.contains_key("watermark"));
    for name in image.keys() {
        backup.load_image(&image);
        backup.corrupt_byte(name, 9);
        assert!(
            expect_error(restore_backup(&backup, &source.disks, &archives, || Ok(())))
                .is_data_loss()
        );
        backup.remove_file(name).unwrap();
        assert!(
            expect_error(restore_backup(&backup, &source.disks, &archives, || Ok(())))
                .is_data_loss()
        );
    }
    assert!((source.data.save_image(), source.key.save_image()) == expected);
}

#[test]
fn interrupted_restore_is_never_intact_with_old_contents() {
    for operation_count in 0.. {
        let (mut source, mut writer) = create_source();
        let backup = source.machine.create_disk();
        create_backup(&describe_source(&source.disks.data, &[]), &backup, || Ok(())).unwrap();
        writer.commit_payloads(1);
        source.disks.data = Generations::for_log(source.disks.data).open_view(1);
        source.machine.lose_power_after(operation_count);
        let result = restore_backup(&backup, &source.disks, &[], || Ok(()));
        source.machine.power_cycle();
        match source.open_log() {
            Ok((_, payloads, Integrity::Intact)) => assert!(payloads == make_payloads(0..27)),
            Ok((_, payloads, _)) => assert!(make_payloads(0..27).starts_with(&payloads)),
            Err(error) => assert!(error.is_data_loss() && result.is_err()),
        }
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn restore_is_undone_as_the_runbook_says_after_an_interruption_at_any_step() {
    for operation_count in 0.. {
        let (source, mut writer) = create_source();
        let (data, backup) = (&source.disks.data, source.machine.create_disk());
        let mut second = Archive::open(data.clone(), "b", 0).unwrap();
        create_backup(&describe_source(data, &["a"]), &backup, || Ok(())).unwrap();
        append_payloads(&mut second, &make_payloads(0..1)).unwrap();
        writer.commit_payloads(1);
        let expected = source.data.save_image();
        source.data.load_image(&expected);
        source.machine.lose_power_after(operation_count);
        let disks = LogDisks {
            data: Generations::for_log(data.clone()).open_view(1),
            ..source.disks.clone()
        };
        let archives = &*Generations::for_archives(data.clone()).open_view(1);
        let result =
            restore_backup(&backup, &disks, &[(archives, "a"), (archives, "b")], || Ok(()));
        source.machine.power_cycle();

        let mut image = source.data.save_image();
        image.retain(|name, _| !name.ends_with("@1"));
        assert!(image == expected, "{operation_count}");
        if result.is_ok() {
            break;
        }
    }
}

#[test]
fn backup_needs_an_archive_header_only_if_its_snapshot_counts_an_entry() {
    for has_snapshot in [false, true] {
        let source = Fixture::new(1);
        let mut writer = Writer::create(&source.disks);
        writer.commit_payloads(6);
        has_snapshot.then(|| writer.write_snapshot_and_commit());
        // A power loss does this before the first sync.
        source.data.open_file("archive.a.index", OpenMode::Write).unwrap().set_length(0).unwrap();
        let backup = source.machine.create_disk();
        match create_backup(&describe_source(&source.disks.data, &["a"]), &backup, || Ok(())) {
            Ok(_) if !has_snapshot => check_restore(&backup, 6),
            result => assert!(has_snapshot && result.unwrap_err().is_data_loss()),
        }
    }
}
