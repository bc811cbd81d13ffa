//! Directories that a recovery or a restore without generations, as in release 0.4.0, has left incomplete.
//!
//! The fixture has the states of the search of `restore_sequences` on that implementation: up to three
//! operations, one that is killed at any step, and [`REGRESSION_TRACES`]. Each has that implementation's result of `validator check`.

use std::collections::BTreeMap;

use quorumpay_protocol::recovery::Phase;
use quorumpay_storage::{
    Disk, DiskImage, MemoryDisk, MemoryMachine, RestoreState, decode_envelope, remove_if_present,
    replace_file,
};
use quorumpay_validator::LossPolicy;

use crate::{
    restore_sequences::{LinkedImage, RIGHT_PATHS, Search, State, create_search_with_intact_log},
    standby::start_with_every_file,
};

const RESTORE_OF_LONGER_BACKUP: &str = "Restore { backup_index: 1, paths: [0, 1] }; ";
/// The upgrade must not remove the only archives that fit the log, even for a moment.
const REGRESSION_TRACES: [&str; 2] = [
    "Start([0, 4]); Restore { backup_index: 0, paths: [3, 1] } killed after 34; ",
    "Start([0, 4]); Restore { backup_index: 0, paths: [0, 1] }; Start([0, 1]) killed after 34; ",
];

/// The index of a name, and either that of its contents or, with `true`, that of another name of the file.
type EncodedFile = (u16, u16, bool);
/// The fields of a [`StoredState`], with the index of each image.
type EncodedState = (String, [u16; 5], Option<([u8; 2], String)>, bool, bool);
/// Names, file contents, images and states.
type Fixture = (Vec<String>, Vec<Vec<u8>>, Vec<Vec<EncodedFile>>, Vec<EncodedState>);

struct StoredState {
    trace: String,
    state: State,
    is_log_intact: bool,
    has_passed_check: bool,
}

fn load_states() -> Vec<StoredState> {
    let bytes = &std::fs::read("tests/fixtures/interrupted-states.bin").unwrap();
    let (names, contents, images, states): Fixture =
        decode_envelope(*b"QPTS", "fixture", bytes).unwrap();
    let decode_image = |image_index: u16| {
        let (mut files, mut links) = (DiskImage::new(), BTreeMap::new());
        for &(name_index, index, is_link) in &images[usize::from(image_index)] {
            let (name, index) = (names[usize::from(name_index)].clone(), usize::from(index));
            if is_link {
                links.insert(name, names[index].clone());
            } else {
                files.insert(name, contents[index].clone());
            }
        }
        LinkedImage { files, links }
    };
    let decode_state = |(trace, images, restore, is_log_intact, has_passed_check): EncodedState| {
        let restore = restore.map(|(paths, prefix)| (paths.map(usize::from), Some(prefix)));
        let state = State { images: images.map(decode_image), restore, kill_count: 0 };
        StoredState { trace, state, is_log_intact, has_passed_check }
    };
    states.into_iter().map(decode_state).collect()
}

/// Applies the runbook's steps to the restore that has renamed files with `discard_prefix`.
pub fn undo_renaming_restore([data, archive]: [&MemoryDisk; 2], discard_prefix: &str) {
    let has_marker = data.save_image().contains_key("log.restored");
    for disk in [data, archive] {
        let names = disk.list_files().unwrap();
        for name in &names {
            let prefixes = ["archive.", "snapshot.", "log."];
            if has_marker && prefixes.iter().any(|prefix| name.starts_with(prefix)) {
                disk.remove_file(name).unwrap();
            }
        }
        for name in &names {
            if let Some(original_name) = name.strip_prefix(discard_prefix) {
                disk.rename_file(name, original_name).unwrap();
            }
        }
    }
}

/// Applies `find_violations` to every state whose index is a multiple of `step`, and to [`REGRESSION_TRACES`].
fn check_states(
    search: &Search,
    step: usize,
    find_violations: impl Fn(&StoredState) -> Vec<String>,
) {
    let states = load_states();
    assert!(states.len() > 700);
    let find_state = |trace| states.iter().find(|stored| stored.trace == trace).unwrap();
    let violations =
        states.iter().step_by(step).chain(REGRESSION_TRACES.map(find_state)).flat_map(|stored| {
            search.load_state(&stored.state);
            find_violations(stored)
                .into_iter()
                .map(|violation| stored.trace.clone() + "upgrade; " + &violation)
        });
    let violations = Vec::from_iter(violations);
    assert!(violations.is_empty(), "{}", violations.join("\n"));
}

#[test]
fn log_resumes_wherever_it_did_and_a_rolled_back_one_never() {
    let search = create_search_with_intact_log();
    check_states(&search, 1, |stored| {
        let is_refused = stored.has_passed_check && !search.passes_check();
        let refusal = is_refused.then(|| "the check fails".into());
        refusal
            .into_iter()
            .chain(search.find_violation(&stored.state, stored.is_log_intact))
            .collect()
    });
}

