//! The operating system's disk, and the faults of the simulated one.

use std::collections::BTreeSet;

use quorumpay_storage::*;

use crate::fixture::*;

#[test]
fn second_lock_is_refused_until_the_first_is_dropped() {
    let directory = tempfile::tempdir().unwrap();
    replace_file(&OsDisk::open(directory.path()).unwrap(), "key", b"secret").unwrap();
    for path in [directory.path().to_owned(), directory.path().join("key")] {
        let lock = FileLock::acquire(&path).unwrap();
        let expected = format!("{} is in use by another process", path.display());
        assert_eq!(expect_error(FileLock::acquire(&path)).to_string(), expected);
        drop(lock);
        FileLock::acquire(&path).unwrap();
    }
}

#[test]
fn os_errors_name_the_path() {
    let directory = tempfile::tempdir().unwrap();
    let disk = OsDisk::open(directory.path().join("new/nested")).unwrap();
    assert_eq!(read_file(&disk, "absent").unwrap(), None);
    assert!(disk.remove_file("absent").unwrap_err().to_string().contains("new/nested/absent"));
}

#[test]
fn disk_keeps_its_directory_when_another_one_takes_the_path() {
    let root = tempfile::tempdir().unwrap();
    let [path, hidden] = ["data", "hidden"].map(|name| root.path().join(name));
    let disk = OsDisk::open(&path).unwrap();
    replace_file(&disk, "file", b"own").unwrap();
    std::fs::rename(&path, &hidden).unwrap();
    let other = OsDisk::open(&path).unwrap();
    replace_file(&other, "file", b"other").unwrap();

    replace_file(&disk, "file", b"new").unwrap();
    disk.link_file("file", "link").unwrap();
    disk.remove_file("file").unwrap();
    assert_eq!(read_file(&other, "file").unwrap(), Some(b"other".into()));
    assert_eq!([&disk, &other].map(|disk| disk.list_files().unwrap()), [["link"], ["file"]]);
}

#[test]
fn root_of_a_new_ext4_volume_is_empty() {
    let root = tempfile::tempdir().unwrap();
    std::fs::create_dir(root.path().join("lost+found")).unwrap();
    assert!(OsDisk::new(root.path()).list_files().unwrap().is_empty());
}

#[test]
fn replace_file_is_atomic_and_durable() {
    let (old, new) = (vec![1; 2000], vec![2; 1500]);
    for seed in 0..300 {
        let Fixture { machine, data, .. } = Fixture::new(seed);
        replace_file(&data, "file", &old).unwrap();
        machine.lose_power_after(seed % 6);
        let result = replace_file(&data, "file", &new);
        machine.power_cycle();
        let contents = read_file(&data, "file").unwrap().unwrap();
        assert!(contents == new || (contents == old && result.is_err()));
    }
}

/// Returns the first byte of each sector after an unsynced overwrite of two sectors.
fn tear_write(seed: u64, has_failed_sync: bool) -> [u8; 2] {
    let Fixture { machine, data, .. } = Fixture::new(seed);
    replace_file(&data, "file", &[0; 1024]).unwrap();
    let file = data.open_file("file", OpenMode::Write).unwrap();
    file.write_all_at(&[1; 1024], 0).unwrap();
    if has_failed_sync {
        data.fail_next_sync();
        file.sync().unwrap_err();
        file.sync().unwrap();
    }
    machine.power_cycle();
    let contents = read_file(&data, "file").unwrap().unwrap();
    [contents[0], contents[512]]
}

#[test]
fn power_loss_keeps_any_subset_of_sectors_deterministically() {
    for has_failed_sync in [false, true] {
        let get_outcomes = || (0..100).map(|seed| tear_write(seed, has_failed_sync));
        assert_eq!(get_outcomes().collect::<BTreeSet<_>>().len(), 4);
        assert!(get_outcomes().eq(get_outcomes()));
    }
}

#[test]
fn power_loss_keeps_any_subset_of_directory_changes() {
    let get_names = |seed| {
        let Fixture { machine, data, .. } = Fixture::new(seed);
        replace_file(&data, "removed", b"").unwrap();
        replace_file(&data, "renamed", b"").unwrap();
        data.remove_file("removed").unwrap();
        data.rename_file("renamed", "target").unwrap();
        data.open_file("created", OpenMode::Create).unwrap().sync().unwrap();
        machine.power_cycle();
        data.list_files().unwrap()
    };
    assert_eq!((0..100).map(get_names).collect::<BTreeSet<_>>().len(), 8);
}