#[test]
fn log_returns_after_any_further_operation() {
    let search = create_search_with_intact_log();
    check_states(&search, 3, |stored| {
        search.search_from(&stored.state, 1, 0, stored.is_log_intact)
    });
}

#[test]
fn log_returns_after_a_power_loss_at_any_step_of_a_further_operation() {
    let mut search = create_search_with_intact_log();
    search.interrupt = MemoryMachine::power_cycle;
    check_states(&search, 41, |stored| {
        search.search_from(&stored.state, 1, 1, stored.is_log_intact)
    });
}

#[test]
fn interrupted_recovery_completes_and_leaves_no_marker() {
    let states = load_states();
    for (trace, paths) in [
        ("Start([3, 1]); ", [3, 1]),
        ("Start([0, 4]); ", [0, 4]),
        (RESTORE_OF_LONGER_BACKUP, RIGHT_PATHS),
        (&format!("{RESTORE_OF_LONGER_BACKUP}Start([0, 1]); "), RIGHT_PATHS),
    ] {
        let stored = states.iter().find(|stored| stored.trace == trace).unwrap();
        let mut cluster = start_with_every_file();
        cluster.nodes[0].stop();
        let (node, images) = (&cluster.nodes[0], &stored.state.images);
        images[paths[0]].load(&node.data);
        images[paths[1]].load(&node.archive);
        images[2].load(&node.watermark);
        cluster.nodes[0].start();
        assert_eq!(cluster.get_phase(0), Phase::Recovering, "{trace}");
        cluster.recover_node(0, &[1, 2]);

        let mut names = cluster.save_images(0).into_iter().flat_map(DiskImage::into_keys);
        let markers =
            ["retained.", "log.restored", "archive.rebuilt", "archive.recovered", "original-"];
        let marker = names.find(|name| markers.iter().any(|marker| name.starts_with(marker)));
        assert_eq!(marker, None, "{trace}");
        cluster.restart_node(0);
        cluster.pass_start_up_check(0);
    }
}

/// Loads the state after `trace`, without the files that release 0.3.0 does not write.
fn load_state_of_0_3(trace: &str) -> Search {
    let (search, states) = (create_search_with_intact_log(), load_states());
    let stored =
        states.iter().find(|stored| stored.is_log_intact && stored.trace == trace).unwrap();
    search.load_state(&stored.state);
    let [data, archive, watermark, ..] = &search.disks;
    replace_file(data, "log.restored", &[]).unwrap();
    remove_if_present(watermark, "original-record-count").unwrap();
    for name in ["archive.rebuilt", "retained.archive.rebuilt"] {
        remove_if_present(archive, name).unwrap();
    }
    search
}

fn undo_restore_and_open(search: &Search) -> Option<Phase> {
    undo_renaming_restore([&search.disks[0], &search.disks[1]], "discarded.1.");
    search.open_store(RIGHT_PATHS, LossPolicy::Refuse).ok()
}

#[test]
fn intact_log_returns_if_a_longer_restore_of_0_3_is_undone_after_an_upgraded_start() {
    let search = load_state_of_0_3(RESTORE_OF_LONGER_BACKUP);
    assert_eq!(search.start_validator(RIGHT_PATHS).unwrap(), Phase::Recovering);
    assert_eq!(undo_restore_and_open(&search), Some(Phase::Checking));
}

#[test]
#[should_panic(expected = "known issue: archives that 0.3.0 has retained count as the originals")]
fn known_issue_undo_of_a_longer_restore_after_a_start_of_0_3() {
    let search = load_state_of_0_3(&format!("{RESTORE_OF_LONGER_BACKUP}Start([0, 1]); "));
    let has_returned = undo_restore_and_open(&search).is_some();
    let archive = &search.disks[1];
    let names = archive.list_files().unwrap().into_iter();
    names
        .filter(|name| name.starts_with("retained."))
        .for_each(|name| archive.remove_file(&name).unwrap());
    search.open_store(RIGHT_PATHS, LossPolicy::Refuse).unwrap();
    assert!(has_returned, "known issue: archives that 0.3.0 has retained count as the originals");
}

#[test]
fn log_header_is_reverted_if_the_archive_directory_is_the_right_data_directory() {
    let machine = MemoryMachine::new(0);
    let [shared, wrong_data] = [(); 2].map(|()| machine.create_disk());
    for name in ["archive.records.index", "log.header", "restore.pending"] {
        replace_file(&shared, &format!("discarded.1.{name}"), b"").unwrap();
    }
    RestoreState::new(&wrong_data, [&shared as &dyn Disk]).resolve_archive_markers(true).unwrap();
    let expected = ["archive.records.index", "discarded.1.superseded.restore", "log.header"];
    assert_eq!(shared.list_files().unwrap(), expected);
}
